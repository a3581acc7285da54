package io.sealstore.simulator.conformance;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.ReadMode;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.simulator.SimulatedClient;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.conformance.ClientTrace.TimedStep;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs transactions of the real client library beside blind writes, while readers lag. */
final class ClientScript {
  static final long OTHER_CLIENT_ID = RecordSource.CLIENT_ID + 1;

  /** The model's client writes the first key, and the other writer has the next slot. */
  private static final Key WRITTEN_KEY = RecordSource.KEYS.getFirst();

  private static final int OTHER_SLOT = 1;
  private static final int TRANSACTION_COUNT = 20;
  private static final List<ReadMode> READ_MODES =
      List.of(ReadMode.OPTIMISTIC, ReadMode.OPTIMISTIC, ReadMode.BARRIER, ReadMode.STALE);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SimulatedClient client;
  private final List<TimedStep> steps;

  private ClientScript(SimulatedCluster cluster, List<TimedStep> steps) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.client = cluster.connectClient();
    this.steps = steps;
  }

  static ClientTrace recordTrace(long seed) {
    List<TimedStep> steps = new ArrayList<>();
    Trace trace =
        Scenario.recordTrace(
            seed, 1, 0, scenario -> new ClientScript(scenario.cluster, steps).runTransactions());
    return new ClientTrace(steps, trace.decisions());
  }

  private void runTransactions() {
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.senderId().equals(client.getId())) {
            addStep(new ClientTrace.Transfer(sent.message()));
          }
        });
    cluster
        .getNetwork()
        .observeDeliveries(sent -> {
          if (sent.receiverId().equals(client.getId())) {
            addStep(new ClientTrace.Transfer(sent.message()));
          }
        });
    for (int sequence = 1; sequence <= TRANSACTION_COUNT; sequence++) {
      MessageRule lag = holdReleasesOfReaders();
      writeKey(sequence);
      cluster.runFor(Duration.ofNanos(simulation.drawLogUniform(100_000, 20_000_000)));
      runTransaction(lag);
    }
  }

  private MessageRule holdReleasesOfReaders() {
    List<String> readerIds =
        cluster.getSpec().topology().getNodeIds(Role.READER).stream()
            .filter(_ -> simulation.drawBoolean(0.7))
            .toList();
    return cluster
        .getNetwork()
        .holdMessages(
            sent -> sent.message() instanceof Release && readerIds.contains(sent.receiverId()));
  }

  private void writeKey(int sequence) {
    long snapshot = Position.getSnapshotAt(getReleasedOffset());
    var record =
        new TransactionRecord(
            new TransactionId(OTHER_CLIENT_ID, OTHER_SLOT, sequence),
            snapshot,
            snapshot,
            ReadSet.EMPTY,
            List.of(Mutation.ofPut(simulation.drawElement(RecordSource.KEYS), new byte[1])),
            List.of());
    cluster
        .getOperator()
        .sendRequest(
            simulation.drawElement(cluster.getNodes(Role.GATEWAY)).getId(),
            id -> new CommitRequest(id, Priority.NORMAL, false, record, List.of()));
  }

  private void runTransaction(MessageRule lag) {
    ReadMode readMode = simulation.drawElement(READ_MODES);
    int keyIndex = simulation.getRandom().nextInt(RecordSource.KEYS.size() - 1);
    boolean hasWrite = simulation.drawBoolean(0.4);
    addStep(new ClientTrace.Call(readMode));
    var result =
        client
            .getApi()
            .runTransaction(
                TransactionOptions.DEFAULT.withReadMode(readMode),
                transaction ->
                    transaction
                        .get(RecordSource.KEYS.get(keyIndex))
                        .thenRun(() -> addStep(new ClientTrace.FirstValue(keyIndex)))
                        .thenCompose(_ -> transaction.get(RecordSource.KEYS.get(keyIndex + 1)))
                        .thenAccept(_ -> {
                          if (hasWrite) {
                            transaction.put(WRITTEN_KEY, new byte[1]);
                          }
                        }))
            .thenAccept(value -> addStep(new ClientTrace.Return(value)));
    cluster.runFor(Duration.ofMillis(10));
    lag.releaseMessages();
    cluster.waitForResult(result);
  }

  private void addStep(ClientTrace.Step step) {
    steps.add(new TimedStep(step, getReleasedOffset()));
  }

  private long getReleasedOffset() {
    return cluster.getLogOracle().getEndOffset() - 1;
  }
}
