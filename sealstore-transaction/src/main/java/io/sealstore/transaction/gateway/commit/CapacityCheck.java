package io.sealstore.transaction.gateway.commit;

import static io.sealstore.transaction.gateway.admission.AdmissionControl.hasOnlyDeletes;

import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.gateway.admission.AdmissionControl;
import io.sealstore.transaction.gateway.read.ReaderPool;
import io.sealstore.transaction.gateway.read.RemoteReader;
import org.jspecify.annotations.Nullable;

/** Refuses a record for which the disks or the memory of a reader have no space. */
final class CapacityCheck {
  private final AdmissionControl admission;
  private final DiskPressureTracker diskPressure;
  private final ReaderPool readers;
  private final Counter diskFullRefusalCount;
  private final Counter memoryFullRefusalCount;

  CapacityCheck(
      Environment environment,
      AdmissionControl admission,
      DiskPressureTracker diskPressure,
      ReaderPool readers) {
    this.admission = admission;
    this.diskPressure = diskPressure;
    this.readers = readers;
    this.diskFullRefusalCount =
        environment
            .getMetrics()
            .getCounter("gateway_disk_full_refusals", "Commits refused for disk space");
    this.memoryFullRefusalCount =
        environment
            .getMetrics()
            .getCounter("gateway_memory_full_refusals", "Commits refused for reader memory");
  }

  /**
   * Returns null if there is space for {@code record}.
   *
   * @param isOutcome whether it stores only the outcome of a request or the position of a feed.
   *     Those may use half of the disk space for deletes.
   */
  @Nullable Refusal checkRecord(long requestId, TransactionRecord record, boolean isOutcome) {
    if (diskPressure.isFull()
        && !(diskPressure.acceptsDeletes() && hasOnlyDeletes(record))
        && !(diskPressure.acceptsOutcomes() && isOutcome)) {
      diskFullRefusalCount.increment();
      return admission.createDiskFullRefusal(requestId);
    }
    RemoteReader fullReader = readers.findFullReader(record);
    if (fullReader != null && !hasOnlyDeletes(record)) {
      memoryFullRefusalCount.increment();
      String detail =
          "the records or counters of reader node="
              + fullReader.nodeId
              + " exceed its memory limit; see the cluster's status for remedies";
      return new Refusal(requestId, Refusal.Reason.MEMORY_FULL, detail);
    }
    return null;
  }

  /** Returns null unless {@code request} must wait for a checkpoint to free space. */
  @Nullable Refusal checkSlowdown(CommitRequest request) {
    return admission.checkCheckpointLag(request, readers.getSlowdownPercent(request.transaction()));
  }
}
