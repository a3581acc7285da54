package io.sealstore.transaction.file;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.StoredFile;

/**
 * An immutable file of a checkpoint. Each block, the index and the filter is one Zstandard frame
 * with a checksum.
 *
 * <pre>
 * file = block*, BlockIndex, [PartitionFilter]
 * </pre>
 *
 * @param buckets those whose records it holds, or none for the replay tables
 * @param indexBytes the size of the index and the filter
 * @param plainBytes the size of the blocks before compression
 */
public record CheckpointFile(
    StoredFile stored, BucketRange buckets, int indexBytes, long plainBytes) {
  public CheckpointFile {
    if (indexBytes <= 0 || indexBytes > stored.sizeBytes() || plainBytes < 0) {
      throw new IllegalArgumentException(
          "indexBytes=%d or plainBytes=%d is invalid for file=%s"
              .formatted(indexBytes, plainBytes, stored));
    }
  }

  public FileRange getIndexRange() {
    return new FileRange(stored, stored.sizeBytes() - indexBytes, indexBytes);
  }

  /** Returns the share of the plain size that {@code range} has if the buckets are equal. */
  public long estimatePlainBytes(BucketRange range) {
    return plainBytes * range.getBucketCount() / buckets.getBucketCount();
  }
}
