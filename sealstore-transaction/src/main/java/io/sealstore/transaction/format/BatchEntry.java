package io.sealstore.transaction.format;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The entry that holds the batches of one or more gateways. An instance is a reusable decoder for
 * one shard.
 *
 * <pre>
 * header   = u8 version, u8 kind, i32 payloadBytes, i64 timeMillis, u16 originCount, origin*,
 *            conflict section
 * origin   = i64 gatewayIncarnation, i64 batchId, u16 recordCount
 * </pre>
 *
 * <p>The fragments are the {@link Payload}. Version 1 has no {@code timeMillis}.
 */
public final class BatchEntry {
  private static final int FIXED_HEADER_BYTES = Integer.BYTES + Long.BYTES;

  private final ConflictSection section = new ConflictSection();
  private final Payload payload;
  private List<BatchOrigin> origins = List.of();
  private int fullSizeBytes;
  private int formatVersion;
  private long timeMillis;

  public BatchEntry(BucketRange buckets) {
    this.payload = new Payload(buckets, section);
  }

  /** Encodes a batch with {@link BatchStamp#NONE}. */
  public static byte[] encodeEntry(
      long gatewayIncarnation, long batchId, List<TransactionRecord> records) {
    return encodeEntry(gatewayIncarnation, batchId, BatchStamp.NONE, records);
  }

  public static byte[] encodeEntry(
      long gatewayIncarnation, long batchId, BatchStamp stamp, List<TransactionRecord> records) {
    var origins = List.of(new BatchOrigin(gatewayIncarnation, batchId, 0, records.size()));
    ByteBuffer section = ConflictSectionWriter.encodeSection(records, stamp.isMemoryFull());
    ByteBuffer output =
        writeHeader(stamp.timeMillis(), origins, section, Payload.computeSizeBytes(records));
    Payload.writeFragments(output, records, stamp.expiryBaseMillis());
    return output.array();
  }

  /**
   * Returns the {@linkplain BatchStamp#timeMillis log time} of the batch {@code entry}, or 0 if it
   * has none. The times of adjacent batches of different gateways need not ascend.
   */
  public static long readTimeMillis(byte[] entry) {
    ByteBuffer header = EntryKind.BATCH.getHeaderBody(entry);
    if (EntryKind.getVersion(entry) == 1) {
      return 0;
    }
    if (header.remaining() < FIXED_HEADER_BYTES) {
      throw new MalformedDataException("headerBodyBytes=" + header.remaining() + " is too low");
    }
    return header.getLong(header.position() + Integer.BYTES);
  }

  /** Allocates an entry, and returns a buffer that is positioned at its fragments. */
  static ByteBuffer writeHeader(
      long timeMillis, List<BatchOrigin> origins, ByteBuffer section, int payloadBytes) {
    int headerBytes =
        FIXED_HEADER_BYTES + BatchOrigin.computeSizeBytes(origins) + section.remaining();
    ByteBuffer output = EntryKind.BATCH.allocateEntry(headerBytes, payloadBytes);
    BatchOrigin.writeOrigins(output.putInt(payloadBytes).putLong(timeMillis), origins);
    return output.put(section);
  }

  /**
   * Decodes and validates all of {@code entry}, which may lack the fragments of other shards.
   *
   * @throws MalformedDataException if it is invalid or lacks a fragment of this shard
   */
  public void decodeEntry(byte[] entry) {
    ByteBuffer header = EntryKind.BATCH.getHeaderBody(entry);
    formatVersion = EntryKind.getVersion(entry);
    timeMillis = readTimeMillis(entry);
    int originsOffset =
        header.position() + (formatVersion == 1 ? Integer.BYTES : FIXED_HEADER_BYTES);
    origins = BatchOrigin.readOrigins(entry, originsOffset);
    int sectionEnd =
        section.decodeSection(entry, originsOffset + BatchOrigin.computeSizeBytes(origins));
    if (sectionEnd != header.limit()) {
      throw new MalformedDataException(
          "sectionEnd=" + sectionEnd + " differs from headerEnd=" + header.limit());
    }
    BatchOrigin.checkRecordCount(origins, section.getRecordCount());
    fullSizeBytes = header.limit() + header.getInt();
    try {
      payload.decodeFragments(entry);
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new MalformedDataException("invalid payload: " + e.getMessage(), e);
    }
  }

  public int getFormatVersion() {
    return formatVersion;
  }

  /** See {@link #readTimeMillis}. */
  public long getTimeMillis() {
    return timeMillis;
  }

  public List<BatchOrigin> getOrigins() {
    return origins;
  }

  /** Returns the size of the entry with the fragments of all shards. */
  public int getFullSizeBytes() {
    return fullSizeBytes;
  }

  public ConflictSection getSection() {
    return section;
  }

  /** Passes this shard's mutations of {@code record} to {@code sink}. */
  public void emitMutations(RecordView record, long position, MutationSink sink) {
    payload.emitMutations(record, position, sink);
  }
}
