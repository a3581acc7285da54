package io.sealstore.simulator.oracle;

import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.replay.ReplayFormat;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Says when replay may have discarded a part of a split batch (rule 14). A gateway appends the
 * record after all of its parts, so no other cause justifies {@code UNKNOWN}.
 */
final class PartOracle {
  private final long maxPartBytes;

  /** The value of {@link #partBytes} before the first part of each upload. */
  private final Map<Long, Long> startBytesByUploadId = new HashMap<>();

  private final Set<Long> discardedUploadIds = new HashSet<>();
  private long partBytes;

  PartOracle(ReplayFormat format) {
    this.maxPartBytes = format.getMaxPartBytes();
  }

  void applyEntry(BatchEntry batch) {
    switch (batch.getKind()) {
      case PAYLOAD_PART -> {
        startBytesByUploadId.putIfAbsent(batch.getPartReference().uploadId(), partBytes);
        partBytes += batch.getFullSizeBytes();
      }
      case SPLIT_BATCH -> discardedUploadIds.add(batch.getPartReference().uploadId());
      case PART_DISCARD -> discardedUploadIds.addAll(startBytesByUploadId.keySet());
      default -> {}
    }
  }

  /** The oldest upload is evicted first, so only the parts since its start can displace one. */
  boolean mayLackParts(BatchEntry batch) {
    if (batch.getKind() != EntryKind.SPLIT_BATCH) {
      return false;
    }
    long uploadId = batch.getPartReference().uploadId();
    return discardedUploadIds.contains(uploadId)
        || partBytes - startBytesByUploadId.getOrDefault(uploadId, partBytes) > maxPartBytes;
  }
}
