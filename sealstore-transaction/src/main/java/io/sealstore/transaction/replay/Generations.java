package io.sealstore.transaction.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A bounded history. When the newest generation is full, the oldest is evicted whole (rule 8). */
final class Generations<G extends Generation<G>> {
  private final int maxGenerationCount;
  private final Supplier<G> factory;
  private final List<G> newestFirst = new ArrayList<>();
  private long evictedPosition;

  Generations(int maxGenerationCount, Supplier<G> factory) {
    this.maxGenerationCount = maxGenerationCount;
    this.factory = factory;
  }

  int getCount() {
    return newestFirst.size();
  }

  /** Returns the generation of {@code age}, which is 0 for the newest. */
  G getGeneration(int age) {
    return newestFirst.get(age);
  }

  /** Returns whether the generation of {@code age} exists and has rows above {@code position}. */
  boolean hasRowsAbove(int age, long position) {
    return age < newestFirst.size() && newestFirst.get(age).highestPosition > position;
  }

  /** Returns the highest position of any evicted row, or 0. */
  long getEvictedPosition() {
    return evictedPosition;
  }

  void setEvictedPosition(long position) {
    evictedPosition = position;
  }

  /** Returns the generation to which the caller must add one row at {@code position}. */
  G prepareInsert(long position) {
    if (newestFirst.isEmpty() || newestFirst.getFirst().isFull()) {
      addGeneration();
    }
    G newest = newestFirst.getFirst();
    newest.highestPosition = position;
    return newest;
  }

  G addGeneration() {
    if (newestFirst.size() == maxGenerationCount) {
      evictedPosition = newestFirst.removeLast().highestPosition;
    }
    newestFirst.addFirst(factory.get());
    return newestFirst.getFirst();
  }

  /** Returns an independent copy, which shares the immutable generations. */
  Generations<G> copyGenerations() {
    var copy = new Generations<>(maxGenerationCount, factory);
    copy.evictedPosition = evictedPosition;
    for (G generation : newestFirst) {
      copy.newestFirst.add(generation.isFull() ? generation : generation.copyGeneration());
    }
    return copy;
  }
}
