package io.sealstore.transaction.checkpoint;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.log.client.FilePublisher;
import io.sealstore.log.client.Publication;
import io.sealstore.log.client.UploadSource;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Worker;
import io.sealstore.transaction.file.FileBuilder;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Writes one file of a checkpoint. It is uploaded, and named by a manifest, only after the state
 * has passed its audit (rule 11).
 */
final class CheckpointWriter {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointWriter.class);

  /** A file that takes this long is logged. */
  private static final long SLOW_FILE_MILLIS = 10_000;

  /**
   * The steps that may be in the store's queue, where reads wait behind them, while the writer is
   * behind its pace. On a busy reader the round trip of a step takes 30 times as long as its work.
   */
  private static final int MAX_COPYING_STEP_COUNT = 8;

  /** Those, and the steps that may wait for the compressor. */
  private static final int MAX_PENDING_STEP_COUNT = 2 * MAX_COPYING_STEP_COUNT;

  enum Phase {
    COPYING,
    FINISHING,
    COPIED,
    AUDITING,
    PUBLISHING,
    CLOSED
  }

  private final Environment environment;
  private final long startNanos;
  private final Worker compressor;
  private final CheckpointSettings settings;
  private final FileManifest plan;
  private final FileCopy copy;
  private final int clusterVersion;
  private final FileBuilder builder;
  private final LongConsumer onProgress;
  private Phase phase = Phase.COPYING;
  private boolean hasLastStep;
  private boolean isManifestAllowed;
  private int copyingStepCount;
  private int pendingStepCount;
  private long lastStepBytes;
  private long stepCount;
  private long copyMillis;
  private long auditMillis;
  private @Nullable UploadSource upload;
  private @Nullable Publication publication;

  /**
   * Creates a writer that has yet to run its first step.
   *
   * @param plan the manifest without the new file
   * @param onProgress follows each event of the copy, with the bytes that count towards the pace
   */
  CheckpointWriter(
      Environment environment,
      Worker compressor,
      CheckpointSettings settings,
      FileManifest plan,
      FileCopy copy,
      int clusterVersion,
      LongConsumer onProgress) {
    this.environment = environment;
    this.startNanos = environment.getNanoTime();
    this.compressor = compressor;
    this.settings = settings;
    this.plan = plan;
    this.copy = copy;
    this.clusterVersion = clusterVersion;
    this.builder = new FileBuilder(plan.header().buckets(), settings.getBlockBytes());
    this.onProgress = onProgress;
  }

  FileManifest getPlan() {
    return plan;
  }

  BucketRange getBuckets() {
    return plan.header().buckets();
  }

  Phase getPhase() {
    return phase;
  }

  /** Returns 0 until the file is finished. */
  long getFileBytes() {
    return upload == null ? 0 : upload.sizeBytes();
  }

  FileCopy getCopy() {
    return copy;
  }

  /**
   * Starts steps until about {@code creditBytes}, or at least one, are being copied. Returns false
   * if the copy waits for evicted records, whose arrival it does not report.
   */
  boolean continueCopy(double creditBytes) {
    if (!copy.prepareSteps(onProgress)) {
      return false;
    }
    // The step of a delta passes many unchanged records.
    long maxStepCount = 1L + (int) (creditBytes / Math.max(settings.stepBytes(), lastStepBytes));
    while (phase == Phase.COPYING
        && !hasLastStep
        && copyingStepCount < Math.clamp(maxStepCount, 1, MAX_COPYING_STEP_COUNT)
        && pendingStepCount < MAX_PENDING_STEP_COUNT) {
      copyingStepCount++;
      pendingStepCount++;
      copy.startStep(settings.stepBytes(), this::compressStep);
    }
    return true;
  }

  void recordAuditStart() {
    phase = Phase.AUDITING;
  }

  /** Until this call, the file is uploaded but no manifest names it. */
  void allowManifest() {
    isManifestAllowed = true;
    if (publication != null) {
      publication.setManifestAllowed(true);
    }
  }

  /** Must follow a successful audit. Returns the size of the upload. */
  long publishFile(FilePublisher publisher) {
    if (phase != Phase.AUDITING) {
      return 0;
    }
    phase = Phase.PUBLISHING;
    auditMillis = getElapsedMillis() - copyMillis;
    UploadSource source = Objects.requireNonNull(upload);
    // The catalog learns of the manifest from the log, like that of every other reader.
    publication =
        publisher.publishFiles(
            plan.header().startOffset(),
            List.of(source),
            stored ->
                CheckpointEntries.encodeManifest(
                    plan.withFile(builder.describeFile(stored.getFirst()))));
    publication.setManifestAllowed(isManifestAllowed);
    return source.sizeBytes();
  }

  void close() {
    LOG.atLevel(getElapsedMillis() >= SLOW_FILE_MILLIS ? Level.INFO : Level.DEBUG)
        .log(
            "Closed file of generation={} buckets={} in phase={} after elapsedMillis={} with copyMillis={}"
                + " auditMillis={} stepCount={} layerCount={} sizeBytes={}",
            plan.generation(),
            getBuckets(),
            phase,
            getElapsedMillis(),
            copyMillis,
            auditMillis,
            stepCount,
            plan.files().size(),
            getFileBytes());
    phase = Phase.CLOSED;
    copy.stopCopy();
    if (publication != null) {
      publication.close();
    }
    releaseMemory();
  }

  /** The compressor may still be adding to the file, or may have stopped. */
  void releaseMemory() {
    builder.close();
  }

  private long getElapsedMillis() {
    return NANOSECONDS.toMillis(environment.getNanoTime() - startNanos);
  }

  private void compressStep(FileCopy.Step step) {
    if (phase != Phase.COPYING || hasLastStep) {
      return;
    }
    copyingStepCount--;
    stepCount++;
    hasLastStep = step.isLast();
    lastStepBytes = step.visitedBytes();
    compressor.submitTask(() -> {
      boolean hasMore = step.output().writeTo(builder);
      compressor.postEvent(() -> handleCompressed(hasMore));
    });
    onProgress.accept(step.visitedBytes());
  }

  private void handleCompressed(boolean hasMore) {
    pendingStepCount--;
    if (phase == Phase.COPYING && !hasMore) {
      phase = Phase.FINISHING;
      long[] digests = copy.getBucketDigests();
      compressor.submitTask(() -> {
        UploadSource finished = builder.finishFile(digests, clusterVersion);
        compressor.postEvent(() -> handleFinished(finished));
      });
    }
    onProgress.accept(0);
  }

  private void handleFinished(UploadSource finished) {
    if (phase == Phase.FINISHING) {
      phase = Phase.COPIED;
      copyMillis = getElapsedMillis();
      upload = finished;
      copy.releaseState();
      onProgress.accept(0);
    }
  }
}
