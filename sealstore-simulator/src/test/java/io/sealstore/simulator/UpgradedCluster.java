package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.StateFile;
import io.sealstore.log.layout.paxos.AcceptorState;
import io.sealstore.log.storage.file.StorageState;
import io.sealstore.log.storage.file.StoredState;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.AdminMessage.BootstrapReply;
import io.sealstore.protocol.message.AdminMessage.BootstrapRequest;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.AdminMessage.DeclareLostRequest;
import io.sealstore.protocol.message.AdminMessage.StatusReply;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.server.identity.OwnerFile;
import io.sealstore.server.upgrade.AdoptionPlan;
import io.sealstore.server.upgrade.DirectoryReport;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.SimulatedNetwork;
import io.sealstore.simulator.runtime.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * A simulated cluster whose data directories can lose their log id, as those of version 0.2.0 lack
 * it. It has no oracles, because they tell logs apart by that id.
 */
final class UpgradedCluster implements AutoCloseable {
  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final Topology topology;
  private final Operator operator;
  private final Map<String, SimulatedNode> nodes = new LinkedHashMap<>();
  private Layout layout = Layout.NONE;
  private int clientCount;

  UpgradedCluster(Simulation simulation, ClusterSpec spec) {
    this.simulation = simulation;
    this.network = new SimulatedNetwork(simulation, spec.networkLatencyNanos());
    this.topology = spec.topology();
    this.operator = new Operator(simulation, network.addHost(SimulatedCluster.OPERATOR_ID));
    for (Topology.Node node : topology.nodes()) {
      nodes.put(
          node.id(),
          new SimulatedNode(simulation, spec, network.addHost(node.id()), this::observeLayout));
    }
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  SimulatedNode getNode(String nodeId) {
    return nodes.get(nodeId);
  }

  Collection<SimulatedNode> getNodes() {
    return nodes.values();
  }

  /** Returns the highest layout that any node has adopted since the last bootstrap. */
  Layout getLayout() {
    return layout;
  }

  /** After a rollback of the layout servers, epoch numbers repeat. */
  void forgetLayout() {
    layout = Layout.NONE;
  }

  /** Empties all data directories, and bootstraps. */
  void createLog() {
    getNodes().forEach(node -> node.replaceDirectory(new SimulatedDirectory(simulation)));
    runFor(Duration.ofSeconds(1));
    layout = Layout.NONE;
    getNodes().forEach(SimulatedNode::start);
    waitForBootstrapReply(BootstrapReply.State.BOOTSTRAPPED);
    runFor(Duration.ofSeconds(2));
  }

  void waitForBootstrapReply(BootstrapReply.State expectedState) {
    pollUntil(() ->
        operator
            .fetchReply(
                topology.getNodeIds(Role.LAYOUT).getFirst(),
                BootstrapRequest::new,
                BootstrapReply.class)
            .filter(reply -> reply.state() == expectedState)
            .isPresent());
  }

  /** Returns the causes of the problems that layout node {@code nodeId} reports. */
  List<String> fetchProblemCauses(String nodeId) {
    return operator
        .fetchReply(nodeId, StatusRequest::new, StatusReply.class)
        .orElseThrow()
        .status()
        .problems()
        .stream()
        .map(Problem::cause)
        .toList();
  }

  /** Repeats the declaration at all layout nodes until the epoch ends. */
  void declareLost(String nodeId) {
    long epoch = layout.epoch();
    pollUntil(() -> {
      for (String serverId : topology.getNodeIds(Role.LAYOUT)) {
        operator.sendRequest(serverId, id -> new DeclareLostRequest(id, epoch, List.of(nodeId)));
      }
      return layout.epoch() > epoch;
    });
  }

  /** Restarts the sequencer. */
  void advanceEpoch() {
    long epoch = layout.epoch();
    SimulatedNode sequencer = getNode(layout.sequencer().nodeId());
    sequencer.kill();
    sequencer.start();
    pollUntil(() -> layout.epoch() > epoch);
  }

  void trimLog(long minTrimOffset) {
    operator.sendRequest(topology.getNodeIds(Role.READER).getFirst(), CheckpointRequest::new);
    pollUntil(() ->
        topology.getNodeIds(Role.STORAGE).stream()
            .filter(nodeId -> getNode(nodeId).findMember() != null)
            .allMatch(
                nodeId -> getNode(nodeId).getHealth().storage().trimOffset() >= minTrimOffset));
  }

  void putRecords(String table, int recordCount) {
    putRecords(table, recordCount, topology.getNodeIds(Role.GATEWAY));
  }

  void putRecords(String table, int recordCount, List<String> gatewayIds) {
    AsyncSealstoreClient client = connectClient(gatewayIds);
    for (int index = 0; index < recordCount; index++) {
      Key key = Key.of(table, "record-" + index);
      waitForResult(
          client.commitConditionally(
              TransactionOptions.DEFAULT, List.of(), writes -> writes.put(key, new byte[] {1})));
    }
  }

  /** Returns how many of the first {@code recordCount} records of {@code table} exist. */
  long countRecords(String table, int recordCount) {
    AsyncSealstoreClient client = connectClient();
    return IntStream.range(0, recordCount)
        .mapToObj(index -> Key.of(table, "record-" + index))
        .filter(key ->
            waitForResult(client.runReadOnly(transaction -> transaction.get(key)))
                .value()
                .isPresent())
        .count();
  }

  /** Kills all nodes, and rewrites their states in the formats of version 0.2.0. */
  void convertToVersion2() throws IOException {
    getNodes().forEach(SimulatedNode::kill);
    for (SimulatedNode node : getNodes()) {
      convertDirectory(node.getDirectory(), getOwner(node));
    }
    runFor(Duration.ofSeconds(1));
  }

  /** Like {@link #convertToVersion2}, and adds the owner files that version 0.3.0 then wrote. */
  void convertToUpgradedVersion2() throws IOException {
    convertToVersion2();
    for (SimulatedNode node : getNodes()) {
      if (node.hasRole(Role.LAYOUT) || node.hasRole(Role.STORAGE)) {
        assertThat(new OwnerFile(getOwner(node)).tryWrite(node.getDirectory(), LogIds.LEGACY))
            .isTrue();
      }
    }
  }

  /** Reads the directories of all nodes but {@code lostIds}. */
  List<DirectoryReport> readReports(String... lostIds) throws IOException {
    List<DirectoryReport> reports = new ArrayList<>();
    for (SimulatedNode node : getNodes()) {
      if (!List.of(lostIds).contains(node.getId())) {
        reports.add(DirectoryReport.readDirectory(node.getDirectory(), getOwner(node)));
      }
    }
    return reports;
  }

  /** Does what {@code upgrade adopt} does, and returns the log id. */
  long adoptDirectories(String... lostIds) throws IOException {
    getNodes().forEach(SimulatedNode::kill);
    List<DirectoryReport> reports = readReports(lostIds);
    var plan = new AdoptionPlan(reports);
    for (DirectoryReport report : reports) {
      if (report.needsAdoption()) {
        plan.adoptDirectory(getNode(report.owner().nodeId()).getDirectory(), report);
      }
    }
    return plan.getLogId();
  }

  void runFor(Duration duration) {
    simulation.runUntil(() -> false, duration.toNanos());
  }

  void pollUntil(BooleanSupplier condition) {
    long deadlineNanos = simulation.getNanoTime() + SimulatedCluster.RECOVERY_TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(simulation.getNanoTime())
          .as("time, with layout=%s", layout)
          .isLessThan(deadlineNanos);
      runFor(Duration.ofMillis(20));
    }
  }

