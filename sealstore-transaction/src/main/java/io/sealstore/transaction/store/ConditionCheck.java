package io.sealstore.transaction.store;

import static io.sealstore.transaction.store.NativeMemory.NULL;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.Mismatch;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares conditions with the records at one snapshot, in as many calls as their cost requires.
 */
public final class ConditionCheck {
  /** The snapshot before the first call of {@link #compareConditions}. */
  public static final long NO_SNAPSHOT = -1;

  private static final int COMPARED_BYTES_PER_STEP = 256;
  private static final int COPIED_BYTES_PER_STEP = 64;
  private static final int RANGE_STEP_COUNT = 16;

  private final List<Condition> conditions;
  private final List<Mismatch> mismatches = new ArrayList<>();
  private final FirstExpiringRecord firstExpiring = new FirstExpiringRecord();
  private long snapshot = NO_SNAPSHOT;
  private int conditionIndex;
  private int remainingValueBytes = Mismatch.MAX_VALUE_BYTES;

  /** The first unchecked sort key of the current range, or null at its start. */
  private byte @Nullable [] resumeSortKey;

  public ConditionCheck(List<Condition> conditions) {
    this.conditions = conditions;
  }

  public long getSnapshot() {
    return snapshot;
  }

  /** Returns the live record that expires first among those compared in ranges, if any. */
  public @Nullable Key getFirstExpiringKey() {
    return firstExpiring.getKey();
  }

  /**
   * After the last call of {@link #compareConditions}, allows another comparison at any snapshot.
   */
  public void resetProgress() {
    mismatches.clear();
    firstExpiring.clearRecord();
    snapshot = NO_SNAPSHOT;
    conditionIndex = 0;
    remainingValueBytes = Mismatch.MAX_VALUE_BYTES;
  }

  /**
   * Continues for about {@code stepCount} steps. Every call has the same, readable {@code
   * readSnapshot}.
   *
   * @return the mismatches, or null if conditions remain
   */
  public @Nullable List<Mismatch> compareConditions(
      RecordStore store, long readSnapshot, int stepCount) {
    if (snapshot != NO_SNAPSHOT && snapshot != readSnapshot) {
      throw new IllegalArgumentException(
          "readSnapshot=" + readSnapshot + " differs from snapshot=" + snapshot);
    }
    snapshot = readSnapshot;
    store.prepareRead(snapshot);
    ReadCost cost = store.getReadCost();
    long endStepCount = cost.getStepCount() + stepCount;
    while (conditionIndex < conditions.size() && cost.getStepCount() < endStepCount) {
      Condition condition = conditions.get(conditionIndex);
      if (condition.isOnRange()) {
        compareRange(store, condition, endStepCount);
      } else {
        compareRecord(store, condition);
      }
      conditionIndex += resumeSortKey == null ? 1 : 0;
    }
    return conditionIndex < conditions.size() ? null : mismatches;
  }

  private void compareRecord(RecordStore store, Condition condition) {
    long version = store.findVersion(condition.key(), snapshot);
    if ((condition.kind() == Condition.Kind.ABSENT_SINCE
            || condition.kind() == Condition.Kind.UNCHANGED_KEY)
        && version == NULL) {
      compareTombstone(store, condition);
      return;
    }
    if (isMatch(condition, version, store.getReadCost())) {
      return;
    }
    if (version == NULL) {
      mismatches.add(new Mismatch(conditionIndex, VersionedValue.ABSENT, false));
      return;
    }
    boolean hasValue = Records.getValueSize(version) <= remainingValueBytes;
    byte[] value = hasValue ? RecordChecksums.copyValue(version) : KeySlice.NO_BYTES;
    remainingValueBytes -= value.length;
    store.getReadCost().addSteps(value.length / COPIED_BYTES_PER_STEP);
    var record =
        new VersionedValue(Records.getVersion(version), value, Records.getExpiryMillis(version));
    mismatches.add(new Mismatch(conditionIndex, record, hasValue));
  }

