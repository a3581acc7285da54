package io.sealstore.transaction.checkpoint;

import io.sealstore.log.client.FileReader;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.FileMessage;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.runtime.Worker;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Source;
import io.sealstore.transaction.file.BlockCursor;
import io.sealstore.transaction.file.BlockIndex;
import io.sealstore.transaction.file.BlockScan;
import io.sealstore.transaction.file.CheckpointFile;
import io.sealstore.transaction.file.FileRange;
import io.sealstore.transaction.file.HashRange;
import io.sealstore.transaction.file.LayerMerge;
import io.sealstore.transaction.file.RecordBuffer;
import io.sealstore.transaction.file.TableImport;
import io.sealstore.transaction.store.PartialStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.LongHashSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the files of one restore from the storage nodes: first their indexes, and then the replay
 * tables. Meanwhile and during the replay, scans load all records, and lookups load the partitions
 * that reads wait for.
 */
final class FileLoader {
  private static final Logger LOG = LoggerFactory.getLogger(FileLoader.class);
  private static final int MAX_SCAN_COUNT = 4;
  private static final int MAX_LOOKUP_COUNT = 32;
  private static final int MAX_INDEX_READ_COUNT = 32;

  /** A scan's buckets become resident together, after about this many steps. */
  private static final int STEPS_PER_SCAN = 16;

  /** The side of the restore. */
  interface Listener {
    /** The replayer and the verdicts are imported, so replay can start. */
    void handleTablesLoaded();

    /** No storage node returns a file. A newer checkpoint may have replaced it. */
    void handleMissingFile();
  }

  /**
   * What all loads of a reader share.
   *
   * @param workers the threads that decompress and merge
   */
  record Services(
      Environment environment,
      CheckpointSettings settings,
      FileReader reader,
      List<Worker> workers) {}

  private final Services services;
  private final RestorePlan plan;
  private final CheckpointedState state;
  private final PartialStore store;
  private final Listener listener;
  private final Metrics.Counter lookupCounter;
  private final Queue<CheckpointFile> filesWithoutIndex;
  private final Map<CheckpointFile, BlockIndex> indexesByFile = new HashMap<>();
  private final NavigableMap<Integer, Source> sourcesByFirstBucket = new TreeMap<>();
  private final Queue<Source> waitingScans = new ArrayDeque<>();
  private final Queue<Long> waitingLookups = new ArrayDeque<>();
  private final LongHashSet requestedHashes = new LongHashSet();
  private final long chunkDigest;
  private int missingIndexCount;
  private int scanCount;
  private int lookupCount;
  private int stepCount;
  private boolean hasTables;
  private boolean isStopped;

  /** {@code state} must hold exactly the chunks of {@code plan}. */
  FileLoader(
      Services services,
      RestorePlan plan,
      CheckpointedState state,
      PartialStore store,
      Listener listener) {
    this.services = services;
    this.plan = plan;
    this.state = state;
    this.store = store;
    this.listener = listener;
    this.lookupCounter = getLookupCounter(services.environment().getMetrics());
    this.filesWithoutIndex = new ArrayDeque<>(plan.listFiles());
    this.missingIndexCount = filesWithoutIndex.size();
    this.chunkDigest = state.store().getDigest();
    plan.listSourcesWithChunks().forEach(source -> store.finishBuckets(source.buckets()));
    plan.listSourcesWithFiles().forEach(this::addSource);
  }

  static Metrics.Counter getLookupCounter(Metrics metrics) {
    return metrics.getCounter(
        "reader_file_lookups", "Partitions that a read had loaded out of turn");
  }

  void startLoading() {
    for (int count = 0; count < MAX_INDEX_READ_COUNT; count++) {
      readNextIndex();
    }
  }

  /** No call of the listener, and no use of the store, follows. */
  void stopLoading() {
    isStopped = true;
  }

  void requestPartition(long partitionHash) {
    if (requestedHashes.add(partitionHash)) {
      lookupCounter.increment();
      waitingLookups.add(partitionHash);
      startLookups();
    }
  }

  /** Starts the next scans, if earlier ones have ended. */
  void continueScans() {
    while (missingIndexCount == 0 && scanCount < MAX_SCAN_COUNT && !waitingScans.isEmpty()) {
      Source source = waitingScans.remove();
      scanCount++;
      continueScan(
          createMerge(source, HashRange.ofBuckets(source.buckets())),
          () -> {
            scanCount--;
            store.finishBuckets(source.buckets());
          });
    }
  }

  boolean isComplete() {
    return hasTables && store.isComplete();
  }

  /** Returns whether the records of a complete load are those that their writers had. */
  boolean matchesDigest() {
    return store.computeLoadedDigest() == chunkDigest + plan.computeFileDigest(this::getIndex);
  }

  private void addSource(Source source) {
    BucketRange buckets = source.buckets();
    sourcesByFirstBucket.put(buckets.from(), source);
    long plainBytes =
        source.checkpoint().manifest().files().stream()
            .mapToLong(layer -> layer.estimatePlainBytes(buckets))
            .sum();
    long scanBytes = (long) STEPS_PER_SCAN * services.settings().stepBytes();
    int count = Math.clamp(plainBytes / scanBytes, 1, buckets.getBucketCount());
    for (int index = 0; index < count; index++) {
      int from = buckets.from() + index * buckets.getBucketCount() / count;
      int to = buckets.from() + (index + 1) * buckets.getBucketCount() / count;
      waitingScans.add(new Source(new BucketRange(from, to), source.checkpoint()));
    }
  }

