package io.sealstore.checks.history;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Sends random programs to python_worker.py or typescript_worker.mjs, and records the replies. */
final class ScriptWorker {
  private final Generator generator;
  private final String api;
  private final long clientId;
  private final BufferedWriter input;
  private final BufferedReader output;

  /** api is python or typescript. */
  ScriptWorker(long seed, String api) throws IOException {
    generator = new Generator(seed);
    this.api = api;
    clientId = seed;
    List<String> command =
        new ArrayList<>(
            api.equals("python")
                ? List.of(
                    "python3",
                    "-B",
                    "-X",
                    "utf8",
                    "" + Main.workDirectory.resolve("python_worker.py"))
                : List.of("node", "" + Main.workDirectory.resolve("typescript_worker.mjs")));
    command.addAll(
        List.of(
            String.join(",", Main.cluster.listHttpUrls()),
            Cluster.usesTls() ? "" + Main.workDirectory.resolve("credentials") : ""));
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    // The Python client is upgraded after the gateways.
    builder
        .environment()
        .put(
            "PYTHONPATH",
            Main.OPTIONS.getOrDefault("previous", "" + Main.distributionDirectory) + "/python");
    Process process = builder.start();
    input = process.outputWriter(StandardCharsets.UTF_8);
    output = process.inputReader(StandardCharsets.UTF_8);
    // The start of the interpreter must not count toward the first call's deadline.
    if (!"ready".equals(output.readLine())) {
      throw new IOException("the worker for api=" + api + " did not start");
    }
  }

  JsonNode exchangeMessage(Map<String, Object> request) throws IOException {
    input.write(Main.JSON.writeValueAsString(request) + "\n");
    input.flush();
    return Main.JSON.readTree(output.readLine());
  }

  /** Only the TypeScript client reports the position of a table scan. */
  void scanTable(String table) throws IOException {
    History.Call call = JavaWorker.createCall(api, "tableScan");
    JsonNode reply = exchangeMessage(Map.of("scanTable", table));
    Map<History.RecordKey, History.Row> rows = new HashMap<>();
    for (JsonNode record : reply.path("records")) {
      if (rows.put(HttpJson.decodeKey(record.get("key")), HttpJson.decodeRow(record)) != null) {
        Main.reportViolation("TABLE_SCAN_DUPLICATE", "key=" + record.get("key"));
      }
    }
    call.position = HttpJson.decodeLong(reply, "position");
    call.reason = reply.path("reason").asString(null);
    call.message = reply.path("message").asString(null);
    JavaWorker.finishCall(call, History.Outcome.valueOf(reply.get("outcome").asString()));
    if (call.outcome == History.Outcome.READ_ONLY) {
      Main.HISTORY.scans.add(new History.TableScan(call, List.of(table), rows));
    }
  }

  private static List<String> encodeKey(History.RecordKey key) {
    return List.of(key.partition().table(), key.partition().name(), key.sortKey());
  }

  private static String decodeValue(JsonNode node) {
    return node.isString() ? History.summarizeValue(History.encodeBytes(node.asString())) : null;
  }

  private static Object encodeStep(Generator.Step step) {
    Map<String, Object> fields =
        new HashMap<>(Map.of("kind", step.kind().name(), "ttl", step.timeToLiveMillis()));
    if (step.keys() != null) {
      fields.put("keys", step.keys().stream().map(ScriptWorker::encodeKey).toList());
    }
    if (step.range() != null) {
      fields.put(
          "keys",
          List.of(
              encodeKey(new History.RecordKey(step.range().partition(), step.range().prefix()))));
      if (step.range().limit() != Integer.MAX_VALUE) {
        fields.put("limit", step.range().limit());
      }
    }
    if (step.addition() != null) {
      fields.putAll(
          Map.of(
              "keys", List.of(encodeKey(step.addition().key())), "delta", step.addition().delta()));
      if (step.addition().minimum() != Long.MIN_VALUE) {
        fields.put("minimum", step.addition().minimum());
      }
      if (step.addition().maximum() != Long.MAX_VALUE) {
        fields.put("maximum", step.addition().maximum());
      }
    }
    return fields;
  }

