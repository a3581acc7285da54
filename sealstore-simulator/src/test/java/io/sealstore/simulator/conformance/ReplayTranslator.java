package io.sealstore.simulator.conformance;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.ReaderMessage.Verdicts;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.simulator.oracle.LogOracle.Decision;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.BatchOrigin;
import io.sealstore.transaction.format.ConflictSection;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.format.RecordView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Translates the decided log into a driver of spec/transaction_replay.pml, which must produce every
 * verdict that a reader sent. A position of the model is the number of a record in the log.
 */
final class ReplayTranslator {
  private static final int MAX_POSITION = 254;

  private final Trace trace;
  private final Driver driver = new Driver();
  private final BatchEntry batch = new BatchEntry(BucketRange.ALL);
  private final List<Long> positions = new ArrayList<>();
  private final Set<TransactionId> replayedIds = new HashSet<>();

  private ReplayTranslator(Trace trace) {
    this.trace = trace;
  }

  static Driver translateTrace(Trace trace) {
    return new ReplayTranslator(trace).createDriver();
  }

  private Driver createDriver() {
    driver.addDefine("KEY_COUNT", RecordSource.KEYS.size());
    driver.addDefine("SLOT_COUNT", RecordSource.SLOT_COUNT);
    driver.addDefine("WRITE_GENERATION_SIZE", RecordSource.FORMAT.writesPerGeneration());
    driver.addDefine("CLIENT_GENERATION_SIZE", RecordSource.FORMAT.clientsPerGeneration());
    driver.addDefine("COUNTER_INITIAL_VALUE", 0);
    driver.addInclude("transaction_replay.pml");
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
      if (positions.size() == MAX_POSITION) {
        throw new OutsideModelException("the log has too many records");
      }
      positions.add(Position.pack(offset, origin.firstIndex() + index));
      RecordView record = section.getRecord(origin.firstIndex() + index);
      driver.addStatements(formatRecord(section, record));
      driver.addAction("replay_current", positions.size());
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
      driver.addExpectation("resultPosition == " + translatePosition(outcome.position()));
    } else if (isFirstCopy) {
      driver.addExpectation("conflictPosition == " + translatePosition(outcome.position()));
    }
  }

  private String formatRecord(ConflictSection section, RecordView record) {
    long[] reads =
        Arrays.copyOfRange(section.getHashes(), record.getReadStart(), record.getReadEnd());
    long[] writes =
        Arrays.copyOfRange(section.getHashes(), record.getWriteStart(), record.getWriteEnd());
    return String.join(
        "; ",
        "current.slot = " + record.getSlot(),
        "current.sequence = " + record.getSequence(),
        "current.originPosition = " + translatePosition(record.getOriginPosition()),
        "current.snapshot = " + translatePosition(record.getSnapshot()),
        "current.readKeys = " + createKeySet(key -> containsHash(reads, key)),
        "current.scanKeys = " + createKeySet(key -> isScanned(record, key)),
        "current.writeKeys = " + createKeySet(key -> containsHash(writes, key)),
        "current.delta = "
            + record.getCounterUpdates().stream().mapToLong(CounterUpdate::delta).sum());
  }

  private long translatePosition(long position) {
    return positions.stream().filter(earlier -> earlier <= position).count();
  }

  private static int createKeySet(Predicate<Key> selector) {
    List<Key> keys = new ArrayList<>(RecordSource.KEYS);
    keys.add(RecordSource.COUNTER);
    return IntStream.range(0, keys.size())
        .filter(index -> selector.test(keys.get(index)))
        .map(index -> 1 << index)
        .sum();
  }

  private static boolean containsHash(long[] hashes, Key key) {
    return Arrays.stream(hashes).anyMatch(hash -> hash == key.getHash());
  }

  private static boolean isScanned(RecordView record, Key key) {
    return record.getRanges().stream()
        .filter(read -> read.partitionHash() == key.getPartitionHash())
        .anyMatch(read ->
            read.range().contains(key.getEncoded(), key.getSortKeyOffset(), key.getSortKeySize()));
  }
}
