package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs {@code sealstore chaos} briefly. */
class ChaosTest {
  @TempDir Path directory;

  @Test
  void keepsPromisesUnderFaultsAndDetectsTamperedHistory() throws Exception {
    JsonNode result =
        runCommand(
                "chaos",
                "--dir",
                directory,
                "--base-port=" + PortRanges.reserveRange(),
                "--shards=1",
                "--duration=25",
                "--clients=16",
                "--rate=300",
                "--json")
            .parseJson();

    assertThat(result.get("valid").asBoolean()).isTrue();
    assertThat(result.get("rounds")).isNotEmpty();
    assertThat(result.at("/history/operationCounts/COMMITTED").asInt()).isPositive();
    assertThat(result.at("/log/complete").asBoolean()).isTrue();
    assertThat(directory.resolve("report.html"))
        .content()
        .contains("<rect class='fault'", "--duration 25", "--faults kill,", "--onsale-rate 0");

    Path historyFile = directory.resolve("history.jsonl");
    runCommand("check", "--history", historyFile).assertSuccess();
    List<String> tamperedLines =
        Files.readAllLines(historyFile).stream()
            .map(line -> line.replace("\"COMMITTED\"", "\"ABORTED\""))
            .toList();
    Files.write(historyFile, tamperedLines);
    CommandResult check = runCommand("check", "--history", historyFile);
    assertThat(check.exitCode()).isOne();
    assertThat(check.output()).contains("ABORTED_READ");
  }

  @Test
  void refusesDirectoryThatHoldsFiles() throws Exception {
    Files.createFile(directory.resolve("cluster.toml"));
    runCommand("chaos", "--dir", directory).assertFailure("is not empty");
  }
}
