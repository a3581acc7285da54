package io.sealstore.transaction.store;

import static io.sealstore.transaction.store.NativeMemory.NULL;

import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.Mismatch;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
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
  private final long pinId;
  private @Nullable SnapshotView view;
  private int conditionIndex;
  private long firstExpiringHash;
  private int remainingValueBytes = Mismatch.MAX_VALUE_BYTES;

  /** The first unchecked sort key of the current range, or null at its start. */
  private byte @Nullable [] resumeSortKey;

  /** {@code pinId} is as in {@link RecordStore#openView}. */
  public ConditionCheck(List<Condition> conditions, long pinId) {
    this.conditions = conditions;
    this.pinId = pinId;
  }

  public long getSnapshot() {
    return view == null ? NO_SNAPSHOT : view.getSnapshot();
  }

  /** Returns the first condition that is not yet decided. */
  public int getConditionIndex() {
    return conditionIndex;
  }

  /** Describes the records that have been compared so far. */
  public ReadTime getReadTime() {
    return getView().getReadTime().withFirstExpiringHash(firstExpiringHash);
  }

  /**
   * Continues for about {@code stepCount} steps. Every call has the same, readable {@code
   * readSnapshot}.
   *
   * @return the mismatches, or null if conditions remain
   */
  public @Nullable List<Mismatch> compareConditions(
      RecordStore store, long readSnapshot, int stepCount) {
    return compareConditions(store, readSnapshot, stepCount, conditions.size());
  }

  /** As {@link #compareConditions(RecordStore, long, int)}, but stops before {@code endIndex}. */
  public @Nullable List<Mismatch> compareConditions(
      RecordStore store, long readSnapshot, int stepCount, int endIndex) {
    if (view == null) {
      view = store.openView(readSnapshot, pinId);
    } else if (view.getSnapshot() != readSnapshot) {
      throw new IllegalArgumentException(
          "readSnapshot=" + readSnapshot + " differs from snapshot=" + view.getSnapshot());
    }
    store.prepareRead(readSnapshot);
    ReadCost cost = store.getReadCost();
    long endStepCount = cost.getStepCount() + stepCount;
    while (conditionIndex < endIndex && cost.getStepCount() < endStepCount) {
      Condition condition = conditions.get(conditionIndex);
      long earliestExpiryMillis = view.getEarliestExpiryMillis();
      if (condition.isOnRange()) {
        compareRange(store, condition, endStepCount);
      } else {
        compareKey(store, condition);
      }
      if (getView().getEarliestExpiryMillis() < earliestExpiryMillis) {
        firstExpiringHash = condition.getCauseHash();
      }
      conditionIndex += resumeSortKey == null ? 1 : 0;
    }
    return conditionIndex < conditions.size() ? null : mismatches;
  }

  private SnapshotView getView() {
    return Objects.requireNonNull(view);
  }

  private void compareKey(RecordStore store, Condition condition) {
    KeySlice key = store.wrapReadKey(condition.key());
    long record = getView().findRecord(key);
    long version = getView().findLastWrite(record, key);
    if (!getView().observeWrite(version, key)) {
      compareAbsentKey(store, condition, record, key);
      return;
    }
    if (isMatch(condition, version, store.getReadCost())) {
      return;
    }
    boolean hasValue = Records.getValueSize(version) <= remainingValueBytes;
    byte[] value = hasValue ? RecordChecksums.copyValue(version) : KeySlice.NO_BYTES;
    remainingValueBytes -= value.length;
    store.getReadCost().addSteps(value.length / COPIED_BYTES_PER_STEP);
    var actual =
        new VersionedValue(Records.getVersion(version), value, Records.getExpiryMillis(version));
    mismatches.add(new Mismatch(conditionIndex, actual, hasValue));
  }

  private void compareAbsentKey(RecordStore store, Condition condition, long record, KeySlice key) {
    boolean needsHistory =
        condition.kind() == Condition.Kind.ABSENT_SINCE
            || condition.kind() == Condition.Kind.UNCHANGED_KEY;
    if (needsHistory && condition.version() < store.getHorizon()) {
      mismatches.add(new Mismatch(conditionIndex, VersionedValue.OMITTED, false));
      return;
    }
    boolean isMatch =
        needsHistory
            ? getView().findChange(record, key, condition.version()) == NULL
            : condition.kind() == Condition.Kind.VERSION && condition.version() == 0;
    if (!isMatch) {
      mismatches.add(new Mismatch(conditionIndex, VersionedValue.ABSENT, false));
    }
  }

  /** {@code version} is a present record. */
  private static boolean isMatch(Condition condition, long version, ReadCost cost) {
    return switch (condition.kind()) {
      case VERSION -> Records.getVersion(version) == condition.version();
      case UNCHANGED_KEY -> Records.getVersion(version) <= condition.version();
      case VALUE, PREFIX -> matchesValue(condition, version, cost);
      default -> false;
    };
  }

  private static boolean matchesValue(Condition condition, long version, ReadCost cost) {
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
        condition.kind() == Condition.Kind.UNCHANGED_RANGE ? condition.version() : getSnapshot();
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
    if ((firstRecord != NULL && !compareRangeRecord(condition, firstRecord)) || root == NULL) {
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
              return compareRangeRecord(condition, record);
            });
  }

  /** Returns whether {@code record} satisfies {@code condition}, and otherwise adds a mismatch. */
  private boolean compareRangeRecord(Condition condition, long record) {
    long write = findViolation(condition, record, new KeySlice().wrapRecord(record));
    if (write != NULL) {
      long expiryMillis =
          Records.isTombstone(write) ? Mutation.NO_EXPIRY : Records.getExpiryMillis(write);
      var version = new VersionedValue(Records.getVersion(write), KeySlice.NO_BYTES, expiryMillis);
      mismatches.add(new Mismatch(conditionIndex, version, false));
    }
    return write == NULL;
  }

  private long findViolation(Condition condition, long record, KeySlice key) {
    if (condition.kind() == Condition.Kind.UNCHANGED_RANGE) {
      return getView().findChange(record, key, condition.version());
    }
    long write = getView().findLastWrite(record, key);
    return getView().observeWrite(write, key) ? write : NULL;
  }
}
