package io.sealstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.ChangeFilter;
import io.sealstore.Position;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A feed whose reads ahead start in the gap of a forced failover. */
class ChangeFeedGapTest {
  private static final long FIRST_GAP_OFFSET = 10;
  private static final long LAST_GAP_OFFSET = 1_000_000;
  private static final long LAST_OFFSET = LAST_GAP_OFFSET + 10;

  @Test
  void usesNoReadThatStartsInGap() {
    var client =
        (AsyncSealstoreClient)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {AsyncSealstoreClient.class},
                (proxy, method, arguments) ->
                    readChanges((Position) arguments[1], (Position) arguments[2]));
    var feed =
        new ChangeFeed(
            client, TransactionOptions.DEFAULT, new Position(0), ChangeFilter.ofTables(Set.of()));

    while (feed.getPosition().getOffset() < LAST_OFFSET) {
      Position previous = feed.getPosition();
      assertThat(feed.readPage().resumePosition()).isGreaterThan(previous);
    }
  }

  /** The refusal of a lost position arrives only once the feed waits for it. */
  private static CompletableFuture<ChangePage> readChanges(Position after, Position through) {
    long offset = after.getOffset();
    if (offset >= FIRST_GAP_OFFSET && offset < LAST_GAP_OFFSET) {
      return new CompletableFuture<>() {
        @Override
        public ChangePage join() {
          throw new AssertionError("the feed waits for a read after the lost position=" + after);
        }
      };
    }
    long lastOffset =
        offset + 1 == FIRST_GAP_OFFSET
            ? LAST_GAP_OFFSET
            : Math.min(offset + 1, through.getOffset());
    return CompletableFuture.completedFuture(
        new ChangePage(
            List.of(),
            new Position(Position.getSnapshotAt(lastOffset)),
            new Position(Position.getSnapshotAt(LAST_OFFSET)),
            /* logId= */ 1));
  }
}
