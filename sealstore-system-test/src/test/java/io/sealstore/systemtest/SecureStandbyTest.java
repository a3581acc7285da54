package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.local.LocalTopology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Grants, erasure and the rotation of the authority in a pair of clusters with TLS. */
class SecureStandbyTest {
  private static final String STALE_READ =
      "{'keys':[{'table':'payment','partitionKey':'p'}],'options':{'stale':true}}";

  @TempDir private Path directory;
  private SecureCluster east;
  private SecureCluster west;

  @BeforeEach
  void startClusters() throws Exception {
    east = createCluster("east");
    west = createCluster("west");
    startWithOptions(east, "--tls");
    startWithOptions(west, "--for-standby", "--authority-of=" + getFile(east));
  }

  @AfterEach
  void stopClusters() throws Exception {
    try (var _ = east) {
      west.close();
    }
  }

  @Test
  void standbyAppliesGrantsOfPrimaryAndLostRevocationIsReported() throws Exception {
    west.issueIdentity("reports", "read-only");
    east.runCommand("access grant reports --table=event --access=read-only").assertSuccess();
    east.runCommand("put payment p --value=card").assertSuccess();
    assertThat(west.getPath("admin", "gateway-1", "/metrics"))
        .containsPattern("sealstore_settings_version\\S* -1");

    west.runCommand("standby start --primary=" + getFile(east)).assertSuccess();

    waitForStaleRead("reports", "permission_denied");
    west.cluster().killNode("gateway-1");
    assertThat(east.runCommand("access quota batch --rate=1 --json").assertUnconfirmed())
        .contains("standby/gateway-1");
    west.cluster().killNodes();
    east.runCommand("credentials retire-authorities").assertFailure("could cut it off");
    east.runCommand("access revoke leaked").assertUnconfirmed();
    east.runCommand("feed create audit").assertSuccess();
    east.cluster().killNodes();
    west.cluster().startNodes();
    waitForStaleRead("read-only", "card");
    waitForStaleRead("reports", "permission_denied");

    west.runCommand("standby promote --force --confirm-primary-stopped").assertSuccess();
    east.cluster().startNodes();

    String export =
        "standby export-lost --primary="
            + getFile(west)
            + " --to="
            + directory.resolve("lost.jsonl");
    assertThat(east.runCommand(export).assertSuccess())
        .contains("only at the former primary: revoked leaked")
        .contains("only at the former primary: feed audit")
        .doesNotContain("grant reports");
  }

  @Test
  void rotationKeepsStandbyAndErasureAwaitsIt() throws Exception {
    west.runCommand("standby start --primary=" + getFile(east)).assertSuccess();
    west.runCommand("credentials add-authority --authority-of=" + getFile(east))
        .assertFailure("no new authority");

    east.runCommand("credentials add-authority").assertSuccess();
    east.runCommand("credentials renew").assertFailure("peer/gateway-1", "--authority-of");
    west.runCommand("credentials add-authority --authority-of=" + getFile(east)).assertSuccess();
    east.runCommand("credentials renew").assertSuccess();
    east.runCommand("credentials retire-authorities").assertFailure("peer/storage-1");
    assertRetirementFindsStandbyWithoutAdmin();
    west.runCommand("credentials renew").assertSuccess();
    east.runCommand("credentials retire-authorities").assertSuccess();
    west.runCommand("credentials retire-authorities").assertSuccess();

    String value = "a-value-that-must-be-erased";
    east.runCommand("put payment p --value=" + value).assertSuccess();
    waitForStaleRead("read-only", value);
    east.runCommand("delete payment p").assertSuccess();
    west.cluster().killNode("reader-1");
    CommandResult erasure = east.runCommand("checkpoint --erase --json");
    assertThat(erasure.exitCode()).isEqualTo(3);
    assertThat(erasure.output()).contains("standby/storage-1");

    west.cluster().startNodes();
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () ->
            Optional.of(runCommand("checkpoint", "--erase", "--config=" + getFile(east)))
                .filter(result -> result.exitCode() != 0)
                .map(CommandResult::toString));
    String dataDirectory = west.cluster().getDataDirectory("storage-1").toString();
    assertThat(
            CommandResult.runProcess(new ProcessBuilder("grep", "-rlaF", value, dataDirectory))
                .output())
        .isEmpty();
  }

  @Test
  void rotationAndErasureAwaitPreviousStandby() throws Exception {
    west.runCommand("standby start --primary=" + getFile(east)).assertSuccess();
    SecureCluster north = createCluster("north");
    try (north) {
      startWithOptions(north, "--for-standby", "--authority-of=" + getFile(east));
      // West answers, but cannot store its release.
      west.cluster().killNode("storage-1");
      north.runCommand("standby start --primary=" + getFile(east)).assertUnconfirmed();

      assertThat(east.runCommand("checkpoint --erase --json").assertUnconfirmed())
          .contains("previous-standby/storage-1");

      east.runCommand("credentials add-authority").assertSuccess();
      north.runCommand("credentials add-authority --authority-of=" + getFile(east)).assertSuccess();
      east.runCommand("credentials renew").assertFailure("previous-standby/reader-1");
      west.cluster().killNodes();
      east.runCommand("credentials renew").assertSuccess();
      north.runCommand("credentials renew").assertSuccess();
      east.runCommand("credentials retire-authorities").assertFailure("previous standby answers");
    }
  }

  private void assertRetirementFindsStandbyWithoutAdmin() throws Exception {
    Path credentials = getFile(east).resolveSibling("credentials");
    Files.move(credentials.resolve("admin.pem"), directory.resolve("admin.pem"));
    east.runCommand("credentials retire-authorities").assertFailure("peer/storage-1");
    Files.move(credentials.resolve("read-only.pem"), directory.resolve("read-only.pem"));
    east.runCommand("credentials retire-authorities").assertFailure("issue monitor");
    east.runCommand("credentials issue monitor --access=monitor").assertSuccess();
    east.runCommand("credentials retire-authorities").assertFailure("peer/storage-1");
    for (String name : new String[] {"admin.pem", "read-only.pem"}) {
      Files.move(directory.resolve(name), credentials.resolve(name));
    }
  }

  private void waitForStaleRead(String name, String expectedText) throws Exception {
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () -> {
          try {
            return Optional.of(west.postJson(name, "/v1/read", STALE_READ))
                .filter(response -> !response.contains(expectedText));
          } catch (Exception e) {
            throw new IOException(e);
          }
        });
  }

  private SecureCluster createCluster(String name) throws Exception {
    Path clusterDirectory = directory.resolve(name);
    return new SecureCluster(
        clusterDirectory, new ProcessCluster(clusterDirectory, LocalTopology.createDefault(0)));
  }

  private static Path getFile(SecureCluster secure) {
    return secure.cluster().getClusterFile();
  }

  private static void startWithOptions(SecureCluster secure, String... options) throws Exception {
    runCommand(
            Stream.concat(Stream.of(secure.cluster().getStartArguments()), Stream.of(options))
                .toArray())
        .assertSuccess();
  }
}
