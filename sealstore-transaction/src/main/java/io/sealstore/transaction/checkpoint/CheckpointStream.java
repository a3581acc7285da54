package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Worker;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkHeader;
import io.sealstore.transaction.checkpoint.CheckpointPace.LogPoint;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/**
 * One reader's part in a sequence of checkpoints: those of the tables, or the slices of a range of
 * buckets. The reader of rank 0 owns the stream. The others see its chunks in the log and take over
 * by rank when there are none, so they need no election.
 */
final class CheckpointStream {
  /** Slow disks release these later, which throttles the checkpoint instead of the commits. */
  private static final int MAX_PENDING_CHUNKS = 8;

  private static final int MAX_UNPACED_PENDING_CHUNKS = 2;

  /** An overloaded reader has few, long steps, and replays its chunks late. */
  private static final int LATE_WORK_FACTOR = 16;

  /** A reader that has taken over leaves the owner this part of the delay to resume its stream. */
  private static final int HANDBACK_DELAY_DIVISOR = 8;

  /**
   * How fast a checkpoint is written.
   *
   * @param bytesPerCycle what the growth of the log earns
   * @param minBytesPerSecond what time earns, if that is more
   * @param isLate whether the time of a restart, or the disks, matter more than commits' latency
   * @param isUnpaced whether chunks are written as fast as the log accepts them
   */
  record Rate(double bytesPerCycle, double minBytesPerSecond, boolean isLate, boolean isUnpaced) {}

  private final Environment environment;
  private final CheckpointSettings settings;
  private final BucketRange buckets;
  private final int rank;
  private final ConfirmingAppender appender;
  private final Worker compressor;
  private final Metrics.Counter startCounter;
  private final Metrics.Counter takeoverCounter;
  private final Metrics.Counter abandonCounter;
  private final Metrics.Counter writtenBytesCounter;
  private @Nullable CheckpointWriter writer;
  private Rate rate = new Rate(0, 0, false, false);
  private OptionalDouble compressionRatio = OptionalDouble.empty();
  private double creditBytes;
  private long creditedNanos;
  private long chunkNanos;
  private LogPoint creditedPoint = new LogPoint(0, 0);

  /** When the next checkpoint became due. */
  private long dueNanos;

  /** The offset that this reader must replay before it uses its turn, if it has one. */
  private long turnOffset = Long.MAX_VALUE;

  /** Whether this reader wrote the stream's last manifest, and no other has written since. */
  private boolean isLastWriter;

  /** The checkpoint that another reader was last seen writing, and the point of its first chunk. */
  private @Nullable ChunkHeader otherHeader;

  private LogPoint otherStart = new LogPoint(0, 0);

  /** Until then, that reader counts as alive. */
  private long otherDeadlineNanos;

  /** {@code buckets} is {@link BucketRange#NONE} for the tables. */
  CheckpointStream(
      Environment environment,
      CheckpointSettings settings,
      ConfirmingAppender appender,
      Worker compressor,
      BucketRange buckets,
      int rank) {
    this.environment = environment;
    this.settings = settings;
    this.appender = appender;
    this.compressor = compressor;
    this.buckets = buckets;
    this.rank = rank;
    this.dueNanos = environment.getNanoTime();
    this.otherDeadlineNanos = dueNanos;
    Metrics metrics = environment.getMetrics();
    this.startCounter = metrics.getCounter("checkpoint_starts", "Slices and tables started");
    this.takeoverCounter =
        metrics.getCounter("checkpoint_takeovers", "Checkpoints started for another reader");
    this.abandonCounter =
        metrics.getCounter("checkpoint_abandons", "Checkpoints given up before their manifest");
    this.writtenBytesCounter = metrics.getCounter("checkpoint_written_bytes", "Size of chunks");
  }

  BucketRange getBuckets() {
    return buckets;
  }

  boolean holdsTables() {
    return buckets.equals(BucketRange.NONE);
  }

  @Nullable CheckpointWriter getWriter() {
    return writer;
  }

  int getPendingCount() {
    return appender.getPendingCount() + (writer == null ? 0 : writer.getCompressingCount());
  }

  /** Returns the size of this reader's last checkpoint as a share of its estimate. */
  OptionalDouble getCompressionRatio() {
    return compressionRatio;
  }

  void setRate(Rate rate) {
    this.rate = rate;
  }

  void handleChunk(long epoch, ChunkHeader header, LogPoint point, CheckpointPace pace) {
    // An entry that was appended twice is no longer pending, but has the writer's header.
    if (appender.handleEntry(epoch, point.offset())
        || !contains(header.buckets())
        || (writer != null && writer.getHeader().equals(header))) {
      return;
    }
    if (!header.equals(otherHeader)) {
      otherHeader = header;
      otherStart = point;
    }
    // A writer that is this slow would let the disks fill.
    if (pace.countCycles(otherStart, point) < CheckpointPace.MAX_REPLAYED_CYCLES) {
      isLastWriter = false;
      otherDeadlineNanos = environment.getNanoTime() + (rank + 1) * settings.takeoverDelayNanos();
      if (rank > 0) {
        stopWriting();
      }
    }
  }

