package io.sealstore.cli;

import io.sealstore.Key;
import io.sealstore.tools.bulk.Progress;
import io.sealstore.tools.bulk.TableExport;
import io.sealstore.tools.bulk.TableImport;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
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

  @Command(name = "export", description = "Write one snapshot of a table as JSON Lines.")
  static final class Export implements Callable<Integer> {
    @Mixin ConfigOption config;
    @Mixin OutputOption output;

    @Parameters(paramLabel = "TABLE")
    String table;

    @Option(names = "--to", required = true, paramLabel = "FILE", description = "New output file.")
    Path file;

    @Option(names = "--counters", description = "Export the table's counters, not its records.")
    boolean isCounters;

    @Override
    public Integer call() throws IOException {
      if (file.toString().equals("-")) {
        throw new IllegalArgumentException(
            "to=- is not supported: a reader of standard output could not detect an incomplete export");
      }
      Key key = Key.of(table, "");
      TableExport.Result result =
          new TableExport(new Progress())
              .exportTable(
                  config.loadClientConfig(Access.READ_ONLY),
                  (isCounters ? key.toCounterKey() : key).getTable(),
                  file);
      output.printResult(
          result,
          "Exported %,d records as of position %d."
              .formatted(result.recordCount(), result.position()));
      return ExitCode.OK;
    }
  }
}
