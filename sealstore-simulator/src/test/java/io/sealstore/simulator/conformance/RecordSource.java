package io.sealstore.simulator.conformance;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.replay.ReplayFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws records within the replay model's bounds: one partition, one counter and one client. */
final class RecordSource {
  static final List<Key> KEYS =
      IntStream.range(0, 5).mapToObj(index -> Key.of("seats", "row", "seat-" + index)).toList();
  static final Key COUNTER = Key.of("stock", "total").toCounterKey();
  static final int SLOT_COUNT = 6;

  /** The model evicts sort keys with their hashes, so only the table of hashes fills up here. */
  static final ReplayFormat FORMAT = new ReplayFormat(2, 3, 1 << 20, 3, 1 << 16, 1);

  static final long CLIENT_ID = 1;
  private static final int MAX_SNAPSHOT_AGE = 5;

  private final RandomGenerator random;
  private final long[] sequences = new long[SLOT_COUNT];
  private final List<TransactionRecord> sentRecords = new ArrayList<>();

  RecordSource(RandomGenerator random) {
    this.random = random;
  }

  /** Returns a new record, or a copy of an earlier one. One without writes is a cancellation. */
  TransactionRecord drawRecord(long releasedOffset) {
    if (!sentRecords.isEmpty() && random.nextInt(4) == 0) {
      return sentRecords.reversed().get(random.nextInt(Math.min(sentRecords.size(), 6)));
    }
    int slot = random.nextInt(SLOT_COUNT);
    var id = new TransactionId(CLIENT_ID, slot, ++sequences[slot]);
    int age = random.nextInt(1 + random.nextInt(MAX_SNAPSHOT_AGE));
    long snapshot = Position.getSnapshotAt(Math.max(0, releasedOffset - age));
    long originPosition = random.nextBoolean() ? snapshot : Position.getSnapshotAt(releasedOffset);
    var record =
        new TransactionRecord(
            id,
            originPosition,
            snapshot,
            drawReads(),
            drawKeys(KEYS.stream()).map(key -> Mutation.ofPut(key, new byte[1])).toList(),
            drawCounterUpdates());
    sentRecords.add(record);
    return record;
  }

  /** Decrements prevail, so only a first increment puts a counter into most checkpoint traces. */
  private List<CounterUpdate> drawCounterUpdates() {
    return sentRecords.isEmpty()
        ? List.of(new CounterUpdate(COUNTER, 2, 0))
        : drawKeys(Stream.of(COUNTER))
            .map(key -> new CounterUpdate(key, random.nextInt(3) == 0 ? 1 : -1, 0))
            .toList();
  }

  private ReadSet drawReads() {
    int from = random.nextInt(KEYS.size() - 2);
    var range =
        new SortKeyRange(KEYS.get(from).getSortKeyBytes(), KEYS.get(from + 2).getSortKeyBytes());
    return new ReadSet(
        drawKeys(Stream.concat(KEYS.stream(), Stream.of(COUNTER)))
            .mapToLong(Key::getHash)
            .toArray(),
        random.nextInt(4) == 0
            ? List.of(new RangeRead(KEYS.getFirst().getPartitionHash(), range))
            : List.of());
  }

  private Stream<Key> drawKeys(Stream<Key> keys) {
    return keys.filter(_ -> random.nextInt(10) < 3);
  }
}
