package io.sealstore.client;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.client.internal.transaction.Fingerprints;
import io.sealstore.protocol.transaction.Mutation;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * An immutable name for a request, so that at most one transaction for it commits writes. See
 * {@link TransactionOptions#withIdempotencyKey(IdempotencyKey)} and {@link #withDeadline}.
 *
 * @param name at most 1,024 bytes of UTF-8
 * @param lifetime how long after its commit a key without a deadline is remembered at least
 * @param fingerprint a hash of the request, see {@link #withFingerprint(byte[])}
 * @param allowsDefaultFingerprint see {@link #withoutFingerprint}
 * @param deadline see {@link #withDeadline}
 * @param storesRefusal see {@link #withStoredRefusal}. A deadline implies it.
 * @param tracksRepeats see {@link #withoutRepeatTracking}
 * @param keyId see {@link #withKeyId}
 */
public record IdempotencyKey(
    String name,
    Duration lifetime,
    OptionalLong fingerprint,
    boolean allowsDefaultFingerprint,
    Optional<Instant> deadline,
    boolean storesRefusal,
    boolean tracksRepeats,
    Optional<String> keyId) {
  /** An earlier deadline is a duration, or a time in seconds, that was taken for milliseconds. */
  private static final Instant MIN_DEADLINE = Instant.parse("1980-01-01T00:00:00Z");

  /** Rejects values that are out of range. */
  public IdempotencyKey {
    if (name.isEmpty()) {
      throw new IllegalArgumentException("idempotencyKey is empty");
    }
    Limits.checkLimit(
        "idempotencyKeyBytes",
        Key.encodeText("idempotencyKey", name).length,
        Limits.MAX_SORT_KEY_BYTES);
    Mutation.checkTimeToLive("lifetime", lifetime);
    if (deadline.isPresent()) {
      if (deadline.get().isBefore(MIN_DEADLINE)
          || deadline.get().isAfter(Instant.ofEpochMilli(Long.MAX_VALUE))) {
        throw new IllegalArgumentException(
            "deadline="
                + deadline.get()
                + " is before "
                + MIN_DEADLINE
                + " or exceeds 64 bits of milliseconds");
      }
      if (keyId.isPresent()) {
        throw new IllegalArgumentException(
            "idempotencyKey=" + name + " has a deadline and a keyId");
      }
      storesRefusal = true;
    }
  }

  /** Creates a key with a lifetime. */
  public IdempotencyKey(
      String name, Duration lifetime, OptionalLong fingerprint, boolean allowsDefaultFingerprint) {
    this(
        name,
        lifetime,
        fingerprint,
        allowsDefaultFingerprint,
        Optional.empty(),
        /* storesRefusal= */ false,
        /* tracksRepeats= */ true,
        Optional.empty());
  }

  /** Creates a key that allows the default fingerprint. */
  public IdempotencyKey(String name, Duration lifetime, OptionalLong fingerprint) {
    this(name, lifetime, fingerprint, /* allowsDefaultFingerprint= */ true);
  }

  /** Returns a key with a lifetime of {@link TransactionOptions#IDEMPOTENCY_KEY_RETENTION}. */
  public static IdempotencyKey of(String name) {
    return new IdempotencyKey(
        name, TransactionOptions.IDEMPOTENCY_KEY_RETENTION, OptionalLong.empty());
  }

  /**
   * Returns a copy for a request that applies at most once, and only before {@code deadline}. Store
   * the deadline with the request, and pass the same one in every repeat. It replaces the lifetime,
   * and may be up to {@link Limits#MAX_TIME_TO_DEADLINE} ahead.
   *
   * <p>The first outcome in the log is the request's outcome, also a refusal. So a call has
   * applied, is refused for good, or throws {@link OutcomeUnknownException}, also after a timeout
   * or a lack of capacity. After the deadline, the outcome is {@linkplain
   * OutcomeUnknownException#isForgotten forgotten}.
   */
  public IdempotencyKey withDeadline(Instant deadline) {
    return new IdempotencyKey(
        name,
        lifetime,
        fingerprint,
        allowsDefaultFingerprint,
        Optional.of(deadline),
        storesRefusal,
        tracksRepeats,
        keyId);
  }

  /** Returns a copy with {@code lifetime}, which should cover every retry of the request. */
  public IdempotencyKey withLifetime(Duration lifetime) {
    return new IdempotencyKey(
        name,
        lifetime,
        fingerprint,
        allowsDefaultFingerprint,
        deadline,
        storesRefusal,
        tracksRepeats,
        keyId);
  }

  /**
   * Returns a copy that identifies its request by a hash of {@code request}. A repeat of the name
   * with another request fails with {@link NotAppliedException.Reason#IDEMPOTENCY_KEY_REUSED}.
   * Without a fingerprint, a conditional transaction uses its writes, and a function is not
   * compared.
   */
  public IdempotencyKey withFingerprint(byte[] request) {
    return withFingerprintHash(Fingerprints.hashRequest(request));
  }

  /** As {@link #withFingerprint(byte[])}, with a request that is encoded as UTF-8. */
  public IdempotencyKey withFingerprint(String request) {
    return withFingerprint(Key.encodeText("request", request));
  }

  /** As {@link #withFingerprint(byte[])}, with a request that is already hashed. */
  public IdempotencyKey withFingerprintHash(long hash) {
    return new IdempotencyKey(
        name,
        lifetime,
        OptionalLong.of(hash),
        /* allowsDefaultFingerprint= */ true,
        deadline,
        storesRefusal,
        tracksRepeats,
        keyId);
  }

  /** Returns a copy with which a conditional transaction, like a function, is not compared. */
  public IdempotencyKey withoutFingerprint() {
    return new IdempotencyKey(
        name,
        lifetime,
        OptionalLong.empty(),
        /* allowsDefaultFingerprint= */ false,
        deadline,
        storesRefusal,
        tracksRepeats,
        keyId);
  }

  /**
   * Returns a copy with which a call that commits nothing uses up the key for its lifetime, unless
   * it fails by a timeout or a lack of capacity. Other calls then fail with {@link
   * NotAppliedException.Reason#ALREADY_REFUSED}.
   */
  public IdempotencyKey withStoredRefusal() {
    return new IdempotencyKey(
        name,
        lifetime,
        fingerprint,
        allowsDefaultFingerprint,
        deadline,
        /* storesRefusal= */ true,
        tracksRepeats,
        keyId);
  }

  /**
   * Returns a copy whose unknown outcomes the client does not remember. It is for a service that
   * forwards the calls of other processes.
   */
  public IdempotencyKey withoutRepeatTracking() {
    return new IdempotencyKey(
        name,
        lifetime,
        fingerprint,
        allowsDefaultFingerprint,
        deadline,
        storesRefusal,
        /* tracksRepeats= */ false,
        keyId);
  }

  /**
   * Returns a copy for a repeat by a caller that tracks its own. It commits only within one
   * lifetime of the call of {@link AsyncSealstoreClient#createKeyId} that has returned {@code
   * keyId}. Later, its outcome is {@linkplain OutcomeUnknownException#isForgotten forgotten}.
   */
  public IdempotencyKey withKeyId(String keyId) {
    return new IdempotencyKey(
        name,
        lifetime,
        fingerprint,
        allowsDefaultFingerprint,
        deadline,
        storesRefusal,
        tracksRepeats,
        Optional.of(keyId));
  }
}
