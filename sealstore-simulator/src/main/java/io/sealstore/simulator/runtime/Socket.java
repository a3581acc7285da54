package io.sealstore.simulator.runtime;

import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.LayoutMessage.CopyEntry;
import io.sealstore.protocol.message.LogMessage.PushEntry;
import io.sealstore.protocol.message.LogMessage.Stage;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.message.Message;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP connection. Its packets arrive in order, and wait while the other end is
 * unreachable or paused.
 */
final class Socket {
  private static final int MESSAGE_OVERHEAD_BYTES = 48;

  /** A packet without messages closes the connection. */
  private record Packet(long arrivalNanos, List<Transmission> messages, int sizeBytes) {}

  private final SimulatedNetwork network;
  private final Host host;
  private final boolean isInitiator;
  private final Socket remote;
  private final Queue<Packet> packets = new ArrayDeque<>(2);
  private final Runnable deliveryEvent = this::deliverPackets;
  private @Nullable SimulatedPeer peer;
  private long lastArrivalNanos;
  private long queuedBytes;
  private boolean isDelivering;
  private boolean isClosed;
  private boolean hasSentClose;

  private Socket(Host host, Host remoteHost, @Nullable Socket initiator) {
    this.network = host.network;
    this.host = host;
    this.isInitiator = initiator == null;
    this.remote = initiator == null ? new Socket(remoteHost, host, this) : initiator;
  }

  /** Opens a connection at {@code startNanos} or now. Its first packet gets it accepted. */
  static Socket connect(Host host, Host remoteHost, @Nullable SimulatedPeer peer, long startNanos) {
    var socket = new Socket(host, remoteHost, null);
    socket.peer = peer;
    socket.lastArrivalNanos =
        Math.max(startNanos, host.network.simulation.getNanoTime())
            + 3 * host.network.drawLatencyNanos(host, remoteHost);
    return socket;
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  void transmit(List<Transmission> messages) {
    if (!messages.isEmpty()) {
      addPacket(messages);
    }
  }

  /**
   * Sends a message that others have overtaken. After the end of its connection, a request between
   * nodes arrives on a new one and so can reach a later incarnation. A client's request does not,
   * because rule 9 relies on a gateway recognizing duplicates by their connection.
   */
  void transmitLate(Transmission transmission) {
    if (!isClosed) {
      addPacket(List.of(transmission));
    } else if (isInitiator && !(transmission.message() instanceof ClientMessage)) {
      Socket socket = connect(host, remote.host, null, 0);
      socket.addPacket(List.of(transmission));
      socket.close(/* losesPackets= */ false);
    }
  }

  void close(boolean losesPackets) {
    isClosed = true;
    if (losesPackets) {
      packets.clear();
      queuedBytes = 0;
    }
    if (host.isPoweredOn || peer == null) {
      sendClose();
    }
  }

  void deliverPackets() {
    Simulation simulation = network.simulation;
    Packet packet;
    while ((packet = packets.peek()) != null) {
      if (packet.arrivalNanos() > simulation.getNanoTime()) {
        simulation.schedule(packet.arrivalNanos() - simulation.getNanoTime(), deliveryEvent);
        return;
      }
      if (!network.canDeliver(host, remote.host) || (isInitiator && remote.host.isPortBlocked)) {
        network.addStalledSocket(this);
        return;
      }
      packets.remove();
      queuedBytes -= packet.sizeBytes();
      remote.receivePacket(packet);
    }
    isDelivering = false;
  }

  private void sendClose() {
    if (!hasSentClose) {
      hasSentClose = true;
      addPacket(List.of());
    }
  }

  private void addPacket(List<Transmission> messages) {
    int sizeBytes = 0;
    for (int index = 0; index < messages.size(); index++) {
      sizeBytes += MESSAGE_OVERHEAD_BYTES + getPayloadBytes(messages.get(index).message());
    }
    long nowNanos = network.simulation.getNanoTime();
    lastArrivalNanos =
        Math.max(lastArrivalNanos, nowNanos + network.drawLatencyNanos(host, remote.host));
    packets.add(new Packet(lastArrivalNanos, messages, sizeBytes));
    queuedBytes += sizeBytes;
    if (!isDelivering) {
      isDelivering = true;
      network.simulation.schedule(lastArrivalNanos - nowNanos, deliveryEvent);
    }
  }

  private void receivePacket(Packet packet) {
    if (peer == null && !isClosed) {
      acceptConnection();
    }
    SimulatedPeer receiver = peer;
    if (isClosed || receiver == null) {
      sendClose();
    } else if (packet.messages().isEmpty()) {
      receiver.closeSocket(/* losesPackets= */ true);
    } else {
      for (int index = 0; index < packet.messages().size() && !isClosed; index++) {
        Transmission transmission = packet.messages().get(index);
        receiver.process.runEvent(() -> {
          receiver.process.chargeMessage();
          network.deliverMessage(receiver.process, receiver, transmission);
        });
      }
    }
  }

  private void acceptConnection() {
    SimulatedProcess process = host.process;
    if (process == null) {
      isClosed = true;
      return;
    }
    peer = new SimulatedPeer(process, remote.host, /* isOutbound= */ false);
    peer.attachSocket(this);
    if (remote.peer != null && !remote.isClosed) {
      remote.peer.resetBackoff();
    }
  }

  private static int getPayloadBytes(Message message) {
    return switch (message) {
      case Write write -> write.entry().length;
      case Stage stage -> stage.entry().length;
      case PushEntry push -> push.entry().length;
      case CopyEntry copy -> copy.entry().length;
      case StoredEntries reply -> reply.entries().stream().mapToInt(entry -> entry.length).sum();
      default -> 0;
    };
  }
}
