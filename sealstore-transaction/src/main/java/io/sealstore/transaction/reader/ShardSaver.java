package io.sealstore.transaction.reader;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.sealstore.Key;
import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.log.disk.Disk;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.runtime.Backoff;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transaction.checkpoint.Checkpoints;
import io.sealstore.transaction.file.FileSet;
import io.sealstore.transaction.file.MutationBuffer;
import io.sealstore.transaction.file.Savepoint;
import io.sealstore.transaction.file.ShardFileSettings;
import io.sealstore.transaction.file.VerdictPage;
import io.sealstore.transaction.format.MutationSink;
import io.sealstore.transaction.replay.ReplaySnapshot;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.CorruptRecordException;
import io.sealstore.transaction.store.RecordCursor;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a copy of the shard in the reader's files. It buffers the committed mutations, has each
 * full buffer written as a run, and at intervals adds the other state as a savepoint. Replay never
 * waits for it: after any failure, and when the disk falls behind, it deletes the files. It later
 * starts again by copying the records from memory, between the mutations that continue to arrive.
 */
final class ShardSaver {
  private static final Logger LOG = LoggerFactory.getLogger(ShardSaver.class);

  private static final int MAX_PENDING_RUN_COUNT = 4;

  /** The tables are written whole, so they are at most half of what the log grows by. */
  private static final int LOG_BYTES_PER_TABLE_BYTE = 2;

  /** A step of the copy takes about a quarter of its period. */
  private static final int COPY_BYTES_PER_VISIT = 512;

  /** Each start copies the whole shard. */
  private static final Backoff RESTART_BACKOFF =
      new Backoff(Timing.REFRESH_INTERVAL_NANOS, MINUTES.toNanos(10));

  private enum Phase {
    /** It is not yet known whether the files are usable. */
    OPENING,
    DELETING,
    WITHOUT_FILES,
    RECORDING
  }

  private final NodeContext context;
  private final Environment environment;
  private final CacheDisk disk;
  private final ShardFileSettings settings;
  private final BucketRange buckets;
  private final FileSet files;
  private final ReleaseTracker releases;
  private final Checkpoints checkpoints;
  private final Supplier<ShardState> currentState;
  private final OnDemandTimer copyTimer;
  private final Metrics.Counter saveCounter;
  private final Metrics.Counter failureCounter;

  private Phase phase = Phase.OPENING;
  private @Nullable Recording recording;
  private int failureCount;
  private long restartNanos;

  ShardSaver(
      NodeContext context,
      CacheDisk disk,
      ShardFileSettings settings,
      BucketRange buckets,
      FileSet files,
      ReleaseTracker releases,
      Checkpoints checkpoints,
      Supplier<ShardState> currentState) {
    this.context = context;
    this.environment = context.environment();
    this.disk = disk;
    this.settings = settings;
    this.buckets = buckets;
    this.files = files;
    this.releases = releases;
    this.checkpoints = checkpoints;
    this.currentState = currentState;
    this.copyTimer = new OnDemandTimer(environment, () -> withRecording(Recording::copyRecords));
    this.restartNanos = environment.getNanoTime();
    Metrics metrics = environment.getMetrics();
    this.saveCounter = metrics.getCounter("reader_file_saves", "Savepoints in the reader's files");
    this.failureCounter =
        metrics.getCounter("reader_file_write_failures", "Deletions of the files after a failure");
    metrics.setGauge(
        "reader_file_bytes", "Size of the reader's files", () -> getStatus().sizeBytes());
    metrics.setGauge(
        "reader_file_runs", "Sorted files that a lookup searches", () -> getStatus().runCount());
    metrics.setGauge(
        "reader_saved_offset",
        "Offset after which a restart from the files would replay, or 0",
        () -> recording == null ? 0 : recording.savedOffset);
    metrics.setGauge(
        "reader_erased_offset",
        "The reader's files keep no deleted value from before a checkpoint request below it",
        this::getErasedOffset);
    environment.scheduleRepeatedly(Timing.POLL_INTERVAL_NANOS, this::checkFiles);
    environment.scheduleRepeatedly(
        Timing.REFRESH_INTERVAL_NANOS, () -> withRecording(Recording::checkSpace));
  }

