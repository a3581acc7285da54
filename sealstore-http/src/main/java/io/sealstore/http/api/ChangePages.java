package io.sealstore.http.api;

import io.sealstore.ChangeFilter;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ChangePage;
import io.sealstore.client.TransactionOptions;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * The pages that the subscribers of one event loop are waiting for. Those at the head of the log
 * ask for the same page, so it is read and encoded once, and they stay together afterwards.
 */
final class ChangePages {
  /** A page and, after its first use, its events. */
  static final class SharedPage {
    final ChangePage page;
    private final Map<Boolean, byte[]> eventsByProgressOption = new HashMap<>(2);

    SharedPage(ChangePage page) {
      this.page = page;
    }

    byte[] getEvents(boolean hasProgress) {
      return eventsByProgressOption.computeIfAbsent(
          hasProgress, _ -> ChangeEvents.encodePage(page, hasProgress));
    }
  }

  private record Query(Position after, ChangeFilter filter) {}

  private final Map<Query, CompletionStage<SharedPage>> pendingPages = new HashMap<>();

  /** {@code client} must run on the event loop, like the caller. */
  CompletionStage<SharedPage> readPage(
      AsyncSealstoreClient client, Position after, ChangeFilter filter) {
    var query = new Query(after, filter);
    CompletionStage<SharedPage> pending = pendingPages.get(query);
    if (pending != null) {
      return pending;
    }
    CompletableFuture<ChangePage> read =
        client.readChanges(TransactionOptions.DEFAULT, after, new Position(Long.MAX_VALUE), filter);
    // Removed before any subscriber continues, because an empty page is followed by the same query.
    pending = read.whenComplete((_, _) -> pendingPages.remove(query)).thenApply(SharedPage::new);
    if (!read.isDone()) {
      pendingPages.put(query, pending);
    }
    return pending;
  }
}
