package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.tools.local.LocalCluster;
import io.sealstore.tools.local.LocalTopology;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every node of the cluster file answers with the preamble of a version that is out of reach. */
class UnsupportedVersionTest {
  /** A call that retried until its timeout would fail with another reason. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final List<ServerSocket> listeners = new ArrayList<>();

  @TempDir Path directory;

  @AfterEach
  void closeListeners() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"3, old", "100, new"})
  void failsWithBothVersions(int version, String direction) throws Exception {
    var cluster = new ProcessCluster(directory, LocalTopology.createDefault(0));
    var topology = LocalTopology.createDefault(0).withBasePort(cluster.getBasePort());
    ClusterConfig config =
        new LocalCluster(directory).prepareConfig(topology, /* isTlsRequired= */ false);
    for (NodeConfig node : config.nodes()) {
      var listener =
          new ServerSocket(node.address().port(), 0, InetAddress.getByName(node.address().host()));
      listeners.add(listener);
      Thread.startVirtualThread(() -> sendPreambles(listener, version));
    }
    String expectedMessage =
        "the other end is too %s: it supports version=%s, and this end supports version=%s"
            .formatted(direction, version, VersionRange.SUPPORTED);

    try (var client = cluster.connectClient()) {
      assertThatExceptionOfType(NotAppliedException.class)
          .isThrownBy(() ->
              client.runTransaction(
                  TransactionOptions.DEFAULT.withTimeout(TIMEOUT),
                  transaction -> transaction.get(Key.of("seat", "1"))))
          .matches(failure -> failure.getReason() == NotAppliedException.Reason.UNSUPPORTED_VERSION)
          .withMessageContaining(expectedMessage);
    }
    cluster.runSubcommand("put", "seat", "1", "--value=sold").assertFailure(expectedMessage);
    cluster.runSubcommand("status", "--wait").assertFailure(expectedMessage);
    cluster
        .runSubcommand("backup", "--to", directory.resolve("backup"))
        .assertFailure(expectedMessage);
  }

  /** The preamble of version 3 has no lowest version. */
  private static void sendPreambles(ServerSocket listener, int version) {
    var preamble = Unpooled.buffer().writeBytes("SEAL".getBytes(UTF_8)).writeIntLE(version);
    if (version >= VersionRange.FIRST_VERSION) {
      preamble.writeIntLE(version);
    }
    preamble.writeShortLE(7).writeShortLE(4).writeBytes("clusternode".getBytes(UTF_8));
    while (!listener.isClosed()) {
      try (Socket socket = listener.accept()) {
        socket.getOutputStream().write(ByteBufUtil.getBytes(preamble));
        socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      } catch (IOException _) {
        // The other end resets the connection.
      }
    }
  }
}
