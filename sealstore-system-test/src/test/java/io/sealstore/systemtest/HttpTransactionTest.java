package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Snapshots, read sets and final answers over several HTTP requests. */
@ExtendWith(SharedCluster.class)
@Timeout(120)
class HttpTransactionTest {
  private final HttpEndpoint gateway;
  private final String table = "http-" + UUID.randomUUID();
  private final Map<String, String> range = Map.of("table", table, "partitionKey", "p");
  private final Map<String, String> seat =
      Map.of("table", table, "partitionKey", "p", "sortKey", "seat");

  HttpTransactionTest(ProcessCluster cluster) {
    this.gateway = HttpEndpoint.ofNode(cluster, "gateway-1");
  }

  @Test
  void readsAtPositionOfEarlierCommit() throws Exception {
    var options = Map.of("atPosition", putSeat("free"));
    putSeat("sold");

    JsonNode read = postJson("read", Map.of("keys", List.of(seat), "options", options), 200);
    JsonNode scan =
        postJson("scan", Map.of("table", table, "partitionKey", "p", "options", options), 200);
    List<String> tableValues = new ArrayList<>();
    Object request = Map.of("table", table, "options", options);
    while (request != null) {
      JsonNode page = postJson("scan-table", request, 200);
      tableValues.addAll(page.findValuesAsString("value"));
      request = page.get("next");
    }

    assertThat(read.findValuesAsString("value")).containsExactly("free");
    assertThat(scan.findValuesAsString("value")).containsExactly("free");
    assertThat(tableValues).containsExactly("free");
    assertThat(read.propertyNames()).containsExactly("position", "records", "counters");
  }

  @Test
  void returnsGivenPositionForScanOfEmptyInterval() throws Exception {
    var options = Map.of("atPosition", putSeat("free"));
    JsonNode read = postJson("read", Map.of("keys", List.of(seat), "options", options), 200);
    putSeat("sold");
    postJson("read", Map.of("keys", List.of(seat)), 200);
    var scan =
        Map.of("table", table, "partitionKey", "p", "from", "a", "to", "a", "options", options);

    for (String path : List.of("scan", "scan-counters")) {
      assertThat(postJson(path, scan, 200).get("position")).isEqualTo(read.get("position"));
    }
  }

  @Test
  void refusesPositionThatTheLogHasNotReached() throws Exception {
    String position = "999999999999999";
    var read = Map.of("keys", List.of(seat), "options", Map.of("atPosition", position));
    var readSet = Map.of("position", position, "keys", List.of(seat));

    assertThat(postJson("read", read, 409).get("message").asString()).contains(position);
    assertThat(
            postJson("commit", Map.of("readSet", readSet, "deletes", List.of(seat)), 409)
                .get("message")
                .asString())
        .contains(position);
  }

  @Test
  void commitsOnlyWhileReadSetIsUnchanged() throws Exception {
    for (var reads : Map.of("keys", List.of(seat), "ranges", List.of(range)).entrySet()) {
      var readSet = Map.of("position", putSeat("free"), reads.getKey(), reads.getValue());
      var sale = Map.of("readSet", readSet, "puts", List.of(Map.of("key", seat, "value", "sold")));

      postJson("commit", sale, 200);

      JsonNode error =
          gateway.postJson("/v1/commit", sale).assertError(409, "conflict", "not_applied");
      assertThat(error.at("/key/table").asString()).isEqualTo(table);
    }
  }

