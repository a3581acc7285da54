package io.sealstore.transaction.format;

import static java.util.Objects.requireNonNull;

import io.sealstore.log.client.BarrierTime;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Bytes;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entry that holds the batches of one or more gateways. An instance is a reusable decoder for
 * one shard.
 *
 * <pre>
 * header   = u8 version, u8 kind, i32 payloadBytes, i64 timeMillis, i64 passedMillis,
 *            i64 barrierOffset, u16 originCount, origin*, conflict section, trailer
 * trailer  = [i64 uploadId, i32 index], [i64 expiryBaseMillis]
 *          | [i64 fenceValue], (i64 expireWithinMillis | TimeHistory)
 * origin   = i64 gatewayIncarnation, i64 batchId, u16 recordCount
 * </pre>
 *
 * <p>The fragments are the {@link Payload}. Version 1 has no {@code timeMillis}, and versions 1 to
 * 3 have no {@code passedMillis} and {@code barrierOffset}.
 *
 * <p>The entries of a split commit (rule 14) end their header with a {@link PartReference}. A part
 * has no record and the fragments of a {@link SplitPayload}, and a split batch has one record and
 * no fragment. A discard has neither. From version 3 on, a split batch also has {@code
 * expiryBaseMillis}. The other two trailers are those of a reset and an import of log time, which
 * have no record. Their {@code fenceValue} is negative, unlike the first field after it.
 */
