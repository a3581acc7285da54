package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.VersionedRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The JSON API of a gateway process. {@link DocumentationTest} covers the documented examples. */
@ExtendWith(SharedCluster.class)
@Timeout(120)
class HttpApiTest {
  private final ProcessCluster cluster;
  private final HttpEndpoint gateway;
  private final String table = "http-" + UUID.randomUUID();

  HttpApiTest(ProcessCluster cluster) {
    this.cluster = cluster;
    this.gateway = HttpEndpoint.ofNode(cluster, "gateway-1");
  }

  @Test
  void sharesBinaryRecordsWithJavaClient() throws Exception {
    Map<String, Object> key = createKey(Map.of("base64", "AP8="));
    long position = commitPut(key, Map.of("base64", "wyg="));

    try (SealstoreClient client = cluster.connectClient()) {
      Key javaKey = Key.of(table, "p".getBytes(UTF_8), new byte[] {0, -1});
      VersionedRecord record =
          client.runReadOnly(tx -> tx.getRecord(javaKey)).value().orElseThrow();
      assertThat(record.value()).containsExactly(0xC3, 0x28);
      assertThat(record.version()).isEqualTo(position);
    }
    JsonNode records = readKeys(List.of(key, createKey("absent"))).parseJson(200).get("records");
    assertThat(records.at("/0/value/base64").asString()).isEqualTo("wyg=");
    assertThat(records.at("/1/version").stringValue()).isEqualTo("0");
    assertThat(records.get(1).has("value")).isFalse();
  }

  @Test
  void appliesNothingIfCounterIsOutOfBounds() throws Exception {
    var addition = Map.of("key", createKey("stock"), "delta", -1, "minimum", 0);
    var put = Map.of("key", createKey("order"), "value", "placed");

    JsonNode error =
        gateway
            .postJson("/v1/commit", Map.of("puts", List.of(put), "additions", List.of(addition)))
            .assertError(409, "out_of_bounds", "not_applied");

    assertThat(error.at("/key/sortKey").asString()).isEqualTo("stock");
    assertThat(readKeys(List.of(createKey("order"))).body()).doesNotContain("placed");
  }

  @Test
  void commitsIfConditionsHoldAndOtherwiseReturnsCurrentValues() throws Exception {
    Map<String, Object> seat = createKey("seat");
    long position = commitPut(seat, "free:row 1");
    var holds = Map.of("table", table, "partitionKey", "p", "prefix", "hold");
    var body =
        Map.of(
            "conditions",
            List.of(
                Map.of("key", seat, "exists", true),
                Map.of("key", seat, "value", "free:row 1"),
                Map.of("key", seat, "valuePrefix", "free:"),
                Map.of("key", createKey("hold-1"), "exists", false),
                Map.of("range", holds, "exists", false),
                Map.of("range", holds, "unchangedSince", position)),
            "puts",
            List.of(
                Map.of("key", seat, "value", "held"),
                Map.of("key", createKey("hold-1"), "value", "mine")),
            "options",
            Map.of("barrier", true));

    JsonNode commit = gateway.postJson("/v1/commit", body).parseJson(200);
    JsonNode failures =
        gateway
            .postJson("/v1/commit", body)
            .assertError(409, "condition_failed", "not_applied")
            .get("failedConditions");

    assertThat(failures.findValuesAsString("index")).containsExactly("1", "2", "3", "4", "5");
    assertThat(failures.findValuesAsString("value")).containsExactly("held", "held", "mine");
    assertThat(failures.findValues("version")).hasSize(5).containsOnly(commit.get("position"));
  }

