package io.sealstore.tools.chaos;

import static io.sealstore.tools.chaos.ProxyNetwork.INFINITE_DELAY;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.tools.chaos.ProxyNetwork.Rule;
import io.sealstore.tools.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;

/** Applies the faults of a round to a cluster, and ends them. */
final class FaultInjector {
  private static final int MAX_CHUNK_DELAY_MILLIS = 300;
  private static final int MAX_RESET_INTERVAL_MILLIS = 300;

  private final LocalCluster cluster;
  private final ClusterConfig config;
  private final ProxyNetwork network;
  private final Queue<String> details = new ConcurrentLinkedQueue<>();

  FaultInjector(LocalCluster cluster, ClusterConfig config, ProxyNetwork network) {
    this.cluster = cluster;
    this.config = config;
    this.network = network;
  }

  /** Returns, with descriptions of random choices, when all faults have ended. */
  List<String> injectFaults(List<Fault> faults) throws IOException, InterruptedException {
    details.clear();
    if (faults.getFirst().kind() == FaultKind.FULL_RESTART) {
      restartCluster(faults);
      return List.copyOf(details);
    }
    List<Callable<Boolean>> tasks = new ArrayList<>();
    for (Fault fault : faults) {
      tasks.add(() -> {
        Thread.sleep(fault.delayMillis());
        injectFault(fault);
        return true;
      });
    }
    try (var threads = Executors.newCachedThreadPool()) {
      for (Future<Boolean> task : threads.invokeAll(tasks)) {
        task.get();
      }
    } catch (ExecutionException e) {
      throw new IOException("could not inject faults=" + faults + ": " + e.getCause(), e);
    }
    return List.copyOf(details);
  }

  private void restartCluster(List<Fault> faults) throws IOException, InterruptedException {
    cluster.stopNodes();
    for (Fault fault : faults) {
      damageDisk(fault);
    }
    Thread.sleep(faults.getFirst().durationMillis());
    for (NodeConfig node : config.nodes()) {
      cluster.launchNode(node.id());
    }
  }

  private void injectFault(Fault fault) throws IOException, InterruptedException {
    String nodeId = fault.nodeId();
    var random = new SplittableRandom(fault.seed());
    BiPredicate<String, String> allLinks = ProxyNetwork.selectLinks(nodeId);
    switch (fault.kind()) {
      case KILL, WIPE, CORRUPT -> restartNode(fault);
      case ROLLBACK -> {
        saveOldCopy(fault);
        restartNode(fault);
      }
      case PAUSE -> {
        cluster.getNodeProcess(nodeId).sendSignal("STOP");
        Thread.sleep(fault.durationMillis());
        cluster.getNodeProcess(nodeId).sendSignal("CONT");
      }
      case ISOLATE -> applyRule(fault, allLinks, INFINITE_DELAY);
      case BLOCK_INBOUND ->
          applyRule(fault, (_, receiverId) -> receiverId.equals(nodeId), INFINITE_DELAY);
      case BLOCK_OUTBOUND ->
          applyRule(fault, (senderId, _) -> senderId.equals(nodeId), INFINITE_DELAY);
      case PARTIAL_PARTITION ->
          applyRule(fault, allLinks.and(selectPeers(nodeId, random)), INFINITE_DELAY);
      case DELAY ->
          applyRule(fault, allLinks, Duration.ofMillis(random.nextInt(1, MAX_CHUNK_DELAY_MILLIS)));
      case RESET -> resetConnections(fault, random);
      case FULL_RESTART -> throw new IllegalArgumentException(fault + " must start its round");
    }
  }

  private void restartNode(Fault fault) throws IOException, InterruptedException {
    cluster.stopNode(fault.nodeId());
    damageDisk(fault);
    Thread.sleep(fault.durationMillis());
    cluster.launchNode(fault.nodeId());
  }

  private void damageDisk(Fault fault) throws IOException {
    switch (fault.kind()) {
      case WIPE -> getDisk(fault).deleteFiles();
      case ROLLBACK -> getDisk(fault).swapWithOldCopy();
      case CORRUPT ->
          details.add(
              fault.nodeId()
                  + ": "
                  + getDisk(fault).corruptFile(new SplittableRandom(fault.seed())));
      default -> {}
    }
  }

  /** Copies the files of the paused node, which then acknowledges writes that the copy lacks. */
  private void saveOldCopy(Fault fault) throws IOException, InterruptedException {
    if (!getDisk(fault).hasOldCopy()) {
      cluster.getNodeProcess(fault.nodeId()).sendSignal("STOP");
      getDisk(fault).createOldCopy();
      cluster.getNodeProcess(fault.nodeId()).sendSignal("CONT");
      Thread.sleep(fault.durationMillis());
    }
  }

  private void applyRule(Fault fault, BiPredicate<String, String> selector, Duration delay)
      throws InterruptedException {
    var rule = new Rule(selector, delay);
    network.addRule(rule);
    Thread.sleep(fault.durationMillis());
    network.removeRule(rule);
  }

  private BiPredicate<String, String> selectPeers(String nodeId, RandomGenerator random) {
    List<String> endpointIds = new ArrayList<>(List.of(ProxyNetwork.CLIENTS));
    config.nodes().forEach(node -> endpointIds.add(node.id()));
    endpointIds.remove(nodeId);
    Collections.shuffle(endpointIds, random);
    List<String> peerIds = endpointIds.stream().limit(endpointIds.size() / 2).sorted().toList();
    details.add(nodeId + ": cut off from " + String.join(", ", peerIds));
    return (senderId, receiverId) -> peerIds.contains(senderId) || peerIds.contains(receiverId);
  }

  private void resetConnections(Fault fault, RandomGenerator random) throws InterruptedException {
    for (int elapsedMillis = 0; elapsedMillis < fault.durationMillis(); ) {
      network.resetConnections(fault.nodeId());
      int intervalMillis = random.nextInt(1, MAX_RESET_INTERVAL_MILLIS);
      Thread.sleep(intervalMillis);
      elapsedMillis += intervalMillis;
    }
  }

  private DiskFaults getDisk(Fault fault) {
    return new DiskFaults(
        config.getNode(fault.nodeId()).resolveDataDirectory(cluster.getClusterFile()));
  }
}