  @Test
  void refusesPositionsOfAnotherLog() throws Exception {
    long logId = Long.parseLong(postJson("position", Map.of(), 200).get("logId").asString());
    for (long presentedId : new long[] {logId, logId ^ 2}) {
      var options = Map.of("logId", Long.toString(presentedId));
      int expectedStatus = presentedId == logId ? 200 : 400;

      postJson("read", Map.of("keys", List.of(seat), "options", options), expectedStatus);
      postJson("scan-table", Map.of("table", table, "options", options), expectedStatus);
      putSeat("free");
      postJson("commit", createSale(Map.of("options", options)), expectedStatus);
      postJson("commit", Map.of("deletes", List.of(seat), "options", options), expectedStatus);
      for (String route : List.of("position", "transaction-id", "rollback")) {
        postJson(route, Map.of("options", options), expectedStatus);
      }
      postJson("unreserve", Map.of("reservationId", "7", "options", options), expectedStatus);
      var rollback =
          Map.of(
              "idempotencyKey", table + presentedId,
              "idempotencyDeadlineMillis", System.currentTimeMillis() + 3_600_000,
              "options", options);
      assertThat(postJson("rollback", rollback, presentedId == logId ? 200 : 504).has("forgotten"))
          .isEqualTo(presentedId != logId);
    }
    gateway.getPath("/v1/changes?logId=" + (logId ^ 2)).parseJson(410);
  }

  @Test
  void refusesLateCopyOfRefusedCommitWithoutId() throws Exception {
    long deadlineMillis = System.currentTimeMillis() + 3_600_000;
    for (Map<String, ?> fields :
        List.of(
            Map.of("idempotencyKey", table),
            Map.of(
                "idempotencyKey",
                table + "/deadline",
                "idempotencyDeadlineMillis",
                deadlineMillis))) {
      Map<String, Object> sale = createSale(fields);
      putSeat("held");
      gateway.postJson("/v1/commit", sale).assertError(409, "condition_failed", "not_applied");
      putSeat("free");

      gateway.postJson("/v1/commit", sale).assertError(409, "already_refused", "not_applied");
    }
  }

  @Test
  void keepsKeyOfRefusedCommitWithId() throws Exception {
    for (String value : List.of("held", "free")) {
      putSeat(value);
      JsonNode id = postJson("transaction-id", Map.of(), 200).get("transactionId");

      postJson(
          "commit",
          createSale(Map.of("idempotencyKey", table, "transactionId", id)),
          value.equals("free") ? 200 : 409);
    }
  }

  @Test
  void forgetsRequestAfterItsDeadline() throws Exception {
    putSeat("free");
    long deadlineMillis = System.currentTimeMillis() - 5000;

    JsonNode error =
        postJson(
            "commit",
            createSale(
                Map.of("idempotencyKey", table, "idempotencyDeadlineMillis", deadlineMillis)),
            504);

    assertThat(error.get("forgotten").asBoolean()).isTrue();
    assertThat(postJson("scan", range, 200).findValuesAsString("value")).containsExactly("free");
  }

  @Test
  void reportsLogTimeOfExpiryInChangeFeed() throws Exception {
    long expiryMillis = System.currentTimeMillis() + 200;
    postJson(
        "commit",
        Map.of(
            "puts",
            List.of(Map.of("key", seat, "value", "held", "expiryTimeMillis", expiryMillis))),
        200);

    try (var lines = gateway.streamLines("/v1/changes?progress=true&table=" + table, Map.of())) {
      var logTimes =
          lines
              .filter(line -> line.startsWith("data: "))
              .map(line -> JsonMapper.shared().readTree(line.substring(6)))
              .filter(event -> event.has("logTimeMillis"))
              .mapToLong(event -> Long.parseLong(event.get("logTimeMillis").asString()));

      assertThat(logTimes.anyMatch(logTimeMillis -> logTimeMillis >= expiryMillis)).isTrue();
    }
    assertThat(postJson("scan", range, 200).get("records")).isEmpty();
  }

  private Map<String, Object> createSale(Map<String, ?> fields) {
    Map<String, Object> sale = new HashMap<>(fields);
    sale.put("conditions", List.of(Map.of("key", seat, "value", "free")));
    sale.put("puts", List.of(Map.of("key", seat, "value", "sold")));
    return sale;
  }

  private String putSeat(String value) throws Exception {
    var body = Map.of("puts", List.of(Map.of("key", seat, "value", value)));
    return postJson("commit", body, 200).get("position").asString();
  }

  private JsonNode postJson(String operation, Object body, int expectedStatus) throws Exception {
    return gateway.postJson("/v1/" + operation, body).parseJson(expectedStatus);
  }
}
