package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ChangePage;
import io.sealstore.client.CommittedTransaction;
import io.sealstore.client.ReadMode;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.transaction.standby.RoleChanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The positions in the gap of a forced failover (rule 19). */
class LostPositionScenarioTest {
  private static final Key SEAT = Key.of("seat", "section", "1");
  private static final TransactionOptions OPTIONS = TransactionOptions.DEFAULT;

  @AutoClose
  private final SimulatedPair pair =
      new SimulatedPair(new Simulation(1), ClusterSpec.of(1, 2, 1, 0), Duration.ofMillis(80));

  @Test
  void refusesReadThatWaitsForLostPositionDuringFailover() {
    pair.startStandby();
    var _ = pair.cutLink();
    Position lost = putSeat(pair.first);
    pair.first.getNodes().forEach(SimulatedNode::losePower);
    RoleChanges.Step failover = pair.planFailover(pair.second.fetchStatus().orElseThrow());

    var read =
        connectClient(pair.second)
            .runReadOnly(
                OPTIONS.withReadMode(ReadMode.STALE).withMinimumPosition(lost),
                view -> view.get(SEAT));
    pair.second.runFor(Duration.ofMillis(100));
    assertThat(read).isNotDone();
    pair.sendChange(pair.second, failover);

    assertThatThrownBy(() -> pair.second.waitForResult(read))
        .hasMessageContaining(Refusal.LOST_POSITION_DETAIL);
  }

  @Test
  void refusesLostPositionForDeletionsFeedsAndIds() {
    pair.startStandby();
    var _ = pair.cutLink();
    Position lost = putSeat(pair.first);
    pair.first.getNodes().forEach(SimulatedNode::losePower);
    pair.failOver(pair.second);
    Position later = putSeat(pair.second);
    AsyncSealstoreClient client = connectClient(pair.second);
    TransactionOptions options = OPTIONS.withMinimumPosition(lost);

    for (var call :
        List.of(
            client.deleteIdempotencyKey(OPTIONS, "payment", lost),
            client.deleteIdempotencyKeys(OPTIONS, "pay", lost),
            client.createTransactionId(options),
            client.createKeyId(options.withIdempotencyKey("payment")),
            client.fetchFeed(options, "audit"),
            client.readChanges(options, new Position(0), later, Set.of()))) {
      assertThatThrownBy(() -> pair.second.waitForResult(call))
          .hasMessageContaining(Refusal.LOST_POSITION_DETAIL);
    }
    assertThat(pair.second.waitForResult(client.deleteIdempotencyKeys(OPTIONS, "pay", later)))
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesLostBoundOfDeletionInTransaction(boolean hasMinimumPosition) {
    pair.startStandby();
    Position copied = putSeat(pair.first);
    pair.first.runFor(Duration.ofSeconds(1));
    var _ = pair.cutLink();
    Position lost = putSeat(pair.first);
    pair.first.getNodes().forEach(SimulatedNode::losePower);
    pair.failOver(pair.second);
    AsyncSealstoreClient client = connectClient(pair.second);
    TransactionOptions options = hasMinimumPosition ? OPTIONS.withMinimumPosition(copied) : OPTIONS;
    ScanQuery query = ScanQuery.ofPartition(SEAT);

    var refused = client.runTransaction(options, tx -> tx.deleteRange(query, lost));

    assertThatThrownBy(() -> pair.second.waitForResult(refused))
        .hasMessageContaining(Refusal.LOST_POSITION_DETAIL);
    var deletion = client.runTransaction(options, tx -> tx.deleteRange(query, copied));
    assertThat(pair.second.waitForResult(deletion).value().deletedCount()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(value = "forced-failover-loses-commits", withExceptions = AssertionError.class)
  void keepsUncopiedCommitAndItsIdempotencyKey() {
    pair.startStandby();
    var _ = pair.cutLink();
    TransactionOptions options = OPTIONS.withIdempotencyKey("payment");
    Consumer<WriteOperations> sale = writes -> writes.put(SEAT, new byte[1]);
    pair.first.waitForResult(
        connectClient(pair.first).commitConditionally(options, List.of(), sale));
    pair.first.getNodes().forEach(SimulatedNode::losePower);
    pair.failOver(pair.second);

    var repeat = connectClient(pair.second).commitConditionally(options, List.of(), sale);

    assertThat(pair.second.waitForResult(repeat).isDuplicate()).isTrue();
  }

  @Test
  void resumesFeedAfterPageWhoseBoundIsInGap() {
    pair.startStandby();
    Position copied = putSeat(pair.first);
    pair.first.runFor(Duration.ofSeconds(1));
    pair.first.getNodes().forEach(SimulatedNode::losePower);
    pair.failOver(pair.second);
    Position later = putSeat(pair.second);
    long gapOffset = pair.second.getLayout().getReplication().termStartOffset();
    AsyncSealstoreClient client = connectClient(pair.second);

    List<Position> positions = new ArrayList<>();
    var after = new Position(0);
    for (Position bound : List.of(new Position(Position.getSnapshotAt(gapOffset + 10)), later)) {
      while (after.compareTo(bound) < 0) {
        ChangePage page =
            pair.second.waitForResult(client.readChanges(OPTIONS, after, bound, Set.of()));
        page.transactions().stream().map(CommittedTransaction::position).forEach(positions::add);
        after = page.resumePosition();
      }
    }

    assertThat(positions).containsExactly(copied, later);
  }

  private static Position putSeat(SimulatedCluster cluster) {
    return cluster
        .waitForResult(
            connectClient(cluster)
                .commitConditionally(OPTIONS, List.of(), writes -> writes.put(SEAT, new byte[1])))
        .position();
  }

  private static AsyncSealstoreClient connectClient(SimulatedCluster cluster) {
    return cluster.connectClient(/* usesPeer= */ false).getApi();
  }
}
