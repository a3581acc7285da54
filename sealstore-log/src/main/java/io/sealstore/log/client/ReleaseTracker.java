package io.sealstore.log.client;

import io.sealstore.log.IdlePeriod;
import io.sealstore.log.NodeContext;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.message.LogMessage.SubscribeReleases;
import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The final part of the log, {@code [trimOffset, endOffset)}: the sealed segments of the layout
 * (rule 6) followed by the current epoch's releases, applied without gaps (rule 2).
 */
public final class ReleaseTracker {
  /** While the log is idle, a tracker that only polls skips this many intervals between polls. */
  private static final int IDLE_SKIP_COUNT = 3;

  private final Environment environment;
  private final NavigableSet<Long> noOpOffsets = new TreeSet<>();
  private Layout layout = Layout.NONE;
  private final boolean isContinuous;
  private final IdlePeriod idlePeriod;
  private long endOffset = Layout.FIRST_OFFSET;
  private long trimOffset = Layout.FIRST_OFFSET;
  private long polledEndOffset;
  private int skippedPollCount;
  private long unansweredIntervalCount;
  private boolean hasReceivedRelease;

  /** Polls the sequencer. If {@code isContinuous}, it also receives every release at once. */
  public ReleaseTracker(NodeContext context, boolean isContinuous) {
    this.environment = context.environment();
    this.isContinuous = isContinuous;
    this.idlePeriod = new IdlePeriod(context);
    environment.addMessageHandler(Release.class, this::handleRelease);
    environment.scheduleRepeatedly(Timing.POLL_INTERVAL_NANOS, this::pollIfDue);
    context.layouts().addListener(this::handleLayout);
    context.health().addLogFailureCheck(this::isSequencerSilent);
    handleLayout(context.layouts().getLayout());
  }

  /** Returns the layout that the other methods refer to. */
  public Layout getLayout() {
    return layout;
  }

  /** Until a sequencer has answered, the end offset can be a whole epoch behind the log. */
  public boolean hasReceivedRelease() {
    return hasReceivedRelease;
  }

  /** Returns the lowest offset that is not known to be final. */
  public long getEndOffset() {
    return endOffset;
  }

  /** Returns the offset below which this tracker knows nothing. */
  public long getTrimOffset() {
    return trimOffset;
  }

  public boolean isNoOp(long offset) {
    Segment segment = findSegment(offset);
    return segment == null ? noOpOffsets.contains(offset) : segment.isNoOp(offset);
  }

  /** Returns the end of the gap that contains {@code offset}, or {@code offset} if none does. */
  public long skipGap(long offset) {
    Segment segment = layout.findSegment(offset);
    return segment != null && segment.isGap() ? segment.endOffset() : offset;
  }

  /** Returns the epoch in which {@code offset} was decided. */
  public long getEpoch(long offset) {
    Segment segment = findSegment(offset);
    return segment == null ? layout.epoch() : segment.epoch();
  }

  /** Returns the number of stripes in the epoch of {@code offset}. */
  public int getStripeCount(long offset) {
    Segment segment = findSegment(offset);
    return segment == null ? layout.stripes().size() : segment.stripeCount();
  }

  /** Returns the end of the final offsets of the epoch of {@code offset}. */
  public long getEpochEndOffset(long offset) {
    Segment segment = findSegment(offset);
    return segment == null ? endOffset : segment.endOffset();
  }

  private @Nullable Segment findSegment(long offset) {
    if (offset < trimOffset || offset >= endOffset) {
      throw new IllegalArgumentException(
          "offset=" + offset + " is outside trimOffset=" + trimOffset + ", endOffset=" + endOffset);
    }
    return layout.findSegment(offset);
  }

  private void handleLayout(Layout newLayout) {
    if (newLayout.startOffset() < endOffset) {
      throw new IllegalStateException(
          "epoch=%d has startOffset=%d, below the released endOffset=%d"
              .formatted(newLayout.epoch(), newLayout.startOffset(), endOffset));
    }
    layout = newLayout;
    endOffset = newLayout.startOffset();
    trimOffset = Math.max(trimOffset, newLayout.trimOffset());
    noOpOffsets.clear();
    pollSequencer();
  }

  private void handleRelease(Peer unusedSender, Release release) {
    if (release.epoch() != layout.epoch() || release.fromOffset() > endOffset) {
      return; // The next poll closes the gap.
    }
    hasReceivedRelease = true;
    unansweredIntervalCount = 0;
    for (long offset : release.noOpOffsets()) {
      noOpOffsets.add(offset);
    }
    endOffset = Math.max(endOffset, release.toOffset());
    if (release.trimOffset() > trimOffset) {
      trimOffset = release.trimOffset();
      noOpOffsets.headSet(trimOffset).clear();
    }
  }

  /** It counts intervals instead of time, so a pause of this process is no silence. */
  private boolean isSequencerSilent() {
    return unansweredIntervalCount * Timing.POLL_INTERVAL_NANOS
        > DetectionTiming.STALL_TIMEOUT_NANOS;
  }

  private void pollIfDue() {
    unansweredIntervalCount += unansweredIntervalCount > 0 ? 1 : 0;
    if (isContinuous
        ? idlePeriod.pollDue()
        : endOffset > polledEndOffset || ++skippedPollCount > IDLE_SKIP_COUNT) {
      skippedPollCount = 0;
      polledEndOffset = endOffset;
      pollSequencer();
    }
  }

  /** Requests the releases that this tracker lacks. */
  public void pollSequencer() {
    if (layout.isBootstrapped()) {
      unansweredIntervalCount = Math.max(1, unansweredIntervalCount);
      environment
          .getPeer(layout.sequencer().nodeId())
          .send(new SubscribeReleases(layout.epoch(), endOffset, isContinuous));
    }
  }
}
