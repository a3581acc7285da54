package io.sealstore.simulator.oracle;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.VersionedValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every version of every record, in plain maps that evict nothing. An expiry is stored like a
 * delete at the position at which it happens, so no later change of the time can undo it.
 */
public final class StateModel {
  /** A present record that has an expiry time. */
  record ExpiringRecord(long expiryMillis, Key key) {}

  private enum Effect {
    /** A delete of an absent record. */
    NONE,
    /** A put that was absent at once and replaced nothing. It may count as a change. */
    EXPIRED_PUT,
    VISIBLE
  }

  /** A write or an expiry. A failed condition reports an expiry with the version of its put. */
  private record Change(long position, long version, Effect effect) {}

  private final TimeModel time = new TimeModel();
  private final NavigableSet<ExpiringRecord> expiringRecords =
      new TreeSet<>(
          Comparator.comparingLong(ExpiringRecord::expiryMillis)
              .thenComparing(ExpiringRecord::key));
  private final Map<Key, Long> unpurgedExpiryTimes = new HashMap<>();
  private final Map<Key, List<Change>> changesByKey = new HashMap<>();
  private final Map<Long, Long> lastExpiriesByKeyHash = new HashMap<>();
  private final Map<Long, Long> lastPurgesByKeyHash = new HashMap<>();
  private final Map<Key, NavigableMap<Long, VersionedValue>> versionsByKey = new HashMap<>();
  private final NavigableSet<Key> keys = new TreeSet<>();
  private final Map<Long, Long> lastWritesByKeyHash = new HashMap<>();
  private final NavigableSet<Long> changePositions = new TreeSet<>();

  public TimeModel getTime() {
    return time;
  }

  /** Returns the record after all commits through {@code position}. */
  public VersionedValue getValue(Key key, long position) {
    NavigableMap<Long, VersionedValue> versions = versionsByKey.get(key);
    Map.Entry<Long, VersionedValue> entry = versions == null ? null : versions.floorEntry(position);
    return entry == null ? VersionedValue.ABSENT : entry.getValue();
  }

  public long getCounter(Key counterKey, long position) {
    VersionedValue value = getValue(counterKey, position);
    return value.isPresent() ? ByteBuffer.wrap(value.value()).getLong() : 0;
  }

  /** Returns the selected keys that have a record at {@code position}, in ascending order. */
  public List<Key> listKeys(Predicate<Key> selector, long position) {
    List<Key> result = new ArrayList<>();
    for (Key key : keys) {
      if (selector.test(key) && getValue(key, position).isPresent()) {
        result.add(key);
      }
    }
    return result;
  }

  /** Returns whether any state from the one at {@code position} on passes {@code condition}. */
  public boolean hasStateSince(long position, Predicate<Long> condition) {
    return condition.test(position)
        || changePositions.tailSet(position, false).stream().anyMatch(condition);
  }

  /** Returns whether {@code condition} holds after all commits through {@code position}. */
  public boolean isSatisfied(Condition condition, long position) {
    VersionedValue stored = getValue(condition.key(), position);
    byte[] expected = condition.value();
    return switch (condition.kind()) {
      case VERSION -> stored.version() == condition.version();
      case ABSENT_SINCE ->
          !stored.isPresent() && selectChanges(condition, position).findAny().isEmpty();
      case VALUE -> stored.isPresent() && Arrays.equals(stored.value(), expected);
      case PREFIX ->
          stored.isPresent()
              && stored.value().length >= expected.length
              && Arrays.equals(Arrays.copyOf(stored.value(), expected.length), expected);
      case EMPTY_RANGE -> listViolations(condition, position).isEmpty();
      case UNCHANGED_RANGE -> !hasVisibleChange(condition, position);
      case UNCHANGED_KEY ->
          stored.version() == getValue(condition.key(), condition.version()).version();
    };
  }

  /** Returns the versions that a failure of a range condition at {@code position} may report. */
  public List<Long> listViolations(Condition condition, long position) {
    return condition.kind() == Condition.Kind.UNCHANGED_RANGE
        ? selectChanges(condition, position)
            .filter(change -> change.effect() != Effect.NONE)
            .map(Change::version)
            .toList()
        : selectKeys(condition)
            .map(key -> getValue(key, position))
            .filter(VersionedValue::isPresent)
            .map(VersionedValue::version)
            .toList();
  }

  private boolean hasVisibleChange(Condition condition, long position) {
    return selectChanges(condition, position).anyMatch(change -> change.effect() == Effect.VISIBLE);
  }

  private Stream<Change> selectChanges(Condition condition, long position) {
    return selectKeys(condition)
        .flatMap(key -> changesByKey.getOrDefault(key, List.of()).stream())
        .filter(change -> change.position() > condition.version() && change.position() <= position);
  }

  private Stream<Key> selectKeys(Condition condition) {
    return condition.isOnRange()
        ? keys.stream().filter(key -> containsKey(condition, key))
        : Stream.of(condition.key());
  }

  static boolean containsKey(Condition condition, Key key) {
    return condition.isOnRange()
        ? containsKey(new RangeRead(condition.key().getPartitionHash(), condition.range()), key)
        : condition.key().equals(key);
  }

