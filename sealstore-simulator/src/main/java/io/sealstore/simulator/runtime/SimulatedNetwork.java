package io.sealstore.simulator.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sealstore.protocol.codec.MessageCodec;
import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Peer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The hosts, the links between them, and the hooks that observe and withhold messages. */
public final class SimulatedNetwork {
  /** Makes an id that of a host in the joined network. */
  public static final String PEER_PREFIX = "standby/";

  private static final double CODEC_RATE = 0.02;
  private static final long MIN_EXTRA_DELAY_NANOS = 1000;

  final Simulation simulation;

  private final long latencyNanos;
  private final Map<String, Host> hosts = new LinkedHashMap<>();
  private final List<Consumer<Transmission>> sendObservers = new ArrayList<>();
  private final List<Consumer<Transmission>> deliveryObservers = new ArrayList<>();
  private final List<MessageRule> rules = new ArrayList<>();
  private List<Socket> stalledSockets = new ArrayList<>();
  private @Nullable SimulatedNetwork peerNetwork;
  private final ByteBuf codecBuffer = Unpooled.buffer();
  private MessageFaults faults = MessageFaults.NONE;
  private long siteDelayNanos;
  long messageCostNanos;

  /** A packet takes between once and three times {@code latencyNanos}. */
  public SimulatedNetwork(Simulation simulation, long latencyNanos) {
    this.simulation = simulation;
    this.latencyNanos = latencyNanos;
  }

  /** Lets the hosts of this new network and of {@code other} reach each other. */
  public void joinNetwork(SimulatedNetwork other) {
    stalledSockets = other.stalledSockets;
    peerNetwork = other;
    other.peerNetwork = this;
  }

  /** Like {@link #observeSends}, and also for the hosts of the joined network. */
  public void observeJoinedSends(Consumer<Transmission> observer) {
    observeSends(observer);
    if (peerNetwork != null) {
      peerNetwork.observeSends(observer);
    }
  }

  boolean isJoined() {
    return peerNetwork != null;
  }

  /** Returns the host in the other network from which {@code nodeId} reaches that cluster. */
  public Host getRemoteHost(String nodeId) {
    SimulatedNetwork other = Objects.requireNonNull(peerNetwork);
    String id = "peer-" + nodeId;
    if (!other.hosts.containsKey(id)) {
      other.addHost(id).setSite("remote");
    }
    return other.getHost(id);
  }

  public Host addHost(String id) {
    var host = new Host(this, id);
    hosts.put(id, host);
    return host;
  }

  public Host getHost(String id) {
    if (peerNetwork != null && id.startsWith(PEER_PREFIX)) {
      return peerNetwork.getHost(id.substring(PEER_PREFIX.length()));
    }
    Host host = hosts.get(id);
    if (host == null) {
      throw new IllegalArgumentException("id=" + id + " is not among hosts=" + hosts.keySet());
    }
    return host;
  }

  /** Returns the ids of all nodes and clients. */
  public List<String> getHostIds() {
    return List.copyOf(hosts.keySet());
  }

  /** Calls {@code observer} within each {@link Peer#send}, so it must not stop the sender. */
  public void observeSends(Consumer<Transmission> observer) {
    sendObservers.add(observer);
  }

  /** Calls {@code observer} immediately before the receiver's handlers. */
  public void observeDeliveries(Consumer<Transmission> observer) {
    deliveryObservers.add(observer);
  }

  /** Withholds the selected messages. Those that a process sends to itself are exempt. */
  public MessageRule holdMessages(Predicate<Transmission> selector) {
    var rule = new MessageRule(simulation, rules, selector);
    rules.add(rule);
    return rule;
  }

  /** Adds {@code roundTrip} between hosts of different sites. */
  public void setSiteRoundTrip(Duration roundTrip) {
    siteDelayNanos = roundTrip.toNanos() / 2;
  }

  /** Blocks a process for {@code cost} for each message that it sends to or gets from another. */
  public void setMessageCost(Duration cost) {
    messageCostNanos = cost.toNanos();
  }

  public void setMessageFaults(MessageFaults newFaults) {
    faults = newFaults;
  }

  /**
   * Stalls all packets from {@code senderIds} to {@code receiverIds}, in that direction only.
   *
   * @return the action that heals this partition, after which the stalled packets arrive
   */
  public Runnable blockLinks(Collection<String> senderIds, Collection<String> receiverIds) {
    List<Host> senders = senderIds.stream().map(this::getHost).toList();
    List<Host> receivers = receiverIds.stream().map(this::getHost).toList();
    senders.forEach(sender -> sender.unreachableHosts.addAll(receivers));
    return () -> {
      senders.forEach(sender -> receivers.forEach(sender.unreachableHosts::remove));
      resumeDelivery();
    };
  }

