package io.sealstore.bench.onsale;

import io.sealstore.Key;
import io.sealstore.bench.Driver;
import io.sealstore.bench.store.Store;
import io.sealstore.bench.store.Store.Result;
import io.sealstore.client.IdempotencyKey;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * Sends a payment with a deadline key, one time in ten as two concurrent copies, and repeats it
 * while its outcome is unknown. It checks that the answers agree, and reports one result.
 */
final class IdempotentPayment implements Store.Operation {
  private static final Duration DEADLINE = Duration.ofSeconds(60);
  private static final double SECOND_COPY_PROBABILITY = 0.1;

  /** Bounds the duration of a visit during an outage. */
  private static final Duration REPEAT_TIMEOUT = Duration.ofSeconds(10);

  private final Store.Operation payment;
  private final Store.Client client;
  private final Driver driver;
  private final Instant startTime = Instant.now();
  private final IdempotencyKey key;
  private int runningCount;
  private int conflictCount;
  private boolean hasCommitted;
  private Result outcome = Result.UNKNOWN;

  IdempotentPayment(long holdId, Store.Operation payment, Store.Client client, Driver driver) {
    this.payment = payment;
    this.client = client;
    this.driver = driver;
    this.key =
        IdempotencyKey.of("pay-" + HexFormat.of().toHexDigits(holdId))
            .withDeadline(startTime.plus(DEADLINE));
  }

  void startPayment() {
    sendCopies(driver.getRandom().nextDouble() < SECOND_COPY_PROBABILITY ? 2 : 1);
  }

  @Override
  public List<Key> getReadKeys() {
    return payment.getReadKeys();
  }

  @Override
  public void decide(List<Optional<byte[]>> values, Store.Writes writes) {
    payment.decide(values, writes);
  }

  @Override
  public boolean isUrgent() {
    return payment.isUrgent();
  }

  @Override
  public Optional<IdempotencyKey> getIdempotencyKey() {
    return Optional.of(key);
  }

  @Override
  public void handleResult(Result result, int copyConflictCount) {
    conflictCount += copyConflictCount;
    if (result == Result.COMMITTED && hasCommitted) {
      driver.reportViolation("idempotencyKey=" + key.name() + " has committed twice");
    }
    hasCommitted |= result == Result.COMMITTED;
    switch (result) {
      case COMMITTED, DUPLICATE -> recordOutcome(Result.COMMITTED);
      case DECLINED -> recordOutcome(Result.DECLINED);
      case REJECTED, TIMED_OUT, UNKNOWN -> {}
    }
    if (--runningCount > 0) {
      return;
    }
    if (outcome == Result.UNKNOWN && Instant.now().isBefore(startTime.plus(REPEAT_TIMEOUT))) {
      driver.runAfterBackoff(() -> sendCopies(1));
    } else {
      payment.handleResult(outcome, conflictCount);
    }
  }

  @Override
  public void handleError(Throwable error) {
    payment.handleError(error);
  }

  private void sendCopies(int copyCount) {
    runningCount = copyCount;
    for (int index = 0; index < copyCount; index++) {
      client.runOperation(this);
    }
  }

  private void recordOutcome(Result answer) {
    if (outcome != Result.UNKNOWN && outcome != answer) {
      driver.reportViolation("idempotencyKey=" + key.name() + " was both applied and refused");
    }
    outcome = answer;
  }
}
