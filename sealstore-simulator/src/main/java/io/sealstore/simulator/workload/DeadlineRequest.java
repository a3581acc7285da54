package io.sealstore.simulator.workload;

import static io.sealstore.simulator.runtime.Property.DURABILITY;
import static io.sealstore.simulator.runtime.Property.EXACTLY_ONCE;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.simulator.oracle.TimeModel;
import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;

/**
 * Checks that a request with a deadline key applies at most once, and that all of its final answers
 * agree. No check depends on a clock being right.
 */
final class DeadlineRequest {
  private static final String TABLE = "workload-order";

  private final int index;
  private final long deadlineMillis;
  private final TimeModel time;
  private long commitPosition;
  private byte[] committedValue = {};

  /** Whether a caller has been told that the request can no longer commit. */
  private boolean isClosed;

  DeadlineRequest(int index, long deadlineMillis, TimeModel time) {
    this.index = index;
    this.deadlineMillis = deadlineMillis;
    this.time = time;
  }

  /** Returns the index of the request whose order {@code record} writes. */
  static Optional<Integer> findIndex(TransactionRecord record) {
    return findOrder(record).map(put -> Integer.parseInt(put.key().getPartitionKey()));
  }

  private static Optional<Mutation> findOrder(TransactionRecord record) {
    return record.mutations().stream().filter(put -> put.key().getTable().equals(TABLE)).findAny();
  }

  IdempotencyKey getKey() {
    return IdempotencyKey.of("payment-" + index)
        .withFingerprint("request")
        .withDeadline(Instant.ofEpochMilli(deadlineMillis));
  }

  /** Each attempt puts its stored result into this record, without reading it. */
  Key getOrderKey() {
    return Key.of(TABLE, Integer.toString(index));
  }

  void checkCommit(TransactionRecord record, long position) {
    EXACTLY_ONCE.check(
        commitPosition == 0 && !isClosed && time.getMillis() < deadlineMillis,
        "%s is committed at position=%s and logTimeMillis=%s",
        this,
        new Position(position),
        time.getMillis());
    commitPosition = position;
    committedValue = findOrder(record).orElseThrow().value();
  }

  /** An outcome lookup has no {@code storedResult}. */
  void reportApplied(Position position, Optional<byte[]> storedResult) {
    DURABILITY.check(
        position.value() == commitPosition
            && Arrays.equals(storedResult.orElse(committedValue), committedValue),
        "%s is reported as applied at position=%s, or with another stored result",
        this,
        position);
  }

  void reportRefused() {
    DURABILITY.check(commitPosition == 0, "%s is reported as refused", this);
    isClosed = true;
  }

  void reportForgotten() {
    EXACTLY_ONCE.check(
        deadlineMillis <= time.getHighestMillis(0),
        "%s is reported as forgotten at logTimeMillis=%s",
        this,
        time.getMillis());
    isClosed = true;
  }

  @Override
  public String toString() {
    return "request=payment-%d (deadlineMillis=%d, commitPosition=%s, isClosed=%b)"
        .formatted(index, deadlineMillis, new Position(commitPosition), isClosed);
  }
}
