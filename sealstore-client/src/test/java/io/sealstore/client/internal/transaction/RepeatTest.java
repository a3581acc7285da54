package io.sealstore.client.internal.transaction;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static io.sealstore.client.internal.ScriptedCluster.LATER_SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.POSITION;
import static io.sealstore.client.internal.ScriptedCluster.SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.createValue;
import static io.sealstore.client.internal.ScriptedCluster.getFailure;
import static io.sealstore.client.internal.ScriptedCluster.getValue;
import static io.sealstore.protocol.transaction.VersionedValue.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Precondition;
import io.sealstore.client.ReadMode;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply.Status;
import io.sealstore.protocol.message.ClientMessage.CloseKeyRequest;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ReserveReply;
import io.sealstore.protocol.message.ClientMessage.ReserveRequest;
import io.sealstore.protocol.message.ClientMessage.UnreserveRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that repeat an idempotency key. */
class RepeatTest {
  private static final Key SEAT = Key.of("seat", "a");
  private static final Key RECORD_KEY = IdempotencyRecord.createKey("order");
  private static final TransactionOptions OPTIONS = DEFAULT.withIdempotencyKey("order");
  private static final TransactionOptions SHORT_OPTIONS =
      OPTIONS.withTimeout(Duration.ofMillis(100));
  private static final VersionedValue RECORD =
      new VersionedValue(
          POSITION, new IdempotencyRecord(OptionalLong.empty(), new byte[5000]).encodeValue());

  private final ScriptedCluster cluster = new ScriptedCluster();

  @Test
  void findsDuplicateInOnlyAttemptThatUsesSnapshotView() {
    var result =
        cluster.client.runTransaction(
            OPTIONS.withMaxAttemptCount(1),
            tx -> tx.getSnapshotView().scan(ScanQuery.ofPartition(SEAT)));
    cluster.answerStartAndRead(LATER_SNAPSHOT, RECORD);

    assertThat(getValue(result).isDuplicate()).isTrue();
  }

  @Test
  void validatesOnlyIdempotencyKeyOfDuplicate() {
    var result =
        cluster.client.runTransaction(
            OPTIONS, tx -> tx.getSnapshotView().scan(ScanQuery.ofPartition(SEAT)));
    cluster.answerStartAndRead(LATER_SNAPSHOT, RECORD);
    ValidateRequest request = cluster.receiveRequest(ValidateRequest.class);
    cluster.sendReply(
        new ValidateReply(
            request.requestId(), LATER_SNAPSHOT, new Outcome(Verdict.COMMITTED, 0, 0)));

    assertThat(request.reads().keyHashes()).containsExactly(RECORD_KEY.getHash());
    assertThat(getValue(result).isDuplicate()).isTrue();
    assertThat(getValue(result).attemptCount()).isEqualTo(1);
  }

  @Test
  void returnsStoredResultAboveMaxReadBytes() {
    var result =
        cluster.client.runTransaction(
            OPTIONS.withReadMode(ReadMode.BARRIER).withMaxReadBytes(4096),
            RepeatTest::sellFreeSeat);
    cluster.answerStartAndRead(LATER_SNAPSHOT, RECORD, ABSENT);

    assertThat(getValue(result).storedResult().orElseThrow()).hasSize(5000);
  }

  @Test
  void returnsDuplicateWhenLastAttemptLosesToItsOwnKey() {
    var result =
        cluster.client.runTransaction(OPTIONS.withMaxAttemptCount(1), RepeatTest::sellFreeSeat);
    cluster.answerStartAndRead(SNAPSHOT, ABSENT, ABSENT);
    cluster.answerCommit(Verdict.CONFLICT, RECORD_KEY.getHash(), /* isFromLog= */ true);
    cluster.answerRead(LATER_SNAPSHOT, RECORD);

    assertThat(getValue(result).isDuplicate()).isTrue();
  }