  /** Like {@link #blockLinks}, in both directions between {@code hostIds} and all other hosts. */
  public Runnable isolateHosts(Collection<String> hostIds) {
    List<String> otherIds = hosts.keySet().stream().filter(id -> !hostIds.contains(id)).toList();
    Runnable healOutbound = blockLinks(hostIds, otherIds);
    Runnable healInbound = blockLinks(otherIds, hostIds);
    return () -> {
      healOutbound.run();
      healInbound.run();
    };
  }

  long drawLatencyNanos(Host sender, Host receiver) {
    long jitterNanos = 2 * latencyNanos + sender.congestionNanos + receiver.congestionNanos;
    long distanceNanos = sender.site.equals(receiver.site) ? 0 : siteDelayNanos;
    return latencyNanos + distanceNanos + simulation.getRandom().nextLong(jitterNanos);
  }

  boolean canDeliver(Host sender, Host receiver) {
    return receiver.isPoweredOn
        && (receiver.process == null || !receiver.process.isPaused())
        && !sender.unreachableHosts.contains(receiver);
  }

  void addStalledSocket(Socket socket) {
    stalledSockets.add(socket);
  }

  void resumeDelivery() {
    for (Socket socket : stalledSockets) {
      simulation.schedule(simulation.getRandom().nextLong(latencyNanos), socket::deliverPackets);
    }
    stalledSockets.clear();
  }

  void reportSend(Transmission transmission) {
    if (simulation.isTracing()) {
      simulation.writeTrace("send " + transmission);
    }
    notifyObservers(sendObservers, transmission);
  }

  /** Removes from {@code messages} those that are lost or sent later. */
  void applyFaults(Socket socket, List<Transmission> messages) {
    if (!rules.isEmpty() || !faults.equals(MessageFaults.NONE)) {
      messages.removeIf(transmission -> tryDivert(socket, transmission));
    }
  }

  void deliverMessage(SimulatedProcess receiver, Peer sender, Transmission transmission) {
    if (simulation.isTracing()) {
      simulation.writeTrace("recv " + transmission);
    }
    notifyObservers(deliveryObservers, transmission);
    Message message = transmission.message();
    VersionRange versions = receiver.getEnvironment().getVersions();
    if (simulation.drawBoolean(CODEC_RATE) || !versions.equals(transmission.versions())) {
      int version = versions.negotiateVersion(transmission.versions());
      if (MessageCodec.isOmitted(message, version)) {
        return;
      }
      MessageCodec.writeMessage(codecBuffer.clear(), message, version);
      simulation.mixIntoTraceHash(ByteBufUtil.hashCode(codecBuffer));
      message = MessageCodec.readMessage(codecBuffer, version);
    }
    long logId =
        sender instanceof SimulatedPeer peer
            ? peer.translateLogId(transmission.logId())
            : transmission.logId();
    receiver.getEnvironment().deliverMessage(sender, logId, message);
  }

  private boolean tryDivert(Socket socket, Transmission transmission) {
    for (MessageRule rule : rules) {
      if (rule.tryHold(socket, transmission)) {
        return true;
      }
    }
    if (simulation.drawBoolean(faults.duplicationRate())) {
      transmitLate("network_duplicates", socket, transmission);
    }
    if (simulation.drawBoolean(faults.reorderRate())) {
      transmitLate("network_reorderings", socket, transmission);
      return true;
    }
    if (simulation.drawBoolean(faults.lossRate())) {
      simulation.countPath("network_losses", 1);
      return true;
    }
    return false;
  }

  private void transmitLate(String pathName, Socket socket, Transmission transmission) {
    simulation.countPath(pathName, 1);
    simulation.schedule(
        simulation.drawLogUniform(MIN_EXTRA_DELAY_NANOS, faults.maxDelayNanos()),
        () -> socket.transmitLate(transmission));
  }

  private void notifyObservers(List<Consumer<Transmission>> observers, Transmission transmission) {
    try {
      for (int index = 0; index < observers.size(); index++) {
        observers.get(index).accept(transmission);
      }
    } catch (RuntimeException | Error e) {
      simulation.reportFailure(e);
    }
  }
}
