package io.sealstore.client.internal.transaction;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static io.sealstore.client.internal.ScriptedCluster.LATER_SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.POSITION;
import static io.sealstore.client.internal.ScriptedCluster.SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.getFailure;
import static io.sealstore.client.internal.ScriptedCluster.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Precondition;
import io.sealstore.client.Retry;
import io.sealstore.client.SnapshotClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Mismatch;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Conditional commits under an id that the caller knows beforehand. */
class FixedTransactionIdTest {
  private static final Key KEY = Key.of("seat", "a");

  private final ScriptedCluster cluster = new ScriptedCluster();

  @Test
  void sendsIdAndOriginThatLookupCancelsAlsoAfterFilterConflict() {
    String id = createId();
    cluster.advanceTime(5000);
    var result = startCommit(DEFAULT, id);
    TransactionRecord refused =
        cluster.answerCommit(Verdict.CONFLICT, KEY.getHash(), false).transaction();
    TransactionRecord committed = cluster.acceptCommit().transaction();
    var unusedLookup = cluster.client.resolveOutcome(DEFAULT, id);
    TransactionRecord cancellation = cluster.acceptCommit().transaction();

    assertThat(List.of(refused, committed, cancellation))
        .allMatch(record -> record.id().withoutFingerprint().equals(cancellation.id()))
        .allMatch(record -> record.originPosition() == SNAPSHOT);
    assertThat(refused.id()).isEqualTo(committed.id());
    assertThat(getValue(result).position().value()).isEqualTo(POSITION);
  }

  @Test
  void spendsNoTurnOnAttemptThatHasReadReservedKey() {
    cluster.environment.setLogId(1);
    var result =
        SnapshotClient.of(cluster.client)
            .commitAttempt(
                DEFAULT,
                /* transactionId= */ null,
                /* firstTransactionId= */ null,
                /* readLogId= */ 1,
                /* reservationId= */ 0,
                List.of(Precondition.ofVersion(KEY, 0)),
                writes -> writes.delete(KEY));
    cluster.answerRead(SNAPSHOT);
    long requestId = cluster.receiveRequest(CommitRequest.class).requestId();
    cluster.sendReply(
        new CommitReply(requestId, Outcome.ofReservedKey(KEY.getHash()), /* isFromLog= */ false));

    assertThat(getFailure(result, NotAppliedException.class).getRetries())
        .containsExactly(new Retry(Retry.Cause.RESERVED, Optional.of(KEY)));
    assertThat(cluster.hasRequests()).isFalse();
  }

  @Test
  void namesCallersIdInUnknownOutcome() {
    String id = createId();
    var result = startCommit(DEFAULT, id);
    cluster.advanceTime(11_000);

    assertThat(getFailure(result, OutcomeUnknownException.class).getTransactionId()).isEqualTo(id);
  }

