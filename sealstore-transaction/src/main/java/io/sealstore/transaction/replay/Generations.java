package io.sealstore.transaction.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A bounded history. When the newest generation is full, the oldest is evicted whole (rule 8). */
final class Generations<G extends Generation> {
  private final int maxGenerationCount;
  private final Supplier<G> factory;
  private final List<G> newestFirst = new ArrayList<>();
  private @Nullable G newest;
  private long addedCount;
  private long olderPosition;
  private long evictedPosition;

  Generations(int maxGenerationCount, Supplier<G> factory) {
    this.maxGenerationCount = maxGenerationCount;
    this.factory = factory;
  }

  /** Returns the generation of {@code age}, which is 0 for the newest. */
  G getGeneration(int age) {
    return newestFirst.get(age);
  }

  /** Returns the generation of age 0, or null if there is none. */
  @Nullable G getNewest() {
    return newest;
  }

  /** Returns whether the generation of {@code age} exists and has rows above {@code position}. */
  boolean hasRowsAbove(int age, long position) {
    return age < newestFirst.size() && newestFirst.get(age).highestPosition > position;
  }

  /** Returns how many generations this instance has added, including the evicted ones. */
  long getAddedCount() {
    return addedCount;
  }

  /** Returns the highest position of any row that is not in the newest generation, or 0. */
  long getOlderPosition() {
    return olderPosition;
  }

  /** Returns the highest position of any evicted row, or 0. */
  long getEvictedPosition() {
    return evictedPosition;
  }

  void raiseEvictedPosition(long position) {
    evictedPosition = Math.max(evictedPosition, position);
  }

  /** Returns the generation to which the caller must add rows at {@code position}. */
  G prepareInsert(long position) {
    G generation = newest == null || newest.isFull() ? addGeneration() : newest;
    generation.highestPosition = position;
    return generation;
  }

  G addGeneration() {
    olderPosition = newest == null ? 0 : newest.highestPosition;
    G generation = newestFirst.size() == maxGenerationCount ? evictOldest() : factory.get();
    newestFirst.addFirst(generation);
    newest = generation;
    addedCount++;
    return generation;
  }

  /** Returns the generations from the newest to the oldest. */
  List<G> getGenerations() {
    return newestFirst;
  }

  /** Evicts the oldest generation, which must not be the newest, before the count requires it. */
  void discardOldest() {
    raiseEvictedPosition(newestFirst.removeLast().highestPosition);
  }

  /** Returns the current rows, oldest generation first. Only the newest generation is copied. */
  List<Generation> takeSnapshot() {
    List<Generation> oldestFirst = new ArrayList<>();
    for (G generation : newestFirst.reversed()) {
      generation.snapshotCount++;
      oldestFirst.add(generation.equals(newest) ? generation.takeSnapshot() : generation);
    }
    return oldestFirst;
  }

  /** Ends the snapshot that was taken at {@code snapshotAddedCount}, so its rows can be reused. */
  void releaseSnapshot(long snapshotAddedCount) {
    newestFirst.stream()
        .skip(addedCount - snapshotAddedCount)
        .forEach(generation -> generation.snapshotCount--);
  }

  long getExportBytes() {
    long sizeBytes = 0;
    for (G generation : newestFirst) {
      sizeBytes += generation.getExportBytes();
    }
    return sizeBytes;
  }

  /** Returns an empty generation. Reusing the evicted one spares the collector from copying it. */
  private G evictOldest() {
    G oldest = newestFirst.removeLast();
    raiseEvictedPosition(oldest.highestPosition);
    if (oldest.snapshotCount > 0) {
      return factory.get();
    }
    oldest.clearRows();
    oldest.highestPosition = 0;
    return oldest;
  }
}
