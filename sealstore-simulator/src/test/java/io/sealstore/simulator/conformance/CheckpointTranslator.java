package io.sealstore.simulator.conformance;

import io.sealstore.Position;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.simulator.UploadedFiles;
import io.sealstore.simulator.oracle.LogOracle.Decision;
import io.sealstore.transaction.checkpoint.CheckpointEntries;
import io.sealstore.transaction.format.EntryKind;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Translates the released checkpoints of one shard into a driver of spec/checkpoint.pml (rule 11).
 * The model writes each checkpoint too, and must get the same tables and records.
 */
final class CheckpointTranslator {
  private final Trace trace;
  private final Driver driver = new Driver();
  private final UploadedFiles uploads = new UploadedFiles();
  private final ReleasedLog log;

  private CheckpointTranslator(Trace trace) {
    this.trace = trace;
    this.log = new ReleasedLog(driver, trace.decisions());
    trace.events().forEach(event -> uploads.observeMessage(event.message()));
  }

  static Driver translateTrace(Trace trace) {
    return new CheckpointTranslator(trace).createDriver();
  }

  private Driver createDriver() {
    List<Decision> manifests =
        trace.decisions().stream()
            .filter(decision -> decision.entry() != null)
            .filter(decision -> EntryKind.of(decision.entry()) == EntryKind.FILE_MANIFEST)
            .toList();
    driver.addDefine("CHECKPOINT_COUNT", Math.max(1, manifests.size()));
    driver.addInclude("checkpoint.pml");
    driver.addDeclaration("Reader readers[CHECKPOINT_COUNT]");
    driver.addDeclaration(
        "inline start_writer(number, isTables, copiedKeySet) {"
            + " start_checkpoint(checkpoints[number], readers[number], isTables, copiedKeySet) }");
    driver.addDeclaration(
        "inline copy_key(number, copied) { write_chunk(checkpoints[number], readers[number], copied) }");
    driver.addDeclaration(
        "inline complete_writer(number) { release_manifest(checkpoints[number]) }");
    try {
      for (int index = 0; index < manifests.size(); index++) {
        translateCheckpoint(index, manifests.get(index));
      }
    } catch (OutsideModelException e) {
      driver.setTruncationReason(e.getMessage());
    }
    return driver;
  }

  private void translateCheckpoint(int index, Decision manifest) {
    log.visitRecords(manifest.offset(), log::releaseRecord);
    var contents =
        new CheckpointContents(
            CheckpointEntries.decodeManifest(manifest.entry()), uploads, log.records);
    log.advanceReader(index, Position.getSnapshotAt(contents.getStartOffset()));
    // The keys are of one partition, so a slice has all of them or none.
    boolean hasRecords = contents.containsKey(RecordSource.KEYS.getFirst());
    boolean hasTables = contents.hasTables();
    driver.addAction(
        "start_writer",
        index,
        hasTables ? 1 : 0,
        hasRecords ? (1 << RecordSource.KEYS.size()) - 1 : 0);
    if (hasTables) {
      expectTables("checkpoints[%d].startTables".formatted(index), contents);
    }
    if (hasRecords) {
      translateRecords(index, contents);
    }
    driver.addAction("complete_writer", index);
    translateTrims(manifest.offset());
  }

  private void expectTables(String tables, CheckpointContents contents) {
    contents
        .getTableValues()
        .forEach((field, value) -> driver.addExpectation(tables + "." + field + " == " + value));
    long[] lastWrites = contents.getLastWrites();
    for (int keyIndex = 0; keyIndex < lastWrites.length; keyIndex++) {
      driver.addExpectation(
          ("MAX(%1$s.evictedPosition, MAX(%1$s.generations[0].positionByHash[%2$d],"
                  + " %1$s.generations[1].positionByHash[%2$d])) == %3$d")
              .formatted(tables + ".conflicts", keyIndex, lastWrites[keyIndex]));
    }
  }

  /** No message shows when a record was copied, so the model copies it as early as it can. */
  private void translateRecords(int index, CheckpointContents contents) {
    IntStream.range(0, RecordSource.KEYS.size())
        .boxed()
        .sorted(Comparator.comparingLong(contents::getVersion))
        .forEach(keyIndex -> {
          long version = contents.getVersion(keyIndex);
          log.advanceReader(index, version);
          driver.addAction("copy_key", index, keyIndex);
          driver.addExpectation(
              "checkpoints[%d].chunkValues[%d] == %d"
                  .formatted(index, keyIndex, log.records.translatePosition(version)));
        });
  }

  private void translateTrims(long manifestOffset) {
    driver.addAction("find_safe_trim_position");
    trace.findSends(Trim.class, trim -> trim.anchorOffset() == manifestOffset).stream()
        .map(sent -> Position.getSnapshotAt(sent.message().trimOffset() - 1))
        .distinct()
        .forEach(position ->
            driver.addExpectation("safePosition >= " + log.records.translatePosition(position)));
  }
}