  @Test
  void leavesIdOfSessionSlotToLookup() {
    var record = TransactionRecord.ofCancellation(new TransactionId(1, 0, 1), SNAPSHOT);
    String id = PrintableIds.formatId(record, cluster.environment.getLogId());

    var result = startCommit(DEFAULT, id);

    assertThat(getFailure(result, OutcomeUnknownException.class).getTransactionId()).isEqualTo(id);
    assertThat(cluster.hasRequests()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"CONFLICT, CONFLICT", "SNAPSHOT_TOO_OLD, CONFLICT", "CANCELLED, CANCELLED"})
  void endsAtFirstVerdictOfLog(Verdict verdict, Reason expectedReason) {
    var result = startCommit(DEFAULT, createId());
    cluster.answerCommit(verdict, KEY.getHash(), /* isFromLog= */ true);

    assertThat(getFailure(result, NotAppliedException.class).getReason()).isEqualTo(expectedReason);
    assertThat(cluster.hasRequests()).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMITTED", "CANCELLED", "UNKNOWN"})
  void reportsFailedConditionOnlyAfterLogHasDecidedId(Verdict verdict) {
    var result = startCommit(DEFAULT, createId());
    long requestId = cluster.receiveRequest(CommitRequest.class).requestId();
    cluster.sendReply(
        new CommitReply(
            requestId,
            new Outcome(Verdict.CANCELLED, SNAPSHOT, 0),
            /* isFromLog= */ false,
            SNAPSHOT,
            List.of(),
            List.of(new Mismatch(0, VersionedValue.ABSENT, false)),
            ReadTime.NONE));
    assertThat(result).isNotDone();

    assertThat(
            cluster.answerCommit(verdict, 0, /* isFromLog= */ true).transaction().isCancellation())
        .isTrue();

    switch (verdict) {
      case COMMITTED -> assertThat(getValue(result).position().value()).isEqualTo(POSITION);
      case CANCELLED ->
          assertThat(getFailure(result, NotAppliedException.class).getFailedPreconditions())
              .hasSize(1);
      default ->
          assertThat(getFailure(result, OutcomeUnknownException.class).isForgotten()).isTrue();
    }
  }

  @Test
  void appendsNothingAfterRefusalForCapacity() {
    var result = startCommit(DEFAULT, createId());
    cluster.refuseRequest(CommitRequest.class, Refusal.Reason.DISK_FULL);

    assertThat(getFailure(result, NotAppliedException.class).getReason())
        .isEqualTo(Reason.DISK_FULL);
    assertThat(cluster.hasRequests()).isFalse();
  }

  @Test
  void reportsBoundOfOtherRequestWithSameId() {
    var result = startCommit(DEFAULT, createId());
    cluster.answerCommit(Verdict.OUT_OF_BOUNDS, /* causeHash= */ 7, /* isFromLog= */ true);

    NotAppliedException failure = getFailure(result, NotAppliedException.class);
    assertThat(failure.getReason()).isEqualTo(Reason.CANCELLED);
    assertThat(failure).hasMessageContaining("another request");
  }

  @Test
  void reusesNoWritesThatOtherRequestWithSameIdMayHaveReplaced() {
    var unusedCommit = startCommit(DEFAULT, createId());
    cluster.acceptCommit();
    var unusedRead = cluster.client.runTransaction(tx -> tx.get(KEY));

    assertThat(cluster.isNextRequest(ReadRequest.class)).isTrue();
  }

  @Test
  void releasesNoSlotOfSession() {
    var unusedFixed = startCommit(DEFAULT, createId());
    cluster.acceptCommit();
    var unusedFirst =
        cluster.client.commitConditionally(DEFAULT, List.of(), writes -> writes.delete(KEY));
    var unusedSecond =
        cluster.client.commitConditionally(DEFAULT, List.of(), writes -> writes.delete(KEY));

    TransactionId first = cluster.acceptCommit().transaction().id();
    TransactionId second = cluster.acceptCommit().transaction().id();
    assertThat(second.clientId()).isEqualTo(first.clientId());
    assertThat(second.slot()).isNotEqualTo(first.slot());
  }

  @Test
  void createsEachIdInSlotOfItsOwnWithRecentOrigin() {
    TransactionId first = PrintableIds.parseCancellation(createId()).id();
    cluster.advanceTime(5000);
    var next = cluster.client.createTransactionId(DEFAULT);
    cluster.answerRead(LATER_SNAPSHOT);

    TransactionRecord second = PrintableIds.parseCancellation(getValue(next));
    assertThat(second.id().clientId()).isNotEqualTo(first.clientId());
    assertThat(second.originPosition()).isEqualTo(LATER_SNAPSHOT);
  }

  @Test
  void storesNoFingerprintOfKeyWithoutOne() {
    var unused =
        startCommit(
            DEFAULT.withIdempotencyKey(IdempotencyKey.of("k").withoutFingerprint()), createId());

    byte[] value = cluster.acceptCommit().transaction().mutations().get(1).value();
    assertThat(IdempotencyRecord.decodeValue(value).fingerprint()).isEmpty();
  }

  @Test
  void distinguishesForgottenIdFromFailedLookup() {
    String id = createId();
    var forgotten = cluster.client.resolveOutcome(DEFAULT, id);
    cluster.answerCommit(Verdict.UNKNOWN, 0, /* isFromLog= */ true);
    var unanswered = cluster.client.resolveOutcome(DEFAULT, id);
    cluster.advanceTime(11_000);

    assertThat(getFailure(forgotten, OutcomeUnknownException.class).isForgotten()).isTrue();
    assertThat(getFailure(unanswered, OutcomeUnknownException.class).isForgotten()).isFalse();
  }

  @Test
  void returnsCommitOfEarlierCopyAfterDenialOfItsTable() {
    var result = startCommit(DEFAULT, createId());
    cluster.refuseRequest(CommitRequest.class, Refusal.Reason.PERMISSION_DENIED);

    assertThat(cluster.acceptCommit().transaction().isCancellation()).isTrue();
    assertThat(getValue(result).position().value()).isEqualTo(POSITION);
  }

  @Test
  void reportsDenialIfLookupIsDeniedToo() {
    var result = startCommit(DEFAULT, createId());
    cluster.refuseRequest(CommitRequest.class, Refusal.Reason.PERMISSION_DENIED);
    cluster.refuseRequest(CommitRequest.class, Refusal.Reason.PERMISSION_DENIED);

    assertThat(getFailure(result, NotAppliedException.class).getReason())
        .isEqualTo(NotAppliedException.Reason.PERMISSION_DENIED);
  }

  private String createId() {
    var id = cluster.client.createTransactionId(DEFAULT);
    cluster.answerRead(SNAPSHOT);
    return getValue(id);
  }

  private CompletableFuture<? extends TransactionResult<?>> startCommit(
      TransactionOptions options, String id) {
    return cluster.client.commitConditionally(
        options, id, List.of(Precondition.ofPresence(KEY)), writes -> writes.delete(KEY));
  }
}
