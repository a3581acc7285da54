package io.sealstore.simulator.conformance;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.simulator.oracle.LogOracle.Decision;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.ConflictSection;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.format.RecordView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Drives the log and the readers of spec/transaction_reader.pml. */
final class ReleasedLog {
  private static final int MAX_POSITION = 30;

  final ModelRecords records = new ModelRecords(MAX_POSITION);
  private final Driver driver;
  private final List<Decision> decisions;
  private final BatchEntry batch = new BatchEntry(BucketRange.ALL);
  private final Map<Integer, Long> appliedPositionsByReader = new HashMap<>();
  private int decisionCount;

  /** The caller includes the model that declares the array {@code readers} next. */
  ReleasedLog(Driver driver, List<Decision> decisions) {
    this.driver = driver;
    this.decisions = decisions;
    driver.addDefine("MAX_POSITION", MAX_POSITION);
    driver.addInclude("promises.pml");
    ModelRecords.includeReplayModel(driver);
    driver.addInclude("transaction_reader.pml");
    driver.addDeclaration(
        "inline replay_next(number) { readers[number].appliedPosition < releasedPosition ->"
            + " readers[number].shardKeys = BIT(KEY_COUNT) - 1; handle_Release(readers[number]) }");
  }

  /** Passes each further record through {@code offset} to {@code releaser}, which releases it. */
  void visitRecords(long offset, Consumer<RecordView> releaser) {
    for (; decisionCount < offset; decisionCount++) {
      Decision decision = decisions.get(decisionCount);
      if (decision.entry() != null && EntryKind.of(decision.entry()) == EntryKind.BATCH) {
        batch.decodeEntry(decision.entry());
        ConflictSection section = batch.getSection();
        for (int index = 0; index < section.getRecordCount(); index++) {
          records.addRecord(Position.pack(decision.offset(), index));
          releaser.accept(section.getRecord(index));
        }
      }
    }
  }

  /** Releases the record that is being visited. */
  void releaseRecord(RecordView record) {
    String target = "entries[" + records.getCount() + "]";
    driver.addStatements(records.formatRecord(target, batch.getSection(), record));
    driver.addAction("release_entry");
  }

  /** Returns the set of keys that the visited {@code record} has read. */
  int translateReads(RecordView record) {
    return ModelRecords.translateReads(batch.getSection(), record);
  }

  /** Lets a reader of the model replay at least through the real {@code position}. */
  void advanceReader(int readerIndex, long position) {
    long appliedPosition = appliedPositionsByReader.getOrDefault(readerIndex, 0L);
    for (; appliedPosition < records.translatePosition(position); appliedPosition++) {
      driver.addAction("replay_next", readerIndex);
    }
    appliedPositionsByReader.put(readerIndex, appliedPosition);
  }
}
