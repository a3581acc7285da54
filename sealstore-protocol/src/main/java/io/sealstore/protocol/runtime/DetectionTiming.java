package io.sealstore.protocol.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The periods and bounds of failure detection. */
public final class DetectionTiming {
  /** How often a node measures its health and reports it. */
  public static final long HEARTBEAT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Within this time every working node sends a heartbeat, and completes a request. */
  public static final long STALL_TIMEOUT_NANOS = 2 * HEARTBEAT_INTERVAL_NANOS;

  /** How long a layout server's report is valid. It renews one at least twice in that time. */
  public static final long REPORT_EXPIRY_NANOS = 2 * STALL_TIMEOUT_NANOS;

  private DetectionTiming() {}
}
