package io.sealstore.checks.history;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** The versions of all records by position, and the reads and conditions that they allow. */
final class Model {
  private final History history;
  private final LogTimes logTimes;
  private final long finalPosition;

  Model(History history, LogTimes logTimes, long finalPosition) {
    this.history = history;
    this.logTimes = logTimes;
    this.finalPosition = finalPosition;
  }

  static final long OWN_VERSION = -2;

  static final class PartitionModel {
    final TreeMap<String, NavigableMap<Long, History.Row>> versions = new TreeMap<>();
    final TreeSet<Long> writePositions = new TreeSet<>();
  }

  final Map<History.Partition, PartitionModel> partitionModels = new HashMap<>();

  PartitionModel getPartition(History.Partition partition) {
    return partitionModels.computeIfAbsent(partition, _ -> new PartitionModel());
  }

  boolean isLastWrite(History.RecordKey key, long position) {
    return getPartition(key.partition()).versions.get(key.sortKey()).lastKey() == position;
  }

  History.Row findRow(History.RecordKey key, long position) {
    NavigableMap<Long, History.Row> versions =
        getPartition(key.partition()).versions.get(key.sortKey());
    var entry = versions == null ? null : versions.floorEntry(position);
    return entry == null || entry.getValue().value() == null
        ? new History.Row(key.sortKey(), null, 0, 0)
        : entry.getValue();
  }

  long findCounter(History.RecordKey key, long position) {
    String value = findRow(key.toCounter(), position).value();
    return value == null ? 0 : Long.parseLong(value);
  }

  void storeRow(History.RecordKey key, long position, String value, long expiryMillis) {
    PartitionModel partition = getPartition(key.partition());
    // A delete of an absent record gets version 0, because it need not fail an UnchangedRange.
    long version =
        value == null
                && logTimes.createWindow(position, position).mayBeAbsent(findRow(key, position))
            ? 0
            : position;
    partition
        .versions
        .computeIfAbsent(key.sortKey(), _ -> new TreeMap<>())
        .put(position, new History.Row(key.sortKey(), value, version, expiryMillis));
    partition.writePositions.add(position);
  }

  boolean overlapsGap(long from, long to) {
    return history.gaps.stream().anyMatch(gap -> from <= gap.through() && to > gap.after());
  }

  boolean isUnknownState(History.Partition partition, long from, long to) {
    return partition.table().equals("ttl") && overlapsGap(from, to);
  }

  Set<History.RecordKey> findViolatedBounds(History.Attempt attempt, long position) {
    Map<History.RecordKey, Long> sums = new HashMap<>();
    Set<History.RecordKey> keys = new HashSet<>();
    for (History.Addition addition : attempt.additions) {
      long sum =
          sums.getOrDefault(addition.key(), findCounter(addition.key(), position))
              + addition.delta();
      sums.put(addition.key(), sum);
      if (sum < addition.minimum() || sum > addition.maximum()) {
        keys.add(addition.key());
      }
    }
    return keys;
  }

  static String computePrefixEnd(String prefix) {
    String stem = prefix.replaceAll("\377+\\z", "");
    return stem.isEmpty()
        ? ""
        : stem.substring(0, stem.length() - 1) + (char) (stem.charAt(stem.length() - 1) + 1);
  }

  NavigableMap<String, NavigableMap<Long, History.Row>> selectRange(
      History.Partition partition, History.Range range) {
    String from = range.prefix() != null ? range.prefix() : range.from();
    String to = range.prefix() != null ? computePrefixEnd(range.prefix()) : range.to();
    var versions = getPartition(partition).versions;
    return to.isEmpty()
        ? versions.tailMap(from, true)
        : from.compareTo(to) >= 0 ? new TreeMap<>() : versions.subMap(from, true, to, false);
  }

  private History.Row computeRow(History.Read read, History.RecordKey key, long position) {
    if (read.kind() == History.ReadKind.COUNTER || read.kind() == History.ReadKind.COUNTER_SCAN) {
      long sum = findCounter(key, position);
      for (History.Addition addition : read.ownAdditions()) {
        if (addition.key().equals(key)) {
          sum += addition.delta();
        }
      }
      return new History.Row(key.sortKey(), sum == 0 ? null : "" + sum, -1, -1);
    }
    History.Write write = read.ownWrites().get(key);
    return write == null
        ? findRow(key, position)
        : new History.Row(
            key.sortKey(),
            write.value(),
            write.value() == null ? 0 : OWN_VERSION,
            write.timeToLiveMillis() > 0 ? -1 : write.expiryMillis());
  }

