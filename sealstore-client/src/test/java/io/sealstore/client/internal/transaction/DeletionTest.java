package io.sealstore.client.internal.transaction;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static io.sealstore.client.internal.ScriptedCluster.LATER_SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.POSITION;
import static io.sealstore.client.internal.ScriptedCluster.SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.encodeText;
import static io.sealstore.client.internal.ScriptedCluster.getFailure;
import static io.sealstore.client.internal.ScriptedCluster.getValue;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.PartialDeletionException;
import io.sealstore.client.RangeDeletion;
import io.sealstore.client.ReadMode;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.transaction.Row;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.Verdict;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Range deletions in one transaction and in several. */
class DeletionTest {
  private static final ScanQuery PARTITION = ScanQuery.ofPartition("t", "p");
  private static final byte[] VALUE = {1};

  private final ScriptedCluster cluster = new ScriptedCluster();

  @Test
  void keepsPutsThatFollowUnfinishedDeletion() {
    var result =
        cluster.client.runTransaction(tx -> {
          tx.put(createKey("0"), VALUE);
          var deletion = tx.deleteRange(PARTITION);
          tx.put(createKey("b"), VALUE);
          tx.put(createKey("c"), VALUE);
          return deletion;
        });
    answerScan(SNAPSHOT, createRow("a"), createRow("b"));

    assertThat(listWrites(cluster.acceptCommit())).containsOnly("-0", "-a", "+b", "+c");
    assertThat(getValue(result).value().deletedCount()).isEqualTo(3);
  }

  @Test
  void keepsPutsThatPrecedeSecondPageOfDeletion() {
    AsyncTransaction tx = cluster.client.beginTransaction(DEFAULT);
    var unusedDeletion = tx.deleteRange(PARTITION);
    tx.put(createKey("c"), VALUE);
    answerScan(SNAPSHOT, new Row(encodeText("a"), 1, new byte[Limits.MAX_VALUE_BYTES]));
    answerScan(SNAPSHOT, createRow("b"));
    var unusedCommit = tx.commit();

    assertThat(listWrites(cluster.acceptCommit())).containsOnly("-a", "-b", "+c");
  }

  @Test
  void ordersReadsAfterUnfinishedDeletion() {
    AsyncTransaction tx = cluster.client.beginTransaction(DEFAULT);
    var unusedDeletion = tx.deleteRange(PARTITION);
    var deletedValue = tx.get(createKey("a"));
    var page = tx.getSnapshotView().scan(PARTITION);
    tx.put(createKey("a"), VALUE);
    var writtenValue = tx.get(createKey("a"));
    answerScan(SNAPSHOT, createRow("a"));
    answerScan(SNAPSHOT, createRow("a"));

    assertThat(getValue(deletedValue)).isEmpty();
    assertThat(getValue(page).records()).isEmpty();
    assertThat(getValue(writtenValue)).contains(VALUE);
  }

  @Test
  void commitsDeletionsThatFunctionDoesNotAwait() {
    var unusedResult =
        cluster.client.runTransaction(tx -> {
          var unusedFirst = tx.deleteRange(PARTITION.withPrefix("a"));
          tx.put(createKey("b"), VALUE);
          tx.put(createKey("c"), VALUE);
          var unusedSecond = tx.deleteRange(PARTITION.withPrefix("b"));
          return completedFuture(true);
        });
    answerScan(SNAPSHOT, createRow("a"));
    answerScan(SNAPSHOT);

    assertThat(listWrites(cluster.acceptCommit())).containsOnly("-a", "-b", "+c");
  }

  @Test
  void commitsAfterUnfinishedDeletionAndRejectsLaterCalls() {
    AsyncTransaction tx = cluster.client.beginTransaction(DEFAULT);
    var unusedDeletion = tx.deleteRange(PARTITION);
    var unusedCommit = tx.commit();

    assertThatIllegalStateException().isThrownBy(() -> tx.put(createKey("b"), VALUE));
    assertThatIllegalStateException().isThrownBy(tx::commit);
    answerScan(SNAPSHOT, createRow("a"));
    assertThat(listWrites(cluster.acceptCommit())).containsOnly("-a");
  }

  @Test
  void failsTransactionWhoseUnawaitedDeletionExceedsLimit() {
    var result =
        cluster.client.runTransaction(
            DEFAULT.withReadMode(ReadMode.BARRIER),
            tx -> {
              tx.put(Key.of("t", "other"), VALUE);
              var unused = tx.deleteRange(PARTITION);
              return completedFuture(true);
            });
    answerScanWithMaximumRowCount();

    assertThat(getFailure(result, IllegalArgumentException.class))
        .hasMessageContaining("writeCount=20001");
  }

