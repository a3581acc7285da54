package io.sealstore.checks.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.Change;
import io.sealstore.client.ChangeFeed;
import io.sealstore.client.ChangePage;
import io.sealstore.client.CommittedTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.SealstoreClient;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Checks that the feed has each change of {@link RateLoad} and {@link RateHold} once, in order. */
final class RateFeed {
  private final SealstoreClient client;

  /** By register, or 0 before its first change since the feed was opened. */
  private final long[] counts = new long[RateLoad.KEY_COUNT];

  private final Map<Key, Long> counterValues = new HashMap<>();

  /** By hold, or 0 after its delete. */
  private final Map<Key, Long> expiryTimes = new HashMap<>();

  private volatile long position;
  private volatile boolean isOpen = Main.getOption("feeds", 0) == 1;
  private final Thread thread;

  RateFeed(SealstoreClient client) {
    this.client = client;
    thread = Main.startThread(this::followFeed);
  }

  void waitForLatestPosition() throws InterruptedException {
    long latestPosition = RateLoad.ACKNOWLEDGED_POSITION.get();
    for (int count = 0; isOpen && position < latestPosition; count++) {
      if (count == 900) {
        Main.reportViolation("FEED_STALLED", "position=" + position);
        break;
      }
      Thread.sleep(100);
    }
    isOpen = false;
    thread.join();
  }

  private void followFeed() {
    ChangeFeed feed = null;
    while (isOpen) {
      try {
        if (feed == null) {
          Arrays.fill(counts, 0);
          counterValues.clear();
          expiryTimes.clear();
          Position start = client.fetchLatestPosition();
          position = start.value();
          feed = client.openChangeFeed(start, Set.of("register", "total", "hold"));
        }
        ChangePage page = feed.readPage();
        page.transactions().forEach(this::checkCommit);
        position = page.resumePosition().value();
      } catch (NotAppliedException e) {
        Main.countEvent("feed " + e.getReason());
        if (e.getReason() == NotAppliedException.Reason.POSITION_TRIMMED) {
          feed = null;
        }
        Main.sleepMillis(50);
      }
    }
  }

  private void checkCommit(CommittedTransaction commit) {
    RateSales.getCounter("feed commits").increment();
    if (commit.position().value() <= position) {
      Main.reportViolation("FEED_MOVED_BACK", commit.position() + " after=" + position);
    }
    position = commit.position().value();
    for (Change change : commit.changes()) {
      if (change.kind() == Change.Kind.COUNTER) {
        Long previous = counterValues.put(change.key(), change.counterValue());
        requireSuccessor(change, previous == null ? 0 : previous, change.counterValue());
      } else if (change.key().getTable().equals("hold")) {
        checkHold(change, commit.commitTime().map(Instant::toEpochMilli).orElse(0L));
      } else {
        int index = Integer.parseInt(new String(change.key().getSortKeyBytes(), UTF_8));
        long count = ByteBuffer.wrap(change.value()).getLong();
        requireSuccessor(change, counts[index], count);
        counts[index] = count;
        if (count % 10 == 0) {
          RateLoad.appendRow(RateLoad.READS[index], position, position, count);
        }
      }
    }
  }

  private void requireSuccessor(Change change, long previous, long value) {
    if (previous != 0 && value != previous + 1) {
      Main.reportViolation(
          "FEED_PAGE",
          "at=%d key=%s value=%d previous=%d".formatted(position, change.key(), value, previous));
    }
  }

  private void checkHold(Change change, long commitMillis) {
    Long previous =
        expiryTimes.put(change.key(), change.expiryTime().map(Instant::toEpochMilli).orElse(0L));
    if (previous == null) {
      return;
    }
    String detail = "at=%d key=%s expiryMillis=%d".formatted(position, change.key(), previous);
    if (change.isExpired()) {
      RateSales.getCounter("feed expiries").increment();
      if (previous == 0 || previous > System.currentTimeMillis() + 1) {
        Main.reportViolation("EXPIRED_EARLY", detail);
      }
    } else if (change.kind() == Change.Kind.PUT && previous != 0) {
      // The value is the put's own expiry time, which is at most 1.5 s after its call began.
      long startMillis = ByteBuffer.wrap(change.value()).getLong() - 1500;
      if (previous + 1002 < startMillis) {
        Main.reportViolation(
            Main.HISTORY.overlapsFault(startMillis, commitMillis)
                ? "NOTE_OVERWRITE_OMITS_EXPIRY"
                : "OVERWRITE_OMITS_EXPIRY",
            detail + " startMillis=" + startMillis);
      }
    }
  }
}
