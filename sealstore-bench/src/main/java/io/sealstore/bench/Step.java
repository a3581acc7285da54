package io.sealstore.bench;

import io.sealstore.bench.store.Store;
import io.sealstore.bench.store.Store.Result;
import java.util.List;
import java.util.Optional;

/** One measured transaction of a visit. */
public abstract class Step extends Session implements Store.Operation {
  private final LatencyClass latencyClass;
  private long startNanos;
  private long lastReadNanos;

  protected Step(Session session, LatencyClass latencyClass) {
    super(session);
    this.latencyClass = latencyClass;
  }

  /** Runs the transaction, whose latency counts from {@code scheduledNanos}. */
  public final void startStep(long scheduledNanos) {
    startNanos = scheduledNanos;
    driver.countTransaction(latencyClass);
    submitOperation(client);
  }

  protected void submitOperation(Store.Client client) {
    client.runOperation(this);
  }

  /** See {@link Store.Operation#decide}. */
  protected abstract void runAttempt(List<Optional<byte[]>> values, Store.Writes writes);

  /** Continues the visit. An urgent step ends only as committed, declined or unknown. */
  protected abstract void finishStep(Result result, long nowNanos);

  @Override
  public final void decide(List<Optional<byte[]>> values, Store.Writes writes) {
    if (latencyClass == LatencyClass.HOT) {
      lastReadNanos = System.nanoTime();
    }
    runAttempt(values, writes);
  }

  @Override
  public final void handleResult(Result result, int conflictCount) {
    long nowNanos = System.nanoTime();
    Statistics statistics = driver.getStatistics();
    if (result != Result.DECLINED || latencyClass != LatencyClass.READ_ONLY) {
      statistics.recordResult(result, conflictCount, nowNanos - startNanos);
    }
    if (result == Result.COMMITTED) {
      driver.recordCommit(getClientIndex(), nowNanos);
      if (latencyClass == LatencyClass.HOT) {
        statistics.recordHotCommit(nowNanos - lastReadNanos);
      }
    }
    boolean isAnswered = result == Result.COMMITTED || result == Result.DECLINED;
    if (!isAnswered && result != Result.UNKNOWN && isUrgent()) {
      driver.runAfterBackoff(() -> submitOperation(client));
      return;
    }
    statistics.recordLatency(latencyClass, isAnswered ? nowNanos - startNanos : Long.MAX_VALUE);
    if (isAnswered || driver.isOpenLoop()) {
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
