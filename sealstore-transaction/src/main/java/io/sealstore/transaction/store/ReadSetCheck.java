package io.sealstore.transaction.store;

import io.sealstore.Key;
import io.sealstore.protocol.KeyHashes;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.protocol.transaction.Verdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks, a page at a time, that no record of a read set has been written or has expired since a
 * snapshot. Its cost follows the size of the reads and not the number of writes since. A change is
 * never undone, so a success holds for the snapshot of the first page.
 */
public final class ReadSetCheck {
  private static final Outcome UNCHANGED = new Outcome(Verdict.COMMITTED, 0, 0);
  private static final Outcome UNDECIDED = new Outcome(Verdict.SNAPSHOT_TOO_OLD, 0, 0);
  private static final int LOOKUP_STEP_COUNT = 16;

  private final long snapshot;
  private final ReadSet reads;
  private final LongList candidates = new LongList();
  private int keyIndex;
  private int rangeIndex;

  /** The first unchecked sort key of the current range, or null at its start. */
  private byte @Nullable [] resumeSortKey;

  private @Nullable Outcome outcome;

  public ReadSetCheck(long snapshot, ReadSet reads) {
    this.snapshot = snapshot;
    this.reads = reads;
  }

  /**
   * Continues for {@link ReadCost#PAGE_STEP_COUNT} steps. The snapshot must be readable, because a
   * freed tombstone would hide a delete.
   *
   * @param appliedSnapshot includes every write of {@code store}
   * @return {@code COMMITTED} if nothing has changed, a {@code CONFLICT}, or null if unfinished
   */
  public @Nullable Outcome checkNextPage(RecordStore store, long appliedSnapshot) {
    store.prepareRead(snapshot);
    if (store.getLogTime().mayHaveExpired(snapshot, reads.getValidUntilMillis())) {
      return Outcome.ofExpiry(appliedSnapshot);
    }
    SnapshotView view = store.openView(appliedSnapshot, Validity.NO_PIN);
    ReadCost cost = store.getReadCost();
    long endStepCount = cost.getStepCount() + ReadCost.PAGE_STEP_COUNT;
    while (outcome == null && cost.getStepCount() < endStepCount) {
      cost.addSteps(LOOKUP_STEP_COUNT);
      if (keyIndex < reads.keyHashes().length) {
        long hash = reads.keyHashes()[keyIndex++];
        checkKey(store.getIndex(), view, hash, hash);
        checkEvictedInserts(store, hash);
      } else if (rangeIndex < reads.ranges().size()) {
        checkRange(store, view, reads.ranges().get(rangeIndex), endStepCount);
        checkEvictedInserts(store, reads.ranges().get(rangeIndex).partitionHash());
        rangeIndex += resumeSortKey == null ? 1 : 0;
      } else {
        outcome = UNCHANGED;
      }
    }
    return outcome;
  }

  private void checkEvictedInserts(RecordStore store, long hash) {
    if (outcome == null && store.getUndoLog().evictedInserts.mayHaveInsertAfter(hash, snapshot)) {
      outcome = UNDECIDED;
    }
  }

  private void checkRange(RecordStore store, SnapshotView view, RangeRead read, long endStepCount) {
    RecordIndex index = store.getIndex();
    byte[] fromSortKey = resumeSortKey != null ? resumeSortKey : read.range().from();
    resumeSortKey = null;
    if (fromSortKey.length == 0) {
      long hash = KeyHashes.hashKey(read.partitionHash(), KeySlice.NO_BYTES, 0, 0);
      checkKey(index, view, hash, read.partitionHash());
    }
    List<Key> partitions = index.listPartitions(read.partitionHash());
    if (partitions.size() > 1) {
      outcome = UNDECIDED; // A hash collision may abort (rule 8).
    } else if (partitions.size() == 1) {
      KeySlice from = KeySlice.ofBound(partitions.getFirst(), fromSortKey);
      KeySlice to = KeySlice.ofBound(partitions.getFirst(), read.range().to());
      ReadCost cost = store.getReadCost();
      index
          .getOrderedIndex()
          .visitRecords(
              index.findRoot(from),
              from,
              /* isReverse= */ false,
              snapshot,
              record -> {
                RecordChecksums.verifyHeader(record);
                if (to.hasSortKey() && to.compareSortKey(record) <= 0) {
                  return false;
                }
                if (from.compareSortKey(record) > 0) {
                  return true;
                }
                if (cost.getStepCount() >= endStepCount) {
                  resumeSortKey = Records.copySortKey(record);
                  return false;
                }
                cost.addSteps(1);
                if (Records.mayHaveChanged(record, snapshot)) {
                  checkRecord(view, record, read.partitionHash());
                }
                return outcome == null;
              });
    }
  }

  private void checkKey(RecordIndex index, SnapshotView view, long keyHash, long causeHash) {
    candidates.size = 0;
    index.collectChangeCandidates(keyHash, snapshot, candidates);
    for (int candidateIndex = 0; candidateIndex < candidates.size; candidateIndex++) {
      checkRecord(view, candidates.values[candidateIndex], causeHash);
    }
  }

  private void checkRecord(SnapshotView view, long record, long causeHash) {
    long change = view.findChange(record, new KeySlice().wrapRecord(record), snapshot);
    if (change != NativeMemory.NULL) {
      outcome =
          Records.getVersion(change) > snapshot
              ? new Outcome(Verdict.CONFLICT, Records.getVersion(change), causeHash)
              : Outcome.ofExpiry(view.getSnapshot());
    }
  }
}
