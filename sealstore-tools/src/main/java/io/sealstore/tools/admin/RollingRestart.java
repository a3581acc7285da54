package io.sealstore.tools.admin;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.ClusterStatus.NodeStatus;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.AdminMessage.RestartRequest;
import io.sealstore.protocol.message.AdminMessage.StopPermitReply;
import io.sealstore.protocol.message.AdminMessage.StopPermitRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Restarts nodes one at a time, each only while the cluster has its full redundancy. */
public final class RollingRestart {
  /** Whatever starts a node again after it has exited. */
  public interface Supervisor {
    /** Is called before {@code nodeId} is asked to stop. */
    void prepareStop(String nodeId) throws IOException;

    /** Is called repeatedly during each wait, also before the first stop. */
    void startStoppedNode() throws IOException, InterruptedException;
  }

  /** Each remaining node is the only one that has a role or some data. */
  public static final class RefusedException extends IOException {
    private static final long serialVersionUID = 1;

    RefusedException(String message) {
      super(message);
    }
  }

  /** Covers the return of a gateway's connections, which takes 5 to 10 s, and their first load. */
  public static final Duration DEFAULT_GATEWAY_WARM_UP = Duration.ofSeconds(15);

  private static final Duration PERMIT_RETRY_DELAY = Duration.ofMillis(200);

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
   *
   * @return the restarted nodes, which exclude the elastic gateways that did not run
   */
  public List<String> restartNodes(List<String> nodeIds, Duration gatewayWarmUp)
      throws IOException, InterruptedException {
    List<String> remainingIds = new ArrayList<>();
    nodeIds.stream().distinct().forEach(nodeId -> remainingIds.add(config.getNode(nodeId).id()));
    ClusterStatus status = waitUntilRestartable(remainingIds, null);
    List<String> restartedIds = new ArrayList<>();
    long stepStartNanos = System.nanoTime();
    while (retainRunningNodes(remainingIds, status)) {
      String nodeId = selectNode(remainingIds, status);
      if (!tryAcquirePermit(nodeId, status)) {
        if (System.nanoTime() - stepStartNanos > timeout.toNanos()) {
          throw new IOException(
              "timeoutSeconds=%d elapsed: node=%s got no permit to stop, because another restart runs or nodes keep failing"
                  .formatted(timeout.toSeconds(), nodeId));
        }
        Thread.sleep(PERMIT_RETRY_DELAY);
        status = waitUntilRestartable(remainingIds, null);
        continue;
      }
      restartedIds.add(nodeId);
      progress.accept("Restarting " + nodeId);
      remainingIds.remove(nodeId);
      requestRestart(nodeId);
      status =
          waitUntilRestartable(
              remainingIds, Redundancy.findNode(status, nodeId).orElseThrow().member());
      if (isGateway(nodeId) && remainingIds.stream().anyMatch(this::isGateway)) {
        progress.accept(
            "Waiting %d s for %s to warm up".formatted(gatewayWarmUp.toSeconds(), nodeId));
        Thread.sleep(gatewayWarmUp);
        status = waitUntilRestartable(remainingIds, null);
      }
      stepStartNanos = System.nanoTime();
    }
    return restartedIds;
  }

  /** Overlapping commands wait for the same status, so all ask the same layout server. */
  private boolean tryAcquirePermit(String nodeId, ClusterStatus status) {
    if (status.layout().clusterVersion() < StopPermitRequest.FIRST_VERSION) {
      return true;
    }
    Member member = Redundancy.findNode(status, nodeId).orElseThrow().member();
    List<Member> runningMembers =
        status.nodes().stream().filter(NodeStatus::isUp).map(NodeStatus::member).toList();
    long startNanos = System.nanoTime();
    return admin
            .sendQuery(
                Collections.min(status.layout().layoutServers().getNodeIds()),
                id -> new StopPermitRequest(id, member, runningMembers),
                StopPermitReply.class)
            .handle((reply, failure) -> failure == null && reply.isGranted())
            .join()
        && System.nanoTime() - startNanos < StopPermitRequest.PERMIT_NANOS / 2;
  }

  /** Returns whether any of {@code nodeIds} remains. */
  private boolean retainRunningNodes(List<String> nodeIds, ClusterStatus status) {
    nodeIds.retainAll(
        Redundancy.listExpectedNodes(config, status).stream().map(Topology.Node::id).toList());
    return !nodeIds.isEmpty();
  }

  /**
   * Waits as {@link #restartNodes} does before its first restart, if any node may be among them.
   */
  public void waitUntilRestartable() throws IOException, InterruptedException {
    var _ = waitUntilRestartable(config.toTopology().getNodeIds(Role.READER), null);
  }

  private boolean isGateway(String nodeId) {
    return config.getNode(nodeId).hasRole(Role.GATEWAY);
  }

  /**
   * The sequencer comes last, so that it moves once. While the shard count changes, a reader may
   * have to wait until others have taken over its buckets.
   */
  private String selectNode(List<String> nodeIds, ClusterStatus status) throws IOException {
    Optional<String> neededReaderId =
        Redundancy.findReaderForUnservedBuckets(config, status, nodeIds);
    if (neededReaderId.isPresent()) {
      return neededReaderId.get();
    }
    Function<String, Optional<String>> findRefusal =
        nodeId -> Redundancy.findStopRefusal(config, status, nodeId);
    return nodeIds.stream()
        .filter(nodeId -> findRefusal.apply(nodeId).isEmpty())
        .min(Comparator.comparing(status.layout().sequencer().nodeId()::equals))
        .orElseThrow(() ->
            new RefusedException(
                "nodes=%s were not restarted, because that would interrupt the service: for node=%s, %s"
                    .formatted(
                        nodeIds,
                        nodeIds.getFirst(),
                        findRefusal.apply(nodeIds.getFirst()).orElseThrow())));
  }

  private void requestRestart(String nodeId) throws IOException {
    supervisor.prepareStop(nodeId);
    Optional<String> failure = admin.sendCommand(nodeId, RestartRequest::new).join();
    if (failure.isPresent()) {
      throw new IncompleteCommandException(
          failure.get() + ". The node may still stop; see 'sealstore status'", null);
    }
  }

  /**
   * Waits for the full redundancy, or for an outage that only a restart of {@code nodeIds} ends.
   */
  private ClusterStatus waitUntilRestartable(List<String> nodeIds, @Nullable Member stoppedMember)
      throws IOException, InterruptedException {
    var result = new AtomicReference<ClusterStatus>();
    Polling.waitUntil(
        timeout,
        () -> {
          supervisor.startStoppedNode();
          ClusterStatus status = admin.fetchNewestStatus().orElse(null);
          if (status == null) {
            return Optional.of("no layout server answers");
          }
          result.set(status);
          if (stoppedMember != null
              && Redundancy.findNode(status, stoppedMember.nodeId())
                  .filter(node -> !node.member().equals(stoppedMember))
                  .isEmpty()) {
            return Optional.of(
                "node=" + stoppedMember.nodeId() + " has not been started again by its supervisor");
          }
          return Redundancy.findReaderForUnservedBuckets(config, status, nodeIds).isPresent()
              ? Optional.empty()
              : Redundancy.findDeficit(config, status);
        });
    return Objects.requireNonNull(result.get());
  }
}
