package io.sealstore.http.api;

import static java.util.Objects.requireNonNullElse;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.client.Precondition;
import io.sealstore.client.ScanQuery;
import io.sealstore.http.api.Bodies.Condition;
import io.sealstore.http.api.Bodies.Range;
import io.sealstore.http.api.Bodies.ReadSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the conditions and the read set of a request. */
final class Preconditions {
  private Preconditions() {}

  /**
   * The readers compare each key and range with the snapshot. So its hash and its expiry time come
   * from them, and the request has neither.
   */
  static List<Precondition> convertReadSet(@Nullable ReadSet readSet) {
    if (readSet == null) {
      return List.of();
    }
    Position position = ScanRequests.parsePosition("readSet.position", readSet.position());
    List<Key> keys = requireNonNullElse(readSet.keys(), List.of());
    List<Range> ranges = requireNonNullElse(readSet.ranges(), List.of());
    Limits.checkLimit("readCount", (long) keys.size() + ranges.size(), Limits.MAX_TRANSACTION_KEYS);
    return Stream.concat(
            keys.stream().map(key -> Precondition.ofUnchangedKey(key, position)),
            ranges.stream()
                .map(range ->
                    Precondition.ofUnchangedRange(ScanRequests.createQuery(range), position)))
        .toList();
  }

  static List<Precondition> convertConditions(@Nullable List<Condition> conditions) {
    return requireNonNullElse(conditions, List.<Condition>of()).stream()
        .map(Preconditions::createPrecondition)
        .toList();
  }

  private static Precondition createPrecondition(Condition condition) {
    List<Precondition> candidates = new ArrayList<>(1);
    Key key = condition.key();
    if (key != null && condition.range() == null && condition.unchangedSince() == null) {
      if (condition.version() != null) {
        candidates.add(Precondition.ofVersion(key, condition.version()));
      }
      if (condition.value() != null) {
        candidates.add(Precondition.ofValue(key, condition.value()));
      }
      if (condition.valuePrefix() != null) {
        candidates.add(Precondition.ofPrefix(key, condition.valuePrefix()));
      }
      if (condition.exists() != null) {
        candidates.add(
            condition.exists() ? Precondition.ofPresence(key) : Precondition.ofAbsence(key));
      }
    } else if (condition.range() != null
        && Stream.of(key, condition.version(), condition.value(), condition.valuePrefix())
            .allMatch(Objects::isNull)
        && !requireNonNullElse(condition.exists(), false)) {
      ScanQuery query = ScanRequests.createQuery(condition.range());
      if (condition.unchangedSince() != null) {
        candidates.add(
            Precondition.ofUnchangedRange(query, new Position(condition.unchangedSince())));
      }
      if (condition.exists() != null) {
        candidates.add(Precondition.ofEmptyRange(query));
      }
    }
    if (candidates.size() != 1) {
      throw new IllegalArgumentException(
          "a condition needs either key and one of version, value, valuePrefix and exists,"
              + " or range and one of unchangedSince and exists=false");
    }
    return candidates.getFirst();
  }
}
