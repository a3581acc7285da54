package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.SealstoreClient;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.local.Directories;
import io.sealstore.tools.local.LocalTopology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Fills a small file system with records. It is skipped without the right to mount one. */
class FullDiskTest {
  private static final int VALUE_BYTES = 256 << 10;
  private static final int MAX_REFUSAL_COUNT = 60;

  @TempDir Path directory;

  @Test
  void deletesRecordsAndResumesDespiteRestartOfAllNodes() throws Exception {
    var mount =
        new ProcessBuilder("mount", "-t", "tmpfs", "-o", "size=640m", "none", "" + directory);
    assumeTrue(runProcess(mount).exitCode() == 0, "mounting a tmpfs needs CAP_SYS_ADMIN");
    try (var cluster = new ProcessCluster(directory, LocalTopology.createDefault(0))) {
      cluster.startNodes();
      int recordCount = 0;
      try (var client = cluster.connectClient()) {
        // The data itself fills the disk once the refusals outlast a checkpoint.
        for (int refusalCount = 0; refusalCount < MAX_REFUSAL_COUNT; refusalCount++) {
          while (tryCommit(client, recordCount, createValue(recordCount))) {
            recordCount++;
            refusalCount = 0;
          }
          Thread.sleep(100);
        }
        commitWhenAccepted(client, 0, null);
      }
      assertThat(recordCount).isGreaterThan(400);
      cluster.killAndLaunchNodes();
      // The command that starts the nodes does not wait for space that only deletes can free.
      cluster.startNodes();

      try (var client = cluster.connectClient()) {
        for (int index = 0; index < recordCount / 2; index++) {
          commitWhenAccepted(client, index, null);
        }
        commitWhenAccepted(client, 0, createValue(0));
        for (int index = 1; index < recordCount; index++) {
          Key key = createKey(index);
          assertThat(client.runReadOnly(view -> view.get(key)).value().orElse(null))
              .isEqualTo(index < recordCount / 2 ? null : createValue(index));
        }
      }
    } finally {
      runProcess(new ProcessBuilder("umount", "--lazy", "" + directory)).assertSuccess();
    }
  }

  /** A start and a checkpoint both create files. */
  @Test
  void servesReadsAfterRestartWithoutFreeInodes() throws Exception {
    Path dataDirectory = Files.createDirectories(directory.resolve("data/storage-1"));
    String options = "size=640m,nr_inodes=256";
    var mount =
        new ProcessBuilder("mount", "-t", "tmpfs", "-o", options, "none", "" + dataDirectory);
    try (var cluster = new ProcessCluster(directory, LocalTopology.createDefault(0))) {
      assumeTrue(runProcess(mount).exitCode() == 0, "mounting a tmpfs needs CAP_SYS_ADMIN");
      try {
        cluster.startNodes();
        assertThat(cluster.getDataDirectory("storage-1")).isEqualTo(dataDirectory);
        cluster.runSubcommand("put", "seat", "1", "--value=sold").assertSuccess();
        Path otherDirectory = Files.createDirectory(dataDirectory.resolve("other"));
        assertThatThrownBy(
                () -> {
                  for (int index = 0; ; index++) {
                    Files.createFile(otherDirectory.resolve("file-" + index));
                  }
                })
            .hasMessageContaining("No space left on device");

        cluster.killAndLaunchNodes();
        cluster.startNodes();

        assertThat(cluster.runSubcommand("get", "seat", "1").assertSuccess()).contains("sold");
        Directories.deleteRecursively(otherDirectory);
        try (var client = cluster.connectClient()) {
          commitWhenAccepted(client, 0, createValue(0));
        }
        cluster.runSubcommand("checkpoint").assertSuccess();
      } finally {
        runProcess(new ProcessBuilder("umount", "--lazy", "" + dataDirectory)).assertSuccess();
      }
    }
  }

  private static void commitWhenAccepted(SealstoreClient client, int index, byte[] value)
      throws Exception {
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () ->
            tryCommit(client, index, value)
                ? Optional.empty()
                : Optional.of("index=" + index + " is refused as DISK_FULL"));
  }

  /** Puts {@code value}, or deletes the record if it is null. */
  private static boolean tryCommit(SealstoreClient client, int index, byte[] value) {
    return tryCommit(client, index, value, System.nanoTime() + ProcessCluster.TIMEOUT.toNanos());
  }

  /** Repeats a commit that the slowdown before DISK_FULL sheds, until {@code deadlineNanos}. */
  private static boolean tryCommit(
      SealstoreClient client, int index, byte[] value, long deadlineNanos) {
    try {
      client.runTransaction(transaction -> {
        if (value == null) {
          transaction.delete(createKey(index));
        } else {
          transaction.put(createKey(index), value);
        }
        return true;
      });
      return true;
    } catch (NotAppliedException e) {
      if (e.getReason() == NotAppliedException.Reason.OVERLOADED
          && System.nanoTime() - deadlineNanos < 0) {
        assertThat(e).hasMessageContaining("the disks are nearly full");
        return tryCommit(client, index, value, deadlineNanos);
      }
      assertThat(e.getReason()).isEqualTo(NotAppliedException.Reason.DISK_FULL);
      return false;
    }
  }

  private static Key createKey(int index) {
    return Key.of("records", "record-" + index);
  }

  private static byte[] createValue(int index) {
    byte[] value = new byte[VALUE_BYTES];
    new Random(index).nextBytes(value);
    return value;
  }
}
