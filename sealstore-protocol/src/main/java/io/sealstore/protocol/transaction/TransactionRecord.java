package io.sealstore.protocol.transaction;

import io.sealstore.Key;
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
  /** The most keys of one purge. */
  public static final int MAX_PURGE_KEY_COUNT = Limits.MAX_RECORD_KEYS;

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

  /** Returns the removal of the records of {@code keys}, which are absent at {@code snapshot}. */
  public static TransactionRecord ofPurge(TransactionId id, long snapshot, List<Key> keys) {
    var reads = new ReadSet(keys.stream().mapToLong(Key::getHash).toArray(), List.of());
    return new TransactionRecord(
        id, snapshot, snapshot, reads, keys.stream().map(Mutation::ofExpiry).toList(), List.of());
  }

  /** Returns the start of a {@link Pin}. Any other record that has {@code pinId} ends it. */
  public static TransactionRecord ofPin(
      TransactionId id, long originPosition, long pinId, ReadSet claimedReads) {
    ReadSet reads = claimedReads.withValidity(Validity.UNLIMITED).withPinId(pinId);
    return new TransactionRecord(id, originPosition, originPosition, reads, List.of(), List.of());
  }

  public TransactionRecord withReads(ReadSet newReads) {
    return new TransactionRecord(id, originPosition, snapshot, newReads, mutations, counterUpdates);
  }

  /** Returns this record with another snapshot and the same origin position. */
  public TransactionRecord withSnapshot(long newSnapshot) {
    return new TransactionRecord(id, originPosition, newSnapshot, reads, mutations, counterUpdates);
  }

  public int getWriteCount() {
    return mutations.size() + counterUpdates.size();
  }

  public boolean isCancellation() {
    return getWriteCount() == 0 && !isPin();
  }

  public boolean isPin() {
    return getWriteCount() == 0 && reads.validity().pinId() != Validity.NO_PIN && !reads.isEmpty();
  }

  public boolean isPurge() {
    for (int index = 0; index < mutations.size(); index++) {
      if (mutations.get(index).kind() == Mutation.Kind.EXPIRE) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the reads or a deadline limit the log time of the commit. */
  public boolean dependsOnTime() {
    return reads.validity().isLimited();
  }

  /** Returns whether an expiry time counts from the stamp of the record's batch. */
  public boolean hasTimeToLive() {
    for (int index = 0; index < mutations.size(); index++) {
      if (mutations.get(index).kind() == Mutation.Kind.PUT_WITH_TIME_TO_LIVE) {
        return true;
      }
    }
    return false;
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
