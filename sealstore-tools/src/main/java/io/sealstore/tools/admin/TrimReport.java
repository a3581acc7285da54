package io.sealstore.tools.admin;

import io.sealstore.protocol.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The storage nodes that may still hold trimmed entries. A checkpoint waits neither for spares nor
 * for a replica that is silent towards its reader, so each node is asked.
 *
 * @param untrimmedNodeIds those that do not answer, or report a lower trim offset
 * @param hasUntrimmedReplica whether the layout names one of them, or is unknown
 * @param unerasedReaderIds the readers that do not answer, or whose files may hold deleted values
 */
public record TrimReport(
    List<String> untrimmedNodeIds, boolean hasUntrimmedReplica, List<String> unerasedReaderIds) {
  /** A node that has missed a trim asks one of its peers about once a second. */
  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Waits briefly for replicas, and for other nodes that answer, to reach {@code trimOffset}. */
  public static TrimReport fetchReport(ClusterAdmin admin, long trimOffset)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + COPY_TIMEOUT.toNanos();
    while (true) {
      Map<String, OptionalLong> offsetsById =
          fetchLowerOffsets(admin, Role.STORAGE, "storage_trim_offset", trimOffset);
      Map<String, OptionalLong> readerOffsetsById =
          fetchLowerOffsets(admin, Role.READER, "reader_erased_offset", trimOffset);
      List<String> nodeIds = List.copyOf(offsetsById.keySet());
      boolean hasReplica = !nodeIds.isEmpty() && mayContainReplica(admin, nodeIds);
      boolean isPending =
          hasReplica
              || Stream.concat(offsetsById.values().stream(), readerOffsetsById.values().stream())
                  .anyMatch(OptionalLong::isPresent);
      if (!isPending || System.nanoTime() - deadlineNanos > 0) {
        return new TrimReport(nodeIds, hasReplica, List.copyOf(readerOffsetsById.keySet()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static Map<String, OptionalLong> fetchLowerOffsets(
      ClusterAdmin admin, Role role, String sampleName, long trimOffset) {
    Map<String, CompletableFuture<OptionalLong>> repliesById = new TreeMap<>();
    for (String nodeId : admin.getConfig().toTopology().getNodeIds(role)) {
      repliesById.put(nodeId, admin.fetchSample(nodeId, sampleName));
    }
    Map<String, OptionalLong> offsetsById = new TreeMap<>();
    repliesById.forEach((nodeId, reply) -> offsetsById.put(nodeId, reply.join()));
    offsetsById.values().removeIf(offset -> offset.orElse(0) >= trimOffset);
    return offsetsById;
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
