package io.sealstore.server.identity;

import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.runtime.Environment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Compares entries of a data directory with those of the replicas of one layout. A position has one
 * candidate entry in a log (rule 1), and an entry with a record has random ids.
 */
final class EntryComparison {
  /** A batch without records is smaller, and can be equal in two logs. */
  private static final int MIN_UNIQUE_ENTRY_BYTES = 64;

  private final Environment environment;
  private final long epoch;

  /**
   * A replica's directory that the layout does not name is a failed disk, so another node has each
   * of its entries. Any other directory may have the only copy that is left.
   */
  private final boolean isReplica;

  /** One request for each entry and replica, because a reply can omit all but the first entry. */
  private final Map<Long, Read> pendingReadsByRequestId = new TreeMap<>();

  private boolean hasEqualEntry;
  private long trimOffset;

  private record Read(String nodeId, long offset, byte[] expectedEntry) {}

  EntryComparison(
      Environment environment,
      List<String> replicaIds,
      long epoch,
      Map<Long, byte[]> entriesByOffset) {
    this.environment = environment;
    this.epoch = epoch;
    String selfId = environment.getSelf().nodeId();
    this.isReplica = replicaIds.contains(selfId);
    for (String nodeId : replicaIds.stream().filter(id -> !id.equals(selfId)).toList()) {
      entriesByOffset.forEach((offset, entry) ->
          pendingReadsByRequestId.put(
              environment.createRequestId(), new Read(nodeId, offset, entry)));
    }
  }

  void sendReads() {
    pendingReadsByRequestId.forEach((requestId, read) ->
        environment
            .getPeer(read.nodeId())
            .send(new ReadEntries(requestId, epoch, new long[] {read.offset()}, TagRange.ALL)));
  }

  /** Throws {@link IncompatibleDiskException} if the entry differs. */
  void handleReply(StoredEntries reply) {
    Read read = pendingReadsByRequestId.get(reply.requestId());
    trimOffset = Math.max(trimOffset, reply.trimOffset());
    // No node reads a trimmed offset, so a silent replica need not answer for one.
    pendingReadsByRequestId.values().removeIf(pending -> pending.offset() < reply.trimOffset());
    if (read == null || reply.entries().getFirst().length == 0) {
      if (!isReplica) {
        pendingReadsByRequestId.remove(reply.requestId());
      }
      return;
    }
    if (!Arrays.equals(reply.entries().getFirst(), read.expectedEntry())) {
      throw new IncompatibleDiskException(
          "the data directory holds another entry at epoch=%s offset=%s than node=%s: the cluster was created anew; start the node with an empty data directory"
              .formatted(epoch, read.offset(), read.nodeId()));
    }
    // The position has no other candidate, so a silent replica cannot contradict this entry.
    pendingReadsByRequestId.values().removeIf(pending -> pending.offset() == read.offset());
    hasEqualEntry |= read.expectedEntry().length >= MIN_UNIQUE_ENTRY_BYTES;
  }

  /** Returns whether the directory belongs to the log of the replicas. */
  boolean hasEqualEntry() {
    return hasEqualEntry;
  }

  /** Returns the highest trim offset that a replica has reported, or 0. */
  long getTrimOffset() {
    return trimOffset;
  }

  boolean isComplete() {
    return pendingReadsByRequestId.isEmpty();
  }
}
