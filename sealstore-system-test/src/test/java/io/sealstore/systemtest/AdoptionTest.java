package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.tools.local.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** {@code sealstore upgrade adopt} on the data directories of released versions. */
@Execution(ExecutionMode.CONCURRENT)
class AdoptionTest {
  private static final int HOST_COUNT = 3;

  @TempDir Path directory;
  @TempDir Path otherDirectory;
  @AutoClose private ProcessCluster cluster;
  private FormatSample sample;

  @Test
  void adoptsStoppedDirectoriesOnce() throws Exception {
    extractSample("2-released");
    cluster.runSubcommand("server", "--node", "storage-1").assertFailure("sealstore upgrade adopt");

    JsonNode result = runAdopt(directory, "--json").parseJson();

    assertThat(result.get("adoptedNodes")).map(JsonNode::asString).contains("storage-1");
    Map<Path, Integer> hashes = hashDataFiles();
    JsonNode repeated = runAdopt(directory, "--json").parseJson();
    assertThat(repeated.get("logId")).isEqualTo(result.get("logId"));
    assertThat(repeated.get("adoptedNodes")).isEmpty();
    assertThat(hashDataFiles()).isEqualTo(hashes);
    checkRecords();
    runAdopt(directory).assertFailure("running node");
  }

  @Test
  void keepsLogIdOfVersion3() throws Exception {
    extractSample("3-released");
    Map<Path, Integer> hashes = hashDataFiles();

    assertThat(runAdopt(directory).assertSuccess()).contains("already have logId=");

    assertThat(hashDataFiles()).isEqualTo(hashes);
    checkRecords();
    cluster.runSubcommand("backup", "--to", directory.resolve("backup")).assertSuccess();
  }

