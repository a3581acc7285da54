package io.sealstore.client.internal.transaction;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static io.sealstore.client.internal.ScriptedCluster.LATER_SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.POSITION;
import static io.sealstore.client.internal.ScriptedCluster.SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.createValue;
import static io.sealstore.client.internal.ScriptedCluster.getFailure;
import static io.sealstore.client.internal.ScriptedCluster.getValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.ReadMode;
import io.sealstore.client.Retry;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ReserveReply;
import io.sealstore.protocol.message.ClientMessage.ReserveRequest;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ClientMessage.UnreserveRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SnapshotSelector.Mode;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retries and rule 10. */
class TransactionRunnerTest {
  private static final Key SEAT = Key.of("seat", "a");
  private static final VersionedValue FREE = createValue("free");
  private static final VersionedValue HELD = createValue("held");

  private final ScriptedCluster cluster = new ScriptedCluster();

  @Test
  void queuesAfterRefusalForReservationAndReleasesUnusedTurn() {
    var result = cluster.client.runTransaction(TransactionRunnerTest::holdSeat);
    cluster.answerRead(SNAPSHOT, FREE);
    long commitId = cluster.receiveRequest(CommitRequest.class).requestId();
    cluster.sendReply(new CommitReply(commitId, Outcome.ofReservedKey(SEAT.getHash()), false));

    ReserveRequest first = cluster.receiveRequest(ReserveRequest.class);
    cluster.sendReply(new ReserveReply(first.requestId(), ReserveReply.Status.WAITING, 0));
    ReserveRequest second = cluster.receiveRequest(ReserveRequest.class);
    cluster.sendReply(new ReserveReply(second.requestId(), ReserveReply.Status.GRANTED, POSITION));

    assertThat(second.reservationId()).isEqualTo(first.reservationId());
    assertThat(first.claim().reads().keyHashes()).containsExactly(SEAT.getHash());
    assertThat(first.claim().writes()).contains(SEAT);
    assertThat(cluster.answerRead(LATER_SNAPSHOT, HELD).selector())
        .isEqualTo(
            new SnapshotSelector(Mode.AT_LEAST, SNAPSHOT, POSITION)
                .withAttempt(0, first.reservationId()));
    assertThat(cluster.receiveRequest(UnreserveRequest.class).reservationId())
        .isEqualTo(first.reservationId());
    assertThat(result).isNotDone();
    cluster.receiveRequest(ValidateRequest.class);
  }

  @Test
  void skipsBarrierAndThenReadsOwnCommit() {
    var result = cluster.client.runTransaction(TransactionRunnerTest::holdSeat);
    assertThat(cluster.answerRead(SNAPSHOT, FREE).selector())
        .isEqualTo(new SnapshotSelector(Mode.AT_LEAST, 0, 0));
    var record = cluster.acceptCommit().transaction();
    assertThat(record.reads().keyHashes()).containsExactly(SEAT.getHash());
    assertThat(record.originPosition()).isEqualTo(SNAPSHOT).isEqualTo(record.snapshot());
    assertThat(getValue(result).value()).isTrue();

    var unusedOwn =
        cluster.client.runTransaction(transaction -> transaction.get(Key.of("t", "other")));
    assertThat(cluster.receiveRequest(ReadRequest.class).selector().position()).isEqualTo(POSITION);
    var unusedOther =
        cluster.core.createClient(cluster.channel).runTransaction(TransactionRunnerTest::holdSeat);
    assertThat(cluster.receiveRequest(ReadRequest.class).selector().position()).isZero();
  }

  @Test
  void retriesWithoutDelayAndOnlyPrefersPositionFromFilter() {
    var result = cluster.client.runTransaction(TransactionRunnerTest::holdSeat);
    cluster.answerRead(SNAPSHOT, FREE);
    cluster.answerCommit(Verdict.CONFLICT, SEAT.getHash(), /* isFromLog= */ false);
    assertThat(cluster.answerRead(SNAPSHOT, FREE).selector())
        .isEqualTo(new SnapshotSelector(Mode.FRESH, SNAPSHOT, POSITION));
    var contention =
        cluster.answerCommit(Verdict.CONFLICT, SEAT.getHash(), /* isFromLog= */ true).contention();
    assertThat(cluster.answerRead(LATER_SNAPSHOT, HELD).selector())
        .isEqualTo(
            new SnapshotSelector(Mode.AT_LEAST, POSITION, 0)
                .withAttempt(ScriptedCluster.PASSED_MILLIS, 0));

    assertThat(contention.reservationId()).isZero();
    assertThat(getValue(result).value()).isFalse();
    assertThat(getValue(result).attemptCount()).isEqualTo(3);
    assertThat(cluster.getNanoTime()).isZero();
  }

