package io.sealstore.client.internal.transaction;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static io.sealstore.client.internal.ScriptedCluster.LATER_SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.POSITION;
import static io.sealstore.client.internal.ScriptedCluster.SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.createValue;
import static io.sealstore.client.internal.ScriptedCluster.encodeText;
import static io.sealstore.client.internal.ScriptedCluster.getFailure;
import static io.sealstore.client.internal.ScriptedCluster.getValue;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Precondition;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.WriteOperations;
import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ReserveReply;
import io.sealstore.protocol.message.ClientMessage.ReserveRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Mismatch;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.SnapshotSelector.Mode;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Rule 9 as the client implements it. */
class CommitTest {
  private static final Key KEY = Key.of("seat", "a");

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final byte[] value = encodeText("held");

  @ParameterizedTest
  @EnumSource(names = {"COMMITTED", "CANCELLED"})
  void cancelsResubmissionThatQuotaRefuses(Verdict verdict) {
    var result =
        cluster.client.commitConditionally(DEFAULT, List.of(), writes -> writes.put(KEY, value));
    cluster.answerRead(SNAPSHOT);
    TransactionRecord first = cluster.receiveRequest(CommitRequest.class).transaction();
    cluster.disconnectGateway();
    cluster.refuseRequest(CommitRequest.class, Refusal.Reason.QUOTA_EXCEEDED);

    assertThat(cluster.answerCommit(verdict, 0, /* isFromLog= */ true).transaction())
        .isEqualTo(TransactionRecord.ofCancellation(first.id(), first.originPosition()));
    if (verdict == Verdict.COMMITTED) {
      assertThat(getValue(result).position()).isEqualTo(new Position(POSITION));
    } else {
      assertThat(getFailure(result, NotAppliedException.class))
          .hasMessageContaining("QUOTA_EXCEEDED");
    }
  }

  @Test
  void resendsBlindWriteThatMeetsReservation() {
    var transaction = cluster.client.beginTransaction(DEFAULT);
    transaction.put(Key.of("t", "p"), new byte[1]);
    var result = transaction.commit();
    cluster.answerRead(SNAPSHOT);

    CommitRequest first = cluster.receiveRequest(CommitRequest.class);
    cluster.sendReply(new CommitReply(first.requestId(), Outcome.ofReservedKey(1), false));
    ReserveRequest turn = cluster.receiveRequest(ReserveRequest.class);
    cluster.sendReply(new ReserveReply(turn.requestId(), ReserveReply.Status.GRANTED, 0));
    CommitRequest second = cluster.acceptCommit();

    assertThat(second.transaction().mutations()).isEqualTo(first.transaction().mutations());
    assertThat(second.isResubmission()).isFalse();
    assertThat(second.contention().reservationId()).isEqualTo(turn.reservationId());
    assertThat(getValue(result)).isEqualTo(new Position(POSITION));
  }

  @Test
  void fetchesOriginOfBlindWriteOnlyWhenNoneIsRecent() {
    var result = startBlindWrite();
    assertThat(cluster.answerRead(SNAPSHOT).selector().mode()).isEqualTo(Mode.FRESH);
    assertThat(cluster.acceptCommit().transaction().originPosition()).isEqualTo(SNAPSHOT);
    assertThat(getValue(result).position()).isEqualTo(new Position(POSITION));

    var unusedSecond = startBlindWrite();
    assertThat(cluster.acceptCommit().transaction().originPosition())
        .isEqualTo(Position.getSnapshotAt(15));

    cluster.advanceTime(1500);
    var unusedThird = startBlindWrite();
    cluster.answerRead(LATER_SNAPSHOT);
    assertThat(cluster.acceptCommit().transaction().originPosition()).isEqualTo(LATER_SNAPSHOT);
  }

  @Test
  void keepsSnapshotButRenewsOriginOfLongTransaction() {
    var tx = cluster.client.beginTransaction(DEFAULT);
    var unusedRead = tx.get(KEY);
    cluster.answerRead(SNAPSHOT, createValue("free"));
    tx.put(KEY, value);
    cluster.advanceTime(5000);
    var result = tx.commit();
    cluster.answerRead(LATER_SNAPSHOT);
    TransactionRecord record =
        cluster.answerCommit(Verdict.SNAPSHOT_TOO_OLD, 0, true).transaction();
    long validationId = cluster.receiveRequest(ValidateRequest.class).requestId();
    cluster.sendReply(
        new ValidateReply(
            validationId, LATER_SNAPSHOT, new Outcome(Verdict.SNAPSHOT_TOO_OLD, 0, 0)));

    assertThat(record.snapshot()).isEqualTo(SNAPSHOT);
    assertThat(record.originPosition()).isEqualTo(LATER_SNAPSHOT);
    assertThat(getFailure(result, NotAppliedException.class).getReason())
        .isEqualTo(Reason.SNAPSHOT_TOO_OLD);
  }

