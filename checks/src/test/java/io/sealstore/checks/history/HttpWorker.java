package io.sealstore.checks.history;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import tools.jackson.databind.JsonNode;

/** Runs random calls through the HTTP API, and records them. */
final class HttpWorker {
  static final HttpClient HTTP =
      HttpClient.newBuilder()
          .sslContext(Cluster.createSslContext())
          .proxy(HttpClient.Builder.NO_PROXY)
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(Duration.ofSeconds(1))
          .build();
  private final Generator generator;

  HttpWorker(long seed) {
    generator = new Generator(seed);
  }

  static HttpResponse<String> postRequest(String url, String path, Object body, long timeoutMillis)
      throws IOException, InterruptedException {
    var response =
        HTTP.sendAsync(
            HttpRequest.newBuilder(URI.create(url + "/v1/" + path))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(Main.JSON.writeValueAsString(body)))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    try {
      return response.get(timeoutMillis, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      response.cancel(true);
      throw new IOException(e);
    }
  }

  /** Ends a call with its outcome. */
  private static final class CallFailure extends Exception {
    final History.Outcome outcome;

    CallFailure(History.Outcome outcome) {
      super(null, null, false, false);
      this.outcome = outcome;
    }
  }

  private JsonNode sendRequest(History.Call call, String path, Map<String, Object> body)
      throws InterruptedException, CallFailure {
    HttpResponse<String> response;
    try {
      response =
          postRequest(
              generator.selectElement(Main.cluster.listHttpUrls()),
              path,
              body,
              call.timeoutMillis + 1500);
    } catch (IOException e) {
      call.message = "" + e;
      Main.sleepMillis(30);
      throw new CallFailure(History.Outcome.UNKNOWN);
    }
    JsonNode reply = Main.JSON.readTree(response.body());
    if (response.statusCode() != 200) {
      throw new CallFailure(recordFailure(call, response.statusCode(), reply));
    }
    return reply;
  }

  void runCall() throws InterruptedException {
    int choice = generator.random.nextInt(100);
    String kind =
        choice < 35
            ? "conditional"
            : choice < 65 ? "snapshot" : choice < 96 ? "readOnly" : "httpDeleteRange";
    long minimumPosition = generator.drawPercent(30) ? Generator.recentPosition : 0;
    List<History.Condition> conditions = generator.createConditions();
    History.Call call = JavaWorker.createCall("http", kind);
    JavaWorker.createAttempt(call);
    call.minimumPosition = minimumPosition;
    call.timeoutMillis =
        generator.drawPercent(10)
            ? 1 + generator.random.nextInt(30)
            : 200 + generator.random.nextInt(3000);
    Map<String, Object> options =
        new HashMap<>(
            Map.of("timeoutMillis", call.timeoutMillis, "minimumPosition", "" + minimumPosition));
    if (generator.drawPercent(30)) {
      call.mode = kind.equals("readOnly") || kind.equals("snapshot") ? "STALE" : "BARRIER";
      options.put(call.mode.toLowerCase(Locale.ROOT), true);
    }
    History.Outcome outcome;
    try {
      outcome =
          switch (kind) {
            case "conditional" -> {
              call.conditions = conditions;
              yield sendCommit(
                  call,
                  new HashMap<>(
                      Map.of(
                          "options",
                          options,
                          "conditions",
                          conditions.stream().map(HttpJson::encodeCondition).toList())));
            }
            case "snapshot" -> runSnapshotCall(call, options);
            case "readOnly" -> {
              call.position = sendRead(call, options, true, generator.selectTable());
              yield History.Outcome.READ_ONLY;
            }
            default -> deleteRange(call, options);
          };
    } catch (CallFailure failure) {
      outcome = failure.outcome;
    }
    JavaWorker.finishWorkerCall(generator, call, outcome);
  }

  /**
   * Reads several times with atPosition, at a new snapshot or at the position of an earlier commit,
   * and often commits with the readSet.
   */
  private History.Outcome runSnapshotCall(History.Call call, Map<String, Object> options)
      throws InterruptedException, CallFailure {
    boolean hasCommit = generator.drawPercent(60);
    var earlier =
        generator.drawPercent(45)
            ? JavaWorker.POSITIONS_BY_MILLIS.ceilingEntry(
                call.startMillis
                    - generator.random.nextInt(
                        generator.selectElement(List.of(200, 5000, 32_000, 70_000))))
            : null;
    if (earlier != null) {
      call.readsHistory = true;
      call.mode = "STALE";
      call.minimumPosition = 0;
    }
    long atPosition =
        earlier != null
            ? earlier.getValue()
            : sendRead(call, options, !hasCommit, generator.selectTable());
    call.snapshotPosition = atPosition | 4095;
    for (int count = 1 + generator.random.nextInt(3); count > 0; count--) {
      if (generator.drawPercent(4)) {
        Main.sleepMillis(generator.random.nextInt(1500));
      }
      try {
        long position =
            sendRead(
                call,
                Map.of("timeoutMillis", call.timeoutMillis, "atPosition", "" + atPosition),
                !hasCommit,
                earlier != null && hasCommit
                    ? generator.selectColdTable()
                    : generator.selectTable());
        if ((position | 4095) != call.snapshotPosition) {
          Main.reportViolation(
              "AT_POSITION_IGNORED", "atPosition=" + atPosition + " position=" + position);
        }
      } catch (CallFailure failure) {
        long ageMillis =
            System.currentTimeMillis() - (earlier != null ? earlier.getKey() : call.startMillis);
        if ("CONFLICT".equals(call.reason) && ageMillis < 33_000) {
          Main.countEvent("snapshots refused before 33 s");
          if (!Nemesis.hasReloadedReaders) {
            Main.reportViolation("SNAPSHOT_ENDED_EARLY", "ageMillis=" + ageMillis + " " + call);
          }
        }
        throw new CallFailure(
            failure.outcome == History.Outcome.UNKNOWN
                ? History.Outcome.ABANDONED
                : failure.outcome);
      }
    }
    if (!hasCommit) {
      return History.Outcome.READ_ONLY;
    }
    List<Object> keys = new ArrayList<>();
    List<Object> ranges = new ArrayList<>();
    for (History.Read read : call.getLastAttempt().reads) {
      if (read.key() != null) {
        keys.add(HttpJson.encodeKey(read.key().toKey()));
      } else {
        ranges.add(HttpJson.encodeRange(read.range()));
      }
    }
    return sendCommit(
        call,
        new HashMap<>(
            Map.of(
                "options",
                Map.of("timeoutMillis", call.timeoutMillis),
                "readSet",
                Map.of("position", "" + atPosition, "keys", keys, "ranges", ranges))));
  }

  /** Returns the position of the response. */
  private long sendRead(
      History.Call call, Map<String, Object> options, boolean allowsCounters, String table)
      throws InterruptedException, CallFailure {
    History.Attempt attempt = call.getLastAttempt();
    int choice = generator.random.nextInt(allowsCounters ? 100 : 82);
    if (choice < 45) {
      List<History.RecordKey> keys =
          List.of(
              generator.createKey(table),
              generator.createKey(table),
              generator.createKey(allowsCounters ? "hot" : generator.selectColdTable()));
      List<History.RecordKey> counters =
          keys.subList(allowsCounters ? generator.random.nextInt(4) : 3, 3);
      JsonNode reply =
          sendRequest(
              call,
              "read",
              Map.of(
                  "options",
                  options,
                  "keys",
                  keys.stream().map(key -> HttpJson.encodeKey(key.toKey())).toList(),
                  "counters",
                  counters.stream().map(key -> HttpJson.encodeKey(key.toKey())).toList()));
      for (int index = 0; index < keys.size(); index++) {
        addRead(
            attempt,
            History.ReadKind.GET,
            keys.get(index),
            null,
            List.of(HttpJson.decodeRow(reply.get("records").get(index))),
            0,
            null);
      }
      for (int index = 0; index < counters.size(); index++) {
        addRead(
            attempt,
            History.ReadKind.COUNTER,
            counters.get(index),
            null,
            List.of(HttpJson.decodeCounter(reply.get("counters").get(index), true)),
            0,
            null);
      }
      return HttpJson.decodeLong(reply, "position");
    }
    History.Range range = generator.createRange(generator.createPartition(table), false);
    Map<String, Object> body = HttpJson.encodeRange(range);
    body.putAll(
        Map.of(
            "options",
            options,
            "limit",
            Math.min(1000, range.limit()),
            "reverse",
            range.isReverse()));
    JsonNode reply = sendRequest(call, choice < 82 ? "scan" : "scan-counters", body);
    if (choice < 82) {
      addRead(
          attempt,
          History.ReadKind.SCAN,
          null,
          range,
          reply.get("records").valueStream().map(HttpJson::decodeRow).toList(),
          0,
          reply.has("next"));
    } else {
      addRead(
          attempt,
          History.ReadKind.COUNTER_SCAN,
          null,
          range,
          reply
              .get("counters")
              .valueStream()
              .map(node -> HttpJson.decodeCounter(node, false))
              .toList(),
          0,
          reply.has("next"));
    }
    return HttpJson.decodeLong(reply, "position");
  }

  private History.Outcome deleteRange(History.Call call, Map<String, Object> options)
      throws InterruptedException, CallFailure {
    call.range = generator.createRange(generator.createPartition("ttl"), false);
    Map<String, Object> body = HttpJson.encodeRange(call.range);
    body.putAll(Map.of("options", options, "reverse", call.range.isReverse()));
    if (call.range.limit() != Integer.MAX_VALUE) {
      body.putAll(Map.of("limit", call.range.limit(), "idempotencyKey", "deletion/" + call.id));
    }
    JsonNode reply = sendRequest(call, "delete-range", body);
    call.position = HttpJson.decodeLong(reply, "position");
    addRead(
        call.getLastAttempt(),
        History.ReadKind.DELETE_RANGE,
        null,
        call.range,
        List.of(),
        reply.get("deletedCount").asInt(),
        reply.has("next"));
    if (reply.get("deletedCount").asInt() == 0) {
      return History.Outcome.READ_ONLY;
    }
    call.getLastAttempt().deletedRange = call.range;
    return History.Outcome.COMMITTED;
  }

  /**
   * A request with a transactionId or a deadline is repeated after an unknown outcome, and
   * sometimes sent twice at once, as a proxy may do.
   */
  private History.Outcome sendCommit(History.Call call, Map<String, Object> body)
      throws InterruptedException, CallFailure {
    History.Attempt attempt = call.getLastAttempt();
    if (generator.unknownCall != null || generator.drawPercent(Main.getOption("keys", 20) * 2)) {
      JavaWorker.selectIdempotencyKey(generator, call, false);
      body.putAll(
          Map.of(
              "idempotencyKey", call.idempotencyKey, "idempotencyFingerprint", call.fingerprint));
      body.putAll(
          call.deadlineMillis > 0
              ? Map.of("idempotencyDeadlineMillis", call.deadlineMillis)
              : Map.of("idempotencyLifetimeMillis", call.lifetimeMillis));
    }
    String transactionId = selectTransactionId(call, body);
    HttpJson.JsonWrites writes = new HttpJson.JsonWrites();
    (Main.getOption("large", 1) > 0 && generator.random.nextInt(400) == 0
            ? generator.profilePrograms.createLargeProgram(false)
            : generator.createProgram(false, true, false))
        .forEach(step -> JavaWorker.applyWrite(step, attempt, writes));
    JavaWorker.writeMarker(call, attempt, writes);
    addWrites(body, writes);
    boolean isRepeatable = call.hasFixedId || call.deadlineMillis > 0;
    if (isRepeatable && generator.drawPercent(15)) {
      call.mayRepeatRequests = true;
      String url = generator.selectElement(Main.cluster.listHttpUrls());
      long delayMillis = generator.drawPercent(70) ? 0 : generator.random.nextInt(3000);
      Thread.startVirtualThread(() -> {
        try {
          Thread.sleep(delayMillis);
          postRequest(url, "commit", body, 5000);
          Main.countEvent("copies of HTTP commits");
        } catch (IOException | InterruptedException e) {
          /* The markers show any effect of the copy. */
        }
      });
    }
    for (int repeatCount = isRepeatable ? generator.random.nextInt(4) : 0; ; repeatCount--) {
      try {
        JsonNode reply = sendRequest(call, "commit", body);
        call.position = HttpJson.decodeLong(reply, "position");
        call.storedResult = HttpJson.decodeValue(reply, "storedResult");
        call.transactionId = call.reason = null;
        return reply.get("duplicate").asBoolean()
            ? History.Outcome.DUPLICATE
            : History.Outcome.COMMITTED;
      } catch (CallFailure failure) {
        // A refusal for capacity, and the conflict of a readSet with a deadline, hold only for
        // their own copy.
        boolean isOwnCopy =
            failure.outcome == History.Outcome.NOT_APPLIED
                && (call.message.startsWith("status=5")
                    || (call.deadlineMillis > 0
                        && call.kind.equals("snapshot")
                        && call.reason.equals("CONFLICT")));
        if (failure.outcome != History.Outcome.UNKNOWN && !(isOwnCopy && call.mayRepeatRequests)) {
          throw failure;
        }
        if (transactionId != null) {
          call.transactionId = transactionId;
        }
        if (repeatCount == 0 || call.isForgotten) {
          call.reason = null;
          if (call.isForgotten) {
            call.transactionId = null;
          }
          throw new CallFailure(History.Outcome.UNKNOWN);
        }
        call.mayRepeatRequests = true;
        call.reason = null;
      }
    }
  }

  private String selectTransactionId(History.Call call, Map<String, Object> body)
      throws InterruptedException, CallFailure {
    String transactionId = null;
    if (call.deadlineMillis == 0
        && (generator.drawPercent(40)
            || (call.idempotencyKey != null && body.containsKey("readSet")))) {
      try {
        transactionId =
            sendRequest(
                    call,
                    "transaction-id",
                    Map.of("options", Map.of("timeoutMillis", call.timeoutMillis)))
                .get("transactionId")
                .asString();
      } catch (CallFailure failure) {
        call.idempotencyKey = null;
        throw new CallFailure(History.Outcome.ABANDONED);
      }
      body.put("transactionId", transactionId);
      call.hasFixedId = true;
    }
    return transactionId;
  }

  private void addWrites(Map<String, Object> body, HttpJson.JsonWrites writes)
      throws InterruptedException, CallFailure {
    body.putAll(
        Map.of(
            "puts",
            writes.puts.values(),
            "deletes",
            writes.deletes.stream().map(HttpJson::encodeKey).toList(),
            "additions",
            writes.additions));
    if (writes.storedResult != null) {
      body.put("storedResult", HttpJson.encodeBytes(writes.storedResult));
    }
  }

  /** Follows the pages of /v1/scan-table through random gateways. */
  void scanTable(String table) throws InterruptedException {
    History.Call call = JavaWorker.createCall("http", "tableScan");
    call.timeoutMillis = 10_000;
    Map<History.RecordKey, History.Row> rows = new HashMap<>();
    Map<String, Object> body = new HashMap<>(Map.of("table", table));
    var earlier =
        generator.drawPercent(30)
            ? JavaWorker.POSITIONS_BY_MILLIS.ceilingEntry(
                call.startMillis - generator.random.nextInt(20_000))
            : null;
    if (earlier != null) {
      call.readsHistory = true;
      call.mode = "STALE";
      body.put("options", Map.of("atPosition", "" + earlier.getValue()));
    }
    long position = earlier == null ? 0 : earlier.getValue() | 4095;
    for (int failureCount = 0; ; ) {
      JsonNode page;
      try {
        page = sendRequest(call, "scan-table", body);
      } catch (CallFailure failure) {
        if (failure.outcome != History.Outcome.ERROR
            && !"CONFLICT".equals(call.reason)
            && ++failureCount < 5) {
          continue;
        }
        JavaWorker.finishCall(call, failure.outcome);
        return;
      }
      if (position != 0 && position != HttpJson.decodeLong(page, "position")) {
        Main.reportViolation(
            "TABLE_SCAN_POSITION_CHANGED", "from=" + position + " to=" + page.get("position"));
      }
      position = HttpJson.decodeLong(page, "position");
      for (JsonNode record : page.get("records")) {
        if (rows.put(HttpJson.decodeKey(record.get("key")), HttpJson.decodeRow(record)) != null) {
          Main.reportViolation("TABLE_SCAN_DUPLICATE", "key=" + record.get("key"));
        }
      }
      if (!page.hasNonNull("next")) {
        break;
      }
      body.put("cursor", page.get("next").get("cursor").asString());
      if (generator.drawPercent(10)
          && Main.isRunning
          && System.currentTimeMillis() < call.startMillis + 10_000) {
        Main.sleepMillis(generator.random.nextInt(500));
      }
    }
    call.position = position;
    call.reason = null;
    JavaWorker.finishCall(call, History.Outcome.READ_ONLY);
    Main.HISTORY.scans.add(new History.TableScan(call, List.of(table), rows));
  }

  private static void addRead(
      History.Attempt attempt,
      History.ReadKind kind,
      History.RecordKey key,
      History.Range range,
      List<History.Row> rows,
      int deletedCount,
      Boolean hasNext) {
    attempt.reads.add(
        new History.Read(kind, key, range, true, Map.of(), List.of(), rows, deletedCount, hasNext));
  }

  private static History.Outcome recordFailure(History.Call call, int status, JsonNode reply) {
    call.reason = reply.get("error").asString().toUpperCase(Locale.ROOT);
    call.message = "status=" + status + " " + reply.get("message").asString();
    call.failedKey = reply.has("key") ? HttpJson.decodeKey(reply.get("key")) : null;
    call.failures =
        reply
            .path("failedConditions")
            .valueStream()
            .map(node ->
                new History.Failure(
                    node.get("index").asInt(),
                    HttpJson.decodeLong(node, "version"),
                    HttpJson.decodeValue(node, "value")))
            .toList();
    call.isForgotten = reply.path("forgotten").asBoolean(false);
    call.storedResult = HttpJson.decodeValue(reply, "storedResult");
    call.transactionId = reply.has("transactionId") ? reply.get("transactionId").asString() : null;
    int expectedStatus =
        switch (call.reason) {
          case "CONDITION_FAILED", "OUT_OF_BOUNDS", "CONFLICT", "ALREADY_REFUSED" -> 409;
          case "IDEMPOTENCY_KEY_REUSED" -> 422;
          case "OVERLOADED", "UNAVAILABLE" -> 503;
          case "OUTCOME_UNKNOWN" -> 504;
          case "DISK_FULL", "MEMORY_FULL" -> 507;
          default -> 0;
        };
    return status != expectedStatus
        ? History.Outcome.ERROR
        : reply.get("outcome").asString().equals("not_applied")
            ? History.Outcome.NOT_APPLIED
            : History.Outcome.UNKNOWN;
  }
}
