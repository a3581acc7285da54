package io.sealstore.peers;

import io.sealstore.Key;
import io.sealstore.bench.store.Store;
import java.sql.Array;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One round trip per transaction. The operation decides on the values that it expects, and one call
 * of {@code compare_and_write} either commits or returns the values that make it decline. Only an
 * operation without expected values, as in loading, reads first.
 */
final class PostgresFunctionConnection extends PostgresConnection {
  PostgresFunctionConnection(String host, int port) throws SQLException {
    super(host, port);
  }

  @Override
  public Verdict runAttempt(Store.Operation operation) throws SQLException {
    List<Key> keys = operation.getReadKeys();
    List<byte[]> prefixes = operation.listExpectedPrefixes();
    List<Optional<byte[]>> expectedValues =
        prefixes.isEmpty() ? readValues(keys) : prefixes.stream().map(Optional::of).toList();
    WriteSet writes = WriteSet.collectWrites(operation, expectedValues);
    if (writes.isEmpty()) {
      return Verdict.DECLINED;
    }
    // The function locks rows in the order of its arguments.
    List<Key> sortedKeys = keys.stream().sorted().toList();
    try {
      Array currentValues =
          callFunction(sortedKeys, reorderValues(keys, expectedValues, sortedKeys), writes);
      if (currentValues == null) {
        return Verdict.COMMITTED;
      }
      List<Optional<byte[]>> values =
          Arrays.stream((byte[][]) currentValues.getArray()).map(Optional::ofNullable).toList();
      return WriteSet.collectWrites(operation, reorderValues(sortedKeys, values, keys)).isEmpty()
          ? Verdict.DECLINED
          : Verdict.CONFLICT;
    } catch (SQLException e) {
      if (!isConflict(e)) {
        throw e;
      }
      return Verdict.CONFLICT;
    }
  }

  private @Nullable Array callFunction(
      List<Key> readKeys, List<Optional<byte[]>> prefixes, WriteSet writes) throws SQLException {
    List<Optional<byte[]>> newValues = new ArrayList<>();
    for (int index = 0; index < readKeys.size(); index++) {
      Key key = readKeys.get(index);
      // The function validates a read only by writing its key.
      if (!writes.changes().containsKey(key)) {
        throw new IllegalArgumentException("key=" + key + " is read but not written");
      }
      newValues.add(
          prefixes.get(index).isPresent() ? writes.changes().remove(key) : Optional.empty());
    }
    List<Object> parameters =
        List.of(
            PeerKeys.encodeKeys(readKeys),
            toArray(prefixes),
            toArray(newValues),
            PeerKeys.encodeKeys(List.copyOf(writes.changes().keySet())),
            toArray(List.copyOf(writes.changes().values())));
    try (ResultSet rows =
        prepareStatement("SELECT compare_and_write(?, ?, ?, ?, ?)", parameters).executeQuery()) {
      rows.next();
      return rows.getArray(1);
    }
  }

  /**
   * Returns {@code values}, which are in the order of {@code fromKeys}, in that of {@code toKeys}.
   */
  private static List<Optional<byte[]>> reorderValues(
      List<Key> fromKeys, List<Optional<byte[]>> values, List<Key> toKeys) {
    return toKeys.stream().map(key -> values.get(fromKeys.indexOf(key))).toList();
  }

  /** An empty value becomes SQL's NULL. */
  private static byte[][] toArray(List<Optional<byte[]>> values) {
    byte[][] array = new byte[values.size()][];
    IntStream.range(0, array.length)
        .forEach(index -> values.get(index).ifPresent(value -> array[index] = value));
    return array;
  }
}
