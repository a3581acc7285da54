package io.sealstore.transaction.store;

import io.sealstore.Key;
import io.sealstore.protocol.KeyHashes;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.Verdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks, a page at a time, that no record of a read set has changed since a snapshot. It needs
 * only the newest version of each record, so its cost follows the size of the reads and not the
 * number of writes since. A version never decreases, so a success holds for the time of the first
 * page.
 */
public final class ReadSetCheck {
  private static final Outcome UNCHANGED = new Outcome(Verdict.COMMITTED, 0, 0);
  private static final int LOOKUP_STEP_COUNT = 16;

  private final long snapshot;
  private final ReadSet reads;
  private final boolean tracksExpiry;
  private final FirstExpiringRecord firstExpiring = new FirstExpiringRecord();
  private int keyIndex;
  private int rangeIndex;

  /** The first unchecked sort key of the current range, or null at its start. */
  private byte @Nullable [] resumeSortKey;

  private @Nullable Outcome outcome;

  public ReadSetCheck(long snapshot, ReadSet reads) {
    this(snapshot, reads, /* tracksExpiry= */ false);
  }

  public ReadSetCheck(long snapshot, ReadSet reads, boolean tracksExpiry) {
    this.snapshot = snapshot;
    this.reads = reads;
    this.tracksExpiry = tracksExpiry;
  }

  /** With {@code tracksExpiry}, returns the checked live record that expires first, if any. */
  public @Nullable Key getFirstExpiringKey() {
    return firstExpiring.getKey();
  }

  /**
   * Continues for {@link ReadCost#PAGE_STEP_COUNT} steps. The snapshot must be readable, because a
   * purged tombstone would hide a delete.
   *
   * @return {@code COMMITTED} if nothing has changed, a {@code CONFLICT}, or null if unfinished
   */
  public @Nullable Outcome checkNextPage(RecordStore store) {
    store.prepareRead(snapshot);
    ReadCost cost = store.getReadCost();
    long endStepCount = cost.getStepCount() + ReadCost.PAGE_STEP_COUNT;
    while (outcome == null && cost.getStepCount() < endStepCount) {
      cost.addSteps(LOOKUP_STEP_COUNT);
      if (keyIndex < reads.keyHashes().length) {
        long hash = reads.keyHashes()[keyIndex++];
        checkVersion(store.getIndex().findVersionAbove(hash, snapshot), hash);
        trackKey(store.getIndex(), hash);
      } else if (rangeIndex < reads.ranges().size()) {
        checkRange(store, reads.ranges().get(rangeIndex), endStepCount);
        rangeIndex += resumeSortKey == null ? 1 : 0;
      } else {
        outcome = UNCHANGED;
      }
    }
    return outcome;
  }

  private void checkRange(RecordStore store, RangeRead read, long endStepCount) {
    RecordIndex index = store.getIndex();
    byte[] fromSortKey = resumeSortKey != null ? resumeSortKey : read.range().from();
    resumeSortKey = null;
    if (fromSortKey.length == 0) {
      long hash = KeyHashes.hashKey(read.partitionHash(), KeySlice.NO_BYTES, 0, 0);
      checkVersion(index.findVersionAbove(hash, snapshot), read.partitionHash());
      trackKey(index, hash);
    }
    List<Key> partitions = index.listPartitions(read.partitionHash());
    if (partitions.size() > 1) {
      outcome = new Outcome(Verdict.SNAPSHOT_TOO_OLD, 0, 0); // A hash collision may abort (rule 8).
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
                checkVersion(Records.getVersion(record), read.partitionHash());
                trackRecord(record);
                return outcome == null;
              });
    }
  }

  private void trackKey(RecordIndex index, long hash) {
    Key key = tracksExpiry ? index.findKey(hash) : null;
    long record = key == null ? NativeMemory.NULL : index.findRecord(new KeySlice().wrapKey(key));
    if (record != NativeMemory.NULL) {
      trackRecord(record);
    }
  }

  private void trackRecord(long record) {
    if (tracksExpiry) {
      firstExpiring.trackRecord(record);
    }
  }

  private void checkVersion(long version, long causeHash) {
    if (version > snapshot) {
      outcome = new Outcome(Verdict.CONFLICT, version, causeHash);
    }
  }
}
