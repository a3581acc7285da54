package io.sealstore.log.layout.status;

import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.runtime.Metrics;
import java.util.function.Supplier;

/** Publishes a layout server's view of the whole cluster as metrics. */
public final class ClusterGauges {
  private ClusterGauges() {}

  public static void registerGauges(Metrics metrics, Supplier<ClusterStatus> currentStatus) {
    metrics.setGauge(
        "cluster_available",
        "1 if transactions can commit and every shard can be read",
        () -> currentStatus.get().isAvailable() ? 1 : 0);
    metrics.setGauge(
        "cluster_fully_replicated",
        "1 if every group has 2f+1 live members, and all are repaired",
        () -> currentStatus.get().isFullyReplicated() ? 1 : 0);
    metrics.setGauge(
        "cluster_commits_lost",
        "1 if a witness proves a loss of acknowledged commits that no operator has accepted",
        () -> currentStatus.get().layout().history().hasLoss() ? 1 : 0);
    metrics.setGauge(
        "cluster_problems",
        "Problems that 'sealstore status' lists",
        () -> currentStatus.get().listAllProblems().size());
  }
}