  /** Another call's record can expire between the snapshots of the lookup and the validation. */
  @Test
  void commitsLastAttemptAtSnapshotAtWhichKeyWasAbsent() {
    var result =
        cluster.client.runTransaction(OPTIONS.withMaxAttemptCount(1), RepeatTest::sellFreeSeat);
    cluster.answerStartAndRead(SNAPSHOT, ABSENT, ABSENT);
    cluster.answerCommit(Verdict.CONFLICT, RECORD_KEY.getHash(), /* isFromLog= */ true);
    cluster.answerRead(LATER_SNAPSHOT, ABSENT);
    long reserveId = cluster.receiveRequest(ReserveRequest.class).requestId();
    cluster.sendReply(new ReserveReply(reserveId, ReserveReply.Status.GRANTED, 0));

    long lookupSnapshot = 0;
    long validatedSnapshot = 0;
    for (int offset = 30; !cluster.isNextRequest(CommitRequest.class); offset++) {
      if (cluster.isNextRequest(ValidateRequest.class)) {
        validatedSnapshot = Position.getSnapshotAt(offset);
        long requestId = cluster.receiveRequest(ValidateRequest.class).requestId();
        cluster.sendReply(
            new ValidateReply(requestId, validatedSnapshot, new Outcome(Verdict.COMMITTED, 0, 0)));
      } else {
        lookupSnapshot = Position.getSnapshotAt(offset);
        cluster.answerRead(lookupSnapshot, ABSENT);
      }
    }

    assertThat(cluster.acceptCommit().transaction().snapshot())
        .isEqualTo(lookupSnapshot)
        .isLessThanOrEqualTo(validatedSnapshot);
    assertThat(getValue(result).kind()).isEqualTo(TransactionResult.Kind.COMMITTED);
  }

  @Test
  void omitsIdempotencyRecordFromRetry() {
    var result = cluster.client.runTransaction(OPTIONS, RepeatTest::sellFreeSeat);
    cluster.answerStartAndRead(SNAPSHOT, ABSENT, ABSENT);
    cluster.answerCommit(Verdict.CONFLICT, RECORD_KEY.getHash(), /* isFromLog= */ false);
    cluster.answerRead(LATER_SNAPSHOT, ABSENT, ABSENT);
    long requestId = cluster.receiveRequest(ValidateRequest.class).requestId();
    cluster.sendReply(
        new ValidateReply(requestId, LATER_SNAPSHOT, new Outcome(Verdict.COMMITTED, 0, 0)));
    cluster.acceptCommit();

    assertThat(getValue(result).retries()).singleElement().matches(retry -> retry.key().isEmpty());
  }

  @Test
  void omitsIdempotencyRecordFromFailure() {
    var result =
        cluster.client.runTransaction(OPTIONS.withMaxAttemptCount(1), RepeatTest::sellFreeSeat);
    cluster.answerStartAndRead(SNAPSHOT, ABSENT, ABSENT);
    cluster.answerCommit(Verdict.CONFLICT, RECORD_KEY.getHash(), /* isFromLog= */ false);
    cluster.answerRead(SNAPSHOT, ABSENT);
    cluster.refuseRequest(ReserveRequest.class, Refusal.Reason.INVALID_REQUEST);
    cluster.receiveRequest(UnreserveRequest.class);
    cluster.acceptFence();

    assertThat(getFailure(result, NotAppliedException.class).getKey()).isEmpty();
  }

  @Test
  void trustsAbsentKeyOfOtherLogOnlyAfterRestore() {
    cluster.environment.setLogId(1);
    loseCommit(SHORT_OPTIONS);
    cluster.environment.setLogId(2);

    var earlyRepeat = cluster.client.runTransaction(OPTIONS, RepeatTest::sellFreeSeat);
    cluster.answerRead(SNAPSHOT);
    cluster.acceptFence();
    assertThat(getFailure(earlyRepeat, OutcomeUnknownException.class).isForgotten()).isTrue();

    long restoredSnapshot = Position.getSnapshotAt(1L << 42);
    var lateRepeat = cluster.client.runTransaction(OPTIONS, RepeatTest::sellFreeSeat);
    long requestId = cluster.receiveRequest(CloseKeyRequest.class).requestId();
    cluster.sendReply(new CloseKeyReply(requestId, Status.CLOSED, restoredSnapshot, ABSENT));
    cluster.answerStartAndRead(restoredSnapshot, ABSENT, ABSENT);
    cluster.acceptCommit();
    assertThat(getValue(lateRepeat).kind()).isEqualTo(TransactionResult.Kind.COMMITTED);
  }

