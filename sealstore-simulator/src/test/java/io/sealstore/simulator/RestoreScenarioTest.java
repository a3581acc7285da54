package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static io.sealstore.transaction.replay.RestoreFence.COUNTER_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Precondition;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.WriteOperations;
import io.sealstore.client.internal.transaction.PrintableIds;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.message.AdminMessage.AdminFailure;
import io.sealstore.protocol.message.AdminMessage.AdvanceRequest;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.AdminMessage.ImportTimeRequest;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.transaction.format.TimeHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The steps of a restore (rule 12), between which other clients run and nodes fail. */
class RestoreScenarioTest {
  private static final long START_OFFSET = 3000;
  private static final long BASE_POSITION = Position.getSnapshotAt(START_OFFSET - 1);
  private static final Position OLD_POSITION = new Position(Position.getSnapshotAt(5));
  private static final long REPLACED_FENCE = -7;
  private static final Key SEAT = Key.of("seat", "1");
  private static final Key LATER_SEAT = Key.of("seat", "2");
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(RECOVERY_TIMEOUT);

  /** The calls that take an idempotency key. */
  enum CallKind {
    FUNCTION,
    CONDITIONAL,
    FIXED_ID
  }

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 2, 2, 0));
  private final AsyncSealstoreClient restorer = cluster.connectClient().getApi();
  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void excludesClientsAcrossARestart(boolean hasCheckpoint) {
    cluster.waitForResult(setFence(beginRestore()));
    restoreSeat(SEAT);
    restartNodes(hasCheckpoint);

    assertFailure(
        commitWrites(client, writes -> writes.put(LATER_SEAT, new byte[1])),
        Reason.INVALID_REQUEST);
    assertFailure(
        commitWrites(client, writes -> writes.delete(LATER_SEAT)), Reason.INVALID_REQUEST);
    assertFailure(client.runReadOnly(OPTIONS, tx -> tx.get(SEAT)), Reason.INVALID_REQUEST);
    assertFailure(readChanges(new Position(BASE_POSITION)), Reason.INVALID_REQUEST);

    finishRestore();
    cluster.waitForResult(commitWrites(client, writes -> writes.delete(SEAT)));
    new ConvergenceCheck(cluster).waitUntilConverged();
  }

  @ParameterizedTest
  @EnumSource
  void answersRepeatOnlyAfterRestore(CallKind kind) {
    cluster.waitForResult(setFence(beginRestore()));
    assertFailure(startRepeat(kind, Duration.ofSeconds(1)), Reason.TIMEOUT);

    var repeat = startRepeat(kind, RECOVERY_TIMEOUT);
    cluster.runFor(Duration.ofSeconds(1));
    byte[] record = new IdempotencyRecord(OptionalLong.empty(), null).encodeValue();
    cluster.waitForResult(
        commitWrites(
            restorer,
            writes -> {
              writes.put(IdempotencyRecord.createKey("payment"), record);
              writes.addToCounter(COUNTER_NAME, 0, Long.MIN_VALUE);
            }));
    finishRestore();

    assertThat(cluster.waitForResult(repeat).isDuplicate()).isTrue();
  }

  @Test
  void cancelsIdThatIsRefusedDuringRestore() {
    cluster.waitForResult(setFence(beginRestore()));
    String transactionId = cluster.waitForResult(client.createTransactionId(OPTIONS));
    List<Precondition> preconditions = List.of(Precondition.ofAbsence(SEAT));
    Supplier<CompletableFuture<?>> copy =
        () ->
            client.commitConditionally(
                OPTIONS, transactionId, preconditions, writes -> writes.put(SEAT, new byte[1]));

    assertFailure(copy.get(), Reason.INVALID_REQUEST);
    finishRestore();

    assertFailure(copy.get(), Reason.CANCELLED);
  }

  @Test
  void raisesOnlyItsOwnFenceAcrossTheGap() {
    AsyncTransaction fence = restorer.beginTransaction(OPTIONS);
    cluster.waitForResult(fence.getCounter(COUNTER_NAME));
    fence.addToCounter(COUNTER_NAME, -7, -7, -7);
    cluster.waitForResult(fence.commit());
    advanceOffsets();

    assertFailure(raiseFence(/* fromValue= */ -8), Reason.OUT_OF_BOUNDS);
    cluster.waitForResult(raiseFence(/* fromValue= */ -7));
    restoreSeat(SEAT);
    finishRestore();

    String oldId =
        PrintableIds.formatId(
            TransactionRecord.ofCancellation(new TransactionId(7, 0, 1), OLD_POSITION.value()),
            cluster.getLayout().logId());
    assertThatThrownBy(() -> cluster.waitForResult(client.resolveOutcome(OPTIONS, oldId)))
        .hasCauseInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void ignoresLateGapOfReplacedRestore() {
    long epoch = cluster.getLayout().epoch();
    cluster.waitForResult(setFence(beginRestore()));
    finishRestore();

    for (SimulatedNode server : cluster.getNodes(Role.LAYOUT)) {
      cluster
          .getOperator()
          .sendRequest(server.getId(), id -> new AdvanceRequest(id, 2 * START_OFFSET, epoch));
    }
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getLayout().startOffset()).isEqualTo(START_OFFSET);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trimsOnlyForRestoreThatHoldsFence(boolean isReplacementFinished) {
    cluster.waitForResult(setFence(beginRestore()));
    LongSupplier trimOffset =
        () -> cluster.getReplicas(0).getFirst().getHealth().storage().trimOffset();
    sendToReader(id -> new CheckpointRequest(id, -BASE_POSITION));
    long restoreTrimOffset = trimOffset.getAsLong();
    assertThat(restoreTrimOffset).isGreaterThan(START_OFFSET);
    restoreSeat(SEAT);
    if (isReplacementFinished) {
      finishRestore();
    }

    MessageRule failures = cluster.holdMessages(AdminFailure.class);
    sendToReader(id -> new CheckpointRequest(id, REPLACED_FENCE));

    assertThat(trimOffset.getAsLong()).isEqualTo(restoreTrimOffset);
    assertThat(failures.getHeldMessages()).hasSize(1);
  }

  @Test
  void ignoresLogTimeOfReplacedRestore() {
    cluster.waitForResult(setFence(beginRestore()));
    LongSupplier logMillis = () -> cluster.getNode("reader-0").getHealth().reader().logTimeMillis();
    long aheadMillis = logMillis.getAsLong() + Duration.ofDays(1).toMillis();
    byte[] timeState =
        RecordCodec.encode(new TimeHistory(aheadMillis, List.of(), new long[0], new long[0]));

    sendToReader(id -> new ImportTimeRequest(id, timeState, REPLACED_FENCE));

    assertThat(logMillis.getAsLong()).isLessThan(aheadMillis);
  }

  @Test
  void doesNotBeginAfterAnAcknowledgedWrite() {
    AsyncTransaction fence = beginRestore();
    cluster.waitForResult(commitWrites(client, writes -> writes.delete(SEAT)));

    assertFailure(setFence(fence), Reason.CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesPositionsOfTheOldLogAndOfTheRestore(boolean hasCheckpoint) {
    cluster.waitForResult(setFence(beginRestore()));
    restoreSeat(SEAT);
    Position partialSnapshot = cluster.waitForResult(client.fetchLatestPosition(OPTIONS));
    restoreSeat(LATER_SEAT);
    finishRestore();
    restartNodes(hasCheckpoint);

    assertThat(findReadRefusals(partialSnapshot)).containsExactly(Refusal.Reason.SNAPSHOT_TOO_OLD);
    assertFailure(readChanges(partialSnapshot), Reason.POSITION_TRIMMED);
    assertFailure(readChanges(OLD_POSITION), Reason.POSITION_TRIMMED);
    String oldId =
        PrintableIds.formatId(
            TransactionRecord.ofCancellation(new TransactionId(7, 0, 1), OLD_POSITION.value()),
            cluster.getLayout().logId());
    assertThatThrownBy(() -> cluster.waitForResult(client.resolveOutcome(OPTIONS, oldId)))
        .hasCauseInstanceOf(OutcomeUnknownException.class);
  }

  private CompletableFuture<? extends TransactionResult<?>> startRepeat(
      CallKind kind, Duration timeout) {
    TransactionOptions options = OPTIONS.withTimeout(timeout).withIdempotencyKey("payment");
    Consumer<WriteOperations> writer = writes -> writes.put(SEAT, new byte[1]);
    return switch (kind) {
      case FUNCTION -> client.runTransaction(options, tx -> tx.get(SEAT));
      case CONDITIONAL -> client.commitConditionally(options, List.of(), writer);
      case FIXED_ID ->
          client.commitConditionally(
              options,
              cluster.waitForResult(client.createTransactionId(OPTIONS)),
              List.of(),
              writer);
    };
  }

  private void sendToReader(LongFunction<Message> requestFactory) {
    cluster.getOperator().sendRequest("reader-0", requestFactory);
    cluster.runFor(Duration.ofSeconds(5));
  }

  private AsyncTransaction beginRestore() {
    AsyncTransaction fence = restorer.beginTransaction(OPTIONS);
    cluster.waitForResult(fence.getCounter(COUNTER_NAME));
    advanceOffsets();
    return fence;
  }

  private CompletableFuture<?> raiseFence(long fromValue) {
    return commitWrites(
        restorer,
        writes ->
            writes.addToCounter(
                COUNTER_NAME, -BASE_POSITION - fromValue, -BASE_POSITION, -BASE_POSITION));
  }

  private void advanceOffsets() {
    for (SimulatedNode server : cluster.getNodes(Role.LAYOUT)) {
      cluster.getOperator().sendRequest(server.getId(), id -> new AdvanceRequest(id, START_OFFSET));
    }
    cluster.waitUntil(() -> cluster.getLayout().startOffset() == START_OFFSET, RECOVERY_TIMEOUT);
  }

  private static CompletableFuture<Position> setFence(AsyncTransaction fence) {
    fence.addToCounter(COUNTER_NAME, -BASE_POSITION, -BASE_POSITION);
    return fence.commit();
  }

  private void restoreSeat(Key seat) {
    cluster.waitForResult(
        commitWrites(
            restorer,
            writes -> {
              writes.put(seat, new byte[2]);
              writes.addToCounter(COUNTER_NAME, 0, Long.MIN_VALUE);
            }));
  }

  private void finishRestore() {
    cluster.waitForResult(
        commitWrites(restorer, writes -> writes.addToCounter(COUNTER_NAME, BASE_POSITION, 0)));
  }

  private void restartNodes(boolean hasCheckpoint) {
    if (hasCheckpoint) {
      SimulatedNode reader = cluster.getNodes(Role.READER).getFirst();
      cluster.getOperator().sendRequest(reader.getId(), CheckpointRequest::new);
      cluster.waitUntil(
          () -> cluster.getReplicas(0).getFirst().getHealth().storage().trimOffset() > START_OFFSET,
          RECOVERY_TIMEOUT);
    }
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilServing();
    cluster.runFor(Duration.ofSeconds(1));
  }

  /** No call of the client library selects a snapshot in the past. */
  private List<Refusal.Reason> findReadRefusals(Position snapshot) {
    List<Refusal.Reason> reasons = new ArrayList<>();
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof Refusal refusal && !reasons.contains(refusal.reason())) {
            reasons.add(refusal.reason());
          }
        });
    var selector = SnapshotSelector.ofExact(snapshot.value());
    cluster
        .getOperator()
        .sendRequest(
            cluster.getNodes(Role.GATEWAY).getFirst().getId(),
            id -> new ReadRequest(id, Priority.NORMAL, selector, List.of(LATER_SEAT)));
    cluster.runFor(Duration.ofSeconds(1));
    return List.copyOf(reasons);
  }

  private CompletableFuture<?> readChanges(Position after) {
    return client.readChanges(OPTIONS, after, Set.of());
  }

  private static CompletableFuture<?> commitWrites(
      AsyncSealstoreClient committer, Consumer<WriteOperations> writer) {
    return committer.commitConditionally(OPTIONS, Map.of(), writer);
  }

  private void assertFailure(CompletableFuture<?> call, Reason expectedReason) {
    assertThatThrownBy(() -> cluster.waitForResult(call))
        .cause()
        .isInstanceOfSatisfying(
            NotAppliedException.class, e -> assertThat(e.getReason()).isEqualTo(expectedReason));
  }
}
