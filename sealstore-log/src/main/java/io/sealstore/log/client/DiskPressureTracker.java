package io.sealstore.log.client;

import io.sealstore.protocol.message.LayoutMessage.DiskBudget;
import io.sealstore.protocol.message.LayoutMessage.DiskPressure;
import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;
import java.util.List;

/** The disk space of the log's replicas, as the layout servers have recently reported. */
public final class DiskPressureTracker {
  private final Environment environment;
  private DiskPressure pressure = DiskPressure.NONE;
  private DiskBudget budget = DiskBudget.UNLIMITED;
  private long fullUntilNanos;
  private long budgetExpiryNanos;

  public DiskPressureTracker(Environment environment) {
    this.environment = environment;
    environment.addMessageHandler(DiskPressure.class, (_, report) -> handleReport(report));
    environment.addMessageHandler(DiskBudget.class, (_, report) -> handleBudget(report));
  }

  /** Returns how far the checkpoints are behind the space of the disks, from 0 to 100. */
  public int getSlowdownPercent() {
    return budget.slowdownPercent() > 0 && environment.getNanoTime() < budgetExpiryNanos
        ? budget.slowdownPercent()
        : 0;
  }

  public DiskBudget getBudget() {
    return budget;
  }

  /** Returns whether a stripe stores only the entries that may use its reserve. */
  public boolean isFull() {
    return !getFullNodeIds().isEmpty();
  }

  public List<String> getFullNodeIds() {
    return getPressure().fullNodeIds();
  }

  /** Returns false while the remaining space is reserved for a checkpoint. */
  public boolean acceptsDeletes() {
    return getPressure().acceptsDeletes();
  }

  /** Returns false once half of the space for deletes is used. */
  public boolean acceptsOutcomes() {
    return getPressure().acceptsOutcomes();
  }

  public boolean needsCheckpoint() {
    return getPressure().needsCheckpoint();
  }

  private DiskPressure getPressure() {
    if (environment.getNanoTime() >= fullUntilNanos) {
      pressure = DiskPressure.NONE;
    }
    return pressure;
  }

  private void handleReport(DiskPressure report) {
    pressure = report;
    fullUntilNanos = environment.getNanoTime() + DetectionTiming.REPORT_EXPIRY_NANOS;
  }

  private void handleBudget(DiskBudget report) {
    budget = report;
    budgetExpiryNanos = environment.getNanoTime() + DetectionTiming.REPORT_EXPIRY_NANOS;
  }
}
