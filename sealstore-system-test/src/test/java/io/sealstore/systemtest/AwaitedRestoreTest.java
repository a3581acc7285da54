package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.SealstoreException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.backup.BackupReplay;
import io.sealstore.tools.backup.BackupSeries;
import io.sealstore.tools.backup.Restore;
import io.sealstore.tools.backup.RestorePoint;
import io.sealstore.tools.bulk.BulkRecord;
import io.sealstore.tools.bulk.BulkWriter;
import io.sealstore.tools.bulk.Progress;
import io.sealstore.tools.local.LocalTopology;
import io.sealstore.tools.security.SettingsAdmin;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.ClusterSettings;
import io.sealstore.transport.security.IdentityRule;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The documented procedure: a cluster that is created with {@code --for-restore} (rule 12). */
class AwaitedRestoreTest {
  private static final TransactionOptions PAYMENT_OPTIONS =
      TransactionOptions.DEFAULT.withIdempotencyKey("payment");

  @TempDir Path directory;
  @AutoClose private ProcessCluster source;
  @AutoClose private ProcessCluster target;

  @BeforeEach
  void startClusters() throws Exception {
    source = ProcessCluster.startCluster(directory.resolve("source"), 0);
    target = new ProcessCluster(directory.resolve("target"), LocalTopology.createDefault(0));
    assertThat(startForRestore(target).assertSuccess()).contains("awaits a restore");
  }

  @Test
  void answersNoRepeatBeforeRestore() throws Exception {
    try (var client = source.connectClient()) {
      var _ = payOrder(client, PAYMENT_OPTIONS);
    }
    source.runSubcommand("backup", "--to", directory.resolve("backup")).assertSuccess();
    source.runSubcommand("bootstrap", "--for-restore").assertFailure("awaits no restore");
    startForRestore(source).assertFailure("awaits no restore");
    target.killNodes();
    target.startNodes();
    target.runSubcommand("bootstrap", "--for-restore").assertSuccess();

    try (var client = target.connectClient()) {
      assertThatThrownBy(() -> payOrder(client, PAYMENT_OPTIONS.withTimeout(Duration.ofSeconds(2))))
          .isInstanceOf(SealstoreException.class);
    }
    target.runSubcommand("get", "order", "1").assertFailure("incomplete restore");
    target.runSubcommand("put", "order", "1", "--value=paid").assertFailure("incomplete restore");
    assertThat(target.fetchStatus().get("problems").toString()).contains("for a restore");

    target.runSubcommand("restore", "--from", directory.resolve("backup")).assertSuccess();
    try (var client = target.connectClient()) {
      assertThat(payOrder(client, PAYMENT_OPTIONS).isDuplicate()).isTrue();
    }
    target.waitUntilStatus(status -> status.get("available").asBoolean());
  }

  @Test
  void keepsRestrictionsOfAccessThatFollowRestorePoint() throws Exception {
    Path backup = directory.resolve("backup");
    IdentityRule reader = IdentityRule.UNLIMITED.addGrant("seat", Access.READ_ONLY);
    IdentityRule writer = reader.addGrant("seat", Access.READ_WRITE);
    var earlierRules = Map.of("narrowed", writer, "widened", reader);
    long position = putSettings(new ClusterSettings(earlierRules, Map.of("seat", 1L), Set.of()));
    var laterRules = Map.of("leaked", reader.revokeAccess(), "narrowed", reader, "widened", writer);
    var _ = putSettings(new ClusterSettings(laterRules, Map.of(), Set.of()));
    source.runSubcommand("backup", "--to", backup).assertSuccess();

    target.runSubcommand("restore", "--from", backup, "--position", position).assertSuccess();

    var expectedRules =
        Map.of("leaked", reader.revokeAccess(), "narrowed", reader, "widened", reader);
    try (var admin = new SettingsAdmin(ClientConfig.load(target.getClusterFile()))) {
      assertThat(admin.fetchSettings())
          .isEqualTo(new ClusterSettings(expectedRules, Map.of("seat", 1L), Set.of()));
    }
  }

  @Test
  void ignoresQuotasAndDropsThatGatewayHasStoredForLostLog() throws Exception {
    Path backup = directory.resolve("backup");
    source.runSubcommand("put", "seat", "1", "--value=sold").assertSuccess();
    source.runSubcommand("backup", "--to", backup).assertSuccess();
    var _ = putSettings(new ClusterSettings(Map.of(), Map.of("*", 1L), Set.of("seat")));
    Path gatewayDirectory = source.getDataDirectory("gateway-1");
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () ->
            Optional.of(gatewayDirectory.resolve("access"))
                .filter(Files::notExists)
                .map(file -> "file=" + file));
    source.killNodes();
    Path lostDirectory = Files.move(directory.resolve("source/data"), directory.resolve("lost"));
    Files.createDirectory(gatewayDirectory.getParent());
    Files.move(lostDirectory.resolve("gateway-1"), gatewayDirectory);
    source.launchNodes();
    source.runSubcommand("bootstrap", "--for-restore").assertSuccess();

