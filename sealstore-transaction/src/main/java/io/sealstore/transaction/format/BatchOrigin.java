package io.sealstore.transaction.format;

import io.sealstore.protocol.Bytes;
import io.sealstore.protocol.codec.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Says which gateway awaits the verdicts of a range of the records in a {@link BatchEntry}. */
public record BatchOrigin(long gatewayIncarnation, long batchId, int firstIndex, int recordCount) {
  private static final int ORIGIN_BYTES = 2 * Long.BYTES + Short.BYTES;

  /** Returns this batch's part of a list that has one element for each record of the entry. */
  public <T> List<T> selectRange(List<T> elements) {
    return elements.subList(firstIndex, firstIndex + recordCount);
  }

  static int computeSizeBytes(List<BatchOrigin> origins) {
    return Short.BYTES + origins.size() * ORIGIN_BYTES;
  }

  static void writeOrigins(ByteBuffer output, List<BatchOrigin> origins) {
    output.putShort((short) origins.size());
    for (BatchOrigin origin : origins) {
      output
          .putLong(origin.gatewayIncarnation())
          .putLong(origin.batchId())
          .putShort((short) origin.recordCount());
    }
  }

  static List<BatchOrigin> readOrigins(byte[] entry, int offset) {
    try {
      List<BatchOrigin> origins = new ArrayList<>();
      int originCount = Bytes.getUnsignedShort(entry, offset);
      int firstIndex = 0;
      for (int cursor = offset + Short.BYTES;
          origins.size() < originCount;
          cursor += ORIGIN_BYTES) {
        long incarnation = Bytes.getLong(entry, cursor);
        long batchId = Bytes.getLong(entry, cursor + Long.BYTES);
        int recordCount = Bytes.getUnsignedShort(entry, cursor + 2 * Long.BYTES);
        origins.add(new BatchOrigin(incarnation, batchId, firstIndex, recordCount));
        firstIndex += recordCount;
      }
      return origins;
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedDataException("the origins exceed entryBytes=" + entry.length, e);
    }
  }

  static void checkRecordCount(List<BatchOrigin> origins, int recordCount) {
    long totalCount = 0;
    for (BatchOrigin origin : origins) {
      totalCount += origin.recordCount();
    }
    if (totalCount != recordCount) {
      throw new MalformedDataException(
          "the origins' recordCount=" + totalCount + " differs from recordCount=" + recordCount);
    }
  }
}
