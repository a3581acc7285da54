package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.tools.local.LocalTopology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator changes the table of an existing node in the cluster file. */
class ChangedNodeSettingsTest {
  @TempDir Path directory;

  @Test
  void refusesReloadOfSettingsThatOnlyStartReads() throws Exception {
    try (var cluster = ProcessCluster.startCluster(directory, /* tolerance= */ 0)) {
      String content = Files.readString(cluster.getClusterFile());
      String httpAddress = String.valueOf(cluster.getNode("gateway-1").httpAddress());
      Map<String, String> changedContentsByKey =
          Map.of(
              "data_directory",
              content.replace(cluster.getNode("storage-1").dataDirectory(), "other"),
              "http_address",
              content.replace(httpAddress, "127.0.0.1:1"),
              "http_listen_address",
              content.replaceFirst(httpAddress + ".", "$0\nhttp_listen_address = '127.0.0.1:1'"));

      for (var change : changedContentsByKey.entrySet()) {
        Files.writeString(cluster.getClusterFile(), change.getValue());
        CommandResult reload = cluster.runSubcommand("reload");
        reload.assertFailure(change.getKey() + "=");
        reload.assertFailure("of a running node cannot change");
      }
    }
  }

  @Test
  void namesRemedyForMemberWithoutItsRole() throws Exception {
    try (var cluster = new ProcessCluster(directory, new LocalTopology(1, 0, 1, 1, 1, 1, 1))) {
      cluster.startNodes();
      cluster.runSubcommand("put", "seat", "1", "--value=sold").assertSuccess();
      String content = Files.readString(cluster.getClusterFile());

      Files.writeString(
          cluster.getClusterFile(), content.replaceFirst("(roles = \\[.)storage", "$1gateway"));
      cluster.killAndLaunchNodes();
      String remedy = "Give nodes=[storage-1] role=storage again";
      cluster.waitUntilStatus(status -> status.get("problems").toString().contains(remedy));

      Files.writeString(cluster.getClusterFile(), content);
      cluster.killAndLaunchNodes();
      cluster.runSubcommand("status", "--wait").assertSuccess();
      assertThat(cluster.runSubcommand("get", "seat", "1", "--json").parseJson().toString())
          .contains("sold");
    }
  }
}
