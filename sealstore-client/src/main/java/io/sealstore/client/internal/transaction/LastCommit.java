package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.VersionedValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a client's last acknowledged commit. They are part of the state at its position, so
 * a transaction that reads nothing else can run on them without a round trip, and its commit or
 * validation proves that they are still current (rule 10).
 *
 * <p>They are copied into one buffer, so a process with thousands of clients gives its collector
 * nothing to copy.
 */
final class LastCommit {
  static final int MAX_KEY_COUNT = 64;
  private static final int MAX_BYTES = 8 << 10;

  /** A write is the sizes of its key and value, and then those. */
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private static final int DELETED = -1;
  private static final int MAX_SKIP_COUNT = 1024;

  private ByteBuffer bytes = ByteBuffer.allocate(0);
  private long position;
  private long acknowledgeNanos;

  /** A miss wastes an attempt, so matches are skipped for a while that doubles with each miss. */
  private int skipCountAfterMiss;

  private int remainingSkipCount;

  long getPosition() {
    return position;
  }

  long getAcknowledgeNanos() {
    return acknowledgeNanos;
  }

  void replaceCommit(long commitPosition, long nowNanos, WriteBuffer writes) {
    position = commitPosition;
    acknowledgeNanos = nowNanos;
    bytes.clear();
    List<Mutation> mutations = writes.getMutations();
    if (mutations.size() > MAX_KEY_COUNT || writes.getSizeBytes() > MAX_BYTES) {
      return;
    }
    for (Mutation mutation : mutations) {
      // Only the gateway knows when the record expires, which a read returns.
      if (!mutation.hasExpiry()) {
        addWrite(mutation);
      }
    }
  }

  /** Returns null unless the commit wrote each of {@code keys}. */
  @Nullable List<VersionedValue> findValues(List<Key> keys) {
    List<VersionedValue> values = new ArrayList<>();
    for (Key key : keys) {
      VersionedValue value = findValue(key.getEncoded());
      if (value == null) {
        return null;
      }
      values.add(value);
    }
    if (remainingSkipCount > 0) {
      remainingSkipCount--;
      return null;
    }
    return values;
  }

  /** Notes whether the values that {@link #findValues} returned were still current. */
  void recordResult(boolean isHit) {
    skipCountAfterMiss =
        isHit ? skipCountAfterMiss / 2 : Math.min(2 * skipCountAfterMiss + 1, MAX_SKIP_COUNT);
    remainingSkipCount = isHit ? remainingSkipCount : skipCountAfterMiss;
  }

  private void addWrite(Mutation mutation) {
    byte[] key = mutation.key().getEncoded();
    int sizeBytes = HEADER_BYTES + key.length + mutation.value().length;
    if (bytes.remaining() < sizeBytes) {
      bytes = ByteBuffer.allocate(2 * (bytes.position() + sizeBytes)).put(bytes.flip());
    }
    bytes
        .putInt(key.length)
        .putInt(mutation.isDelete() ? DELETED : mutation.value().length)
        .put(key)
        .put(mutation.value());
  }

  private @Nullable VersionedValue findValue(byte[] key) {
    for (int offset = 0; offset < bytes.position(); ) {
      int valueSize = bytes.getInt(offset + Integer.BYTES);
      int keyOffset = offset + HEADER_BYTES;
      int valueOffset = keyOffset + bytes.getInt(offset);
      offset = valueOffset + Math.max(valueSize, 0);
      if (Arrays.equals(bytes.array(), keyOffset, valueOffset, key, 0, key.length)) {
        return valueSize == DELETED
            ? VersionedValue.ABSENT
            : new VersionedValue(position, Arrays.copyOfRange(bytes.array(), valueOffset, offset));
      }
    }
    return null;
  }
}
