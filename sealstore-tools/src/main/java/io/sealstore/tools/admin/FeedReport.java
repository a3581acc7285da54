package io.sealstore.tools.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.FeedDefinition;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.message.AdminMessage.FeedsReply;
import io.sealstore.protocol.transaction.FeedUsage;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code sealstore feed list}. The component names are its JSON keys.
 *
 * @param limitBytes the disk space that feeds may hold, in one replica of each stripe
 * @param allowedRetentionSeconds how long that lasts at the log's recent growth, or null while the
 *     log does not grow
 */
public record FeedReport(
    List<Feed> feeds, long limitBytes, @Nullable Long allowedRetentionSeconds) {

  /** One feed. See {@link FeedUsage}. */
  public record Feed(
      String name,
      List<String> tables,
      String partitionPrefix,
      long retentionSeconds,
      long position,
      boolean overtaken,
      long lagSeconds,
      long heldBytes,
      int usedPercent) {}

  static FeedReport fromReply(FeedsReply reply) {
    return new FeedReport(
        reply.feeds().stream().map(FeedReport::convertUsage).toList(),
        reply.limitBytes(),
        reply.bytesPerSecond() <= 0 ? null : reply.limitBytes() / reply.bytesPerSecond());
  }

  /** Returns a sentence about the retention that the disks allow. */
  public String describeLimit() {
    return "The disks hold %,d MiB of log for feeds%s."
        .formatted(
            limitBytes >> 20,
            allowedRetentionSeconds == null
                ? ""
                : ", which is " + formatSeconds(allowedRetentionSeconds) + " at the recent rate");
  }

  /** Returns the feeds that are overtaken, or will be soon. */
  public List<Problem> listProblems() {
    return feeds.stream()
        .filter(feed -> feed.usedPercent() >= FeedUsage.WARNING_PERCENT)
        .map(FeedReport::describeProblem)
        .toList();
  }

  /** Returns a text such as {@code 1h30m}. */
  public static String formatSeconds(long seconds) {
    return Duration.ofSeconds(seconds).toString().substring("PT".length()).toLowerCase(Locale.ROOT);
  }

  private static Problem describeProblem(Feed feed) {
    return feed.overtaken()
        ? new Problem(
            "The feed=%s is overtaken: the changes after position=%d are trimmed."
                .formatted(feed.name(), feed.position()),
            "Scan its tables again and acknowledge the position of that scan, or delete the feed.")
        : new Problem(
            "The feed=%s has used %d%% of its retention or disk space, with a lag of %s."
                .formatted(feed.name(), feed.usedPercent(), formatSeconds(feed.lagSeconds())),
            "Start its consumer or make it faster, or add disk space. At 100% it loses changes.");
  }

  private static Feed convertUsage(FeedUsage usage) {
    FeedDefinition definition = usage.definition();
    return new Feed(
        definition.name(),
        definition.filter().tables(),
        definition.filter().partitionPrefix(),
        MILLISECONDS.toSeconds(definition.retentionMillis()),
        usage.position(),
        usage.isOvertaken(),
        MILLISECONDS.toSeconds(usage.lagMillis()),
        usage.heldBytes(),
        usage.usedPercent());
  }
}
