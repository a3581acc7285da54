package io.sealstore.checks.history;

import io.sealstore.Key;
import io.sealstore.client.WriteOperations;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Converts between the types of the history and the JSON of the HTTP API. */
final class HttpJson {

  static Map<String, Object> encodeBytes(byte[] bytes) {
    return Map.of("base64", Base64.getEncoder().encodeToString(bytes));
  }

  static Map<String, Object> encodeBytes(String text) {
    return encodeBytes(History.encodeBytes(text));
  }

  static Map<String, Object> encodeKey(Key key) {
    return Map.of(
        "table",
        key.getTable(),
        "partitionKey",
        key.getPartitionKey(),
        "sortKey",
        encodeBytes(key.getSortKeyBytes()));
  }

  static byte[] decodeBytes(JsonNode node) {
    return node.isMissingNode()
        ? new byte[0]
        : node.isString()
            ? node.asString().getBytes(StandardCharsets.UTF_8)
            : Base64.getDecoder().decode(node.get("base64").asString());
  }

  static String decodeValue(JsonNode node, String field) {
    return node.hasNonNull(field) ? History.summarizeValue(decodeBytes(node.get(field))) : null;
  }

  static long decodeLong(JsonNode node, String field) {
    return node.hasNonNull(field) ? Long.parseLong(node.get(field).asString()) : 0;
  }

  static History.RecordKey decodeKey(JsonNode node) {
    return new History.RecordKey(
        new History.Partition(
            node.get("table").asString().intern(),
            History.decodeBytes(decodeBytes(node.path("partitionKey"))).intern()),
        History.decodeBytes(decodeBytes(node.path("sortKey"))).intern());
  }

  static History.Row decodeRow(JsonNode node) {
    return new History.Row(
        decodeKey(node.get("key")).sortKey(),
        decodeValue(node, "value"),
        decodeLong(node, "version"),
        decodeLong(node, "expiryTimeMillis"));
  }

  static Map<String, Object> encodeRange(History.Range range) {
    Map<String, Object> body =
        new HashMap<>(
            Map.of("table", range.partition().table(), "partitionKey", range.partition().name()));
    body.putAll(
        range.prefix() != null
            ? Map.of("prefix", encodeBytes(range.prefix()))
            : Map.of("from", encodeBytes(range.from()), "to", encodeBytes(range.to())));
    return body;
  }

  static final class JsonWrites implements WriteOperations {
    final Map<Key, Map<String, Object>> puts = new LinkedHashMap<>();
    final Set<Key> deletes = new LinkedHashSet<>();
    final List<Object> additions = new ArrayList<>();
    byte[] storedResult;

    @Override
    public void put(Key key, byte[] value) {
      deletes.remove(key);
      puts.put(key, new HashMap<>(Map.of("key", encodeKey(key), "value", encodeBytes(value))));
    }

    @Override
    public void put(Key key, byte[] value, Duration timeToLive) {
      put(key, value);
      puts.get(key).put("timeToLiveMillis", timeToLive.toMillis());
    }

    @Override
    public void put(Key key, byte[] value, Instant expiryTime) {
      put(key, value);
      puts.get(key).put("expiryTimeMillis", expiryTime.toEpochMilli());
    }

    @Override
    public void delete(Key key) {
      puts.remove(key);
      deletes.add(key);
    }

    @Override
    public void addToCounter(Key key, long delta, long minimum, long maximum) {
      Map<String, Object> addition = new HashMap<>(Map.of("key", encodeKey(key), "delta", delta));
      if (minimum != Long.MIN_VALUE) {
        addition.put("minimum", minimum);
      }
      if (maximum != Long.MAX_VALUE) {
        addition.put("maximum", maximum);
      }
      additions.add(addition);
    }

    @Override
    public void setStoredResult(byte[] result) {
      storedResult = result;
    }
  }

  static Object encodeCondition(History.Condition condition) {
    Object key = condition.key() == null ? null : encodeKey(condition.key().toKey());
    return switch (condition.kind()) {
      case VERSION -> Map.of("key", key, "version", "" + condition.version());
      case VALUE -> Map.of("key", key, "value", encodeBytes(condition.value()));
      case PREFIX -> Map.of("key", key, "valuePrefix", encodeBytes(condition.value()));
      case ABSENCE, PRESENCE ->
          Map.of("key", key, "exists", condition.kind() == History.ConditionKind.PRESENCE);
      case EMPTY_RANGE -> Map.of("range", encodeRange(condition.range()), "exists", false);
      case UNCHANGED_RANGE ->
          Map.of(
              "range", encodeRange(condition.range()), "unchangedSince", "" + condition.version());
    };
  }

  static History.Row decodeCounter(JsonNode node, boolean isZeroAbsent) {
    return new History.Row(
        decodeKey(node.get("key")).sortKey(),
        isZeroAbsent && decodeLong(node, "value") == 0 ? null : node.get("value").asString(),
        -1,
        -1);
  }
}
