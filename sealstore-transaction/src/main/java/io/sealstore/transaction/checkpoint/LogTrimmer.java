package io.sealstore.transaction.checkpoint;

import io.sealstore.log.NodeContext;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LiveFiles;
import io.sealstore.protocol.log.Replication;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.log.TrimHold;
import io.sealstore.protocol.log.Witness;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transaction.checkpoint.VerdictArchive.FeedHold;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Decides what storage nodes may delete: the log below the checkpoints of all buckets, and replaced
 * files (rule 11). Only disks that a commit needs make a holder yield, in this order:
 *
 * <ol>
 *   <li>Named feeds and the standby's uncopied commits hold the log within half of the capacity.
 *   <li>The delay, and the leases of backups and of the standby, hold the log and the files until
 *       {@link #MIN_HEADROOM_SHARE} is left.
 *   <li>Readers that load or catch up hold what they need until {@link #MIN_READER_HEADROOM_SHARE}
 *       is left.
 *   <li>The rest of the first yields when a stripe is full.
 *   <li>A former primary never yields.
 * </ol>
 *
 * <p>On disks of any size, the heap of the storage nodes bounds the entries that the first three
 * hold.
 *
 * <p>Every reader decides and repeats it, because {@link Trim} is idempotent. A storage node hears
 * from the readers of one shard only, since the anchor's size and the number of readers both grow
 * with the shard count. If those are down, it copies the trim from its peers.
 */
final class LogTrimmer {
  /** The delay grows by the time to restore one shard at 50 MB/s. */
  private static final long DELAY_NANOS_PER_BYTE = 20;

  /** With less of the disks' capacity left, neither the delay nor a lease holds a trim. */
  private static final double MIN_HEADROOM_SHARE = 0.25;

  /** The disks report late, and a reader's hold has to end before they refuse a commit. */
  private static final double MIN_READER_HEADROOM_SHARE = 1.0 / 16;

  private static final byte[] NO_ANCHOR = {};

  private record DelayedTrim(long trimOffset, long anchorOffset, long deadlineNanos) {}

  private final NodeContext context;
  private final Environment environment;
  private final CheckpointSettings settings;
  private final BucketRange buckets;
  private final CheckpointCatalog catalog;
  private final ReleaseTracker releases;
  private final DiskPressureTracker diskPressure;
  private final TrimLimits leases;
  private final Queue<DelayedTrim> delayedTrims = new ArrayDeque<>();

  private long trimOffset = Layout.FIRST_OFFSET;
  private long dueOffset = Layout.FIRST_OFFSET;
  private long requestOffset;

  /** The last request whose checkpoint is complete. */
  private long erasedOffset;

  /** The anchor of that checkpoint. */
  private long erasedAnchorOffset;

  private Trim sentTrim = new Trim(Layout.FIRST_OFFSET, 0, NO_ANCHOR);
  private long deletionOffset;
  private long dueDeletionOffset;
  private long sendNanos;
  private FeedHold hold = FeedHold.NONE;

  LogTrimmer(
      NodeContext context,
      CheckpointSettings settings,
      BucketRange buckets,
      CheckpointCatalog catalog,
      ReleaseTracker releases,
      DiskPressureTracker diskPressure) {
    this.context = context;
    this.environment = context.environment();
    this.settings = settings;
    this.buckets = buckets;
    this.catalog = catalog;
    this.releases = releases;
    this.diskPressure = diskPressure;
    this.leases = new TrimLimits(context);
  }

  /** The log through an operator's request is trimmed without delay, and held for no reader. */
  void handleRequest(long offset) {
    requestOffset = Math.max(requestOffset, offset);
  }

  /** Returns what keeps the log through a request although its checkpoint is complete. */
  FeedHold findHold(long offset) {
    return offset <= erasedOffset && hold.offset() <= offset ? hold : FeedHold.NONE;
  }

  /**
   * On small disks, the space of a delay is better spent on a longer interval. Replaced files keep
   * their delay there, because a restore that loses one starts again.
   */
  void checkTrim(long appliedOffset, boolean hasSmallDisks, VerdictArchive feeds) {
    long nowNanos = environment.getNanoTime();
    long safeOffset = catalog.getReplayOffset(BucketRange.ALL);
    long anchorOffset = catalog.getAnchorOffset();
    // A catalog that lacks the checkpoints behind an earlier trim would omit their files.
    if (safeOffset < releases.getTrimOffset()) {
      return;
    }
    hold = feeds.updateHold(safeOffset);
    boolean isAnchorOld = anchorOffset != sentTrim.anchorOffset();
    if (isAnchorOld) {
      delayedTrims.add(new DelayedTrim(safeOffset, anchorOffset, nowNanos + computeDelayNanos()));
    }
    while (!delayedTrims.isEmpty() && nowNanos - delayedTrims.element().deadlineNanos() >= 0) {
      DelayedTrim due = delayedTrims.remove();
      dueOffset = Math.max(dueOffset, due.trimOffset());
      dueDeletionOffset = Math.max(dueDeletionOffset, due.anchorOffset());
    }
    if (hasSmallDisks) {
      dueOffset = Math.max(dueOffset, safeOffset);
    }
    if (requestOffset > 0 && safeOffset > requestOffset && requestOffset > erasedOffset) {
      erasedOffset = requestOffset;
      erasedAnchorOffset = anchorOffset;
      dueOffset = Math.max(dueOffset, requestOffset + 1);
      dueDeletionOffset = anchorOffset;
    }
    if (!mayHoldOnlyCopy(appliedOffset)) {
      raiseOffsets(safeOffset, anchorOffset, appliedOffset);
    }
    // A storage node counts as repaired only after a list of files that covers the earlier epochs.
    long epochStartOffset = context.layouts().getLayout().startOffset() - 1;
    if (isAnchorOld
        || trimOffset != sentTrim.trimOffset()
        || deletionOffset != sentTrim.deletionOffset()
        || (sentTrim.replayedOffset() < epochStartOffset && appliedOffset >= epochStartOffset)
        || nowNanos - sendNanos >= Timing.REFRESH_INTERVAL_NANOS) {
      sendTrim(
          new Trim(
              trimOffset,
              anchorOffset,
              isAnchorOld ? catalog.encodeAnchor() : sentTrim.anchor(),
              isAnchorOld ? catalog.getLiveFiles() : sentTrim.files(),
              appliedOffset,
              deletionOffset,
              issueWitness(anchorOffset)));
    }
  }

  /**
   * Rule 19: the successor has yet to copy the end of this log, or an operator to export it. A
   * standby that has seen its primary must trim, or full disks could never take the next entry.
   */
  private boolean mayHoldOnlyCopy(long appliedOffset) {
    Replication replication = context.layouts().getLayout().getReplication();
    return replication.isFormerPrimary(appliedOffset)
        && (replication.mode() == Replication.Mode.DEPOSED
            || replication.peerTimeline().equals(Replication.NO_TIMELINE));
  }

  private void raiseOffsets(long safeOffset, long anchorOffset, long appliedOffset) {
    boolean isShortOfSpace = hasHeadroomBelow(MIN_HEADROOM_SHARE);
    long logLimit = isShortOfSpace ? safeOffset : leases.limitTrimOffset(dueOffset);
    long fileLimit =
        isShortOfSpace
            ? anchorOffset
            : Math.min(dueDeletionOffset, leases.limitTrimOffset(dueDeletionOffset));
    if (!hasHeadroomBelow(MIN_READER_HEADROOM_SHARE)) {
      TrimHold readerHold = leases.computeReaderHold();
      logLimit =
          Math.max(readerHold.limitTrimOffset(logLimit), Math.min(logLimit, erasedOffset + 1));
      fileLimit =
          Math.max(
              readerHold.limitDeletionOffset(fileLimit), Math.min(fileLimit, erasedAnchorOffset));
    }
    if (leases.hasQuorum()) { // Otherwise the layout may lack a gap.
      logLimit = Math.max(logLimit, Math.min(dueOffset, findLowestHeldOffset(appliedOffset)));
    }
    trimOffset = Math.max(trimOffset, Math.min(logLimit, hold.offset()));
    deletionOffset = Math.max(deletionOffset, fileLimit);
  }

  /** Returns the offset from which the log has {@code maxHeldEntryCount} entries per stripe. */
  private long findLowestHeldOffset(long appliedOffset) {
    Layout layout = context.layouts().getLayout();
    long offset =
        appliedOffset + 1 - settings.maxHeldEntryCount() * context.getTopology().stripeCount();
    for (Segment segment : layout.sealedSegments().reversed()) {
      if (segment.isGap() && segment.endOffset() > offset) {
        offset -= segment.endOffset() - segment.startOffset();
      }
    }
    return offset;
  }

  private boolean hasHeadroomBelow(double share) {
    return diskPressure.isFull() || diskPressure.getBudget().hasHeadroomBelow(share);
  }

  private Witness issueWitness(long offset) {
    Layout layout = context.layouts().getLayout();
    return layout.history().issueWitness(layout.logId(), offset);
  }

  private long computeDelayNanos() {
    long shardBytes =
        diskPressure.getBudget().checkpointBytes() / context.getTopology().shardCount();
    return settings.minTrimDelayNanos() + shardBytes * DELAY_NANOS_PER_BYTE;
  }

  private void sendTrim(Trim trim) {
    sentTrim = trim;
    sendNanos = environment.getNanoTime();
    // A reader can restore from an anchor before any layout server has answered it.
    Layout layout = context.layouts().getLayout();
    if (layout.isBootstrapped()) {
      environment
          .getPeer(layout.sequencer().nodeId())
          .send(
              new Trim(
                  trim.trimOffset(),
                  0,
                  NO_ANCHOR,
                  LiveFiles.NONE,
                  0,
                  0,
                  issueWitness(trim.trimOffset() - 1)));
    }
    List<String> storageIds = context.getTopology().getNodeIds(Role.STORAGE);
    for (int index = 0; index < storageIds.size(); index++) {
      if (buckets.contains(index * BucketRange.BUCKET_COUNT / storageIds.size())) {
        environment.getPeer(storageIds.get(index)).send(trim);
      }
    }
  }
}
