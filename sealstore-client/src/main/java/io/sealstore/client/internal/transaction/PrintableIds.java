package io.sealstore.client.internal.transaction;

import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The text form of a record's id and origin position: version, client id, slot, sequence, origin,
 * log id and checksum in hexadecimal. Without the checksum, the lookup of a mistyped id would
 * cancel a transaction that never existed and report "not applied". So would a lookup in another
 * log.
 */
public final class PrintableIds {
  static final String OTHER_LOG_DETAIL =
      "the transaction id is of another cluster, or from before a restore";

  private static final String SEPARATOR = "-";
  private static final byte VERSION = 2;
  private static final int VERSION_1_BYTES = 1 + 3 * Long.BYTES + 2 * Integer.BYTES;
  private static final int SIZE_BYTES = VERSION_1_BYTES + Long.BYTES;
  private static final Pattern SYNTAX =
      Pattern.compile(
          "01[0-9a-f]{" + (2 * VERSION_1_BYTES - 2) + "}|02[0-9a-f]{" + (2 * SIZE_BYTES - 2) + "}");

  private static final Pattern KEY_ID_SYNTAX = Pattern.compile("03[0-9a-f]{92,}");

  /** The cancellation of a record, and the only log in which it may be appended. */
  record ParsedId(TransactionRecord cancellation, long logId) {
    /** Returns this single-use id for one request. The caller's form has the fingerprint 0. */
    ParsedId withFingerprint(long fingerprint) {
      TransactionId id = cancellation.id();
      var requestId = new TransactionId(id.clientId(), id.slot(), fingerprint >>> 1 | 1);
      return new ParsedId(
          TransactionRecord.ofCancellation(requestId, cancellation.originPosition()), logId);
    }
  }

  private PrintableIds() {}

  /** Returns the id that {@link #parseCancellation} accepts. */
  public static String formatId(TransactionRecord record, long logId) {
    TransactionId id = record.id().withoutFingerprint();
    ByteBuffer buffer = ByteBuffer.allocate(SIZE_BYTES).put(VERSION).putLong(id.clientId());
    buffer.putInt(id.slot()).putLong(id.sequence()).putLong(record.originPosition()).putLong(logId);
    return HexFormat.of().formatHex(buffer.putInt(computeChecksum(buffer)).array());
  }

  /**
   * Returns an id that stands for all of {@code transactionIds}. Python's client has the same form.
   */
  static String joinIds(List<String> transactionIds) {
    return String.join(SEPARATOR, transactionIds);
  }

  /** Returns the ids of the records, and of any key, for which {@code transactionId} stands. */
  public static List<String> splitId(String transactionId) {
    return List.of(transactionId.split(SEPARATOR, -1));
  }

  /** Returns the parts of {@code transactionId} that name a record, and not a key. */
  public static List<String> listRecordIds(String transactionId) {
    return splitId(transactionId).stream().filter(id -> !isKeyId(id)).toList();
  }

  /** Returns the cancellation of the record with {@code transactionId}. */
  public static TransactionRecord parseCancellation(String transactionId) {
    return parseId(transactionId).cancellation();
  }

  static boolean isKeyId(String text) {
    return text.length() % 2 == 0 && KEY_ID_SYNTAX.matcher(text).matches();
  }

  static ParsedId parseId(String transactionId) {
    if (SYNTAX.matcher(transactionId).matches()) {
      ByteBuffer buffer = ByteBuffer.wrap(HexFormat.of().parseHex(transactionId));
      if (buffer.getInt(buffer.capacity() - Integer.BYTES) == computeChecksum(buffer)) {
        boolean hasLogId = buffer.get() == VERSION;
        var id = new TransactionId(buffer.getLong(), buffer.getInt(), buffer.getLong());
        return new ParsedId(
            TransactionRecord.ofCancellation(id, buffer.getLong()),
            hasLogId ? buffer.getLong() : LogIds.LEGACY);
      }
    }
    throw new IllegalArgumentException(
        "transactionId=\"" + transactionId + "\" has a wrong syntax, version or checksum");
  }

  static int computeChecksum(ByteBuffer buffer) {
    var checksum = new CRC32C();
    checksum.update(buffer.slice(0, buffer.capacity() - Integer.BYTES));
    return (int) checksum.getValue();
  }
}
