package io.sealstore.peers;

import io.sealstore.Key;
import io.sealstore.bench.store.Store;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Two pipelined round trips per transaction: BEGIN and SELECT, then the writes and COMMIT. */
final class PostgresSerializableConnection extends PostgresConnection {
  PostgresSerializableConnection(String host, int port) throws SQLException {
    super(host, port);
    connection.setAutoCommit(false);
    connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
  }

  @Override
  public Verdict runAttempt(Store.Operation operation) throws SQLException {
    try {
      List<Key> keys = operation.getReadKeys();
      List<Optional<byte[]>> values = readValues(keys);
      WriteSet writes = WriteSet.collectWrites(operation, values);
      commitWrites(keys, values, writes);
      return writes.isEmpty() ? Verdict.DECLINED : Verdict.COMMITTED;
    } catch (SQLException e) {
      if (!isConflict(e)) {
        throw e;
      }
      connection.rollback();
      return Verdict.CONFLICT;
    }
  }

  private void commitWrites(List<Key> readKeys, List<Optional<byte[]>> values, WriteSet writes)
      throws SQLException {
    var sql = new StringBuilder();
    List<Object> parameters = new ArrayList<>();
    List<byte[]> insertedKeys = new ArrayList<>();
    List<byte[]> insertedValues = new ArrayList<>();
    writes
        .changes()
        .forEach((key, value) -> {
          int readIndex = readKeys.indexOf(key);
          if (value.isEmpty()) {
            sql.append("DELETE FROM records WHERE key = ?;");
            parameters.add(PeerKeys.encodeKey(key));
          } else if (readIndex >= 0 && values.get(readIndex).isPresent()) {
            sql.append("UPDATE records SET value = ? WHERE key = ?;");
            parameters.addAll(List.of(value.get(), PeerKeys.encodeKey(key)));
          } else {
            insertedKeys.add(PeerKeys.encodeKey(key));
            insertedValues.add(value.get());
          }
        });
    if (!insertedKeys.isEmpty()) {
      sql.append("INSERT INTO records SELECT * FROM unnest(?, ?);");
      parameters.add(insertedKeys.toArray(byte[][]::new));
      parameters.add(insertedValues.toArray(byte[][]::new));
    }
    prepareStatement(sql + "COMMIT", parameters).execute();
  }
}
