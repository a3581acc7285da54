package io.sealstore.log.layout;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.LogMessage.Bound;
import io.sealstore.protocol.message.LogMessage.Grant;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.message.LogMessage.Watermark;
import io.sealstore.protocol.message.LogMessage.WatermarkRequest;
import io.sealstore.protocol.runtime.Environment;

/**
 * Measures for how long a reader or gateway has not heard from the sequencer. It counts timer
 * intervals, so a pause of its own process is not taken for silence.
 */
public final class SequencerMonitor {
  private final NodeContext context;
  private final long intervalNanos;
  private long silentIntervalCount;

  /** Must be created before the {@link HeartbeatSender}, which then reports a current value. */
  public SequencerMonitor(NodeContext context, LayoutSettings settings) {
    this.context = context;
    intervalNanos = settings.heartbeatIntervalNanos();
    Environment environment = context.environment();
    environment.addMessageHandler(Grant.class, (_, _) -> resetSilence());
    environment.addMessageHandler(Bound.class, (_, _) -> resetSilence());
    environment.addMessageHandler(Release.class, (_, _) -> resetSilence());
    environment.addMessageHandler(Watermark.class, (_, _) -> resetSilence());
    context.layouts().addListener(_ -> resetSilence());
    environment.scheduleRepeatedly(intervalNanos, this::checkSequencer);
  }

  private void resetSilence() {
    silentIntervalCount = 0;
    context.health().sequencerSilenceNanos = 0;
  }

  private void checkSequencer() {
    Layout layout = context.layouts().getLayout();
    if (!layout.isBootstrapped()) {
      return;
    }
    context.health().sequencerSilenceNanos = silentIntervalCount * intervalNanos;
    if (silentIntervalCount++ > 0) {
      Environment environment = context.environment();
      environment
          .getPeer(layout.sequencer().nodeId())
          .send(new WatermarkRequest(layout.epoch(), environment.createRequestId()));
    }
  }
}
