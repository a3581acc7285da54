package io.sealstore.client.internal.request;

import io.sealstore.protocol.message.ClientMessage.Overload;
import io.sealstore.protocol.runtime.LoadTiming;
import io.sealstore.protocol.runtime.Timing;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The last overload notice of one gateway. All connections of a thread share it, because one with a
 * single client gets too few answers.
 */
final class OverloadNotice {
  /** A congested gateway repeats its report in each sample that has a reply. */
  private static final long CONGESTION_VALIDITY_NANOS = 4 * LoadTiming.LOAD_SAMPLE_INTERVAL_NANOS;

  private long congestionExpiryNanos = Long.MIN_VALUE;

  /** Null once it has grown to all transactions. */
  private @Nullable Overload overload;

  private long receivedNanos;
  private long expiryNanos = Long.MIN_VALUE;

  void renew(Overload newOverload, long nowNanos) {
    overload = newOverload;
    receivedNanos = nowNanos;
    expiryNanos = nowNanos + LoadTiming.MAX_CLIENT_ROUND_TRIP_NANOS;
  }

  void recordCongestion(long nowNanos) {
    congestionExpiryNanos = nowNanos + CONGESTION_VALIDITY_NANOS;
  }

  boolean isCongested(long nowNanos) {
    return nowNanos < congestionExpiryNanos;
  }

  /** If every gateway is overloaded, overflow would only add to the queues in the sockets. */
  boolean acceptsOverflow(long nowNanos) {
    return nowNanos - Timing.MAX_LAG_NANOS >= congestionExpiryNanos;
  }

  boolean isValid(long nowNanos) {
    return nowNanos < expiryNanos;
  }

  boolean drawPermission(long nowNanos, RandomGenerator random) {
    double share = overload == null ? 1 : overload.getSendShare(nowNanos - receivedNanos);
    overload = share == 1 ? null : overload;
    return share == 1 || random.nextDouble() < share;
  }
}