  /** {@code catalog} must already contain the manifest. */
  void handleManifest(long epoch, long offset, BucketRange covered, CheckpointCatalog catalog) {
    if (!contains(covered)) {
      return;
    }
    isLastWriter = appender.handleEntry(epoch, offset);
    dueNanos = environment.getNanoTime();
    otherDeadlineNanos = dueNanos;
    turnOffset = Long.MAX_VALUE;
    if (isLastWriter && writer != null) {
      compressionRatio = OptionalDouble.of(writer.computeCompressionRatio());
      writer = null;
    } else if (writer != null && catalog.supersedes(writer.getHeader())) {
      stopWriting();
    }
  }

  /**
   * Returns whether this reader should start the stream's next checkpoint. It first replays {@code
   * requiredOffset} as of the start of its turn, so that a lag does not restart the wait.
   */
  boolean updateTurn(boolean isDue, long appliedOffset, long requiredOffset) {
    long nowNanos = environment.getNanoTime();
    if (!isDue) {
      dueNanos = nowNanos;
    }
    long delayNanos = rank * settings.takeoverDelayNanos();
    if (isLastWriter) {
      delayNanos = Math.min(delayNanos, settings.takeoverDelayNanos() / HANDBACK_DELAY_DIVISOR);
    }
    boolean hasTurn =
        isDue
            && writer == null
            && nowNanos - dueNanos >= delayNanos
            && nowNanos - otherDeadlineNanos >= 0;
    turnOffset = hasTurn ? Math.min(turnOffset, requiredOffset) : Long.MAX_VALUE;
    return appliedOffset >= turnOffset;
  }

  /** {@code source} must be of the state that has applied the log through {@code start}. */
  void startWriting(BucketRange slice, LogPoint start, ChunkSource source) {
    writer =
        new CheckpointWriter(
            appender,
            compressor,
            writtenBytesCounter::add,
            new ChunkHeader(slice, start.offset()),
            start,
            source);
    creditedNanos = environment.getNanoTime();
    chunkNanos = creditedNanos;
    creditedPoint = start;
    creditBytes = settings.getStepBytes();
    // This tells the other readers at once that the checkpoint has a writer.
    writer.writeKeepAlive();
    startCounter.increment();
    takeoverCounter.add(rank > 0 ? 1 : 0);
  }

  void stopWriting() {
    if (writer != null) {
      abandonCounter.increment();
      writer.cancelAppends();
      writer = null;
    }
  }

  /** Writes the chunks that the log has earned through {@code now}, or else the manifest. */
  void runStep(LogPoint now, CheckpointPace pace) {
    if (writer == null) {
      return;
    }
    int workFactor = rate.isLate() ? LATE_WORK_FACTOR : 1;
    addCredit(now, pace, workFactor);
    int maxCallCount = Math.min(workFactor, workFactor * MAX_PENDING_CHUNKS - getPendingCount());
    long spareBytes = (long) Math.floor(creditBytes) - settings.getStepBytes();
    if (writer.hasMoreChunks() && maxCallCount > 0 && spareBytes >= 0) {
      writer.startStep(
          settings.chunkBytes(),
          maxCallCount,
          spareBytes,
          copiedBytes -> creditBytes -= copiedBytes);
    }
    if (getPendingCount() > 0) {
      chunkNanos = creditedNanos;
    } else if (writer.hasMoreChunks()
        && creditedNanos - chunkNanos >= settings.takeoverDelayNanos() / 2) {
      writer.writeKeepAlive();
    }
    writer.appendManifestIfReady();
  }

  private void addCredit(LogPoint now, CheckpointPace pace, int workFactor) {
    long nowNanos = environment.getNanoTime();
    double idleBytes = (nowNanos - creditedNanos) / 1e9 * rate.minBytesPerSecond();
    creditBytes += Math.max(idleBytes, rate.bytesPerCycle() * pace.countCycles(creditedPoint, now));
    if (rate.isUnpaced() && getPendingCount() < MAX_UNPACED_PENDING_CHUNKS) {
      creditBytes = Math.max(creditBytes, settings.getStepBytes());
    }
    // Bounds the burst after a stall.
    creditBytes = Math.min(creditBytes, (double) workFactor * settings.chunkBytes());
    creditedNanos = nowNanos;
    creditedPoint = now;
  }

  private boolean contains(BucketRange other) {
    return holdsTables() ? other.equals(BucketRange.NONE) : buckets.overlaps(other);
  }
}
