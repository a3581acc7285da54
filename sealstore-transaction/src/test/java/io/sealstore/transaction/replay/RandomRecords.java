package io.sealstore.transaction.replay;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/** Generates batches over few keys, with copies, cancellations, range reads and counters. */
public final class RandomRecords {
  private static final int PARTITION_COUNT = 12;
  private static final int MAX_COPY_AGE = 60;

  private final Random random;
  private final List<TransactionRecord> history = new ArrayList<>();

  public RandomRecords(long seed) {
    this.random = new Random(seed);
  }

  /** Returns a batch for {@code offset}, whose snapshots are below it. */
  public List<TransactionRecord> createBatch(long offset) {
    return createList(1 + random.nextInt(4), () -> createRecord(offset));
  }

  private TransactionRecord createRecord(long offset) {
    if (!history.isEmpty() && random.nextInt(5) == 0) {
      return createCopy(offset);
    }
    var id = new TransactionId(random.nextInt(8), random.nextInt(2), history.size() + 1L);
    long snapshot = pickSnapshot(offset);
    long[] hashes =
        createList(random.nextInt(3), this::pickReadKey).stream().mapToLong(Key::getHash).toArray();
    var record =
        new TransactionRecord(
            id,
            snapshot,
            snapshot,
            new ReadSet(hashes, createList(random.nextInt(5) / 3, this::createRangeRead)),
            createList(random.nextInt(4), this::createMutation),
            createList(Math.max(0, random.nextInt(8) - 4), this::createCounterUpdate));
    history.add(record);
    return record;
  }

  private TransactionRecord createCopy(long offset) {
    TransactionRecord first =
        history.get(history.size() - 1 - random.nextInt(Math.min(history.size(), MAX_COPY_AGE)));
    return switch (random.nextInt(3)) {
      case 0 -> first;
      case 1 -> TransactionRecord.ofCancellation(first.id(), first.originPosition());
      default ->
          new TransactionRecord(
              first.id(),
              first.originPosition(),
              Position.getSnapshotAt(offset - 1),
              first.reads(),
              first.mutations(),
              first.counterUpdates());
    };
  }

  private long pickSnapshot(long offset) {
    int age = 1 + random.nextInt(random.nextInt(6) == 0 ? 40 : 4);
    return Position.getSnapshotAt(Math.max(0, offset - age));
  }

  private Mutation createMutation() {
    byte[] value = new byte[random.nextInt(20)];
    random.nextBytes(value);
    return switch (random.nextInt(8)) {
      case 0 -> Mutation.ofDelete(pickKey());
      case 1 -> Mutation.ofExpiry(pickKey());
      case 2, 3 -> Mutation.ofPut(pickKey(), value, Duration.ofDays(1 + random.nextInt(3)));
      default -> Mutation.ofPut(pickKey(), value);
    };
  }

  private CounterUpdate createCounterUpdate() {
    long delta = random.nextInt(30) == 0 ? Long.MAX_VALUE : random.nextInt(5) - 2;
    delta = random.nextInt(30) == 0 ? -Long.MAX_VALUE : delta;
    return new CounterUpdate(
        pickCounterKey(),
        delta,
        -random.nextInt(3),
        random.nextBoolean() ? Long.MAX_VALUE : random.nextInt(4));
  }

  private RangeRead createRangeRead() {
    return new RangeRead(
        pickReadKey().getPartitionHash(), new SortKeyRange(pickSortKey(), pickSortKey()));
  }

  private Key pickReadKey() {
    return random.nextInt(6) == 0 ? pickCounterKey() : pickKey();
  }

  private Key pickCounterKey() {
    return Key.of("stock", "p" + random.nextInt(3), "x".repeat(random.nextInt(2))).toCounterKey();
  }

  private Key pickKey() {
    return Key.of("table", new byte[] {(byte) random.nextInt(PARTITION_COUNT)}, pickSortKey());
  }

  private byte[] pickSortKey() {
    byte[] sortKey = new byte[random.nextInt(3)];
    for (int index = 0; index < sortKey.length; index++) {
      sortKey[index] = (byte) (random.nextBoolean() ? 0 : 0xFF);
    }
    return sortKey;
  }

  private static <T> List<T> createList(int size, Supplier<T> factory) {
    List<T> elements = new ArrayList<>();
    for (int index = 0; index < size; index++) {
      elements.add(factory.get());
    }
    return elements;
  }
}