  @Test
  void omitsReservedIdempotencyRecordFromFailure() {
    var result = cluster.client.runTransaction(OPTIONS, RepeatTest::sellFreeSeat);
    cluster.answerStartAndRead(SNAPSHOT, ABSENT, ABSENT);
    long requestId = cluster.receiveRequest(CommitRequest.class).requestId();
    cluster.sendReply(
        new CommitReply(
            requestId, Outcome.ofReservedKey(RECORD_KEY.getHash()), /* isFromLog= */ false));
    cluster.refuseRequest(ReserveRequest.class, Refusal.Reason.INVALID_REQUEST);
    cluster.receiveRequest(UnreserveRequest.class);
    cluster.acceptFence();

    assertThat(getFailure(result, NotAppliedException.class).getKey()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"COMMITTED, true", "COMMITTED, false", "UNKNOWN, true", "UNKNOWN, false"})
  void neverDeniesOrRepeatsCommitThatMayHaveApplied(Verdict verdict, boolean isKeyExpired) {
    // The repeat is within a lifetime of the unknown outcome, but not of the call's start.
    var options =
        SHORT_OPTIONS.withIdempotencyKey(
            IdempotencyKey.of("order").withLifetime(Duration.ofMillis(isKeyExpired ? 50 : 60_000)));
    loseCommit(options);

    var repeat = cluster.client.runTransaction(options, RepeatTest::sellFreeSeat);
    cluster.answerCommit(verdict, 0, /* isFromLog= */ true);
    if (isKeyExpired) {
      cluster.answerClosure(Status.FORGOTTEN, ABSENT);
      cluster.acceptFence();
    } else {
      cluster.refuseRequest(CloseKeyRequest.class, Refusal.Reason.INVALID_REQUEST);
    }

    if (verdict == Verdict.COMMITTED && isKeyExpired) {
      assertThat(getValue(repeat).kind()).isEqualTo(TransactionResult.Kind.DUPLICATE);
      assertThat(getValue(repeat).position().value()).isEqualTo(POSITION);
      assertThat(getValue(repeat).storedResult()).contains(new byte[] {7});
    } else {
      assertThat(getFailure(repeat, OutcomeUnknownException.class).isForgotten())
          .isEqualTo(isKeyExpired);
    }
  }

  @Test
  void returnsUnansweredCommitOnceAfterLifetimeWithoutRepeat() {
    var options =
        SHORT_OPTIONS.withIdempotencyKey(
            IdempotencyKey.of("order").withLifetime(Duration.ofMillis(500)));
    loseCommit(options);
    cluster.advanceTime(1000);

    var repeat = cluster.client.runTransaction(options, RepeatTest::sellFreeSeat);
    cluster.acceptCommit();
    CloseKeyRequest closure = cluster.answerClosure(Status.FORGOTTEN, ABSENT);
    cluster.acceptFence();
    var newRequest = cluster.client.runTransaction(options, RepeatTest::sellFreeSeat);
    cluster.answerStartAndRead(LATER_SNAPSHOT, ABSENT, ABSENT);
    TransactionRecord record = cluster.acceptCommit().transaction();

    assertThat(closure.key().deadlineMillis()).isEqualTo(ScriptedCluster.PASSED_MILLIS + 500);
    assertThat(getValue(repeat).isDuplicate()).isTrue();
    assertThat(record.reads().validity().isLimited()).isFalse();
    assertThat(getValue(newRequest).kind()).isEqualTo(TransactionResult.Kind.COMMITTED);
  }

  @Test
  void returnsNoRecordOfUnidentifiedRequestAfterExpiryOfForgottenCommit() {
    var key = IdempotencyKey.of("order").withLifetime(Duration.ofMillis(100));
    loseCommit(SHORT_OPTIONS.withIdempotencyKey(key));

    var repeat =
        cluster.client.runTransaction(OPTIONS.withIdempotencyKey(key), RepeatTest::sellFreeSeat);
    cluster.answerCommit(Verdict.UNKNOWN, 0, /* isFromLog= */ true);
    cluster.answerClosure(Status.FORGOTTEN, ABSENT);
    cluster.acceptFence();

    assertThat(getFailure(repeat, OutcomeUnknownException.class).isForgotten()).isTrue();
  }

