package io.sealstore.log.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.message.LayoutMessage.DiskPressure;
import io.sealstore.protocol.runtime.Environment;
import java.util.List;

/** Whether the log's replicas lack disk space, as the layout servers have recently reported. */
public final class DiskPressureTracker {
  /** Several heartbeat intervals, each of which renews a report. */
  private static final long EXPIRY_NANOS = MILLISECONDS.toNanos(350);

  private final Environment environment;
  private List<String> fullNodeIds = List.of();
  private long lowUntilNanos;
  private long fullUntilNanos;

  public DiskPressureTracker(Environment environment) {
    this.environment = environment;
    environment.addMessageHandler(DiskPressure.class, (_, report) -> handleReport(report));
  }

  /** Returns whether the log should be trimmed as soon as possible. */
  public boolean isLow() {
    return environment.getNanoTime() < lowUntilNanos;
  }

  /** Returns whether a stripe stores only the entries that may use its reserve. */
  public boolean isFull() {
    return !getFullNodeIds().isEmpty();
  }

  public List<String> getFullNodeIds() {
    if (!fullNodeIds.isEmpty() && environment.getNanoTime() >= fullUntilNanos) {
      fullNodeIds = List.of();
    }
    return fullNodeIds;
  }

  private void handleReport(DiskPressure report) {
    lowUntilNanos = environment.getNanoTime() + EXPIRY_NANOS;
    if (!report.fullNodeIds().isEmpty()) {
      fullNodeIds = report.fullNodeIds();
      fullUntilNanos = lowUntilNanos;
    }
  }
}
