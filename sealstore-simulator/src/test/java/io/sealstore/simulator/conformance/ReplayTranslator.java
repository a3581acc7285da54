package io.sealstore.simulator.conformance;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.ReaderMessage.Verdicts;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.simulator.oracle.LogOracle.Decision;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.BatchOrigin;
import io.sealstore.transaction.format.ConflictSection;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.format.RecordView;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Translates the decided log into a driver of spec/transaction_replay.pml, which must produce every
 * verdict that a reader sent. A position of the model is the number of a record in the log.
 */
final class ReplayTranslator {
  private static final int MAX_POSITION = 254;

  private final Trace trace;
  private final Driver driver = new Driver();
  private final BatchEntry batch = new BatchEntry(BucketRange.ALL);
  private final ModelRecords records = new ModelRecords(MAX_POSITION);
  private final Set<TransactionId> replayedIds = new HashSet<>();

  private ReplayTranslator(Trace trace) {
    this.trace = trace;
  }

  static Driver translateTrace(Trace trace) {
    return new ReplayTranslator(trace).createDriver();
  }

  private Driver createDriver() {
    ModelRecords.includeReplayModel(driver);
    driver.addDeclaration("Tables tables");
    driver.addDeclaration("Record current");
    driver.addDeclaration("inline replay_current(at) { replay_record(tables, current, at) }");
    try {
      for (Decision decision : trace.decisions()) {
        if (decision.entry() != null && EntryKind.of(decision.entry()) == EntryKind.BATCH) {
          batch.decodeEntry(decision.entry());
          batch.getOrigins().forEach(origin -> translateBatch(decision.offset(), origin));
        }
      }
    } catch (OutsideModelException e) {
      driver.setTruncationReason(e.getMessage());
    }
    return driver;
  }

  private void translateBatch(long offset, BatchOrigin origin) {
    ConflictSection section = batch.getSection();
    List<List<Outcome>> reports =
        trace
            .findSends(
                Verdicts.class,
                verdicts -> verdicts.offset() == offset && verdicts.batchId() == origin.batchId())
            .stream()
            .map(sent -> sent.message().outcomes())
            .distinct()
            .toList();
    for (int index = 0; index < origin.recordCount(); index++) {
      records.addRecord(Position.pack(offset, origin.firstIndex() + index));
      RecordView record = section.getRecord(origin.firstIndex() + index);
      driver.addStatements(records.formatRecord("current", section, record));
      driver.addAction("replay_current", records.getCount());
      boolean isFirstCopy = replayedIds.add(record.getId());
      for (List<Outcome> outcomes : reports) {
        expectOutcome(outcomes.get(index), isFirstCopy);
      }
    }
  }

  /** The model's client table does not keep the position of the conflicting write. */
  private void expectOutcome(Outcome outcome, boolean isFirstCopy) {
    driver.addExpectation("resultVerdict == " + outcome.verdict());
    if (outcome.verdict() != Verdict.CONFLICT) {
      driver.addExpectation("resultPosition == " + records.translatePosition(outcome.position()));
    } else if (isFirstCopy) {
      driver.addExpectation("conflictPosition == " + records.translatePosition(outcome.position()));
    }
  }
}
