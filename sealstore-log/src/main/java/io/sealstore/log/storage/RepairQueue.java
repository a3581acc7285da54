package io.sealstore.log.storage;

import static io.sealstore.log.Invariants.checkInvariant;

import io.sealstore.log.NodeContext;
import io.sealstore.log.client.EntryFetcher;
import io.sealstore.log.client.EntryFetcher.FetchedEntry;
import io.sealstore.log.client.EntryFetcher.Query;
import io.sealstore.log.storage.file.LocalLog;
import io.sealstore.log.storage.file.LogRecord;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches and stores missing entries. Its rate grows with the append rate, so that it catches up
 * under any load, but it fetches only while its earlier copies are durable. At most one reply per
 * batch is therefore ahead of a new entry, however slow the link or the disk is.
 */
final class RepairQueue {
  private static final int MAX_BATCH_COUNT = 2;

  private final class Batch implements EntryFetcher.Listener {
    final Query query;
    long[] missingOffsets;
    EntryFetcher.@Nullable Fetch fetch;

    Batch(Query query) {
      this.query = query;
      this.missingOffsets = query.offsets();
    }

    @Override
    public void handleEntries(String sourceNodeId, List<FetchedEntry> entries) {
      fetch = null;
      for (FetchedEntry entry : entries) {
        checkInvariant(
            Arrays.binarySearch(query.offsets(), entry.offset()) >= 0
                && Entries.isWellFormed(entry.entry()),
            "sourceNodeId=%s returned an unrequested or malformed entry for epoch=%s offset=%s",
            sourceNodeId,
            query.epoch(),
            entry.offset());
        storeEntry(query.epoch(), entry);
      }
      undurableReplyCount++;
      log.runWhenDurable(() -> {
        undurableReplyCount--;
        startFetches();
      });
    }

    @Override
    public void handleTrimmed(long trimOffset) {
      fetch = null;
      // The node's own trim offset follows when it has copied the anchor.
      missingOffsets =
          Arrays.stream(missingOffsets).filter(offset -> offset >= trimOffset).toArray();
    }
  }

  private final Environment environment;
  private final StorageSettings settings;
  private final LocalLog log;
  private final EntryFetcher fetcher;
  private final CopyBudget budget;
  private final List<Batch> batches = new ArrayList<>();
  private final Counter repairedCount;
  private final Counter repairedBytes;
  private int undurableReplyCount;

  RepairQueue(
      NodeContext context, StorageSettings settings, LocalLog log, LongSupplier appendedBytes) {
    this.environment = context.environment();
    this.settings = settings;
    this.log = log;
    this.fetcher = new EntryFetcher(context);
    this.budget = new CopyBudget(environment, settings, appendedBytes);
    this.repairedCount =
        environment.getMetrics().getCounter("storage_repaired_entries", "Entries from other nodes");
    this.repairedBytes =
        environment.getMetrics().getCounter("storage_repaired_bytes", "Bytes from other nodes");
  }

  boolean hasCapacity() {
    return batches.size() < MAX_BATCH_COUNT;
  }

  void addBatch(Query query) {
    checkInvariant(hasCapacity(), "batchCount=%s is at its limit", batches.size());
    batches.add(new Batch(query));
  }

  void clear() {
    batches.forEach(this::cancelFetch);
    batches.clear();
  }

  void refillBudget() {
    budget.refill();
  }

  /** Removes finished batches and continues the others as far as the throttle allows. */
  void startFetches() {
    for (Batch batch : batches) {
      long epoch = batch.query.epoch();
      boolean isFirstMissing =
          batch.missingOffsets.length > 0 && log.needsEntry(epoch, batch.missingOffsets[0]);
      if (isFirstMissing && (batch.fetch != null || isThrottled())) {
        continue;
      }
      cancelFetch(batch);
      batch.missingOffsets =
          Arrays.stream(batch.missingOffsets)
              .filter(offset -> log.needsEntry(epoch, offset))
              .toArray();
      if (batch.missingOffsets.length > 0 && !isThrottled()) {
        var query =
            new Query(epoch, batch.query.stripeIndex(), batch.missingOffsets, batch.query.tags());
        batch.fetch = fetcher.startFetch(query, environment.getSelf().nodeId(), batch);
      }
    }
    batches.removeIf(batch -> batch.missingOffsets.length == 0);
  }

  private boolean isThrottled() {
    return budget.isExhausted()
        || undurableReplyCount > 0
        || log.getBacklogBytes() > settings.maxBacklogBytes() / 8
        || !log.hasSpace(0, /* mayUseReserve= */ false);
  }

  private void storeEntry(long epoch, FetchedEntry fetched) {
    int size = fetched.entry().length;
    budget.consume(size);
    if (log.needsEntry(epoch, fetched.offset()) && log.hasSpace(size, /* mayUseReserve= */ false)) {
      repairedCount.increment();
      repairedBytes.add(size);
      log.appendRecord(new LogRecord(epoch, fetched.offset(), fetched.entry(), true));
    }
  }

  private void cancelFetch(Batch batch) {
    if (batch.fetch != null) {
      batch.fetch.cancel();
      batch.fetch = null;
    }
  }
}
