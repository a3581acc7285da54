package io.sealstore.http.api;

import static java.util.Objects.requireNonNullElse;

import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.TransactionOptions;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The fields with which a request names its idempotency key. */
interface IdempotencyFields {
  @Nullable String idempotencyKey();

  @Nullable Long idempotencyLifetimeMillis();

  byte @Nullable [] idempotencyFingerprint();

  @Nullable Boolean omitFingerprint();

  /** Returns {@code options} with the key, if there is one. */
  default TransactionOptions addKeyTo(TransactionOptions options) {
    String name = idempotencyKey();
    Long lifetimeMillis = idempotencyLifetimeMillis();
    byte[] fingerprint = idempotencyFingerprint();
    if (name == null) {
      if (lifetimeMillis != null || fingerprint != null || omitFingerprint() != null) {
        throw new IllegalArgumentException(
            "idempotencyLifetimeMillis, idempotencyFingerprint and omitFingerprint"
                + " need an idempotencyKey");
      }
      return options;
    }
    IdempotencyKey key = IdempotencyKey.of(name);
    if (lifetimeMillis != null) {
      key = key.withLifetime(Duration.ofMillis(lifetimeMillis));
    }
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
