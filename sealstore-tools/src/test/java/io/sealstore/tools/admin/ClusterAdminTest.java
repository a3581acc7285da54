package io.sealstore.tools.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.AdminMessage.StatusReply;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.transport.ClusterAddresses;
import io.sealstore.transport.EventLoops;
import io.sealstore.transport.NetworkHost;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ClusterAdminTest {
  private static final String CLUSTER_ID = "test";
  private static final long FORMER_LOG_ID = 1;
  private static final long LOG_ID = 2;

  private final EventLoopGroup eventLoops = EventLoops.createGroup("test", 1);

  @AfterEach
  void stopServers() {
    EventLoops.shutDownGroup(eventLoops).awaitUninterruptibly();
  }

  @Test
  void fetchesLayoutOfAvailableLogIfFormerServersAnswerFirst() throws IOException {
    List<NodeConfig> nodes = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      nodes.add(startServer("node-" + index, /* isFormer= */ index < 2));
    }
    var config =
        new ClientConfig(
            new ClusterConfig(CLUSTER_ID, 1, 1, 1, null, nodes),
            Path.of("cluster.toml"),
            "admin",
            /* isInsecureAllowed= */ false,
            /* preferredGatewayId= */ null);

    try (var admin = new ClusterAdmin(config)) {
      // The requests that follow need no new connection.
      var _ = admin.fetchNewestStatus();
      assertThat(admin.fetchLayout().logId()).isEqualTo(LOG_ID);
    }
  }

  private NodeConfig startServer(String nodeId, boolean isFormer) throws IOException {
    var host =
        new NetworkHost(
            eventLoops.next(), nodeId, new ClusterAddresses(CLUSTER_ID, Map.of(), null));
    ClusterStatus status = createStatus(isFormer ? FORMER_LOG_ID : LOG_ID, !isFormer);
    host.getEnvironment()
        .addMessageHandler(
            StatusRequest.class,
            (sender, request) ->
                host.schedule(
                    MILLISECONDS.toNanos(isFormer ? 0 : 250),
                    () -> sender.send(new StatusReply(request.requestId(), status))));
    InetAddress loopback = InetAddress.getLoopbackAddress();
    var address =
        new Address(
            loopback.getHostAddress(), host.listen(new InetSocketAddress(loopback, 0)).getPort());
    return new NodeConfig(nodeId, address, List.of(Role.values()), nodeId, nodeId, null, null);
  }

  private static ClusterStatus createStatus(long logId, boolean isAvailable) {
    var layout =
        new Layout(
            1, 1, 1, 1, Layout.NONE.sequencer(), new Group(List.of()), List.of(), List.of(), logId);
    return new ClusterStatus(
        layout, isAvailable, false, 1, 1, List.of(), List.of(), List.of(), List.of(), List.of());
  }
}
