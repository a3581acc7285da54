package io.sealstore.protocol.transaction;

import io.sealstore.Limits;
import java.util.List;

/**
 * One commit attempt: what it read at {@code snapshot} and what it writes if that still holds. A
 * record that writes nothing is a cancellation: it returns the verdict of an earlier copy, or else
 * keeps any later copy from taking effect.
 *
 * @param originPosition a released position that the client knew before it first sent the record.
 *     It is the same in every copy, so every copy lies above it (rule 9). It equals {@code
 *     snapshot} unless a gateway chose the snapshot to check conditions, or refreshed it.
 */
public record TransactionRecord(
    TransactionId id,
    long originPosition,
    long snapshot,
    ReadSet reads,
    List<Mutation> mutations,
    List<CounterUpdate> counterUpdates) {

  public TransactionRecord {
    Limits.checkLimit(
        "writeCount", mutations.size() + counterUpdates.size(), Limits.MAX_RECORD_KEYS);
    Limits.checkLimit(
        "transactionBytes",
        sumSizeBytes(reads, mutations, counterUpdates),
        Limits.MAX_RECORD_BYTES);
  }

  /** Returns the cancellation of the attempt {@code id}. */
  public static TransactionRecord ofCancellation(TransactionId id, long originPosition) {
    return new TransactionRecord(
        id, originPosition, originPosition, ReadSet.EMPTY, List.of(), List.of());
  }

  /** Returns this record with another snapshot and the same origin position. */
  public TransactionRecord withSnapshot(long newSnapshot) {
    return new TransactionRecord(id, originPosition, newSnapshot, reads, mutations, counterUpdates);
  }

  public int getWriteCount() {
    return mutations.size() + counterUpdates.size();
  }

  public boolean isCancellation() {
    return getWriteCount() == 0;
  }

  /** Returns the size that {@link Limits#MAX_RECORD_BYTES} limits. */
  public long getSizeBytes() {
    return sumSizeBytes(reads, mutations, counterUpdates);
  }

  private static long sumSizeBytes(
      ReadSet reads, List<Mutation> mutations, List<CounterUpdate> counterUpdates) {
    long sizeBytes = reads.getSizeBytes();
    for (int index = 0; index < mutations.size(); index++) {
      sizeBytes += mutations.get(index).getSizeBytes();
    }
    for (int index = 0; index < counterUpdates.size(); index++) {
      sizeBytes += counterUpdates.get(index).getSizeBytes();
    }
    return sizeBytes;
  }
}
