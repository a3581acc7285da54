package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.tools.backup.BackupReplay;
import io.sealstore.tools.backup.LogTableSource;
import io.sealstore.tools.bulk.Progress;
import io.sealstore.tools.bulk.TableExport;
import io.sealstore.tools.bulk.TableImport;
import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code import} and {@code export} on one cluster. */
class ImportExportTest {
  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static SealstoreClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = ProcessCluster.startCluster(directory.resolve("cluster"), /* tolerance= */ 0);
    client = cluster.connectClient();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  @Test
  void setsCounterWhoseChangeOverflows() {
    for (long value : new long[] {-1, Long.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE}) {
      String line = "{\"table\":\"extreme\",\"partitionKey\":\"p\",\"counter\":\"" + value + "\"}";

      TableImport.importRecords(
          ClientConfig.load(cluster.getClusterFile()),
          new ByteArrayInputStream(line.getBytes(UTF_8)),
          new Progress());

      assertThat(client.runReadOnly(tx -> tx.getCounter(Key.of("extreme", "p"))).value())
          .isEqualTo(value);
    }
  }

  @Test
  void roundTripsBinaryRecordsAndCounters() throws Exception {
    var random = new SplittableRandom(1);
    Map<Key, byte[]> expected = new HashMap<>();
    for (int index = 0; index < 2000; index++) {
      byte[] bytes = new byte[index == 0 ? Limits.MAX_VALUE_BYTES : index % 7];
      random.nextBytes(bytes);
      expected.put(Key.of("binary", Arrays.copyOf(bytes, 2), new byte[index % 2]), bytes);
    }
    expected.put(Key.of("binary", "\"é\n", "🎫"), "line\r\n\\ 🎫".getBytes(UTF_8));
    Key counter = Key.of("binary", "stock");
    long counterValue = (1L << 53) + 1;
    client.commitConditionally(
        Map.of(),
        writes -> {
          expected.forEach(writes::put);
          writes.addToCounter(counter, counterValue, 0);
        });
    Path records = directory.resolve("records.jsonl");
    Path counters = directory.resolve("counters.jsonl");
    cluster.runSubcommand("export", "binary", "--to", records).assertSuccess();
    cluster.runSubcommand("export", "binary", "--to", counters, "--counters").assertSuccess();
    cluster.runSubcommand("export", "binary", "--to", records).assertFailure("already exists");
    client.commitConditionally(
        Map.of(),
        writes -> {
          expected.keySet().forEach(writes::delete);
          writes.addToCounter(counter, 100, 0);
        });

    cluster.runSubcommand("import", "--from", records).assertSuccess();

    assertThat(Files.readAllLines(records))
        .hasSize(expected.size() + 1)
        .containsAll(Files.readAllLines(counters));
    assertThat(Files.readAllLines(counters))
        .singleElement()
        .asString()
        .containsPattern("\"counter\":\"9007199254740993\",\"version\":\"\\d+\"");
    assertThat(Files.getPosixFilePermissions(records))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThat(readTable("binary")).containsExactlyInAnyOrderEntriesOf(expected);
    assertThat(client.runReadOnly(tx -> tx.getCounter(counter)).value()).isEqualTo(counterValue);
  }

  @Test
  void exportsEmptyTableOnlyOnRequest(@TempDir Path outputDirectory) throws Exception {
    Path file = outputDirectory.resolve("empty.jsonl");

    cluster.runSubcommand("export", "saet", "--to", file).assertFailure("saet", "--allow-empty");
    assertThat(outputDirectory).isEmptyDirectory();

    cluster.runSubcommand("export", "saet", "--to", file, "--allow-empty").assertSuccess();
    assertThat(file).isEmptyFile();
  }

  @Test
  void keepsTheLastWriteOfAKeyAndStopsAtAnInvalidLine() throws Exception {
    List<String> lines = new ArrayList<>();
    String format = "{\"table\":\"ordered\",\"partitionKey\":\"p%d\",\"value\":\"%d\"}";
    for (int index = 0; index < 40_000; index++) {
      lines.add(format.formatted(index % 2, index));
    }
    lines.add("{\"table\":\"ordered\",\"partitionKey\":\"p0\",\"value\":5}");
    lines.add(format.formatted(1, -1));
    Path file = Files.write(directory.resolve("ordered.jsonl"), lines);

    cluster
        .runSubcommand("import", "--from", file)
        .assertFailure("line=40001", "field=value must be a string", "recordCount=40000");

    assertThat(readTable("ordered").values())
        .containsExactlyInAnyOrder("39998".getBytes(UTF_8), "39999".getBytes(UTF_8));
  }

