package io.sealstore.http.api;

import io.sealstore.Position;
import io.sealstore.client.SnapshotClient.Snapshot;
import io.sealstore.client.SnapshotClient.TableCursor;
import java.nio.ByteBuffer;

/** The {@code cursor} with which any gateway continues a table scan. */
record TableScanToken(Snapshot snapshot, TableCursor cursor) {
  private static final int FORMAT = 2;

  /**
   * Has the snapshot's time after its position. Earlier versions refuse it, so it is used only if
   * needed.
   */
  private static final int TIMED_FORMAT = 3;

  private static final int HEADER_BYTES = 2 * Long.BYTES + 3 * Integer.BYTES;

  static TableScanToken parseText(String text, String table) {
    ByteBuffer fields;
    boolean hasTime = false;
    try {
      fields = OpaqueTokens.decodeToken("cursor", FORMAT, HEADER_BYTES, text);
    } catch (IllegalArgumentException _) {
      fields = OpaqueTokens.decodeToken("cursor", TIMED_FORMAT, HEADER_BYTES + Long.BYTES, text);
      hasTime = true;
    }
    if (fields.getInt() != table.hashCode()) {
      throw new IllegalArgumentException("cursor is not from a scan of table=" + table);
    }
    Snapshot snapshot = Snapshot.ofHistory(fields.getLong(), new Position(fields.getLong()));
    if (hasTime) {
      snapshot = new Snapshot(snapshot.logId(), snapshot.position(), fields.getLong());
    }
    var cursor = new TableCursor(fields.getInt(), fields.getInt(), new byte[fields.remaining()]);
    fields.get(cursor.resumeToken());
    return new TableScanToken(snapshot, cursor);
  }

  String formatText(String table) {
    boolean hasTime = !snapshot.equals(Snapshot.ofHistory(snapshot.logId(), snapshot.position()));
    ByteBuffer fields =
        ByteBuffer.allocate(HEADER_BYTES + (hasTime ? Long.BYTES : 0) + cursor.resumeToken().length)
            .putInt(table.hashCode())
            .putLong(snapshot.logId())
            .putLong(snapshot.position().value());
    if (hasTime) {
      fields.putLong(snapshot.passedMillis());
    }
    fields.putInt(cursor.shard()).putInt(cursor.shardCount()).put(cursor.resumeToken());
    return OpaqueTokens.encodeToken(hasTime ? TIMED_FORMAT : FORMAT, fields);
  }
}
