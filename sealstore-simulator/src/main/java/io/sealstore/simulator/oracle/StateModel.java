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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Every version of every record, in plain maps that evict nothing. */
public final class StateModel {
  private final Map<Key, NavigableMap<Long, VersionedValue>> versionsByKey = new HashMap<>();
  private final NavigableSet<Key> keys = new TreeSet<>();
  private final Map<Long, Long> lastWritesByKeyHash = new HashMap<>();
  private final NavigableSet<Long> commitPositions = new TreeSet<>();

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
        || commitPositions.tailSet(position, false).stream().anyMatch(condition);
  }

  /** Returns whether {@code condition} holds after all commits through {@code position}. */
  public boolean isSatisfied(Condition condition, long position) {
    VersionedValue stored = getValue(condition.key(), position);
    byte[] expected = condition.value();
    return switch (condition.kind()) {
      case VERSION -> stored.version() == condition.version();
      case ABSENT_SINCE -> !stored.isPresent() && !isWrittenBetween(condition, position);
      case UNCHANGED_KEY -> !isWrittenBetween(condition, position);
      case VALUE -> stored.isPresent() && Arrays.equals(stored.value(), expected);
      case PREFIX ->
          stored.isPresent()
              && stored.value().length >= expected.length
              && Arrays.equals(Arrays.copyOf(stored.value(), expected.length), expected);
      case EMPTY_RANGE, UNCHANGED_RANGE -> listViolations(condition, position).isEmpty();
    };
  }

  private boolean isWrittenBetween(Condition condition, long position) {
    NavigableMap<Long, VersionedValue> versions = versionsByKey.get(condition.key());
    Long lastWrite = versions == null ? null : versions.floorKey(position);
    return lastWrite != null && lastWrite > condition.version();
  }

  /** Returns the positions of the writes that violate a range condition at {@code position}. */
  public List<Long> listViolations(Condition condition, long position) {
    var range = new RangeRead(condition.key().getPartitionHash(), condition.range());
    List<Long> positions = new ArrayList<>();
    for (Key key : keys) {
      if (!containsKey(range, key)) {
        continue;
      }
      if (condition.kind() == Condition.Kind.UNCHANGED_RANGE) {
        // A delete of an absent record changes nothing.
        Objects.requireNonNull(versionsByKey.get(key)).headMap(position, true).keySet().stream()
            .filter(at -> at > condition.version())
            .filter(at -> getValue(key, at).isPresent() || getValue(key, at - 1).isPresent())
            .forEach(positions::add);
      } else if (getValue(key, position).isPresent()) {
        positions.add(getValue(key, position).version());
      }
    }
    return positions;
  }

  /** Records a put of {@code value}, or a delete if it is null. */
  void writeValue(Key key, byte @Nullable [] value, long expiryMillis, long position) {
    keys.add(key);
    versionsByKey
        .computeIfAbsent(key, _ -> new TreeMap<>())
        .put(
            position,
            value == null
                ? VersionedValue.ABSENT
                : new VersionedValue(position, value, expiryMillis));
    lastWritesByKeyHash.put(key.getHash(), position);
    commitPositions.add(position);
  }

  void writeCounter(Key counterKey, long value, long position) {
    byte[] bytes = value == 0 ? null : ByteBuffer.allocate(Long.BYTES).putLong(value).array();
    writeValue(counterKey, bytes, Mutation.NO_EXPIRY, position);
  }

  /** Returns whether every record of {@code reads} has the same version at both positions. */
  boolean hasSameVersions(ReadSet reads, long firstPosition, long secondPosition) {
    for (Key key : keys) {
      boolean isRead =
          Arrays.stream(reads.keyHashes()).anyMatch(hash -> hash == key.getHash())
              || reads.ranges().stream().anyMatch(read -> containsKey(read, key));
      if (isRead
          && getValue(key, firstPosition).version() != getValue(key, secondPosition).version()) {
        return false;
      }
    }
    return true;
  }

  private static boolean containsKey(RangeRead read, Key key) {
    return key.getPartitionHash() == read.partitionHash()
        && read.range().contains(key.getEncoded(), key.getSortKeyOffset(), key.getSortKeySize());
  }

  boolean isWrittenAfter(long keyHash, long snapshot) {
    return lastWritesByKeyHash.getOrDefault(keyHash, 0L) > snapshot;
  }

  boolean isWrittenAfter(RangeRead read, long snapshot) {
    for (Key key : keys) {
      if (containsKey(read, key) && isWrittenAfter(key.getHash(), snapshot)) {
        return true;
      }
    }
    return false;
  }
}
