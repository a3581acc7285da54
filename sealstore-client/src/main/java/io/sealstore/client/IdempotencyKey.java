package io.sealstore.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.client.internal.transaction.Fingerprints;
import io.sealstore.protocol.transaction.Mutation;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * An immutable name for a request, so that at most one transaction for it commits writes within a
 * lifetime. See {@link TransactionOptions#withIdempotencyKey(IdempotencyKey)}.
 *
 * @param name at most 1,024 bytes of UTF-8
 * @param lifetime how long after its commit the key is remembered at least
 * @param fingerprint a hash of the request, see {@link #withFingerprint(byte[])}
 * @param allowsDefaultFingerprint see {@link #withoutFingerprint}
 */
public record IdempotencyKey(
    String name, Duration lifetime, OptionalLong fingerprint, boolean allowsDefaultFingerprint) {
  /** Rejects values that are out of range. */
  public IdempotencyKey {
    if (name.isEmpty() || !UTF_8.newEncoder().canEncode(name)) {
      throw new IllegalArgumentException("idempotencyKey is empty or has an unpaired surrogate");
    }
    Limits.checkLimit(
        "idempotencyKeyBytes", name.getBytes(UTF_8).length, Limits.MAX_SORT_KEY_BYTES);
    Mutation.checkTimeToLive("lifetime", lifetime);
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

  /** Returns a copy with {@code lifetime}, which should cover every retry of the request. */
  public IdempotencyKey withLifetime(Duration lifetime) {
    return new IdempotencyKey(name, lifetime, fingerprint, allowsDefaultFingerprint);
  }

  /**
   * Returns a copy that identifies its request by a hash of {@code request}. A repeat of the name
   * with another request fails with {@link NotAppliedException.Reason#IDEMPOTENCY_KEY_REUSED}.
   * Without a fingerprint, a conditional transaction uses its writes, and a function is not
   * compared.
   */
  public IdempotencyKey withFingerprint(byte[] request) {
    return new IdempotencyKey(name, lifetime, OptionalLong.of(Fingerprints.hashRequest(request)));
  }

  /** As {@link #withFingerprint(byte[])}, with a request that is encoded as UTF-8. */
  public IdempotencyKey withFingerprint(String request) {
    return withFingerprint(Key.encodeText("request", request));
  }

  /** Returns a copy with which a conditional transaction, like a function, is not compared. */
  public IdempotencyKey withoutFingerprint() {
    return new IdempotencyKey(
        name, lifetime, OptionalLong.empty(), /* allowsDefaultFingerprint= */ false);
  }
}
