package io.sealstore.transaction.checkpoint;

import static java.util.stream.Collectors.toSet;

import io.sealstore.log.NodeContext;
import io.sealstore.log.client.EntryFetcher;
import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Checkpoint;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkHeader;
import io.sealstore.transaction.file.BlockCursor;
import io.sealstore.transaction.file.BlockIndex;
import io.sealstore.transaction.file.BlockScan;
import io.sealstore.transaction.file.CheckpointFile;
import io.sealstore.transaction.file.FileRange;
import io.sealstore.transaction.file.HashRange;
import io.sealstore.transaction.file.LayerMerge;
import io.sealstore.transaction.file.TableImport;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.RecordStore;
import java.nio.BufferUnderflowException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A fixed choice of checkpoints that covers all buckets, as the base of a backup. It is empty while
 * the log is complete without them.
 */
public final class CheckpointSet {
  private static final int STEP_BYTES = 1 << 20;

  private final CheckpointCatalog catalog = new CheckpointCatalog();
  private final Set<ChunkHeader> chunkHeaders;
  private final Set<Long> manifestOffsets;

  /** Decodes a result of {@link #encode}. */
  public CheckpointSet(byte[] encoded) {
    catalog.addAnchor(encoded);
    List<Checkpoint> checkpoints =
        catalog.listCheckpoints().stream().filter(Checkpoint::hasChunks).toList();
    chunkHeaders = checkpoints.stream().map(Checkpoint::getChunkHeader).collect(toSet());
    manifestOffsets = checkpoints.stream().map(Checkpoint::offset).collect(toSet());
  }

  /** Passes the checkpoints that a reader of all buckets would restore to {@code onLocated}. */
  public static void startSearch(
      NodeContext context,
      ReleaseTracker releases,
      EntryFetcher fetcher,
      Consumer<CheckpointSet> onLocated) {
    var found = new CheckpointCatalog();
    Runnable listener = () -> onLocated.accept(new CheckpointSet(found.encodeAnchor()));
    new CheckpointLocator(context, BucketRange.ALL, found, releases, fetcher, listener)
        .startSearch(Layout.FIRST_OFFSET);
  }

  public byte[] encode() {
    return catalog.encodeAnchor();
  }

  /** Returns the first offset that has to be replayed on top of the loaded {@code buckets}. */
  public long getReplayOffset(BucketRange buckets) {
    return catalog.getReplayOffset(buckets);
  }

  /**
   * Returns the first offset after the start of the newest tables, or 0 unless they are a file. The
   * log from there on has all manifests of their generation, whose files are not replaced yet.
   */
  public long getNewestReplayOffset() {
    return catalog.getGeneration() == 0 ? 0 : catalog.getNewestTables().getStartOffset() + 1;
  }

  /** Returns the offset of the highest manifest, below which no state is exact (rule 11), or 0. */
  public long getManifestOffset() {
    return catalog.getAnchorOffset();
  }

  /** Returns whether {@link #loadBuckets} may read the {@code entry} at {@code offset}. */
  public boolean containsEntry(long offset, byte[] entry) {
    return EntryKind.of(entry) == EntryKind.CHECKPOINT_CHUNK
        ? chunkHeaders.contains(CheckpointEntries.decodeChunkHeader(entry))
        : manifestOffsets.contains(offset);
  }

  /** Returns the files that {@link #loadBuckets} may read. */
  public List<StoredFile> listFiles() {
    return catalog.getLiveFiles().files();
  }

  /**
   * Loads the records of {@code buckets} and the replay tables into an empty state. {@code entries}
   * must answer each read before it returns.
   *
   * @throws MalformedDataException if a file is damaged, or the files lack their digest
   */
  public void loadBuckets(
      BucketRange buckets,
      EntrySource entries,
      FileSource files,
      Replayer replayer,
      RecordStore store) {
    var plan = RestorePlan.create(catalog, buckets);
    plan.skipIncludedMutations(store);
    new ChunkLoader(entries, replayer, store).startLoading(plan);
    Map<CheckpointFile, BlockIndex> indexesByFile = new HashMap<>();
    Function<CheckpointFile, BlockIndex> getIndex =
        file ->
            indexesByFile.computeIfAbsent(
                file, _ -> BlockIndex.decodeIndex(file, readRange(files, file.getIndexRange())));
    long expectedDigest = store.getDigest() + plan.computeFileDigest(getIndex);
    for (CheckpointFile file : plan.tables().manifest().files()) {
      runScan(new TableImport(file, getIndex.apply(file), replayer, _ -> {}), files, store);
    }
    for (CheckpointCatalog.Source source : plan.listSourcesWithFiles()) {
      List<CheckpointFile> layers = source.checkpoint().manifest().files();
      runScan(
          new LayerMerge(layers, getIndex, HashRange.ofBuckets(source.buckets())), files, store);
    }
    if (store.getDigest() != expectedDigest) {
      throw new MalformedDataException(
          "digest=%d of the records of buckets=%s differs from expected=%d"
              .formatted(store.getDigest(), buckets, expectedDigest));
    }
  }

  private static void runScan(BlockScan scan, FileSource files, RecordStore store) {
    while (!scan.isFinished()) {
      for (BlockCursor cursor : scan.listCursors()) {
        if (cursor.needsFrames()) {
          cursor.setFrames(readRange(files, cursor.findNextRange(STEP_BYTES)));
        }
      }
      try {
        scan.runStep(STEP_BYTES).emitRecords(store.getRestoreSink());
        store.flushWrites(); // The store decodes a key only when it applies the write.
      } catch (IndexOutOfBoundsException | IllegalArgumentException | BufferUnderflowException e) {
        throw new MalformedDataException("a block of a checkpoint file is invalid: " + e, e);
      }
    }
  }

  private static byte[] readRange(FileSource files, FileRange range) {
    return files.readRange(range.file(), range.position(), range.sizeBytes());
  }
}
