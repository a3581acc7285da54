package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.Envelope;
import io.sealstore.protocol.Role;
import io.sealstore.tools.backup.BackupDirectory;
import io.sealstore.tools.backup.BackupManifest;
import io.sealstore.tools.local.Directories;
import io.sealstore.tools.local.LocalTopology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;
import tools.jackson.databind.JsonNode;

/** A primary and its standby as processes, driven through the commands of the manual. */
class StandbyTest {
  private static final String INCREMENT_PROGRAM =
      """
      import subprocess, sys, sealstore
      east_url, west_url, west_file = sys.argv[1:]
      client = sealstore.Client([east_url, west_url])
      key = sealstore.Key("sales", "count")
      def increment(transaction):
          value = transaction.get(key)
          transaction.put(key, b"%d" % (int(value or 0) + 1))
      promotion = subprocess.Popen(
          ["bin/sealstore", "standby", "promote", "--config", west_file], stdout=subprocess.DEVNULL)
      count = 0
      is_running = True
      while is_running:
          is_running = promotion.poll() is None
          client.run_transaction(increment)
          count += 1
      print(promotion.returncode, int(client.get_records([key])[0].value) - count)
      """;

  @TempDir private Path directory;

  @Test
  void demoKeepsTheHistoryThroughAllPromotions() throws Exception {
    JsonNode result =
        runCommand(
                "standby",
                "demo",
                "--dir=" + directory,
                "--duration=2",
                "--rate=200",
                "--clients=8",
                "--json")
            .parseJson();

    assertThat(result.at("/history/valid").asBoolean()).isTrue();
    assertThat(result.get("lostCommitCount").asInt()).isPositive();
    assertThat(result.get("unexportedCommitCount").asInt()).isZero();
  }

  @Test
  void httpClientFollowsSwitchover() throws Exception {
    try (var east = createCluster("east");
        var west = createCluster("west")) {
      east.startNodes();
      startWithOptions(west, "--for-standby");
      runStandby(west, "start", "--primary", east.getClusterFile()).assertSuccess();
      HttpEndpoint westEndpoint = HttpEndpoint.ofNode(west, "gateway-1");
      JsonNode refusal =
          westEndpoint
              .postJson(
                  "/v1/commit",
                  Map.of("deletes", List.of(Map.of("table", "seat", "partitionKey", "a"))))
              .assertError(503, "unavailable", "not_applied");
      assertThat(refusal.toString()).contains("NOT_PRIMARY");

      String eastUrl = HttpEndpoint.ofNode(east, "gateway-1").url();
      CommandResult result =
          PythonClientTest.runPython(
              eastUrl,
              "-c",
              INCREMENT_PROGRAM,
              eastUrl,
              westEndpoint.url(),
              west.getClusterFile().toString());

      assertThat(result.assertSuccess()).as("exit code and surplus increments").isEqualTo("0 0\n");
      assertThat(east.fetchStatus().at("/replication/mode").asString()).isEqualTo("standby");
      runStandby(east, "stop").assertFailure("must name the primary");
      runStandby(west, "stop").assertSuccess();
      runStandby(east, "promote").assertFailure("the primary has no standby");
      runStandby(east, "start", "--primary", west.getClusterFile()).assertSuccess();

      west.killNodes();
      for (NodeConfig node : ClusterConfig.load(west.getClusterFile()).nodes()) {
        if (node.roles().contains(Role.LAYOUT) || node.roles().contains(Role.STORAGE)) {
          Directories.deleteRecursively(west.getDataDirectory(node.id()));
        }
      }
      west.launchNodes();
      west.runSubcommand("bootstrap").assertSuccess();
      west.startNodes();
      runStandby(east, "promote", "--force", "--confirm-primary-stopped")
          .assertFailure("the primary is available");
    }
  }

  @Test
  void forcedFailoverWithTlsExportsLostCommitAndDeposesFormerPrimary() throws Exception {
    try (var east = createCluster("east");
        var west = createCluster("west")) {
      startWithOptions(east, "--tls");
      startWithOptions(west, "--for-standby", "--authority-of=" + east.getClusterFile());
      east.runSubcommand("put", "seat", "a", "--value=copied").assertSuccess();
      runStandby(west, "start", "--primary", east.getClusterFile()).assertSuccess();
      runStandby(west, "promote", "--force").assertFailure("--confirm-primary-stopped");
      runStandby(west, "promote", "--force", "--confirm-primary-stopped")
          .assertFailure("the primary is available");
      west.killNodes();
      east.runSubcommand("put", "seat", "a", "--value=lost").assertSuccess();
      east.killNodes();
      west.startNodes();
      west.killNode("storage-1");
      CommandResult undecided =
          runStandby(west, "promote", "--force", "--confirm-primary-stopped", "--timeout=8");
      assertThat(undecided.exitCode()).as(undecided.errorOutput()).isEqualTo(3);
      west.startNodes();
      assertThat(west.fetchStatus().at("/replication/mode").asString()).isEqualTo("standby");

      runStandby(west, "promote", "--force", "--confirm-primary-stopped").assertSuccess();

      assertThat(west.runSubcommand("get", "seat", "a").assertSuccess()).contains("copied");
      east.startNodes();
      Path lostFile = directory.resolve("lost.jsonl");
      runStandby(east, "export-lost", "--primary", west.getClusterFile(), "--to", lostFile)
          .assertSuccess();
      assertThat(Files.readAllLines(lostFile)).singleElement().asString().contains("\"lost\"");
      assertThat(east.fetchStatus().at("/replication/mode").asString()).isEqualTo("deposed");
    }
  }

