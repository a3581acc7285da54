package io.sealstore.transaction.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.ChangeFilter;
import io.sealstore.FeedDefinition;
import io.sealstore.Position;
import io.sealstore.protocol.message.AdminMessage.FeedsReply;
import io.sealstore.protocol.transaction.FeedUsage;
import io.sealstore.transaction.standby.FeedHandover.Feeds;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The next change of the feed is at offset 11. */
class FeedHandoverTest {
  private static final FeedDefinition FEED =
      new FeedDefinition("billing", new ChangeFilter(List.of(), ""), 60_000);

  @ParameterizedTest
  @CsvSource({
    "5, false, 11, false, false",
    "5, false, 12, false, true",
    "5, false, 5, true, true",
    "12, true, 20, true, false"
  })
  void waitsForFeedThatOnlyPrimaryServes(
      long primaryTrimOffset,
      boolean isOvertakenAtPrimary,
      long standbyTrimOffset,
      boolean isOvertakenAtStandby,
      boolean expectsWait) {
    var obstacle =
        FeedHandover.findObstacle(
            createFeeds(primaryTrimOffset, isOvertakenAtPrimary),
            createFeeds(standbyTrimOffset, isOvertakenAtStandby));

    assertThat(obstacle.isPresent()).isEqualTo(expectsWait);
  }

  @Test
  void waitsForMissingReport() {
    var silent = new Feeds(/* trimOffset= */ 1, Optional.empty());
    Feeds serving = createFeeds(/* trimOffset= */ 1, /* isOvertaken= */ false);

    assertThat(FeedHandover.findObstacle(silent, serving)).isPresent();
    assertThat(FeedHandover.findObstacle(serving, silent)).isPresent();
  }

  private static Feeds createFeeds(long trimOffset, boolean isOvertaken) {
    var usage = new FeedUsage(FEED, Position.getSnapshotAt(10), isOvertaken, 0, 0, 0);
    return new Feeds(trimOffset, Optional.of(new FeedsReply(1, 0, 0, 0, List.of(usage))));
  }
}
