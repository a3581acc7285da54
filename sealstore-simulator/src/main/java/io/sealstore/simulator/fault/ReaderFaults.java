package io.sealstore.simulator.fault;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.FileMessage.ReadFile;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.SimulatedNode;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;

/** Faults of readers whose effects the overlapping faults reach too rarely. */
public final class ReaderFaults {
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(1);

  private final SimulatedCluster cluster;
  private int counterCount;

  public ReaderFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns the readers that read all files over the network, and whose shard has another one. */
  public List<SimulatedNode> listRestoreCandidates() {
    List<Topology.Node> readers = cluster.getSpec().topology().getNodes(Role.READER);
    return readers.stream()
        .filter(node -> readers.stream().filter(other -> other.shard() == node.shard()).count() > 1)
        .map(node -> cluster.getNode(node.id()))
        .filter(node -> !node.hasRole(Role.STORAGE))
        .toList();
  }

  /** Restarts {@code reader}, and holds its reads of files until a trim has passed their anchor. */
  public void overtakeRestore(SimulatedNode reader) {
    cluster.getSimulation().countPath("fault_overtaken_restore", 1);
    trimCurrentLog(reader);
    MessageRule heldReads =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof ReadFile && sent.senderId().equals(reader.getId()));
    reader.kill();
    reader.start();
    cluster.pollUntil("the reader reads a file", () -> !heldReads.getHeldMessages().isEmpty());
    trimCurrentLog(reader);
    heldReads.releaseMessages();
  }

  /** Restarts the readers without memory for counters, until the creation of one is refused. */
  public void exceedCounterLimit() {
    cluster.getSimulation().countPath("fault_counter_limit", 1);
    List<SimulatedNode> readers = cluster.getNodes(Role.READER);
    readers.forEach(reader -> reader.restartWithCounterLimit(1));
    AsyncSealstoreClient client = cluster.connectClient().getApi();
    cluster.pollUntil("a new counter is refused", () -> isNewCounterRefused(client));
    readers.forEach(reader -> reader.restartWithCounterLimit(Long.MAX_VALUE));
  }

  private boolean isNewCounterRefused(AsyncSealstoreClient client) {
    Key name = Key.of("workload", "limited-" + counterCount++);
    try {
      cluster.waitForResult(
          client.commitConditionally(
              TransactionOptions.DEFAULT, Map.of(), writes -> writes.addToCounter(name, 1, 0)));
      return false;
    } catch (CompletionException e) {
      return e.getCause() instanceof NotAppliedException refusal
          && refusal.getReason() == NotAppliedException.Reason.MEMORY_FULL;
    }
  }

  private void trimCurrentLog(SimulatedNode excludedReader) {
    long endOffset = cluster.getLogOracle().getEndOffset();
    cluster.pollUntil(
        "the log is trimmed beyond offset=" + endOffset,
        () -> {
          for (SimulatedNode reader : cluster.getNodes(Role.READER)) {
            if (!reader.equals(excludedReader)) {
              cluster.getOperator().sendRequest(reader.getId(), CheckpointRequest::new);
            }
          }
          cluster.runFor(CHECKPOINT_INTERVAL);
          return cluster.getReplicas(0).stream()
              .allMatch(replica -> replica.getHealth().storage().trimOffset() > endOffset);
        });
  }
}
