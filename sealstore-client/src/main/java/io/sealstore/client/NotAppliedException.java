package io.sealstore.client;

import io.sealstore.Key;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The transaction has had no effect and never will, so it is safe to run it again. */
public final class NotAppliedException extends SealstoreException {
  private static final long serialVersionUID = 1;

  /** Why the transaction was not applied. */
  public enum Reason {
    /** Another transaction wrote something that the last permitted attempt had read. */
    CONFLICT,
    /** A precondition of a conditional transaction did not hold. */
    CONDITION_FAILED,
    /** A counter would have passed its minimum or its maximum, or overflowed. */
    OUT_OF_BOUNDS,
    /** The last attempt stayed open for so long that the cluster discarded its snapshot. */
    SNAPSHOT_TOO_OLD,
    /** An outcome lookup reached the log before the transaction did. */
    CANCELLED,
    /** The cluster refused the request, and the client's retry budget is exhausted. */
    OVERLOADED,
    /** The deadline passed while no commit was in flight, whatever had delayed the call. */
    TIMEOUT,
    /** The cluster can never accept the request. */
    INVALID_REQUEST,
    /** The log no longer holds the changes after the position of a change feed. */
    POSITION_TRIMMED,
    /** The storage nodes have no space for the commit. Reads continue, and deletes free space. */
    DISK_FULL,
    /** A reader has no memory for a put or a new counter. Reads and other commits continue. */
    MEMORY_FULL,
    /** A different request has used the idempotency key. */
    IDEMPOTENCY_KEY_REUSED,
    /** The client's identity lacks the access that the request needs. */
    PERMISSION_DENIED,
    /** The client was closed while no commit was in flight. */
    CLOSED,
    /** The idempotency key holds the refusal of another call of this request. */
    ALREADY_REFUSED,
    /** This client is too old or too new for the gateway. The message names both versions. */
    UNSUPPORTED_VERSION,
    /** A written table has reached its quota, or the identity its rate. The message names it. */
    QUOTA_EXCEEDED
  }

  private final Reason reason;
  private final String detail;
  private final transient @Nullable Key key;
  private final transient @Nullable List<FailedPrecondition> failedPreconditions;
  private transient @Nullable List<Retry> retries;
  private byte @Nullable [] storedResult;
  private @Nullable Reason firstReason;

  /** Creates an exception whose message consists of all three arguments. */
  public NotAppliedException(Reason reason, @Nullable Key key, String detail) {
    this(reason, key, detail, List.of());
  }

  /** Creates the exception of {@link Reason#CONDITION_FAILED}. The list must not be empty. */
  public NotAppliedException(List<FailedPrecondition> failedPreconditions) {
    this(
        Reason.CONDITION_FAILED,
        failedPreconditions.get(0).key(),
        "the precondition does not hold",
        List.copyOf(failedPreconditions));
  }

  private NotAppliedException(
      Reason reason,
      @Nullable Key key,
      String detail,
      List<FailedPrecondition> failedPreconditions) {
    super("reason=" + reason + (key == null ? "" : ", key=" + key) + ": " + detail);
    this.reason = reason;
    this.detail = detail;
    this.key = key;
    this.failedPreconditions = failedPreconditions;
  }

  /** Creates the exception of {@link Reason#ALREADY_REFUSED}. */
  public static NotAppliedException ofStoredRefusal(
      @Nullable Reason firstReason, String detail, byte @Nullable [] storedResult) {
    var failure = new NotAppliedException(Reason.ALREADY_REFUSED, null, detail);
    failure.firstReason = firstReason;
    failure.storedResult = storedResult;
    return failure;
  }

  /**
   * For {@link Reason#ALREADY_REFUSED}, returns the reason for which the first call failed, unless
   * its function threw or wrote nothing. Otherwise it equals {@link #getReason}.
   */
  public Reason getFirstReason() {
    return firstReason == null ? reason : firstReason;
  }

  /**
   * For {@link Reason#ALREADY_REFUSED}, returns what the function that wrote nothing has passed to
   * {@link WriteOperations#setStoredResult}.
   */
  public Optional<byte[]> getStoredResult() {
    return Optional.ofNullable(storedResult);
  }

  /** Returns a copy with {@code newRetries}, which must not be empty. */
  public NotAppliedException withRetries(List<Retry> newRetries) {
    Retry last = newRetries.get(newRetries.size() - 1);
    var copy =
        new NotAppliedException(
            reason,
            key == null && reason == Reason.TIMEOUT ? last.key().orElse(null) : key,
            detail + "; retryCount=" + newRetries.size() + ", lastRetry=" + last,
            getFailedPreconditions());
    copy.retries = List.copyOf(newRetries);
    return copy;
  }

  /** Returns why each attempt before the last was repeated, in order. */
  public List<Retry> getRetries() {
    return retries == null ? List.of() : retries;
  }

  /** Returns why the transaction was not applied. */
  public Reason getReason() {
    return reason;
  }

  /**
   * Returns the key of the conflict, the failed condition or the counter. For a conflict in a
   * scanned range, it is the key with an empty sort key in that partition. For a timeout, it is
   * that of the last retry.
   */
  public Optional<Key> getKey() {
    return Optional.ofNullable(key);
  }

  /**
   * For {@link Reason#CONDITION_FAILED}, returns every precondition that did not hold at one
   * snapshot, which includes all commits acknowledged before the call. The others held there.
   */
  public List<FailedPrecondition> getFailedPreconditions() {
    return failedPreconditions == null ? List.of() : failedPreconditions;
  }
}
