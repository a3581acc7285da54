package io.sealstore.simulator.workload;

import io.sealstore.Key;
import io.sealstore.client.CounterValue;
import io.sealstore.client.FailedPrecondition;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.VersionedRecord;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.simulator.oracle.StateModel;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Something that the client API told the application about the state. */
sealed interface Observation {
  boolean holdsAt(StateModel model, long position);

  /** Returns the records that the application has got. */
  default List<VersionedRecord> records() {
    return List.of();
  }

  /** The result of a point read. */
  record OfRecord(Key key, Optional<VersionedRecord> record) implements Observation {
    @Override
    public List<VersionedRecord> records() {
      return record.stream().toList();
    }

    @Override
    public boolean holdsAt(StateModel model, long position) {
      return record
          .map(present -> present.key().equals(key) && isStored(present, model, position))
          .orElseGet(() -> !model.getValue(key, position).isPresent());
    }
  }

  /** The result of reading a counter. */
  record OfCounter(Key key, long value) implements Observation {
    @Override
    public boolean holdsAt(StateModel model, long position) {
      return model.getCounter(key.toCounterKey(), position) == value;
    }
  }

  /** The result of a scan, which also says that the range holds nothing else. */
  record OfScan(ScanQuery query, List<VersionedRecord> records) implements Observation {
    @Override
    public boolean holdsAt(StateModel model, long position) {
      return areStored(records, listKeys(query, model, position), model, position);
    }
  }

  /** The number of records that a range delete found. */
  record OfRangeSize(ScanQuery query, int recordCount) implements Observation {
    @Override
    public boolean holdsAt(StateModel model, long position) {
      return listKeys(query, model, position).size() == recordCount;
    }
  }

  /** The result of listing the counters in the partition of {@code name}. */
  record OfCounters(Key name, List<CounterValue> counters) implements Observation {
    @Override
    public boolean holdsAt(StateModel model, long position) {
      return listKeys(ScanQuery.ofPartition(name.toCounterKey()), model, position).stream()
          .map(key -> new CounterValue(key.toCounterName(), model.getCounter(key, position)))
          .toList()
          .equals(counters);
    }
  }

  /** The result of a table scan. */
  record OfTable(String table, List<VersionedRecord> records) implements Observation {
    @Override
    public boolean holdsAt(StateModel model, long position) {
      return areStored(
          records.stream().sorted(Comparator.comparing(VersionedRecord::key)).toList(),
          model.listKeys(key -> key.getTable().equals(table), position),
          model,
          position);
    }
  }

  /** A precondition has held. */
  record OfCondition(Condition condition) implements Observation {
    @Override
    public boolean holdsAt(StateModel model, long position) {
      return model.isSatisfied(condition, position);
    }
  }

  /** A precondition has failed. */
  record OfFailedCondition(Condition condition, FailedPrecondition failure) implements Observation {
    @Override
    public boolean holdsAt(StateModel model, long position) {
      if (condition.isOnRange()) {
        return model.listViolations(condition, position).contains(failure.version());
      }
      return !model.isSatisfied(condition, position)
          && model.getValue(failure.key(), position).version() == failure.version()
          && failure.record().stream().allMatch(record -> isStored(record, model, position));
    }
  }

  /** Returns the keys of the records that {@code query} selects at {@code position}. */
  static List<Key> listKeys(ScanQuery query, StateModel model, long position) {
    List<Key> keys = model.listKeys(createSelector(query), position);
    return (query.isReverse() ? keys.reversed() : keys).stream().limit(query.getLimit()).toList();
  }

  /** Returns whether a key is in the range of {@code query}, whatever its limit. */
  static Predicate<Key> createSelector(ScanQuery query) {
    var range = new SortKeyRange(query.getFrom(), query.getTo());
    return key ->
        key.getPartitionHash() == query.getPartition().getPartitionHash()
            && range.contains(key.getSortKeyBytes(), 0, key.getSortKeySize());
  }

  private static boolean areStored(
      List<VersionedRecord> records, List<Key> expectedKeys, StateModel model, long position) {
    return records.stream().map(VersionedRecord::key).toList().equals(expectedKeys)
        && records.stream().allMatch(record -> isStored(record, model, position));
  }

  private static boolean isStored(VersionedRecord record, StateModel model, long position) {
    VersionedValue expected = model.getValue(record.key(), position);
    return expected.isPresent()
        && expected.version() == record.version()
        && Mutation.toExpiryTime(expected.expiryMillis()).equals(record.expiryTime())
        && Arrays.equals(expected.value(), record.value());
  }
}
