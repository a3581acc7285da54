package io.sealstore.client.internal.transaction;

import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The text form of a record's id and origin position: version, client id, slot, sequence, origin
 * and checksum in hexadecimal. Without the checksum, the lookup of a mistyped id would cancel a
 * transaction that never existed and report "not applied".
 */
public final class PrintableIds {
  private static final byte VERSION = 1;
  private static final int FIELD_BYTES = 1 + 3 * Long.BYTES + Integer.BYTES;
  private static final int SIZE_BYTES = FIELD_BYTES + Integer.BYTES;
  private static final Pattern SYNTAX = Pattern.compile("[0-9a-f]{" + 2 * SIZE_BYTES + "}");

  private PrintableIds() {}

  /** Returns the id that {@link #parseCancellation} accepts. */
  public static String formatId(TransactionRecord record) {
    TransactionId id = record.id();
    ByteBuffer buffer = ByteBuffer.allocate(SIZE_BYTES).put(VERSION).putLong(id.clientId());
    buffer.putInt(id.slot()).putLong(id.sequence()).putLong(record.originPosition());
    return HexFormat.of().formatHex(buffer.putInt(computeChecksum(buffer)).array());
  }

  /** Returns the cancellation of the record with {@code transactionId}. */
  public static TransactionRecord parseCancellation(String transactionId) {
    if (SYNTAX.matcher(transactionId).matches()) {
      ByteBuffer buffer = ByteBuffer.wrap(HexFormat.of().parseHex(transactionId));
      if (buffer.get() == VERSION && buffer.getInt(FIELD_BYTES) == computeChecksum(buffer)) {
        var id = new TransactionId(buffer.getLong(), buffer.getInt(), buffer.getLong());
        return TransactionRecord.ofCancellation(id, buffer.getLong());
      }
    }
    throw new IllegalArgumentException(
        "transactionId=\"" + transactionId + "\" has a wrong syntax, version or checksum");
  }

  private static int computeChecksum(ByteBuffer buffer) {
    var checksum = new CRC32C();
    checksum.update(buffer.slice(0, FIELD_BYTES));
    return (int) checksum.getValue();
  }
}
