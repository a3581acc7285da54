package io.sealstore.transaction.reader;

import io.sealstore.log.BatchSlots;
import io.sealstore.log.NodeContext;
import io.sealstore.log.client.ReadBarrier;

/**
 * A time before which no commit was acknowledged that this reader has yet to apply. That is the log
 * time of the last batch. While batches have none, it is the start of a read barrier that the
 * reader has reached.
 */
final class ReplayTimeBound {
  private static final long NO_OFFSET = Long.MAX_VALUE;

  private final ReadBarrier barrier;
  private boolean isBarrierOpen;
  private long barrierMillis;
  private long barrierOffset = NO_OFFSET;
  private long reachedMillis;
  private long reachedOffset;

  ReplayTimeBound(NodeContext context) {
    this.barrier = new ReadBarrier(context, /* roundIntervalNanos= */ 0, new BatchSlots(context));
  }

  /** Returns the bound, or 0. {@code passedMillis} is a time that has passed. */
  long advanceBound(ShardState state, long passedMillis) {
    if (state.getAppliedOffset() >= barrierOffset) {
      reachedMillis = barrierMillis;
      reachedOffset = barrierOffset;
      barrierOffset = NO_OFFSET;
      isBarrierOpen = false;
    }
    long batchMillis = state.getReplayer().getBatchTimeMillis();
    if (batchMillis == 0 && !isBarrierOpen && state.getStore().hasDueExpiry(passedMillis)) {
      isBarrierOpen = true;
      barrierMillis = passedMillis;
      var _ = barrier.requestBarrier(offset -> barrierOffset = offset, () -> isBarrierOpen = false);
    }
    // A reader that restores moves backwards.
    return Math.max(batchMillis, state.getAppliedOffset() >= reachedOffset ? reachedMillis : 0);
  }
}
