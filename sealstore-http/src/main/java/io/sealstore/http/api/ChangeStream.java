package io.sealstore.http.api;

import io.sealstore.ChangeFilter;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ChangePage;
import io.sealstore.client.TransactionOptions;
import io.sealstore.http.api.ChangePages.SharedPage;
import io.sealstore.http.json.Int64Format;
import io.sealstore.http.server.ErrorCode;
import io.sealstore.http.server.HttpFailure;
import io.sealstore.http.server.Request;
import io.sealstore.http.server.Response;
import io.sealstore.protocol.log.LogIds;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One subscriber's change feed as server-sent events. It holds at most two pages. */
final class ChangeStream {
  private static final String LAST_EVENT_ID = "Last-Event-ID";

  /** Such a page counts against the listener's budget, which so bounds the prefetched pages too. */
  private static final int MIN_PREFETCH_TRANSACTIONS = 1000;

  private final AsyncSealstoreClient client;
  private final ChangePages pages;
  private final Executor eventLoop;
  private final ChangeFilter filter;
  private final @Nullable Position start;
  private final boolean hasProgress;
  private long logId;

  ChangeStream(
      AsyncSealstoreClient client, ChangePages pages, Executor eventLoop, Request request) {
    request.checkParameters(Set.of("table", "partitionPrefix", "after", "logId", "progress"));
    this.client = client;
    this.pages = pages;
    this.eventLoop = eventLoop;
    List<String> prefixes = request.getParameter("partitionPrefix");
    Limits.checkLimit("partitionPrefixCount", prefixes.size(), 1);
    this.filter = new ChangeFilter(request.getParameter("table"), String.join("", prefixes));
    this.start = findStart(request);
    List<String> logIds = request.getParameter("logId");
    this.logId =
        logIds.isEmpty()
            ? LogIds.NONE
            : Int64Format.parseDecimal("logId", String.join(",", logIds));
    String progress = String.join(",", request.getParameter("progress"));
    if (!Set.of("", "true", "false").contains(progress)) {
      throw new IllegalArgumentException("progress=" + progress + " is not true or false");
    }
    this.hasProgress = progress.equals("true");
  }

  /** The first page precedes the response's head, so a trimmed start gets an error status. */
  CompletionStage<Response> startStream() {
    if (start != null) {
      return readPage(start).thenCompose(this::createPart);
    }
    return client
        .fetchLatestPosition(TransactionOptions.DEFAULT)
        .thenCompose(position ->
            createPart(
                new SharedPage(new ChangePage(List.of(), position, position, client.getLogId()))));
  }

  /** A reconnecting EventSource repeats its first URL, so the header has precedence. */
  private static @Nullable Position findStart(Request request) {
    String lastEventId = request.headers().get(LAST_EVENT_ID);
    if (lastEventId != null) {
      return new Position(Int64Format.parseDecimal(LAST_EVENT_ID, lastEventId));
    }
    List<String> after = request.getParameter("after");
    return after.isEmpty()
        ? null
        : new Position(Int64Format.parseDecimal("after", String.join(",", after)));
  }

  private CompletionStage<SharedPage> readPage(Position after) {
    return pages.readPage(client, after, filter);
  }

  /** Encodes in a later task, so that the request for the next page leaves the thread first. */
  private CompletionStage<Response> createPart(SharedPage sharedPage) {
    ChangePage page = sharedPage.page;
    if (LogIds.areConflicting(logId, page.logId())
        && !LogIds.matchesStoredId(logId, page.logId())) {
      throw new HttpFailure(
          ErrorCode.POSITION_TRIMMED,
          "the last position belongs to a former log: the cluster was created anew");
    }
    logId = page.logId();
    CompletionStage<SharedPage> prefetchedPage =
        page.transactions().size() >= MIN_PREFETCH_TRANSACTIONS
            ? readPage(page.resumePosition())
            : null;
    Supplier<CompletionStage<Response>> nextPart =
        continueAfter(page.resumePosition(), prefetchedPage);
    return CompletableFuture.supplyAsync(
        () -> Response.ofEvents(sharedPage.getEvents(hasProgress), nextPart), eventLoop);
  }

  private Supplier<CompletionStage<Response>> continueAfter(
      Position position, @Nullable CompletionStage<SharedPage> prefetchedPage) {
    return () ->
        (prefetchedPage == null ? readPage(position) : prefetchedPage)
            .thenCompose(this::createPart)
            .exceptionally(ChangeEvents::encodeFailure);
  }
}