  @Test
  void listsCauseOfEachRetry() {
    var result = cluster.client.runTransaction(TransactionRunnerTest::holdSeat);
    cluster.answerRead(SNAPSHOT, FREE);
    cluster.answerCommit(Verdict.CONFLICT, SEAT.getHash(), /* isFromLog= */ true);
    cluster.refuseRequest(ReadRequest.class, Refusal.Reason.SNAPSHOT_TOO_OLD);
    cluster.answerRead(LATER_SNAPSHOT, FREE);
    cluster.acceptCommit();

    assertThat(getValue(result).retries())
        .containsExactly(
            new Retry(Retry.Cause.CONFLICT, Optional.of(SEAT)),
            new Retry(Retry.Cause.SNAPSHOT_TOO_OLD, Optional.empty()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"conflict", "old snapshot", "overload", "silence"})
  void reportsPassedDeadlineAsTimeout(String lastEvent) {
    var options = DEFAULT.withTimeout(Duration.ofMillis(100)).withPriority(Priority.HIGH);
    var result = cluster.client.runTransaction(options, TransactionRunnerTest::holdSeat);
    cluster.answerRead(SNAPSHOT, FREE);
    cluster.answerCommit(Verdict.CONFLICT, SEAT.getHash(), /* isFromLog= */ true);
    if (lastEvent.equals("conflict")) {
      cluster.answerRead(LATER_SNAPSHOT, FREE);
    }

    cluster.pauseClient(100);
    switch (lastEvent) {
      case "conflict" -> cluster.answerCommit(Verdict.CONFLICT, SEAT.getHash(), true);
      case "old snapshot" ->
          cluster.refuseRequest(ReadRequest.class, Refusal.Reason.SNAPSHOT_TOO_OLD);
      case "overload" -> cluster.refuseRequest(ReadRequest.class, Refusal.Reason.OVERLOADED);
      default -> cluster.receiveRequest(ReadRequest.class);
    }
    cluster.advanceTime(100);

    var failure = getFailure(result, NotAppliedException.class);
    assertThat(failure.getReason()).isEqualTo(Reason.TIMEOUT);
    assertThat(failure.getKey()).contains(SEAT);
    assertThat(failure.getRetries())
        .containsExactly(new Retry(Retry.Cause.CONFLICT, Optional.of(SEAT)));
  }

  @Test
  void namesConflictingKeyAfterLastAttempt() {
    var result =
        cluster.client.runTransaction(
            DEFAULT.withMaxAttemptCount(1), TransactionRunnerTest::holdSeat);
    cluster.answerRead(SNAPSHOT, FREE);
    cluster.answerCommit(Verdict.CONFLICT, SEAT.getHash(), true);

    var failure = getFailure(result, NotAppliedException.class);
    assertThat(failure.getReason()).isEqualTo(Reason.CONFLICT);
    assertThat(failure.getKey()).contains(SEAT);
  }

  @Test
  void namesCounterOfConflictAsItsCallerDoes() {
    var result =
        cluster.client.runTransaction(
            DEFAULT.withMaxAttemptCount(2),
            tx -> tx.getCounter(SEAT).thenRun(() -> tx.delete(SEAT)));
    cluster.answerRead(SNAPSHOT, VersionedValue.ABSENT);
    cluster.answerCommit(Verdict.CONFLICT, SEAT.toCounterKey().getHash(), true);
    grantTurn();
    cluster.answerRead(LATER_SNAPSHOT, VersionedValue.ABSENT);
    cluster.answerCommit(Verdict.CONFLICT, SEAT.toCounterKey().getHash(), true);

    var failure = getFailure(result, NotAppliedException.class);
    assertThat(failure.getKey()).contains(SEAT);
    assertThat(failure.getRetries().get(0).key()).contains(SEAT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void returnsResultOfLastAttemptThatUsesSnapshotViewAndWritesNothing(int attemptCount) {
    var result =
        cluster.client.runTransaction(
            DEFAULT.withMaxAttemptCount(attemptCount),
            tx -> holdSeat(tx).thenCompose(isHeld -> tx.getSnapshotView().get(Key.of("t", "p"))));
    if (attemptCount == 2) {
      cluster.answerRead(SNAPSHOT, FREE);
      cluster.answerRead(SNAPSHOT, FREE);
      cluster.answerCommit(Verdict.CONFLICT, SEAT.getHash(), true);
      grantTurn();
    }
    assertThat(cluster.answerRead(LATER_SNAPSHOT, HELD).selector().mode()).isEqualTo(Mode.FRESH);
    cluster.answerRead(LATER_SNAPSHOT, FREE);

    assertThat(getValue(result).value()).contains(FREE.value());
  }

  @Test
  void returnsCurrentPositionOfTransactionWithoutServerRead() {
    var options = DEFAULT.withMinimumPosition(new Position(POSITION));
    var stale =
        cluster.client.runReadOnly(
            options.withReadMode(ReadMode.STALE), tx -> tx.getAll(List.of()));
    assertThat(getValue(stale).position().value()).isEqualTo(POSITION);

    var current = cluster.client.runTransaction(options, tx -> tx.getAll(List.of()));
    assertThat(cluster.answerRead(LATER_SNAPSHOT).selector())
        .isEqualTo(new SnapshotSelector(Mode.FRESH, POSITION, 0, /* callerPosition= */ POSITION));
    assertThat(getValue(current).position().value()).isEqualTo(LATER_SNAPSHOT);
  }

  @Test
  void rejectsNullOption() {
    assertThatNullPointerException()
        .isThrownBy(() -> DEFAULT.withPriority(null))
        .withMessage("priority is null");
    assertThatNullPointerException()
        .isThrownBy(() -> DEFAULT.withReadMode(null))
        .withMessage("readMode is null");
  }

  @Test
  void validatesAttemptWithoutWrites() {
    var result = cluster.client.runTransaction(TransactionRunnerTest::holdSeat);
    cluster.answerRead(SNAPSHOT, HELD);
    assertThat(result).isNotDone();
    answerValidation(Verdict.COMMITTED);

    assertThat(getValue(result).position()).isEqualTo(new Position(LATER_SNAPSHOT));
  }

  @Test
  void discardsExceptionFromStaleReadsAndNeedsNoSecondBarrier() {
    var result = cluster.client.runTransaction(tx -> tx.get(SEAT).thenApply(Optional::orElseThrow));
    cluster.answerRead(SNAPSHOT, VersionedValue.ABSENT);
    answerValidation(Verdict.CONFLICT);

    assertThat(cluster.answerRead(LATER_SNAPSHOT, FREE).selector())
        .isEqualTo(new SnapshotSelector(Mode.AT_LEAST, LATER_SNAPSHOT, 0));
    assertThat(getValue(result).value()).isEqualTo(FREE.value());
  }

  @Test
  void returnsValidatedExceptionWithoutCommitting() {
    var exception = new IllegalStateException("declined");
    var result =
        cluster.client.runTransaction(tx ->
            holdSeat(tx).thenCompose(isHeld -> CompletableFuture.<Boolean>failedFuture(exception)));
    cluster.answerRead(SNAPSHOT, FREE);
    answerValidation(Verdict.COMMITTED);

    assertThat(getFailure(result, IllegalStateException.class)).isSameAs(exception);
    assertThat(cluster.hasRequests()).isFalse();
  }

  @Test
  void usesBarrierInsteadOfValidationUnlessStale() {
    var results =
        new CompletableFuture<?>[] {
          cluster.client.runReadOnly(tx -> tx.get(SEAT)),
          cluster.client.runTransaction(DEFAULT.withReadMode(ReadMode.BARRIER), tx -> tx.get(SEAT)),
          cluster.client.beginTransaction(DEFAULT).get(SEAT)
        };
    for (CompletableFuture<?> result : results) {
      assertThat(cluster.answerRead(SNAPSHOT, FREE).selector().mode()).isEqualTo(Mode.FRESH);
      assertThat(result).isCompleted();
    }
    var stale =
        cluster.client.runReadOnly(
            DEFAULT.withReadMode(ReadMode.STALE).withMinimumPosition(new Position(POSITION)),
            tx -> tx.get(SEAT));
    assertThat(cluster.answerRead(LATER_SNAPSHOT, FREE).selector())
        .isEqualTo(new SnapshotSelector(Mode.AT_LEAST, POSITION, 0, POSITION));
    assertThat(stale).isCompleted();
  }

  @Test
  void repeatsResultThatDependsOnUnvalidatedSnapshotRead() {
    Key other = Key.of("seat", "b");
    var result =
        cluster.client.runTransaction(
            tx -> tx.get(SEAT).thenCompose(seat -> tx.getSnapshotView().get(other)));
    cluster.answerRead(SNAPSHOT, FREE);
    cluster.answerRead(SNAPSHOT, FREE);
    assertThat(cluster.answerRead(LATER_SNAPSHOT, FREE).selector().mode()).isEqualTo(Mode.FRESH);
    cluster.answerRead(LATER_SNAPSHOT, HELD);

    assertThat(getValue(result).value()).contains(HELD.value());
  }

  @Test
  void neverCommitsAfterFailedReadThatFunctionIgnored() {
    var result =
        cluster.client.runTransaction(tx ->
            tx.get(SEAT)
                .handle((value, error) -> {
                  tx.delete(SEAT);
                  return error == null;
                }));
    cluster.refuseRequest(ReadRequest.class, Refusal.Reason.SNAPSHOT_TOO_OLD);
    assertThat(cluster.answerRead(SNAPSHOT, FREE).selector().mode()).isEqualTo(Mode.FRESH);
    cluster.acceptCommit();

    assertThat(getValue(result).value()).isTrue();
  }

  @Test
  void returnsFirstPositionWhenIdempotencyKeyLosesRace() {
    Key recordKey = IdempotencyRecord.createKey("order-1");
    var result =
        cluster.client.runTransaction(
            DEFAULT.withIdempotencyKey("order-1"), TransactionRunnerTest::holdSeat);
    cluster.answerStartAndRead(SNAPSHOT, VersionedValue.ABSENT, FREE);
    var record = cluster.answerCommit(Verdict.CONFLICT, recordKey.getHash(), true).transaction();
    cluster.answerRead(
        LATER_SNAPSHOT, new VersionedValue(POSITION, new byte[] {1, 0, 0, 0, 0, 0, 0, 0, 0}), FREE);

    assertThat(record.reads().keyHashes()).contains(recordKey.getHash());
    assertThat(record.mutations()).map(Mutation::key).containsExactly(SEAT, recordKey);
    assertThat(getValue(result).isDuplicate()).isTrue();
    assertThat(getValue(result).position()).isEqualTo(new Position(POSITION));
    assertThat(cluster.hasRequests()).isFalse();
  }

  @Test
  void retriesAfterBarrierIfReadsAreTooLargeToValidate() {
    byte[] bound = new byte[Limits.MAX_SORT_KEY_BYTES];
    ScanQuery query =
        ScanQuery.ofPartition("t", "p").withRange(bound, Arrays.copyOf(bound, bound.length + 1));
    int scanCount = Limits.MAX_FRAME_BYTES / (2 * bound.length);
    var unused =
        cluster.client.runTransaction(tx ->
            CompletableFuture.allOf(
                Stream.generate(() -> tx.scan(query))
                    .limit(scanCount)
                    .toArray(CompletableFuture<?>[]::new)));
    for (int count = 0; count < scanCount; count++) {
      long requestId = cluster.receiveRequest(ScanRequest.class).requestId();
      cluster.sendReply(new ScanReply(requestId, SNAPSHOT, List.of(), false, new byte[0]));
    }

    assertThat(cluster.receiveRequest(ScanRequest.class).selector().mode()).isEqualTo(Mode.FRESH);
  }

  private static CompletableFuture<Boolean> holdSeat(AsyncTransaction tx) {
    return tx.get(SEAT)
        .thenApply(seat -> {
          boolean isFree = Arrays.equals(seat.orElseThrow(), FREE.value());
          if (isFree) {
            tx.put(SEAT, HELD.value());
          }
          return isFree;
        });
  }

  private void grantTurn() {
    long requestId = cluster.receiveRequest(ReserveRequest.class).requestId();
    cluster.sendReply(new ReserveReply(requestId, ReserveReply.Status.GRANTED, POSITION));
  }

  private void answerValidation(Verdict verdict) {
    ValidateRequest request = cluster.receiveRequest(ValidateRequest.class);
    assertThat(request.snapshot()).isEqualTo(SNAPSHOT);
    assertThat(request.reads().keyHashes()).containsExactly(SEAT.getHash());
    cluster.sendReply(
        new ValidateReply(
            request.requestId(), LATER_SNAPSHOT, new Outcome(verdict, POSITION, SEAT.getHash())));
  }
}
