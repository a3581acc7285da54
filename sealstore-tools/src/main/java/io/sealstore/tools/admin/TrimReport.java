package io.sealstore.tools.admin;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.FileMessage.Inventory;
import io.sealstore.protocol.message.FileMessage.InventoryRequest;
import io.sealstore.protocol.message.LogMessage.Anchor;
import io.sealstore.protocol.message.LogMessage.AnchorRequest;
import io.sealstore.transport.AdminClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The storage nodes that may still hold trimmed entries or replaced files. A checkpoint waits
 * neither for spares nor for a replica that is silent towards its reader, so each node is asked.
 *
 * @param untrimmedNodeIds those that do not answer, or have not deleted both, also of the standby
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

  /** Waits briefly for replicas, and for other nodes that answer, to reach {@code trimOffset}. */
  public static TrimReport fetchReport(
      ClusterAdmin admin, @Nullable PeerCluster standby, long trimOffset)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + COPY_TIMEOUT.toNanos();
    while (true) {
      Map<String, TrimState> statesById = fetchUntrimmedStates(admin, standby, trimOffset);
      List<String> nodeIds = List.copyOf(statesById.keySet());
      boolean hasReplica = !nodeIds.isEmpty() && mayContainReplica(admin, nodeIds);
      boolean isPending = hasReplica || statesById.containsValue(TrimState.PENDING);
      if (!isPending || System.nanoTime() - deadlineNanos > 0) {
        return new TrimReport(nodeIds, hasReplica);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  public boolean hasUntrimmedStandby() {
    return untrimmedNodeIds.stream().anyMatch(id -> id.startsWith(PeerCluster.NODE_ID_PREFIX));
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
      ClusterAdmin admin, @Nullable PeerCluster standby, long trimOffset) {
    Map<String, CompletableFuture<TrimState>> repliesById = new TreeMap<>();
    for (String nodeId : admin.getConfig().toTopology().getNodeIds(Role.STORAGE)) {
      repliesById.put(nodeId, fetchState(admin.getClient(), nodeId, trimOffset));
    }
    if (standby != null) {
      for (String nodeId : standby.getNodeIds(Role.STORAGE)) {
        repliesById.put(
            PeerCluster.NODE_ID_PREFIX + nodeId,
            fetchState(standby.getClient(), nodeId, trimOffset));
      }
    }
    Map<String, TrimState> statesById = new TreeMap<>();
    repliesById.forEach((nodeId, reply) -> statesById.put(nodeId, reply.join()));
    statesById.values().removeIf(TrimState.TRIMMED::equals);
    return statesById;
  }

  private static CompletableFuture<TrimState> fetchState(
      AdminClient client, String nodeId, long trimOffset) {
    return client
        .sendRequest(nodeId, AnchorRequest::new, Anchor.class, REQUEST_TIMEOUT)
        .thenCompose(anchor ->
            client
                .sendRequest(nodeId, InventoryRequest::new, Inventory.class, REQUEST_TIMEOUT)
                .thenApply(inventory -> hasDeletedFiles(anchor, inventory, trimOffset)))
        .thenApply(isTrimmed -> isTrimmed ? TrimState.TRIMMED : TrimState.PENDING)
        .exceptionally(_ -> TrimState.UNREACHABLE);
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
