package io.sealstore.log.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.MemoryDirectory;
import io.sealstore.log.NodeContext;
import io.sealstore.log.TestNetwork;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.log.layout.detection.HeartbeatSender;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.AdminMessage;
import io.sealstore.protocol.message.AdminMessage.AdminFailure;
import io.sealstore.protocol.message.AdminMessage.BootstrapReply;
import io.sealstore.protocol.message.AdminMessage.BootstrapRequest;
import io.sealstore.protocol.message.AdminMessage.DrainReply;
import io.sealstore.protocol.message.AdminMessage.StatusReply;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.protocol.runtime.Environment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Real layout servers and heartbeats with fake storage. The first letter of a node's id selects its
 * role: l for layout, q for sequencer, s for storage.
 */
final class TestCluster {
  final TestNetwork network = new TestNetwork();
  private final Map<String, MemoryDirectory> directories = new HashMap<>();
  private final Map<String, FakeStorage> storages = new HashMap<>();
  private final Map<String, NodeContext> contexts = new HashMap<>();
  private final Map<Long, Layout> layoutsByEpoch = new HashMap<>();
  private final List<AdminMessage> adminReplies = new ArrayList<>();
  private final Environment admin =
      network.startProcess("admin", new MemoryDirectory()).environment;
  private Topology topology;
  private Layout newestLayout = Layout.NONE;

  TestCluster(int tolerance, String nodeIds) {
    topology = createTopology(tolerance, 1, nodeIds);
    for (Class<? extends AdminMessage> type :
        List.of(BootstrapReply.class, StatusReply.class, DrainReply.class, AdminFailure.class)) {
      admin.addMessageHandler(type, (_, reply) -> adminReplies.add(reply));
    }
    startNodes(nodeIds);
  }

  static TestCluster startBootstrapped(int tolerance, String nodeIds) {
    var cluster = new TestCluster(tolerance, nodeIds);
    assertThat(cluster.requestBootstrap().state()).isEqualTo(BootstrapReply.State.BOOTSTRAPPED);
    cluster.network.advanceTime(1000);
    return cluster;
  }

  /** Applies to the nodes that start afterwards. */
  void setTopology(int stripeCount, String nodeIds) {
    topology = createTopology(topology.tolerance(), stripeCount, nodeIds);
  }

  void startNodes(String nodeIds) {
    for (String nodeId : splitIds(nodeIds)) {
      TestNetwork.TestProcess process =
          network.startProcess(
              nodeId, directories.computeIfAbsent(nodeId, _ -> new MemoryDirectory()));
      NodeContext context = NodeContext.create(process.environment, topology);
      contexts.put(nodeId, context);
      context.layouts().addListener(this::checkAgreement);
      new HeartbeatSender(context, LayoutSettings.DEFAULT);
      if (topology.getNode(nodeId).hasRole(Role.LAYOUT)) {
        new LayoutServer(context, process, LayoutSettings.DEFAULT);
      } else if (topology.getNode(nodeId).hasRole(Role.STORAGE)) {
        getStorage(nodeId).attachProcess(context, process);
      }
    }
  }

  void killNodes(String nodeIds) {
    splitIds(nodeIds).forEach(nodeId -> network.getProcess(nodeId).killProcess());
  }

  void restartNodes(String nodeIds) {
    killNodes(nodeIds);
    startNodes(nodeIds);
  }

  /** Applies to the next start of the nodes. */
  void wipeDisks(String nodeIds) {
    splitIds(nodeIds).forEach(directories::remove);
    splitIds(nodeIds).forEach(storages::remove);
  }

  FakeStorage getStorage(String nodeId) {
    return storages.computeIfAbsent(nodeId, _ -> new FakeStorage());
  }

  NodeContext getContext(String nodeId) {
    return Objects.requireNonNull(contexts.get(nodeId));
  }

  /** Returns the newest layout that any node has learned. */
  Layout getLayout() {
    return newestLayout;
  }

  void waitForEpoch(long epoch, long timeoutMillis) {
    network.waitUntil(() -> newestLayout.epoch() >= epoch, timeoutMillis);
  }

  /** Repeats the request for up to two seconds while it is pending. */
  BootstrapReply requestBootstrap() {
    BootstrapReply reply = (BootstrapReply) sendRequest("l1", new BootstrapRequest(1));
    for (int count = 0; count < 40 && reply.state() == BootstrapReply.State.PENDING; count++) {
      network.advanceTime(50);
      reply = (BootstrapReply) sendRequest("l1", new BootstrapRequest(1));
    }
    return reply;
  }

  ClusterStatus getStatus(String nodeId) {
    return ((StatusReply) sendRequest(nodeId, new StatusRequest(1))).status();
  }

  AdminMessage sendRequest(String nodeId, AdminMessage request) {
    admin.getPeer(nodeId).send(request);
    network.waitUntil(() -> !adminReplies.isEmpty(), 10);
    return adminReplies.removeFirst();
  }

  private void checkAgreement(Layout layout) {
    assertThat(RecordCodec.encode(layout))
        .isEqualTo(RecordCodec.encode(layoutsByEpoch.computeIfAbsent(layout.epoch(), _ -> layout)));
    newestLayout = layout.epoch() > newestLayout.epoch() ? layout : newestLayout;
  }

  private static Topology createTopology(int tolerance, int stripeCount, String nodeIds) {
    Map<Character, Role> roles = Map.of('l', Role.LAYOUT, 'q', Role.SEQUENCER, 's', Role.STORAGE);
    return new Topology(
        "test",
        tolerance,
        stripeCount,
        1,
        splitIds(nodeIds).stream()
            .map(nodeId ->
                new Topology.Node(
                    nodeId,
                    List.of(Objects.requireNonNull(roles.get(nodeId.charAt(0)))),
                    nodeId,
                    0))
            .toList());
  }

  private static List<String> splitIds(String nodeIds) {
    return List.of(nodeIds.split(" ", -1));
  }
}
