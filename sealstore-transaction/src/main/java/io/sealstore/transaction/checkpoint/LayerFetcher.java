package io.sealstore.transaction.checkpoint;

import io.sealstore.log.client.FileReader;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Worker;
import io.sealstore.transaction.file.BlockCursor;
import io.sealstore.transaction.file.BlockIndex;
import io.sealstore.transaction.file.BlockScan;
import io.sealstore.transaction.file.CheckpointFile;
import io.sealstore.transaction.file.FileRange;
import io.sealstore.transaction.file.HashRange;
import io.sealstore.transaction.file.LayerMerge;
import io.sealstore.transaction.file.RecordBuffer;
import io.sealstore.transaction.file.TableImport;
import io.sealstore.transaction.format.MutationSink;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches and decodes the contents of checkpoint files. Lookups of one partition and scans of many
 * have separate lanes, each with its own thread and bound on the bytes in flight, so neither waits
 * for the other. All callbacks run on the event loop, in later events.
 */
final class LayerFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(LayerFetcher.class);

  // The running lookups of reads are as many as fill their lane, within these bounds.
  private static final int MIN_LOOKUP_COUNT = 32;
  private static final int MAX_LOOKUP_COUNT = 256;

  /** A restore's scans read each byte once, so its lookups get only this part of their lane. */
  private static final int RESTORE_LANE_DIVISOR = 4;

  /**
   * Its scans get a lane for each stripe, up to this many. Commits wait behind all readers' lanes.
   */
  private static final int MAX_LANE_FACTOR = 2;

  /** The filters of about 60 million partitions. Further files are read without theirs. */
  private static final long MAX_FILTER_BYTES = 128 << 20;

  private static final int STEPS_PER_READ = 2;
  private static final int READS_PER_LANE = 8;

  /** Receives the records of a fetch in the order of the files. */
  @FunctionalInterface
  interface StepListener {
    /** The fetch continues when the listener calls {@code onConsumed}, now or in a later event. */
    void handleRecords(RecordBuffer records, Runnable onConsumed);
  }

  private record Lane(Worker worker, RangeReader reader) {}

  private final int stepBytes;
  private final long laneBytes;
  private final MissingFiles missingFiles;
  private final Lane lookupLane;
  private final Lane scanLane;
  private final Map<CheckpointFile, BlockIndex> indexesByFile = new HashMap<>();
  private final Map<CheckpointFile, List<Fetch>> waitersByIndexFile = new HashMap<>();
  private final SequencedMap<Fetch, HashRange> waitingLookups = new LinkedHashMap<>();
  private long runningLookupBytes;
  private long filterBytes;
  private boolean isRestoring;
  private long stepCount;

  LayerFetcher(
      Environment environment,
      FileReader reader,
      MissingFiles missingFiles,
      Predicate<StoredFile> isDispensable,
      int stepBytes,
      Worker lookupWorker,
      Worker scanWorker) {
    this.stepBytes = stepBytes;
    this.missingFiles = missingFiles;
    this.laneBytes = (long) READS_PER_LANE * STEPS_PER_READ * stepBytes;
    this.lookupLane =
        new Lane(lookupWorker, new RangeReader(environment, reader, isDispensable, laneBytes));
    this.scanLane =
        new Lane(scanWorker, new RangeReader(environment, reader, isDispensable, laneBytes));
  }

  /**
   * Passes the records of one partition to {@code sink}, with their versions as positions.
   *
   * @param layers oldest first
   * @param isQueued false if the caller bounds its lookups, which then start at once
   * @param onMissing ends the fetch if no storage node returns a file, which a newer checkpoint may
   *     have replaced
   */
  Fetch fetchPartition(
      List<CheckpointFile> layers,
      long partitionHash,
      boolean isQueued,
      MutationSink sink,
      Runnable onFinished,
      Runnable onMissing) {
    var range = new HashRange(partitionHash, partitionHash);
    StepListener listener =
        (records, onConsumed) -> {
          records.emitRecords(sink);
          onConsumed.run();
        };
    var fetch =
        new Fetch(
            lookupLane,
            layers,
            getIndex -> new LayerMerge(layers, getIndex, range),
            listener,
            onFinished,
            onMissing);
    if (isQueued) {
      waitingLookups.put(fetch, range);
      startLookups();
    } else {
      fetch.readIndexes();
    }
    return fetch;
  }

  /** Returns whether the indexes in memory show that no layer has the partition. */
  boolean isKnownAbsent(List<CheckpointFile> layers, long partitionHash) {
    return estimateBytes(layers, new HashRange(partitionHash, partitionHash)) == 0;
  }

  /** Returns whether the reads of another lookup would wait, or an index is being read. */
  boolean hasFullLookupLane() {
    return lookupLane.reader().isFull() || !waitersByIndexFile.isEmpty();
  }

  /** Favors the scans, of files on {@code stripeCount} stripes, until {@link #finishRestore}. */
  void startRestore(long stripeCount) {
    isRestoring = true;
    scanLane.reader().setMaxPendingBytes(laneBytes * Math.clamp(stripeCount, 1, MAX_LANE_FACTOR));
  }

  void finishRestore() {
    isRestoring = false;
    scanLane.reader().setMaxPendingBytes(laneBytes);
  }

  /** As {@link #fetchPartition}, for many partitions. */
  Fetch fetchRange(
      List<CheckpointFile> layers,
      HashRange range,
      StepListener listener,
      Runnable onFinished,
      Runnable onMissing) {
    var fetch =
        new Fetch(
            scanLane,
            layers,
            getIndex -> new LayerMerge(layers, getIndex, range),
            listener,
            onFinished,
            onMissing);
    fetch.readIndexes();
    return fetch;
  }

  /** Nothing may use the replayer or the verdicts of {@code state} before {@code onFinished}. */
  Fetch importTables(
      CheckpointFile file, CheckpointedState state, Runnable onFinished, Runnable onMissing) {
    var fetch =
        new Fetch(
            lookupLane,
            List.of(file),
            getIndex ->
                new TableImport(
                    file, getIndex.apply(file), state.replayer(), state.verdicts()::importPage),
            (_, onConsumed) -> onConsumed.run(),
            onFinished,
            onMissing);
    fetch.readIndexes();
    return fetch;
  }

  /** Returns the number of steps that all fetches have finished. */
  long getStepCount() {
    return stepCount;
  }

  /** Forgets the indexes of all other files. A running fetch keeps those that it uses. */
  void retainFiles(Set<CheckpointFile> files) {
    indexesByFile.keySet().retainAll(files);
    filterBytes = indexesByFile.values().stream().mapToLong(BlockIndex::getFilterBytes).sum();
  }

  private void startLookups() {
    long maxBytes = isRestoring ? laneBytes / RESTORE_LANE_DIVISOR : laneBytes;
    while (runningLookupBytes < maxBytes && !waitingLookups.isEmpty()) {
      Map.Entry<Fetch, HashRange> next = waitingLookups.pollFirstEntry();
      Fetch lookup = next.getKey();
      lookup.reservedBytes =
          Math.clamp(
              estimateBytes(lookup.files, next.getValue()),
              Math.ceilDiv(laneBytes, MAX_LOOKUP_COUNT),
              Math.ceilDiv(laneBytes, MIN_LOOKUP_COUNT));
      runningLookupBytes += lookup.reservedBytes;
      lookup.readIndexes();
    }
  }

  /** A file whose index is not in memory counts whole. */
  private long estimateBytes(List<CheckpointFile> files, HashRange range) {
    long sizeBytes = 0;
    for (CheckpointFile file : files) {
      BlockIndex index = indexesByFile.get(file);
      sizeBytes += index == null ? file.stored().sizeBytes() : index.countBytes(range);
    }
    return sizeBytes;
  }

  private void readIndex(CheckpointFile file, Fetch waiter) {
    List<Fetch> waiters = waitersByIndexFile.computeIfAbsent(file, _ -> new ArrayList<>());
    waiters.add(waiter);
    if (waiters.size() == 1) {
      lookupLane
          .reader()
          .readRange(
              file.getIndexRange(),
              /* isCancelled= */ () -> false,
              frame -> handleIndex(file, frame));
    }
  }

  private void handleIndex(CheckpointFile file, byte[] frame) {
    List<Fetch> waiters = Objects.requireNonNull(waitersByIndexFile.remove(file));
    if (frame.length == 0 && waiters.getFirst().isEnded) {
      // The read may have failed before the later fetches began, so they get their own.
      waiters.stream().filter(waiter -> !waiter.isEnded).forEach(waiter -> readIndex(file, waiter));
    } else if (frame.length == 0) {
      waiters.forEach(waiter -> waiter.reportMissingFile(file.getIndexRange()));
    } else {
      BlockIndex decoded = BlockIndex.decodeIndex(file, frame);
      BlockIndex index = filterBytes < MAX_FILTER_BYTES ? decoded : decoded.removeFilter();
      filterBytes += index.getFilterBytes();
      indexesByFile.put(file, index);
      waiters.forEach(waiter -> waiter.addIndex(file, index));
    }
  }

  /** The blocks of one cursor, which are read ahead of it. */
  private record BlockStream(
      BlockCursor cursor,
      Iterator<FileRange> ranges,
      int maxReadCount,
      Queue<CompletableFuture<byte[]>> reads) {}

  /** A fetch in progress. */
  final class Fetch {
    private final Lane lane;
    private final List<CheckpointFile> files;
    private final Function<Function<CheckpointFile, BlockIndex>, BlockScan> scanFactory;
    private final StepListener listener;
    private final Runnable onFinished;
    private final Runnable onMissing;
    private final Map<CheckpointFile, BlockIndex> indexes = new HashMap<>();
    private final List<BlockStream> streams = new ArrayList<>();
    private @Nullable BlockScan scan;

    /** Whether the worker or the listener has a step. The worker then owns the cursors. */
    private boolean isInStep;

    private boolean isEnded;

    /** Its part of {@link #runningLookupBytes}. */
    private long reservedBytes;

    private Fetch(
        Lane lane,
        List<CheckpointFile> files,
        Function<Function<CheckpointFile, BlockIndex>, BlockScan> scanFactory,
        StepListener listener,
        Runnable onFinished,
        Runnable onMissing) {
      this.lane = lane;
      this.files = files;
      this.scanFactory = scanFactory;
      this.listener = listener;
      this.onFinished = onFinished;
      this.onMissing = onMissing;
    }

    /** No callback follows. Does nothing if the fetch has ended. */
    void cancel() {
      isEnded = true;
      waitingLookups.remove(this);
      if (reservedBytes > 0) {
        runningLookupBytes -= reservedBytes;
        reservedBytes = 0;
        startLookups();
      }
    }

    /** Returns the digest that the writer had for {@code buckets}. The fetch must have finished. */
    long computeDigest(BucketRange buckets) {
      return getIndex(files.getLast()).computeDigest(files.getLast(), buckets);
    }

    private BlockIndex getIndex(CheckpointFile file) {
      return Objects.requireNonNull(indexes.get(file));
    }

    private void readIndexes() {
      for (CheckpointFile file : files) {
        BlockIndex index = indexesByFile.get(file);
        if (index == null) {
          readIndex(file, this);
        } else {
          addIndex(file, index);
        }
      }
    }

    private void addIndex(CheckpointFile file, BlockIndex index) {
      indexes.put(file, index);
      if (indexes.size() == files.size() && !isEnded) {
        scan = scanFactory.apply(this::getIndex);
        // Each layer reads ahead by its share of the bytes, since the merge consumes them so.
        long totalBytes = scan.listCursors().stream().mapToLong(BlockCursor::countBytes).sum();
        for (BlockCursor cursor : scan.listCursors()) {
          List<FileRange> ranges = cursor.listRanges(STEPS_PER_READ * stepBytes);
          if (!ranges.isEmpty()) {
            int readCount = (int) Math.ceilDiv(READS_PER_LANE * cursor.countBytes(), totalBytes);
            streams.add(new BlockStream(cursor, ranges.iterator(), readCount, new ArrayDeque<>()));
          }
        }
        streams.forEach(this::readAhead);
        continueScan();
      }
    }

    private void readAhead(BlockStream stream) {
      while (stream.reads().size() < stream.maxReadCount() && stream.ranges().hasNext()) {
        FileRange range = stream.ranges().next();
        var frames = new CompletableFuture<byte[]>();
        stream.reads().add(frames);
        lane.reader().readRange(range, () -> isEnded, bytes -> handleFrames(range, frames, bytes));
      }
    }

    private void handleFrames(FileRange range, CompletableFuture<byte[]> frames, byte[] bytes) {
      if (bytes.length == 0) {
        reportMissingFile(range);
      } else {
        frames.complete(bytes);
        continueScan();
      }
    }

    /** Submits the next step if every cursor has frames. */
    private void continueScan() {
      if (isInStep) {
        return;
      }
      for (BlockStream stream : streams) {
        if (stream.cursor().needsFrames()) {
          if (!stream.reads().element().isDone()) {
            return;
          }
          stream.cursor().setFrames(stream.reads().remove().resultNow());
          readAhead(stream);
        }
      }
      isInStep = true;
      BlockScan runningScan = Objects.requireNonNull(scan);
      lane.worker().submitTask(() -> runStep(runningScan));
    }

    /** Runs on the worker. */
    private void runStep(BlockScan runningScan) {
      RecordBuffer records = runningScan.runStep(stepBytes);
      boolean isLast = runningScan.isFinished();
      lane.worker()
          .postEvent(() -> {
            if (!isEnded) {
              listener.handleRecords(records, () -> finishStep(isLast));
            }
          });
    }

    private void finishStep(boolean isLast) {
      isInStep = false;
      stepCount++;
      if (isEnded) {
        return;
      }
      if (isLast) {
        cancel();
        onFinished.run();
      } else {
        continueScan();
      }
    }

    private void reportMissingFile(FileRange range) {
      if (!isEnded) {
        LOG.warn("No storage node returns file={}", range.file());
        missingFiles.recordFailure(range.file());
        cancel();
        onMissing.run();
      }
    }
  }
}
