package io.sealstore.transaction.checkpoint;

/**
 * Corrects {@link CheckpointedState#estimateBytes}, which ignores shared key prefixes, by the size
 * of this shard's last checkpoint. Only the schedule uses the result: the disks' reserve must hold
 * whatever the records become.
 */
final class SizeEstimator {
  /** Bounds the error after records were replaced by ones that share no prefix. */
  private static final double MIN_RATIO = 0.5;

  private long startOffset = -1;
  private long startEstimateBytes;
  private double ratio = 1;

  void recordChunk(long chunkStartOffset, long estimateBytes) {
    if (chunkStartOffset > startOffset) {
      startOffset = chunkStartOffset;
      startEstimateBytes = estimateBytes;
    }
  }

  void recordManifest(CheckpointEntries.ManifestHeader header, long estimateBytes) {
    // The records may have grown or shrunk meanwhile, and the lower size gives the safer ratio.
    long lowerBytes = Math.min(startEstimateBytes, estimateBytes);
    if (header.startOffset() == startOffset && lowerBytes > 0) {
      ratio = Math.clamp((double) header.sizeBytes() / lowerBytes, MIN_RATIO, 1);
    }
  }

  long correctEstimate(long estimateBytes) {
    return (long) (ratio * estimateBytes);
  }
}
