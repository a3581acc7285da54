package io.sealstore.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sealstore.Key;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.codec.MessageCodec;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.Message;
import io.sealstore.simulator.runtime.Transmission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Prints the messages of a large simulated cluster by type: while it is idle, and while it replaces
 * its sequencer. The arguments are the numbers of stripes, shards and gateways.
 */
final class MessageCensus {
  private static final int MAX_PRINTED_TYPES = 12;
  private static final int MAX_PRINTED_RECEIVERS = 4;

  private record Traffic(long messageCount, long sizeBytes) {
    Traffic add(Traffic other) {
      return new Traffic(messageCount + other.messageCount, sizeBytes + other.sizeBytes);
    }
  }

  private final SimulatedCluster cluster;
  private final Map<String, Traffic> trafficByType = new TreeMap<>();
  private final Set<List<String>> links = new HashSet<>();
  private final Map<String, Integer> countsByReceiver = new TreeMap<>();
  private final ByteBuf buffer = Unpooled.buffer();

  private MessageCensus(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.getNetwork().observeSends(this::countMessage);
  }

  public static void main(String[] arguments) {
    ClusterSpec spec =
        createSpec(
            Integer.parseInt(arguments[0]),
            Integer.parseInt(arguments[1]),
            Integer.parseInt(arguments[2]));
    try (var cluster = SimulatedCluster.startCluster(/* seed= */ 1, spec)) {
      System.out.println("nodeCount=" + cluster.getNodes().size());
      new MessageCensus(cluster).measurePhases();
    }
  }

  static ClusterSpec createSpec(int stripeCount, int shardCount, int gatewayCount) {
    ClusterSpec base =
        ClusterSpec.of(/* tolerance= */ 1, stripeCount, shardCount, /* spareCount= */ 2);
    List<Topology.Node> nodes = new ArrayList<>(base.topology().nodes());
    for (int index = base.topology().getNodes(Role.GATEWAY).size(); index < gatewayCount; index++) {
      nodes.add(
          new Topology.Node("gateway-" + index, List.of(Role.GATEWAY), "gateway-" + index, 0));
    }
    var topology = new Topology(base.topology().clusterId(), 1, stripeCount, shardCount, nodes);
    return new ClusterSpec(
        topology, base.settings(), base.networkLatencyNanos(), base.diskLatencyNanos());
  }

  private void measurePhases() {
    SimulatedClient client = cluster.connectClient();
    measurePhase("first commit", () -> commitWrite(client));
    measurePhase(
        "checkpoint",
        () -> {
          for (int count = 0; count < 20; count++) {
            commitWrite(client);
          }
          cluster.runFor(Duration.ofSeconds(1));
        });
    cluster.runFor(Duration.ofSeconds(2));
    measurePhase("idle", () -> cluster.runFor(Duration.ofSeconds(1)));
    measurePhase(
        "sequencer killed, until a commit",
        () -> {
          cluster.getSequencer().kill();
          commitWrite(client);
        });
    System.out.println(
        "layoutBytes="
            + encodeMessage(new NewLayout(cluster.getLayout()))
            + " epoch="
            + cluster.getLayout().epoch());
  }

  private void commitWrite(SimulatedClient client) {
    cluster.waitForResult(
        client
            .getApi()
            .runTransaction(transaction -> {
              transaction.put(Key.of("seats", "A1"), "sold".repeat(200).getBytes(UTF_8));
              return completedFuture(true);
            }));
  }

  private void measurePhase(String name, Runnable phase) {
    trafficByType.clear();
    links.clear();
    countsByReceiver.clear();
    long startNanos = cluster.getSimulation().getNanoTime();
    phase.run();
    long elapsedMillis = NANOSECONDS.toMillis(cluster.getSimulation().getNanoTime() - startNanos);
    System.out.printf(
        "%s: %d ms, %d directed links, %s%n",
        name,
        elapsedMillis,
        links.size(),
        trafficByType.values().stream().reduce(new Traffic(0, 0), Traffic::add));
    countsByReceiver.entrySet().stream()
        .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
        .limit(MAX_PRINTED_RECEIVERS)
        .forEach(entry -> System.out.println("  received by " + entry));
    trafficByType.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().sizeBytes()))
        .limit(MAX_PRINTED_TYPES)
        .forEach(entry -> System.out.println("  " + entry));
  }

  private void countMessage(Transmission sent) {
    links.add(List.of(sent.senderId(), sent.receiverId()));
    countsByReceiver.merge(sent.receiverId(), 1, Integer::sum);
    var traffic = new Traffic(1, encodeMessage(sent.message()));
    trafficByType.merge(sent.message().getClass().getSimpleName(), traffic, Traffic::add);
  }

  private int encodeMessage(Message message) {
    MessageCodec.writeMessage(buffer.clear(), message);
    return buffer.readableBytes();
  }
}