  /** Records a put of {@code value}, or a delete if it is null. */
  void writeValue(Key key, byte @Nullable [] value, long expiryMillis, long position) {
    VersionedValue previous = getValue(key, position);
    expiringRecords.remove(new ExpiringRecord(previous.expiryMillis(), key));
    unpurgedExpiryTimes.remove(key);
    boolean isPresent = value != null;
    if (isPresent && expiryMillis != Mutation.NO_EXPIRY) {
      expiringRecords.add(new ExpiringRecord(expiryMillis, key));
      isPresent = expiryMillis > time.getMillis() || time.isPinned(key, expiryMillis);
    }
    keys.add(key);
    Effect hiddenEffect = value == null ? Effect.NONE : Effect.EXPIRED_PUT;
    storeChange(
        key,
        value == null ? VersionedValue.ABSENT : new VersionedValue(position, value, expiryMillis),
        new Change(
            position, position, isPresent || previous.isPresent() ? Effect.VISIBLE : hiddenEffect));
    lastWritesByKeyHash.put(key.getHash(), position);
  }

  /** Removes the records whose expiry time log time has reached, and returns their number. */
  int expireRecords(long position) {
    return expireRecords(position, time.getMillis());
  }

  /** Also removes the records of user tables that expire by {@code userMillis}. */
  int expireRecords(long position, long userMillis) {
    List<ExpiringRecord> expiredRecords =
        selectRecordsExpiringBy(userMillis)
            .filter(record ->
                record.expiryMillis() <= time.getMillis()
                    || !Key.isInSystemTable(record.key().getEncoded(), 0))
            .filter(record -> !time.isPinned(record.key(), record.expiryMillis()))
            .toList();
    expiredRecords.forEach(record -> expireRecord(record, position));
    return expiredRecords.size();
  }

  void expireRecord(ExpiringRecord record, long position) {
    Key key = record.key();
    expiringRecords.remove(record);
    unpurgedExpiryTimes.put(key, record.expiryMillis());
    long version = getValue(key, position).version();
    storeChange(
        key,
        VersionedValue.ABSENT,
        new Change(position, version, version < position ? Effect.VISIBLE : Effect.EXPIRED_PUT));
    lastExpiriesByKeyHash.put(key.getHash(), position);
  }

  private void storeChange(Key key, VersionedValue value, Change change) {
    versionsByKey.computeIfAbsent(key, _ -> new TreeMap<>()).put(change.position(), value);
    changesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(change);
    changePositions.add(change.position());
  }

  /** Returns false unless the record of {@code key} has expired and has not been purged before. */
  boolean purgeRecord(Key key, long position) {
    lastPurgesByKeyHash.put(key.getHash(), position);
    return unpurgedExpiryTimes.remove(key) != null;
  }

  /** Returns whether the record of {@code key} has expired, and the feed has yet to report it. */
  public boolean isUnpurged(Key key) {
    return unpurgedExpiryTimes.containsKey(key);
  }

  Stream<ExpiringRecord> selectRecordsExpiringBy(long timeMillis) {
    return expiringRecords.stream().takeWhile(record -> record.expiryMillis() <= timeMillis);
  }

  boolean hasUnpurgedRecordExpiredBy(long timeMillis) {
    return unpurgedExpiryTimes.values().stream().anyMatch(millis -> millis <= timeMillis);
  }

  void writeCounter(Key counterKey, long value, long position) {
    byte[] bytes = value == 0 ? null : ByteBuffer.allocate(Long.BYTES).putLong(value).array();
    writeValue(counterKey, bytes, Mutation.NO_EXPIRY, position);
  }

  /** Returns whether every record of {@code reads} has the same version at both positions. */
  boolean hasSameVersions(ReadSet reads, long firstPosition, long secondPosition) {
    for (Key key : keys) {
      if (containsKey(reads, key)
          && getValue(key, firstPosition).version() != getValue(key, secondPosition).version()) {
        return false;
      }
    }
    return true;
  }

  static boolean containsKey(ReadSet reads, Key key) {
    return Arrays.stream(reads.keyHashes()).anyMatch(hash -> hash == key.getHash())
        || reads.ranges().stream().anyMatch(read -> containsKey(read, key));
  }

  private static boolean containsKey(RangeRead read, Key key) {
    return key.getPartitionHash() == read.partitionHash()
        && read.range().contains(key.getEncoded(), key.getSortKeyOffset(), key.getSortKeySize());
  }

  boolean isWrittenAfter(ReadSet reads, long snapshot) {
    return hasEventAfter(lastWritesByKeyHash, reads, snapshot);
  }

  boolean isPurgedAfter(ReadSet reads, long snapshot) {
    return hasEventAfter(lastPurgesByKeyHash, reads, snapshot);
  }

  boolean isExpiredAfter(ReadSet reads, long snapshot) {
    return hasEventAfter(lastExpiriesByKeyHash, reads, snapshot);
  }

  private boolean hasEventAfter(Map<Long, Long> positionsByKeyHash, ReadSet reads, long snapshot) {
    LongPredicate isLater = hash -> positionsByKeyHash.getOrDefault(hash, 0L) > snapshot;
    return Arrays.stream(reads.keyHashes()).anyMatch(isLater)
        || (!positionsByKeyHash.isEmpty()
            && reads.ranges().stream()
                .anyMatch(read ->
                    keys.stream()
                        .anyMatch(key -> containsKey(read, key) && isLater.test(key.getHash()))));
  }
}
