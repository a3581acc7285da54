package io.sealstore.transaction.reservation;

import io.sealstore.Key;
import io.sealstore.protocol.KeyHashes;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.SortKeyLists;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.transaction.format.ConflictSection;
import io.sealstore.transaction.format.RecordView;
import io.sealstore.transaction.reservation.Reservation.Access;
import org.jspecify.annotations.Nullable;

/** The keys and ranges of the granted reservations, against which the filter checks writes. */
final class HeldReads {
  private final AccessIndex index = new AccessIndex();
  private int rangeCount;

  boolean isEmpty() {
    return index.isEmpty();
  }

  void addHolder(Reservation holder) {
    index.addAccesses(holder.reads);
    rangeCount += holder.claim.reads().ranges().size();
  }

  void removeHolder(Reservation holder) {
    index.removeAccesses(holder.reads);
    rangeCount -= holder.claim.reads().ranges().size();
  }

  /** Returns the last holder before {@code waiter} that has read what it writes. */
  @Nullable Reservation findLastHolder(Reservation waiter) {
    return index.findLastOverlap(waiter.writes, /* latest= */ null);
  }

  /**
   * Returns a refusal if {@code record} writes what a holder below {@code rank} has read. Its cause
   * is the hash of that read's key or partition.
   */
  @Nullable Outcome findRefusal(ConflictSection section, RecordView record, long rank) {
    byte[] bytes = section.getBytes();
    for (int write = record.getWriteStart(); write < record.getWriteEnd(); write++) {
      long hash = section.getHashes()[write];
      if (isKeyHeld(hash, rank)) {
        return Outcome.ofReservedKey(hash);
      }
      // The partition hash is right for an empty sort key. The lists hold the other keys.
      if (rangeCount > 0
          && isSortKeyHeld(KeyHashes.recoverPartitionHash(hash), bytes, 0, 0, rank)) {
        return Outcome.ofReservedKey(KeyHashes.recoverPartitionHash(hash));
      }
    }
    for (int list = record.getListStart(); rangeCount > 0 && list < record.getListEnd(); list++) {
      int listOffset = section.getListOffset(list);
      if (isAnySortKeyHeld(bytes, listOffset, rank)) {
        return Outcome.ofReservedKey(SortKeyLists.getPartitionHash(bytes, listOffset));
      }
    }
    for (CounterUpdate update : record.getCounterUpdates()) {
      Key key = update.key();
      if (isKeyHeld(key.getHash(), rank)) {
        return Outcome.ofReservedKey(key.getHash());
      }
      if (isSortKeyHeld(
          key.getPartitionHash(),
          key.getEncoded(),
          key.getSortKeyOffset(),
          key.getSortKeySize(),
          rank)) {
        return Outcome.ofReservedKey(key.getPartitionHash());
      }
    }
    return null;
  }

  private boolean isKeyHeld(long hash, long rank) {
    return index.hasAccessBelow(hash, rank);
  }

  private boolean isAnySortKeyHeld(byte[] bytes, int listOffset, long rank) {
    long partitionHash = SortKeyLists.getPartitionHash(bytes, listOffset);
    if (!isKeyHeld(partitionHash, rank)) {
      return false;
    }
    int listEnd = SortKeyLists.getEndOffset(bytes, listOffset);
    for (int offset = listOffset + SortKeyLists.FIRST_KEY_OFFSET;
        offset + Short.BYTES <= listEnd; ) {
      int start = offset + Short.BYTES;
      // The decoder checks only the size of a list.
      offset = Math.min(SortKeyLists.getEndOffset(bytes, offset), listEnd);
      if (isSortKeyHeld(partitionHash, bytes, start, offset - start, rank)) {
        return true;
      }
    }
    return false;
  }

  private boolean isSortKeyHeld(long partitionHash, byte[] bytes, int offset, int size, long rank) {
    for (Access read : index.getAccesses(partitionHash)) {
      SortKeyRange range = read.range();
      if (read.owner().rank < rank && range != null && range.contains(bytes, offset, size)) {
        return true;
      }
    }
    return false;
  }
}
