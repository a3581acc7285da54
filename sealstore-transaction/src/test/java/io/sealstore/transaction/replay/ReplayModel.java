package io.sealstore.transaction.replay;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Rules 8 and 9 with unbounded memory and no indexes. */
final class ReplayModel {
  private record ClientRow(long sequence, Outcome outcome) {}

  private final Map<Key, Long> writePositions = new HashMap<>();
  private final Map<Key, Long> purgePositions = new HashMap<>();
  private final Map<TransactionId, ClientRow> clientRows = new HashMap<>();
  private final Map<Key, String> records = new TreeMap<>();
  private final Map<Key, Long> counters = new HashMap<>();

  boolean isMemoryFull;

  static String describeVersion(long position, byte[] value) {
    return position + "=" + HexFormat.of().formatHex(value);
  }

  Map<Key, String> getRecords() {
    return records;
  }

  boolean isFirstCopy(TransactionRecord record) {
    ClientRow row = clientRows.get(getSlotId(record));
    return row == null || row.sequence() < record.id().sequence();
  }

  /**
   * Returns the outcome of {@code record} at {@code position}, without applying it. Among the reads
   * that conflict with the same record, it names {@code preferredCauseHash} if it can.
   */
  Outcome decideRecord(TransactionRecord record, long position, long preferredCauseHash) {
    if (!isFirstCopy(record)) {
      ClientRow row = clientRows.get(getSlotId(record));
      return row.sequence() == record.id().sequence()
          ? row.outcome()
          : new Outcome(Verdict.UNKNOWN, position, 0);
    }
    if (record.isCancellation()) {
      return new Outcome(Verdict.CANCELLED, position, 0);
    }
    List<Outcome> lastWrites = new ArrayList<>();
    for (long hash : record.reads().keyHashes()) {
      lastWrites.add(findLastWrite(hash, key -> key.getHash() == hash));
    }
    for (RangeRead read : record.reads().ranges()) {
      lastWrites.add(findLastWrite(read.partitionHash(), key -> isInRange(key, read)));
    }
    if (isPurge(record)) {
      for (Mutation purge : record.mutations()) {
        long purgePosition = purgePositions.getOrDefault(purge.key(), 0L);
        lastWrites.add(new Outcome(Verdict.CONFLICT, purgePosition, preferredCauseHash));
      }
    }
    lastWrites.removeIf(write -> write.position() <= record.snapshot());
    if (!lastWrites.isEmpty()) {
      return Collections.max(
          lastWrites,
          Comparator.comparingLong(Outcome::position)
              .thenComparing(write -> write.causeHash() == preferredCauseHash));
    }
    Map<Key, Long> newValues = new HashMap<>(counters);
    Key failedKey = updateCounters(record, newValues);
    if (failedKey != null) {
      return new Outcome(Verdict.OUT_OF_BOUNDS, position, failedKey.getHash());
    }
    return record.counterUpdates().stream()
        .map(CounterUpdate::key)
        .filter(key -> isMemoryFull && newValues.containsKey(key) && !counters.containsKey(key))
        .findFirst()
        .map(key -> new Outcome(Verdict.MEMORY_FULL, position, key.getHash()))
        .orElse(new Outcome(Verdict.COMMITTED, position, 0));
  }

  void applyFirstCopy(TransactionRecord record, Outcome outcome) {
    clientRows.put(getSlotId(record), new ClientRow(record.id().sequence(), outcome));
    if (outcome.verdict() != Verdict.COMMITTED) {
      return;
    }
    for (Mutation mutation : record.mutations()) {
      if (isPurge(record)) {
        purgePositions.put(mutation.key(), outcome.position());
        records.remove(mutation.key());
      } else {
        writeRecord(mutation.key(), outcome.position(), mutation.isDelete(), mutation.value());
      }
    }
    updateCounters(record, counters);
    for (CounterUpdate update : record.counterUpdates()) {
      long value = counters.getOrDefault(update.key(), 0L);
      byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(value).array();
      writeRecord(update.key(), outcome.position(), value == 0, bytes);
    }
  }

  private void writeRecord(Key key, long position, boolean isDelete, byte[] value) {
    writePositions.put(key, position);
    records.compute(key, (_, _) -> isDelete ? null : describeVersion(position, value));
  }

  private Key updateCounters(TransactionRecord record, Map<Key, Long> values) {
    for (CounterUpdate update : record.counterUpdates()) {
      BigInteger sum =
          BigInteger.valueOf(values.getOrDefault(update.key(), 0L))
              .add(BigInteger.valueOf(update.delta()));
      values.compute(update.key(), (_, _) -> sum.signum() == 0 ? null : sum.longValue());
      if (sum.bitLength() >= Long.SIZE
          || sum.longValue() < update.minimum()
          || sum.longValue() > update.maximum()) {
        return update.key();
      }
    }
    return null;
  }

  private Outcome findLastWrite(long causeHash, Predicate<Key> isRead) {
    long position =
        writePositions.entrySet().stream()
            .filter(write -> isRead.test(write.getKey()))
            .mapToLong(Map.Entry::getValue)
            .max()
            .orElse(0);
    return new Outcome(Verdict.CONFLICT, position, causeHash);
  }

  private static boolean isPurge(TransactionRecord record) {
    return record.mutations().stream().allMatch(write -> write.kind() == Mutation.Kind.EXPIRE);
  }

  private static boolean isInRange(Key key, RangeRead read) {
    return key.getPartitionHash() == read.partitionHash()
        && read.range().contains(key.getSortKeyBytes(), 0, key.getSortKeySize());
  }

  private static TransactionId getSlotId(TransactionRecord record) {
    return new TransactionId(record.id().clientId(), record.id().slot(), 0);
  }
}