public final class BatchEntry {
  private static final int STAMP_OFFSET = Integer.BYTES + Long.BYTES;
  private static final int FIXED_HEADER_BYTES = STAMP_OFFSET + 2 * Long.BYTES;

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
  private BarrierTime barrierTime = BarrierTime.NONE;
  private long expireWithinMillis;
  private long fenceValue;
  private @Nullable TimeHistory timeHistory;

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
    int payloadBytes = 0;
    for (TransactionRecord record : records) {
      payloadBytes += record.getPayloadBytes();
    }
    ByteBuffer output = writeHeader(EntryKind.BATCH, stamp, origins, records, payloadBytes);
    for (TransactionRecord record : records) {
      record.writeFragments(output, stamp.expiryBaseMillis());
    }
    return output.array();
  }

  /** {@code fragments} are from a {@link SplitPayloadWriter}. */
  public static byte[] encodePart(
      long gatewayIncarnation, long batchId, PartReference reference, ByteBuffer fragments) {
    var origins = List.of(new BatchOrigin(gatewayIncarnation, batchId, 0, 0));
    ByteBuffer output =
        writeHeader(
            EntryKind.PAYLOAD_PART, BatchStamp.NONE, origins, List.of(), fragments.remaining());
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
    ByteBuffer output = writeHeader(EntryKind.SPLIT_BATCH, stamp, origins, List.of(record), 0);
    return reference.writeReference(output).putLong(stamp.expiryBaseMillis()).array();
  }

  public static byte[] encodePartDiscard() {
    return writeHeader(EntryKind.PART_DISCARD, BatchStamp.NONE, List.of(), List.of(), 0).array();
  }

  /** Ends the records of user tables that have at most {@code expireWithinMillis} left. */
  public static byte[] encodeTimeReset(BarrierTime time, long expireWithinMillis) {
    return encodeTimeReset(time, expireWithinMillis, /* fenceValue= */ 0);
  }

  /** With a negative {@code fenceValue}, the entry counts only under that restore fence. */
  public static byte[] encodeTimeReset(BarrierTime time, long expireWithinMillis, long fenceValue) {
    var stamp = new BatchStamp(time.passedMillis(), 0, /* isMemoryFull= */ false, time);
    return writeTimeHeader(EntryKind.TIME_RESET, stamp, fenceValue, /* historyBytes= */ 0)
        .putLong(expireWithinMillis)
        .array();
  }

  public static byte[] encodeTimeImport(TimeHistory history) {
    return encodeTimeImport(history, /* fenceValue= */ 0);
  }

  public static byte[] encodeTimeImport(TimeHistory history, long fenceValue) {
    byte[] trailer = RecordCodec.encode(history);
    return writeTimeHeader(EntryKind.TIME_IMPORT, BatchStamp.NONE, fenceValue, trailer.length)
        .put(trailer)
        .array();
  }

  private static ByteBuffer writeTimeHeader(
      EntryKind kind, BatchStamp stamp, long fenceValue, int historyBytes) {
    int sectionBytes = Short.BYTES + (fenceValue < 0 ? Long.BYTES : 0) + historyBytes;
    ByteBuffer output = allocateEntry(kind, stamp, List.of(), sectionBytes, 0);
    ConflictSection.writeSection(output, List.of(), /* isMemoryFull= */ false);
    return fenceValue < 0 ? output.putLong(fenceValue) : output;
  }

  private static ByteBuffer getHeaderBody(byte[] entry) {
    EntryKind kind = EntryKind.of(entry);
    return (kind.isBatch() ? kind : EntryKind.BATCH).getHeaderBody(entry);
  }

  /**
   * Returns the {@linkplain BatchStamp#timeMillis commit time} of the batch {@code entry}, or 0 if
   * it has none. The times of adjacent batches of different gateways need not ascend.
   */
  public static long readTimeMillis(byte[] entry) {
    ByteBuffer header = getHeaderBody(entry);
    if (EntryKind.getVersion(entry) == 1) {
      return 0;
    }
    if (header.remaining() < getFixedHeaderBytes(EntryKind.getVersion(entry))) {
      throw new MalformedDataException("headerBodyBytes=" + header.remaining() + " is too low");
    }
    return header.getLong(header.position() + Integer.BYTES);
  }

  /** Allocates an entry, and returns a buffer that is positioned after its conflict section. */
  private static ByteBuffer writeHeader(
      EntryKind kind,
      BatchStamp stamp,
      List<BatchOrigin> origins,
      List<TransactionRecord> records,
      int payloadBytes) {
    int sectionBytes = ConflictSection.computeSizeBytes(records);
    ByteBuffer output = allocateEntry(kind, stamp, origins, sectionBytes, payloadBytes);
    return ConflictSection.writeSection(output, records, stamp.isMemoryFull());
  }

  /** Returns a buffer that is positioned at the conflict section of a new entry. */
  static ByteBuffer allocateEntry(
      EntryKind kind,
      BatchStamp stamp,
      List<BatchOrigin> origins,
      int sectionBytes,
      int payloadBytes) {
    int headerBytes =
        FIXED_HEADER_BYTES
            + BatchOrigin.computeSizeBytes(origins)
            + sectionBytes
            + getTrailerBytes(kind, EntryKind.FORMAT_VERSION);
    ByteBuffer output = kind.allocateEntry(headerBytes, payloadBytes);
    output.putInt(payloadBytes).putLong(stamp.timeMillis());
    output.putLong(stamp.barrierTime().passedMillis()).putLong(stamp.barrierTime().offset());
    BatchOrigin.writeOrigins(output, origins);
    return output;
  }

  private static int getFixedHeaderBytes(int version) {
    return switch (version) {
      case 1 -> Integer.BYTES;
      case 2, 3 -> STAMP_OFFSET;
      default -> FIXED_HEADER_BYTES;
    };
  }

  /** Returns the size of the header's fixed fields after the conflict section. */
  private static int getTrailerBytes(EntryKind kind, int version) {
    return (kind.hasPartReference() ? PartReference.SIZE_BYTES : 0)
        + (hasExpiryBase(kind, version) || kind == EntryKind.TIME_RESET ? Long.BYTES : 0);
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
    decodeHeader(entry);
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

  void decodeHeader(byte[] entry) {
    ByteBuffer header = getHeaderBody(entry);
    kind = EntryKind.of(entry);
    formatVersion = EntryKind.getVersion(entry);
    timeMillis = readTimeMillis(entry);
    barrierTime =
        formatVersion < 4 ? BarrierTime.NONE : readStamp(entry, header.position() + STAMP_OFFSET);
    int originsOffset = header.position() + getFixedHeaderBytes(formatVersion);
    origins = BatchOrigin.readOrigins(entry, originsOffset);
    int sectionEnd =
        section.decodeSection(entry, originsOffset + BatchOrigin.computeSizeBytes(origins));
    fenceValue =
        (kind == EntryKind.TIME_RESET || kind == EntryKind.TIME_IMPORT)
                && sectionEnd + Long.BYTES < header.limit()
            ? Math.min(0, Bytes.getLong(entry, sectionEnd))
            : 0;
    sectionEnd += fenceValue < 0 ? Long.BYTES : 0;
    if (kind == EntryKind.TIME_IMPORT && sectionEnd <= header.limit()) {
      byte[] trailer = Arrays.copyOfRange(entry, sectionEnd, header.limit());
      timeHistory = RecordCodec.decode(TimeHistory.class, trailer);
    } else if (sectionEnd + getTrailerBytes(kind, formatVersion) != header.limit()) {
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
    expireWithinMillis = kind == EntryKind.TIME_RESET ? Bytes.getLong(entry, sectionEnd) : 0;
    splitPayload = null;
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

  private static BarrierTime readStamp(byte[] entry, int offset) {
    long passedMillis = Bytes.getLong(entry, offset);
    return new BarrierTime(Bytes.getLong(entry, offset + Long.BYTES), passedMillis, Long.MAX_VALUE);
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

  /** Returns the round that stamped the entry, without its upper bound, which is not stored. */
  public BarrierTime getBarrierTime() {
    return barrierTime;
  }

  /** See {@link #encodeTimeReset}. */
  public long getExpireWithinMillis() {
    return expireWithinMillis;
  }

  /** Returns the restore fence that a reset or an import requires, or 0. */
  public long getFenceValue() {
    return fenceValue;
  }

  /** The entry must be a {@link EntryKind#TIME_IMPORT}. */
  public TimeHistory getTimeHistory() {
    return requireNonNull(timeHistory);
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
