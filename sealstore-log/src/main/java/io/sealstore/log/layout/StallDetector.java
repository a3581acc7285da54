package io.sealstore.log.layout;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;

/** Detects a sequencer that sends heartbeats but does not release its outstanding offsets. */
final class StallDetector {
  private static final int MAX_TIMEOUT_DOUBLINGS = 4;
  private static final long NO_STALL = -1;

  private final ObserverClock clock;
  private final long stallTimeoutNanos;
  private Layout layout = Layout.NONE;
  private long watermark = Layout.FIRST_OFFSET;
  private long stallStartNanos = NO_STALL;
  private boolean isStalled;

  /** If new sequencers do not help, because every disk is slow, epoch changes become rarer. */
  private int timeoutDoublingCount;

  StallDetector(NodeContext context, ObserverClock clock, LayoutSettings settings) {
    this.clock = clock;
    stallTimeoutNanos = settings.stallTimeoutNanos();
    context
        .environment()
        .addMessageHandler(Heartbeat.class, (_, heartbeat) -> handleHeartbeat(heartbeat));
    context.layouts().addListener(this::startEpoch);
  }

  boolean isStalled() {
    return isStalled;
  }

  /** Returns the highest watermark that the current sequencer has reported. */
  long getWatermark() {
    return watermark;
  }

  private void startEpoch(Layout newLayout) {
    if (stallStartNanos != NO_STALL && watermark == layout.startOffset()) {
      timeoutDoublingCount = Math.min(timeoutDoublingCount + 1, MAX_TIMEOUT_DOUBLINGS);
    }
    layout = newLayout;
    setWatermark(newLayout.startOffset());
  }

  private void handleHeartbeat(Heartbeat heartbeat) {
    if (heartbeat.epoch() != layout.epoch() || !heartbeat.node().equals(layout.sequencer())) {
      return;
    }
    Health health = heartbeat.health();
    if (health.watermark() > watermark) {
      timeoutDoublingCount = 0;
      setWatermark(health.watermark());
    }
    if (health.nextOffset() > watermark) {
      if (stallStartNanos == NO_STALL) {
        stallStartNanos = clock.getNanoTime();
      }
      isStalled =
          clock.getNanoTime() - stallStartNanos >= stallTimeoutNanos << timeoutDoublingCount;
    }
  }

  private void setWatermark(long newWatermark) {
    watermark = newWatermark;
    stallStartNanos = NO_STALL;
    isStalled = false;
  }
}
