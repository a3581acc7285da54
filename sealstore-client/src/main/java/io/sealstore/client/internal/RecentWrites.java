package io.sealstore.client.internal;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.VersionedValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest acknowledged writes of one client. The writes of one commit are part of the state at
 * its position, so a transaction that reads nothing else can run on them without a round trip, and
 * its commit or validation proves that they are still current (rule 10).
 *
 * <p>Both rings are only appended to, and the newest write of a key hides the others. They hold no
 * objects, so a process with thousands of clients gives its collector nothing to copy.
 */
final class RecentWrites {
  /** Values of one commit. */
  record Match(long position, long acknowledgeNanos, List<VersionedValue> values) {}

  private static final int CAPACITY_BYTES = 32 << 10;
  static final int CAPACITY_KEYS = 256;

  /** A larger commit would evict most others. */
  private static final int MAX_COMMIT_SHARE = 4;

  /** A write is its position, its time, the sizes of its key and value, and then those. */
  private static final int HEADER_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;

  private static final int DELETED = -1;
  private static final int NOT_FOUND = -1;
  private static final int MAX_SKIP_COUNT = 1024;

  private final long[] keyHashes = new long[CAPACITY_KEYS];

  /** Where each write starts, counted without wrapping. */
  private final long[] addresses = new long[CAPACITY_KEYS];

  private final ByteBuffer bytes = ByteBuffer.allocate(CAPACITY_BYTES);
  private long firstIndex;
  private long endIndex;
  private long endAddress;
  private long lastPosition;

  /** A miss wastes an attempt, so matches are skipped for a while that doubles with each miss. */
  private int skipCountAfterMiss;

  private int remainingSkipCount;

  /** Must be told of every acknowledged commit of the client, so that it reads its own writes. */
  void addCommit(long position, long nowNanos, WriteBuffer writes) {
    List<Mutation> mutations = writes.getMutations();
    if (position <= lastPosition
        || mutations.size() > CAPACITY_KEYS / MAX_COMMIT_SHARE
        || writes.getSizeBytes() > CAPACITY_BYTES / MAX_COMMIT_SHARE) {
      firstIndex = endIndex;
    } else {
      for (int index = 0; index < mutations.size(); index++) {
        addWrite(position, nowNanos, mutations.get(index));
      }
    }
    lastPosition = Math.max(lastPosition, position);
  }

  /** Returns null unless one commit is this client's last write of each of {@code keys}. */
  @Nullable Match findMatch(List<Key> keys) {
    List<VersionedValue> values = new ArrayList<>();
    int firstOffset = NOT_FOUND;
    for (int index = 0; index < keys.size(); index++) {
      int offset = findWrite(keys.get(index));
      firstOffset = index == 0 ? offset : firstOffset;
      if (offset == NOT_FOUND || bytes.getLong(offset) != bytes.getLong(firstOffset)) {
        return null;
      }
      values.add(readValue(offset));
    }
    if (remainingSkipCount > 0) {
      remainingSkipCount--;
      return null;
    }
    return new Match(bytes.getLong(firstOffset), bytes.getLong(firstOffset + Long.BYTES), values);
  }

  /** Notes whether the values of a match were still current. */
  void recordResult(boolean isHit) {
    skipCountAfterMiss =
        isHit ? skipCountAfterMiss / 2 : Math.min(2 * skipCountAfterMiss + 1, MAX_SKIP_COUNT);
    remainingSkipCount = isHit ? remainingSkipCount : skipCountAfterMiss;
  }

  private void addWrite(long position, long nowNanos, Mutation mutation) {
    byte[] key = mutation.key().getEncoded();
    int sizeBytes = HEADER_BYTES + key.length + mutation.value().length;
    int remainingBytes = CAPACITY_BYTES - (int) (endAddress % CAPACITY_BYTES);
    endAddress += sizeBytes > remainingBytes ? remainingBytes : 0;
    bytes
        .position((int) (endAddress % CAPACITY_BYTES))
        .putLong(position)
        .putLong(nowNanos)
        .putInt(key.length)
        .putInt(mutation.isDelete() ? DELETED : mutation.value().length)
        .put(key)
        .put(mutation.value());
    int slot = (int) (endIndex++ % CAPACITY_KEYS);
    keyHashes[slot] = mutation.key().getHash();
    addresses[slot] = endAddress;
    endAddress += sizeBytes;
  }

  /** Returns the offset in {@link #bytes} of the newest write of {@code key}. */
  private int findWrite(Key key) {
    long hash = key.getHash();
    for (long index = endIndex - 1;
        index >= Math.max(firstIndex, endIndex - CAPACITY_KEYS);
        index--) {
      int slot = (int) (index % CAPACITY_KEYS);
      if (keyHashes[slot] == hash) {
        int offset = (int) (addresses[slot] % CAPACITY_BYTES);
        boolean isIntact = addresses[slot] >= endAddress - CAPACITY_BYTES;
        return isIntact && hasKey(offset, key.getEncoded()) ? offset : NOT_FOUND;
      }
    }
    return NOT_FOUND;
  }

  private boolean hasKey(int offset, byte[] key) {
    int keyOffset = offset + HEADER_BYTES;
    return Arrays.equals(
        bytes.array(), keyOffset, keyOffset + getKeySize(offset), key, 0, key.length);
  }

  private int getKeySize(int offset) {
    return bytes.getInt(offset + 2 * Long.BYTES);
  }

  private VersionedValue readValue(int offset) {
    int valueSize = bytes.getInt(offset + HEADER_BYTES - Integer.BYTES);
    int valueOffset = offset + HEADER_BYTES + getKeySize(offset);
    return valueSize == DELETED
        ? VersionedValue.ABSENT
        : new VersionedValue(
            bytes.getLong(offset),
            Arrays.copyOfRange(bytes.array(), valueOffset, valueOffset + valueSize));
  }
}
