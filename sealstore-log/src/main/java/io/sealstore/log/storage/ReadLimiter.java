package io.sealstore.log.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;
import java.util.function.LongSupplier;

/**
 * Sizes the replies to repair, restore and catch-up, behind which new entries queue on links and
 * disks. The speed of those is unknown but at least the append rate, so a reply holds a few
 * milliseconds of appends. An idle log has nothing to delay and allows the full size.
 */
final class ReadLimiter {
  private static final long REPLY_NANOS = MILLISECONDS.toNanos(10);
  private static final double MIN_SHARE = 1.0 / 8;

  private final StorageSettings settings;
  private final LongSupplier appendedBytes;
  private long sampledBytes;
  private double share = 1;

  ReadLimiter(Environment environment, StorageSettings settings, LongSupplier appendedBytes) {
    this.settings = settings;
    this.appendedBytes = appendedBytes;
    environment.scheduleRepeatedly(
        DetectionTiming.HEARTBEAT_INTERVAL_NANOS, this::sampleAppendRate);
  }

  int getMaxReplyBytes() {
    return (int) (share * settings.maxReplyBytes());
  }

  int getMaxReadBytes() {
    return (int) (share * settings.maxReadBytes());
  }

  private void sampleAppendRate() {
    long growthBytes = appendedBytes.getAsLong() - sampledBytes;
    sampledBytes += growthBytes;
    double replyBytes =
        (double) growthBytes * REPLY_NANOS / DetectionTiming.HEARTBEAT_INTERVAL_NANOS;
    share = growthBytes == 0 ? 1 : Math.clamp(replyBytes / settings.maxReplyBytes(), MIN_SHARE, 1);
  }
}
