package io.sealstore.log.client;

import static java.util.Objects.requireNonNull;

import io.sealstore.Key;
import io.sealstore.log.client.ReadBarrier.Caller;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The callers of one round of the {@link ReadBarrier}, oldest first, as parallel arrays. Their key
 * hashes are collected on arrival, while the keys are in the CPU's cache.
 */
final class CallerBatch {
  /** Bounds the work of the sequencer for one request. Further callers get no bound. */
  private static final int MAX_KEY_COUNT = 8192;

  private static final int MAX_INITIAL_CAPACITY = 512;

  /** Null before {@link #firstIndex}. */
  private final List<@Nullable Caller> callers;

  private final IntArrayList arrivalTicks;

  /** For each caller, the end of its range of {@link #keyHashes}. */
  private final IntArrayList keyEnds;

  private final LongArrayList keyHashes;

  /** The callers before this one have timed out. */
  private int firstIndex;

  CallerBatch() {
    this(0, 0);
  }

  private CallerBatch(int callerCapacity, int keyCapacity) {
    this.callers = new ArrayList<>(callerCapacity);
    this.arrivalTicks = new IntArrayList(callerCapacity, IntArrayList.DEFAULT_NULL_VALUE);
    this.keyEnds = new IntArrayList(callerCapacity, IntArrayList.DEFAULT_NULL_VALUE);
    this.keyHashes = new LongArrayList(keyCapacity, LongArrayList.DEFAULT_NULL_VALUE);
  }

  /** Returns an empty batch with capacity for about as many callers as this one has. */
  CallerBatch createSuccessor() {
    return new CallerBatch(
        Math.min(callers.size() * 3 / 2, MAX_INITIAL_CAPACITY),
        Math.min(keyHashes.size() * 3 / 2, MAX_INITIAL_CAPACITY));
  }

  int getCallerCount() {
    return callers.size() - firstIndex;
  }

  long[] getKeyHashes() {
    return keyHashes.toLongArray();
  }

  void addCaller(Caller caller, List<Key> keys, int arrivalTick) {
    if (keyHashes.size() < MAX_KEY_COUNT) {
      for (int index = 0; index < keys.size(); index++) {
        keyHashes.addLong(keys.get(index).getHash());
      }
    }
    callers.add(caller);
    arrivalTicks.addInt(arrivalTick);
    keyEnds.addInt(keyHashes.size());
  }

  /** Adds the callers of {@code other}, of which none may be older than one of this batch. */
  void addCallers(CallerBatch other) {
    for (int index = other.firstIndex; index < other.callers.size(); index++) {
      Caller caller = other.getCaller(index);
      addCaller(caller, caller.getKeys(), other.arrivalTicks.getInt(index));
    }
  }

  /** Moves the callers that arrived before {@code tick} to {@code removed}. */
  void removeCallersBefore(int tick, List<Caller> removed) {
    for (; firstIndex < callers.size() && arrivalTicks.getInt(firstIndex) < tick; firstIndex++) {
      removed.add(getCaller(firstIndex));
      callers.set(firstIndex, null);
    }
  }

  void reportKeysSent() {
    for (int index = firstIndex; index < callers.size(); index++) {
      if (getKeyStart(index) < keyEnds.getInt(index)) {
        getCaller(index).handleKeysSent();
      }
    }
  }

  /**
   * Passes the released {@code offset} to each caller.
   *
   * @param unwrittenCounts the sequencer's answer to {@link #getKeyHashes}, or null if unknown
   */
  void reportBarrier(long offset, byte @Nullable [] unwrittenCounts, long maxStampMillis) {
    for (int index = firstIndex; index < callers.size(); index++) {
      int unwrittenCount = unwrittenCounts == null ? 0 : findMinCount(unwrittenCounts, index);
      getCaller(index).handleBarrier(offset, offset - unwrittenCount, maxStampMillis);
    }
    callers.clear(); // A timer can still refer to the round.
  }

  private int findMinCount(byte[] unwrittenCounts, int callerIndex) {
    int keyStart = getKeyStart(callerIndex);
    int keyEnd = keyEnds.getInt(callerIndex);
    int unwrittenCount = keyStart == keyEnd ? 0 : Integer.MAX_VALUE;
    for (int index = keyStart; index < keyEnd; index++) {
      unwrittenCount = Math.min(unwrittenCount, unwrittenCounts[index]);
    }
    return unwrittenCount;
  }

  private Caller getCaller(int index) {
    return requireNonNull(callers.get(index));
  }

  private int getKeyStart(int callerIndex) {
    return callerIndex == 0 ? 0 : keyEnds.getInt(callerIndex - 1);
  }
}
