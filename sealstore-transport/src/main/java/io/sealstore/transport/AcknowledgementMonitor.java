package io.sealstore.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.sealstore.protocol.runtime.Timing;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Closes a connection whose data the other end has left unacknowledged for {@link
 * Timing#LOSS_TIMEOUT_NANOS}. Otherwise the retransmission interval doubles during a partition, and
 * the connection is silent for as long again after it heals. So short a {@code TCP_USER_TIMEOUT}
 * would also close it after one lost keepalive probe, and while a busy receiver has a full window.
 */
final class AcknowledgementMonitor {
  private record Check(SocketPeer peer, EpollSocketChannel channel, long startNanos) {}

  /** A connection costs one system call in this time, however often it writes. */
  private static final long FIRST_CHECK_DELAY_NANOS = Timing.LOSS_TIMEOUT_NANOS / 2;

  private final NetworkHost host;
  private final EpollTcpInfo info = new EpollTcpInfo();
  private final Queue<Check> firstChecks = new ArrayDeque<>();

  /** The connections that were retransmitting at their last check. */
  private final List<Check> repeatedChecks = new ArrayList<>();

  private boolean isScheduled;

  AcknowledgementMonitor(NetworkHost host) {
    this.host = host;
  }

  /** Monitors {@code channel} until it calls {@link SocketPeer#recordAcknowledgement}. */
  void addConnection(SocketPeer peer, EpollSocketChannel channel) {
    firstChecks.add(new Check(peer, channel, host.getEventNanoTime()));
    scheduleChecks();
  }

  private void scheduleChecks() {
    if (!isScheduled && !(firstChecks.isEmpty() && repeatedChecks.isEmpty())) {
      isScheduled = true;
      host.schedule(Timing.RETRY_INTERVAL_NANOS, this::runChecks);
    }
  }

  private void runChecks() {
    isScheduled = false;
    long nowNanos = host.getNanoTime();
    List<Check> previousChecks = List.copyOf(repeatedChecks);
    repeatedChecks.clear();
    previousChecks.forEach(check -> runCheck(check, nowNanos));
    while (!firstChecks.isEmpty()
        && nowNanos - firstChecks.element().startNanos() >= FIRST_CHECK_DELAY_NANOS) {
      Check check = firstChecks.remove();
      // The lost data may be far newer than the first write, if this thread has been paused.
      runCheck(
          new Check(check.peer(), check.channel(), nowNanos - FIRST_CHECK_DELAY_NANOS), nowNanos);
    }
    scheduleChecks();
  }

  private void runCheck(Check check, long nowNanos) {
    SocketPeer peer = check.peer();
    if (!peer.usesChannel(check.channel()) || !check.channel().isOpen()) {
      return;
    }
    check.channel().tcpInfo(info);
    // Linux may leave one probe of a full window unanswered, to limit the rate of its replies.
    if (info.retransmits() == 0 && info.probes() < 2) {
      if (info.unacked() > 0 || info.backoff() > 0 || peer.getQueuedBytes() > 0) {
        firstChecks.add(new Check(peer, check.channel(), nowNanos));
      } else {
        peer.recordAcknowledgement();
      }
    } else if (Math.min(nowNanos - check.startNanos(), MILLISECONDS.toNanos(info.lastAckRecv()))
        < Timing.LOSS_TIMEOUT_NANOS) {
      repeatedChecks.add(check);
    } else {
      // The reset discards the data, which would otherwise arrive when the partition heals.
      check.channel().config().setSoLinger(0);
      peer.closeConnection(
          new IOException("no acknowledgement for elapsedMillis=" + info.lastAckRecv()));
    }
  }
}
