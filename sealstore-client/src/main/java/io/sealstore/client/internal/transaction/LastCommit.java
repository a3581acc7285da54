package io.sealstore.client.internal.transaction;

import static io.sealstore.client.internal.transaction.RecentPosition.NO_POSITION;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.Key;
import io.sealstore.protocol.Bytes;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.VersionedValue;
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

  /** A write is the sizes of its key and value, its time to live or 0, and then key and value. */
  private static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;

  private static final int DELETED = -1;
  private static final int MAX_SKIP_COUNT = 1024;

  /**
   * A Bloom filter of the keys, which spares most other transactions the cache misses of a search.
   */
  private long keyFilter;

  private byte[] bytes = {};
  private int sizeBytes;

  /** The attempt whose writes are in {@link #bytes}. Sequences are positive. */
  private long preparedSequence;

  /** {@code NO_POSITION} until that attempt has committed. */
  private long position = NO_POSITION;

  private long acknowledgeNanos;

  /** The time from which the times to live count, or 0 if their records must not be reused. */
  private long expiryBaseMillis;

  private long minTimeToLiveMillis;

  /** A miss wastes an attempt, so matches are skipped for a while that doubles with each miss. */
  private int skipCountAfterMiss;

  private int remainingSkipCount;

  long getPosition() {
    return position;
  }

  long getAcknowledgeNanos() {
    return acknowledgeNanos;
  }

  /**
   * Forgets the last commit, and copies the {@code writes} of the attempt with {@code sequence}.
   * They are in the CPU's cache when it is sent, and no longer when it is acknowledged.
   */
  void prepareCommit(long sequence, WriteBuffer writes) {
    preparedSequence = sequence;
    position = NO_POSITION;
    sizeBytes = 0;
    keyFilter = 0;
    minTimeToLiveMillis = Long.MAX_VALUE;
    List<Mutation> mutations = writes.getMutations();
    if (mutations.size() > MAX_KEY_COUNT || writes.getSizeBytes() > MAX_BYTES) {
      return;
    }
    int maxBytes = HEADER_BYTES * mutations.size() + (int) writes.getSizeBytes();
    if (bytes.length < maxBytes) {
      bytes = new byte[maxBytes + maxBytes / 2];
    }
    for (int index = 0; index < mutations.size(); index++) {
      Mutation mutation = mutations.get(index);
      // An absolute expiry time may have passed long ago, which only a gateway can tell.
      if (mutation.kind() != Mutation.Kind.PUT_WITH_EXPIRY_TIME) {
        appendWrite(mutation);
      }
    }
  }

  private void appendWrite(Mutation mutation) {
    byte[] key = mutation.key().getEncoded();
    byte[] value = mutation.value();
    Bytes.putInt(bytes, sizeBytes, key.length);
    Bytes.putInt(bytes, sizeBytes + Integer.BYTES, mutation.isDelete() ? DELETED : value.length);
    Bytes.putLong(bytes, sizeBytes + 2 * Integer.BYTES, mutation.millis());
    System.arraycopy(key, 0, bytes, sizeBytes + HEADER_BYTES, key.length);
    System.arraycopy(value, 0, bytes, sizeBytes + HEADER_BYTES + key.length, value.length);
    sizeBytes += HEADER_BYTES + key.length + value.length;
    keyFilter |= 1L << mutation.key().getHash();
    if (mutation.hasExpiry()) {
      minTimeToLiveMillis = Math.min(minTimeToLiveMillis, mutation.millis());
    }
  }

  void forgetCommit() {
    position = NO_POSITION;
  }

  /** The attempt with {@code sequence} and {@code writes} has committed. */
  void replaceCommit(long sequence, WriteBuffer writes, long commitPosition, long nowNanos) {
    if (sequence != preparedSequence) {
      prepareCommit(sequence, writes);
    }
    position = commitPosition;
    acknowledgeNanos = nowNanos;
    expiryBaseMillis = 0;
  }

  /**
   * Makes the writes with a time to live reusable, unless one may have expired in the {@code
   * latencyNanos} of their commit. So no reused record is overdue (rule 13).
   */
  void acceptExpiryBase(long baseMillis, long latencyNanos) {
    expiryBaseMillis = NANOSECONDS.toMillis(latencyNanos) < minTimeToLiveMillis ? baseMillis : 0;
  }

  /** A suspension of the host can stop its monotonic clock, so the wall clock must agree. */
  void forgetExpiredWrites(Environment environment) {
    if (expiryBaseMillis != 0
        && environment.getWallClockMillis() - expiryBaseMillis >= minTimeToLiveMillis) {
      expiryBaseMillis = 0;
    }
  }

  boolean mayContain(Key key) {
    return (keyFilter & 1L << key.getHash()) != 0;
  }

  /** Returns null unless the commit wrote each of {@code keys}. */
  @Nullable List<VersionedValue> findValues(List<Key> keys) {
    if (position == NO_POSITION) {
      return null;
    }
    List<VersionedValue> values = new ArrayList<>(keys.size());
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

  private @Nullable VersionedValue findValue(byte[] key) {
    for (int offset = 0; offset < sizeBytes; ) {
      int valueSize = Bytes.getInt(bytes, offset + Integer.BYTES);
      long timeToLiveMillis = Bytes.getLong(bytes, offset + 2 * Integer.BYTES);
      int keyOffset = offset + HEADER_BYTES;
      int valueOffset = keyOffset + Bytes.getInt(bytes, offset);
      offset = valueOffset + Math.max(valueSize, 0);
      if (Arrays.equals(bytes, keyOffset, valueOffset, key, 0, key.length)
          && (timeToLiveMillis == 0 || expiryBaseMillis != 0)) {
        long expiryMillis =
            timeToLiveMillis == 0 ? Mutation.NO_EXPIRY : expiryBaseMillis + timeToLiveMillis;
        return valueSize == DELETED
            ? VersionedValue.ABSENT
            : new VersionedValue(
                position, Arrays.copyOfRange(bytes, valueOffset, offset), expiryMillis);
      }
    }
    return null;
  }
}