  @Test
  void givesSameLogIdToNodesThatAreAdoptedSeparately() throws Exception {
    extractSample("2-upgraded-to-3");

    JsonNode first = runAdopt(directory, "--node", "storage-2", "--json").parseJson();
    JsonNode rest = runAdopt(directory, "--json").parseJson();

    assertThat(first.get("adoptedNodes")).map(JsonNode::asString).containsExactly("storage-2");
    assertThat(rest.get("adoptedNodes")).isNotEmpty();
    assertThat(rest.get("logId")).isEqualTo(first.get("logId"));
    runAdopt(directory, "--node", "storage-99").assertFailure("storage-99");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesSameLogIdOnHostsThatExchangeReports(boolean hasUnusedDirectories) throws Exception {
    extractSample("2-released");
    List<NodeConfig> nodes = ClusterConfig.load(cluster.getClusterFile()).nodes();
    List<Path> hosts = new ArrayList<>();
    for (int hostIndex = 0; hostIndex < HOST_COUNT; hostIndex++) {
      Path host = directory.resolve("host-" + hostIndex);
      Files.createDirectories(host.resolve("data"));
      Files.copy(cluster.getClusterFile(), host.resolve("cluster.toml"));
      for (int index = hostIndex; index < nodes.size(); index += HOST_COUNT) {
        String path = nodes.get(index).dataDirectory();
        Files.createSymbolicLink(host.resolve(path), directory.resolve(path));
      }
      hosts.add(host);
    }
    Map<Path, Integer> hashes = hashDataFiles();
    assertThat(runAdopt(hosts.getFirst()).output()).contains("--reports");
    for (NodeConfig node : hasUnusedDirectories ? nodes : List.<NodeConfig>of()) {
      for (Path host : hosts) {
        Files.createDirectories(host.resolve(node.dataDirectory()));
      }
    }
    Path allReports = Files.createDirectory(otherDirectory.resolve("reports"));
    for (Path host : hosts) {
      Path reports = host.resolve("reports");
      assertThat(runAdopt(host, "--reports", reports).exitCode()).isEqualTo(3);
      for (String name : reports.toFile().list()) {
        Files.copy(reports.resolve(name), allReports.resolve(name));
      }
    }
    assertThat(hashDataFiles()).isEqualTo(hashes);

    Set<JsonNode> logIds = new HashSet<>();
    for (Path host : hosts) {
      logIds.add(runAdopt(host, "--reports", allReports, "--json").parseJson().get("logId"));
    }

    assertThat(logIds).hasSize(1);
    assertThat(runAdopt(directory).assertSuccess()).contains("already have logId=");
    checkRecords();
  }

  @Test
  void needsDeclarationOfMoreLostDirectoriesThanTolerance() throws Exception {
    extractSample("2-released");
    Directories.deleteRecursively(directory.resolve("data/storage-1"));
    Directories.deleteRecursively(directory.resolve("data/storage-2"));

    assertThat(runAdopt(directory).exitCode()).isEqualTo(3);
    assertThat(runAdopt(directory, "--lost", "storage-1").assertSuccess()).contains("Adopted");
  }

  /** The second sample is a later state of the first one's cluster. */
  @Test
  void changesNothingIfDirectoriesContradictEachOther() throws Exception {
    extractSample("2-released");
    mountDirectoryOfSample("2-upgraded-to-3", "data/layout-3");
    Map<Path, Integer> hashes = hashDataFiles();

    runAdopt(directory).assertFailure("nodes=[layout-3] belong to its log");
    runCommand(cluster.getStartArguments()).assertFailure("Nothing was changed");

    assertThat(hashDataFiles()).isEqualTo(hashes);
  }

  @Test
  void refusesReportsFromBeforeLastRunOfNodes() throws Exception {
    var _ = FormatSample.extractArchive("2-released", otherDirectory);
    Path reports = otherDirectory.resolve("reports");
    extractSample("2-upgraded-to-3");
    Files.copy(cluster.getClusterFile(), otherDirectory.resolve("cluster.toml"), REPLACE_EXISTING);
    runAdopt(otherDirectory, "--reports", reports).assertSuccess();
    Map<Path, Integer> hashes = hashDataFiles();

    runAdopt(directory, "--reports", reports).assertFailure("Delete all reports");

    assertThat(hashDataFiles()).isEqualTo(hashes);
    Directories.deleteRecursively(reports);
    assertThat(runAdopt(directory, "--reports", reports).assertSuccess()).contains("Adopted");
    assertThat(runAdopt(directory, "--reports", reports).assertSuccess()).contains("already have");
  }

  @Test
  void changesNothingIfDirectoryIsOfOtherCluster() throws Exception {
    extractSample("2-released");
    mountDirectoryOfSample("1", "data/storage-6");
    Map<Path, Integer> hashes = hashDataFiles();

    runAdopt(directory).assertFailure("data/storage-6", "belongs to clusterId=");

    assertThat(hashDataFiles()).isEqualTo(hashes);
  }

  private void extractSample(String formatVersion) throws Exception {
    sample = FormatSample.extractArchive(formatVersion, directory);
    cluster = sample.createCluster(directory);
  }

  private void mountDirectoryOfSample(String formatVersion, String path) throws Exception {
    var _ = FormatSample.extractArchive(formatVersion, otherDirectory);
    Directories.deleteRecursively(directory.resolve(path));
    Files.move(otherDirectory.resolve(path), directory.resolve(path));
  }

  private static CommandResult runAdopt(Path host, Object... arguments) throws Exception {
    Stream<Object> prefix = Stream.of("upgrade", "adopt", "--config", host.resolve("cluster.toml"));
    return runCommand(Stream.concat(prefix, Arrays.stream(arguments)).toArray());
  }

  private Map<Path, Integer> hashDataFiles() throws IOException {
    Map<Path, Integer> hashes = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(directory.resolve("data"))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
      }
    }
    return hashes;
  }

  private void checkRecords() throws Exception {
    cluster.startNodes();
    try (var client = cluster.connectClient()) {
      assertThat(FormatSample.readRecords(client)).isEqualTo(sample.records());
    }
  }
}
