package io.sealstore.client.internal.request;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.message.ClientMessage.Overload;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The last overload notice of one gateway. All connections of a thread share it, because one with a
 * single client gets too few answers.
 */
final class OverloadNotice {
  private static final long VALIDITY_NANOS = MILLISECONDS.toNanos(250);

  /** Null once it has grown to all transactions. */
  private @Nullable Overload overload;

  private long receivedNanos;
  private long expiryNanos = Long.MIN_VALUE;

  void renew(Overload newOverload, long nowNanos) {
    overload = newOverload;
    receivedNanos = nowNanos;
    expiryNanos = nowNanos + VALIDITY_NANOS;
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
