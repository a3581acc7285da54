package io.sealstore.transaction.replay;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.CounterUpdate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The counters of all shards, by full key. A counter whose value is 0 is absent. The table is split
 * into segments that are copied on the first write after a snapshot, so a snapshot is cheap.
 */
final class CounterTable {
  private static final int SEGMENT_COUNT = 1024;

  private final int maxCounterCount;
  private final List<Map<Key, Long>> segments =
      new ArrayList<>(Collections.nCopies(SEGMENT_COUNT, Collections.emptyMap()));
  private final BitSet writableSegments = new BitSet(SEGMENT_COUNT);
  private int counterCount;

  CounterTable(int maxCounterCount) {
    this.maxCounterCount = maxCounterCount;
  }

  int getCounterCount() {
    return counterCount;
  }

  /**
   * Evaluates {@code updates} in order, without changing the table, and puts each counter's final
   * value into {@code newValues}.
   *
   * @return a counter that would pass its minimum, overflow or exceed {@link
   *     ReplayFormat#maxCounterCount}, or null if there is none
   */
  @Nullable Key evaluateUpdates(List<CounterUpdate> updates, Map<Key, Long> newValues) {
    int newCounterCount = counterCount - (RestoreFence.isExclusive(this) ? 1 : 0);
    for (CounterUpdate update : updates) {
      long value = newValues.getOrDefault(update.key(), getValue(update.key()));
      long sum = value + update.delta();
      boolean isOverflow = ((value ^ sum) & (update.delta() ^ sum)) < 0;
      newCounterCount += (sum != 0 ? 1 : 0) - (value != 0 ? 1 : 0);
      if (isOverflow || sum < update.minimum() || newCounterCount > maxCounterCount) {
        return update.key();
      }
      newValues.put(update.key(), sum);
    }
    return null;
  }

  void setValue(Key key, long value) {
    int index = getSegmentIndex(key);
    if (!writableSegments.get(index)) {
      segments.set(index, new LinkedHashMap<>(segments.get(index)));
      writableSegments.set(index);
    }
    Map<Key, Long> segment = segments.get(index);
    Long previous = value == 0 ? segment.remove(key) : segment.put(key, value);
    counterCount += (value != 0 ? 1 : 0) - (previous != null ? 1 : 0);
  }

  /** Returns maps that together hold the current counters and never change. */
  List<Map<Key, Long>> takeSnapshot() {
    writableSegments.clear();
    return List.copyOf(segments);
  }

  long getValue(Key key) {
    return segments.get(getSegmentIndex(key)).getOrDefault(key, 0L);
  }

  /** Uses the high bits of the hash, because the segment's map uses the low bits. */
  private static int getSegmentIndex(Key key) {
    return (int) Math.unsignedMultiplyHigh(key.getHash(), SEGMENT_COUNT);
  }
}