  /** Continues the files from which the current state has just been started. */
  void resumeFiles(Savepoint savepoint) {
    Recording resumed = startRecording();
    resumed.savedOffset = savepoint.offset();
    resumed.savedLogBytes = currentState.get().getReplayer().getLogBytes();
    resumed.checkSpace();
  }

  /** Must be called whenever the state is discarded, because the files may share its defect. */
  void deleteFiles() {
    recording = null;
    if (phase != Phase.DELETING && phase != Phase.WITHOUT_FILES) {
      phase = Phase.DELETING;
      submitDeletion();
    }
  }

  /** Returns what must receive the mutations of the next entry, if anything. */
  @Nullable MutationSink getBuffer() {
    return recording == null ? null : recording.buffer;
  }

  /** Must follow each batch. */
  void flushIfFull() {
    if (recording != null && recording.buffer.getSizeBytes() >= settings.bufferBytes()) {
      recording.flushBuffer();
    }
  }

  /** Starts the files, or a savepoint, if that is due. */
  void checkFiles() {
    ShardState state = currentState.get();
    if (!state.isLoaded() || state.isCorrupt()) {
      return;
    }
    if (recording != null) {
      recording.saveIfDue();
    } else if (phase == Phase.WITHOUT_FILES
        && context.health().isReaderServing
        && state.getReplayer().getLogBytes() >= settings.minSaveLogBytes()
        && environment.getNanoTime() - restartNanos >= 0) {
      startRecording().startCopy();
    }
  }

  private Recording startRecording() {
    phase = Phase.RECORDING;
    recording = new Recording(currentState.get());
    return recording;
  }

  private void withRecording(Consumer<Recording> action) {
    if (recording != null) {
      action.accept(recording);
    }
  }

  private void submitDeletion() {
    disk.submitTask(
        Disk.Queue.SHARD_WRITE,
        files::deleteFiles,
        _ -> phase = Phase.WITHOUT_FILES,
        reason -> {
          LOG.warn("Could not delete the reader's files: {}", reason);
          environment.schedule(RESTART_BACKOFF.getDelayNanos(failureCount++), this::submitDeletion);
        });
  }

  private FileSet.Status getStatus() {
    return recording == null ? FileSet.Status.EMPTY : recording.status;
  }

  private long getErasedOffset() {
    ShardState state = currentState.get();
    if (phase == Phase.OPENING || phase == Phase.DELETING || !state.isLoaded()) {
      return 0;
    }
    long requestOffset = checkpoints.getRequestOffset();
    return requestOffset > getStatus().erasedOffset()
        ? requestOffset
        : state.getAppliedOffset() + 1;
  }

  /** The files from their start or opening until their deletion. */
  private final class Recording {
    MutationBuffer buffer = new MutationBuffer();
    FileSet.Status status = new FileSet.Status(0, 0, false, /* erasedOffset= */ 0);
    long savedOffset;
    long savedLogBytes;

    private final ShardState state;

    /** Not null until the runs and the buffer hold every record. */
    private @Nullable RecordCursor copyCursor;

    private @Nullable MutationBuffer spareBuffer;
    private int pendingRunCount;
    private boolean isSaving;
    private boolean isMerging;
    private boolean isCheckingSpace;

    Recording(ShardState state) {
      this.state = state;
    }

    void startCopy() {
      long offset = state.getAppliedOffset();
      long expectedBytes = state.getStore().getDataBytes() + state.getReplayer().getRowBytes();
      submitTask(directory -> files.startFiles(directory, offset, expectedBytes), () -> {});
      copyCursor = state.getStore().openCopyCursor(buckets);
      copyRecords();
    }

    /** A record that the cursor has passed gets its later mutations after it, so the last wins. */
    void copyRecords() {
      if (copyCursor == null) {
        return;
      }
      try {
        int visitCount = 1 + settings.stepBytes() / COPY_BYTES_PER_VISIT;
        if (pendingRunCount == 0 && !copyCursor.visitRecords(visitCount, this::copyRecord)) {
          copyCursor = null;
        }
        copyTimer.arm(Timing.STEP_DELAY_NANOS);
        flushIfFull();
      } catch (CorruptRecordException _) {
        state.markCorrupt();
      }
    }

