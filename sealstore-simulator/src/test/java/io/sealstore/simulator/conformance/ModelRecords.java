package io.sealstore.simulator.conformance;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.transaction.format.ConflictSection;
import io.sealstore.transaction.format.RecordView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The log's records in the transaction models, where a position is the number of a record. */
final class ModelRecords {
  private final int maxCount;
  private final List<Long> positions = new ArrayList<>();

  ModelRecords(int maxCount) {
    this.maxCount = maxCount;
  }

  static void includeReplayModel(Driver driver) {
    driver.addDefine("KEY_COUNT", RecordSource.KEYS.size());
    driver.addDefine("SLOT_COUNT", RecordSource.SLOT_COUNT);
    driver.addDefine("WRITE_GENERATION_SIZE", RecordSource.FORMAT.writesPerGeneration());
    driver.addDefine("CLIENT_GENERATION_SIZE", RecordSource.FORMAT.clientsPerGeneration());
    driver.addDefine("COUNTER_INITIAL_VALUE", 0);
    driver.addInclude("transaction_replay.pml");
  }

  void addRecord(long position) {
    if (positions.size() == maxCount) {
      throw new OutsideModelException("the log has too many records");
    }
    positions.add(position);
  }

  int getCount() {
    return positions.size();
  }

  /** Returns the statements that store {@code record} in the model's variable {@code target}. */
  String formatRecord(String target, ConflictSection section, RecordView record) {
    long[] writes =
        Arrays.copyOfRange(section.getHashes(), record.getWriteStart(), record.getWriteEnd());
    return String.join(
        "; ",
        target + ".slot = " + record.getSlot(),
        target + ".sequence = " + record.getSequence(),
        target + ".originPosition = " + translatePosition(record.getOriginPosition()),
        target + ".snapshot = " + translatePosition(record.getSnapshot()),
        target + ".readKeys = " + translateReads(section, record),
        target + ".scanKeys = " + createKeySet(key -> isScanned(record, key)),
        target + ".writeKeys = " + translateHashes(writes),
        target
            + ".delta = "
            + record.getCounterUpdates().stream().mapToLong(CounterUpdate::delta).sum());
  }

  long translatePosition(long position) {
    return positions.stream().filter(earlier -> earlier <= position).count();
  }

  static int translateReads(ConflictSection section, RecordView record) {
    return translateHashes(
        Arrays.copyOfRange(section.getHashes(), record.getReadStart(), record.getReadEnd()));
  }

  static int translateHashes(long... hashes) {
    return createKeySet(key -> Arrays.stream(hashes).anyMatch(hash -> hash == key.getHash()));
  }

  private static int createKeySet(Predicate<Key> selector) {
    List<Key> keys = new ArrayList<>(RecordSource.KEYS);
    keys.add(RecordSource.COUNTER);
    return IntStream.range(0, keys.size())
        .filter(index -> selector.test(keys.get(index)))
        .map(index -> 1 << index)
        .sum();
  }

  private static boolean isScanned(RecordView record, Key key) {
    return record.getRanges().stream()
        .filter(read -> read.partitionHash() == key.getPartitionHash())
        .anyMatch(read ->
            read.range().contains(key.getEncoded(), key.getSortKeyOffset(), key.getSortKeySize()));
  }
}