  @ParameterizedTest
  @CsvSource({"--records, 2999", "--counters, 1", "--counters=false, 3000"})
  void exportsTheSameLinesFromTheLogAsFromAScan(
      String selection, int lineCount, @TempDir Path outputDirectory) throws Exception {
    writeRecords(/* step= */ 1);
    cluster.runSubcommand("checkpoint").assertSuccess();
    writeRecords(/* step= */ 3);
    client.commitConditionally(Map.of(), writes -> writes.delete(Key.of("logged", "p1")));
    Path scanFile = outputDirectory.resolve("scan.jsonl");
    Path logFile = outputDirectory.resolve("log.jsonl");

    cluster.runSubcommand("export", "logged", selection, "--to", scanFile).assertSuccess();
    cluster
        .runSubcommand("export", "logged", selection, "--to", logFile, "--from-log", "--passes=2")
        .assertSuccess();

    assertThat(Files.readAllLines(logFile).stream().sorted().toList())
        .hasSize(lineCount)
        .isEqualTo(Files.readAllLines(scanFile).stream().sorted().toList());
    assertThat(outputDirectory.toFile().list()).containsOnly("scan.jsonl", "log.jsonl");
  }

  @Test
  void startsAgainFromTheLogWhenTheScanExpires(@TempDir Path outputDirectory) throws Exception {
    int recordCount = 100;
    for (int index = 0; index < recordCount; index++) {
      Key key = Key.of("expiring", "p" + index);
      client.commitConditionally(Map.of(), writes -> writes.put(key, new byte[100_000]));
    }
    var scannedPageCount = new AtomicInteger();
    TableExport.Source scan =
        (tables, pageHandler) ->
            client.scanTables(
                TransactionOptions.DEFAULT.withTimeout(ProcessCluster.TIMEOUT),
                tables,
                page -> {
                  pageHandler.accept(page);
                  if (scannedPageCount.incrementAndGet() == 1) {
                    assertThatCode(() -> deleteAndExpire(page.getFirst().key()))
                        .doesNotThrowAnyException();
                  }
                });
    var progress = new Progress();
    var log =
        new LogTableSource(
            ClientConfig.load(cluster.getClusterFile()),
            directory,
            new BackupReplay.Settings(1),
            progress);
    Path file = outputDirectory.resolve("expiring.jsonl");

    TableExport.Result result =
        TableExport.exportWithFallback(
            scan, log, new TableExport.Selection("expiring", true, true, false), file, progress);

    assertThat(result.recordCount()).isEqualTo(recordCount - 1);
    assertThat(Files.readAllLines(file).stream().distinct().count()).isEqualTo(recordCount - 1);
    assertThat(outputDirectory.toFile().list()).containsOnly("expiring.jsonl");
  }

  /** A reader that has loaded a checkpoint has no earlier snapshot. */
  private static void deleteAndExpire(Key key) throws Exception {
    client.commitConditionally(Map.of(), writes -> writes.delete(key));
    cluster.runSubcommand("checkpoint").assertSuccess();
    cluster.killNode("reader-1");
    cluster.startNodes();
  }

  private static void writeRecords(int step) {
    client.commitConditionally(
        Map.of(),
        writes -> {
          for (int index = 0; index < 3000; index += step) {
            writes.put(Key.of("logged", "p" + index), new byte[500 * step]);
          }
          writes.put(Key.of("logged-other", "p0"), new byte[1]);
          writes.addToCounter(Key.of("logged", "count"), step, 0);
        });
  }

  private static Map<Key, byte[]> readTable(String table) {
    Map<Key, byte[]> records = new HashMap<>();
    client.scanTable(table, page -> page.forEach(row -> records.put(row.key(), row.value())));
    return records;
  }
}
