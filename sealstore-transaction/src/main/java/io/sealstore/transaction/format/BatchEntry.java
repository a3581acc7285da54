package io.sealstore.transaction.format;

import static java.util.Objects.requireNonNull;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entry that holds the batches of one or more gateways. An instance is a reusable decoder for
 * one shard.
 *
 * <pre>
 * header   = u8 version, u8 kind, i32 payloadBytes, i64 timeMillis, u16 originCount, origin*,
 *            conflict section, [i64 uploadId, i32 index], [i64 expiryBaseMillis]
 * origin   = i64 gatewayIncarnation, i64 batchId, u16 recordCount
 * </pre>
 *
 * <p>The fragments are the {@link Payload}. Version 1 has no {@code timeMillis}.
 *
 * <p>The entries of a split commit (rule 14) end their header with a {@link PartReference}. A part
 * has no record and the fragments of a {@link SplitPayload}, and a split batch has one record and
 * no fragment. A discard has neither. From version 3 on, a split batch also has {@code
 * expiryBaseMillis}.
 */
public final class BatchEntry {
  private static final int FIXED_HEADER_BYTES = Integer.BYTES + Long.BYTES;

  private final ConflictSection section = new ConflictSection();
  private final BucketRange buckets;
  private final Payload payload;
  private EntryKind kind = EntryKind.BATCH;
  private @Nullable PartReference partReference;
  private @Nullable SplitPayload splitPayload;
  private List<BatchOrigin> origins = List.of();
  private int fullSizeBytes;
  private int formatVersion;
  private long timeMillis;
  private long expiryBaseMillis;

  public BatchEntry(BucketRange buckets) {
    this.buckets = buckets;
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
    int payloadBytes = Payload.computeSizeBytes(records);
    ByteBuffer output =
        writeHeader(EntryKind.BATCH, stamp.timeMillis(), origins, section, payloadBytes);
    Payload.writeFragments(output, records, stamp.expiryBaseMillis());
    return output.array();
  }

  /** {@code fragments} are from a {@link SplitPayloadWriter}. */
  public static byte[] encodePart(
      long gatewayIncarnation, long batchId, PartReference reference, ByteBuffer fragments) {
    var origins = List.of(new BatchOrigin(gatewayIncarnation, batchId, 0, 0));
    ByteBuffer output =
        writeHeader(EntryKind.PAYLOAD_PART, 0, origins, encodeNoRecords(), fragments.remaining());
    return reference.writeReference(output).put(fragments).array();
  }

  /** The mutations of {@code record} are in the parts that {@code reference} counts. */
  public static byte[] encodeSplitBatch(
      long gatewayIncarnation,
      long batchId,
      BatchStamp stamp,
      TransactionRecord record,
      PartReference reference) {
    var origins = List.of(new BatchOrigin(gatewayIncarnation, batchId, 0, 1));
    ByteBuffer section = ConflictSectionWriter.encodeSection(List.of(record), stamp.isMemoryFull());
    ByteBuffer output = writeHeader(EntryKind.SPLIT_BATCH, stamp.timeMillis(), origins, section, 0);
    return reference.writeReference(output).putLong(stamp.expiryBaseMillis()).array();
  }

  public static byte[] encodePartDiscard() {
    return writeHeader(EntryKind.PART_DISCARD, 0, List.of(), encodeNoRecords(), 0).array();
  }

  private static ByteBuffer encodeNoRecords() {
    return ConflictSectionWriter.encodeSection(List.of(), /* isMemoryFull= */ false);
  }

  private static ByteBuffer getHeaderBody(byte[] entry) {
    EntryKind kind = EntryKind.of(entry);
    return (kind.isBatch() ? kind : EntryKind.BATCH).getHeaderBody(entry);
  }

  /**
   * Returns the {@linkplain BatchStamp#timeMillis log time} of the batch {@code entry}, or 0 if it
   * has none. The times of adjacent batches of different gateways need not ascend.
   */
  public static long readTimeMillis(byte[] entry) {
    ByteBuffer header = getHeaderBody(entry);
    if (EntryKind.getVersion(entry) == 1) {
      return 0;
    }
    if (header.remaining() < FIXED_HEADER_BYTES) {
      throw new MalformedDataException("headerBodyBytes=" + header.remaining() + " is too low");
    }
    return header.getLong(header.position() + Integer.BYTES);
  }

