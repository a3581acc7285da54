package io.sealstore.transaction.store;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The specification of expiry: a record is removed at the moment at which its key's time reaches
 * its expiry time. It knows no purges, and copies its whole state for every snapshot.
 */
final class ExpiryModel {
  record PinnedKeys(long timeMillis, Set<Key> keys) {}

  /** {@code changePositions} has the last put, delete or expiry of each key. */
  record State(
      long timeMillis,
      Map<Key, VersionedValue> records,
      Map<Key, Long> changePositions,
      Map<Long, PinnedKeys> pinsById) {
    boolean hasChanged(Key key, long position) {
      return changePositions.getOrDefault(key, 0L) > position;
    }

    /** Returns the earliest expiry time of the present {@code keys} that a pin does not hold. */
    long findValidUntilMillis(List<Key> keys, long pinId) {
      PinnedKeys pin = pinsById.getOrDefault(pinId, new PinnedKeys(0, Set.of()));
      return keys.stream()
          .filter(records::containsKey)
          .filter(key ->
              !pin.keys().contains(key) || records.get(key).expiryMillis() <= pin.timeMillis())
          .mapToLong(key -> records.get(key).expiryMillis())
          .filter(expiryMillis -> expiryMillis != Mutation.NO_EXPIRY)
          .min()
          .orElse(Long.MAX_VALUE);
    }
  }

  final Map<Long, PinnedKeys> pinsById = new HashMap<>();

  private final Map<Key, VersionedValue> records = new HashMap<>();
  private final Map<Key, Long> changePositions = new HashMap<>();
  private final TreeMap<Long, State> states = new TreeMap<>();

  void putRecord(Key key, VersionedValue record) {
    records.put(key, record);
    changePositions.put(key, record.version());
  }

  void deleteRecord(Key key, long position) {
    if (records.remove(key) != null) {
      changePositions.put(key, position);
    }
  }

  void expireRecords(long timeMillis, long position) {
    Map.copyOf(records)
        .forEach((key, record) -> {
          long keyTimeMillis =
              pinsById.values().stream()
                  .filter(pin -> pin.keys().contains(key))
                  .mapToLong(PinnedKeys::timeMillis)
                  .reduce(timeMillis, Math::min);
          if (record.expiryMillis() != Mutation.NO_EXPIRY
              && record.expiryMillis() <= keyTimeMillis) {
            deleteRecord(key, position);
          }
        });
  }

  void saveState(long timeMillis, long snapshot) {
    states.put(
        snapshot,
        new State(
            timeMillis, Map.copyOf(records), Map.copyOf(changePositions), Map.copyOf(pinsById)));
  }

  State getState(long snapshot) {
    return states.floorEntry(snapshot).getValue();
  }
}
