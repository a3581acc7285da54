package io.sealstore.simulator.workload;

import static io.sealstore.simulator.runtime.Property.EXPIRY;
import static java.util.Objects.requireNonNull;

import io.sealstore.client.VersionedRecord;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.oracle.VerdictOracle;
import java.time.Instant;
import java.util.List;

/** Checks that no result has a record that had expired over 1 s before its call (rule 13). */
final class PunctualityOracle {
  private static final long MAX_DELAY_MILLIS = 1000;

  private final VerdictOracle verdicts;

  PunctualityOracle(SimulatedCluster cluster) {
    this.verdicts = cluster.getVerdictOracle();
  }

  /** Only a wrong clock may make an expiry later. For a stale read, that includes a gateway's. */
  void checkReads(Operation operation, long startMillis) {
    if (operation.allowsStaleReads
        || !verdicts.getClockOracle().hasOnlyRightReadingsSince(startMillis)) {
      return;
    }
    Instant overdueTime = Instant.ofEpochMilli(startMillis - MAX_DELAY_MILLIS);
    List<VersionedRecord> overdueRecords =
        requireNonNull(operation.lastAttempt).observations.stream()
            .flatMap(observation -> observation.records().stream())
            .filter(record -> record.expiryTime().filter(overdueTime::isAfter).isPresent())
            .toList();
    EXPIRY.check(
        overdueRecords.isEmpty(),
        "%s, which began at startMillis=%s, returned %s",
        operation,
        startMillis,
        overdueRecords);
  }
}
