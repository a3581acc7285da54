package io.sealstore.transaction.format;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.format.ConflictSection.RecordView;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The entry that holds one batch of a gateway. An instance is a reusable decoder for one shard.
 *
 * <pre>
 * header   = u8 version, u8 kind, i64 gatewayIncarnation, i64 batchId, i32 payloadBytes,
 *            conflict section
 * </pre>
 *
 * <p>The fragments are the {@link Payload}.
 */
public final class BatchEntry {
  private static final int FIXED_HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private final ConflictSection section = new ConflictSection();
  private final Payload payload;
  private long gatewayIncarnation;
  private long batchId;
  private int fullSizeBytes;

  public BatchEntry(BucketRange buckets) {
    this.payload = new Payload(buckets, section);
  }

  public static byte[] encode(
      long gatewayIncarnation, long batchId, List<TransactionRecord> records) {
    int payloadBytes = Payload.computeSizeBytes(records);
    ByteBuffer section = ConflictSectionWriter.encodeSection(records);
    ByteBuffer output =
        EntryKind.BATCH.allocateEntry(FIXED_HEADER_BYTES + section.remaining(), payloadBytes);
    output.putLong(gatewayIncarnation).putLong(batchId).putInt(payloadBytes).put(section);
    Payload.writeFragments(output, records);
    return output.array();
  }

  /**
   * Decodes and validates all of {@code entry}, which may lack the fragments of other shards.
   *
   * @throws MalformedDataException if it is invalid or lacks a fragment of this shard
   */
  public void decodeEntry(byte[] entry) {
    ByteBuffer header = EntryKind.BATCH.getHeaderBody(entry);
    int sectionEnd = section.decodeSection(entry, header.position() + FIXED_HEADER_BYTES);
    if (sectionEnd != header.limit()) {
      throw new MalformedDataException(
          "sectionEnd=" + sectionEnd + " differs from headerEnd=" + header.limit());
    }
    gatewayIncarnation = header.getLong();
    batchId = header.getLong();
    fullSizeBytes = header.limit() + header.getInt();
    try {
      payload.decodeFragments(entry);
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new MalformedDataException("invalid payload: " + e.getMessage(), e);
    }
  }

  public long getGatewayIncarnation() {
    return gatewayIncarnation;
  }

  public long getBatchId() {
    return batchId;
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
