package io.sealstore.http.api;

import static java.util.Objects.requireNonNullElse;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.ScanQuery;
import io.sealstore.http.api.Bodies.Range;
import io.sealstore.http.api.Bodies.ScanRequest;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Converts between a range of a partition in a request and the client's query. */
final class ScanRequests {
  private static final byte[] NO_BOUND = {};

  private ScanRequests() {}

  static ScanQuery createQuery(ScanRequest request, int maxLimit, int defaultLimit) {
    int limit = requireNonNullElse(request.limit(), defaultLimit);
    checkCount("limit", limit, maxLimit);
    var range =
        new Range(
            request.table(),
            request.partitionKey(),
            request.prefix(),
            request.from(),
            request.to());
    ScanQuery query = createQuery(range).withLimit(limit);
    return requireNonNullElse(request.reverse(), false) ? query.withReverseOrder() : query;
  }

  static ScanQuery createQuery(Range range) {
    ScanQuery query = ScanQuery.ofPartition(Key.of(range.table(), range.partitionKey(), NO_BOUND));
    if (range.prefix() == null) {
      return query.withRange(
          requireNonNullElse(range.from(), NO_BOUND), requireNonNullElse(range.to(), NO_BOUND));
    }
    if (range.from() != null || range.to() != null) {
      throw new IllegalArgumentException("prefix cannot be combined with from or to");
    }
    return query.withPrefix(range.prefix());
  }

  static @Nullable ScanRequest createNextRequest(
      ScanRequest previous, Optional<ScanQuery> nextQuery) {
    return nextQuery
        .map(query ->
            new ScanRequest(
                previous.table(),
                previous.partitionKey(),
                null,
                query.getFrom(),
                query.getTo(),
                previous.limit(),
                previous.reverse(),
                previous.throughPosition(),
                previous.logId(),
                /* idempotencyKey= */ null,
                previous.options()))
        .orElse(null);
  }

  static Position parsePosition(String name, long position) {
    if (position <= 0) {
      throw new IllegalArgumentException(
          name + "=" + position + " is not the position of a response");
    }
    return new Position(position);
  }

  static void checkCount(String name, int count, int maxCount) {
    if (count < 1 || count > maxCount) {
      throw new IllegalArgumentException(name + "=" + count + " is not in 1.." + maxCount);
    }
  }
}