  @Test
  void commitsOneOfConcurrentRequestsWithSameIdempotencyKey() throws Exception {
    Map<String, Object> key = createKey("seat");
    var body =
        Map.of(
            "conditions", List.of(Map.of("key", key, "version", 0)),
            "puts", List.of(Map.of("key", key, "value", "sold")),
            "idempotencyKey", table);
    Callable<JsonNode> request = () -> gateway.postJson("/v1/commit", body).parseJson(200);

    List<JsonNode> replies = new ArrayList<>();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<JsonNode> reply : executor.invokeAll(Collections.nCopies(32, request))) {
        replies.add(reply.get());
      }
    }

    assertThat(replies).filteredOn(reply -> !reply.get("duplicate").asBoolean()).hasSize(1);
    assertThat(replies.stream().map(reply -> reply.get("position")).distinct()).hasSize(1);
    var otherPayment = new HashMap<>(body);
    otherPayment.put("idempotencyKey", table + "-other");
    gateway
        .postJson("/v1/commit", otherPayment)
        .assertError(409, "condition_failed", "not_applied");
  }

  @Test
  void boundsReadsAndScanPagesInBytes() throws Exception {
    List<String> sortKeys = List.of("a", "b", "c", "d", "e", "f");
    for (String sortKey : sortKeys) {
      commitPut(createKey(sortKey), "v".repeat(Limits.MAX_VALUE_BYTES));
    }

    JsonNode error =
        readKeys(sortKeys.stream().map(this::createKey).toList())
            .assertError(400, "invalid_request", "not_applied");
    Object request = Map.of("table", table, "partitionKey", "p", "reverse", true);
    List<String> pages = new ArrayList<>();
    while (request != null) {
      JsonNode page = gateway.postJson("/v1/scan", request).parseJson(200);
      pages.add(String.join("", page.get("records").findValuesAsString("sortKey")));
      request = page.get("next");
    }

    assertThat(error.get("message").asString()).contains("maxReadBytes=4000000");
    assertThat(pages).containsExactly("fedc", "ba");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          commit  | {}                                          | all empty
          commit  | {"deletes": [KEY, KEY]}                     | occurs twice
          commit  | {"deletes": [KEY], "idempotencyKey": ""}    | idempotencyKey
          commit  | {"deletes": [KEY], "condition": []}         | body.condition: unknown field
          commit  | {"deletes": [KEY], "conditions": [{"key": KEY}]} | a condition needs
          commit  | {"deletes": [KEY], "conditions": [{"key": KEY, "version": 0, "value": "a"}]} | a condition needs
          commit  | {"deletes": [KEY], "conditions": [{"range": KEY, "exists": true}]} | a condition needs
          commit  | {"deletes": [KEY], "conditions": [{"key": KEY, "unchangedSince": 1}]} | a condition needs
          commit  | {"deletes": [KEY], "transactionId": "1"}    | transactionId="1"
          commit  | {"deletes": [KEY], "omitFingerprint": true} | need an idempotencyKey
          commit  | {"deletes": [KEY], "idempotencyKey": "k", "omitFingerprint": true, "idempotencyFingerprint": ""} | cannot be combined
          scan    | {"table": "t", "partitionKey": "", "throughPosition": 1} | only for a deletion
          delete-range | {"table": "t", "partitionKey": "", "prefix": "a", "from": "b"} | cannot be combined
          delete-range | {"table": "t", "partitionKey": "", "prefix": "\\ud83d"} | surrogate
          delete-idempotency-keys | {"prefix": "\\ud83d"}       | surrogate
          delete-range | {"table": "t", "partitionKey": "", "limit": 10} | limit needs an idempotencyKey
          read    | {"keys": [KEY], "options": {"atPosition": "-1"}} | atPosition=-1
          read    | {"keys": [KEY], "options": {"atPosition": 1, "barrier": true}} | cannot be combined
          read    | {"keys": [KEY], "options": {"retryToken": "a"}} | needs options.remainingMillis
          read    | {"keys": [KEY], "options": {"retryToken": "a", "remainingMillis": 1}} | retryToken has a wrong
          commit  | {"deletes": [KEY], "options": {"atPosition": 1}} | readSet.position
          commit  | {"deletes": [KEY], "readSet": {"keys": [KEY]}} | readSet.position: the field is required
          commit  | {"deletes": [KEY], "readSet": {"position": 0}} | readSet.position=0
          commit  | {"deletes": [KEY], "readSet": {"position": 1}, "conditions": []} | cannot be combined
          commit  | {"deletes": [KEY], "readSet": {"position": 1}, "options": {"remainingMillis": 1}} | needs the retryToken
          commit  | {"deletes": [KEY], "readSet": {"position": 1}, "idempotencyKey": "k"} | or a transactionId
          commit  | {"deletes": [KEY], "idempotencyKey": "k", "idempotencyDeadlineMillis": 600000} | deadline=1970
          rollback | {"idempotencyKey": "k", "idempotencyKeyId": "a"} | keyId="a"
          retry   | {"options": {"remainingMillis": 1}}         | queued=true
          scan-table | {"table": "t", "cursor": "a"}            | cursor has a wrong
          scan-table | {"table": "$idempotency"}                | reserved
          read    | {"keys": []}                                | keyCount=0
          read    | {"keys": [KEY], "options": {"priority": "x"}} | priority=x
          scan    | {"table": "$idempotency", "partitionKey": ""} | reserved
          scan    | {"table": "t", "partitionKey": "", "limit": 1001} | limit=1001
          outcome | {"transactionId": "1"}                      | transactionId="1"
          read?stale=true | {"keys": [KEY]}                     | parameter=stale
          """)
  void namesCauseOfInvalidRequest(String path, String body, String expectedText) throws Exception {
    String json = body.replace("KEY", "{\"table\": \"t\", \"partitionKey\": \"p\"}");

    JsonNode error =
        gateway.postJson("/v1/" + path, json).assertError(400, "invalid_request", "not_applied");

    assertThat(error.get("message").asString()).contains(expectedText);
  }

  @Test
  void keepsRecordsAboveThroughPositionOnEveryPageOfDeletion() throws Exception {
    var puts =
        Stream.concat(Stream.of("a", "c"), IntStream.range(0, 5000).mapToObj(index -> "b" + index))
            .map(sortKey -> Map.of("key", createKey(sortKey), "value", "old"))
            .toList();
    gateway.postJson("/v1/commit", Map.of("puts", puts)).parseJson(200);
    JsonNode through = gateway.postJson("/v1/position", Map.of()).parseJson(200).get("position");
    commitPut(createKey("a"), "new");
    commitPut(createKey("c"), "new");

    Object request = Map.of("table", table, "partitionKey", "p", "throughPosition", through);
    while (request != null) {
      request = gateway.postJson("/v1/delete-range", request).parseJson(200).get("next");
    }

    JsonNode page =
        gateway.postJson("/v1/scan", Map.of("table", table, "partitionKey", "p")).parseJson(200);
    assertThat(page.findValuesAsString("sortKey")).containsExactly("a", "c");
  }

  @Test
  void deletesNoFurtherRecordsInRepeatOfLimitedDeletion() throws Exception {
    for (String sortKey : List.of("a", "b", "c")) {
      commitPut(createKey(sortKey), "waiting");
    }
    Map<String, Object> request = new HashMap<>(Map.of("table", table, "partitionKey", "p"));
    request.putAll(Map.of("limit", 1, "idempotencyKey", table));

    JsonNode first = gateway.postJson("/v1/delete-range", request).parseJson(200);
    assertThat(gateway.postJson("/v1/delete-range", request).parseJson(200)).isEqualTo(first);
    gateway.postJson("/v1/scan", request).parseJson(400);
    request.put("limit", 2);
    gateway.postJson("/v1/delete-range", request).parseJson(422);
    gateway.postJson("/v1/delete-range", first.get("next")).parseJson(400);
    var next = ((ObjectNode) first.get("next")).put("idempotencyKey", table + "-next");
    gateway.postJson("/v1/delete-range", next).parseJson(200);

    JsonNode page =
        gateway.postJson("/v1/scan", Map.of("table", table, "partitionKey", "p")).parseJson(200);
    assertThat(first.get("deletedCount").asInt()).isOne();
    assertThat(page.findValuesAsString("sortKey")).containsExactly("c");
  }

  @Test
  void deletesNothingInRepeatOfEmptyDeletion() throws Exception {
    var request = Map.of("table", table, "partitionKey", "p", "idempotencyKey", table);
    JsonNode first = gateway.postJson("/v1/delete-range", request).parseJson(200);
    commitPut(createKey("a"), "waiting");

    assertThat(gateway.postJson("/v1/delete-range", request).parseJson(200)).isEqualTo(first);
  }

  /** A restore brings the key into another log, or may still do so. */
  @Test
  void answersDeletionOfOtherLogOnlyFromItsIdempotencyKey() throws Exception {
    commitPut(createKey("a"), "waiting");
    var request = Map.of("table", table, "partitionKey", "p", "idempotencyKey", table);
    Map<String, Object> formerRequest = new HashMap<>(request);
    formerRequest.put("logId", "1");

    JsonNode failure = gateway.postJson("/v1/delete-range", formerRequest).parseJson(504);
    JsonNode first = gateway.postJson("/v1/delete-range", request).parseJson(200);

    assertThat(failure.get("forgotten").asBoolean()).isTrue();
    assertThat(first.get("deletedCount").asInt()).isOne();
    assertThat(gateway.postJson("/v1/delete-range", formerRequest).parseJson(200)).isEqualTo(first);
  }

  /** The commit uses another client, so no thread of the gateway has seen its position. */
  @ParameterizedTest
  @CsvSource({"scan", "scan-counters", "delete-range"})
  void answersEmptyRangeAtPositionOfEarlierCommit(String path) throws Exception {
    long position;
    try (SealstoreClient client = cluster.connectClient()) {
      position =
          client
              .runTransaction(tx -> {
                tx.put(Key.of(table, "p"), new byte[0]);
                return true;
              })
              .position()
              .value();
    }
    var range = Map.of("table", table, "partitionKey", "p", "from", "a", "to", "a");

    JsonNode page = gateway.postJson("/v1/" + path, range).parseJson(200);

    assertThat(Long.parseLong(page.get("position").asString())).isGreaterThanOrEqualTo(position);
  }

  @Test
  void keepsFuturePositionFromOtherRequests() throws Exception {
    var options = Map.of("minimumPosition", "999999999999999", "timeoutMillis", 100);
    var request = Map.of("keys", List.of(createKey("a")), "options", options);

    assertThat(gateway.postJson("/v1/read", request).status()).isIn(400, 503);
    gateway.getPath("/v1/changes?after=999999999999999").parseJson(400);

    commitPut(createKey("a"), "1");
    readKeys(List.of(createKey("a"))).parseJson(200);
  }

  @Test
  void streamsChangesFromNowAndResumesAfterLastEventId() throws Exception {
    commitPut(createKey("before"), "0");
    String path = "/v1/changes?table=" + table;
    long firstPosition;
    try (Stream<String> lines = gateway.streamLines(path, Map.of())) {
      firstPosition = commitPut(createKey("first"), "1");
      commitPut(Map.of("table", table + "-other", "partitionKey", "p"), "2");
      commitPut(createKey("second"), "line\n\ndata: 3");
      assertThat(readValues(lines, 2)).containsExactly("1", "line\n\ndata: 3");
    }

    var headers = Map.of("Last-Event-ID", Long.toString(firstPosition));
    try (Stream<String> lines = gateway.streamLines(path + "&after=0", headers)) {
      assertThat(readValues(lines, 1)).containsExactly("line\n\ndata: 3");
    }
  }

  @Test
  void servesProbesOnEveryNodeAndApiOnGatewaysOnly() throws Exception {
    for (JsonNode node : cluster.fetchStatus().get("nodes")) {
      var endpoint = new HttpEndpoint(node.get("httpUrl").asString());
      assertThat(endpoint.getPath("/health").parseJson(200).get("node")).isEqualTo(node.get("id"));
      endpoint.getPath("/ready").parseJson(200);
      assertThat(endpoint.getPath("/openapi.json").status())
          .isEqualTo(endpoint.equals(gateway) ? 200 : 404);
    }
  }

  private static List<String> readValues(Stream<String> lines, int eventCount) {
    return lines
        .filter(line -> line.startsWith("data: "))
        .limit(eventCount)
        .map(line -> JsonMapper.shared().readTree(line.substring(6)).at("/puts/0/value").asString())
        .toList();
  }

  private Map<String, Object> createKey(Object sortKey) {
    return Map.of("table", table, "partitionKey", "p", "sortKey", sortKey);
  }

  private long commitPut(Object key, Object value) throws Exception {
    var body = Map.of("puts", List.of(Map.of("key", key, "value", value)));
    return Long.parseLong(
        gateway.postJson("/v1/commit", body).parseJson(200).get("position").stringValue());
  }

  private HttpEndpoint.Reply readKeys(List<?> keys) throws Exception {
    return gateway.postJson("/v1/read", Map.of("keys", keys));
  }
}
