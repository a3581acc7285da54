package io.sealstore.server.access;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.message.ClientMessage.ChangeRequest;
import io.sealstore.protocol.message.ClientMessage.FeedLookupRequest;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.SnapshotSelector;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An identity sends HTTP requests at two thirds of its rate quota. */
class FeedPageRateTest {
  private static final int REQUESTS_PER_SECOND = 20;
  private static final int REQUEST_COUNT = 10 * REQUESTS_PER_SECOND;

  private final RequestRate rate = new RequestRate(/* requestsPerSecond= */ 30, /* nowNanos= */ 0);

  @Test
  void admitsReadsBelowRate() {
    var selector = new SnapshotSelector(SnapshotSelector.Mode.FRESH, 0, 0);
    var read = new ReadRequest(1, Priority.NORMAL, selector, List.of(Key.of("seat", "a")));

    assertThat(countCompletedRequests(read)).isEqualTo(REQUEST_COUNT);
  }

  /** These are the messages of one request to {@code /v1/read-feed}. */
  @Test
  void admitsPagesOfNamedFeedBelowRate() {
    var lookup = new FeedLookupRequest(1, Priority.NORMAL, "billing");
    var changes = new ChangeRequest(2, Priority.NORMAL, 0, 1, List.of("payment"), "");

    assertThat(countCompletedRequests(lookup, changes, lookup)).isEqualTo(REQUEST_COUNT);
  }

  /** A request ends at the first of its {@code messages} that is refused. */
  private long countCompletedRequests(Message... messages) {
    return IntStream.range(0, REQUEST_COUNT)
        .mapToLong(index -> SECONDS.toNanos(index) / REQUESTS_PER_SECOND)
        .filter(nowNanos ->
            List.of(messages).stream().allMatch(message -> rate.tryAdmit(message, nowNanos)))
        .count();
  }
}
