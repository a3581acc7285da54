package io.sealstore.log.layout.detection;

import io.sealstore.log.NodeContext;
import io.sealstore.log.NodeHealth;
import io.sealstore.protocol.message.LayoutMessage.LagNotice;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;

/**
 * A node's side of the {@link LagDetector}. It counts intervals instead of time, so that a pause of
 * the process is no silence of others.
 */
final class LagObserver {
  private static final long MAX_INTERVAL_COUNT =
      Timing.MAX_LAG_NANOS / DetectionTiming.HEARTBEAT_INTERVAL_NANOS;

  private final NodeHealth health;
  private long intervalsWithoutRelease;
  private long intervalsWithoutNotice;

  LagObserver(NodeContext context) {
    health = context.health();
    Environment environment = context.environment();
    environment.addMessageHandler(Release.class, (_, _) -> intervalsWithoutRelease = 0);
    context
        .layouts()
        .addListener(_ -> {
          intervalsWithoutRelease = 0;
          health.isSequencerSilent = false;
        });
    environment.addMessageHandler(
        LagNotice.class,
        (_, notice) -> {
          intervalsWithoutNotice = 0;
          health.missedWatermark = notice.watermark();
        });
  }

  /** Runs before each periodic heartbeat. */
  void updateHealth() {
    health.isSequencerSilent = ++intervalsWithoutRelease > MAX_INTERVAL_COUNT;
    if (++intervalsWithoutNotice > MAX_INTERVAL_COUNT) {
      health.missedWatermark = 0;
    }
  }
}
