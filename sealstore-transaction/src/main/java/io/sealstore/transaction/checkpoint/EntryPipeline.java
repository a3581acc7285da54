package io.sealstore.transaction.checkpoint;

import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.log.client.EntryFetcher;
import io.sealstore.log.client.EntryFetcher.FetchedEntry;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.TagRange;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a sequence of entries in parallel and delivers them in order, in steps of bounded size.
 */
final class EntryPipeline implements EntrySource {
  private static final int MAX_ACTIVE_READS = 16;
  private static final int MAX_STEP_BYTES = 256 << 10;

  private final class EntryRead implements EntryFetcher.Listener {
    private final EntryFetcher.Query query;
    private final Consumer<byte[]> consumer;
    private EntryFetcher.@Nullable Fetch fetch;
    private byte @Nullable [] entry;

    EntryRead(EntryFetcher.Query query, Consumer<byte[]> consumer) {
      this.query = query;
      this.consumer = consumer;
    }

    @Override
    public void handleEntries(String sourceNodeId, List<FetchedEntry> entries) {
      entry = entries.getFirst().entry();
      deliveryTimer.arm(0);
    }

    @Override
    public void handleTrimmed(long trimOffset) {
      cancelReads();
      onTrimmed.accept(trimOffset);
    }
  }

  private final int stripeCount;
  private final EntryFetcher fetcher;
  private final Runnable onFinished;
  private final LongConsumer onTrimmed;
  private final OnDemandTimer deliveryTimer;
  private final Queue<EntryRead> waitingReads = new ArrayDeque<>();
  private final Queue<EntryRead> activeReads = new ArrayDeque<>();

  /** Calls {@code onFinished} after the last entry, or {@code onTrimmed} with the trim offset. */
  EntryPipeline(
      NodeContext context, EntryFetcher fetcher, Runnable onFinished, LongConsumer onTrimmed) {
    this.stripeCount = context.topology().stripeCount();
    this.fetcher = fetcher;
    this.onFinished = onFinished;
    this.onTrimmed = onTrimmed;
    this.deliveryTimer = new OnDemandTimer(context.environment(), this::deliverEntries);
  }

  @Override
  public void addRead(long epoch, long offset, TagRange tags, Consumer<byte[]> consumer) {
    int stripeIndex = Layout.getStripeIndex(offset, stripeCount);
    var query = new EntryFetcher.Query(epoch, stripeIndex, new long[] {offset}, tags);
    waitingReads.add(new EntryRead(query, consumer));
    startFetches();
  }

  private void cancelReads() {
    for (EntryRead read : activeReads) {
      if (read.fetch != null) {
        read.fetch.cancel();
      }
    }
    activeReads.clear();
    waitingReads.clear();
  }

  private void startFetches() {
    while (activeReads.size() < MAX_ACTIVE_READS && !waitingReads.isEmpty()) {
      EntryRead read = waitingReads.remove();
      activeReads.add(read);
      read.fetch = fetcher.startFetch(read.query, "", read);
    }
  }

  private void deliverEntries() {
    for (int stepBytes = 0; stepBytes < MAX_STEP_BYTES; ) {
      EntryRead read = activeReads.peek();
      if (read == null || read.entry == null) {
        return;
      }
      activeReads.remove();
      stepBytes += read.entry.length;
      read.consumer.accept(read.entry);
      startFetches();
      if (activeReads.isEmpty()) {
        onFinished.run();
        return;
      }
    }
    deliveryTimer.arm(0);
  }
}
