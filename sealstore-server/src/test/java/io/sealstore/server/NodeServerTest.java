package io.sealstore.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Member;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 30, unit = SECONDS)
class NodeServerTest {
  @TempDir Path directory;

  @Test
  void restartsAfterFailuresUntilTheDiskIsIncompatible() throws Exception {
    List<Member> startedMembers = new ArrayList<>();
    List<Member> stoppedMembers = new ArrayList<>();
    NodeServer server =
        createServer((context, disk) -> {
          Member self = context.environment().getSelf();
          startedMembers.add(self);
          context.environment().addShutdownHandler(() -> stoppedMembers.add(self));
          switch (startedMembers.size()) {
            case 1 -> throw new IllegalStateException("injected handler failure");
            case 2 -> submitFailingTask(disk);
            default -> throw new IncompatibleDiskException("injected incompatibility");
          }
        });

    assertThatThrownBy(server::serveUntilStopped).isInstanceOf(IncompatibleDiskException.class);

    assertThat(startedMembers).hasSize(3).doesNotHaveDuplicates().isEqualTo(stoppedMembers);
  }

  /** A directory in place of the lock file fails each open, as a broken file system does. */
  @Test
  void keepsRestartingWhileDataDirectoryCannotBeOpened() throws Exception {
    Path lockFile = directory.resolve("data").resolve("lock");
    var startCount = new AtomicInteger();
    NodeServer server =
        createServer((_, disk) -> {
          if (startCount.incrementAndGet() > 1) {
            throw new IncompatibleDiskException("injected incompatibility");
          }
          disk.submit(
              Disk.Queue.LOG,
              _ -> {
                Files.delete(lockFile);
                Files.createDirectory(lockFile);
                CompletableFuture.delayedExecutor(1, SECONDS)
                    .execute(() -> replaceByFile(lockFile));
                throw new IOException("injected fsync failure");
              },
              _ -> {});
        });

    assertThatThrownBy(server::serveUntilStopped).isInstanceOf(IncompatibleDiskException.class);
  }

  @Test
  void exitsIfNativeLibraryCannotBeLoaded() throws Exception {
    NodeServer server =
        createServer((_, _) -> {
          throw new UnsatisfiedLinkError("injected");
        });

    assertThatThrownBy(server::serveUntilStopped)
        .isInstanceOf(IOException.class)
        .hasMessageContaining("native library");
  }

  private static void replaceByFile(Path path) {
    try {
      Files.delete(path);
      Files.createFile(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void stopsAlthoughDiskTaskHangs() throws Exception {
    var started = new CompletableFuture<Boolean>();
    var released = new CompletableFuture<Boolean>();
    NodeServer server =
        createServer((_, disk) ->
            disk.submit(Disk.Queue.LOG, _ -> started.complete(true) && released.join(), _ -> {}));
    var _ = started.thenRun(server::requestStop);
    // Ends the task, so that the test fails instead of hanging.
    var _ = released.completeOnTimeout(false, 25, SECONDS);

    server.serveUntilStopped();

    assertThat(released.complete(true)).as("the task still runs").isTrue();
  }

  private static void submitFailingTask(Disk disk) {
    disk.submit(
        Disk.Queue.LOG,
        _ -> {
          throw new IOException("injected fsync failure");
        },
        _ -> {});
  }

  private NodeServer createServer(BiConsumer<NodeContext, Disk> roleStarter) throws IOException {
    Address address;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", socket.getLocalPort());
    }
    var node = new NodeConfig("node", address, List.of(Role.values()), "data", null, null, null);
    Path clusterFile = directory.resolve("cluster.toml");
    new ClusterConfig("cluster", 0, 1, 1, null, List.of(node)).save(clusterFile);
    return new NodeServer(clusterFile, "node", /* isInsecureAllowed= */ false, roleStarter);
  }
}