  private void readNextIndex() {
    CheckpointFile file = filesWithoutIndex.poll();
    if (file != null) {
      readRange(
          file.getIndexRange(),
          frame -> {
            indexesByFile.put(file, BlockIndex.decodeIndex(file, frame));
            readNextIndex();
            if (--missingIndexCount == 0) {
              importTables();
            }
          });
    }
  }

  /** Nothing on the event loop uses the replayer or the verdicts before replay starts. */
  private void importTables() {
    Runnable onImported =
        () -> {
          hasTables = true;
          listener.handleTablesLoaded();
        };
    if (plan.tables().hasChunks()) {
      onImported.run();
    } else {
      CheckpointFile file = plan.tables().manifest().files().getFirst();
      continueScan(
          new TableImport(file, getIndex(file), state.replayer(), state.verdicts()::importPage),
          onImported);
    }
  }

  private void startLookups() {
    while (lookupCount < MAX_LOOKUP_COUNT && !waitingLookups.isEmpty()) {
      long hash = waitingLookups.remove();
      if (!store.isResident(hash)) {
        var entry = sourcesByFirstBucket.floorEntry(BucketRange.getBucket(hash));
        lookupCount++;
        continueScan(
            createMerge(Objects.requireNonNull(entry).getValue(), new HashRange(hash, hash)),
            () -> {
              lookupCount--;
              requestedHashes.remove(hash);
              store.finishPartition(hash);
              startLookups();
            });
      }
    }
  }

  private LayerMerge createMerge(Source source, HashRange range) {
    return new LayerMerge(source.checkpoint().manifest().files(), this::getIndex, range);
  }

  private BlockIndex getIndex(CheckpointFile file) {
    return Objects.requireNonNull(indexesByFile.get(file));
  }

  /** Fetches what the cursors of {@code scan} need, and then runs its next step. */
  private void continueScan(BlockScan scan, Runnable onFinished) {
    List<BlockCursor> cursors =
        scan.listCursors().stream().filter(BlockCursor::needsFrames).toList();
    if (cursors.isEmpty()) {
      submitStep(scan, onFinished);
    }
    for (BlockCursor cursor : cursors) {
      readRange(
          cursor.findNextRange(2 * services.settings().stepBytes()),
          frames -> {
            cursor.setFrames(frames);
            if (cursors.stream().noneMatch(BlockCursor::needsFrames)) {
              submitStep(scan, onFinished);
            }
          });
    }
  }

  private void submitStep(BlockScan scan, Runnable onFinished) {
    Worker worker = services.workers().get(Math.floorMod(stepCount++, services.workers().size()));
    worker.submitTask(() -> {
      RecordBuffer records = scan.runStep(services.settings().stepBytes());
      worker.postEvent(() -> {
        if (isStopped) {
          return;
        }
        records.emitRecords(store::loadRecord);
        if (scan.isFinished()) {
          onFinished.run();
        } else {
          continueScan(scan, onFinished);
        }
      });
    });
  }

  private void readRange(FileRange range, Consumer<byte[]> onBytes) {
    continueRead(range, new byte[0], /* failureCount= */ 0, onBytes);
  }

  /** Reads what follows {@code prefix}. A block with a large record takes several requests. */
  private void continueRead(
      FileRange range, byte[] prefix, int failureCount, Consumer<byte[]> onBytes) {
    if (isStopped) {
      return;
    }
    Consumer<byte[]> onReply =
        bytes -> {
          if (isStopped) {
            return;
          }
          if (bytes.length == 0) {
            retryRead(range, prefix, failureCount + 1, onBytes);
            return;
          }
          byte[] joined = prefix.length == 0 ? bytes : joinBytes(prefix, bytes);
          if (joined.length == range.sizeBytes()) {
            onBytes.accept(joined);
          } else {
            continueRead(range, joined, /* failureCount= */ 0, onBytes);
          }
        };
    int sizeBytes = Math.min(range.sizeBytes() - prefix.length, FileMessage.MAX_READ_BYTES);
    services.reader().readRange(range.file(), range.position() + prefix.length, sizeBytes, onReply);
  }

  private void retryRead(
      FileRange range, byte[] prefix, int failureCount, Consumer<byte[]> onBytes) {
    if (failureCount * Timing.RETRY_INTERVAL_NANOS <= Timing.MAX_LAG_NANOS) {
      services
          .environment()
          .schedule(
              Timing.RETRY_INTERVAL_NANOS,
              () -> continueRead(range, prefix, failureCount, onBytes));
    } else {
      LOG.warn("No storage node returns file={}; searching a newer checkpoint", range.file());
      listener.handleMissingFile();
    }
  }

  private static byte[] joinBytes(byte[] prefix, byte[] suffix) {
    return ByteBuffer.allocate(prefix.length + suffix.length).put(prefix).put(suffix).array();
  }
}
