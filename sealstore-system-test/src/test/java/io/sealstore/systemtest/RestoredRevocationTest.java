package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.tools.backup.BackupDirectory;
import io.sealstore.transport.security.ClusterSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Revocations that follow the point of a restore. */
@Timeout(300)
class RestoredRevocationTest {
  private static Path backup;
  private static long firstPosition;

  /** One revocation each is in the second log file, in the third, and after the backup. */
  @BeforeAll
  static void createBackup(@TempDir Path directory) throws Exception {
    backup = directory.resolve("backup");
    try (var source = SecureCluster.startCluster(directory.resolve("source"))) {
      for (String name : new String[] {"early", "late", "last"}) {
        source.runCommand("backup --no-verify --to=" + backup).assertSuccess();
        if (firstPosition == 0) {
          firstPosition = new BackupDirectory(backup).readManifest().getLastPosition();
        }
        source.issueIdentity(name, "read-write");
        source.runCommand("access revoke " + name).assertSuccess();
      }
    }
  }

  @Test
  void refusesRestoreWhoseLaterRevocationsAreDamaged(@TempDir Path directory) throws Exception {
    Path series = directory.resolve("series");
    Path logFile = copyBackup(series.resolve("generation-000000001")).resolve("log-000002");
    String command = "restore --position=" + firstPosition + " --from=" + series;
    try (var target = SecureCluster.startCluster(directory.resolve("target"))) {
      Path marker = Files.createFile(series.resolve("newest-generation-000000002"));
      target.runCommand(command).assertFailure("may hide later revocations");
      Files.delete(marker);
      Files.write(logFile, new byte[Math.toIntExact(Files.size(logFile))]);
      target.runCommand(command).assertFailure("may hide later revocations");

      target.runCommand(command + " --ignore-later-damage").assertSuccess();

      assertThat(isRevoked(target, "early")).isTrue();
      assertThat(isRevoked(target, "late")).isFalse();
    }
  }

  @Test
  @ExpectedToFail(
      value = "revocation-after-backup-lost",
      withExceptions = AssertionFailedError.class)
  void keepsRevocationThatFollowsEndOfBackup(@TempDir Path directory) throws Exception {
    try (var target = SecureCluster.startCluster(directory.resolve("target"))) {
      target.runCommand("restore --from=" + backup).assertSuccess();

      assertThat(isRevoked(target, "last")).isTrue();
    }
  }

  private static boolean isRevoked(SecureCluster cluster, String name) {
    try (var client = cluster.connectClient("admin")) {
      return client
          .runReadOnly(transaction -> transaction.get(ClusterSettings.KEY))
          .value()
          .map(value -> ClusterSettings.parseValue(value).getRule(name).isRevoked())
          .orElse(false);
    }
  }

  private static Path copyBackup(Path destination) throws Exception {
    Files.createDirectories(destination);
    for (String name : backup.toFile().list()) {
      Files.copy(backup.resolve(name), destination.resolve(name));
    }
    return destination;
  }
}
