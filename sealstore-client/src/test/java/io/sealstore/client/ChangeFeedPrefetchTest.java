package io.sealstore.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.ChangeFilter;
import io.sealstore.Position;
import io.sealstore.protocol.log.LogIds;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a subscriber gets after a break, from a log whose pages have one entry each. */
class ChangeFeedPrefetchTest {
  private static final ChangeFilter ALL_TABLES = ChangeFilter.ofTables(Set.of());

  private final AsyncSealstoreClient client =
      (AsyncSealstoreClient)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {AsyncSealstoreClient.class},
              (proxy, method, arguments) ->
                  method.getName().equals("getLogId")
                      ? (Object) this.logId
                      : readChanges((Position) arguments[1]));
  private final ChangeFeed feed =
      new ChangeFeed(client, TransactionOptions.DEFAULT, new Position(0), ALL_TABLES);
  private long logId = 1;
  private long lastOffset;
  private int remainingPageCount = Integer.MAX_VALUE;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void reportsLagUntilEntryThatPrecedesCall(int firstEntryCount) {
    lastOffset = firstEntryCount;
    feed.readPage();
    lastOffset++;

    ChangePage page;
    do {
      page = feed.readPage();
    } while (page.resumePosition().compareTo(page.latestPosition()) < 0);

    assertThat(feed.getPosition().getOffset()).isEqualTo(lastOffset);
  }

  @Test
  void repeatsReadThatFailedBeforeCall() {
    lastOffset = 10;
    remainingPageCount = 1;
    feed.readPage();
    remainingPageCount = Integer.MAX_VALUE;

    assertThat(feed.readPage().resumePosition().getOffset()).isEqualTo(2);
  }

  @Test
  void failsInClusterThatWasCreatedAnew() {
    lastOffset = 1;
    Position position = feed.readPage().resumePosition();
    logId++;
    lastOffset = 10;

    for (int callCount = 0; callCount < 2; callCount++) {
      assertThatThrownBy(feed::readPage)
          .isInstanceOfSatisfying(
              NotAppliedException.class,
              e ->
                  assertThat(e.getReason()).isEqualTo(NotAppliedException.Reason.POSITION_TRIMMED));
    }
    assertThat(feed.getPosition()).isEqualTo(position);
  }

  @Test
  void startsOnlyAtPositionZeroInClusterThatWasCreatedAnewSinceOpening() {
    var start = new Position(Position.getSnapshotAt(1));
    var unreadFeed = new ChangeFeed(client, TransactionOptions.DEFAULT, start, ALL_TABLES);
    var wholeFeed = new ChangeFeed(client, TransactionOptions.DEFAULT, new Position(0), ALL_TABLES);
    logId++;
    lastOffset = 10;

    assertThatThrownBy(unreadFeed::readPage).hasMessageContaining("POSITION_TRIMMED");
    assertThat(wholeFeed.readPage().logId()).isEqualTo(logId);
  }

  @Test
  void startsAtPositionOfRestoreThatClientHasNotNoticed() {
    lastOffset = 1L << 42;
    var start = new Position(Position.getSnapshotAt(lastOffset - 1));
    var restoredFeed = new ChangeFeed(client, TransactionOptions.DEFAULT, start, ALL_TABLES);
    logId++;

    assertThat(restoredFeed.readPage().resumePosition().getOffset()).isEqualTo(lastOffset);
  }

  /** A feed that is opened with a log id leaves the check of that id to its client. */
  @Test
  void startsAtOtherClientsPositionOfNewLogThatClientHasNotNoticed() {
    lastOffset = 2;
    var positionOfNewLog = new Position(Position.getSnapshotAt(1));
    var newFeed =
        new ChangeFeed(
            client, TransactionOptions.DEFAULT, positionOfNewLog, LogIds.NONE, ALL_TABLES);
    logId++;

    assertThat(newFeed.readPage().resumePosition().getOffset()).isEqualTo(lastOffset);
  }

  private CompletableFuture<ChangePage> readChanges(Position after) {
    if (remainingPageCount-- <= 0) {
      return failedFuture(
          new NotAppliedException(NotAppliedException.Reason.TIMEOUT, null, "outage"));
    }
    long offset = Math.min(after.getOffset() + 1, lastOffset);
    return completedFuture(
        new ChangePage(
            List.of(),
            new Position(Position.getSnapshotAt(offset)),
            new Position(Position.getSnapshotAt(lastOffset)),
            logId));
  }
}
