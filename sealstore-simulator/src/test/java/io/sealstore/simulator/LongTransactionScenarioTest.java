package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.LogMessage.GrantRequest;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.transaction.reader.ReaderSettings;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A transaction whose snapshot the readers still have, while replay's tables have evicted it. */
class LongTransactionScenarioTest {
  private static final int READ_INDEX = 1000;

  @AutoClose private final SimulatedCluster cluster = startCluster();
  private final ScenarioClient writer = new ScenarioClient(cluster);
  private final AsyncTransaction transaction =
      cluster
          .connectClient()
          .getApi()
          .beginTransaction(TransactionOptions.DEFAULT.withTimeout(RECOVERY_TIMEOUT));

  @BeforeEach
  void beginTransaction() {
    Key key = Key.of(ScenarioClient.TABLE, "record-" + READ_INDEX);
    cluster.waitForResult(transaction.get(key));
    transaction.put(key, new byte[1]);
  }

  @Test
  void commitsAfterFailover() {
    evictSnapshot();
    replaceSequencer();

    cluster.waitForResult(transaction.commit());
  }

  @Test
  void conflictsWithEvictedWriteAfterFailover() {
    writer.commitRecord(READ_INDEX, 1);
    evictSnapshot();
    replaceSequencer();

    assertThatThrownBy(() -> cluster.waitForResult(transaction.commit()))
        .hasMessageContaining("reason=CONFLICT");
  }

  /** The filter requests no refresh of a resubmission. */
  @Test
  void commitsIfFailoverInterruptsCommit() {
    evictSnapshot();
    MessageRule heldRequests = cluster.holdMessages(GrantRequest.class);
    var result = transaction.commit();
    cluster.runFor(Duration.ofMillis(50));
    cluster.getSequencer().kill();
    cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::kill);
    heldRequests.dropMessages();
    cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::start);

    cluster.waitForResult(result);
  }

  private void evictSnapshot() {
    IntStream.range(0, 300).forEach(index -> writer.commitRecord(index, 1));
  }

  private void replaceSequencer() {
    long epoch = cluster.getLayout().epoch();
    cluster.getSequencer().kill();
    writer.commitRecord(0, 1);
    assertThat(cluster.getLayout().epoch()).isGreaterThan(epoch);
  }

  private static SimulatedCluster startCluster() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 2, 0);
    NodeSettings base = spec.settings();
    ReaderSettings reader = ReaderSettings.DEFAULT.withReplayFormat(base.reader().replayFormat());
    return SimulatedCluster.startCluster(
        1,
        spec.withSettings(new NodeSettings(base.layout(), base.storage(), reader, base.gateway())));
  }
}
