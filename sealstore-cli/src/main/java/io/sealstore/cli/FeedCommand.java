package io.sealstore.cli;

import io.sealstore.ChangeFilter;
import io.sealstore.FeedDefinition;
import io.sealstore.Position;
import io.sealstore.client.NamedFeed;
import io.sealstore.client.SealstoreClient;
import io.sealstore.tools.admin.FeedAdmin;
import io.sealstore.tools.admin.FeedReport;
import io.sealstore.tools.bulk.JsonLinesWriter;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sealstore feed}. */
@Command(
    name = "feed",
    description = "Manage and read change feeds whose position the cluster stores.",
    subcommands = {
      FeedCommand.Create.class,
      FeedCommand.ListFeeds.class,
      FeedCommand.Read.class,
      FeedCommand.Acknowledge.class,
      FeedCommand.Delete.class
    })
final class FeedCommand {
  private static final String ROW = "%-24s %16s %10s %10s %9s  %s";

  private FeedCommand() {}

  @Command(name = "create", description = "Keep all later changes until they are acknowledged.")
  static final class Create implements Callable<Integer> {
    @Mixin ConfigOption config;
    @Mixin OutputOption output;

    @Parameters(paramLabel = "NAME")
    String name;

    @Option(names = "--table", paramLabel = "TABLE", description = "Repeatable (default: all).")
    List<String> tables = new ArrayList<>();

    @Option(
        names = "--partition-prefix",
        paramLabel = "PREFIX",
        description = "Select only the partition keys that start with it.")
    String partitionPrefix = "";

    @Option(
        names = "--retain",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "How long a change waits, such as 90s, 30m or 7d (default: 24h).")
    Duration retention = Duration.ofHours(24);

    /** The component names are the JSON keys. */
    record Result(
        String name,
        long position,
        long retentionSeconds,
        long limitBytes,
        @Nullable Long allowedRetentionSeconds) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
      var definition =
          new FeedDefinition(name, new ChangeFilter(tables, partitionPrefix), retention.toMillis());
      try (var admin = new FeedAdmin(config.loadClientConfig(Access.ADMIN))) {
        long position = admin.createFeed(definition).value();
        FeedReport report = fetchReportIfPossible(admin, position);
        Long allowedSeconds = report.allowedRetentionSeconds();
        String text =
            "The feed %s continues after position %d.%s"
                .formatted(
                    name, position, report.limitBytes() > 0 ? " " + report.describeLimit() : "");
        if (allowedSeconds != null && allowedSeconds < retention.toSeconds()) {
          text +=
              " Warning: that is less than its retention of %s."
                  .formatted(FeedReport.formatSeconds(retention.toSeconds()));
        }
        output.printResult(
            new Result(name, position, retention.toSeconds(), report.limitBytes(), allowedSeconds),
            text);
      }
      return ExitCode.OK;
    }

    /** The feed exists, so the command must not fail. */
    private static FeedReport fetchReportIfPossible(FeedAdmin admin, long position)
        throws InterruptedException {
      try {
        return admin.fetchReport(position);
      } catch (IOException e) {
        System.err.println("sealstore: the space for feeds is unknown: " + e.getMessage());
        return new FeedReport(List.of(), 0, null);
      }
    }
  }

  @Command(name = "list", description = "Print each feed, and how much of its retention it uses.")
  static final class ListFeeds implements Callable<Integer> {
    @Mixin ConfigOption config;
    @Mixin OutputOption output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (var admin = new FeedAdmin(config.loadClientConfig(Access.READ_ONLY))) {
        FeedReport report = admin.fetchReport(/* minPosition= */ 0);
        var text = new StringJoiner("\n");
        text.add(ROW.formatted("FEED", "POSITION", "LAG", "RETENTION", "USED", "TABLES"));
        report.feeds().forEach(feed -> text.add(formatFeed(feed)));
        if (report.limitBytes() > 0) {
          text.add(report.describeLimit());
        }
        output.printResult(report, text.toString());
      }
      return ExitCode.OK;
    }

    private static String formatFeed(FeedReport.Feed feed) {
      return ROW.formatted(
          feed.name(),
          feed.position(),
          FeedReport.formatSeconds(feed.lagSeconds()),
          FeedReport.formatSeconds(feed.retentionSeconds()),
          feed.overtaken() ? "OVERTAKEN" : feed.usedPercent() + "%",
          (feed.tables().isEmpty() ? "*" : String.join(",", feed.tables()))
              + (feed.partitionPrefix().isEmpty() ? "" : " prefix=" + feed.partitionPrefix()));
    }
  }

  @Command(name = "read", description = "Print each unacknowledged transaction as a line of JSON.")
  static final class Read implements Callable<Integer> {
    @Mixin ConfigOption config;

    @Parameters(paramLabel = "NAME")
    String name;

    @Option(names = "--follow", description = "Continue with later commits, until interrupted.")
    boolean shouldFollow;

    @Option(names = "--acknowledge", description = "Acknowledge what has been printed.")
    boolean shouldAcknowledge;

    @Override
    public Integer call() throws IOException {
      try (var client = SealstoreClient.connect(config.loadClientConfig(Access.READ_ONLY))) {
        NamedFeed feed = client.openNamedFeed(name);
        Position end = client.fetchLatestPosition();
        while (shouldFollow || feed.getPosition().compareTo(end) < 0) {
          System.out.writeBytes(JsonLinesWriter.encodeTransactions(feed.readPage().transactions()));
          if (System.out.checkError()) {
            throw new IOException("cannot write to standard output");
          }
          if (shouldAcknowledge) {
            feed.acknowledge();
          }
        }
        if (shouldAcknowledge) {
          feed.acknowledge(feed.getPosition());
        }
      }
      return ExitCode.OK;
    }
  }

  @Command(name = "acknowledge", description = "Raise the stored position of a feed.")
  static final class Acknowledge implements Callable<Integer> {
    @Mixin ConfigOption config;
    @Mixin OutputOption output;

    @Parameters(paramLabel = "NAME")
    String name;

    @Option(
        names = "--position",
        required = true,
        paramLabel = "P",
        converter = PositionConverter.class,
        description = "The changes through it are no longer needed.")
    Position position;

    @Override
    public Integer call() {
      try (var client = SealstoreClient.connect(config.loadClientConfig(Access.READ_ONLY))) {
        long storedPosition = client.openNamedFeed(name).acknowledge(position).value();
        output.printResult(
            Map.of("position", storedPosition),
            "The feed %s continues after position %d.".formatted(name, storedPosition));
      }
      return ExitCode.OK;
    }
  }

  @Command(name = "delete", description = "Delete a feed, and release the log that it holds.")
  static final class Delete implements Callable<Integer> {
    @Mixin ConfigOption config;
    @Mixin OutputOption output;

    @Parameters(paramLabel = "NAME")
    String name;

    @Override
    public Integer call() {
      try (var admin = new FeedAdmin(config.loadClientConfig(Access.ADMIN))) {
        admin.deleteFeed(name);
        output.printResult(Map.of("name", name), "Deleted the feed " + name + ".");
      }
      return ExitCode.OK;
    }
  }
}
