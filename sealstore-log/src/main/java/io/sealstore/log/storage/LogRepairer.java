package io.sealstore.log.storage;

import static io.sealstore.log.Invariants.checkInvariant;

import io.sealstore.log.NodeContext;
import io.sealstore.log.client.EntryFetcher.Query;
import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.log.storage.file.LocalLog;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import org.agrona.collections.LongArrayList;

/**
 * Finds the released entries of this member's stripe that it lacks, in every untrimmed segment and
 * in the current epoch, and reports when none is left, no file is missing and the disk is verified
 * (rules 3, 6 and 17).
 */
final class LogRepairer {
  /** A release needs only f+1 replicas, so the write to this one may still be on its way. */
  private static final long FETCH_DELAY_TICKS =
      Math.ceilDiv(Timing.POLL_INTERVAL_NANOS, Timing.TICK_NANOS);

  /** How long a released entry may be missing before the node no longer counts as repaired. */
  private static final long GRACE_TICKS = Timing.MAX_LAG_NANOS / Timing.TICK_NANOS;

  /** Bounds the offsets that one step examines, and so the delay of other events. */
  private static final int MAX_OFFSETS_PER_STEP = 1 << 16;

  private static final int MAX_OFFSETS_PER_BATCH = 2048;

  private final NodeContext context;
  private final Environment environment;
  private final LocalLog log;
  private final ReleaseTracker releases;
  private final LogScrubber scrubber;
  private final FileRepairer fileRepairer;
  private final RepairQueue queue;

  /** The end of the released offsets at each of the last ticks of this epoch, oldest first. */
  private final Deque<Long> recentEndOffsets = new ArrayDeque<>();

  private int stripeIndex = -1;
  private int stripeCount;

  /** The stripe after whose first repair the open log file was finished, or -1. */
  private int finishedStripeIndex = -1;

  /** Every entry of the stripe from the node's trim offset up to this one is durable. */
  private long durableEndOffset;

  /** Every missing entry below this offset has been passed to the queue. */
  private long queuedEndOffset;

  private long fetchableEndOffset;

  /** The highest offsets that readers have missed here in this tick and in the previous one. */
  private long missedOffset;

  private long previousMissedOffset;
  private boolean isStepScheduled;

  LogRepairer(
      NodeContext context,
      StorageSettings settings,
      LocalLog log,
      ReleaseTracker releases,
      LogScrubber scrubber,
      FileRepairer fileRepairer,
      LongSupplier appendedBytes) {
    this.context = context;
    this.environment = context.environment();
    this.log = log;
    this.releases = releases;
    this.scrubber = scrubber;
    this.fileRepairer = fileRepairer;
    this.queue = new RepairQueue(context, settings, log, appendedBytes);
    environment
        .getMetrics()
        .setGauge(
            "storage_repair_lag_offsets",
            "Released offsets from the first one that this member lacks",
            this::getLag);
    log.addDamageListener(this::handleDamage);
    log.getFiles().addDamageListener(() -> context.health().repairedEpoch = 0);
    log.addGroupListener(_ -> continueRepair());
    context.layouts().addListener(this::handleLayout);
    handleLayout(context.layouts().getLayout());
    environment.scheduleRepeatedly(Timing.TICK_NANOS, this::handleTick);
  }

  /** The reader may reach no other replica, so the entry is fetched without the usual delay. */
  void recordReadMiss(long offset) {
    missedOffset = Math.max(missedOffset, offset);
  }

  private long getLag() {
    long endOffset = Math.max(releases.getEndOffset(), context.health().missedWatermark);
    return stripeIndex < 0 ? 0 : Math.max(0, endOffset - durableEndOffset);
  }

  private void handleLayout(Layout layout) {
    int newStripeIndex = layout.findStripeIndex(environment.getSelf());
    // What was released stays in the log, so a member of the same stripe keeps its progress.
    if (newStripeIndex != stripeIndex || layout.stripes().size() != stripeCount) {
      durableEndOffset = 0;
    }
    stripeIndex = newStripeIndex;
    stripeCount = layout.stripes().size();
    queuedEndOffset = 0;
    fetchableEndOffset = layout.startOffset();
    recentEndOffsets.clear();
    recentEndOffsets.add(layout.startOffset());
    queue.clear();
    context.health().repairedEpoch = 0;
    context.health().missingOffset = 0;
    runStep();
  }

  private void handleDamage(long offset) {
    durableEndOffset = Math.min(durableEndOffset, offset);
    // The cleared batches may hold lower offsets than the damaged one.
    queuedEndOffset = durableEndOffset;
    queue.clear();
    context.health().repairedEpoch = 0;
  }