  @Test
  void startsFunctionOnceInRepeatOfResolvedCommit() {
    loseCommit();
    List<CompletableFuture<Boolean>> runs = new ArrayList<>();

    var repeat =
        cluster.client.runTransaction(
            OPTIONS,
            tx -> {
              tx.put(Key.of("seat", "b"), new byte[1]);
              runs.add(sellFreeSeat(tx));
              return runs.get(0);
            });
    cluster.acceptCommit();
    cluster.answerClosure(Status.FOUND, RECORD);

    assertThat(getValue(repeat).isDuplicate()).isTrue();
    assertThat(runs)
        .hasSize(getValue(repeat).attemptCount())
        .allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(cluster.hasRequests()).isFalse();
  }

  @Test
  void commitsAgainAfterDeletionOfKey() {
    loseCommit();

    var result = cluster.client.runTransaction(SHORT_OPTIONS, RepeatTest::sellFreeSeat);
    cluster.acceptCommit();
    cluster.acceptFence();
    cluster.answerStartAndRead(LATER_SNAPSHOT, ABSENT, ABSENT);
    cluster.acceptCommit();

    assertThat(getValue(result).kind()).isEqualTo(TransactionResult.Kind.COMMITTED);
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCELLED", "UNKNOWN"})
  void cancelsUnknownCommitBeforeRepeatThatWritesNothing(Verdict verdict) {
    TransactionRecord first = loseCommit();

    var repeat =
        cluster.client.runTransaction(
            OPTIONS.withReadMode(ReadMode.BARRIER), RepeatTest::sellFreeSeat);
    TransactionRecord cancellation =
        cluster.answerCommit(verdict, 0, /* isFromLog= */ true).transaction();
    cluster.acceptFence();
    cluster.answerStartAndRead(LATER_SNAPSHOT, ABSENT, createValue("held"));
    cluster.acceptFence();

    assertThat(cancellation)
        .isEqualTo(TransactionRecord.ofCancellation(first.id(), first.originPosition()));
    assertThat(getValue(repeat).value()).isFalse();
    var unused = cluster.client.runTransaction(OPTIONS, RepeatTest::sellFreeSeat);
    cluster.answerStartAndRead(LATER_SNAPSHOT, ABSENT, ABSENT);
  }

  @Test
  void keepsOutcomeUnknownWhileRepeatCannotCancelFirstCommit() {
    TransactionRecord first = loseCommit();

    for (int count = 0; count < 2; count++) {
      var repeat =
          cluster.client.commitConditionally(
              SHORT_OPTIONS, List.of(Precondition.ofAbsence(SEAT)), writes -> writes.delete(SEAT));
      assertThat(awaitTimeout().isCancellation()).isTrue();

      String repeatId = getFailure(repeat, OutcomeUnknownException.class).getTransactionId();
      assertThat(PrintableIds.listRecordIds(repeatId))
          .containsExactly(PrintableIds.formatId(first, cluster.environment.getLogId()));
    }
  }

  @Test
  void reportsNoDuplicateIfKeyMayHaveBeenDeleted() {
    loseCommit();

    var result = cluster.client.runTransaction(OPTIONS, RepeatTest::sellFreeSeat);
    cluster.acceptCommit();
    cluster.refuseRequest(CloseKeyRequest.class, Refusal.Reason.INVALID_REQUEST);

    assertThat(getFailure(result, OutcomeUnknownException.class).isForgotten()).isFalse();

    var repeat = cluster.client.runTransaction(OPTIONS, RepeatTest::sellFreeSeat);
    cluster.acceptCommit();
    cluster.answerClosure(Status.FOUND, RECORD);

    assertThat(getValue(repeat).isDuplicate()).isTrue();
  }

  @Test
  void returnsDuplicateAlthoughQuotaRefusesFirstRead() {
    var result = cluster.client.runTransaction(OPTIONS, RepeatTest::sellFreeSeat);
    cluster.refuseRequest(ReadRequest.class, Refusal.Reason.QUOTA_EXCEEDED);
    cluster.refuseRequest(ReadRequest.class, Refusal.Reason.QUOTA_EXCEEDED);
    cluster.answerRead(LATER_SNAPSHOT, RECORD);

    assertThat(getValue(result).isDuplicate()).isTrue();
  }

  @Test
  void returnsResultWithoutWritesToClientWithReadOnlyAccess() {
    var result =
        cluster.client.runTransaction(
            OPTIONS.withReadMode(ReadMode.BARRIER), RepeatTest::sellFreeSeat);
    cluster.answerStartAndRead(SNAPSHOT, ABSENT, createValue("held"));
    cluster.refuseRequest(CloseKeyRequest.class, Refusal.Reason.PERMISSION_DENIED);

    assertThat(getValue(result).value()).isFalse();
  }

  @Test
  void allocatesLinearMemoryForOverlappingUnknownCommits() {
    // This call loads the classes, and gives the others an origin position.
    loseCommit(SHORT_OPTIONS.withIdempotencyKey("other order"));
    List<CompletableFuture<?>> calls = new ArrayList<>();
    while (calls.size() < 500) {
      calls.add(
          cluster.client.commitConditionally(
              SHORT_OPTIONS, List.of(), writes -> writes.delete(SEAT)));
      while (cluster.isNextRequest(ReadRequest.class)) {
        cluster.answerRead(SNAPSHOT);
      }
      cluster.receiveRequest(CommitRequest.class);
    }
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    cluster.advanceTime(110);

    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    calls.forEach(call -> getFailure(call, OutcomeUnknownException.class));
    assertThat(allocatedBytes / calls.size()).isLessThan(16 << 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitsRepeatsFromLogTimeIfBarrierHasSlowClock(boolean isKeyId) {
    long logTimeMillis = ScriptedCluster.PASSED_MILLIS + 3_600_000;
    var time =
        new ReadTime(
            ScriptedCluster.PASSED_MILLIS, logTimeMillis, Validity.NEVER, Validity.NEVER, false);
    String id;
    if (isKeyId) {
      var keyId = cluster.client.createKeyId(OPTIONS);
      long requestId = cluster.receiveRequest(ReadRequest.class).requestId();
      cluster.sendReply(new ReadReply(requestId, SNAPSHOT, List.of(), time));
      id = getValue(keyId);
    } else {
      var result = cluster.client.runTransaction(SHORT_OPTIONS, RepeatTest::sellFreeSeat);
      cluster.answerRead(SNAPSHOT);
      long requestId = cluster.receiveRequest(ReadRequest.class).requestId();
      cluster.sendReply(new ReadReply(requestId, SNAPSHOT, List.of(ABSENT, ABSENT), time));
      awaitTimeout();
      id = getFailure(result, OutcomeUnknownException.class).getTransactionId().split("-", -1)[1];
    }

    assertThat(KeyId.parseId(id).key().deadlineMillis())
        .isEqualTo(logTimeMillis + TransactionOptions.IDEMPOTENCY_KEY_RETENTION.toMillis());
  }

  private TransactionRecord loseCommit() {
    return loseCommit(SHORT_OPTIONS);
  }

  private TransactionRecord loseCommit(TransactionOptions options) {
    var result = cluster.client.runTransaction(options, RepeatTest::sellFreeSeat);
    cluster.answerStartAndRead(SNAPSHOT, ABSENT, ABSENT);
    TransactionRecord record = awaitTimeout();
    getFailure(result, OutcomeUnknownException.class);
    return record;
  }

  /** Leaves the next commit without a reply, and returns its record. */
  private TransactionRecord awaitTimeout() {
    TransactionRecord record = cluster.receiveRequest(CommitRequest.class).transaction();
    cluster.advanceTime(110);
    cluster.discardRequests();
    return record;
  }

  private static CompletableFuture<Boolean> sellFreeSeat(AsyncTransaction tx) {
    return tx.get(SEAT)
        .thenApply(seat -> {
          if (seat.isEmpty()) {
            tx.put(SEAT, new byte[1]);
            tx.setStoredResult(new byte[] {7});
          }
          return seat.isEmpty();
        });
  }
}
