package io.sealstore.client.internal.request;

import io.sealstore.protocol.message.ClientMessage.Overload;
import io.sealstore.protocol.runtime.LoadTiming;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The last overload notice of one gateway. All connections of a thread share it, because one with a
 * single client gets too few answers.
 */
final class OverloadNotice {
  /** Null once it has grown to all transactions. */
  private @Nullable Overload overload;

  private long receivedNanos;
  private long expiryNanos = Long.MIN_VALUE;

  void renew(Overload newOverload, long nowNanos) {
    overload = newOverload;
    receivedNanos = nowNanos;
    expiryNanos = nowNanos + LoadTiming.MAX_CLIENT_ROUND_TRIP_NANOS;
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
