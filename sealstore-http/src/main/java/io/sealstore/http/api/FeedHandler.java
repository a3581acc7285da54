package io.sealstore.http.api;

import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ChangePage;
import io.sealstore.client.TransactionOptions;
import io.sealstore.http.api.Bodies.AcknowledgeFeedRequest;
import io.sealstore.http.api.Bodies.AcknowledgeFeedResponse;
import io.sealstore.http.api.Bodies.Options;
import io.sealstore.http.api.Bodies.ReadFeedRequest;
import io.sealstore.http.api.Bodies.ReadFeedResponse;
import io.sealstore.http.server.ErrorCode;
import io.sealstore.http.server.HttpFailure;
import io.sealstore.protocol.log.LogIds;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads and acknowledges named feeds, one page per request. */
final class FeedHandler {
  private static final Position NO_BOUND = new Position(Long.MAX_VALUE);

  private final Supplier<AsyncSealstoreClient> clientFactory;

  /** A client remembers the positions that it reads, so each request gets its own. */
  FeedHandler(Supplier<AsyncSealstoreClient> clientFactory) {
    this.clientFactory = clientFactory;
  }

  CompletionStage<ReadFeedResponse> readPage(ReadFeedRequest request) {
    return readChanges(request)
        .thenApply(page ->
            new ReadFeedResponse(
                page.transactions().stream().map(ChangeEvents::toEvent).toList(),
                page.resumePosition().value(),
                page.latestPosition().value(),
                page.logId(),
                page.logTime().map(Instant::toEpochMilli).orElse(null)));
  }

  /**
   * An acknowledgement applies to whichever feed has the name. So the page is read again unless a
   * lookup after it finds the same definition: any later feed then starts above the page's end.
   */
  private CompletionStage<ChangePage> readChanges(ReadFeedRequest request) {
    TransactionOptions options = Options.toTransactionOptions(request.options());
    AsyncSealstoreClient client = clientFactory.get();
    return client
        .fetchFeed(options, request.feed())
        .thenCompose(feed -> {
          Position after =
              request.after() == null ? feed.position() : new Position(request.after());
          return bindToLog(client, request.logId())
              .readChanges(options, after, NO_BOUND, feed.definition().filter())
              .thenCompose(page ->
                  client
                      .fetchFeed(options, request.feed())
                      .thenCompose(currentFeed ->
                          currentFeed.definition().equals(feed.definition())
                              ? CompletableFuture.completedFuture(page)
                              : readChanges(request)));
        });
  }

  CompletionStage<AcknowledgeFeedResponse> acknowledgePosition(AcknowledgeFeedRequest request) {
    TransactionOptions options = Options.toTransactionOptions(request.options());
    AsyncSealstoreClient client = clientFactory.get();
    return client
        .fetchFeed(options, request.feed())
        .thenCompose(feed ->
            bindToLog(client, request.logId())
                .acknowledgeFeed(options, feed.definition(), new Position(request.position())))
        .thenApply(feed -> new AcknowledgeFeedResponse(feed.position().value()));
  }

  /** {@code client} must have received a reply, and so knows the cluster's log. */
  private static AsyncSealstoreClient bindToLog(AsyncSealstoreClient client, @Nullable Long logId) {
    if (logId != null && LogIds.conflictsWithStoredId(logId, client.getLogId())) {
      throw new HttpFailure(
          ErrorCode.POSITION_TRIMMED,
          "logId=" + logId + " is not that of the cluster, which was created anew or restored");
    }
    return client.createClientForLog(client.getLogId());
  }
}