  /** Allocates an entry, and returns a buffer that is positioned after its conflict section. */
  static ByteBuffer writeHeader(
      EntryKind kind,
      long timeMillis,
      List<BatchOrigin> origins,
      ByteBuffer section,
      int payloadBytes) {
    int headerBytes =
        FIXED_HEADER_BYTES
            + BatchOrigin.computeSizeBytes(origins)
            + section.remaining()
            + getTrailerBytes(kind, EntryKind.FORMAT_VERSION);
    ByteBuffer output = kind.allocateEntry(headerBytes, payloadBytes);
    BatchOrigin.writeOrigins(output.putInt(payloadBytes).putLong(timeMillis), origins);
    return output.put(section);
  }

  /** Returns the size of the header's fields after the conflict section. */
  private static int getTrailerBytes(EntryKind kind, int version) {
    return (kind.hasPartReference() ? PartReference.SIZE_BYTES : 0)
        + (hasExpiryBase(kind, version) ? Long.BYTES : 0);
  }

  private static boolean hasExpiryBase(EntryKind kind, int version) {
    return kind == EntryKind.SPLIT_BATCH && version >= 3;
  }

  /**
   * Decodes and validates all of {@code entry}, which may lack the fragments of other shards.
   *
   * @throws MalformedDataException if it is invalid or lacks a fragment of this shard
   */
  public void decodeEntry(byte[] entry) {
    ByteBuffer header = getHeaderBody(entry);
    kind = EntryKind.of(entry);
    formatVersion = EntryKind.getVersion(entry);
    timeMillis = readTimeMillis(entry);
    int originsOffset =
        header.position() + (formatVersion == 1 ? Integer.BYTES : FIXED_HEADER_BYTES);
    origins = BatchOrigin.readOrigins(entry, originsOffset);
    int sectionEnd =
        section.decodeSection(entry, originsOffset + BatchOrigin.computeSizeBytes(origins));
    if (sectionEnd + getTrailerBytes(kind, formatVersion) != header.limit()) {
      throw new MalformedDataException(
          "sectionEnd=" + sectionEnd + " differs from headerEnd=" + header.limit());
    }
    BatchOrigin.checkRecordCount(origins, section.getRecordCount());
    fullSizeBytes = header.limit() + header.getInt();
    partReference = kind.hasPartReference() ? PartReference.readReference(entry, sectionEnd) : null;
    expiryBaseMillis =
        hasExpiryBase(kind, formatVersion)
            ? Bytes.getLong(entry, sectionEnd + PartReference.SIZE_BYTES)
            : 0;
    splitPayload = null;
    if (kind != EntryKind.BATCH) {
      checkSplitEntry();
      return;
    }
    try {
      payload.decodeFragments(entry);
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new MalformedDataException("invalid payload: " + e.getMessage(), e);
    }
  }

  /**
   * Decodes and validates the entries that hold the mutations of this split batch.
   *
   * @throws MalformedDataException if they are invalid
   */
  public void decodeParts(List<byte[]> parts) {
    splitPayload = new SplitPayload(parts, buckets);
  }

  /** Decodes {@code part}, and throws if a mutation that lies wholly within it is invalid. */
  public void checkPart(byte[] part) {
    decodeEntry(part);
    SplitPayload.checkPart(part, getPartReference().index() == 0);
  }

  private void checkSplitEntry() {
    if (section.getRecordCount() != (kind == EntryKind.SPLIT_BATCH ? 1 : 0)
        || (partReference != null && partReference.index() < 0)) {
      throw new MalformedDataException(
          "recordCount=%d or partReference=%s is invalid for entryKind=%s"
              .formatted(section.getRecordCount(), partReference, kind));
    }
  }

  public EntryKind getKind() {
    return kind;
  }

  /** The entry must be a part or a split batch. */
  public PartReference getPartReference() {
    return requireNonNull(partReference);
  }

  /** Returns false for a split batch before {@link #decodeParts}. */
  public boolean hasMutations() {
    return kind == EntryKind.BATCH || splitPayload != null;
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
    if (kind == EntryKind.BATCH) {
      payload.emitMutations(record, position, sink);
    } else {
      requireNonNull(splitPayload).emitMutations(position, expiryBaseMillis, sink);
    }
  }
}
