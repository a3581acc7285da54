package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.Bytes;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.LogMessage.BindRequest;
import io.sealstore.protocol.message.LogMessage.Grant;
import io.sealstore.protocol.message.LogMessage.GrantRequest;
import io.sealstore.protocol.message.LogMessage.Stage;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.EntryKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The operator stands for a writer whose bug or memory error has damaged an entry. */
class UndecodableEntryScenarioTest {
  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 2, 0));

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "CHECKPOINT_REQUEST")
  void fillsOffsetAsNoOp(EntryKind kind) {
    Grant grant = requestGrant();
    byte[] entry = kind.allocateEntry(/* headerBodyBytes= */ 1, 0).array();
    var write = new Write(grant.epoch(), grant.offset(), entry, /* mayUseReserve= */ false);
    cluster
        .getReplicas(0)
        .forEach(replica -> cluster.getOperator().sendRequest(replica.getId(), _ -> write));

    assertRefusedAsMalformed();
  }

  @Test
  void fillsOffsetOfStagedBatchWithInvalidPayload() {
    var record =
        new TransactionRecord(
            new TransactionId(1, 0, 1),
            0,
            0,
            ReadSet.EMPTY,
            List.of(Mutation.ofDelete(Key.of("seat", "1"))),
            List.of());
    byte[] entry = BatchEntry.encodeEntry(1, 1, List.of(record));
    // The size field of the delete becomes that of a value beyond the fragment.
    Bytes.putInt(entry, entry.length - Integer.BYTES, 1);
    var batch = new GrantRequest(cluster.getLayout().epoch(), 1, 1, entry.length, new byte[0]);
    cluster
        .getReplicas(0)
        .forEach(replica ->
            cluster.getOperator().sendRequest(replica.getId(), _ -> new Stage(1, 1, entry)));
    cluster
        .getOperator()
        .sendRequest(
            cluster.getSequencer().getId(),
            _ -> new BindRequest(batch, 0, 1, /* mayUseReserve= */ false, /* stampMillis= */ 0));
    cluster.runFor(Duration.ofMillis(20));

    assertRefusedAsMalformed();
  }

  private void assertRefusedAsMalformed() {
    new ScenarioClient(cluster).commitRecord(0, 10);

    assertThat(cluster.getReplicas(0))
        .allMatch(replica -> replica.getCounter("storage_malformed_entries") == 1);
    assertThat(cluster.getNodes(Role.READER))
        .allMatch(reader -> reader.getHealth().reader().isReaderServing());
  }

  private Grant requestGrant() {
    List<Grant> grants = new ArrayList<>();
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof Grant grant) {
            grants.add(grant);
          }
        });
    long epoch = cluster.getLayout().epoch();
    cluster
        .getOperator()
        .sendRequest(
            cluster.getSequencer().getId(), id -> new GrantRequest(epoch, 1, id, 100, new byte[0]));
    cluster.waitUntil(() -> !grants.isEmpty(), RECOVERY_TIMEOUT);
    return grants.getFirst();
  }
}
