package io.sealstore.cli;

import io.sealstore.Position;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.VersionedRecord;
import io.sealstore.tools.backup.LogTableSource;
import io.sealstore.tools.bulk.Progress;
import io.sealstore.tools.bulk.TableExport;
import io.sealstore.tools.bulk.TableImport;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sealstore import} and {@code export}. */
final class BulkCommands {
  private BulkCommands() {}

  @Command(name = "import", description = "Create or replace the records of a JSON Lines file.")
  static final class Import implements Callable<Integer> {
    @Mixin ConfigOption config;
    @Mixin OutputOption output;

    @Option(
        names = "--from",
        required = true,
        paramLabel = "FILE",
        description = "Input file, or - for standard input.")
    Path file;

    @Override
    public Integer call() throws IOException {
      try (InputStream input =
          file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
        long recordCount =
            TableImport.importRecords(
                config.loadClientConfig(Access.READ_WRITE), input, new Progress());
        output.printResult(
            Map.of("recordCount", recordCount), "Imported %,d records.".formatted(recordCount));
      }
      return ExitCode.OK;
    }
  }

  @Command(
      name = "export",
      description = "Write one snapshot of a table's records and counters as JSON Lines.")
  static final class Export implements Callable<Integer> {
    @Mixin ConfigOption config;
    @Mixin OutputOption output;

    @Parameters(paramLabel = "TABLE")
    String table;

    @Option(names = "--to", required = true, paramLabel = "FILE", description = "New output file.")
    Path file;

    @Option(names = "--records", description = "Export only the table's records.")
    boolean isRecordsSelected;

    @Option(names = "--counters", description = "Export only the table's counters.")
    boolean isCountersSelected;

    @Option(names = "--allow-empty", description = "Succeed also if there is nothing to export.")
    boolean mayBeEmpty;

    @Option(
        names = "--from-log",
        description =
            "Replay a temporary backup at once, instead of only after a scan's snapshot has expired.")
    boolean isFromLog;

    @Mixin PassesOption passes;

    private final Progress progress = new Progress();

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (file.toString().equals("-")) {
        throw new IllegalArgumentException(
            "to=- is not supported: a reader of standard output could not detect an incomplete export");
      }
      var selection =
          new TableExport.Selection(
              table,
              isRecordsSelected || !isCountersSelected,
              isCountersSelected || !isRecordsSelected,
              mayBeEmpty);
      TableExport.Result result =
          isFromLog
              ? TableExport.exportTable(this::replayLog, selection, file, progress)
              : TableExport.exportWithFallback(
                  this::scanTables, this::replayLog, selection, file, progress);
      output.printResult(
          result,
          "Exported %,d records and %,d counters as of position %d."
              .formatted(
                  result.recordCount() - result.counterCount(),
                  result.counterCount(),
                  result.position()));
      return ExitCode.OK;
    }

    private Position scanTables(List<String> tables, Consumer<List<VersionedRecord>> pageHandler) {
      try (var client = SealstoreClient.connect(config.loadClientConfig(Access.READ_ONLY))) {
        return client.scanTables(TableExport.SCAN_OPTIONS, tables, pageHandler);
      }
    }

    private Position replayLog(List<String> tables, Consumer<List<VersionedRecord>> pageHandler)
        throws IOException, InterruptedException {
      return new LogTableSource(
              config.loadClientConfig(Access.ADMIN),
              file.toAbsolutePath().resolveSibling("."),
              passes.getSettings(),
              progress)
          .readTables(tables, pageHandler);
    }
  }
}
