package io.sealstore.transaction.replay;

import io.sealstore.FeedDefinition;
import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.StoredFeed;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.FeedKeys;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The counters of all shards, by full key. A counter whose value is 0 is absent. The table is split
 * into segments, so that growing or exporting one causes only a short pause.
 */
final class CounterTable {
  private static final int SEGMENT_COUNT = 4096;

  private final @Nullable CounterSegment[] segments = new CounterSegment[SEGMENT_COUNT];

  /** The valid definitions among the keys of the counters. */
  private final Map<Key, FeedDefinition> feedsByKey = new TreeMap<>();

  private long counterCount;
  private long memoryBytes;
  private long exportBytes;

  long getCounterCount() {
    return counterCount;
  }

  /** Excludes the rows at 0, which a segment drops once they are a quarter of its rows. */
  long getMemoryBytes() {
    return memoryBytes;
  }

  /** Returns the size of the counters in a checkpoint. */
  long getExportBytes() {
    return exportBytes;
  }

  /**
   * Evaluates {@code updates} in order, without changing the table, and puts each counter's final
   * value into {@code newValues}.
   *
   * @return a counter that would pass a bound, overflow or exceed {@code maxCounterCount}, or null
   *     if there is none
   */
  @Nullable Key evaluateUpdates(
      List<CounterUpdate> updates, long maxCounterCount, Map<Key, Long> newValues) {
    long newCounterCount = counterCount;

    for (CounterUpdate update : updates) {
      long value = newValues.getOrDefault(update.key(), getValue(update.key()));
      long sum = value + update.delta();
      boolean isOverflow = ((value ^ sum) & (update.delta() ^ sum)) < 0;
      newCounterCount += (sum != 0 ? 1 : 0) - (value != 0 ? 1 : 0);
      if (isOverflow
          || sum < update.minimum()
          || sum > update.maximum()
          || newCounterCount > maxCounterCount) {
        return update.key();
      }
      newValues.put(update.key(), sum);
    }
    return null;
  }

  /** Returns a counter that {@code newValues} would create, or null if there is none. */
  @Nullable Key findNewCounter(Map<Key, Long> newValues) {
    for (Map.Entry<Key, Long> entry : newValues.entrySet()) {
      if (entry.getValue() != 0 && getValue(entry.getKey()) == 0) {
        return entry.getKey();
      }
    }
    return null;
  }

  long getValue(Key key) {
    CounterSegment segment = segments[getSegmentIndex(key)];
    return segment == null ? 0 : segment.getValue(key);
  }

  void setValue(Key key, long value) {
    int index = getSegmentIndex(key);
    CounterSegment segment = segments[index];
    if (segment == null) {
      segment = new CounterSegment();
      segments[index] = segment;
    }
    long previous = segment.setValue(key, value);
    int addedCount = (value != 0 ? 1 : 0) - (previous != 0 ? 1 : 0);
    counterCount += addedCount;
    if (addedCount != 0 && FeedKeys.isFeedKey(key.getEncoded(), 0)) {
      feedsByKey.compute(
          key, (_, _) -> value == 0 ? null : FeedKeys.decodeDefinition(key.getSortKeyBytes()));
    }
    memoryBytes += (long) addedCount * CounterSegment.computeCounterBytes(key);
    exportBytes += (long) addedCount * (Long.BYTES + Short.BYTES + key.getEncoded().length);
  }

  List<StoredFeed> listFeeds() {
    return feedsByKey.entrySet().stream()
        .map(feed ->
            new StoredFeed(
                feed.getValue(),
                new Position(Math.clamp(getValue(feed.getKey()), 0, Long.MAX_VALUE - 1))))
        .toList();
  }

  Queue<CounterSegment.Snapshot> takeSnapshot() {
    Queue<CounterSegment.Snapshot> snapshots = new ArrayDeque<>();
    for (CounterSegment segment : segments) {
      if (segment != null) {
        snapshots.add(segment.takeSnapshot());
      }
    }
    return snapshots;
  }

  /** Uses the high bits of the hash, because a segment uses the low bits. */
  private static int getSegmentIndex(Key key) {
    return (int) Math.unsignedMultiplyHigh(key.getHash(), SEGMENT_COUNT);
  }
}
