package io.sealstore.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.sealstore.Key;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * What both PostgreSQL adapters share. They insert every written key that the transaction has not
 * read as present, so overwriting a record without reading it is an error.
 */
abstract class PostgresConnection implements PeerConnection {
  private static final int SCAN_PAGE_SIZE = 20_000;
  private static final String SERIALIZATION_FAILURE = "40001";

  final Connection connection;
  private final Map<String, PreparedStatement> statements = new HashMap<>();

  PostgresConnection(String host, int port) throws SQLException {
    connection =
        DriverManager.getConnection(
            "jdbc:postgresql://%s:%d/postgres?user=postgres&sslmode=disable&prepareThreshold=1"
                .formatted(host, port));
  }

  /** Creates the table and the function, unless they exist. Generators may call this at once. */
  final void createSchema() throws IOException, SQLException {
    try (InputStream schema =
            requireNonNull(PostgresConnection.class.getResourceAsStream("schema.sql"));
        Statement statement = connection.createStatement()) {
      statement.execute(new String(schema.readAllBytes(), UTF_8));
    }
  }

  @Override
  public final void scanTable(String table, BiConsumer<Key, byte[]> visitor) throws SQLException {
    // The driver fetches pages only inside a transaction.
    connection.setAutoCommit(false);
    PreparedStatement scan =
        prepareStatement(
            "SELECT key, value FROM records WHERE key >= ? AND key < ?",
            List.of(PeerKeys.encodeTablePrefix(table), PeerKeys.encodeTableEnd(table)));
    scan.setFetchSize(SCAN_PAGE_SIZE);
    try (ResultSet rows = scan.executeQuery()) {
      while (rows.next()) {
        visitor.accept(PeerKeys.decodeKey(table, rows.getBytes(1)), rows.getBytes(2));
      }
    }
    connection.commit();
  }

  @Override
  public final void close() throws SQLException {
    connection.close();
  }

  /** Reads all {@code keys} with one statement. */
  final List<Optional<byte[]>> readValues(List<Key> keys) throws SQLException {
    List<Optional<byte[]>> values = new ArrayList<>();
    String sql = "SELECT value FROM unnest(?) AS read_key LEFT JOIN records ON key = read_key";
    try (ResultSet rows =
        prepareStatement(sql, List.<byte[][]>of(PeerKeys.encodeKeys(keys))).executeQuery()) {
      while (rows.next()) {
        values.add(Optional.ofNullable(rows.getBytes(1)));
      }
    }
    return values;
  }

  final PreparedStatement prepareStatement(String sql, List<?> parameters) throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = connection.prepareStatement(sql);
      statements.put(sql, statement);
    }
    for (int index = 0; index < parameters.size(); index++) {
      statement.setObject(index + 1, parameters.get(index));
    }
    return statement;
  }

  static boolean isConflict(SQLException error) {
    return SERIALIZATION_FAILURE.equals(error.getSQLState());
  }
}
