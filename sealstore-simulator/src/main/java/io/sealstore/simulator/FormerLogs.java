package io.sealstore.simulator;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import java.util.Collection;
import java.util.List;

/** Gives a cluster a past: a log with the same cluster file, whose disks and processes remain. */
final class FormerLogs {
  static final String TABLE = "former";
  private static final int RECORD_COUNT = 40;

  private FormerLogs() {}

  /**
   * Starts {@code cluster}, reaches a later epoch and a higher trim offset than a new log has, and
   * then {@linkplain SimulatedCluster#abandonLog abandons} that log.
   */
  static void runFormerLog(SimulatedCluster cluster, Collection<SimulatedNode> pausedNodes) {
    cluster.startNodes();
    cluster.waitUntilServing();
    SimulatedNode sequencer = cluster.getSequencer();
    sequencer.kill();
    sequencer.start();
    cluster.pollUntil("the epoch changes", () -> cluster.getLayout().epoch() > 1);
    cluster.waitUntilServing();
    SimulatedClient client = cluster.connectClient();
    for (int index = 0; index < RECORD_COUNT; index++) {
      putRecord(cluster, client.getApi(), Key.of(TABLE, "record-" + index));
    }
    cluster.getNetwork().getHost(client.getId()).killProcess();
    String readerId = cluster.getNodes(Role.READER).getFirst().getId();
    cluster.getOperator().sendRequest(readerId, CheckpointRequest::new);
    cluster.pollUntil(
        "every storage node has trimmed the records",
        () ->
            cluster.getNodes(Role.STORAGE).stream()
                .allMatch(node -> node.getHealth().storage().trimOffset() > RECORD_COUNT));
    cluster.abandonLog(pausedNodes);
  }

  static void putRecord(SimulatedCluster cluster, AsyncSealstoreClient client, Key key) {
    cluster.waitForResult(
        client.commitConditionally(
            TransactionOptions.DEFAULT, List.of(), writes -> writes.put(key, new byte[] {1})));
  }
}