  private void handleTick() {
    recentEndOffsets.addLast(releases.getEndOffset());
    if (recentEndOffsets.size() > GRACE_TICKS) {
      recentEndOffsets.removeFirst();
    }
    fetchableEndOffset =
        recentEndOffsets.reversed().stream()
            .skip(FETCH_DELAY_TICKS)
            .findFirst()
            .orElse(fetchableEndOffset);
    fetchableEndOffset =
        Math.max(fetchableEndOffset, Math.min(previousMissedOffset + 1, releases.getEndOffset()));
    if (missedOffset >= releases.getEndOffset()) {
      releases.pollSequencer();
    }
    previousMissedOffset = missedOffset;
    missedOffset = 0;
    queue.refillBudget();
    runStep();
  }

  /** Lets a repair that the write backlog has paused continue before the next tick. */
  private void continueRepair() {
    if (durableEndOffset < fetchableEndOffset) {
      runStep();
    }
  }

  private void runStep() {
    if (stripeIndex < 0) {
      return;
    }
    boolean isUnfinished = advanceDurableEnd() || queueMissingEntries();
    queue.startFetches();
    // A node that has yet to copy the anchor lacks something that the others rely on.
    boolean isComplete =
        log.getIndex().getTrimOffset() >= releases.getLayout().trimOffset()
            && durableEndOffset >= recentEndOffsets.getFirst();
    boolean isRepaired = isComplete && scrubber.isVerified();
    // Entries from before the restart must not share a file with a later checkpoint, which would
    // keep their deleted values on the disk.
    if (isRepaired && finishedStripeIndex != stripeIndex && log.tryFinishFile()) {
      finishedStripeIndex = stripeIndex;
    }
    context.health().repairedEpoch =
        isRepaired && fileRepairer.isComplete() ? releases.getLayout().epoch() : 0;
    context.health().durableEndOffset = durableEndOffset;
    context.health().missingOffset = isComplete ? 0 : durableEndOffset;
    if (isUnfinished && !isStepScheduled) {
      isStepScheduled = true;
      environment.schedule(
          0,
          () -> {
            isStepScheduled = false;
            runStep();
          });
    }
  }

  /** Returns whether it stopped only because the step is over. */
  private boolean advanceDurableEnd() {
    durableEndOffset = Math.max(durableEndOffset, log.getIndex().getTrimOffset());
    if (durableEndOffset < releases.getTrimOffset()) {
      return false; // The releases below are unknown until the node has copied the anchor.
    }
    long stepEndOffset = durableEndOffset + MAX_OFFSETS_PER_STEP;
    while (durableEndOffset < Math.min(stepEndOffset, releases.getEndOffset())
        && (!isStripeEntry(durableEndOffset)
            || log.getIndex()
                .hasDurableEntry(releases.getEpoch(durableEndOffset), durableEndOffset))) {
      durableEndOffset = releases.skipGap(durableEndOffset + 1);
    }
    return durableEndOffset >= stepEndOffset;
  }

  /** Returns whether it stopped only because the step is over. */
  private boolean queueMissingEntries() {
    queuedEndOffset =
        Math.max(queuedEndOffset, Math.max(durableEndOffset, releases.getTrimOffset()));
    long stepEndOffset = queuedEndOffset + MAX_OFFSETS_PER_STEP;
    long endOffset = Math.min(stepEndOffset, fetchableEndOffset);
    while (queuedEndOffset < endOffset && queue.hasCapacity()) {
      long epoch = releases.getEpoch(queuedEndOffset);
      long batchEndOffset = Math.min(endOffset, releases.getEpochEndOffset(queuedEndOffset));
      var offsets = new LongArrayList();
      while (queuedEndOffset < batchEndOffset && offsets.size() < MAX_OFFSETS_PER_BATCH) {
        if (isStripeEntry(queuedEndOffset) && log.needsEntry(epoch, queuedEndOffset)) {
          offsets.addLong(queuedEndOffset);
        }
        queuedEndOffset = releases.skipGap(queuedEndOffset + 1);
      }
      if (!offsets.isEmpty()) {

        checkInvariant(
            queuedEndOffset <= releases.getEndOffset(),
            "queuedEndOffset=%s is above the released endOffset=%s",
            queuedEndOffset,
            releases.getEndOffset());
        queue.addBatch(new Query(epoch, stripeIndex, offsets.toLongArray(), TagRange.ALL));
      }
    }
    return queuedEndOffset >= stepEndOffset;
  }

  /** The stripes of an epoch that had more of them are spread over the current ones. */
  private boolean isStripeEntry(long offset) {
    int originalStripeIndex = Layout.getStripeIndex(offset, releases.getStripeCount(offset));
    return originalStripeIndex % stripeCount == stripeIndex && !releases.isNoOp(offset);
  }
}
