package io.sealstore.transaction.checkpoint;

import static java.util.stream.Collectors.toSet;

import io.sealstore.log.NodeContext;
import io.sealstore.log.client.EntryFetcher;
import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Checkpoint;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkHeader;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.RecordStore;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A fixed choice of checkpoints that covers all buckets, as the base of a backup. It is empty while
 * the log is complete without them.
 */
public final class CheckpointSet {
  private final CheckpointCatalog catalog = new CheckpointCatalog();
  private final Set<ChunkHeader> chunkHeaders;
  private final Set<Long> manifestOffsets;

  /** Decodes a result of {@link #encode}. */
  public CheckpointSet(byte[] encoded) {
    catalog.addAnchor(encoded);
    chunkHeaders = catalog.listChunkHeaders();
    manifestOffsets = catalog.listCheckpoints().stream().map(Checkpoint::offset).collect(toSet());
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

  /** Returns the offset of the highest manifest, below which no state is exact (rule 11), or 0. */
  public long getManifestOffset() {
    return catalog.getAnchorOffset();
  }

  /** Returns the stored files that {@link #loadBuckets} reads. */
  public List<StoredFile> listFiles() {
    return List.of();
  }

  /** Returns whether {@link #loadBuckets} may read the {@code entry} at {@code offset}. */
  public boolean containsEntry(long offset, byte[] entry) {
    return EntryKind.of(entry) == EntryKind.CHECKPOINT_CHUNK
        ? chunkHeaders.contains(CheckpointEntries.decodeChunkHeader(entry))
        : manifestOffsets.contains(offset);
  }

  /** Loads the records of {@code buckets} and the replay tables into an empty state. */
  public void loadBuckets(
      BucketRange buckets, EntrySource entries, Replayer replayer, RecordStore store) {
    new CheckpointLoader(entries, new CheckpointedState(replayer, store))
        .startLoading(catalog, buckets);
  }
}
