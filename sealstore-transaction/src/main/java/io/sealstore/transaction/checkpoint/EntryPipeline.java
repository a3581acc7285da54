package io.sealstore.transaction.checkpoint;

import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.log.client.EntryFetcher;
import io.sealstore.log.client.EntryFetcher.FetchedEntry;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.TagRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a sequence of entries in parallel and delivers them in order, in steps of bounded size.
 */
final class EntryPipeline implements EntrySource {
  /** Consecutive reads of about this size form a group, with one request per stripe. */
  private static final int GROUP_BYTES = 512 << 10;

  private static final int MAX_GROUP_SIZE = 16;
  private static final int MAX_ACTIVE_GROUPS = 8;

  /** What the reads of one request have in common. */
  private record Source(long epoch, int stripeIndex, TagRange tags) {}

  private static final class EntryRead {
    final Source source;
    final long offset;
    final Consumer<byte[]> consumer;
    EntryFetcher.@Nullable Fetch fetch;
    byte @Nullable [] entry;

    EntryRead(Source source, long offset, Consumer<byte[]> consumer) {
      this.source = source;
      this.offset = offset;
      this.consumer = consumer;
    }
  }

  private final class FetchListener implements EntryFetcher.Listener {
    private final List<EntryRead> reads;

    FetchListener(List<EntryRead> reads) {
      this.reads = reads;
    }

    @Override
    public void handleEntries(String sourceNodeId, List<FetchedEntry> entries) {
      for (FetchedEntry fetched : entries) {
        for (EntryRead read : reads) {
          if (read.offset == fetched.offset()) {
            read.entry = fetched.entry();
          }
        }
      }
      reads.removeIf(read -> read.entry != null);
      if (!reads.isEmpty()) {
        startFetch(reads);
      }
      deliveryTimer.arm(0);
    }

    @Override
    public void handleTrimmed(long trimOffset) {
      cancelReads();
      onTrimmed.accept(trimOffset);
    }
  }

  private final int stripeCount;
  private final int maxStepBytes;
  private final EntryFetcher fetcher;
  private final Runnable onFinished;
  private final LongConsumer onTrimmed;
  private final OnDemandTimer deliveryTimer;
  private final Queue<EntryRead> waitingReads = new ArrayDeque<>();
  private final Queue<EntryRead> activeReads = new ArrayDeque<>();
  private int averageEntryBytes = GROUP_BYTES;

  /** Calls {@code onFinished} after the last entry, or {@code onTrimmed} with the trim offset. */
  EntryPipeline(
      NodeContext context,
      EntryFetcher fetcher,
      int maxStepBytes,
      Runnable onFinished,
      LongConsumer onTrimmed) {
    this.stripeCount = context.getTopology().stripeCount();
    this.maxStepBytes = maxStepBytes;
    this.fetcher = fetcher;
    this.onFinished = onFinished;
    this.onTrimmed = onTrimmed;
    this.deliveryTimer = new OnDemandTimer(context.environment(), this::deliverEntries);
  }

  @Override
  public void addRead(long epoch, long offset, TagRange tags, Consumer<byte[]> consumer) {
    var source = new Source(epoch, Layout.getStripeIndex(offset, stripeCount), tags);
    waitingReads.add(new EntryRead(source, offset, consumer));
    deliveryTimer.arm(0);
  }

  void cancelReads() {
    for (EntryRead read : activeReads) {
      if (read.fetch != null) {
        read.fetch.cancel();
      }
    }
    activeReads.clear();
    waitingReads.clear();
  }

  private void startFetches() {
    int groupSize = Math.clamp(GROUP_BYTES / (1 + averageEntryBytes), 1, MAX_GROUP_SIZE);
    while (!waitingReads.isEmpty()
        && activeReads.size() + groupSize <= MAX_ACTIVE_GROUPS * groupSize) {
      Map<Source, List<EntryRead>> group = new LinkedHashMap<>();
      for (int count = 0; count < groupSize && !waitingReads.isEmpty(); count++) {
        EntryRead read = waitingReads.remove();
        activeReads.add(read);
        group.computeIfAbsent(read.source, _ -> new ArrayList<>()).add(read);
      }
      group.values().forEach(this::startFetch);
    }
  }

  private void startFetch(List<EntryRead> reads) {
    Source source = reads.getFirst().source;
    long[] offsets = reads.stream().mapToLong(read -> read.offset).sorted().toArray();
    var query =
        new EntryFetcher.Query(source.epoch(), source.stripeIndex(), offsets, source.tags());
    EntryFetcher.Fetch fetch = fetcher.startFetch(query, "", new FetchListener(reads));
    reads.forEach(read -> read.fetch = fetch);
  }

  private void deliverEntries() {
    for (int stepBytes = 0; stepBytes < maxStepBytes; ) {
      startFetches();
      EntryRead read = activeReads.peek();
      if (read == null || read.entry == null) {
        return;
      }
      activeReads.remove();
      byte[] entry = read.entry;
      // A read has waited long enough to be in the old generation. Even as garbage it would keep
      // its entry alive in young collections, and the heap would grow by the size of the restore.
      read.entry = null;
      read.fetch = null;
      stepBytes += entry.length;
      averageEntryBytes += (entry.length - averageEntryBytes) / MAX_ACTIVE_GROUPS;
      read.consumer.accept(entry);
      if (activeReads.isEmpty() && waitingReads.isEmpty()) {
        onFinished.run();
        return;
      }
    }
    deliveryTimer.arm(0);
  }
}
