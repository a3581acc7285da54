package io.sealstore.tools.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpRoundTest {
  private final ServerSocketChannel realPort =
      ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));

  WarmUpRoundTest() throws IOException {}

  @AfterEach
  void verifyThatNothingRemains() throws IOException, InterruptedException {
    try (realPort) {
      realPort.configureBlocking(false);
      assertThat(realPort.accept()).isNull();
    }
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().matches("(warm-up|disk)-.*")) {
        thread.join(30_000);
        assertThat(thread.isAlive()).as(thread.getName()).isFalse();
      }
    }
  }

  @Test
  void commitsAndTrimsWithoutFilesOrPortOfRealNode(@TempDir Path directory) throws Exception {
    assertThat(createRound(directory, () -> true).runRound()).isPositive();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void endsWhenNoLongerAllowed(@TempDir Path directory) throws IOException {
    var pollCount = new AtomicInteger();
    WarmUpRound round = createRound(directory, () -> pollCount.incrementAndGet() < 4);

    assertThatExceptionOfType(CancellationException.class).isThrownBy(round::runRound);
  }

  private WarmUpRound createRound(Path directory, BooleanSupplier isAllowed) throws IOException {
    var address =
        new Address("127.0.0.1", ((InetSocketAddress) realPort.getLocalAddress()).getPort());
    var node =
        new NodeConfig(
            "gateway-1", address, List.of(Role.values()), directory.toString(), null, null, null);
    var model = new ClusterConfig("real", 0, 1, 1, directory.toString(), 2000, List.of(node));
    return new WarmUpRound(model, node, List.of(new WarmUpRound.Phase(2, 64, 2000)), isAllowed);
  }
}