    source.runSubcommand("restore", "--from", backup).assertSuccess();

    assertThat(source.runSubcommand("get", "seat", "1").assertSuccess()).startsWith("sold");
  }

  private long putSettings(ClusterSettings settings) {
    try (var client = source.connectClient()) {
      return client
          .commitConditionally(
              Map.of(), writes -> writes.put(ClusterSettings.KEY, settings.encodeValue()))
          .position()
          .value();
    }
  }

  @Test
  void suspendedRestoreKeepsCommitsThatFollowItsRepeat() throws Exception {
    Path backup = directory.resolve("backup");
    source.runSubcommand("put", "seat", "1", "--value=free").assertSuccess();
    source.runSubcommand("backup", "--to", backup).assertSuccess();
    var isFirstPass = new AtomicBoolean(true);
    var progress =
        new Progress() {
          @Override
          public boolean isDue() {
            return true;
          }

          @Override
          public void printLine(String text) {
            if (text.startsWith("Replaying") && isFirstPass.getAndSet(false)) {
              assertThatCode(
                      () -> {
                        target.runSubcommand("restore", "--from", backup).assertSuccess();
                        target.runSubcommand("put", "seat", "1", "--value=sold").assertSuccess();
                      })
                  .doesNotThrowAnyException();
            }
          }
        };
    var restore = new Restore(ClientConfig.load(target.getClusterFile()), progress);
    var point = RestorePoint.findLatest(new BackupSeries(backup).readGenerations());

    assertThatThrownBy(() -> restore.runRestore(point, new BackupReplay.Settings(1)))
        .hasMessageContaining("nothing was restored");

    assertThat(target.runSubcommand("get", "seat", "1").assertSuccess()).startsWith("sold");
  }

  @Test
  void restoresAndExportsNothingOfClusterThatAwaitsRestore() throws Exception {
    Path backup = directory.resolve("backup");
    target.runSubcommand("backup", "--to", backup).assertSuccess();

    target
        .runSubcommand(
            "export", "seat", "--from-log", "--allow-empty", "--to", directory.resolve("export"))
        .assertFailure("incomplete restore");
    target.runSubcommand("restore", "--from", backup).assertFailure("incomplete restore");

    assertThat(target.fetchStatus().get("problems").toString()).contains("for a restore");
  }

  @Test
  void importFailsIfClusterIsCreatedAnewBetweenItsBatches() throws Exception {
    var record = new BulkRecord(Key.of("seat", "1"), new byte[1]);
    try (var writer = new BulkWriter(ClientConfig.load(source.getClusterFile()), (_, _) -> {})) {
      writer.addRecord(record);
      writer.finishWrites();
      source.killNodes();
      Files.move(directory.resolve("source/data"), directory.resolve("lost"));
      source.launchNodes();
      source.runSubcommand("bootstrap").assertSuccess();

      writer.addRecord(record);

      assertThatThrownBy(writer::finishWrites).hasMessageContaining("lose the earlier batches");
    }
  }

  @Test
  void dropFailsIfClusterIsCreatedAnewAfterItsStart() throws Exception {
    source.runSubcommand("put", "seat", "1", "--value=sold").assertSuccess();
    // The drop waits for this node's confirmation before it deletes anything.
    ClusterConfig config = ClusterConfig.load(source.getClusterFile());
    List<NodeConfig> nodes = new ArrayList<>(config.nodes());
    var address = new Address("127.0.0.1", PortRanges.reserveRange());
    nodes.add(new NodeConfig("down", address, List.of(Role.GATEWAY), "down", null, null, null));
    Path dropFile = directory.resolve("drop.toml");
    config.withNodes(nodes).save(dropFile);
    Process drop =
        CommandResult.createCommand("table", "drop", "seat", "--config", dropFile).start();
    try (var admin = new SettingsAdmin(ClientConfig.load(source.getClusterFile()))) {
      while (admin.fetchSettings().droppedTables().isEmpty()) {
        assertThat(drop.isAlive()).isTrue();
      }
      CommandResult.sendSignal(drop, "STOP");
      source.killNodes();
      Files.move(directory.resolve("source/data"), directory.resolve("lost"));
      source.launchNodes();
      source.runSubcommand("bootstrap").assertSuccess();
      source.runSubcommand("put", "seat", "1", "--value=sold").assertSuccess();

      CommandResult.sendSignal(drop, "CONT");

      assertThat(drop.waitFor(ProcessCluster.TIMEOUT)).isTrue();
      assertThat(drop.exitValue()).isEqualTo(3);
    } finally {
      drop.destroyForcibly();
    }
  }

  private static CommandResult startForRestore(ProcessCluster cluster) throws Exception {
    return runCommand(
        Stream.concat(Stream.of(cluster.getStartArguments()), Stream.of("--for-restore"))
            .toArray());
  }

  private static TransactionResult<Boolean> payOrder(
      SealstoreClient client, TransactionOptions options) {
    return client.runTransaction(
        options,
        transaction -> {
          transaction.put(Key.of("order", "1"), new byte[1]);
          return true;
        });
  }
}
