package io.sealstore.tools.admin;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.AdminMessage.RestartRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** Restarts nodes one at a time, each only while the cluster has its full redundancy. */
public final class RollingRestart {
  /** Whatever starts a node again after it has exited. */
  @FunctionalInterface
  public interface Supervisor {
    /** Is called when {@code nodeId} has begun to stop. */
    void handleStop(String nodeId) throws IOException, InterruptedException;
  }

  /** Covers the return of a gateway's connections, which takes 5 to 10 s, and their first load. */
  public static final Duration DEFAULT_GATEWAY_WARM_UP = Duration.ofSeconds(15);

  private final ClusterAdmin admin;
  private final ClusterConfig config;
  private final Supervisor supervisor;
  private final Duration timeout;
  private final Consumer<String> progress;

  /** {@code timeout} limits each wait. */
  public RollingRestart(
      ClusterAdmin admin, Supervisor supervisor, Duration timeout, Consumer<String> progress) {
    this.admin = admin;
    this.config = admin.getConfig();
    this.supervisor = supervisor;
    this.timeout = timeout;
    this.progress = progress;
  }

  /**
   * Waits for {@code gatewayWarmUp} between two gateways. Until the JIT compiler has seen requests,
   * a gateway has a fraction of its capacity, and would refuse the load of the next one.
   */
  public void restartNodes(List<String> nodeIds, Duration gatewayWarmUp)
      throws IOException, InterruptedException {
    List<String> remainingIds = new ArrayList<>();
    nodeIds.stream().distinct().forEach(nodeId -> remainingIds.add(config.getNode(nodeId).id()));
    ClusterStatus status = admin.waitUntilHealthy(timeout);
    while (!remainingIds.isEmpty()) {
      String nodeId = selectNode(remainingIds, status);
      progress.accept("Restarting " + nodeId);
      status = restartNode(Redundancy.findNode(status, nodeId).orElseThrow().member());
      remainingIds.remove(nodeId);
      if (isGateway(nodeId) && remainingIds.stream().anyMatch(this::isGateway)) {
        progress.accept(
            "Waiting %d s for %s to warm up".formatted(gatewayWarmUp.toSeconds(), nodeId));
        Thread.sleep(gatewayWarmUp);
        status = admin.waitUntilHealthy(timeout);
      }
    }
  }

  private boolean isGateway(String nodeId) {
    return config.getNode(nodeId).hasRole(Role.GATEWAY);
  }

  /**
   * The sequencer comes last, so that it moves once. While the shard count changes, a reader may
   * have to wait until others have taken over its buckets.
   */
  private String selectNode(List<String> nodeIds, ClusterStatus status) throws IOException {
    Function<String, Optional<String>> findRefusal =
        nodeId -> Redundancy.findStopRefusal(config, status, nodeId);
    return nodeIds.stream()
        .filter(nodeId -> findRefusal.apply(nodeId).isEmpty())
        .min(Comparator.comparing(status.layout().sequencer().nodeId()::equals))
        .orElseThrow(() ->
            new IOException(
                "nodes=%s were not restarted, because that would interrupt the service: for node=%s, %s"
                    .formatted(
                        nodeIds,
                        nodeIds.getFirst(),
                        findRefusal.apply(nodeIds.getFirst()).orElseThrow())));
  }

  private ClusterStatus restartNode(Member member) throws IOException, InterruptedException {
    String nodeId = member.nodeId();
    Optional<String> failure = admin.sendCommand(nodeId, RestartRequest::new).join();
    if (failure.isPresent()) {
      throw new IOException(failure.get());
    }
    supervisor.handleStop(nodeId);
    return admin.waitForStatus(
        timeout,
        status ->
            Redundancy.findNode(status, nodeId)
                    .filter(node -> node.member().equals(member))
                    .isPresent()
                ? Optional.of("node=" + nodeId + " has not been started again by its supervisor")
                : Redundancy.findDeficit(config, status));
  }
}
