package io.sealstore.bench;

import io.sealstore.bench.store.Store;
import io.sealstore.bench.store.Store.Result;

/** One measured transaction of a visit. */
public abstract class Step implements Store.Operation {
  private final Driver driver;
  private final Store.Client client;
  private final LatencyClass latencyClass;
  private long startNanos;

  protected Step(Driver driver, Store.Client client, LatencyClass latencyClass) {
    this.driver = driver;
    this.client = client;
    this.latencyClass = latencyClass;
  }

  /** Runs the transaction, whose latency counts from {@code scheduledNanos}. */
  public final void startStep(long scheduledNanos) {
    startNanos = scheduledNanos;
    driver.countTransaction(latencyClass);
    client.runOperation(this);
  }

  /** Continues the visit. An urgent step ends only as committed, declined or unknown. */
  protected abstract void finishStep(Result result, long nowNanos);

  @Override
  public final void handleResult(Result result, int conflictCount) {
    long nowNanos = System.nanoTime();
    driver.recordResult(result, conflictCount, nowNanos);
    boolean isAnswered = result == Result.COMMITTED || result == Result.DECLINED;
    if (!isAnswered && result != Result.UNKNOWN && isUrgent()) {
      driver.runAfterBackoff(() -> client.runOperation(this));
      return;
    }
    driver.recordLatency(latencyClass, isAnswered ? nowNanos - startNanos : Long.MAX_VALUE);
    if (isAnswered) {
      finishStep(result, nowNanos);
    } else {
      driver.runAfterBackoff(() -> finishStep(result, System.nanoTime()));
    }
  }

  @Override
  public final void handleError(Throwable error) {
    driver.failRun(error);
  }
}