  /**
   * Includes expired records that await their purge. For a range without expiry, returns one row
   * more than the limit if there is one.
   */
  List<History.Row> computeRows(History.Read read, long position) {
    if (read.key() != null) {
      return List.of(computeRow(read, read.key(), position));
    }
    History.Range range = read.range();
    TreeMap<String, History.Row> rows =
        new TreeMap<>(
            range.isReverse()
                ? Comparator.<String>reverseOrder()
                : Comparator.<String>naturalOrder());
    Consumer<String> addRow =
        sortKey -> {
          History.Row row =
              computeRow(read, new History.RecordKey(range.partition(), sortKey), position);
          if (row.value() != null) {
            rows.put(sortKey, row);
          }
        };
    long maxCount = read.getPartition().hasExpiry() ? Integer.MAX_VALUE : range.limit();
    var stored = selectRange(read.getPartition(), range);
    for (String sortKey : range.isReverse() ? stored.descendingKeySet() : stored.keySet()) {
      if (rows.size() > maxCount) {
        break;
      }
      addRow.accept(sortKey);
    }
    for (History.RecordKey key : read.ownWrites().keySet()) {
      if (key.partition().equals(range.partition()) && range.contains(key.sortKey())) {
        addRow.accept(key.sortKey());
      }
    }
    for (History.Addition addition : read.ownAdditions()) {
      if (addition.key().partition().equals(range.partition())
          && range.contains(addition.key().sortKey())) {
        addRow.accept(addition.key().sortKey());
      }
    }
    return rows.values().stream().limit(maxCount + 1).toList();
  }

  private static boolean matchesRow(History.Row actual, History.Row expected) {
    return actual.sortKey().equals(expected.sortKey())
        && Objects.equals(actual.value(), expected.value())
        && (actual.version() == -1 || actual.version() == expected.version())
        && (actual.expiryMillis() == -1
            || expected.expiryMillis() < 0
            || actual.expiryMillis() == expected.expiryMillis());
  }

  /** Narrows window to the log times at which the read is right. */
  boolean matchesRead(History.Read read, long position, LogTimes.Window window) {
    History.Partition partition = read.getPartition();
    if (isUnknownState(partition, position, position)) {
      return true;
    }
    List<History.Row> expected = computeRows(read, position);
    if (read.key() != null) {
      return matchesRecord(partition, read.rows().getFirst(), expected.getFirst(), window);
    }
    int limit = read.range().limit();
    if (read.kind() == History.ReadKind.DELETE_RANGE) {
      long minCount = expected.stream().filter(row -> !window.mayBeAbsent(row)).count();
      long maxCount =
          expected.stream()
              .filter(row -> row.version() == OWN_VERSION || window.mayBePresent(partition, row))
              .count();
      return read.deletedCount() >= Math.min(minCount, limit)
          && read.deletedCount() <= Math.min(maxCount, limit)
          && (minCount <= limit || read.hasNext());
    }
    if (read.rows().size() > limit) {
      return false;
    }
    Iterator<History.Row> remaining = expected.iterator();
    for (History.Row actual : read.rows()) {
      History.Row row;
      do {
        if (!remaining.hasNext()) {
          return false;
        }
        row = remaining.next();
      } while (!row.sortKey().equals(actual.sortKey()) && window.requireAbsent(row));
      if (actual.value() == null || !matchesRecord(partition, actual, row, window)) {
        return false;
      }
    }
    // An own addition that makes a counter 0 shortens a page of counters.
    boolean isShortPageAllowed =
        read.kind() == History.ReadKind.COUNTER_SCAN
            && !read.ownAdditions().isEmpty()
            && read.hasNext();
    if (isShortPageAllowed
        || (read.rows().size() == limit && !Boolean.FALSE.equals(read.hasNext()))) {
      return true;
    }
    while (remaining.hasNext()) {
      if (!window.requireAbsent(remaining.next())) {
        return false;
      }
    }
    return true;
  }

  static boolean matchesRecord(
      History.Partition partition,
      History.Row actual,
      History.Row expected,
      LogTimes.Window window) {
    return actual.value() == null
        ? actual.version() <= 0 && window.requireAbsent(expected)
        : matchesRow(actual, expected) && window.requirePresent(partition, expected);
  }

  /** Returns the states that a record can have in window: present, absent or both. */
  List<History.Row> listStates(History.RecordKey key, long position, LogTimes.Window window) {
    History.Row row = findRow(key, position);
    History.Row absentRow = new History.Row(key.sortKey(), null, 0, 0);
    return !window.mayBePresent(key.partition(), row)
        ? List.of(absentRow)
        : window.mayBeAbsent(row) ? List.of(row, absentRow) : List.of(row);
  }

  static boolean holdsFor(History.Condition condition, History.Row row) {
    return switch (condition.kind()) {
      case VERSION -> row.version() == condition.version();
      case VALUE -> condition.value().equals(row.value());
      case PREFIX -> row.value() != null && row.value().startsWith(condition.value());
      case PRESENCE -> row.value() != null;
      default -> row.value() == null;
    };
  }

