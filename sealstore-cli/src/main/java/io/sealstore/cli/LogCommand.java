package io.sealstore.cli;

import static java.util.Objects.requireNonNullElse;

import io.sealstore.Position;
import io.sealstore.client.inspect.LogEntry;
import io.sealstore.client.inspect.LogEntry.LogRecord;
import io.sealstore.client.inspect.LogInspector;
import io.sealstore.client.inspect.LogVerification;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sealstore log}. */
@Command(
    name = "log",
    description = "Read the shared log, or compare its replicas.",
    subcommands = {LogCommand.Read.class, LogCommand.Verify.class})
final class LogCommand {
  @Command(name = "read", description = "Print entries, no-ops, verdicts and digests by position.")
  static final class Read implements Callable<Integer> {
    private static final String ABSENT = "-";

    @Mixin ConfigOption config;
    @Mixin OutputOption output;

    @Option(
        names = "--node",
        paramLabel = "ID",
        description = "The reader or storage node whose view is printed (default: any).")
    @Nullable String nodeId;

    @Option(
        names = "--from",
        paramLabel = "POSITION",
        converter = PositionConverter.class,
        description = "A position, as a number or offset:index (default: print the last entries).")
    @Nullable Position from;

    @Option(names = "--count", description = "Entries to print (default: ${DEFAULT-VALUE}).")
    int count = 20;

    @Override
    public Integer call() throws IOException {
      try (var inspector = new LogInspector(config.loadClientConfig(Access.ADMIN))) {
        List<LogEntry> entries = inspector.readLog(nodeId, from, count);
        output.printResult(Map.of("entries", entries), formatEntries(entries));
      }
      return ExitCode.OK;
    }

    private static String formatEntries(List<LogEntry> entries) {
      List<String> lines = new ArrayList<>();
      for (LogEntry entry : entries) {
        lines.add(
            "offset=%d epoch=%d %s time=%s entry=%.16s verdicts=%s records[%d]=%s"
                .formatted(
                    entry.offset(),
                    entry.epoch(),
                    entry.kind(),
                    requireNonNullElse(entry.time(), ABSENT),
                    requireNonNullElse(entry.entryDigest(), ABSENT),
                    requireNonNullElse(entry.verdictDigest(), ABSENT),
                    entry.shard(),
                    requireNonNullElse(entry.recordDigest(), ABSENT)));
        entry.records().forEach(record -> lines.add(formatRecord(record)));
      }
      return String.join("\n", lines);
    }

    private static String formatRecord(LogRecord record) {
      long outcomePosition = requireNonNullElse(record.outcomePosition(), record.position());
      return "  position=%s id=%s %s%s"
          .formatted(
              new Position(record.position()),
              record.transactionId(),
              requireNonNullElse(record.verdict(), ABSENT),
              outcomePosition == record.position()
                  ? ""
                  : " at position=" + new Position(outcomePosition));
    }
  }

  @Command(name = "verify", description = "Compare all replicas and readers; fail on a difference.")
  static final class Verify implements Callable<Integer> {
    /** Differs from the code of a difference. */
    private static final int INCOMPLETE_EXIT_CODE = 3;

    @Mixin ConfigOption config;
    @Mixin OutputOption output;

    @Override
    public Integer call() throws IOException {
      try (var inspector = new LogInspector(config.loadClientConfig(Access.ADMIN))) {
        LogVerification result = inspector.verifyLog();
        output.printResult(result, result.formatSummary());
        if (!result.consistent()) {
          return ExitCode.SOFTWARE;
        }
        return result.complete() ? ExitCode.OK : INCOMPLETE_EXIT_CODE;
      }
    }
  }
}
