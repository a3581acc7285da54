package io.sealstore.transaction.reader;

import io.sealstore.log.client.EntryFetcher;
import io.sealstore.protocol.log.EntryAddress;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transaction.checkpoint.ArchiveEntries;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the entries that archive verdicts, and keeps the most recently used ones. */
final class ArchiveCache {
  /** A subscriber that catches up reads up to six ranges at once. */
  private static final int MAX_PAGE_COUNT = 16;

  private final Environment environment;
  private final EntryFetcher fetcher;
  private final Metrics.Counter readCounter;
  private final LinkedHashMap<Long, VerdictHistory> pagesByOffset =
      new LinkedHashMap<>(MAX_PAGE_COUNT, 1, /* accessOrder= */ true);
  private final Map<Long, PageRead> readsByOffset = new HashMap<>();

  ArchiveCache(Environment environment, EntryFetcher fetcher) {
    this.environment = environment;
    this.fetcher = fetcher;
    this.readCounter =
        environment.getMetrics().getCounter("feed_archive_reads", "Reads of archived verdicts");
  }

  @Nullable VerdictHistory findPage(long entryOffset) {
    return pagesByOffset.get(entryOffset);
  }

  /** Tells {@code onEnd} once whether {@link #findPage} now has the entry at {@code address}. */
  void loadPage(EntryAddress address, Consumer<Boolean> onEnd) {
    PageRead read = readsByOffset.get(address.offset());
    if (read != null) {
      read.listeners.add(onEnd);
    } else if (readsByOffset.size() == MAX_PAGE_COUNT) {
      onEnd.accept(false);
    } else {
      new PageRead(address, onEnd).startRead();
    }
  }

  private final class PageRead implements EntryFetcher.Listener {
    private final EntryAddress address;
    private final List<Consumer<Boolean>> listeners = new ArrayList<>();

    PageRead(EntryAddress address, Consumer<Boolean> onEnd) {
      this.address = address;
      listeners.add(onEnd);
    }

    void startRead() {
      readCounter.increment();
      readsByOffset.put(address.offset(), this);
      long[] offsets = {address.offset()};
      var query =
          new EntryFetcher.Query(
              address.epoch(), address.stripeIndex(), offsets, ArchiveEntries.PAGE_TAGS);
      EntryFetcher.Fetch fetch = fetcher.startFetch(query, "", this);
      environment.schedule(
          Timing.READ_TIMEOUT_NANOS,
          () -> {
            fetch.cancel();
            finishRead(/* isLoaded= */ false);
          });
    }

    @Override
    public void handleEntries(String sourceNodeId, List<EntryFetcher.FetchedEntry> entries) {
      var page = new VerdictHistory(Long.MAX_VALUE);
      page.importPage(ArchiveEntries.decodePage(entries.getFirst().entry()));
      pagesByOffset.put(address.offset(), page);
      if (pagesByOffset.size() > MAX_PAGE_COUNT) {
        pagesByOffset.pollFirstEntry();
      }
      finishRead(/* isLoaded= */ true);
    }

    @Override
    public void handleTrimmed(long trimOffset) {
      finishRead(/* isLoaded= */ false);
    }

    private void finishRead(boolean isLoaded) {
      if (readsByOffset.remove(address.offset(), this)) {
        listeners.forEach(listener -> listener.accept(isLoaded));
      }
    }
  }
}
