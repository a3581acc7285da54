package io.sealstore.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.transport.security.Credentials;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** Hosts on loopback whose events the test thread can wait for. */
final class HostFixture implements AutoCloseable {
  static final String CLUSTER_ID = "test-cluster";
  static final String SERVER_ID = "server";
  static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  static final int TIMEOUT_SECONDS = 20;

  /** A host that records the {@link Write}s and disconnects that it receives. */
  static final class RecordingHost {
    final NetworkHost host;
    final BlockingQueue<Write> writes = new LinkedBlockingQueue<>();
    final BlockingQueue<Peer> disconnects = new LinkedBlockingQueue<>();

    RecordingHost(NetworkHost host) {
      this.host = host;
      host.getEnvironment().addMessageHandler(Write.class, (sender, write) -> writes.add(write));
      host.getEnvironment().addDisconnectHandler(disconnects::add);
    }

    void sendToServer(Write write) {
      host.execute(() -> host.getPeer(SERVER_ID).send(write));
    }

    Throwable getConnectionFailure() {
      return CompletableFuture.supplyAsync(() -> host.getConnectionFailure(SERVER_ID), host).join();
    }

    long getMetric(String name) {
      Metrics metrics = host.getEnvironment().getMetrics();
      return CompletableFuture.supplyAsync(metrics::collectSamples, host).join().stream()
          .filter(sample -> sample.name().equals(name))
          .findFirst()
          .orElseThrow()
          .value();
    }
  }

  private final EventLoopGroup eventLoops = EventLoops.createGroup("test", 2);
  private final EventLoopGroup ioLoops = EventLoops.createGroup("test-io", 2);

  void offloadSockets(NetworkHost host) {
    host.offloadSockets(ioLoops.next());
  }

  void offloadClientSockets(NetworkHost host, int minConnectionCount) {
    host.offloadClientSockets(
        List.of(ioLoops.next(), ioLoops.next()), minConnectionCount, InputPeeker.NONE);
  }

  void blockIoThreads(CompletableFuture<?> release) {
    ioLoops.forEach(loop -> loop.execute(release::join));
  }

  RecordingHost createHost(String nodeId, String clusterId, InetSocketAddress serverAddress) {
    return createHost(
        nodeId, new ClusterAddresses(clusterId, Map.of(SERVER_ID, serverAddress), null));
  }

  RecordingHost createHost(String nodeId, ClusterAddresses cluster) {
    return new RecordingHost(new NetworkHost(eventLoops.next(), nodeId, cluster));
  }

  /** Returns a host, not yet listening, that limits the buffers of all accepted connections. */
  RecordingHost createBoundedServer(long maxInboundBufferBytes, Credentials credentials) {
    var cluster = new ClusterAddresses(CLUSTER_ID, Map.of(), credentials);
    return new RecordingHost(
        new NetworkHost(eventLoops.next(), SERVER_ID, cluster, maxInboundBufferBytes));
  }

  RecordingHost createTlsHost(
      String nodeId, InetSocketAddress serverAddress, Credentials credentials) {
    var cluster = new ClusterAddresses(CLUSTER_ID, Map.of(SERVER_ID, serverAddress), credentials);
    return new RecordingHost(new NetworkHost(eventLoops.next(), nodeId, cluster));
  }

  RecordingHost createClient(InetSocketAddress serverAddress) {
    return createHost("client", CLUSTER_ID, serverAddress);
  }

  /** Returns a host, not yet listening, that sends each {@link Write} back. */
  RecordingHost createEchoServer() {
    return createEchoServer(CLUSTER_ID);
  }

  RecordingHost createEchoServer(String clusterId) {
    RecordingHost server = createHost(SERVER_ID, clusterId, ANY_PORT);
    server.host.getEnvironment().addMessageHandler(Write.class, Peer::send);
    return server;
  }

  static Write createWrite(long offset, int entryBytes) {
    byte[] entry = new byte[entryBytes];
    new SplittableRandom(offset).nextBytes(entry);
    return new Write(1, offset, entry, false);
  }

  static <T> T takeNext(BlockingQueue<T> events) throws InterruptedException {
    T event = events.poll(TIMEOUT_SECONDS, SECONDS);
    assertThat(event).as("event within timeoutSeconds=%d", TIMEOUT_SECONDS).isNotNull();
    return event;
  }

  void assertServerEchoes(InetSocketAddress address) throws InterruptedException {
    RecordingHost client = createClient(address);
    client.sendToServer(createWrite(7, 10));
    assertThat(takeNext(client.writes).offset()).isEqualTo(7);
  }

  @Override
  public void close() {
    EventLoops.shutDownGroup(ioLoops).awaitUninterruptibly();
    EventLoops.shutDownGroup(eventLoops).awaitUninterruptibly();
  }
}
