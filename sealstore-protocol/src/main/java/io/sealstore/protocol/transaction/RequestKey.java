package io.sealstore.protocol.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.codec.Varint;

/**
 * An idempotency key, with the log time at which its request ends (rule 9).
 *
 * @param lifetimeMillis the time to live of the key's record, or 0 if that expires at {@code
 *     deadlineMillis}
 * @param deadlineMillis as in {@link Validity}. With a lifetime, it is the limit of a repeat.
 * @param firstCallPosition as in {@link Validity}
 */
public record RequestKey(
    String name,
    @Varint long lifetimeMillis,
    @Varint long deadlineMillis,
    @Varint long firstCallPosition) {
  public RequestKey {
    Limits.checkLimit("sortKeyBytes", name.getBytes(UTF_8).length, Limits.MAX_SORT_KEY_BYTES);
    if (lifetimeMillis < 0
        || lifetimeMillis > Limits.MAX_TIME_TO_LIVE.toMillis()
        || deadlineMillis <= 0
        || firstCallPosition < 0
        || name.isEmpty()) {
      throw new IllegalArgumentException(
          "name=\"%s\", lifetimeMillis=%s, deadlineMillis=%s or firstCallPosition=%s is invalid"
              .formatted(name, lifetimeMillis, deadlineMillis, firstCallPosition));
    }
  }

  public boolean hasLifetime() {
    return lifetimeMillis != 0;
  }

  public boolean hasDeadline() {
    return deadlineMillis != Validity.NEVER;
  }

  /**
   * Returns this key for the repeats of a request whose records all follow {@code passedMillis} and
   * {@code position}. No such record expires before the result's deadline.
   */
  public RequestKey limitRepeats(long passedMillis, long position) {
    return hasDeadline()
        ? this
        : new RequestKey(
            name, lifetimeMillis, passedMillis + lifetimeMillis, Math.max(1, position));
  }

  public Key createRecordKey() {
    return IdempotencyRecord.createKey(name);
  }

  /** Returns the write of the key's record, whose key is {@code recordKey}. */
  public Mutation createPut(Key recordKey, byte[] value) {
    return hasLifetime()
        ? new Mutation(recordKey, Mutation.Kind.PUT_WITH_TIME_TO_LIVE, value, lifetimeMillis)
        : new Mutation(recordKey, Mutation.Kind.PUT_WITH_EXPIRY_TIME, value, deadlineMillis);
  }

  /** Returns the reads of a record that replay aborts once the request has ended. */
  public ReadSet addDeadline(ReadSet reads) {
    return hasDeadline() ? reads.withDeadline(deadlineMillis, firstCallPosition) : reads;
  }

  /** Returns whether a record with {@code expiryMillis} can be from after this request's end. */
  public boolean mayBeOfLaterRequest(long expiryMillis) {
    return hasDeadline() && expiryMillis != deadlineMillis;
  }
}
