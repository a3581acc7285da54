package io.sealstore.transaction.store;

/**
 * Counts the work of reads in steps of about 50 ns, which is the inspection of one version. Unlike
 * a clock, the count is the same on every machine and in the simulator.
 */
public final class ReadCost {
  /** The steps of one page of a reply. A reader does nothing else meanwhile. */
  public static final int PAGE_STEP_COUNT = 16_384;

  /** The further steps of a lookup, or of a row that is copied and encoded. */
  public static final int ROW_STEP_COUNT = 3;

  private long stepCount;

  /** Returns the total so far. */
  public long getStepCount() {
    return stepCount;
  }

  public void addSteps(long count) {
    stepCount += count;
  }
}
