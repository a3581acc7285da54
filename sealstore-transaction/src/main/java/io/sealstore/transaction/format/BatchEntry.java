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
 * header   = u8 version, u8 kind, i32 payloadBytes, u16 originCount, origin*, conflict section
 * origin   = i64 gatewayIncarnation, i64 batchId, u16 recordCount
 * </pre>
 *
 * <p>The fragments are the {@link Payload}.
 */
public final class BatchEntry {
  private static final int FIXED_HEADER_BYTES = Integer.BYTES;

  private final ConflictSection section = new ConflictSection();
  private final Payload payload;
  private List<BatchOrigin> origins = List.of();
  private int fullSizeBytes;

  public BatchEntry(BucketRange buckets) {
    this.payload = new Payload(buckets, section);
  }

  public static byte[] encodeEntry(
      long gatewayIncarnation, long batchId, List<TransactionRecord> records) {
    var origins = List.of(new BatchOrigin(gatewayIncarnation, batchId, 0, records.size()));
    ByteBuffer output =
        writeHeader(
            origins,
            ConflictSectionWriter.encodeSection(records),
            Payload.computeSizeBytes(records));
    Payload.writeFragments(output, records);
    return output.array();
  }

  /** Allocates an entry, and returns a buffer that is positioned at its fragments. */
  static ByteBuffer writeHeader(List<BatchOrigin> origins, ByteBuffer section, int payloadBytes) {
    int headerBytes =
        FIXED_HEADER_BYTES + BatchOrigin.computeSizeBytes(origins) + section.remaining();
    ByteBuffer output = EntryKind.BATCH.allocateEntry(headerBytes, payloadBytes);
    BatchOrigin.writeOrigins(output.putInt(payloadBytes), origins);
    return output.put(section);
  }

  /**
   * Decodes and validates all of {@code entry}, which may lack the fragments of other shards.
   *
   * @throws MalformedDataException if it is invalid or lacks a fragment of this shard
   */
  public void decodeEntry(byte[] entry) {
    ByteBuffer header = EntryKind.BATCH.getHeaderBody(entry);
    origins = BatchOrigin.readOrigins(entry, header.position() + FIXED_HEADER_BYTES);
    int sectionEnd =
        section.decodeSection(
            entry, header.position() + FIXED_HEADER_BYTES + BatchOrigin.computeSizeBytes(origins));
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
