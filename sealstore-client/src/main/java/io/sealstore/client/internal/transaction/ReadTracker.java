package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.Validity;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one attempt has read. It keeps whole keys so that a conflict can name one. */
final class ReadTracker {
  private record ScannedRange(Key partition, SortKeyRange range) {}

  private List<Key> keys = List.of();
  private @Nullable List<ScannedRange> ranges;

  private long earliestExpiryMillis = Validity.NEVER;
  private @Nullable Key firstExpiringKey;

  /** As {@link #earliestExpiryMillis}, without the records that the attempt's turn has pinned. */
  private long validUntilMillis = Validity.NEVER;

  private long earliestUntrackedExpiryMillis = Validity.NEVER;
  private long logTimeMillis;
  private long reservationId;
  private boolean hasUnpurgedRecord;

  void setReservationId(long newReservationId) {
    reservationId = newReservationId;
  }

  @Nullable Key getFirstExpiringKey() {
    return firstExpiringKey;
  }

  boolean hasUnpurgedRecord() {
    return hasUnpurgedRecord;
  }

  /**
   * Returns whether an untracked read may have returned an overdue record. A gateway's time without
   * a barrier, {@code passedMillis}, is up to 1 s old, and 0 while it does not reach the log.
   */
  boolean mayHaveOverdueUntrackedRead(long passedMillis) {
    return earliestUntrackedExpiryMillis != Validity.NEVER
        && (passedMillis == 0 || earliestUntrackedExpiryMillis <= passedMillis);
  }

  void addReply(ReadTime time) {
    logTimeMillis = time.logTimeMillis();
    hasUnpurgedRecord |= time.hasUnpurgedRecord();
  }

  /**
   * Notes a record that a reply with {@code time} has returned. A gateway of an earlier version
   * lets an overdue one through on full disks, and nothing may commit on that, even if its read is
   * not tracked.
   */
  void addExpiry(Key key, long expiryMillis, ReadTime time, boolean isTracked) {
    if (expiryMillis != Mutation.NO_EXPIRY && !isTracked) {
      earliestUntrackedExpiryMillis = Math.min(earliestUntrackedExpiryMillis, expiryMillis);
    }
    if (expiryMillis != Mutation.NO_EXPIRY && (isTracked || time.isOverdue(expiryMillis))) {
      if (expiryMillis < earliestExpiryMillis) {
        earliestExpiryMillis = expiryMillis;
        firstExpiringKey = key;
      }
      // The reply's bound covers every record that is not pinned.
      if (expiryMillis >= time.validUntilMillis()) {
        validUntilMillis = Math.min(validUntilMillis, expiryMillis);
      }
    }
  }

  void addKey(Key key) {
    addKeys(List.of(key));
  }

  /** Takes ownership of {@code newKeys}, unless that is immutable. */
  void addKeys(List<Key> newKeys) {
    keys = AppendLists.appendAll(keys, newKeys);
  }

  List<Key> copyKeys() {
    return List.copyOf(keys);
  }

  void addRange(Key partition, SortKeyRange range) {
    if (ranges == null) {
      ranges = new ArrayList<>();
    }
    ranges.add(new ScannedRange(partition, range));
  }

  /** Forgets every read but that of {@code key}. */
  void retainKey(Key key) {
    keys = keys.contains(key) ? List.of(key) : List.of();
    ranges = null;
  }

  /** Returns a result of {@link #findKey} as the caller names it, or null for an internal key. */
  static @Nullable Key toCallerKey(@Nullable Key key) {
    if (key == null || Key.isInSystemTable(key.getEncoded(), 0)) {
      return null;
    }
    return key.isCounter() ? key.toCounterName() : key;
  }

  /** Returns whether every read is of a key that the sealed {@code writes} has written. */
  boolean isCoveredBy(WriteBuffer writes) {
    return ranges == null && !writes.getMutations().isEmpty() && writes.containsAll(keys);
  }

  /** Returns whether {@link #createReadSet} would succeed and its result fits a request. */
  boolean isWithinLimit() {
    return countReads() <= Limits.MAX_TRANSACTION_KEYS
        && (ranges == null || createReadSet().getSizeBytes() <= Limits.MAX_TRANSACTION_BYTES);
  }

  /** Throws {@link IllegalArgumentException} if there are too many reads. */
  ReadSet createReadSet() {
    if (earliestExpiryMillis == Validity.NEVER) {
      return collectReads();
    }
    return new ReadTime(0, logTimeMillis, earliestExpiryMillis, validUntilMillis, hasUnpurgedRecord)
        .bindReads(collectReads(), reservationId);
  }

  private ReadSet collectReads() {
    if (countReads() == 0) {
      return ReadSet.EMPTY;
    }
    if (countReads() > Limits.MAX_TRANSACTION_KEYS) {
      // The read of the idempotency key is not the caller's.
      long internalCount = keys.stream().filter(key -> toCallerKey(key) == null).limit(1).count();
      Limits.checkLimit("readCount", countReads() - internalCount, Limits.MAX_TRANSACTION_KEYS);
    }
    long[] keyHashes = new long[keys.size()];
    for (int index = 0; index < keyHashes.length; index++) {
      keyHashes[index] = keys.get(index).getHash();
    }
    if (ranges == null) {
      return new ReadSet(keyHashes, List.of());
    }
    List<RangeRead> rangeReads = new ArrayList<>(ranges.size());
    for (ScannedRange scanned : ranges) {
      rangeReads.add(new RangeRead(scanned.partition().getPartitionHash(), scanned.range()));
    }
    return new ReadSet(keyHashes, rangeReads);
  }

  /** Returns the key or the scanned partition with {@code causeHash}. */
  @Nullable Key findKey(long causeHash) {
    for (Key key : keys) {
      if (key.getHash() == causeHash) {
        return key;
      }
    }
    if (ranges != null) {
      for (ScannedRange scanned : ranges) {
        if (scanned.partition().getPartitionHash() == causeHash) {
          return scanned.partition();
        }
      }
    }
    return null;
  }

  /** Repeated keys are harmless, so they are removed only if they would exceed the limit. */
  private int countReads() {
    int rangeCount = ranges == null ? 0 : ranges.size();
    if (keys.size() + rangeCount > Limits.MAX_TRANSACTION_KEYS) {
      keys = new ArrayList<>(new LinkedHashSet<>(keys));
    }
    return keys.size() + rangeCount;
  }
}
