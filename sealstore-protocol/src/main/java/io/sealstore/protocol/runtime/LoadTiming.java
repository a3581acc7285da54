package io.sealstore.protocol.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The periods and bounds of flow control between clients and gateways. */
public final class LoadTiming {
  /** How often a gateway and its clients measure their load. */
  public static final long LOAD_SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

  /** The longest round trip between a client and the cluster that is not a queue or a stall. */
  public static final long MAX_CLIENT_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(250);

  private LoadTiming() {}
}