  @Test
  void failsTransactionWhoseIgnoredDeletionFailsBeforeItsEnd() {
    AsyncTransaction tx = cluster.client.beginTransaction(DEFAULT);
    tx.put(Key.of("t", "other"), VALUE);
    var unusedDeletion = tx.deleteRange(PARTITION);
    answerScanWithMaximumRowCount();

    assertThat(getFailure(tx.commit(), IllegalArgumentException.class))
        .hasMessageContaining("writeCount=20001");
  }

  @Test
  void commitsSmallerDeletionThatHandlerOfFailureStarts() {
    var result =
        cluster.client.runTransaction(tx -> {
          tx.put(Key.of("t", "other"), VALUE);
          return tx.deleteRange(PARTITION)
              .exceptionallyCompose(failure -> tx.deleteRange(PARTITION.withLimit(1)));
        });
    answerScanWithMaximumRowCount();
    answerScan(SNAPSHOT, createRow("a"));

    assertThat(listWrites(cluster.acceptCommit())).containsOnly("+", "-a");
    assertThat(getValue(result).value().deletedCount()).isEqualTo(1);
  }

  @Test
  void commitsIfFunctionReturnsHandlerOfFailedDeletion() {
    var result =
        cluster.client.runTransaction(tx -> {
          tx.put(Key.of("t", "other"), VALUE);
          return tx.deleteRange(PARTITION).handle((deletion, failure) -> failure == null);
        });
    answerScanWithMaximumRowCount();

    assertThat(listWrites(cluster.acceptCommit())).containsOnly("+");
    assertThat(getValue(result).value()).isFalse();
  }

  @Test
  void failsTransactionThatHandlesOnlySecondFailedDeletion() {
    var result =
        cluster.client.runTransaction(
            DEFAULT.withReadMode(ReadMode.BARRIER),
            tx -> {
              tx.put(Key.of("t", "other"), VALUE);
              var unused = tx.deleteRange(PARTITION);
              return tx.deleteRange(PARTITION).handle((deletion, failure) -> true);
            });
    answerScanWithMaximumRowCount();
    answerScanWithMaximumRowCount();

    assertThat(getFailure(result, IllegalArgumentException.class))
        .hasMessageContaining("writeCount=20001");
  }

  /** Every record of a restored log lies above the positions of the former one. */
  @Test
  void stopsDeletionWhoseNextPageIsInAnotherLog() {
    cluster.environment.setLogId(1);
    var result = cluster.core.createClient(cluster.channel, 1).deleteRange(DEFAULT, PARTITION);
    answerScan(SNAPSHOT, createRow("a"));
    cluster.acceptCommit();
    cluster.environment.setLogId(2);
    answerScan(LATER_SNAPSHOT, new Row(encodeText("b"), LATER_SNAPSHOT, VALUE));

    assertThat(getFailure(result, PartialDeletionException.class))
        .hasMessageContaining("deletedCount=1");
  }

  @Test
  void failsTransactionWhoseQueuedWriteExceedsLimit() {
    AsyncTransaction tx = cluster.client.beginTransaction(DEFAULT);
    var unusedDeletion = tx.deleteRange(PARTITION);
    tx.put(Key.of("t", "other"), VALUE);
    answerScanWithMaximumRowCount();

    assertThat(getFailure(tx.commit(), IllegalArgumentException.class))
        .hasMessageContaining("writeCount=20001");
  }

  /** A stale snapshot would leave records whose commits were acknowledged before the call. */
  @Test
  void scansAfterBarrierEvenIfOptionsAllowStaleReads() {
    var unusedResult = cluster.client.deleteRange(DEFAULT.withReadMode(ReadMode.STALE), PARTITION);

    assertThat(cluster.receiveRequest(ScanRequest.class).selector().mode())
        .isEqualTo(SnapshotSelector.Mode.FRESH);
  }

  /** Replay then aborts a delayed page if another transaction has written one of its keys. */
  @Test
  void readsExactlyTheKeysThatPageDeletes() {
    var result = cluster.client.deleteRange(DEFAULT, PARTITION);
    answerScan(SNAPSHOT, createRow("a"), createRow("b"));
    CommitRequest page = cluster.acceptCommit();

    assertThat(page.transaction().reads().keyHashes())
        .containsExactly(createKey("a").getHash(), createKey("b").getHash());
    assertThat(page.transaction().reads().ranges()).isEmpty();
    assertThat(getValue(result)).isEqualTo(2);
  }

  @Test
  void retriesPageWithoutRewrittenRecordWhateverTheAttemptLimit() {
    var result = cluster.client.deleteRange(DEFAULT.withMaxAttemptCount(1), PARTITION);
    answerScan(SNAPSHOT, createRow("a"), createRow("b"));
    cluster.answerCommit(Verdict.CONFLICT, createKey("a").getHash(), /* isFromLog= */ true);
    answerScan(LATER_SNAPSHOT, new Row(encodeText("a"), POSITION, VALUE), createRow("b"));

    assertThat(listWrites(cluster.acceptCommit())).containsOnly("-b");
    assertThat(getValue(result)).isEqualTo(1);
  }

