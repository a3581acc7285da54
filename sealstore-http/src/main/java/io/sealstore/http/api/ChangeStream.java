package io.sealstore.http.api;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.Change;
import io.sealstore.client.ChangePage;
import io.sealstore.client.CommittedTransaction;
import io.sealstore.client.TransactionOptions;
import io.sealstore.http.api.Bodies.ChangeEvent;
import io.sealstore.http.api.Bodies.CounterValue;
import io.sealstore.http.api.Bodies.Put;
import io.sealstore.http.json.Int64Format;
import io.sealstore.http.json.Json;
import io.sealstore.http.server.HttpFailure;
import io.sealstore.http.server.Request;
import io.sealstore.http.server.Response;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** One subscriber's change feed as server-sent events. It holds at most two pages. */
final class ChangeStream {
  private static final String LAST_EVENT_ID = "Last-Event-ID";

  /** Such a page counts against the listener's budget, which so bounds the prefetched pages too. */
  private static final int MIN_PREFETCH_TRANSACTIONS = 1000;

  private final AsyncSealstoreClient client;
  private final Executor eventLoop;
  private final Set<String> tables;
  private final @Nullable Position start;

  ChangeStream(AsyncSealstoreClient client, Executor eventLoop, Request request) {
    request.checkParameters(Set.of("table", "after"));
    this.client = client;
    this.eventLoop = eventLoop;
    this.tables = Set.copyOf(request.getParameter("table"));
    this.start = findStart(request);
    tables.forEach(Key::checkTable);
  }

  /** The first page precedes the response's head, so a trimmed start gets an error status. */
  CompletionStage<Response> startStream() {
    if (start != null) {
      return readPage(start).thenCompose(this::createPart);
    }
    return client
        .fetchLatestPosition(TransactionOptions.DEFAULT)
        .thenCompose(position -> createPart(new ChangePage(List.of(), position, position)));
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

  private CompletionStage<ChangePage> readPage(Position after) {
    return client.readChanges(TransactionOptions.DEFAULT, after, tables);
  }

  /** Encodes in a later task, so that the request for the next page leaves the thread first. */
  private CompletionStage<Response> createPart(ChangePage page) {
    CompletionStage<ChangePage> prefetchedPage =
        page.transactions().size() >= MIN_PREFETCH_TRANSACTIONS
            ? readPage(page.resumePosition())
            : null;
    Supplier<CompletionStage<Response>> nextPart =
        continueAfter(page.resumePosition(), prefetchedPage);
    return CompletableFuture.supplyAsync(
        () -> Response.ofEvents(encodePage(page), nextPart), eventLoop);
  }

  private Supplier<CompletionStage<Response>> continueAfter(
      Position position, @Nullable CompletionStage<ChangePage> prefetchedPage) {
    return () ->
        (prefetchedPage == null ? readPage(position) : prefetchedPage)
            .thenCompose(this::createPart)
            .exceptionally(ChangeStream::encodeFailure);
  }

  private static byte[] encodePage(ChangePage page) {
    var output = new ByteArrayOutputStream();
    try (JsonGenerator json = Json.createGenerator(output)) {
      for (CommittedTransaction transaction : page.transactions()) {
        writeEvent(json, "id: " + transaction.position().value(), toEvent(transaction));
      }
      // An id without data advances Last-Event-ID past other tables' writes, and is the heartbeat.
      json.writeRaw("id: " + page.resumePosition().value() + "\n\n");
    }
    return output.toByteArray();
  }

  private static Response encodeFailure(Throwable error) {
    var output = new ByteArrayOutputStream();
    try (JsonGenerator json = Json.createGenerator(output)) {
      writeEvent(json, "event: failure", HttpFailure.fromThrowable(error).toBody());
    }
    return Response.ofEvents(output.toByteArray(), null);
  }

  private static void writeEvent(JsonGenerator json, String field, Object data) {
    json.writeRaw(field).writeRaw("\ndata: ").writePOJO(data).writeRaw("\n\n");
  }

  private static ChangeEvent toEvent(CommittedTransaction transaction) {
    var event =
        new ChangeEvent(
            transaction.position().value(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
    for (Change change : transaction.changes()) {
      switch (change.kind()) {
        case PUT ->
            event
                .puts()
                .add(
                    new Put(
                        change.key(),
                        change.value(),
                        null,
                        change.expiryTime().map(Instant::toEpochMilli).orElse(null)));
        case DELETE -> event.deletes().add(change.key());
        case COUNTER -> event.counters().add(new CounterValue(change.key(), change.counterValue()));
      }
      if (change.isExpired()) {
        event.expired().add(change.key());
      }
    }
    return event;
  }
}
