package io.sealstore.transport;

import static io.sealstore.transport.HostFixture.ANY_PORT;
import static io.sealstore.transport.HostFixture.CLUSTER_ID;
import static io.sealstore.transport.HostFixture.TIMEOUT_SECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.message.AdminMessage.CheckpointReply;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdminClientTest {
  @Test
  void returnsWithoutSilentNodeOnceRepliesSuffice() throws Exception {
    try (var fixture = new HostFixture()) {
      NetworkHost silent = fixture.createHost("silent", CLUSTER_ID, ANY_PORT).host;
      NetworkHost healthy = fixture.createHost("healthy", CLUSTER_ID, ANY_PORT).host;
      healthy
          .getEnvironment()
          .addMessageHandler(
              CheckpointRequest.class,
              (sender, request) ->
                  sender.send(new CheckpointReply(request.requestId(), 7, List.of(), 6)));
      var addresses =
          Map.of("silent", silent.listen(ANY_PORT), "healthy", healthy.listen(ANY_PORT));

      try (var client = new AdminClient(new ClusterAddresses(CLUSTER_ID, addresses, null))) {
        List<CheckpointReply> replies =
            client
                .collectReplies(
                    List.of("silent", "healthy"),
                    CheckpointRequest::new,
                    CheckpointReply.class,
                    Duration.ofHours(1),
                    received -> !received.isEmpty())
                .get(TIMEOUT_SECONDS, SECONDS);

        assertThat(replies).extracting(CheckpointReply::trimOffset).containsExactly(7L);
      }
    }
  }

  @Test
  void startsTimeoutAfterSlowLookup() throws Exception {
    Duration timeout = Duration.ofSeconds(2);
    var resolver =
        new HostResolver(
            unused -> {
              new CompletableFuture<Boolean>().completeOnTimeout(true, 3, SECONDS).join();
              return new InetAddress[] {InetAddress.getLoopbackAddress()};
            },
            /* refreshTimeoutMillis= */ 50);
    try (var fixture = new HostFixture()) {
      NetworkHost node = fixture.createHost("node", CLUSTER_ID, ANY_PORT).host;
      node.getEnvironment()
          .addMessageHandler(
              CheckpointRequest.class,
              (sender, request) ->
                  sender.send(new CheckpointReply(request.requestId(), 7, List.of(), 6)));
      var addresses =
          Map.of("node", InetSocketAddress.createUnresolved("db", node.listen(ANY_PORT).getPort()));

      try (var client =
          new AdminClient(new ClusterAddresses(CLUSTER_ID, addresses, null), resolver)) {
        var reply =
            client.sendRequest("node", CheckpointRequest::new, CheckpointReply.class, timeout);

        assertThat(reply.get(TIMEOUT_SECONDS, SECONDS).trimOffset()).isEqualTo(7);
      }
    }
  }
}