  void runCall() throws IOException {
    List<Generator.Step> steps = generator.createProgram(true, generator.drawPercent(75), true);
    boolean hasWrites = steps.stream().anyMatch(Generator.Step::isWrite);
    History.Call call = JavaWorker.createCall(api, "transaction");
    call.mode = "BARRIER";
    call.clientId = clientId;
    call.mayRepeatRequests = true;
    call.timeoutMillis = generator.drawPercent(20) ? 3 + generator.random.nextInt(300) : 8000;
    Map<String, Object> request =
        new HashMap<>(
            Map.of(
                "id",
                call.id,
                "steps",
                steps.stream().map(ScriptWorker::encodeStep).toList(),
                "hasWrites",
                hasWrites,
                "timeout",
                call.timeoutMillis,
                "markerPartition",
                JavaWorker.getMarkerPartition(call.id)));
    if (generator.unknownCall != null
        || generator.drawPercent(Main.getOption("keys", 20) * 3 / 2)) {
      JavaWorker.selectIdempotencyKey(generator, call, api.equals("typescript"));
      request.putAll(
          Map.of(
              "key",
              call.idempotencyKey,
              "fingerprint",
              call.fingerprint,
              "lifetime",
              call.lifetimeMillis,
              "deadline",
              call.deadlineMillis));
    }
    JsonNode reply = exchangeMessage(request);
    for (JsonNode results : reply.get("attempts")) {
      recordAttempt(steps, hasWrites, call, results);
    }
    call.position = reply.path("position").asLong(0);
    call.storedResult = decodeValue(reply.path("storedResult"));
    call.reason = reply.path("reason").asString(null);
    call.message = reply.path("message").asString(null);
    if (reply.has("key")) {
      call.failedKey =
          new History.RecordKey(
              new History.Partition(
                  reply.get("key").get(0).asString(), reply.get("key").get(1).asString()),
              reply.get("key").get(2).asString());
    }
    call.isForgotten = reply.path("isForgotten").asBoolean(false);
    String transactionId = reply.path("transactionId").asString(null);
    JavaWorker.finishWorkerCall(
        generator, call, History.Outcome.valueOf(reply.get("outcome").asString()));
    if (transactionId == null || call.isForgotten || generator.drawPercent(50)) {
      return;
    }
    JsonNode resolution = exchangeMessage(Map.of("resolve", transactionId));
    if (resolution.has("position")) {
      call.resolutions.add(resolution.get("position").asLong());
      call.resolvedNanos = System.nanoTime();
    } else if (resolution.path("isForgotten").asBoolean(false)) {
      Observers.recordForgottenResolution(call);
    }
  }

  private void recordAttempt(
      List<Generator.Step> steps, boolean hasWrites, History.Call call, JsonNode results)
      throws IOException {
    History.Attempt attempt = JavaWorker.createAttempt(call);
    for (int index = 0; index < results.size(); index++) {
      Generator.Step step = steps.get(index);
      var ownWrites = Map.copyOf(attempt.writes);
      switch (step.kind()) {
        case GET -> {
          for (int keyIndex = 0; keyIndex < step.keys().size(); keyIndex++) {
            History.RecordKey key = step.keys().get(keyIndex);
            attempt.reads.add(
                new History.Read(
                    History.ReadKind.GET,
                    key,
                    null,
                    true,
                    ownWrites,
                    List.of(),
                    List.of(
                        new History.Row(
                            key.sortKey(), decodeValue(results.get(index).get(keyIndex)), -1, -1)),
                    0,
                    null));
          }
        }
        case SCAN ->
            attempt.reads.add(
                new History.Read(
                    History.ReadKind.SCAN,
                    null,
                    step.range(),
                    true,
                    ownWrites,
                    List.of(),
                    results
                        .get(index)
                        .valueStream()
                        .map(row ->
                            new History.Row(row.get(0).asString(), decodeValue(row.get(1)), -1, -1))
                        .toList(),
                    0,
                    null));
        case PUT ->
            attempt.writes.put(
                step.keys().getFirst(),
                new History.Write(attempt.id + ":" + index, step.timeToLiveMillis(), 0));
        case DELETE -> attempt.writes.put(step.keys().getFirst(), new History.Write(null, 0, 0));
        case ADD -> attempt.additions.add(step.addition());
        default -> {}
      }
    }
    if (hasWrites && results.size() == steps.size()) {
      attempt.marker = JavaWorker.createMarker(attempt.id);
      attempt.writes.put(attempt.marker, new History.Write("", 0, 0));
    }
    if (call.idempotencyKey != null
        && (hasWrites || call.deadlineMillis > 0)
        && results.size() == steps.size()) {
      attempt.storedResult = attempt.id;
    }
  }
}
