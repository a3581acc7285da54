package io.sealstore.transaction.checkpoint;

/**
 * Spreads one checkpoint evenly over a window of the log. Each later commit waits for a chunk, so a
 * chunk holds only what has been earned since the last one: slow logs get small chunks.
 */
final class CheckpointPacer {
  private static final int MAX_CHUNK_SIZE_RATIO = 8;

  /** Bounds the manifest, which lists every chunk. */
  private static final int PREFERRED_MAX_CHUNK_COUNT = 1 << 15;

  /** Bounds the burst after a stall. What it cuts off is spread over the rest of the window. */
  private static final int MAX_CREDIT_CHUNKS = 2;

  /** An overloaded reader has few, long steps. With the usual bound it would let the disks fill. */
  private static final int MAX_LATE_CREDIT_CHUNKS = 16;

  /** A checkpoint that is behind its window, on disks with headroom, gets this much faster. */
  private static final double MAX_CATCH_UP_SPEEDUP = 1.25;

  /** After this many windows, the time of a restart matters more than the latency of commits. */
  private static final int MAX_THROTTLED_WINDOWS = 2;

  /** Slow disks release these later, which throttles the checkpoint instead of the commits. */
  private static final int MAX_THROTTLED_PENDING_CHUNKS = 16;

  /** Each later commit waits for the unreleased chunks, so an unpaced checkpoint keeps few. */
  private static final int MAX_UNPACED_PENDING_CHUNKS = 4;

  /** A chunk is pending until this reader replays it, which can take a second under overload. */
  private static final int MAX_PENDING_CHUNKS = 512;

  private final CheckpointSettings settings;
  private final CheckpointWriter writer;
  private final int minChunkBytes;
  private final boolean hasFixedChunks;

  private long creditedNanos;
  private long creditedLogBytes;
  private double creditBytes;
  private int maxCreditChunks = MAX_CREDIT_CHUNKS;
  private int maxPendingChunks = MAX_THROTTLED_PENDING_CHUNKS;

  /** With {@code hasFixedChunks}, the pace has no effect on where chunks end. */
  CheckpointPacer(
      CheckpointSettings settings, CheckpointWriter writer, boolean hasFixedChunks, long nowNanos) {
    this.hasFixedChunks = hasFixedChunks;
    this.settings = settings;
    this.writer = writer;
    this.minChunkBytes =
        Math.clamp(
            writer.getEstimatedBytes() / PREFERRED_MAX_CHUNK_COUNT,
            settings.chunkBytes() / MAX_CHUNK_SIZE_RATIO,
            settings.chunkBytes());
    this.creditedNanos = nowNanos;
    // The first chunk tells the other replicas at once that the checkpoint has a writer.
    this.creditBytes = minChunkBytes;
  }

  /**
   * Earns credit for the time and the batches since the last call.
   *
   * @param spaceSpeedup the result of {@link SpaceForecast#computeSpeedup}
   */
  void addCredit(long nowNanos, long windowBytes, double spaceSpeedup) {
    long growthBytes = writer.getLogGrowthBytes();
    double evenPace = (double) writer.getEstimatedBytes() / Math.max(1, windowBytes);
    double windowSpeedup =
        writer.getRemainingShare() * windowBytes / Math.max(1, windowBytes - creditedLogBytes);
    double speedup = Math.max(spaceSpeedup, Math.clamp(windowSpeedup, 1, MAX_CATCH_UP_SPEEDUP));
    double idleBytes = (nowNanos - creditedNanos) / 1e9 * settings.minBytesPerSecond();
    creditBytes += Math.max(idleBytes, speedup * evenPace * (growthBytes - creditedLogBytes));
    maxCreditChunks = speedup >= MAX_CATCH_UP_SPEEDUP ? MAX_LATE_CREDIT_CHUNKS : MAX_CREDIT_CHUNKS;
    boolean isUrgent =
        spaceSpeedup > SpaceForecast.MAX_MARGIN_SPEEDUP
            || growthBytes > MAX_THROTTLED_WINDOWS * windowBytes;
    maxPendingChunks = isUrgent ? MAX_PENDING_CHUNKS : MAX_THROTTLED_PENDING_CHUNKS;
    creditBytes = Math.min(creditBytes, maxCreditChunks * settings.chunkBytes());
    creditedNanos = nowNanos;
    creditedLogBytes = growthBytes;
  }

  /** Writes what the credit allows, or, if {@code isUnpaced}, what the log accepts. */
  void writeChunks(boolean isUnpaced) {
    if (isUnpaced && writer.getPendingCount() < MAX_UNPACED_PENDING_CHUNKS) {
      creditBytes = Math.max(creditBytes, settings.chunkBytes());
    }
    for (int count = 0; count < maxCreditChunks && canWriteChunk(); count++) {
      long writtenBytes = writer.getWrittenBytes();
      int earnedBytes = (int) Math.min(creditBytes, settings.chunkBytes());
      writer.writeChunk(hasFixedChunks ? settings.chunkBytes() : earnedBytes);
      creditBytes -= writer.getWrittenBytes() - writtenBytes;
    }
  }

  private boolean canWriteChunk() {
    return creditBytes >= minChunkBytes
        && writer.hasMoreChunks()
        && writer.getPendingCount() < maxPendingChunks;
  }
}