  private void compareTombstone(RecordStore store, Condition condition) {
    long tombstone = store.findLastWrite(condition.key(), snapshot);
    if (tombstone != NULL && Records.getVersion(tombstone) > condition.version()) {
      mismatches.add(new Mismatch(conditionIndex, VersionedValue.ABSENT, false));
    } else if (condition.version() < store.getHorizon()) {
      mismatches.add(new Mismatch(conditionIndex, VersionedValue.OMITTED, false));
    }
  }

  private static boolean isMatch(Condition condition, long version, ReadCost cost) {
    if (condition.kind() == Condition.Kind.VERSION) {
      return condition.version() == (version == NULL ? 0 : Records.getVersion(version));
    }
    if (version == NULL || condition.kind() == Condition.Kind.ABSENT_SINCE) {
      return false;
    }
    if (condition.kind() == Condition.Kind.UNCHANGED_KEY) {
      return Records.getVersion(version) <= condition.version();
    }
    byte[] expected = condition.value();
    byte[] value = RecordChecksums.copyValue(version);
    int sizeBytes = value.length;
    cost.addSteps(sizeBytes / COMPARED_BYTES_PER_STEP);
    return (condition.kind() == Condition.Kind.PREFIX
            ? sizeBytes >= expected.length
            : sizeBytes == expected.length)
        && Arrays.equals(expected, 0, expected.length, value, 0, expected.length);
  }

  private void compareRange(RecordStore store, Condition condition, long endStepCount) {
    ReadCost cost = store.getReadCost();
    cost.addSteps(RANGE_STEP_COUNT);
    byte[] fromSortKey = resumeSortKey != null ? resumeSortKey : condition.range().from();
    resumeSortKey = null;
    // Deletes up to this position are irrelevant. Later ones must still have their tombstones.
    long deletePosition =
        condition.kind() == Condition.Kind.UNCHANGED_RANGE ? condition.version() : snapshot;
    if (deletePosition < store.getHorizon()) {
      mismatches.add(new Mismatch(conditionIndex, VersionedValue.OMITTED, false));
      return;
    }
    RecordIndex index = store.getIndex();
    KeySlice from = KeySlice.ofBound(condition.key(), fromSortKey);
    KeySlice to = KeySlice.ofBound(condition.key(), condition.range().to());
    // The record without a sort key precedes all others and is not in the tree.
    long firstRecord = from.hasSortKey() ? NULL : index.findRecordForRead(from);
    long root = index.findRoot(from);
    if ((firstRecord != NULL && !compareRangeRecord(store, condition, firstRecord))
        || root == NULL) {
      return;
    }
    index
        .getOrderedIndex()
        .visitRecords(
            root,
            from,
            /* isReverse= */ false,
            deletePosition,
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
              return compareRangeRecord(store, condition, record);
            });
  }

  /**
   * Adds a mismatch if {@code record} is the first that violates {@code condition}, and returns
   * whether to continue.
   */
  private boolean compareRangeRecord(RecordStore store, Condition condition, long record) {
    KeySlice key = new KeySlice().wrapRecord(record);
    long write = store.getUndoLog().findLastWrite(record, key, snapshot);
    firstExpiring.trackRecord(record);
    boolean isMatch =
        write == NULL
            || (condition.kind() == Condition.Kind.EMPTY_RANGE
                ? Records.isTombstone(write)
                : Records.getVersion(write) <= condition.version());
    if (isMatch) {
      return true;
    }
    long expiryMillis =
        Records.isTombstone(write) ? Mutation.NO_EXPIRY : Records.getExpiryMillis(write);
    if (mismatches.isEmpty() || mismatches.getLast().index() != conditionIndex) {
      var version = new VersionedValue(Records.getVersion(write), KeySlice.NO_BYTES, expiryMillis);
      mismatches.add(new Mismatch(conditionIndex, version, false));
    }
    // If this record has expired, the gateway compares once more, and must meet no overdue one.
    return condition.kind() == Condition.Kind.EMPTY_RANGE
        && expiryMillis != Mutation.NO_EXPIRY
        && Records.getVersion(record) > snapshot;
  }
}