  @Test
  void reportsUnknownOutcomeOnlyIfItIsThatOfWholeDeletion() {
    AsyncSealstoreClient client = cluster.core.createClient(cluster.channel, 2);
    var whole = client.deleteRange(DEFAULT, PARTITION);
    answerScan(SNAPSHOT, createRow("a"));
    cluster.answerCommit(Verdict.UNKNOWN, 0, /* isFromLog= */ true);
    var part = client.deleteRange(DEFAULT, PARTITION);
    answerScan(SNAPSHOT, createRow("a"), createRow("b"));
    cluster.answerCommit(Verdict.UNKNOWN, 0, /* isFromLog= */ true);
    var partOfKeys = client.deleteIdempotencyKeys(DEFAULT, "");
    answerScan(SNAPSHOT);
    answerScan(SNAPSHOT, createRow("a"));
    cluster.answerCommit(Verdict.UNKNOWN, 0, /* isFromLog= */ true);

    assertThat(whole.handle((count, failure) -> failure).join())
        .isInstanceOf(OutcomeUnknownException.class);
    assertThat(List.of(part, partOfKeys))
        .map(result -> result.handle((count, failure) -> failure).join())
        .hasOnlyElementsOfType(PartialDeletionException.class);
  }

  @Test
  void deletesLimitedQueryInOneTransaction() {
    AsyncSealstoreClient client = cluster.core.createClient(cluster.channel, 2);
    var result = client.deleteRange(DEFAULT, PARTITION.withLimit(3));
    answerScan(SNAPSHOT, createRow("a"), createRow("b"), createRow("c"));

    assertThat(listWrites(cluster.acceptCommit())).containsOnly("-a", "-b", "-c");
    assertThat(getValue(result)).isEqualTo(3);
  }

  @Test
  void keepsRecordsAboveBoundAndCountsThemTowardLimit() {
    var result =
        cluster.client.runTransaction(
            tx -> tx.deleteRange(PARTITION.withLimit(2), new Position(1)));
    answerScan(SNAPSHOT, createRow("a"), new Row(encodeText("b"), 2, VALUE));

    assertThat(listWrites(cluster.acceptCommit())).containsOnly("-a");
    RangeDeletion deletion = getValue(result).value();
    assertThat(deletion.deletedCount()).isEqualTo(1);
    assertThat(deletion.nextQuery().orElseThrow().getFrom()).isEqualTo(encodeText("b\0"));
  }

  @Test
  void keepsIdempotencyKeyAboveBound() {
    var result = cluster.client.deleteIdempotencyKey(DEFAULT, "a", new Position(1));
    assertThat(cluster.answerRead(SNAPSHOT).selector().callerPosition()).isEqualTo(1);
    answerScan(SNAPSHOT, new Row(encodeText("a"), 2, VALUE));

    assertThat(getValue(result)).isFalse();
  }

  @Test
  void deletesNothingBeyondLimitAfterConflict() {
    var result = cluster.client.deleteRange(DEFAULT, PARTITION.withLimit(2));
    answerScan(SNAPSHOT, createRow("a"), createRow("b"));
    cluster.answerCommit(Verdict.CONFLICT, createKey("a").getHash(), /* isFromLog= */ true);
    answerScan(LATER_SNAPSHOT, new Row(encodeText("a"), POSITION, VALUE), createRow("b"));

    assertThat(listWrites(cluster.acceptCommit())).containsOnly("-a", "-b");
    assertThat(getValue(result)).isEqualTo(2);
  }

  private void answerScanWithMaximumRowCount() {
    answerScan(
        SNAPSHOT,
        IntStream.range(0, Limits.MAX_TRANSACTION_KEYS)
            .mapToObj(index -> createRow(Integer.toString(100_000 + index)))
            .toArray(Row[]::new));
  }

  private void answerScan(long snapshot, Row... rows) {
    ScanRequest request = cluster.receiveRequest(ScanRequest.class);
    cluster.sendReply(
        new ScanReply(request.requestId(), snapshot, List.of(rows), false, new byte[0]));
  }

  private static List<String> listWrites(CommitRequest request) {
    return request.transaction().mutations().stream()
        .map(mutation -> (mutation.isDelete() ? "-" : "+") + mutation.key().getSortKey())
        .toList();
  }

  private static Row createRow(String sortKey) {
    return new Row(encodeText(sortKey), 1, VALUE);
  }

  private static Key createKey(String sortKey) {
    return Key.of("t", "p", sortKey);
  }
}
