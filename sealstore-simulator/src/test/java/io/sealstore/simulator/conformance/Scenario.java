package io.sealstore.simulator.conformance;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;

import io.sealstore.log.StagingSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.LayoutMessage.Accept;
import io.sealstore.protocol.message.LayoutMessage.Accepted;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.protocol.message.LogMessage.Acknowledge;
import io.sealstore.protocol.message.LogMessage.Bind;
import io.sealstore.protocol.message.LogMessage.BindRequest;
import io.sealstore.protocol.message.LogMessage.Stage;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.message.LogMessage.WriteMarkers;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.ClusterSpec;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.SimulatedNode;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.MessageFaults;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import io.sealstore.transaction.reader.ReaderSettings;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Runs commits and faults that stay within the bounds of the models, and records the trace. */
final class Scenario {
  private static final List<Class<? extends Message>> HELD_TYPES =
      List.of(
          BindRequest.class,
          Stage.class,
          Bind.class,
          Write.class,
          WriteMarkers.class,
          Acknowledge.class,
          Sealed.class,
          Accept.class,
          Accepted.class);
  private static final int RANDOM_FAULT_COUNT = 5;
  private static final int CHECKPOINTED_BATCH_COUNT = 15;

  final SimulatedCluster cluster;
  final TraceRecorder recorder;
  private final Simulation simulation;
  private final RecordSource records;

  private Scenario(SimulatedCluster cluster) {
    this.cluster = cluster;
    recorder = new TraceRecorder(cluster);
    simulation = cluster.getSimulation();
    records = new RecordSource(simulation.getRandom());
  }

  static Trace recordTrace(long seed, int stripeCount, int spareCount, Consumer<Scenario> script) {
    return recordTrace(
        seed, createSpec(stripeCount, spareCount, CheckpointSettings.DEFAULT), script);
  }

  /** Checkpoints are paced over several batches, so that their records are fuzzy. */
  static Trace recordCheckpointTrace(long seed) {
    var checkpoints =
        new CheckpointSettings(
            /* minLogBytes= */ 600, 1, 64, 1, Duration.ofSeconds(1).toNanos(), 0);
    return recordTrace(
        seed,
        createSpec(1, 0, checkpoints),
        scenario -> {
          for (int batch = 0; batch < CHECKPOINTED_BATCH_COUNT; batch++) {
            scenario.submitBatches(1);
            scenario.cluster.runFor(Duration.ofMillis(50));
          }
        });
  }

  static Trace recordStagedTrace(
      long seed, int stripeCount, int spareCount, Consumer<Scenario> script) {
    ClusterSpec spec = createSpec(stripeCount, spareCount, CheckpointSettings.DEFAULT);
    var staging = StagingSettings.ofInterval(Duration.ofMillis(20).toNanos());
    return recordTrace(seed, spec.withSettings(spec.settings().withStaging(staging)), script);
  }

  private static Trace recordTrace(long seed, ClusterSpec spec, Consumer<Scenario> script) {
    try (var cluster = SimulatedCluster.startCluster(seed, spec)) {
      cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
      var scenario = new Scenario(cluster);
      script.accept(scenario);
      scenario.healCluster();
      scenario.submitBatches(1);
      return scenario.recorder.createTrace();
    }
  }

  static Trace recordRandomTrace(long seed, boolean isStaged) {
    int stripeCount = seed % 3 == 0 ? 2 : 1;
    int spareCount = seed % 3 == 1 ? 1 : 0;
    return isStaged
        ? recordStagedTrace(seed, stripeCount, spareCount, Scenario::injectRandomFaults)
        : recordTrace(seed, stripeCount, spareCount, Scenario::injectRandomFaults);
  }

  /** Sends a few records and a read that needs a barrier, {@code batchCount} times. */
  void submitBatches(int batchCount) {
    for (int batch = 0; batch < batchCount; batch++) {
      sendRequests();
      cluster.runFor(Duration.ofMillis(10));
    }
  }

