package io.sealstore.transport;

import static io.sealstore.transport.HostFixture.ANY_PORT;
import static io.sealstore.transport.HostFixture.CLUSTER_ID;
import static io.sealstore.transport.HostFixture.SERVER_ID;
import static io.sealstore.transport.HostFixture.TIMEOUT_SECONDS;
import static io.sealstore.transport.HostFixture.createWrite;
import static io.sealstore.transport.HostFixture.takeNext;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.transport.HostFixture.RecordingHost;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server whose clients, after the first, are spread over two threads. */
class IoThreadsTest {
  private static final int CLIENT_COUNT = 120;

  private final HostFixture fixture = new HostFixture();
  private final RecordingHost server = fixture.createEchoServer();
  private final List<RecordingHost> clients = new ArrayList<>();

  /** The server's loop can be blocked, so the clients have their own. */
  private final HostFixture clientFixture = new HostFixture();

  @BeforeEach
  void connectClients() throws Exception {
    fixture.offloadClientSockets(server.host, /* minConnectionCount= */ 2);
    InetSocketAddress address = server.host.listen(ANY_PORT);
    for (int index = 0; index < CLIENT_COUNT; index++) {
      RecordingHost client =
          clientFixture.createHost(NetworkHost.CLIENT_NODE_ID, CLUSTER_ID, address);
      client.sendToServer(createWrite(0, 0));
      takeNext(client.writes);
      clients.add(client);
    }
  }

  @AfterEach
  void closeHosts() {
    clientFixture.close();
    fixture.close();
  }

  @Test
  void keepsOrderOfEachConnection() throws Exception {
    for (int offset = 1; offset <= 100; offset++) {
      for (RecordingHost client : clients) {
        client.sendToServer(createWrite(offset, offset * offset));
      }
    }

    assertEchoes(100, offset -> offset * offset);
  }

  /** Together the clients send more than the threads may pass on. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void resumesAfterTheHostWasBlocked(int blockedSeconds) throws Exception {
    var isHostReleased = new CompletableFuture<Boolean>();
    server.host.execute(isHostReleased::join);
    int entryBytes = 3 * IoThread.MAX_UNDELIVERED_BYTES / CLIENT_COUNT;

    clients.forEach(client -> client.sendToServer(createWrite(1, entryBytes)));
    isHostReleased.completeOnTimeout(true, blockedSeconds, SECONDS);

    assertEchoes(1, offset -> entryBytes);
  }

  /** Termination waits for the same queue, so it would hang if the exception had stopped that. */
  @Test
  void terminatesHostIfTaskOfThreadThrows() {
    var failure = new OutOfMemoryError("direct memory");
    server.host.execute(() ->
        requireNonNull(
                server.host.ioThreads.selectThread(/* isClientConnection= */ true, CLIENT_COUNT))
            .ioExecutor
            .execute(() -> {
              throw failure;
            }));

    assertThatThrownBy(() -> server.host.getTermination().get(TIMEOUT_SECONDS, SECONDS))
        .hasCause(failure);
  }

  @Test
  void reportsTheDelayOfABlockedThread() throws Exception {
    var isThreadReleased = new CompletableFuture<Boolean>();
    fixture.blockIoThreads(isThreadReleased);
    try {
      measureSocketDelayNanos();
      MILLISECONDS.sleep(50);

      assertThat(measureSocketDelayNanos()).isGreaterThanOrEqualTo(2 * MILLISECONDS.toNanos(50));
    } finally {
      isThreadReleased.complete(true);
    }
  }

  @Test
  void reportsDisconnectsInBothDirections() throws Exception {
    RecordingHost last = clients.remove(CLIENT_COUNT - 1);
    last.host.execute(() -> last.host.getPeer(SERVER_ID).disconnect());
    takeNext(server.disconnects);

    server.host.close();

    server.host.getTermination().get(TIMEOUT_SECONDS, SECONDS);
    for (RecordingHost client : clients) {
      takeNext(client.disconnects);
    }
  }

  private long measureSocketDelayNanos() {
    return CompletableFuture.supplyAsync(server.host::measureSocketDelayNanos, server.host).join();
  }

  private void assertEchoes(int count, IntUnaryOperator entryBytes) throws InterruptedException {
    for (RecordingHost client : clients) {
      for (int offset = 1; offset <= count; offset++) {
        byte[] expected = createWrite(offset, entryBytes.applyAsInt(offset)).entry();
        assertThat(Arrays.mismatch(takeNext(client.writes).entry(), expected)).isEqualTo(-1);
      }
    }
  }
}
