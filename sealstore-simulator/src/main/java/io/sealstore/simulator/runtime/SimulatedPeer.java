package io.sealstore.simulator.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A peer on another host. Like the transport's, only an outbound one reconnects. */
final class SimulatedPeer implements Peer {
  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(5);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(100);

  final SimulatedProcess process;

  private final Host remoteHost;
  private final boolean isOutbound;
  private final SimulatedNetwork network;
  private List<Transmission> unflushedMessages = new ArrayList<>();
  private @Nullable Socket socket;
  private long backoffNanos;
  private long nextAttemptNanos;

  SimulatedPeer(SimulatedProcess process, Host remoteHost, boolean isOutbound) {
    this.process = process;
    this.remoteHost = remoteHost;
    this.isOutbound = isOutbound;
    this.network = process.host.network;
  }

  @Override
  public void send(Message message) {
    Environment sender = process.getEnvironment();
    var transmission =
        new Transmission(
            sender.getSelf(),
            translateLogId(sender.getLogId()),
            sender.getVersions(),
            remoteHost.getId(),
            message);
    // A former primary's gateway closes its connections so that no reply leaves it (rule 19).
    if (socket != null || !remoteHost.isClient || !network.isJoined()) {
      network.reportSend(transmission);
    }
    process.chargeMessage();
    if (socket == null && isOutbound && process.isRunning()) {
      attachSocket(Socket.connect(process.host, remoteHost, this, nextAttemptNanos));
    }
    if (socket != null) {
      if (unflushedMessages.isEmpty()) {
        process.requestPeerFlush(this);
      }
      unflushedMessages.add(transmission);
    }
  }

  @Override
  public long getQueuedBytes() {
    return socket == null ? 0 : socket.getQueuedBytes();
  }

  @Override
  public void disconnect() {
    closeSocket(/* losesPackets= */ network.simulation.drawBoolean(0.5));
  }

  @Override
  public String toString() {
    return remoteHost.getId();
  }

  long translateLogId(long logId) {
    return remoteHost.isClient ? process.getEnvironment().translateLogId(logId) : logId;
  }

  void attachSocket(Socket newSocket) {
    socket = newSocket;
    process.connectedPeers.add(this);
  }

  void resetBackoff() {
    backoffNanos = 0;
  }

  void flushMessages() {
    if (socket != null && !unflushedMessages.isEmpty()) {
      List<Transmission> messages = unflushedMessages;
      unflushedMessages = new ArrayList<>();
      network.applyFaults(socket, messages);
      socket.transmit(messages);
    }
  }

  void closeSocket(boolean losesPackets) {
    if (socket == null) {
      return;
    }
    socket.close(losesPackets);
    socket = null;
    unflushedMessages.clear();
    process.connectedPeers.remove(this);
    nextAttemptNanos = network.simulation.getNanoTime() + backoffNanos;
    backoffNanos = Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
    process.scheduleEvent(0, () -> process.getEnvironment().deliverDisconnect(this));
  }
}
