package io.sealstore.http.api;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** One subscriber's change feed as server-sent events. It holds at most one page. */
final class ChangeStream {
  private static final String LAST_EVENT_ID = "Last-Event-ID";

  private final AsyncSealstoreClient client;
  private final Set<String> tables;
  private final @Nullable Position start;

  ChangeStream(AsyncSealstoreClient client, Request request) {
    request.checkParameters(Set.of("table", "after"));
    this.client = client;
    this.tables = Set.copyOf(request.getParameter("table"));
    this.start = findStart(request);
    tables.forEach(Key::checkTable);
  }

  /** The first page precedes the response's head, so a trimmed start gets an error status. */
  CompletionStage<Response> startStream() {
    if (start != null) {
      return readPage(start);
    }
    return client
        .fetchLatestPosition(TransactionOptions.DEFAULT)
        .thenApply(position -> encodePage(new ChangePage(List.of(), position, position)));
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

  private CompletionStage<Response> readPage(Position after) {
    return client
        .readChanges(TransactionOptions.DEFAULT, after, tables)
        .thenApply(this::encodePage);
  }

  private Response encodePage(ChangePage page) {
    var output = new ByteArrayOutputStream();
    for (CommittedTransaction transaction : page.transactions()) {
      writeEvent(output, "id: " + transaction.position().value(), toEvent(transaction));
    }
    // An id without data advances Last-Event-ID past other tables' writes, and is the heartbeat.
    Position resumePosition = page.resumePosition();
    output.writeBytes(("id: " + resumePosition.value() + "\n\n").getBytes(UTF_8));
    return Response.ofEvents(
        output.toByteArray(),
        () -> readPage(resumePosition).exceptionally(ChangeStream::encodeFailure));
  }

  private static Response encodeFailure(Throwable error) {
    var output = new ByteArrayOutputStream();
    writeEvent(output, "event: failure", HttpFailure.fromThrowable(error).toBody());
    return Response.ofEvents(output.toByteArray(), null);
  }

  private static void writeEvent(ByteArrayOutputStream output, String field, Object data) {
    output.writeBytes((field + "\ndata: ").getBytes(UTF_8));
    output.writeBytes(Json.encodeValue(data));
    output.writeBytes("\n\n".getBytes(UTF_8));
  }

  private static ChangeEvent toEvent(CommittedTransaction transaction) {
    var event =
        new ChangeEvent(
            transaction.position().value(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
    for (Change change : transaction.changes()) {
      switch (change.kind()) {
        case PUT -> event.puts().add(new Put(change.key(), change.value()));
        case DELETE -> event.deletes().add(change.key());
        case COUNTER -> event.counters().add(new CounterValue(change.key(), change.counterValue()));
      }
    }
    return event;
  }
}
