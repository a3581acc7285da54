package io.sealstore.cli;

import static java.util.stream.Collectors.joining;

import io.sealstore.client.inspect.LogInspector;
import io.sealstore.client.inspect.LogInspector.HotKey;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sealstore hot-keys}. */
@Command(name = "hot-keys", description = "Print the keys that caused the most recent conflicts.")
final class HotKeysCommand implements Callable<Integer> {
  /** The component names are the JSON keys. */
  record Row(String key, boolean range, long conflictCount) {}

  @Mixin ConfigOption config;
  @Mixin OutputOption output;

  @Option(names = "--count", description = "Keys to print (default: ${DEFAULT-VALUE}).")
  int count = 20;

  @Override
  public Integer call() throws IOException {
    try (var inspector = new LogInspector(config.loadClientConfig(Access.READ_ONLY))) {
      List<Row> rows =
          inspector.fetchHotKeys(count).stream().map(HotKeysCommand::createRow).toList();
      String text = rows.stream().map(HotKeysCommand::formatRow).collect(joining("\n"));
      output.printResult(Map.of("keys", rows), rows.isEmpty() ? "No recent conflicts." : text);
    }
    return ExitCode.OK;
  }

  private static Row createRow(HotKey hotKey) {
    String key =
        hotKey.key() == null
            ? "(absent record with hash " + HexFormat.of().toHexDigits(hotKey.hash()) + ")"
            : hotKey.key().toString();
    return new Row(key, hotKey.isRange(), hotKey.conflictCount());
  }

  private static String formatRow(Row row) {
    return "%10d  %s%s".formatted(row.conflictCount(), row.key(), row.range() ? " (scans)" : "");
  }
}
