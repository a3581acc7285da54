package io.sealstore.transaction.gateway;

import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SnapshotSelector.Mode;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs a conditional transaction for a client: reads the versions at one snapshot and, if they
 * match, appends an ordinary record with those reads, which replay then validates.
 */
final class ConditionChecker {
  /** One reading of the conditions. A mismatch counts only if it {@code isFresh} (rule 10). */
  private record Check(ClientCall call, CommitRequest request, boolean isFresh) {}

  private final ReadRouter router;
  private final CommitBatcher batcher;

  ConditionChecker(ReadRouter router, CommitBatcher batcher) {
    this.router = router;
    this.batcher = batcher;
  }

  void checkAndCommit(ClientCall call, CommitRequest request) {
    startCheck(new Check(call, request, false));
  }

  private void startCheck(Check check) {
    Mode mode = check.isFresh() ? Mode.FRESH : Mode.AT_LEAST;
    var selector = new SnapshotSelector(mode, check.request().transaction().snapshot(), 0);
    readVersions(check, selector, check.request().conditions());
  }

  private void readVersions(Check check, SnapshotSelector selector, List<Condition> conditions) {
    router.routeRead(
        new ReadRouter.ReadOptions(
            check.call().session().id, check.request().priority(), /* isVersionOnly= */ true),
        selector,
        conditions.stream().map(Condition::key).toList(),
        reply -> compareVersions(check, conditions, reply));
  }

  private void compareVersions(Check check, List<Condition> conditions, ClientMessage reply) {
    if (!(reply instanceof ReadReply read)) {
      check.call().sendReply(reply);
      return;
    }
    List<Condition> omittedConditions = new ArrayList<>();
    for (int index = 0; index < conditions.size(); index++) {
      Condition condition = conditions.get(index);
      VersionedValue value = read.values().get(index);
      if (value.isOmitted()) {
        omittedConditions.add(condition);
      } else if (value.version() != condition.version()) {
        handleMismatch(check, condition, read.snapshot());
        return;
      }
    }
    if (omittedConditions.isEmpty()) {
      appendTransaction(check, read.snapshot());
    } else {
      readVersions(check, SnapshotSelector.ofExact(read.snapshot()), omittedConditions);
    }
  }

  private void appendTransaction(Check check, long snapshot) {
    TransactionRecord writes = check.request().transaction();
    long[] keyHashes =
        check.request().conditions().stream().mapToLong(c -> c.key().getHash()).toArray();
    batcher.addCommit(
        check.call(),
        check.request(),
        new TransactionRecord(
            writes.id(),
            writes.originPosition(),
            snapshot,
            new ReadSet(keyHashes, List.of()),
            writes.mutations(),
            writes.counterUpdates()));
  }

  private void handleMismatch(Check check, Condition condition, long snapshot) {
    CommitRequest request = check.request();
    if (!check.isFresh()) {
      startCheck(new Check(check.call(), request, true));
    } else if (request.isResubmission()) {
      // An earlier copy may have caused the mismatch by committing, so only the log may answer.
      TransactionRecord transaction = request.transaction();
      batcher.addCommit(
          check.call(),
          request,
          TransactionRecord.ofCancellation(transaction.id(), transaction.originPosition()));
    } else {
      var outcome = new Outcome(Verdict.CANCELLED, snapshot, condition.key().getHash());
      check.call().sendOutcome(outcome, false);
    }
  }
}
