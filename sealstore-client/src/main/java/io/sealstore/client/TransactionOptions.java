package io.sealstore.client;

import static java.util.Objects.requireNonNull;

import io.sealstore.Position;
import io.sealstore.protocol.message.ClientMessage.TraceIdRequest;
import io.sealstore.protocol.transaction.Priority;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The immutable settings of one transaction. Derive them from {@link #DEFAULT}.
 *
 * @param timeout the time from the call until the deadline of all attempts together
 * @param maxAttemptCount how often the function may run
 * @param priority lower priorities are refused first under overload
 * @param readMode how the transaction makes sure that its reads are current
 * @param minimumPosition a position that the snapshot must include
 * @param idempotencyKey see {@link #withIdempotencyKey}
 * @param maxReadBytes see {@link #withMaxReadBytes}
 * @param traceId see {@link #withTraceId}
 */
public record TransactionOptions(
    Duration timeout,
    int maxAttemptCount,
    Priority priority,
    ReadMode readMode,
    Position minimumPosition,
    @Nullable IdempotencyKey idempotencyKey,
    long maxReadBytes,
    @Nullable String traceId) {
  private static final Duration MAX_TIMEOUT = Duration.ofDays(1);

  /** The default {@linkplain IdempotencyKey#lifetime lifetime} of an idempotency key. */
  public static final Duration IDEMPOTENCY_KEY_RETENTION = Duration.ofHours(24);

  /** Strictly serializable, with normal priority and any number of attempts within 10 seconds. */
  public static final TransactionOptions DEFAULT =
      new TransactionOptions(
          Duration.ofSeconds(10),
          Integer.MAX_VALUE,
          Priority.NORMAL,
          ReadMode.OPTIMISTIC,
          new Position(0),
          null,
          Long.MAX_VALUE);

  /** Rejects values that are null or out of range. */
  public TransactionOptions {
    requireNonNull(priority, "priority is null");
    requireNonNull(readMode, "readMode is null");
    if (timeout.isNegative() || timeout.isZero() || timeout.compareTo(MAX_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          "timeout=" + timeout + " is not in (0, " + MAX_TIMEOUT + "]");
    }
    if (maxAttemptCount < 1) {
      throw new IllegalArgumentException("maxAttemptCount=" + maxAttemptCount + " is not positive");
    }
    if (maxReadBytes < 1) {
      throw new IllegalArgumentException("maxReadBytes=" + maxReadBytes + " is not positive");
    }
    if (minimumPosition.value() < 0) {
      throw new IllegalArgumentException(
          "minimumPosition=" + minimumPosition.value() + " is negative");
    }
    if (traceId != null && !TraceIdRequest.isValid(traceId)) {
      throw new IllegalArgumentException(
          "traceId is not 1 to 128 printable ASCII characters without spaces");
    }
  }

  /** Creates options without a trace id. */
  public TransactionOptions(
      Duration timeout,
      int maxAttemptCount,
      Priority priority,
      ReadMode readMode,
      Position minimumPosition,
      @Nullable IdempotencyKey idempotencyKey,
      long maxReadBytes) {
    this(
        timeout,
        maxAttemptCount,
        priority,
        readMode,
        minimumPosition,
        idempotencyKey,
        maxReadBytes,
        /* traceId= */ null);
  }

  /** Returns a copy with {@code timeout}, which is at most one day. */
  public TransactionOptions withTimeout(Duration timeout) {
    return new TransactionOptions(
        timeout,
        maxAttemptCount,
        priority,
        readMode,
        minimumPosition,
        idempotencyKey,
        maxReadBytes,
        traceId);
  }

  /** Returns a copy that runs the function at most {@code maxAttemptCount} times. */
  public TransactionOptions withMaxAttemptCount(int maxAttemptCount) {
    return new TransactionOptions(
        timeout,
        maxAttemptCount,
        priority,
        readMode,
        minimumPosition,
        idempotencyKey,
        maxReadBytes,
        traceId);
  }

  /** Returns a copy with {@code priority}. */
  public TransactionOptions withPriority(Priority priority) {
    return new TransactionOptions(
        timeout,
        maxAttemptCount,
        priority,
        readMode,
        minimumPosition,
        idempotencyKey,
        maxReadBytes,
        traceId);
  }

  /** Returns a copy with {@code readMode}. */
  public TransactionOptions withReadMode(ReadMode readMode) {
    return new TransactionOptions(
        timeout,
        maxAttemptCount,
        priority,
        readMode,
        minimumPosition,
        idempotencyKey,
        maxReadBytes,
        traceId);
  }

  /**
   * Returns a copy whose snapshot includes {@code minimumPosition}, the {@linkplain
   * TransactionResult#position position of a result} that any client of this cluster has received.
   */
  public TransactionOptions withMinimumPosition(Position minimumPosition) {
    return new TransactionOptions(
        timeout,
        maxAttemptCount,
        priority,
        readMode,
        minimumPosition,
        idempotencyKey,
        maxReadBytes,
        traceId);
  }

  /**
   * Returns a copy for a transaction of which at most one with {@code idempotencyKey} commits
   * writes, in any process, within the key's lifetime. A repeat returns a {@linkplain
   * TransactionResult#isDuplicate duplicate} result. A transaction that writes nothing does not use
   * up its key. The key costs one more record, which is read together with the function's first
   * read, or after a function without reads. In a repeat that read fails, and the function's
   * outcome is ignored.
   */
  public TransactionOptions withIdempotencyKey(IdempotencyKey idempotencyKey) {
    return new TransactionOptions(
        timeout,
        maxAttemptCount,
        priority,
        readMode,
        minimumPosition,
        idempotencyKey,
        maxReadBytes,
        traceId);
  }

  /** Calls {@link #withIdempotencyKey(IdempotencyKey)} with {@link IdempotencyKey#of}. */
  public TransactionOptions withIdempotencyKey(String idempotencyKey) {
    return withIdempotencyKey(IdempotencyKey.of(idempotencyKey));
  }

  /**
   * Returns a copy that bounds the memory of each read. A scan ends its page at the record that
   * reaches {@code maxReadBytes}, and a read of keys whose values exceed it throws {@link
   * IllegalArgumentException}.
   */
  public TransactionOptions withMaxReadBytes(long maxReadBytes) {
    return new TransactionOptions(
        timeout,
        maxAttemptCount,
        priority,
        readMode,
        minimumPosition,
        idempotencyKey,
        maxReadBytes,
        traceId);
  }

  /**
   * Returns a copy whose slow reads and commits the gateway logs with {@code traceId}, which has 1
   * to 128 printable ASCII characters and no spaces.
   */
  public TransactionOptions withTraceId(String traceId) {
    return new TransactionOptions(
        timeout,
        maxAttemptCount,
        priority,
        readMode,
        minimumPosition,
        idempotencyKey,
        maxReadBytes,
        traceId);
  }
}
