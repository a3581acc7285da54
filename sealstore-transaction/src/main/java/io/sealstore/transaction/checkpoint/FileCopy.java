package io.sealstore.transaction.checkpoint;

import io.sealstore.transaction.file.FileBuilder;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Copies the replay tables, or the records of a slice, into a file. */
sealed interface FileCopy permits TableCopy, SliceCopy {
  /** Does a part of the copy on the thread that compresses. */
  @FunctionalInterface
  interface Output {
    /** Returns whether more steps must follow. */
    boolean writeTo(FileBuilder builder);
  }

  /**
   * The result of a step.
   *
   * @param visitedBytes what counts towards the pace
   * @param isLast true if it is already known that no step follows
   */
  record Step(Output output, long visitedBytes, boolean isLast) {}

  /**
   * Returns whether the steps can start, and otherwise must be called again. {@code onProgress}
   * gets the bytes that count towards the pace.
   */
  boolean prepareSteps(LongConsumer onProgress);

  /**
   * Passes the next step to {@code onStep}, now or in a later event. Steps may overlap, and keep
   * their order. Those after the last one have no effect.
   */
  void startStep(int stepBytes, Consumer<Step> onStep);

  /** After the last step, returns the digests of the file's index. */
  long[] getBucketDigests();

  /** After the last step, returns whether the copy has the digest that its writes imply. */
  boolean matchesDigest();

  /** After the last step, returns whether the file must be discarded, and written in full. */
  boolean lacksTombstones();

  /** Follows the output of the last step. */
  void releaseState();

  /** Ends the copy in any phase. A step may still be running. */
  void stopCopy();
}
