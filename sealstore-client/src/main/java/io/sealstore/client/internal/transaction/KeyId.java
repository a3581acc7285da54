package io.sealstore.client.internal.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.client.IdempotencyKey;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.RequestKey;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.protocol.transaction.VersionedValue;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HexFormat;
import java.util.OptionalLong;

/**
 * Names all calls of one request, in every process (rule 9). Its text form has a version, the
 * fields and a checksum in hexadecimal, like that of {@link PrintableIds}.
 *
 * @param logId the log of the request's first call
 */
record KeyId(RequestKey key, OptionalLong fingerprint, long logId) {
  static final String NEW_CLUSTER_DETAIL =
      "the cluster was created anew, and a restore may still bring the idempotency key";

  private static final byte VERSION = 3;
  private static final int FIXED_BYTES = 2 + 5 * Long.BYTES + Integer.BYTES;

  /** Returns the id of a call that is no repeat, or whose key has a deadline. */
  static KeyId ofKey(IdempotencyKey key, long logId) {
    var requestKey =
        new RequestKey(
            key.name(),
            key.deadline().isPresent() ? 0 : key.lifetime().minusNanos(1).toMillis() + 1,
            key.deadline().map(Instant::toEpochMilli).orElse(Validity.NEVER),
            /* firstCallPosition= */ 0);
    return new KeyId(requestKey, key.fingerprint(), logId);
  }

  static KeyId parseId(String text) {
    if (PrintableIds.isKeyId(text)) {
      ByteBuffer buffer = ByteBuffer.wrap(HexFormat.of().parseHex(text)).position(1);
      if (buffer.getInt(buffer.capacity() - Integer.BYTES)
          == PrintableIds.computeChecksum(buffer)) {
        byte[] name = new byte[buffer.capacity() - FIXED_BYTES];
        buffer.get(name);
        var key =
            new RequestKey(
                new String(name, UTF_8), buffer.getLong(), buffer.getLong(), buffer.getLong());
        long fingerprint = buffer.getLong();
        return new KeyId(
            key,
            buffer.get() == 0 ? OptionalLong.empty() : OptionalLong.of(fingerprint),
            buffer.getLong());
      }
    }
    throw new IllegalArgumentException(
        "keyId=\"" + text + "\" has a wrong syntax, version or checksum");
  }

  String describeEnd() {
    return "idempotencyKey=%s %s %s; the request can no longer apply, so read its records"
        .formatted(
            key.name(),
            key.hasLifetime() ? "may have expired since" : "has passed its deadline of",
            Instant.ofEpochMilli(key.deadlineMillis()));
  }

  String formatId() {
    byte[] name = key.name().getBytes(UTF_8);
    ByteBuffer buffer = ByteBuffer.allocate(FIXED_BYTES + name.length).put(VERSION).put(name);
    buffer.putLong(key.lifetimeMillis()).putLong(key.deadlineMillis());
    buffer.putLong(key.firstCallPosition()).putLong(fingerprint.orElse(0));
    buffer.put((byte) (fingerprint.isPresent() ? 1 : 0)).putLong(logId);
    return HexFormat.of().formatHex(buffer.putInt(PrintableIds.computeChecksum(buffer)).array());
  }

  /** Returns this id for a request that sends its first record after {@code start}. */
  KeyId limitRepeats(RecentPosition.PassedTime start, long currentLogId) {
    return new KeyId(key.limitRepeats(start.millis(), start.position()), fingerprint, currentLogId);
  }

  /** Returns this id with a limit that has passed, so that no lookup denies an expired commit. */
  KeyId toEndedId(long currentLogId) {
    var endedKey =
        new RequestKey(
            key.name(), key.lifetimeMillis(), /* deadlineMillis= */ 1, /* firstCallPosition= */ 1);
    return new KeyId(endedKey, fingerprint, currentLogId);
  }

  /**
   * Returns whether the key's {@code record} aborts every copy of this request. One that expires
   * before the deadline is of a call with another deadline, and only delays them.
   */
  boolean isOutlastedBy(VersionedValue record) {
    return key.hasLifetime()
        || record.expiryMillis() == Mutation.NO_EXPIRY
        || record.expiryMillis() >= key.deadlineMillis();
  }

  /** Returns whether the cluster was created anew, so that a restore may still bring the key. */
  boolean mayAwaitRestore(long currentLogId, long knownPosition) {
    return LogIds.areConflicting(logId, currentLogId)
        && knownPosition < Layout.MIN_RESTORED_POSITION;
  }
}
