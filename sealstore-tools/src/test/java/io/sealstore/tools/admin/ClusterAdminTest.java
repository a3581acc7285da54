package io.sealstore.tools.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.AdminMessage.AdminSuccess;
import io.sealstore.protocol.message.AdminMessage.DeclareLostReply;
import io.sealstore.protocol.message.AdminMessage.DeclareLostRequest;
import io.sealstore.protocol.message.AdminMessage.FinalizeRequest;
import io.sealstore.protocol.message.AdminMessage.StatusReply;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.transport.ClusterAddresses;
import io.sealstore.transport.EventLoops;
import io.sealstore.transport.NetworkHost;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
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

  @Test
  void declaresNoNodeLostThatHasRejoinedSinceStartOfCommand() throws Exception {
    var lost = new Member("lost", 1);
    List<Long> requestedEpochs = new CopyOnWriteArrayList<>();
    // The command is suspended after its first request, and resumes in the next outage.
    Supplier<Layout> layout =
        () ->
            requestedEpochs.isEmpty()
                ? createLayout(/* epoch= */ 1, lost)
                : createLayout(/* epoch= */ 3, new Member(lost.nodeId(), 2));

    try (ClusterAdmin admin = connectToOutage(layout, requestedEpochs)) {
      assertThatIllegalArgumentException()
          .isThrownBy(
              () -> new LossDeclaration(admin).declareLost(List.of("lost"), Duration.ofMinutes(1)))
          .withMessageContaining("has joined the cluster");
    }
    assertThat(requestedEpochs).containsOnly(1L);
  }

  @Test
  void reportsUnknownOutcomeOfRequestsThatOutlastTimeout() throws Exception {
    Layout layout = createLayout(/* epoch= */ 1, new Member("lost", 1));
    List<Long> requestedEpochs = new CopyOnWriteArrayList<>();

    try (ClusterAdmin admin = connectToOutage(() -> layout, requestedEpochs)) {
      List<ThrowingCallable> commands =
          List.of(
              () -> new LossDeclaration(admin).declareLost(List.of("lost"), Duration.ZERO),
              () -> UpgradeFinalization.finalizeUpgrade(admin, Duration.ZERO),
              () -> admin.runCheckpoint(Duration.ZERO),
              () -> new LogTimeAdmin(admin, Duration.ZERO).resetTime(Duration.ZERO));
      // The requests that follow need no new connection.
      admin.waitForStatus(Duration.ofMinutes(1), _ -> Optional.empty());

      assertThat(commands)
          .allSatisfy(command ->
              assertThatThrownBy(command).isInstanceOf(IncompleteCommandException.class));
    }
  }

  /** Starts one node that accepts each request, and never carries one out. */
  private ClusterAdmin connectToOutage(Supplier<Layout> layout, List<Long> requestedEpochs)
      throws IOException {
    var host =
        new NetworkHost(
            eventLoops.next(), "node", new ClusterAddresses(CLUSTER_ID, Map.of(), null));
    Environment environment = host.getEnvironment();
    environment.setLogId(LOG_ID);
    environment.setLogMismatchHandler(
        (sender, _, request) -> environment.deliverMessage(sender, request));
    environment.addMessageHandler(
        StatusRequest.class,
        (sender, request) ->
            sender.send(new StatusReply(request.requestId(), createStatus(layout.get(), false))));
    environment.addMessageHandler(
        FinalizeRequest.class,
        (sender, request) -> sender.send(new AdminSuccess(request.requestId())));
    environment.addMessageHandler(
        DeclareLostRequest.class,
        (sender, request) -> {
          requestedEpochs.add(request.epoch());
          sender.send(new DeclareLostReply(request.requestId(), ""));
        });
    var config =
        new ClusterConfig(CLUSTER_ID, 0, 1, 1, null, List.of(startListening(host, "node")));
    return new ClusterAdmin(
        new ClientConfig(
            config,
            Path.of("cluster.toml"),
            "admin",
            /* isInsecureAllowed= */ false,
            /* preferredGatewayId= */ null));
  }

  private static Layout createLayout(long epoch, Member member) {
    var group = new Group(List.of(member));
    return new Layout(epoch, 1, 1, 1, member, group, List.of(group), List.of(), LOG_ID)
        .withClusterVersion(VersionRange.SUPPORTED.lowest());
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
    return startListening(host, nodeId);
  }

  private static NodeConfig startListening(NetworkHost host, String nodeId) throws IOException {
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
    return createStatus(layout, isAvailable);
  }

  private static ClusterStatus createStatus(Layout layout, boolean isAvailable) {
    return new ClusterStatus(
        layout, isAvailable, false, 1, 1, List.of(), List.of(), List.of(), List.of(), List.of());
  }
}
