package io.sealstore.transaction.reader;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.FeedDefinition;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.transaction.FeedUsage;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * For how long this reader has warned about each named feed. It measures with the monotonic clock,
 * because log time stands still in an idle or stopped cluster, and then jumps.
 */
final class FeedWarnings {
  private final Environment environment;
  private final Map<FeedDefinition, Long> startNanosByFeed = new HashMap<>();
  private long logTimeMillis;
  private long logTimeChangeNanos;

  FeedWarnings(Environment environment) {
    this.environment = environment;
  }

  /** Returns {@code currentMillis}, the log time, plus the time for which it has stood still. */
  long extendLogTime(long currentMillis) {
    long nowNanos = environment.getNanoTime();
    if (currentMillis != logTimeMillis) {
      logTimeMillis = currentMillis;
      logTimeChangeNanos = nowNanos;
    }
    return currentMillis + NANOSECONDS.toMillis(nowNanos - logTimeChangeNanos);
  }

  /** Ends the warnings of all feeds but {@code laggingFeeds}, and starts or continues theirs. */
  void updateWarnings(Set<FeedDefinition> laggingFeeds) {
    startNanosByFeed.keySet().retainAll(laggingFeeds);
    laggingFeeds.forEach(feed -> startNanosByFeed.putIfAbsent(feed, environment.getNanoTime()));
  }

  /** Returns whether the warning has lasted for the share of the retention that follows it. */
  boolean hasCompleteWarning(FeedDefinition feed) {
    long nowNanos = environment.getNanoTime();
    long elapsedMillis =
        NANOSECONDS.toMillis(nowNanos - startNanosByFeed.getOrDefault(feed, nowNanos));
    return 100 * elapsedMillis >= (100 - FeedUsage.WARNING_PERCENT) * feed.retentionMillis();
  }
}
