package io.sealstore.http.api;

import io.sealstore.Position;
import io.sealstore.client.SnapshotClient.Snapshot;
import io.sealstore.client.SnapshotClient.TableCursor;
import java.nio.ByteBuffer;

/** The {@code cursor} with which any gateway continues a table scan. */
record TableScanToken(Snapshot snapshot, TableCursor cursor) {
  private static final int FORMAT = 2;
  private static final int HEADER_BYTES = 2 * Long.BYTES + 3 * Integer.BYTES;

  static TableScanToken parseText(String text, String table) {
    ByteBuffer fields = OpaqueTokens.decodeToken("cursor", FORMAT, HEADER_BYTES, text);
    if (fields.getInt() != table.hashCode()) {
      throw new IllegalArgumentException("cursor is not from a scan of table=" + table);
    }
    Snapshot snapshot = Snapshot.ofHistory(fields.getLong(), new Position(fields.getLong()));
    var cursor = new TableCursor(fields.getInt(), fields.getInt(), new byte[fields.remaining()]);
    fields.get(cursor.resumeToken());
    return new TableScanToken(snapshot, cursor);
  }

  String formatText(String table) {
    return OpaqueTokens.encodeToken(
        FORMAT,
        ByteBuffer.allocate(HEADER_BYTES + cursor.resumeToken().length)
            .putInt(table.hashCode())
            .putLong(snapshot.logId())
            .putLong(snapshot.position().value())
            .putInt(cursor.shard())
            .putInt(cursor.shardCount())
            .put(cursor.resumeToken()));
  }
}
