package io.sealstore.log.layout.status;

import io.sealstore.protocol.log.MirrorHealth;
import io.sealstore.protocol.runtime.Metrics;

/** Publishes a layout server's view of the whole cluster as metrics. */
public final class ClusterGauges {
  private ClusterGauges() {}

  public static void registerGauges(Metrics metrics, StatusReporter reporter) {
    metrics.setGauge(
        "cluster_available",
        "1 if transactions can commit and every shard can be read",
        () -> reporter.createStatus().isAvailable() ? 1 : 0);
    metrics.setGauge(
        "cluster_fully_replicated",
        "1 if every group has 2f+1 live members, and all are repaired",
        () -> reporter.createStatus().isFullyReplicated() ? 1 : 0);
    metrics.setGauge(
        "cluster_commits_lost",
        "1 if a witness proves a loss of acknowledged commits that no operator has accepted",
        () -> reporter.createStatus().layout().history().hasLoss() ? 1 : 0);
    metrics.setGauge(
        "cluster_primary",
        "1 unless the cluster is a standby or deposed",
        () -> reporter.createStatus().layout().isPrimary() ? 1 : 0);
    metrics.setGauge(
        "cluster_standby_lag_millis",
        "Time by which this standby is behind its primary, or else 0",
        () -> reporter.createStatus().findMirror().map(MirrorHealth::lagMillis).orElse(0L));
    metrics.setGauge(
        "cluster_problems",
        "Problems that 'sealstore status' lists",
        () -> reporter.createStatus().listAllProblems().size());
    metrics.setGauge(
        "cluster_clock_uncertainty_seconds",
        "Time by which disagreeing clocks can delay expiry",
        () -> reporter.createClockReport().getUncertaintyMillis() / 1000);
    metrics.setGauge(
        "cluster_log_time_lead_seconds",
        "Time by which log time is ahead of the clocks",
        () -> reporter.createClockReport().getLogTimeLeadMillis() / 1000);
  }
}