  @Test
  void resubmitsUnchangedRecordThroughAnotherGateway() {
    var result = startBlindWrite();
    CommitRequest first = loseFirstCopy();
    value[0] = 'X';
    CommitRequest second = cluster.acceptCommit();

    assertThat(first.isResubmission()).isFalse();
    assertThat(second.isResubmission()).isTrue();
    assertThat(cluster.getLastGatewayId()).isEqualTo("g1");
    assertThat(second.transaction()).isEqualTo(first.transaction());
    assertThat(second.transaction().mutations().get(0).value()).isEqualTo(encodeText("held"));
    assertThat(getValue(result).attemptCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource(names = "QUOTA_EXCEEDED", mode = EnumSource.Mode.EXCLUDE)
  void acceptsOnlyTheLogsAnswerAfterResubmission(Refusal.Reason reason) {
    var result = startBlindWrite();
    CommitRequest first = loseFirstCopy();
    cluster.refuseRequest(CommitRequest.class, reason);
    cluster.answerCommit(Verdict.CONFLICT, 0, /* isFromLog= */ false);
    assertThat(result).isNotDone();

    CommitRequest last = cluster.acceptCommit();
    assertThat(last.isResubmission()).isTrue();
    assertThat(last.transaction()).isEqualTo(first.transaction());
    assertThat(getValue(result).kind()).isEqualTo(TransactionResult.Kind.COMMITTED);
  }

  @Test
  void reportsNotAppliedWhenRetryBudgetEndsAndEveryCopyWasRefused() {
    var result = startBlindWrite();
    cluster.answerRead(SNAPSHOT);
    int copyCount = 0;
    for (; !result.isDone(); copyCount++) {
      assertThat(
              cluster
                  .refuseRequest(CommitRequest.class, Refusal.Reason.OVERLOADED)
                  .isResubmission())
          .isFalse();
    }
    assertThat(copyCount).isEqualTo(21);
    assertThat(getFailure(result, NotAppliedException.class).getReason())
        .isEqualTo(Reason.OVERLOADED);
  }

  @Test
  void reportsUnknownOutcomeAtDeadlineAndResolvesIt() {
    var result = startBlindWrite();
    TransactionRecord record = loseFirstCopy().transaction();
    cluster.pauseClient(10_000);
    cluster.advanceTime(0);
    String transactionId = getFailure(result, OutcomeUnknownException.class).getTransactionId();

    var committed = cluster.client.resolveOutcome(DEFAULT, transactionId);
    CommitRequest lookup = cluster.acceptCommit();
    assertThat(lookup.isResubmission()).isTrue();
    assertThat(lookup.transaction())
        .isEqualTo(TransactionRecord.ofCancellation(record.id(), SNAPSHOT));
    assertThat(getValue(committed)).contains(new Position(POSITION));

    var cancelled = cluster.client.resolveOutcome(DEFAULT, transactionId);
    cluster.answerCommit(Verdict.CANCELLED, 0, true);
    assertThat(getValue(cancelled)).isEmpty();

    var forgotten = cluster.client.resolveOutcome(DEFAULT, transactionId);
    cluster.answerCommit(Verdict.UNKNOWN, 0, true);
    assertThat(getFailure(forgotten, OutcomeUnknownException.class))
        .hasMessageContaining("forgotten");

    String mistypedId =
        transactionId.substring(0, 9)
            + (transactionId.charAt(9) == '0' ? '1' : '0')
            + transactionId.substring(10);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> cluster.client.resolveOutcome(DEFAULT, mistypedId).join());
  }

  @Test
  void repeatsLookupAtHighPriorityThroughoutOverload() {
    var result = startBlindWrite();
    loseFirstCopy();
    cluster.pauseClient(10_000);
    cluster.advanceTime(0);
    String transactionId = getFailure(result, OutcomeUnknownException.class).getTransactionId();

    var lookup = cluster.client.resolveOutcome(DEFAULT, transactionId);
    for (int count = 0; count < 30 && !lookup.isDone(); count++) {
      cluster.refuseRequest(CommitRequest.class, Refusal.Reason.OVERLOADED);
    }

    assertThat(lookup).isNotDone();
    assertThat(cluster.acceptCommit().priority()).isEqualTo(Priority.HIGH);
    assertThat(getValue(lookup)).isPresent();
  }

  @Test
  void reusesSlotOnlyAfterKnownOutcome() {
    var unusedFirst = startBlindWrite();
    cluster.answerRead(SNAPSHOT);
    var first = cluster.acceptCommit().transaction().id();
    var unknown = startBlindWrite();
    var unusedConcurrent = startBlindWrite();
    var second = cluster.answerCommit(Verdict.UNKNOWN, 0, true).transaction().id();
    var unusedLater = startBlindWrite();
    var concurrent = cluster.acceptCommit().transaction().id();
    var later = cluster.acceptCommit().transaction().id();

    assertThat(getFailure(unknown, OutcomeUnknownException.class)).isNotNull();
    assertThat(second.slot()).isEqualTo(first.slot()).isNotIn(concurrent.slot(), later.slot());
    assertThat(concurrent.slot()).isNotEqualTo(later.slot());
    assertThat(second.sequence()).isGreaterThan(first.sequence());
  }

  @Test
  void separatesUnknownFromNotAppliedAtShutdown() {
    var inFlight = startBlindWrite();
    cluster.answerRead(SNAPSHOT);
    cluster.environment.shutDown();

    assertThat(getFailure(inFlight, OutcomeUnknownException.class)).hasMessageContaining("closed");
    assertThat(getFailure(startBlindWrite(), NotAppliedException.class).getReason())
        .isEqualTo(Reason.CLOSED);
  }

  @Test
  void retriesConditionalTransactionUntilItsConditionFails() {
    var result =
        cluster.client.commitConditionally(
            DEFAULT, Map.of(KEY, 7L), writes -> writes.put(KEY, value));
    cluster.answerRead(SNAPSHOT);
    CommitRequest first = cluster.answerCommit(Verdict.CONFLICT, KEY.getHash(), false);
    CommitRequest second = cluster.receiveRequest(CommitRequest.class);
    var mismatch = new Mismatch(0, new VersionedValue(8, value), true);
    var outcome = new Outcome(Verdict.CANCELLED, SNAPSHOT, 0);
    cluster.sendReply(
        new CommitReply(
            second.requestId(),
            outcome,
            false,
            SNAPSHOT,
            List.of(),
            List.of(mismatch),
            ReadTime.NONE));

    assertThat(second.conditions()).containsExactly(Condition.ofVersion(KEY, 7));
    assertThat(second.transaction().id()).isNotEqualTo(first.transaction().id());
    assertThat(second.transaction().originPosition()).isEqualTo(SNAPSHOT);
    var failure = getFailure(result, NotAppliedException.class);
    assertThat(failure.getReason()).isEqualTo(Reason.CONDITION_FAILED);
    assertThat(failure.getFailedPreconditions().get(0).record().orElseThrow().value())
        .isEqualTo(value);
    assertThat(failure.getKey()).contains(KEY);
  }

  @Test
  void mergesCounterUpdatesAndNamesTheCounterOutOfBounds() {
    var tx = cluster.client.beginTransaction(DEFAULT);
    tx.addToCounter(KEY, -5, 0);
    tx.addToCounter(KEY, 3, Long.MIN_VALUE);
    var result = tx.commit();
    cluster.answerRead(SNAPSHOT);
    CommitRequest request =
        cluster.answerCommit(Verdict.OUT_OF_BOUNDS, KEY.toCounterKey().getHash(), true);

    assertThat(request.transaction().counterUpdates())
        .containsExactly(new CounterUpdate(KEY.toCounterKey(), -2, 3));
    assertThat(getFailure(result, NotAppliedException.class).getKey()).contains(KEY);
  }

  @Test
  void namesSystemCounterOutOfBounds() {
    Key counter = Key.ofSystemTable("restore", new byte[0], new byte[0]);
    var result =
        cluster.client.commitConditionally(
            DEFAULT, Map.of(), writes -> writes.addToCounter(counter, -1, -1));
    cluster.answerRead(SNAPSHOT);
    cluster.answerCommit(Verdict.OUT_OF_BOUNDS, counter.toCounterKey().getHash(), true);

    assertThat(getFailure(result, NotAppliedException.class).getKey()).contains(counter);
  }

  @Test
  void rejectsConditionsThatMakeTransactionTooLargeOnCallersThread() {
    Consumer<WriteOperations> writer =
        writes -> {
          for (int index = 0; index < 8; index++) {
            Key key = Key.of("t", "p" + index);
            writes.put(key, new byte[Limits.MAX_TRANSACTION_BYTES / 8 - key.getEncoded().length]);
          }
        };

    ScanQuery range = ScanQuery.ofPartition(KEY).withRange(new byte[992], new byte[0]);
    List<Precondition> preconditions = Collections.nCopies(228, Precondition.ofEmptyRange(range));

    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> cluster.client.commitConditionally(DEFAULT, preconditions, writer).isDone())
        .withMessageContaining("transactionBytes=8616608");
    assertThat(cluster.hasRequests()).isFalse();
  }

  private CompletableFuture<TransactionResult<Boolean>> startBlindWrite() {
    return cluster.client.runTransaction(tx -> {
      tx.put(KEY, value);
      return completedFuture(true);
    });
  }

  private CommitRequest loseFirstCopy() {
    cluster.answerRead(SNAPSHOT);
    CommitRequest request = cluster.receiveRequest(CommitRequest.class);
    cluster.disconnectGateway();
    return request;
  }
}