  void waitForNextEpoch() {
    long epoch = cluster.getLayout().epoch();
    cluster.waitUntil(() -> cluster.getLayout().epoch() > epoch, RECOVERY_TIMEOUT);
  }

  void emptyDisk(SimulatedNode node) {
    node.replaceDirectory(new SimulatedDirectory(simulation));
    node.start();
  }

  void healCluster() {
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
  }

  /** Each record is marked as a resubmission, so that replay decides it and not the filter. */
  private void sendRequests() {
    String gatewayId = simulation.drawElement(cluster.getNodes(Role.GATEWAY)).getId();
    for (int count = simulation.getRandom().nextInt(1, 4); count > 0; count--) {
      TransactionRecord record = records.drawRecord(cluster.getLogOracle().getEndOffset() - 1);
      cluster
          .getOperator()
          .sendRequest(
              gatewayId, id -> new CommitRequest(id, Priority.NORMAL, true, record, List.of()));
    }
    var selector = new SnapshotSelector(SnapshotSelector.Mode.FRESH, 0, 0);
    cluster
        .getOperator()
        .sendRequest(gatewayId, id -> new ReadRequest(id, Priority.NORMAL, selector, List.of()));
  }

  /** The models tolerate one empty disk until a repair, which the translation does not include. */
  private void injectRandomFaults() {
    if (simulation.drawBoolean(0.5)) {
      cluster.getNetwork().setMessageFaults(new MessageFaults(0.03, 0.03, 0.03, 200_000_000));
    }
    int emptyDiskIndex = simulation.getRandom().nextInt(RANDOM_FAULT_COUNT);
    for (int index = 0; index < RANDOM_FAULT_COUNT; index++) {
      submitBatches(1);
      MessageRule rule = holdRandomMessages();
      sendRequests();
      cluster.runFor(Duration.ofNanos(simulation.drawLogUniform(200_000, 100_000_000)));
      Role role =
          simulation.drawElement(List.of(Role.STORAGE, Role.STORAGE, Role.SEQUENCER, Role.LAYOUT));
      SimulatedNode node = simulation.drawElement(cluster.getNodes(role));
      if (index == emptyDiskIndex) {
        emptyDisk(node);
      } else {
        simulation.<Runnable>drawElement(List.of(node::kill, node::losePower, node::pause)).run();
      }
      cluster.runFor(Duration.ofMillis(simulation.drawLogUniform(1, 800)));
      simulation.<Runnable>drawElement(List.of(rule::releaseMessages, rule::dropMessages)).run();
      node.resume();
      node.start();
    }
    cluster.getNetwork().setMessageFaults(MessageFaults.NONE);
  }

  private MessageRule holdRandomMessages() {
    Class<? extends Message> type = simulation.drawElement(HELD_TYPES);
    return cluster
        .getNetwork()
        .holdMessages(sent -> type.isInstance(sent.message()) && simulation.drawBoolean(0.6));
  }

  private static ClusterSpec createSpec(
      int stripeCount, int spareCount, CheckpointSettings checkpoints) {
    var spec = ClusterSpec.of(1, stripeCount, 1, spareCount);
    NodeSettings settings = spec.settings();
    ReaderSettings defaults = settings.reader();
    var reader =
        new ReaderSettings(
            RecordSource.FORMAT,
            defaults.store(),
            checkpoints,
            defaults.maxReplyBytes(),
            defaults.maxQueuedBytes(),
            defaults.snapshotRetentionNanos(),
            defaults.digestHistorySize(),
            /* memoryLimitBytes= */ Long.MAX_VALUE,
            /* counterLimitBytes= */ Long.MAX_VALUE,
            /* cacheBytes= */ Long.MAX_VALUE);
    return spec.withSettings(
        new NodeSettings(settings.layout(), settings.storage(), reader, settings.gateway()));
  }
}
