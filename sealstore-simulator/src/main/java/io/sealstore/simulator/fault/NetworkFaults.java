package io.sealstore.simulator.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.codec.MessageCodec;
import io.sealstore.protocol.message.AdminMessage;
import io.sealstore.simulator.runtime.Host;
import io.sealstore.simulator.runtime.MessageFaults;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.SimulatedNetwork;
import io.sealstore.simulator.runtime.Simulation;
import java.util.List;

/** Starts random faults of links and messages. Each method returns the action that ends it. */
final class NetworkFaults {
  private static final List<Class<?>> HELD_TYPES =
      MessageCodec.getMessageTypes().stream()
          .filter(type -> !AdminMessage.class.isAssignableFrom(type))
          .toList();

  private final Simulation simulation;
  private final SimulatedNetwork network;

  NetworkFaults(Simulation simulation, SimulatedNetwork network) {
    this.simulation = simulation;
    this.network = network;
  }

  Runnable startMessageFaults() {
    List<Double> rates = List.of(0.0, 0.0, 0.002, 0.01, 0.05);
    network.setMessageFaults(
        new MessageFaults(
            simulation.drawElement(rates),
            simulation.drawElement(rates),
            simulation.drawElement(rates),
            MILLISECONDS.toNanos(simulation.drawLogUniform(10, 4000))));
    return () -> network.setMessageFaults(MessageFaults.NONE);
  }

  Runnable isolateHost(String hostId) {
    return cutBothWays(List.of(hostId), network.getHostIds());
  }

  Runnable splitNetwork() {
    return splitNetwork(drawHosts());
  }

  Runnable splitNetwork(List<String> side) {
    return cutBothWays(
        side, network.getHostIds().stream().filter(id -> !side.contains(id)).toList());
  }

  Runnable cutOneWay(String hostId) {
    List<String> otherIds = simulation.drawBoolean(0.5) ? network.getHostIds() : drawHosts();
    return simulation.drawBoolean(0.5)
        ? cutLinks(List.of(hostId), otherIds)
        : cutLinks(otherIds, List.of(hostId));
  }

  Runnable cutPartially(String hostId) {
    return cutBothWays(List.of(hostId), drawHosts());
  }

  Runnable startFlapping(String hostId) {
    var flapping = new Flapping(hostId);
    flapping.toggleLinks();
    return flapping::stopFlapping;
  }

  Runnable congestHost(Host host) {
    host.setCongestion(MILLISECONDS.toNanos(simulation.drawLogUniform(5, 1500)));
    return () -> host.setCongestion(0);
  }

  /** Holds one type, or about a third of the types, among all hosts or at {@code hostId}. */
  Runnable holdMessages(String hostId) {
    List<Class<?>> types =
        simulation.drawBoolean(0.5)
            ? List.of(simulation.drawElement(HELD_TYPES))
            : HELD_TYPES.stream().filter(_ -> simulation.drawBoolean(0.3)).toList();
    boolean isEverywhere = types.size() == 1 && simulation.drawBoolean(0.5);
    MessageRule rule =
        network.holdMessages(sent ->
            (isEverywhere || sent.senderId().equals(hostId) || sent.receiverId().equals(hostId))
                && types.contains(sent.message().getClass()));
    return simulation.drawBoolean(0.5) ? rule::releaseMessages : rule::dropMessages;
  }

  private List<String> drawHosts() {
    return network.getHostIds().stream().filter(_ -> simulation.drawBoolean(0.5)).toList();
  }

  private Runnable cutBothWays(List<String> side, List<String> otherSide) {
    Runnable healForward = cutLinks(side, otherSide);
    Runnable healBackward = cutLinks(otherSide, side);
    return () -> {
      healForward.run();
      healBackward.run();
    };
  }

  /** The messages arrive after the partition, as on TCP, or never. */
  private Runnable cutLinks(List<String> senderIds, List<String> receiverIds) {
    if (simulation.isTracing()) {
      simulation.writeTrace("cut " + senderIds + " -> " + receiverIds);
    }
    if (simulation.drawBoolean(0.6)) {
      return network.blockLinks(senderIds, receiverIds);
    }
    MessageRule rule =
        network.holdMessages(
            sent -> senderIds.contains(sent.senderId()) && receiverIds.contains(sent.receiverId()));
    return rule::dropMessages;
  }

  private final class Flapping {
    private final String hostId;
    private final long periodNanos = MILLISECONDS.toNanos(simulation.drawLogUniform(50, 800));
    private Runnable healLinks = () -> {};
    private boolean isCut;
    private boolean isStopped;

    Flapping(String hostId) {
      this.hostId = hostId;
    }

    void toggleLinks() {
      healLinks.run();
      isCut = !isCut && !isStopped;
      healLinks = isCut ? isolateHost(hostId) : () -> {};
      if (!isStopped) {
        simulation.schedule(simulation.getRandom().nextLong(periodNanos), this::toggleLinks);
      }
    }

    void stopFlapping() {
      isStopped = true;
      toggleLinks();
    }
  }
}
