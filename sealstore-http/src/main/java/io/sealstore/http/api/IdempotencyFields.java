package io.sealstore.http.api;

import static java.util.Objects.requireNonNullElse;

import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.TransactionOptions;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields with which a request names its idempotency key. */
interface IdempotencyFields extends LogIdCheck.CheckedRequest {
  @Override
  @Nullable String idempotencyKey();

  @Nullable Long idempotencyLifetimeMillis();

  @Nullable Long idempotencyDeadlineMillis();

  byte @Nullable [] idempotencyFingerprint();

  @Nullable Boolean omitFingerprint();

  default @Nullable String idempotencyKeyId() {
    return null;
  }

  /** Returns whether only a stored refusal can keep a late copy of the request from committing. */
  default boolean needsStoredRefusal() {
    return false;
  }

  /** Returns {@code options} with the key, if there is one. */
  default TransactionOptions addKeyTo(TransactionOptions options) {
    String name = idempotencyKey();
    Long lifetimeMillis = idempotencyLifetimeMillis();
    Long deadlineMillis = idempotencyDeadlineMillis();
    String keyId = idempotencyKeyId();
    byte[] fingerprint = idempotencyFingerprint();
    if (name == null) {
      if (Stream.of(lifetimeMillis, deadlineMillis, keyId, fingerprint, omitFingerprint())
          .anyMatch(Objects::nonNull)) {
        throw new IllegalArgumentException(
            "idempotencyLifetimeMillis, idempotencyDeadlineMillis, idempotencyKeyId,"
                + " idempotencyFingerprint and omitFingerprint need an idempotencyKey");
      }
      return options;
    }
    if (lifetimeMillis != null && deadlineMillis != null) {
      throw new IllegalArgumentException(
          "idempotencyDeadlineMillis cannot be combined with idempotencyLifetimeMillis");
    }
    // A gateway's client serves many callers, and each request can reach another.
    IdempotencyKey key = IdempotencyKey.of(name).withoutRepeatTracking();
    key = lifetimeMillis == null ? key : key.withLifetime(Duration.ofMillis(lifetimeMillis));
    key = deadlineMillis == null ? key : key.withDeadline(Instant.ofEpochMilli(deadlineMillis));
    key = keyId == null ? key : key.withKeyId(keyId);
    key = needsStoredRefusal() ? key.withStoredRefusal() : key;
    if (requireNonNullElse(omitFingerprint(), false)) {
      if (fingerprint != null) {
        throw new IllegalArgumentException(
            "omitFingerprint=true cannot be combined with idempotencyFingerprint");
      }
      key = key.withoutFingerprint();
    }
    return options.withIdempotencyKey(fingerprint == null ? key : key.withFingerprint(fingerprint));
  }
}
