package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.Precondition;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.WriteOperations;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A caller passes a position above the end of the log, as one of a former cluster can be. */
class FuturePositionScenarioTest {
  private static final Key SEAT = Key.of("seat", "17");
  private static final Position FUTURE_POSITION = new Position(Position.pack(1_000_000, 0));
  private static final TransactionOptions OPTIONS = TransactionOptions.DEFAULT;

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 2, 0));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  @Test
  void refusesRangeConditionWithFuturePosition() {
    var commit =
        client.commitConditionally(
            OPTIONS, createRangeCondition(FUTURE_POSITION), FuturePositionScenarioTest::putSeat);

    assertRefusal(commit, "SNAPSHOT_TOO_OLD, key=" + SEAT);
  }

  @Test
  void cancelsIdOfRangeConditionWithFuturePosition() {
    String transactionId = cluster.waitForResult(client.createTransactionId(OPTIONS));

    assertRefusal(commitWithId(transactionId, FUTURE_POSITION), "SNAPSHOT_TOO_OLD");

    Position position = cluster.waitForResult(client.fetchLatestPosition(OPTIONS));
    assertRefusal(commitWithId(transactionId, position), "CANCELLED");
  }

  @Test
  void acceptsRangeConditionWithPositionOfOtherClient() {
    Position position =
        cluster
            .waitForResult(
                cluster
                    .connectClient()
                    .getApi()
                    .commitConditionally(OPTIONS, List.of(), FuturePositionScenarioTest::putSeat))
            .position();

    var commit =
        client.commitConditionally(
            OPTIONS, createRangeCondition(position), FuturePositionScenarioTest::putSeat);

    assertThat(cluster.waitForResult(commit).kind()).isEqualTo(TransactionResult.Kind.COMMITTED);
  }

  @Test
  void comparesNoConditionBelowMinimumPosition() {
    var commit =
        client.commitConditionally(
            OPTIONS.withMinimumPosition(FUTURE_POSITION),
            List.of(Precondition.ofAbsence(SEAT)),
            FuturePositionScenarioTest::putSeat);

    assertRefusal(commit, "TIMEOUT");
  }

  @Test
  void returnsNoLatestPositionBelowMinimumPosition() {
    assertRefusal(
        client.fetchLatestPosition(OPTIONS.withMinimumPosition(FUTURE_POSITION)), "TIMEOUT");
  }

  private CompletableFuture<?> commitWithId(String transactionId, Position position) {
    return client.commitConditionally(
        OPTIONS,
        transactionId,
        createRangeCondition(position),
        FuturePositionScenarioTest::putSeat);
  }

  private void assertRefusal(CompletableFuture<?> call, String expectedReason) {
    Throwable failure = cluster.waitForResult(call.handle((_, error) -> error));
    assertThat(failure instanceof CompletionException ? failure.getCause() : failure)
        .isInstanceOf(NotAppliedException.class)
        .hasMessageContaining("reason=" + expectedReason);
  }

  private static List<Precondition> createRangeCondition(Position position) {
    return List.of(Precondition.ofUnchangedRange(ScanQuery.ofPartition(SEAT), position));
  }

  private static void putSeat(WriteOperations writes) {
    writes.put(SEAT, new byte[1]);
  }
}
