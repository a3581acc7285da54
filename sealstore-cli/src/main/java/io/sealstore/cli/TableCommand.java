package io.sealstore.cli;

import io.sealstore.protocol.transaction.TableSize;
import io.sealstore.tools.security.SettingsAdmin;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.ClusterSettings;
import io.sealstore.transport.security.TablePattern;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sealstore table}. */
@Command(
    name = "table",
    description = "List, limit and drop tables.",
    subcommands = {
      TableCommand.ListTables.class,
      TableCommand.Quota.class,
      TableCommand.Drop.class
    })
final class TableCommand {
  private static final String ROW = "%-32s %14s %16s %16s";

  private TableCommand() {}

  /** The component names are the JSON keys. */
  record Row(String name, long recordCount, long sizeBytes, @Nullable Long quotaBytes) {}

  @Command(name = "list", description = "Print the size and quota of each table, largest first.")
  static final class ListTables implements Callable<Integer> {
    @Mixin ConfigOption config;
    @Mixin OutputOption output;

    @Override
    public Integer call() {
      try (var admin = new SettingsAdmin(config.loadClientConfig(Access.READ_ONLY))) {
        ClusterSettings settings = admin.fetchSettings();
        List<Row> rows = createRows(admin.fetchTableSizes(), settings);
        var text = new StringJoiner("\n").add(ROW.formatted("TABLE", "RECORDS", "BYTES", "QUOTA"));
        for (Row row : rows) {
          String quota = Objects.toString(row.quotaBytes(), "-");
          text.add(ROW.formatted(row.name(), row.recordCount(), row.sizeBytes(), quota));
        }
        List<String> droppedTables = settings.droppedTables().stream().sorted().toList();
        droppedTables.forEach(table -> text.add("The drop of table=" + table + " is unfinished."));
        output.printResult(
            Map.of("tables", rows, "unfinishedDrops", droppedTables), text.toString());
      }
      return ExitCode.OK;
    }

    /** The quota of a pattern or of an empty table gets a row too, with its total. */
    private static List<Row> createRows(List<TableSize> sizes, ClusterSettings settings) {
      Map<String, Row> rows = new LinkedHashMap<>();
      for (TableSize size : sizes) {
        Long quotaBytes = settings.findQuotaBytes(size.name());
        rows.put(
            size.name(), new Row(size.name(), size.recordCount(), size.sizeBytes(), quotaBytes));
      }
      new TreeMap<>(settings.quotaBytesByPattern())
          .forEach((pattern, quotaBytes) -> {
            TableSize total = new TablePattern(pattern).sumSizes(sizes);
            rows.putIfAbsent(
                pattern, new Row(pattern, total.recordCount(), total.sizeBytes(), quotaBytes));
          });
      return List.copyOf(rows.values());
    }
  }

  @Command(name = "quota", description = "Refuse the puts into a table that has reached a size.")
  static final class Quota extends SettingsCommand {
    @Parameters(paramLabel = "TABLE", description = "A table, or a prefix and * for their total.")
    String pattern;

    @ArgGroup(multiplicity = "1")
    Limit limit;

    static final class Limit {
      @Option(names = "--bytes", paramLabel = "N", description = "The size of keys and values.")
      @Nullable Long quotaBytes;

      @Option(names = "--remove", description = "Remove the quota.")
      boolean isRemoved;
    }

    @Override
    SettingsAdmin.Change changeSettings(SettingsAdmin admin) {
      return admin.updateQuota(pattern, limit.quotaBytes);
    }
  }

  @Command(name = "drop", description = "Delete all records and counters of a table.")
  static final class Drop implements Callable<Integer> {
    @Mixin ConfigOption config;
    @Mixin OutputOption output;

    @Parameters(paramLabel = "TABLE")
    String table;

    @Override
    public Integer call() throws IOException {
      try (var admin = new SettingsAdmin(config.loadClientConfig(Access.ADMIN))) {
        long deletedCount = admin.dropTable(table);
        output.printResult(
            Map.of("deletedCount", deletedCount),
            "Deleted " + deletedCount + " records and counters.");
      }
      return ExitCode.OK;
    }
  }
}
