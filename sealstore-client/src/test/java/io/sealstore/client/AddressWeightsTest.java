package io.sealstore.client;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.sealstore.Key;
import io.sealstore.protocol.log.GatewayWeight;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.transport.ClusterAddresses;
import io.sealstore.transport.EventLoops;
import io.sealstore.transport.NetworkHost;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Weights name nodes, but a client of {@link ClientConfig#ofGateways} knows only addresses. */
class AddressWeightsTest {
  private static final List<GatewayWeight> WEIGHTS =
      List.of(new GatewayWeight("unavailable", GatewayWeight.UNAVAILABLE));

  private final EventLoopGroup eventLoops = EventLoops.createGroup("gateways", 1);
  private final CountDownLatch healthyRead = new CountDownLatch(1);

  @AfterEach
  void stopGateways() {
    EventLoops.shutDownGroup(eventLoops).awaitUninterruptibly();
  }

  @Test
  void leavesGatewayThatReportsItselfUnavailable() throws Exception {
    String firstAddress = startGateway("unavailable");
    ClientConfig config = ClientConfig.ofGateways(firstAddress + "," + startGateway("healthy"));
    try (var client = SealstoreClient.connect(config.withPreferredGateway(firstAddress))) {
      var options = TransactionOptions.DEFAULT.withTimeout(Duration.ofMinutes(1));
      var unused = client.getAsyncClient().runReadOnly(options, tx -> tx.get(Key.of("t", "p")));

      assertThat(healthyRead.await(1, MINUTES)).isTrue();
    }
  }

  /** Returns the address of a gateway that answers pings and reads only with the weights. */
  private String startGateway(String nodeId) throws IOException {
    var host =
        new NetworkHost(eventLoops.next(), nodeId, new ClusterAddresses("test", Map.of(), null));
    host.getEnvironment()
        .addMessageHandler(
            Ping.class, (sender, ping) -> sender.send(new Pong(ping.requestId(), WEIGHTS)));
    host.getEnvironment()
        .addMessageHandler(
            ReadRequest.class,
            (sender, request) -> {
              if (nodeId.equals("healthy")) {
                healthyRead.countDown();
              }
              sender.send(new Pong(0, WEIGHTS));
            });
    return "127.0.0.1:"
        + host.listen(new InetSocketAddress(InetAddress.getAllByName("127.0.0.1")[0], 0)).getPort();
  }
}
