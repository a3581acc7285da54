package io.sealstore.http.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.ChangeFilter;
import io.sealstore.FeedDefinition;
import io.sealstore.Position;
import io.sealstore.StoredFeed;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ChangePage;
import io.sealstore.client.CommittedTransaction;
import io.sealstore.http.api.Bodies.ChangeEvent;
import io.sealstore.http.api.Bodies.ReadFeedRequest;
import io.sealstore.http.api.Bodies.ReadFeedResponse;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Reads a named feed from a log whose only commit writes the table "refund". */
class FeedHandlerTest {
  private static final long LOG_ID = 1;
  private static final Position COMMIT_POSITION = new Position(Position.getSnapshotAt(3));

  private final AsyncSealstoreClient client =
      (AsyncSealstoreClient)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {AsyncSealstoreClient.class},
              (proxy, method, arguments) ->
                  switch (method.getName()) {
                    case "getLogId" -> LOG_ID;
                    case "createClientForLog" -> proxy;
                    case "fetchFeed" -> completedFuture(this.feed);
                    case "readChanges" -> completedFuture(readChanges((ChangeFilter) arguments[3]));
                    default -> throw new UnsupportedOperationException(method.getName());
                  });
  private StoredFeed feed = createFeed(/* offset= */ 1, "payment");
  private StoredFeed feedAfterRead = feed;
  private int readCount;

  @Test
  void readsPageOfUnchangedFeedOnce() {
    ReadFeedResponse response = readPage();

    assertThat(response.position()).isEqualTo(COMMIT_POSITION.value());
    assertThat(response.transactions()).isEmpty();
    assertThat(readCount).isEqualTo(1);
  }

  @Test
  void usesFilterOfFeedThatIsRecreatedDuringRead() {
    feedAfterRead = createFeed(/* offset= */ 2, "payment", "refund");

    ReadFeedResponse response = readPage();

    assertThat(response.position()).isEqualTo(COMMIT_POSITION.value());
    assertThat(response.transactions())
        .map(ChangeEvent::position)
        .containsExactly(COMMIT_POSITION.value());
  }

  private ReadFeedResponse readPage() {
    var request = new ReadFeedRequest("billing", null, null, null);
    return new FeedHandler(() -> client).readPage(request).toCompletableFuture().join();
  }

  private ChangePage readChanges(ChangeFilter filter) {
    readCount++;
    feed = feedAfterRead;
    var commit = new CommittedTransaction(COMMIT_POSITION, List.of(), Optional.empty());
    return new ChangePage(
        filter.tables().contains("refund") ? List.of(commit) : List.of(),
        COMMIT_POSITION,
        COMMIT_POSITION,
        LOG_ID);
  }

  private static StoredFeed createFeed(long offset, String... tables) {
    var filter = ChangeFilter.ofTables(List.of(tables));
    return new StoredFeed(
        new FeedDefinition("billing", filter, /* retentionMillis= */ 60_000),
        new Position(Position.getSnapshotAt(offset)));
  }
}