  @Override
  public void close() {
    network.getHostIds().forEach(hostId -> network.getHost(hostId).killProcess());
  }

  private DiskOwner getOwner(SimulatedNode node) {
    return new DiskOwner(topology.clusterId(), node.getId());
  }

  private void observeLayout(Layout adopted) {
    if (adopted.epoch() > layout.epoch()) {
      layout = adopted;
    }
  }

  AsyncSealstoreClient connectClient() {
    return connectClient(topology.getNodeIds(Role.GATEWAY));
  }

  private AsyncSealstoreClient connectClient(List<String> gatewayIds) {
    return new SimulatedClient(
            simulation, network.addHost("client-" + clientCount++), gatewayIds, 0)
        .getApi();
  }

  <T> T waitForResult(CompletableFuture<T> future) {
    pollUntil(future::isDone);
    return future.join();
  }

  private static void convertDirectory(Directory directory, DiskOwner owner) throws IOException {
    directory.deleteFile("owner");
    directory.deleteFile("owner.copy");
    removeLogIdsOfGroups(directory);
    var storage = StoredState.createFile(owner).read(directory);
    if (storage.isPresent()) {
      new StateFile<>("storage.state", StorageState.class, 2, owner)
          .write(directory, storage.get().state());
    }
    var acceptor = AcceptorState.createFile(owner).read(directory);
    if (acceptor.isPresent()) {
      AcceptorState state = acceptor.get();
      new StateFile<>("layout", AcceptorState.Version1.class, 1, owner)
          .write(
              directory,
              new AcceptorState.Version1(
                  state.startRecords(),
                  convertLayout(state.layout()),
                  state.promisedBallot(),
                  state.acceptedBallot(),
                  convertLayout(state.acceptedLayout())));
    }
  }

  /** Shortens the first record of each group to its summary, as before format version 4. */
  static void removeLogIdsOfGroups(Directory directory) throws IOException {
    int headerBytes = 32;
    int summaryBytes = 48;
    for (String name :
        directory.listFiles().stream().filter(name -> name.endsWith(".log")).toList()) {
      try (DiskFile file = directory.openFile(name)) {
        ByteBuffer bytes = Entries.wrap(new byte[Math.toIntExact(file.getSize())]);
        file.read(bytes, 0);
        long salt = Long.parseLong(name.substring(name.indexOf('-') + 1, name.indexOf('.')), 16);
        for (int index = 0; index + headerBytes < bytes.limit(); index += Long.BYTES) {
          if (bytes.getLong(index) == salt && bytes.getLong(index + 8) == -1) {
            var checksum = new CRC32C();
            checksum.update(bytes.putInt(index + 24, summaryBytes).slice(index, 28));
            checksum.update(bytes.slice(index + headerBytes, summaryBytes));
            file.write(
                bytes.putInt(index + 28, (int) checksum.getValue()).slice(index, headerBytes),
                index);
          }
        }
        file.sync();
      }
    }
  }

  private static AcceptorState.LayoutVersion1 convertLayout(Layout layout) {
    return new AcceptorState.LayoutVersion1(
        layout.epoch(),
        layout.tolerance(),
        layout.startOffset(),
        layout.trimOffset(),
        layout.sequencer(),
        layout.layoutServers(),
        layout.stripes(),
        layout.sealedSegments().stream().filter(segment -> !segment.isEmpty()).toList());
  }
}