  @Test
  void restoreKeepsRefusingPositionThatFailoverHasLost() throws Exception {
    checkLostPositionAfterRestore(/* hasLostRanges= */ true);
  }

  @Test
  @ExpectedToFail(value = "lost-position-accepted", withExceptions = AssertionFailedError.class)
  void restoreOfVersion5BackupKeepsRefusingLostPosition() throws Exception {
    checkLostPositionAfterRestore(/* hasLostRanges= */ false);
  }

  private void checkLostPositionAfterRestore(boolean hasLostRanges) throws Exception {
    Key seat = Key.of("seat", "a");
    Path backup = directory.resolve("backup");
    Position copied;
    Position lost;
    try (var east = createCluster("east");
        var west = createCluster("west")) {
      east.startNodes();
      startWithOptions(west, "--for-standby");
      try (var client = east.connectClient()) {
        copied = putRecord(client, seat);
        runStandby(west, "start", "--primary", east.getClusterFile()).assertSuccess();
        west.killNodes();
        lost = putRecord(client, seat);
      }
      east.killNodes();
      west.startNodes();
      runStandby(west, "promote", "--force", "--confirm-primary-stopped").assertSuccess();
      runCommand("log", "verify", "--config", west.getClusterFile()).assertSuccess();
      west.runSubcommand("backup", "--to", backup).assertSuccess();
      assertDeletionsAreRefused(HttpEndpoint.ofNode(west, "gateway-1"), lost);
    }

    try (var restored = createCluster("restored")) {
      restored.startNodes();
      if (hasLostRanges) {
        restored
            .runSubcommand("restore", "--from", backup, "--position", lost.value())
            .assertFailure("lost in a forced failover");
      } else {
        removeLostRanges(backup);
      }
      restored.runSubcommand("restore", "--from", backup).assertSuccess();
      try (var client = restored.connectClient()) {
        var options = TransactionOptions.DEFAULT;
        assertThat(
                client.runReadOnly(options.withMinimumPosition(copied), tx -> tx.get(seat)).value())
            .isPresent();
        Throwable failure =
            catchThrowable(
                () -> client.runReadOnly(options.withMinimumPosition(lost), tx -> tx.get(seat)));
        assertThat(failure != null).as("the read is refused").isTrue();
        assertThat(failure).hasMessageContaining("is not in this cluster");
      }
    }
  }

  /** Writes the manifest as cluster version 5 does. */
  private static void removeLostRanges(Path backup) throws Exception {
    BackupManifest old = new BackupDirectory(backup).readManifest();
    var manifest =
        new BackupManifest(
            old.backupId(),
            old.clusterId(),
            old.logId(),
            old.shardCount(),
            old.checkpoints(),
            old.checkpointBytes(),
            old.segments(),
            old.summary(),
            old.lastTimeMillis(),
            old.initialBytes(),
            old.witness(),
            old.endsInRestore(),
            List.of());
    var envelope =
        new Envelope<>(BackupManifest.class, /* version= */ 4, new DiskOwner("", "backup"));
    Files.write(backup.resolve("manifest"), envelope.encode(manifest));
  }

  private static void assertDeletionsAreRefused(HttpEndpoint gateway, Position lost)
      throws Exception {
    Map<String, Object> deletion =
        new HashMap<>(
            Map.of("table", "seat", "partitionKey", "a", "throughPosition", lost.value()));
    gateway
        .postJson("/v1/delete-range", deletion)
        .assertError(400, "invalid_request", "not_applied");
    deletion.put("idempotencyKey", "cleanup");
    assertThat(
            gateway
                .postJson("/v1/delete-range", deletion)
                .parseJson(504)
                .get("forgotten")
                .asBoolean())
        .isTrue();
  }

  private static Position putRecord(SealstoreClient client, Key key) {
    return client
        .getAsyncClient()
        .commitConditionally(
            TransactionOptions.DEFAULT, List.of(), writes -> writes.put(key, new byte[1]))
        .join()
        .position();
  }

  private ProcessCluster createCluster(String name) throws Exception {
    return new ProcessCluster(directory.resolve(name), LocalTopology.createDefault(0));
  }

  private static void startWithOptions(ProcessCluster cluster, String... options) throws Exception {
    runCommand(Stream.concat(Stream.of(cluster.getStartArguments()), Stream.of(options)).toArray())
        .assertSuccess();
  }

  private static CommandResult runStandby(ProcessCluster cluster, Object... arguments)
      throws Exception {
    return runCommand(
        Stream.of(
                Stream.<Object>of("standby"),
                Stream.of(arguments),
                Stream.<Object>of("--config=" + cluster.getClusterFile()))
            .flatMap(stream -> stream)
            .toArray());
  }
}