    void flushBuffer() {
      if (pendingRunCount == MAX_PENDING_RUN_COUNT) {
        failRecording("the disk lags by pendingRunCount=" + pendingRunCount);
        return;
      }
      MutationBuffer full = buffer;
      buffer = Objects.requireNonNullElseGet(spareBuffer, MutationBuffer::new);
      spareBuffer = null;
      pendingRunCount++;
      submitTask(
          directory -> files.addRun(directory, full),
          () -> {
            pendingRunCount--;
            full.clearMutations();
            spareBuffer = full;
          });
    }

    /** Rule 14: no snapshot of the tables holds parts. A checkpoint soon discards them. */
    void saveIfDue() {
      Replayer replayer = state.getReplayer();
      if (copyCursor != null
          || isSaving
          || pendingRunCount == MAX_PENDING_RUN_COUNT
          || replayer.hasParts()
          || state.getAppliedOffset() >= releases.getEndOffset()) {
        return;
      }
      long intervalBytes =
          Math.max(settings.minSaveLogBytes(), LOG_BYTES_PER_TABLE_BYTE * replayer.getRowBytes());
      long requiredOffset = checkpoints.getRequiredOffset();
      if (savedOffset == 0
          || replayer.getLogBytes() - savedLogBytes >= intervalBytes
          || (savedOffset < requiredOffset && requiredOffset <= state.getAppliedOffset())) {
        saveState();
      }
    }

    void checkSpace() {
      if (!isCheckingSpace) {
        isCheckingSpace = true;
        submitTask(files::checkSpace, () -> isCheckingSpace = false);
      }
    }

    private void saveState() {
      Layout layout = releases.getLayout();
      long offset = state.getAppliedOffset();
      VerdictHistory history = state.getHistory();
      var savepoint =
          new Savepoint(
              layout.logId(),
              Savepoint.findTimeline(layout, offset),
              offset,
              buckets,
              state.getStore().listBucketDigests(buckets),
              history.getFirstClusterOffset(),
              history.getFirstOffset(),
              checkpoints.getRequestOffset(),
              checkpoints.exportState());
      List<VerdictPage> verdicts = history.exportPages(/* fromOffset= */ savedOffset + 1);
      ReplaySnapshot tables = state.getReplayer().takeSnapshot();
      savedLogBytes = state.getReplayer().getLogBytes();
      isSaving = true;
      flushBuffer();
      submitTask(
          directory -> files.saveState(directory, savepoint, tables, verdicts),
          () -> {
            state.getReplayer().releaseSnapshot(tables);
            isSaving = false;
            savedOffset = offset;
            saveCounter.increment();
          });
    }

    private boolean copyRecord(
        int unusedBucket,
        byte[] bytes,
        int keySize,
        int valueSize,
        long version,
        long expiryMillis) {
      int prefixSize = Key.readPrefixSize(bytes, 0);
      buffer.applyMutation(
          version, bytes, 0, prefixSize, keySize - prefixSize, keySize, valueSize, expiryMillis);
      return buffer.getSizeBytes() < settings.bufferBytes();
    }

    /** One step of a merge is queued at a time, so a run waits for at most one. */
    private void submitTask(Disk.Task<FileSet.Status> task, Runnable onSuccess) {
      disk.submitTask(
          Disk.Queue.SHARD_WRITE,
          task,
          newStatus -> {
            if (!equals(recording)) {
              return;
            }
            status = newStatus;
            onSuccess.run();
            if (status.needsMerge() && !isMerging) {
              isMerging = true;
              submitTask(files::continueMerge, () -> isMerging = false);
            }
          },
          this::failRecording);
    }

    private void failRecording(String reason) {
      if (equals(recording)) {
        LOG.warn("Deleting the reader's files, so a restart will take longer: {}", reason);
        failureCounter.increment();
        restartNanos = environment.getNanoTime() + RESTART_BACKOFF.getDelayNanos(failureCount++);
        deleteFiles();
      }
    }
  }
}
