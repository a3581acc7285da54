package io.sealstore.tools.admin;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.FileMessage;
import io.sealstore.protocol.message.FileMessage.ErasureReply;
import io.sealstore.protocol.message.FileMessage.ErasureRequest;
import io.sealstore.protocol.message.FileMessage.Inventory;
import io.sealstore.protocol.message.FileMessage.InventoryRequest;
import io.sealstore.protocol.message.LogMessage.Anchor;
import io.sealstore.protocol.message.LogMessage.AnchorRequest;
import io.sealstore.transport.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The storage nodes that may still hold trimmed entries or replaced files. A checkpoint waits
 * neither for spares nor for a replica that is silent towards its reader, so each node is asked.
 *
 * @param untrimmedNodeIds those that do not answer, or have not deleted both, also of the standbys
 * @param hasUntrimmedReplica whether the layout names one of them, or is unknown
 */
public record TrimReport(List<String> untrimmedNodeIds, boolean hasUntrimmedReplica) {
  /** A node that has missed a trim asks one of its peers about once a second. */
  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private enum TrimState {
    TRIMMED,
    PENDING,
    UNREACHABLE
  }

  /**
   * What a node must also have done with its log files from the time of an earlier trim.
   *
   * @param needsDeletion whether it must have deleted them, and not only finished them
   */
  record Erasure(long trimOffset, boolean needsDeletion) {}

  private record StorageNode(AdminClient client, String prefix, String id) {}

  /** Waits briefly for replicas, and for other nodes that answer, to reach {@code trimOffset}. */
  static TrimReport fetchReport(ClusterAdmin admin, long trimOffset, @Nullable Erasure erasure)
      throws IOException, InterruptedException {
    Layout layout = admin.fetchLayout();
    try (PeerCluster standby = admin.connectPeer(layout);
        PeerCluster previousStandby = admin.connectPreviousStandby(layout)) {
      List<StorageNode> nodes = new ArrayList<>();
      for (String nodeId : admin.getConfig().toTopology().getNodeIds(Role.STORAGE)) {
        nodes.add(new StorageNode(admin.getClient(), /* prefix= */ "", nodeId));
      }
      nodes.addAll(listStorageNodes(standby, PeerCluster.NODE_ID_PREFIX));
      nodes.addAll(listStorageNodes(previousStandby, PeerCluster.PREVIOUS_NODE_ID_PREFIX));
      Erasure supportedErasure =
          layout.clusterVersion() >= FileMessage.ERASURE_VERSION ? erasure : null;
      return waitForTrim(admin, nodes, node -> fetchState(node, trimOffset, supportedErasure));
    }
  }

  private static List<StorageNode> listStorageNodes(@Nullable PeerCluster cluster, String prefix) {
    return cluster == null
        ? List.of()
        : cluster.getNodeIds(Role.STORAGE).stream()
            .map(nodeId -> new StorageNode(cluster.getClient(), prefix, nodeId))
            .toList();
  }

  private static TrimReport waitForTrim(
      ClusterAdmin admin,
      List<StorageNode> nodes,
      Function<StorageNode, CompletableFuture<TrimState>> stateSource)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + COPY_TIMEOUT.toNanos();
    while (true) {
      Map<String, TrimState> statesById = fetchUntrimmedStates(nodes, stateSource);
      List<String> nodeIds = List.copyOf(statesById.keySet());
      boolean hasReplica = !nodeIds.isEmpty() && mayContainReplica(admin, nodeIds);
      boolean isPending = hasReplica || statesById.containsValue(TrimState.PENDING);
      if (!isPending || System.nanoTime() - deadlineNanos > 0) {
        return new TrimReport(nodeIds, hasReplica);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /**
   * Returns whether a node has deleted the files that the checkpoint at {@code trimOffset} has
   * replaced. A node knows that they are obsolete only from the list of that checkpoint's anchor.
   */
  static boolean hasDeletedFiles(Anchor anchor, Inventory inventory, long trimOffset) {
    return anchor.trimOffset() >= trimOffset
        && inventory.anchorOffset() >= anchor.anchorOffset()
        && inventory.obsoleteFiles().stream()
            .noneMatch(file -> file.uploadOffset() < trimOffset - 1);
  }

  private static Map<String, TrimState> fetchUntrimmedStates(
      List<StorageNode> nodes, Function<StorageNode, CompletableFuture<TrimState>> stateSource) {
    Map<String, CompletableFuture<TrimState>> repliesById = new TreeMap<>();
    for (StorageNode node : nodes) {
      repliesById.put(node.prefix() + node.id(), stateSource.apply(node));
    }
    Map<String, TrimState> statesById = new TreeMap<>();
    repliesById.forEach((nodeId, reply) -> statesById.put(nodeId, reply.join()));
    statesById.values().removeIf(TrimState.TRIMMED::equals);
    return statesById;
  }

  private static CompletableFuture<TrimState> fetchState(
      StorageNode node, long trimOffset, @Nullable Erasure erasure) {
    AdminClient client = node.client();
    String nodeId = node.id();
    return client
        .sendRequest(nodeId, AnchorRequest::new, Anchor.class, REQUEST_TIMEOUT)
        .thenCompose(anchor ->
            client
                .sendRequest(nodeId, InventoryRequest::new, Inventory.class, REQUEST_TIMEOUT)
                .thenApply(inventory -> hasDeletedFiles(anchor, inventory, trimOffset)))
        .thenCompose(isTrimmed ->
            isTrimmed && erasure != null
                ? requestErasure(node, erasure)
                : CompletableFuture.completedFuture(isTrimmed))
        .thenApply(isTrimmed -> isTrimmed ? TrimState.TRIMMED : TrimState.PENDING)
        .exceptionally(_ -> TrimState.UNREACHABLE);
  }

  private static CompletableFuture<Boolean> requestErasure(StorageNode node, Erasure erasure) {
    return node.client()
        .sendRequest(
            node.id(),
            id -> new ErasureRequest(id, erasure.trimOffset()),
            ErasureReply.class,
            REQUEST_TIMEOUT)
        .thenApply(
            reply -> erasure.needsDeletion() ? reply.areFilesDeleted() : reply.areFilesFinished());
  }

  private static boolean mayContainReplica(ClusterAdmin admin, List<String> nodeIds) {
    return admin
        .fetchNewestStatus()
        .map(status ->
            status.layout().stripes().stream()
                .flatMap(stripe -> stripe.getNodeIds().stream())
                .anyMatch(nodeIds::contains))
        .orElse(true);
  }
}
