package io.sealstore.transaction.standby;

import io.sealstore.log.NodeContext;
import io.sealstore.log.client.EntryFetcher;
import io.sealstore.log.client.FileReader;
import io.sealstore.log.client.LayoutPoller;
import io.sealstore.log.client.LogTailer;
import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.RemoteCluster;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.AdminMessage.TrimLease;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.RemoteConnection;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transaction.checkpoint.CheckpointSet;
import io.sealstore.transaction.checkpoint.FollowedCatalog;
import io.sealstore.transaction.format.EntryKind;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the released log and the files of the primary, as a continuous backup does. */
final class PrimaryLink {
  /** The tailer stops while this much waits for the standby's disks or for a file. */
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  private static final int ITEM_OVERHEAD_BYTES = 64;

  /** A reply holds at least 10 ms of appends, so this covers 80 ms four times. */
  private static final int MAX_FETCH_COUNT = 32;

  private static final long LEASE_INTERVAL_NANOS = Timing.REFRESH_INTERVAL_NANOS / 4;

  /** The offsets below {@code endOffset}: one with {@code entry}, one no-op, or a gap. */
  record Item(long endOffset, byte @Nullable [] entry, boolean isGap) {
    long getSizeBytes() {
      return ITEM_OVERHEAD_BYTES + (entry == null ? 0L : entry.length);
    }
  }

  private final RemoteConnection connection;
  private final Environment environment;
  private final NodeContext context;
  private final ReleaseTracker releases;
  private final EntryFetcher fetcher;
  private final LogTailer tailer;
  private final RemoteFiles files;
  private final Runnable onChange;
  private final Queue<Item> items = new ArrayDeque<>();

  /** The suffix of {@link #items} that {@link #prefetchFiles} has not passed. */
  private final Queue<Item> unscannedItems = new ArrayDeque<>();

  private final Map<Long, Long> prefetchedChunkCountsByEndOffset = new HashMap<>();
  private long prefetchedChunkCount;
  private long queuedBytes;
  private boolean isPaused;
  private long reportedTrimOffset;
  private boolean isSearching;
  private @Nullable CheckpointSet checkpoints;

  /**
   * Starts to read at {@code firstOffset}.
   *
   * @param createLease returns the lease to renew, if any
   * @param onChange runs when an item or a layout has arrived
   */
  PrimaryLink(
      Environment local,
      RemoteCluster primary,
      long firstOffset,
      LagMeter lag,
      Supplier<Optional<TrimLease>> createLease,
      Runnable onChange) {
    this.connection = local.connectCluster(primary);
    this.environment = connection.getEnvironment();
    this.context = NodeContext.create(environment, primary.toTopology());
    this.onChange = onChange;
    this.releases = new ReleaseTracker(context, /* isContinuous= */ true);
    this.fetcher = new EntryFetcher(context);
    this.files = new RemoteFiles(new FileReader(context), lag::recordProgress);
    this.tailer = new LogTailer(context, releases, fetcher, TagRange.ALL, new Listener());
    tailer.setMaxFetchCount(MAX_FETCH_COUNT);
    tailer.start(firstOffset);
    environment.addMessageHandler(
        Release.class,
        (_, release) -> {
          if (release.epoch() == getLayout().epoch()) {
            lag.recordPrimaryWatermark(Math.max(release.toOffset(), releases.getEndOffset()));
            onChange.run();
          }
        });
    context.layouts().addListener(_ -> onChange.run());
    LayoutPoller.startPolling(context);
    environment.scheduleRepeatedly(
        LEASE_INTERVAL_NANOS, () -> createLease.get().ifPresent(this::sendLease));
  }

  RemoteConnection getConnection() {
    return connection;
  }

  /** Returns the newest layout of the primary. All items are in its log. */
  Layout getLayout() {
    return context.layouts().getLayout();
  }

  long getTrimOffset() {
    return Math.max(reportedTrimOffset, releases.getTrimOffset());
  }

  RemoteFiles getFiles() {
    return files;
  }

  @Nullable Item peekItem() {
    return items.peek();
  }

  void removeItem() {
    if (unscannedItems.size() == items.size()) {
      unscannedItems.remove();
    }
    Item item = items.remove();
    queuedBytes -= item.getSizeBytes();
    Long chunkCount = prefetchedChunkCountsByEndOffset.remove(item.endOffset());
    prefetchedChunkCount -= chunkCount == null ? 0 : chunkCount;
    if (isPaused && queuedBytes <= MAX_QUEUED_BYTES / 2) {
      isPaused = false;
      tailer.start(tailer.getNextOffset());
    }
  }

  /**
   * Reads the files of the queued manifests, in order and within the read-ahead. Otherwise each
   * would cost a round trip, and an evicting primary writes them faster than that.
   */
  void prefetchFiles() {
    for (Item item = unscannedItems.peek(); item != null; item = unscannedItems.peek()) {
      byte[] entry = item.entry();
      if (entry != null && EntryKind.of(entry) == EntryKind.FILE_MANIFEST) {
        List<StoredFile> uploadedFiles = FollowedCatalog.listUploadedFiles(entry);
        long chunkCount = uploadedFiles.stream().mapToLong(RemoteFiles::countChunks).sum();
        if (prefetchedChunkCount + chunkCount > RemoteFiles.READ_AHEAD_CHUNK_COUNT) {
          return;
        }
        prefetchedChunkCount += chunkCount;
        prefetchedChunkCountsByEndOffset.put(item.endOffset(), chunkCount);
        uploadedFiles.forEach(files::prefetchFile);
      }
      unscannedItems.remove();
    }
  }

  /** Returns each result of a search once, and otherwise starts or awaits a search. */
  Optional<CheckpointSet> pollCheckpoints() {
    Optional<CheckpointSet> result = Optional.ofNullable(checkpoints);
    checkpoints = null;
    if (result.isEmpty() && !isSearching) {
      isSearching = true;
      CheckpointSet.startSearch(
          context,
          releases,
          fetcher,
          found -> {
            isSearching = false;
            checkpoints = found;
          });
    }
    return result;
  }

  private void sendLease(TrimLease lease) {
    context
        .getTopology()
        .getNodeIds(Role.LAYOUT)
        .forEach(id -> environment.getPeer(id).send(lease));
  }

  private void addItem(Item item) {
    items.add(item);
    unscannedItems.add(item);
    queuedBytes += item.getSizeBytes();
    if (queuedBytes >= MAX_QUEUED_BYTES) {
      isPaused = true;
      tailer.stop();
    }
    onChange.run();
  }

  private final class Listener implements LogTailer.Listener {
    @Override
    public void handleEntry(long epoch, long offset, byte[] entry) {
      addItem(new Item(offset + 1, entry, /* isGap= */ false));
    }

    @Override
    public void handleNoOp(long offset) {
      addItem(new Item(offset + 1, null, /* isGap= */ false));
    }

    @Override
    public void handleGap(long lastOffset) {
      addItem(new Item(lastOffset + 1, null, /* isGap= */ true));
    }

    @Override
    public void handleTrimmed(long trimOffset) {
      reportedTrimOffset = trimOffset;
    }
  }
}
