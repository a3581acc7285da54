package io.sealstore.checker;

import static io.sealstore.checker.Anomaly.ABORTED_READ;
import static io.sealstore.checker.Anomaly.CHANGED_OUTCOME;
import static io.sealstore.checker.Anomaly.DEPENDENCY_CYCLE;
import static io.sealstore.checker.Anomaly.DIVERGENT_READS;
import static io.sealstore.checker.Anomaly.DUPLICATE_EFFECT;
import static io.sealstore.checker.Anomaly.DUPLICATE_POSITION;
import static io.sealstore.checker.Anomaly.INCONSISTENT_SNAPSHOT;
import static io.sealstore.checker.Anomaly.LOST_COMMIT;
import static io.sealstore.checker.Anomaly.MISSED_OWN_COMMIT;
import static io.sealstore.checker.Anomaly.NON_SERIALIZABLE_COMMIT;
import static io.sealstore.checker.Anomaly.REAL_TIME_INVERSION;
import static io.sealstore.checker.Anomaly.UNJUSTIFIED_REJECTION;
import static io.sealstore.checker.Anomaly.UNRESOLVED_OUTCOME;
import static io.sealstore.checker.Anomaly.WRONG_COUNTER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.checker.history.HistoryFile;
import io.sealstore.checker.history.Operation.OperationType;
import io.sealstore.checker.history.Operation.Status;
import io.sealstore.checker.history.RestoredState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryCheckerTest {
  private static final int X = 100;
  private static final int Y = 200;

  private final HistoryBuilder history = new HistoryBuilder();

  @Test
  void acceptsEveryPermittedOutcome() {
    addValidOperations();
    assertAnomalies();
  }

  @Test
  void detectsLostCommit() {
    history.addCommit(10).withAppends(X);
    history.addFinalRead();
    assertAnomalies(LOST_COMMIT);
  }

  @Test
  void acceptsOnlyARequestedPrefixAsRestored() {
    history.addCommit(10).withAppends(X);
    history.addCommit(20).withAppends(X, Y);
    history.addCommit(30).withAppends(Y);
    history.addFinalRead().withRead(X, 20, 1, 2).withRead(Y, 30, 2, 3);
    Map<Integer, List<Integer>> prefix = Map.of(X, List.of(1, 2), Y, List.of(2));

    assertThat(isValidRestore(prefix, 0, 10, 30)).isTrue();
    assertThat(isValidRestore(prefix, 0, 29, 29)).isTrue();
    assertThat(isValidRestore(prefix, 0, 30, 40)).as("too early").isFalse();
    assertThat(isValidRestore(prefix, 0, 10, 19)).as("too late").isFalse();
    assertThat(isValidRestore(prefix, 1, 10, 30)).as("wrong counter").isFalse();
    assertThat(isValidRestore(Map.of(X, List.of(1, 2)), 0, 10, 30)).as("half a commit").isFalse();
    assertThat(isValidRestore(Map.of(X, List.of(1), Y, List.of(9)), 0, 10, 30))
        .as("unknown element")
        .isFalse();
  }

  private boolean isValidRestore(
      Map<Integer, List<Integer>> lists, long counterValue, long minPosition, long maxPosition) {
    var restored = new RestoredState(lists, counterValue);
    return HistoryChecker.checkRestore(history.buildHistory(), restored, minPosition, maxPosition)
        .valid();
  }

  @Test
  void detectsPartiallyAppliedCommit() {
    history
        .addOperation(OperationType.APPEND, Status.UNKNOWN, 0)
        .withAppends(X, Y)
        .withLookups(10L);
    history.addFinalRead().withRead(X, 10, 1);
    assertAnomalies(LOST_COMMIT);
  }

  @Test
  void detectsCommitThatIsLaterReportedAsAborted() {
    history
        .addOperation(OperationType.APPEND, Status.UNKNOWN, 0)
        .withAppends(X)
        .withLookups(10L, 0L);
    history.addFinalRead().withRead(X, 10, 1);
    assertAnomalies(CHANGED_OUTCOME);
  }

  @Test
  void detectsEffectOfAbortedOperation() {
    history.addOperation(OperationType.APPEND, Status.ABORTED, 0).withAppends(X);
    history.addFinalRead().withRead(X, 10, 1);
    assertAnomalies(ABORTED_READ, INCONSISTENT_SNAPSHOT);
  }

  @Test
  void detectsEffectAfterCancellation() {
    history.addOperation(OperationType.APPEND, Status.UNKNOWN, 0).withAppends(X).withLookups(0L);
    history.addFinalRead().withRead(X, 10, 1);
    assertAnomalies(ABORTED_READ, INCONSISTENT_SNAPSHOT);
  }

  @Test
  void detectsDuplicateElement() {
    history.addCommit(10).withAppends(X);
    history.addFinalRead().withRead(X, 20, 1, 1);
    assertAnomalies(DUPLICATE_EFFECT, INCONSISTENT_SNAPSHOT);
  }

  @Test
  void detectsLostUpdate() {
    history.addCommit(10).withRead(X, 0).withAppends(X).withInterval(0, 9);
    history.addCommit(20).withRead(X, 0).withAppends(X).withInterval(0, 9);
    history.addFinalRead().withRead(X, 20, 2);
    assertAnomalies(LOST_COMMIT, NON_SERIALIZABLE_COMMIT, INCONSISTENT_SNAPSHOT);
  }

  @Test
  void detectsWriteSkewByReplayAndAsCycle() {
    history.addCommit(10).withRead(Y, 0).withAppends(X).withInterval(0, 9);
    history.addCommit(20).withRead(X, 0).withAppends(Y).withInterval(0, 9);
    history.addFinalRead().withRead(X, 10, 1).withRead(Y, 20, 2);
    assertAnomalies(NON_SERIALIZABLE_COMMIT, DEPENDENCY_CYCLE);
    assertThat(checkHistory().formatSummary())
        .contains(
            "VIOLATED", "-READ_WRITE-> operation=", "Promise 5. No append is lost silently: holds");
  }

  @Test
  void detectsWriteCycle() {
    history.addCommit(10).withAppends(X, Y).withInterval(0, 9);
    history.addCommit(20).withAppends(X, Y).withInterval(0, 9);
    history.addFinalRead().withRead(X, 20, 1, 2).withRead(Y, 20, 2, 1);
    assertAnomalies(DEPENDENCY_CYCLE, INCONSISTENT_SNAPSHOT);
  }

  @Test
  void detectsLongFork() {
    history.addCommit(10).withAppends(X).withInterval(0, 9);
    history.addCommit(20).withAppends(Y).withInterval(0, 9);
    history.addRead(10).withRead(X, 10, 1).withRead(Y, 0).withInterval(0, 9);
    history.addRead(20).withRead(X, 0).withRead(Y, 20, 2).withInterval(0, 9);
    history.addFinalRead().withRead(X, 10, 1).withRead(Y, 20, 2);
    assertAnomalies(DEPENDENCY_CYCLE, INCONSISTENT_SNAPSHOT);
  }

  @Test
  void detectsCommitsInReverseRealTimeOrder() {
    history.addCommit(20).withAppends(X);
    history.addCommit(10).withAppends(Y);
    history.addFinalRead().withRead(X, 20, 1).withRead(Y, 10, 2);
    assertAnomalies(REAL_TIME_INVERSION);
  }

  @Test
  void detectsStaleStrictRead() {
    history.addCommit(10).withAppends(X);
    history.addRead(10);
    history.addRead(5).withRead(X, 0);
    history.addFinalRead().withRead(X, 10, 1);
    assertAnomalies(REAL_TIME_INVERSION, DEPENDENCY_CYCLE);
  }

  @Test
  void detectsExceptionFromStaleReads() {
    history.addCommit(10).withAppends(X);
    history.addOperation(OperationType.DECLINED, Status.READ_ONLY, 0).withRead(X, 0);
    history.addFinalRead().withRead(X, 10, 1);
    assertAnomalies(INCONSISTENT_SNAPSHOT, DEPENDENCY_CYCLE);
  }

  @Test
  void detectsMissedOwnCommit() {
    history.addCommit(10).withAppends(X).withClient(7);
    history
        .addOperation(OperationType.STALE_READ, Status.READ_ONLY, 5)
        .withRead(X, 0)
        .withClient(7);
    history.addFinalRead().withRead(X, 10, 1);
    assertAnomalies(MISSED_OWN_COMMIT, DEPENDENCY_CYCLE);
  }

  @Test
  void detectsFracturedReadOfAbortedAttempt() {
    history.addCommit(10).withAppends(X, Y);
    history.addOperation(OperationType.APPEND, Status.ABORTED, 0).withRead(X, 10, 1).withRead(Y, 0);
    history.addFinalRead().withRead(X, 10, 1).withRead(Y, 10, 1);
    assertAnomalies(INCONSISTENT_SNAPSHOT);
  }

  @Test
  void detectsDivergentReads() {
    history.addCommit(10).withAppends(X).withInterval(0, 9);
    history.addCommit(20).withAppends(X).withInterval(0, 9);
    history.addRead(20).withRead(X, 20, 2).withInterval(0, 9);
    history.addFinalRead().withRead(X, 20, 1, 2);
    assertAnomalies(DIVERGENT_READS, INCONSISTENT_SNAPSHOT, DEPENDENCY_CYCLE);
  }

  @Test
  void detectsTwoCommitsAtOnePosition() {
    history.addCommit(10).withAppends(X).withInterval(0, 9);
    history.addCommit(10).withAppends(Y).withInterval(0, 9);
    history.addFinalRead().withRead(X, 10, 1).withRead(Y, 10, 2);
    assertAnomalies(DUPLICATE_POSITION);
  }

  @Test
  void detectsUnresolvedOutcomes() {
    history.addOperation(OperationType.APPEND, Status.UNKNOWN, 0).withAppends(X);
    history.addOperation(OperationType.APPEND, Status.NO_REPLY, 0).withAppends(Y);
    history.addFinalRead().withRead(X, 10, 1);
    assertThat(checkHistory().violationCounts()).hasSize(1).containsEntry(UNRESOLVED_OUTCOME, 2);
  }

  @Test
  void detectsAdditionThatWasAppliedTwice() {
    history.addCommit(10).withCounterDelta(3);
    history.addFinalRead().withCounterValue(6);
    assertAnomalies(WRONG_COUNTER);
  }

  @Test
  void detectsNegativeCounter() {
    history.addCommit(10).withCounterDelta(-1);
    history.addFinalRead();
    assertAnomalies(WRONG_COUNTER);
  }

  @Test
  void detectsUnjustifiedRejections() {
    history.addCommit(10).withCounterDelta(3);
    history.addOperation(OperationType.COUNTER_ADD, Status.OUT_OF_BOUNDS, 0).withCounterDelta(-3);
    history
        .addOperation(OperationType.CONDITIONAL_APPEND, Status.CONDITION_FAILED, 0)
        .withRead(X, 0);
    history.addCommit(20).withCounterDelta(-3).withAppends(X);
    history.addFinalRead().withRead(X, 20, 4);
    assertThat(checkHistory().violationCounts()).hasSize(1).containsEntry(UNJUSTIFIED_REJECTION, 2);
  }

  @Test
  void findsCycleThroughLongHistory() {
    int commitCount = 200_000;
    for (int id = 1; id <= commitCount; id++) {
      history.addCommit(id).withAppends(id);
    }
    history.addRead(commitCount).withRead(1, 0);
    HistoryBuilder.OperationBuilder finalRead = history.addFinalRead();
    for (int id = 1; id <= commitCount; id++) {
      finalRead.withRead(id, id, id);
    }
    assertAnomalies(INCONSISTENT_SNAPSHOT, DEPENDENCY_CYCLE);
  }

  @Test
  void rejectsHistoryWithoutFinalRead() {
    history.addCommit(10).withAppends(X);
    assertThatThrownBy(this::checkHistory).hasMessageContaining("FINAL_READ");
  }

  @Test
  void readsSavedHistoryAndRejectsMalformedLine(@TempDir Path directory) throws IOException {
    addValidOperations();
    Path file = directory.resolve("history.jsonl");
    HistoryFile.writeHistory(file, history.buildHistory());
    assertThat(HistoryFile.readHistory(file))
        .usingRecursiveComparison()
        .isEqualTo(history.buildHistory());

    Files.writeString(file, "{\"id\":", StandardOpenOption.APPEND);
    assertThatThrownBy(() -> HistoryFile.readHistory(file)).hasMessageContaining("line=11");
  }

  private void addValidOperations() {
    history.addCommit(10).withRead(X, 0).withAppends(X).withCounterDelta(2);
    history
        .addOperation(OperationType.STALE_READ, Status.READ_ONLY, 5)
        .withRead(X, 0)
        .withCounterValue(0);
    history.addOperation(OperationType.APPEND, Status.ABORTED, 0).withRead(X, 0).withAppends(X);
    history
        .addOperation(OperationType.APPEND, Status.UNKNOWN, 0)
        .withAppends(Y)
        .withLookups(30L, 30L);
    history.addOperation(OperationType.APPEND, Status.UNKNOWN, 0).withAppends(Y).withLookups(0L);
    history.addRead(20).withRead(Y, 0).withCounterValue(2);
    history.addOperation(OperationType.COUNTER_ADD, Status.OUT_OF_BOUNDS, 0).withCounterDelta(-3);
    history
        .addOperation(OperationType.CONDITIONAL_APPEND, Status.CONDITION_FAILED, 0)
        .withRead(X, 0);
    history.addFinalRead().withRead(X, 10, 1).withRead(Y, 30, 4);
  }

  private CheckResult checkHistory() {
    return HistoryChecker.checkHistory(history.buildHistory());
  }

  private void assertAnomalies(Anomaly... expected) {
    CheckResult result = checkHistory();
    assertThat(result.violationCounts().keySet())
        .as(result.formatSummary())
        .containsExactlyInAnyOrder(expected);
    assertThat(result.valid()).isEqualTo(expected.length == 0);
  }
}