  /** Returns null if both results are allowed. */
  Boolean evaluateCondition(History.Condition condition, long position, LogTimes.Window window) {
    History.Partition partition =
        condition.key() != null ? condition.key().partition() : condition.range().partition();
    boolean isUnchangedRange = condition.kind() == History.ConditionKind.UNCHANGED_RANGE;
    if (isUnknownState(
        partition,
        isUnchangedRange ? Math.min(condition.version(), position) : position,
        position)) {
      return null;
    }
    Boolean result = true;
    for (String sortKey :
        condition.key() != null
            ? Set.of(condition.key().sortKey())
            : selectRange(partition, condition.range()).keySet()) {
      History.RecordKey key = new History.RecordKey(partition, sortKey);
      if (!isUnchangedRange) {
        List<Boolean> results =
            listStates(key, position, window).stream()
                .map(row -> holdsFor(condition, row))
                .distinct()
                .toList();
        if (results.size() > 1) {
          result = null;
        } else if (!results.getFirst()) {
          return false;
        }
      } else if (position >= condition.version()) {
        for (History.Row write :
            getPartition(partition)
                .versions
                .get(sortKey)
                .subMap(condition.version(), false, position, true)
                .values()) {
          if (write.version() != 0) {
            return false;
          }
          result = null;
        }
        History.Row row = findRow(key, condition.version());
        LogTimes.Window startWindow =
            logTimes.createWindow(condition.version(), condition.version());
        if (row.value() == null || !window.mayBeAbsent(row)) {
          continue;
        }
        if (!startWindow.mayBeAbsent(row) && !window.mayBePresent(partition, row)) {
          return false;
        }
        if (startWindow.mayBePresent(partition, row)) {
          result = null;
        }
      }
    }
    return result;
  }

  /**
   * Returns whether all reads and the predicate, which depends only on the partitions and the log
   * time, hold at one position in [from, to].
   */
  boolean hasSnapshot(
      List<History.Read> reads,
      long from,
      long to,
      List<History.Partition> partitions,
      BiPredicate<Long, LogTimes.Window> predicate) {
    long position = from;
    Set<History.Partition> expiringPartitions = new HashSet<>();
    Set<History.Partition> allPartitions = new HashSet<>(partitions);
    for (History.Read read : reads) {
      allPartitions.add(read.getPartition());
      for (History.Row row : read.rows()) {
        position = Math.max(position, row.version());
      }
    }
    for (History.Partition partition : allPartitions) {
      if (partition.hasExpiry()) {
        expiringPartitions.add(partition);
      }
    }
    while (position <= to) {
      // The records are equal from candidate through end, whereas log time advances.
      long candidate = position;
      long end =
          expiringPartitions.isEmpty()
              ? candidate
              : Math.min(to, findNextWrite(allPartitions, candidate) - 1);
      LogTimes.Window window = logTimes.createWindow(candidate, end);
      History.Read mismatch =
          reads.stream()
              .filter(read -> !matchesRead(read, candidate, window))
              .findFirst()
              .orElse(null);
      if (mismatch == null && predicate.test(position, window)) {
        return true;
      }
      Collection<History.Partition> causes =
          mismatch != null && !mismatch.getPartition().hasExpiry()
              ? List.of(mismatch.getPartition())
              : allPartitions;
      for (History.Partition partition : causes) {
        if ((mismatch == null || partition.equals(mismatch.getPartition()))
            && isUnknownState(partition, candidate, to)) {
          return true;
        }
      }
      position = findNextWrite(causes, candidate);
      if (position == Long.MAX_VALUE) {
        return false;
      }
    }
    return false;
  }

  private long findNextWrite(Collection<History.Partition> partitions, long position) {
    long next = Long.MAX_VALUE;
    for (History.Partition partition : partitions) {
      next =
          Math.min(
              next,
              Objects.requireNonNullElse(
                  getPartition(partition).writePositions.higher(position), Long.MAX_VALUE));
    }
    return next;
  }

  boolean hasSnapshot(List<History.Read> reads, long from, long to) {
    return hasSnapshot(reads, from, to, List.of(), (position, window) -> true);
  }

  /**
   * Returns whether a key of the read, whatever its limit, was written or can have expired in
   * (from, to].
   */
  boolean mayHaveChanged(History.Read read, long from, long to) {
    History.Partition partition = read.getPartition();
    if (isUnknownState(partition, from, to)) {
      return true;
    }
    for (String sortKey :
        read.key() != null
            ? Set.of(read.key().sortKey())
            : selectRange(partition, read.range()).keySet()) {
      var versions = getPartition(partition).versions.get(sortKey);
      History.Row row = findRow(new History.RecordKey(partition, sortKey), from);
      if ((versions != null
              && Objects.requireNonNullElse(versions.higherKey(from), Long.MAX_VALUE)
                  <= Math.min(to, finalPosition))
          || (row.value() != null && logTimes.createWindow(to, to).mayBeAbsent(row))) {
        return true;
      }
    }
    return false;
  }
}
