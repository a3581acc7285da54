package io.sealstore.http.api;

import io.sealstore.client.Change;
import io.sealstore.client.ChangePage;
import io.sealstore.client.CommittedTransaction;
import io.sealstore.http.api.Bodies.ChangeEvent;
import io.sealstore.http.api.Bodies.CounterValue;
import io.sealstore.http.api.Bodies.ProgressEvent;
import io.sealstore.http.api.Bodies.Put;
import io.sealstore.http.json.Json;
import io.sealstore.http.server.HttpFailure;
import io.sealstore.http.server.Response;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.ArrayList;
import tools.jackson.core.JsonGenerator;

/** Encodes the change feed as server-sent events. */
final class ChangeEvents {
  private ChangeEvents() {}

  static byte[] encodePage(ChangePage page, boolean hasProgress) {
    var output = new ByteArrayOutputStream();
    try (JsonGenerator json = Json.createGenerator(output)) {
      for (CommittedTransaction transaction : page.transactions()) {
        writeEvent(json, "id: " + transaction.position().value(), toEvent(transaction));
      }
      if (hasProgress) {
        Long logTimeMillis = page.logTime().map(Instant::toEpochMilli).orElse(null);
        writeEvent(
            json,
            "event: progress",
            new ProgressEvent(page.resumePosition().value(), page.logId(), logTimeMillis));
      }
      // An id without data advances Last-Event-ID past other tables' writes, and is the heartbeat.
      json.writeRaw("id: " + page.resumePosition().value() + "\n\n");
    }
    return output.toByteArray();
  }

  static Response encodeFailure(Throwable error) {
    var output = new ByteArrayOutputStream();
    try (JsonGenerator json = Json.createGenerator(output)) {
      writeEvent(
          json, "event: failure", HttpFailure.fromThrowable(error, /* canWrite= */ false).toBody());
    }
    return Response.ofEvents(output.toByteArray(), null);
  }

  private static void writeEvent(JsonGenerator json, String field, Object data) {
    json.writeRaw(field).writeRaw("\ndata: ").writePOJO(data).writeRaw("\n\n");
  }

  static ChangeEvent toEvent(CommittedTransaction transaction) {
    var event =
        new ChangeEvent(
            transaction.position().value(),
            transaction.commitTime().map(Instant::toEpochMilli).orElse(null),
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
