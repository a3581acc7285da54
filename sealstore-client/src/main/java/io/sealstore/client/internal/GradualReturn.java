package io.sealstore.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.runtime.Peer;

/**
 * Divides a connection's requests between its home gateway, to which it has just returned, and its
 * previous gateway, by the number that each has left unanswered. A restarted gateway compiles its
 * code only under load, and would refuse the whole load of a busy connection until then. See
 * journal/failure-detection.md.
 */
final class GradualReturn {
  /** Ends before the {@link GatewayMover} closes the previous peer. */
  private static final long DURATION_NANOS = MILLISECONDS.toNanos(2500);

  /** A connection with no more requests in flight than this uses only its home gateway. */
  static final int MAX_SURPLUS_COUNT = 64;

  private final ClientCore core;
  private final Peer previousPeer;
  private long endNanos;

  /** The unanswered requests since the return at the home gateway, minus those at the previous. */
  private int surplusCount;

  GradualReturn(ClientCore core, Peer previousPeer, long nowNanos) {
    this.core = core;
    this.previousPeer = previousPeer;
    this.endNanos = nowNanos + DURATION_NANOS;
  }

  boolean hasEnded(long nowNanos) {
    return nowNanos >= endNanos || !core.connectionsByPeer.containsKey(previousPeer);
  }

  Peer selectPeer(Peer homePeer) {
    return surplusCount < MAX_SURPLUS_COUNT ? homePeer : previousPeer;
  }

  /** Adds 1 for a request that is sent to {@code peer}, and -1 when it is answered or given up. */
  void addUnanswered(Peer peer, int count) {
    surplusCount += peer.equals(previousPeer) ? -count : count;
  }

  /** A gateway that refuses leaves few requests unanswered, and so would attract most of them. */
  void recordRefusal(Peer sender) {
    if (sender.equals(previousPeer)) {
      endNanos = Long.MIN_VALUE;
    }
  }
}
