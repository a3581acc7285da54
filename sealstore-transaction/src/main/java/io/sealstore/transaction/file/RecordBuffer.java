package io.sealstore.transaction.file;

import io.sealstore.transaction.format.MutationSink;

/** Records and tombstones in the encoding of a file. Positions are the records' versions. */
public final class RecordBuffer implements MutationSink {
  final ByteArray records = new ByteArray();

  @Override
  public void applyMutation(
      long position,
      byte[] bytes,
      int prefixOffset,
      int sortKeyOffset,
      int sortKeySize,
      int valueOffset,
      int valueSize,
      long expiryMillis) {
    RecordSlice.encodeRecord(
        records,
        position,
        bytes,
        prefixOffset,
        sortKeyOffset,
        sortKeySize,
        valueOffset,
        valueSize,
        expiryMillis);
  }

  /** Returns an upper bound of the size of records with {@code dataBytes} of keys and bodies. */
  public static long estimateBytes(long recordCount, long dataBytes) {
    return dataBytes + RecordSlice.KEY * recordCount;
  }

  /**
   * Adjacent records of one partition get one {@code prefixOffset}, which spares the store work.
   */
  public void emitRecords(MutationSink sink) {
    var record = new RecordSlice();
    int prefixOffset = RecordSlice.KEY;
    for (int offset = 0; offset < records.size; offset += record.getSizeBytes()) {
      prefixOffset = record.wrapRecord(records.bytes, offset).emitRecord(sink, prefixOffset);
    }
  }
}
