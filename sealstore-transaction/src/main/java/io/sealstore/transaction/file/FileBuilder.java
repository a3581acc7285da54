package io.sealstore.transaction.file;

import io.sealstore.log.client.UploadSource;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.protocol.log.FileHash;
import io.sealstore.protocol.log.StoredFile;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;

/**
 * Builds a {@link CheckpointFile} in memory. One thread at a time uses it, but any may close it.
 */
public final class FileBuilder implements AutoCloseable {
  private final BucketRange buckets;
  private final int blockBytes;
  private final FileContents contents = new FileContents();
  private final MessageDigest digest = FileHash.createDigest();
  private final LongArrayList keys = new LongArrayList();
  private final LongArrayList endPositions = new LongArrayList();
  private final ByteArray block = new ByteArray();
  private final ByteArray frame = new ByteArray();
  private final LongArrayList fingerprintEnds = new LongArrayList();
  private final ByteArray fingerprints = new ByteArray();
  private long firstHash;
  private long lastHash;
  private long plainBytes;
  private int indexBytes;

  public FileBuilder(BucketRange buckets, int blockBytes) {
    this.buckets = buckets;
    this.blockBytes = blockBytes;
  }

  /** The keys must ascend: by unsigned partition hash, and then by their encoded bytes. */
  public void addRecords(RecordBuffer buffer) {
    var record = new RecordSlice();
    for (int offset = 0; offset < buffer.records.size; offset += record.getSizeBytes()) {
      long hash = record.wrapRecord(buffer.records.bytes, offset).computePartitionHash();
      if (block.size == 0) {
        firstHash = hash;
      } else if (hash != lastHash) {
        PartitionFilter.addFingerprint(fingerprints, hash);
      }
      lastHash = hash;
      record.copyTo(block);
      if (block.size >= blockBytes) {
        finishRecordBlock();
      }
    }
  }

  /** Adds the remaining bytes of {@code part}, a result of {@link ReplaySnapshot}. */
  public void addTablePart(ByteBuffer part) {
    addBlock(TableImport.TABLE_PART, part.array(), part.position(), part.remaining());
  }

  public void addVerdicts(VerdictPage page) {
    byte[] encoded = RecordCodec.encode(page, page.getRequiredVersion());
    long type = TableImport.VERDICT_PAGE + page.getRequiredVersion() - VersionRange.FIRST_VERSION;
    addBlock(type, encoded, 0, encoded.length);
  }

  /** Adds the index. The result can be read until {@link #close}. */
  public UploadSource finishFile(long[] bucketDigests, int clusterVersion) {
    if (block.size > 0) {
      finishRecordBlock();
    }
    byte[] index =
        RecordCodec.encode(
            new BlockIndex(keys.toLongArray(), endPositions.toLongArray(), bucketDigests));
    long indexPosition = contents.getSizeBytes();
    addFrame(index, 0, index.length);
    if (clusterVersion >= PartitionFilter.FIRST_VERSION && !fingerprintEnds.isEmpty()) {
      addFilter();
    }
    indexBytes = Math.toIntExact(contents.getSizeBytes() - indexPosition);
    return new UploadSource(
        contents.getSizeBytes(),
        FileHash.finishDigest(digest),
        (position, sizeBytes, onBytes) -> onBytes.accept(contents.readRange(position, sizeBytes)));
  }

  /** Returns the description of the finished file. */
  public CheckpointFile describeFile(StoredFile stored) {
    return new CheckpointFile(stored, buckets, indexBytes, plainBytes);
  }

  @Override
  public void close() {
    contents.close();
  }

  private void finishRecordBlock() {
    addBlock(firstHash, block.bytes, 0, block.size);
    fingerprintEnds.addLong(fingerprints.size);
    block.size = 0;
  }

  private void addFilter() {
    byte[] filter =
        RecordCodec.encode(
            new PartitionFilter(
                fingerprintEnds.toLongArray(),
                Arrays.copyOf(fingerprints.bytes, fingerprints.size)));
    BlockCompression.compressBlock(filter, 0, filter.length, frame);
    var header = new ByteArray();
    header.addBytes(
        BlockCompression.encodeSkipHeader(frame.size), 0, BlockCompression.SKIP_HEADER_BYTES);
    addContents(header);
    addContents(frame);
  }

  private void addBlock(long key, byte[] bytes, int offset, int sizeBytes) {
    addFrame(bytes, offset, sizeBytes);
    keys.addLong(key);
    endPositions.addLong(contents.getSizeBytes());
    plainBytes += sizeBytes;
  }

  private void addFrame(byte[] bytes, int offset, int sizeBytes) {
    BlockCompression.compressBlock(bytes, offset, sizeBytes, frame);
    addContents(frame);
  }

  private void addContents(ByteArray source) {
    digest.update(source.bytes, 0, source.size);
    contents.addBytes(source);
  }
}
