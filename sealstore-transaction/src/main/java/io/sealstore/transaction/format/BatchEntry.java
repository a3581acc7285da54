package io.sealstore.transaction.format;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.FragmentCursor;
import io.sealstore.protocol.transaction.Mutation;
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
 * fragment = u16 recordIndex, u16 mutationIndex, u16 keySize, u8 isDelete, key, value
 * </pre>
 *
 * <p>There is one fragment per mutation, in order, and its tag is the key's bucket.
 */
public final class BatchEntry {
  private static final int FIXED_HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;
  private static final int MUTATION_INDEX_OFFSET = 2;
  private static final int KEY_SIZE_OFFSET = 4;
  private static final int IS_DELETE_OFFSET = 6;
  private static final int KEY_OFFSET = 7;

  private final BucketRange buckets;
  private final ConflictSection section = new ConflictSection();
  private long gatewayIncarnation;
  private long batchId;
  private int fullSizeBytes;

  /** The offsets of this shard's fragments, in the order of their writes. */
  private int[] fragmentOffsets = {};

  /** For each write and for the end of the section, the number of this shard's writes before it. */
  private int[] fragmentStarts = {};

  public BatchEntry(BucketRange buckets) {
    this.buckets = buckets;
  }

  public static byte[] encode(
      long gatewayIncarnation, long batchId, List<TransactionRecord> records) {
    int payloadBytes = 0;
    for (TransactionRecord record : records) {
      for (Mutation mutation : record.mutations()) {
        payloadBytes += Entries.FRAGMENT_PREFIX_BYTES + KEY_OFFSET + mutation.getSizeBytes();
      }
    }
    int headerBytes = FIXED_HEADER_BYTES + ConflictSectionWriter.computeSizeBytes(records);
    ByteBuffer output = EntryKind.BATCH.allocateEntry(headerBytes, payloadBytes);
    ConflictSectionWriter.writeSection(
        output.putLong(gatewayIncarnation).putLong(batchId).putInt(payloadBytes), records);
    for (int recordIndex = 0; recordIndex < records.size(); recordIndex++) {
      List<Mutation> mutations = records.get(recordIndex).mutations();
      for (int mutationIndex = 0; mutationIndex < mutations.size(); mutationIndex++) {
        writeFragment(output, recordIndex, mutationIndex, mutations.get(mutationIndex));
      }
    }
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
    countShardWrites();
    try {
      indexFragments(entry);
    } catch (IndexOutOfBoundsException e) {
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
    byte[] entry = section.getBytes();
    int endIndex = fragmentStarts[record.getWriteEnd()];
    for (int index = fragmentStarts[record.getWriteStart()]; index < endIndex; index++) {
      int offset = fragmentOffsets[index];
      int keySize = Bytes.getUnsignedShort(entry, offset + KEY_SIZE_OFFSET);
      int fragmentSize = Bytes.getInt(entry, offset - Integer.BYTES);
      boolean isDelete = entry[offset + IS_DELETE_OFFSET] != 0;
      sink.applyMutation(
          position,
          entry,
          offset + KEY_OFFSET,
          keySize,
          offset + KEY_OFFSET + keySize,
          isDelete ? MutationSink.DELETE : fragmentSize - KEY_OFFSET - keySize);
    }
  }

  /** Has no branch on a write's shard, which the CPU could not predict. */
  private void countShardWrites() {
    int writeCount = section.getWriteCount();
    if (fragmentStarts.length <= writeCount) {
      fragmentStarts = new int[2 * writeCount + 1];
      fragmentOffsets = new int[2 * writeCount];
    }
    int shardWriteCount = 0;
    for (int writeIndex = 0; writeIndex < writeCount; writeIndex++) {
      int bucket = BucketRange.getBucket(section.getPartitionHash(writeIndex));
      int signBitIfContained = (bucket - buckets.to()) & ~(bucket - buckets.from());
      shardWriteCount += signBitIfContained >>> (Integer.SIZE - 1);
      fragmentStarts[writeIndex + 1] = shardWriteCount;
    }
  }

  private void indexFragments(byte[] entry) {
    int fragmentCount = 0;
    for (var cursor = new FragmentCursor(entry); cursor.advance(); ) {
      if (buckets.contains(cursor.getTag())) {
        int writeIndex = findWriteIndex(entry, cursor.getOffset(), cursor.getSize());
        if (fragmentStarts[writeIndex] != fragmentCount
            || fragmentStarts[writeIndex + 1] == fragmentCount) {
          throw new MalformedDataException(
              "writeIndex=" + writeIndex + " is not the next write of " + buckets);
        }
        fragmentOffsets[fragmentCount++] = cursor.getOffset();
      }
    }
    int expectedCount = fragmentStarts[section.getWriteCount()];
    if (fragmentCount != expectedCount) {
      throw new MalformedDataException(
          "fragmentCount=%d of %s is below writeCount=%d"
              .formatted(fragmentCount, buckets, expectedCount));
    }
  }

  private int findWriteIndex(byte[] entry, int offset, int size) {
    int recordIndex = Bytes.getUnsignedShort(entry, offset);
    int mutationIndex = Bytes.getUnsignedShort(entry, offset + MUTATION_INDEX_OFFSET);
    int keySize = Bytes.getUnsignedShort(entry, offset + KEY_SIZE_OFFSET);
    int valueSize = size - KEY_OFFSET - keySize;
    if (recordIndex < section.getRecordCount()
        && valueSize >= 0
        && valueSize <= Limits.MAX_VALUE_BYTES) {
      RecordView record = section.getRecord(recordIndex);
      int writeIndex = record.getWriteStart() + mutationIndex;
      int prefixSize = Key.readPrefixSize(entry, offset + KEY_OFFSET);
      if (writeIndex < record.getWriteEnd()
          && prefixSize + section.getSortKeySize(writeIndex) == keySize) {
        return writeIndex;
      }
    }
    throw new MalformedDataException(
        "invalid fragment with recordIndex=%d, mutationIndex=%d, keySize=%d, size=%d"
            .formatted(recordIndex, mutationIndex, keySize, size));
  }

  private static void writeFragment(
      ByteBuffer output, int recordIndex, int mutationIndex, Mutation mutation) {
    int bucket = BucketRange.getBucket(mutation.key().getPartitionHash());
    byte[] key = mutation.key().getEncoded();
    Entries.beginFragment(output, bucket, KEY_OFFSET + mutation.getSizeBytes());
    output
        .putShort((short) recordIndex)
        .putShort((short) mutationIndex)
        .putShort((short) key.length)
        .put((byte) (mutation.isDelete() ? 1 : 0))
        .put(key)
        .put(mutation.value());
  }
}
