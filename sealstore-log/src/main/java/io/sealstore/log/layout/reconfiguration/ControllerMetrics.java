package io.sealstore.log.layout.reconfiguration;

import io.sealstore.protocol.runtime.Metrics;

/** The counters of a {@link Controller} and its attempts. */
record ControllerMetrics(
    Metrics.Counter attempts,
    Metrics.Counter decisions,
    Metrics.Counter preemptions,
    Metrics.Counter timeouts,
    Metrics.Counter refusals,
    Metrics.Counter adoptedProposals,
    Metrics.Counter copiedEntries,
    Metrics.Counter sealedNoOps) {
  static ControllerMetrics registerCounters(Metrics metrics) {
    return new ControllerMetrics(
        metrics.getCounter("layout_attempts", "Epoch changes that this controller started"),
        metrics.getCounter("layout_decisions", "Epoch changes that this controller finished"),
        metrics.getCounter("layout_preemptions", "Replies that reported a higher ballot"),
        metrics.getCounter("layout_attempt_timeouts", "Attempts that stopped making progress"),
        metrics.getCounter("layout_refusals", "Attempts that found too many lost disks"),
        metrics.getCounter("layout_adopted_proposals", "Layouts taken over from an earlier ballot"),
        metrics.getCounter("layout_copied_entries", "Unreleased entries that a seal had to copy"),
        metrics.getCounter("layout_sealed_no_ops", "No-ops in the segments that were sealed"));
  }
}
