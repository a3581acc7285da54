package io.sealstore.client.internal.transaction;

import static io.sealstore.client.internal.transaction.RecentPosition.NO_POSITION;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.Key;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a client's last acknowledged commit. They are part of the state at its position, so
 * a transaction that reads nothing else can run on them without a round trip, and its commit or
 * validation proves that they are still current (rule 10).
 */
final class LastCommit {
  static final int MAX_KEY_COUNT = 64;
  private static final int MAX_BYTES = 8 << 10;

  private final RecentWrites recentWrites;
  private long writesNumber;

  /** That of the writes, which spares most other transactions the cache misses of a search. */
  private long keyFilter;

  private long position = NO_POSITION;

  private long acknowledgeNanos;

  /** The time from which the times to live count, or 0 if their records must not be reused. */
  private long expiryBaseMillis;

  private long minTimeToLiveMillis;

  private final SpeculationBackoff backoff = new SpeculationBackoff();

  LastCommit(RecentWrites recentWrites) {
    this.recentWrites = recentWrites;
  }

  long getPosition() {
    return position;
  }

  long getAcknowledgeNanos() {
    return acknowledgeNanos;
  }

  void forgetCommit() {
    position = NO_POSITION;
  }

  /** An attempt with the sealed {@code writes} has committed. */
  void replaceCommit(WriteBuffer writes, long commitPosition, long nowNanos) {
    keyFilter = 0;
    if (writes.getMutations().size() <= MAX_KEY_COUNT && writes.getSizeBytes() <= MAX_BYTES) {
      keyFilter = writes.getKeyFilter();
      writesNumber = recentWrites.addWrites(writes);
    }
    position = commitPosition;
    acknowledgeNanos = nowNanos;
    expiryBaseMillis = 0;
  }

  /**
   * Makes the writes with a time to live reusable, unless one may have expired in the {@code
   * latencyNanos} of their commit. So no reused record is overdue (rule 13).
   */
  void acceptExpiryBase(long baseMillis, long timeToLiveMillis, long latencyNanos) {
    minTimeToLiveMillis = timeToLiveMillis;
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
    WriteBuffer writes =
        position == NO_POSITION || keyFilter == 0 ? null : recentWrites.findWrites(writesNumber);
    if (writes == null) {
      return null;
    }
    List<VersionedValue> values = new ArrayList<>(keys.size());
    for (int index = 0; index < keys.size(); index++) {
      int writeIndex = writes.findIndex(keys.get(index));
      VersionedValue value = writeIndex < 0 ? null : toValue(writes.getMutations().get(writeIndex));
      if (value == null) {
        return null;
      }
      values.add(value);
    }
    if (backoff.isSkipping()) {
      backoff.countSkip();
      return null;
    }
    return values;
  }

  /** Notes whether the values that {@link #findValues} returned were still current. */
  void recordResult(boolean isHit) {
    backoff.recordResult(isHit);
  }

  private @Nullable VersionedValue toValue(Mutation write) {
    return switch (write.kind()) {
      case DELETE, EXPIRE -> VersionedValue.ABSENT;
      case PUT -> new VersionedValue(position, write.value().clone());
      case PUT_WITH_TIME_TO_LIVE ->
          expiryBaseMillis == 0
              ? null
              : new VersionedValue(
                  position, write.value().clone(), expiryBaseMillis + write.millis());
      // The time may have passed long ago, which only a gateway can tell.
      case PUT_WITH_EXPIRY_TIME -> null;
    };
  }
}
