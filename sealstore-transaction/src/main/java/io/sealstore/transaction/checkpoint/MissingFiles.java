package io.sealstore.transaction.checkpoint;

import io.sealstore.log.NodeHealth;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reports the files that stay unreadable. One failure may only mean that a file was replaced. */
final class MissingFiles {
  private static final int MAX_REPORTED_COUNT = 3;

  private record Failures(long firstNanos, long lastNanos) {}

  private final Environment environment;
  private final NodeHealth health;
  private final Map<StoredFile, Failures> failuresByFile = new LinkedHashMap<>();

  MissingFiles(Environment environment, NodeHealth health) {
    this.environment = environment;
    this.health = health;
  }

  void recordFailure(StoredFile file) {
    long nowNanos = environment.getNanoTime();
    failuresByFile.merge(
        file,
        new Failures(nowNanos, nowNanos),
        (old, _) -> new Failures(old.firstNanos(), nowNanos));
  }

  /** Must be called regularly. */
  void updateHealth() {
    long nowNanos = environment.getNanoTime();
    failuresByFile
        .values()
        .removeIf(failures -> nowNanos - failures.lastNanos() > Timing.SETTLING_TIME_NANOS / 2);
    health.missingFiles =
        failuresByFile.isEmpty()
            ? List.of()
            : failuresByFile.entrySet().stream()
                .filter(entry ->
                    entry.getValue().lastNanos() - entry.getValue().firstNanos()
                        >= Timing.LOSS_TIMEOUT_NANOS)
                .map(Map.Entry::getKey)
                .limit(MAX_REPORTED_COUNT)
                .toList();
  }
}
