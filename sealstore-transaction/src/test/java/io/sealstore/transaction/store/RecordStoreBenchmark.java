package io.sealstore.transaction.store;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.SortKeyRange;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Measures the thread CPU time of a {@link RecordStore} with uniformly random keys. The argument is
 * the record count: three quarters are seats, 500 to a partition, and the rest are holds without a
 * sort key. Keys are created outside the timed sections. See journal/decisions/reader-state.md for
 * the command and results.
 */
final class RecordStoreBenchmark {
  /** A key, and its encoding followed by a value. */
  private record Input(Key key, byte[] bytes, int keySize) {}

  private static final int SEATS_PER_PARTITION = 500;
  private static final int ROUND_SIZE = 1024;
  private static final int OPERATION_COUNT = 2_000_000;
  private static final int BATCH_SIZE = 64;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final SplittableRandom random = new SplittableRandom(1);
  private final RecordStore store;
  private final int seatCount;
  private final int holdCount;
  private long offset = 1;
  private int oldestHold;
  private int nextHold;

  private RecordStoreBenchmark(RecordStore store, int recordCount) {
    this.store = store;
    this.seatCount = recordCount / 4 * 3;
    this.holdCount = recordCount / 4;
  }

  public static void main(String[] arguments) {
    int recordCount = Integer.parseInt(arguments[0]);
    try (var store = new RecordStore(StoreSettings.DEFAULT)) {
      new RecordStoreBenchmark(store, recordCount).measureAll();
    }
  }

  private void measureAll() {
    measure("load seat", seatCount, this::createSeat, this::putAll);
    measure("load hold", holdCount, _ -> createHold(nextHold++), this::putAll);
    printMemory();
    measure("overwrite, undo log grows", 4 * OPERATION_COUNT, this::createRandomSeat, this::putAll);
    measure("overwrite, batched", OPERATION_COUNT, this::createRandomSeat, this::putAll);
    measure("overwrite, single", OPERATION_COUNT, this::createRandomSeat, this::putEach);
    measure("read, batched", OPERATION_COUNT, this::createRandomSeat, this::getAll);
    measure("read, single", OPERATION_COUNT, this::createRandomSeat, this::getEach);
    measure(
        "insert or delete hold",
        2 * OPERATION_COUNT,
        index -> createHold(index % 2 == 0 ? nextHold++ : oldestHold++),
        this::putAndDelete);
    measure("scan of 500 seats", 8 * ROUND_SIZE, this::createRandomSeat, this::scanEach);
    printMemory();
    measureCopy();
    measure(
        "insert into one partition",
        1_000_000,
        _ -> createInput(Key.of("queue", "q", createId()), 64),
        this::putAll);
    IntFunction<Input> randomStart = _ -> createInput(Key.of("queue", "q", createId()), 0);
    measure(
        "scan of 500 scattered rows",
        8 * ROUND_SIZE,
        randomStart,
        inputs -> scanFromEach(inputs, 500));
    measure(
        "scan of 1 scattered row",
        256 * ROUND_SIZE,
        randomStart,
        inputs -> scanFromEach(inputs, 1));
  }

  private void measure(
      String name, int count, IntFunction<Input> factory, Consumer<List<Input>> action) {
    long[] roundNanos = new long[Math.ceilDiv(count, ROUND_SIZE)];
    for (int round = 0; round < roundNanos.length; round++) {
      List<Input> inputs = new ArrayList<>(ROUND_SIZE);
      for (int index = round * ROUND_SIZE; index < count && inputs.size() < ROUND_SIZE; index++) {
        inputs.add(factory.apply(index));
      }
      offset++;
      long startNanos = THREADS.getCurrentThreadCpuTime();
      action.accept(inputs);
      store.flushWrites();
      roundNanos[round] = THREADS.getCurrentThreadCpuTime() - startNanos;
    }
    Arrays.sort(roundNanos);
    System.out.printf(
        "%-26s mean %6d ns/op, p99.9 of %d operations %7.2f ms%n",
        name,
        Arrays.stream(roundNanos).sum() / count,
        ROUND_SIZE,
        roundNanos[(int) (roundNanos.length * 0.999)] / 1e6);
  }

  /** Traverses an eighth of the store as a checkpoint does, and restores a copy in that order. */
  private void measureCopy() {
    long traversalNanos = 0;
    long restoreNanos = 0;
    byte[] chunk = new byte[1 << 20];
    int[] keySizes = new int[ROUND_SIZE];
    int[] valueSizes = new int[ROUND_SIZE];
    long[] versions = new long[ROUND_SIZE];
    int[] rowCount = {0};
    RecordVisitor collector =
        (_, bytes, keySize, valueSize, version, _) -> {
          int row = rowCount[0]++;
          System.arraycopy(bytes, 0, chunk, row * 192, keySize + valueSize);
          keySizes[row] = keySize;
          valueSizes[row] = valueSize;
          versions[row] = version;
          return true;
        };
    try (var copy = new RecordStore(StoreSettings.DEFAULT)) {
      RecordCursor cursor = store.openCursor(BucketRange.ofShard(0, 8));
      for (boolean hasMore = true; hasMore; rowCount[0] = 0) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        hasMore = cursor.visitRecords(ROUND_SIZE, collector);
        long middleNanos = THREADS.getCurrentThreadCpuTime();
        for (int row = 0; row < rowCount[0]; row++) {
          int prefixSize = Key.readPrefixSize(chunk, row * 192);
          copy.restoreRecord(
              chunk,
              row * 192,
              row * 192 + prefixSize,
              keySizes[row] - prefixSize,
              row * 192 + keySizes[row],
              valueSizes[row],
              versions[row],
              Mutation.NO_EXPIRY);
        }
        copy.flushWrites();
        traversalNanos += middleNanos - startNanos;
        restoreNanos += THREADS.getCurrentThreadCpuTime() - middleNanos;
      }
      long recordCount = copy.getRecordCount();
      System.out.printf(
          "traverse %d ns/record, restore %d ns/record%n",
          traversalNanos / recordCount, restoreNanos / recordCount);
    }
  }

  private void printMemory() {
    System.out.printf(
        "memory %d bytes/record, %.3f times keys and values, undo log %d MiB%n",
        store.getMemoryBytes() / store.getRecordCount(),
        (double) store.getMemoryBytes() / store.getDataBytes(),
        store.getUndoBytes() >> 20);
  }

  private void putAll(List<Input> inputs) {
    inputs.forEach(this::put);
  }

  private void putEach(List<Input> inputs) {
    for (Input input : inputs) {
      put(input);
      store.flushWrites();
    }
  }

  private void putAndDelete(List<Input> inputs) {
    for (int index = 0; index < inputs.size(); index += 2) {
      put(inputs.get(index));
      applyMutation(inputs.get(index + 1), RecordStore.DELETE);
    }
  }

  private void put(Input input) {
    applyMutation(input, input.bytes().length - input.keySize());
  }

  private void applyMutation(Input input, int valueSize) {
    int prefixSize = Key.readPrefixSize(input.bytes(), 0);
    store.applyMutation(
        Position.pack(offset, 0),
        input.bytes(),
        0,
        prefixSize,
        input.keySize() - prefixSize,
        input.keySize(),
        valueSize,
        Mutation.NO_EXPIRY);
  }

  private void getAll(List<Input> inputs) {
    List<Key> keys = new ArrayList<>(BATCH_SIZE);
    for (int start = 0; start < inputs.size(); start += BATCH_SIZE) {
      List<Input> batch = inputs.subList(start, Math.min(start + BATCH_SIZE, inputs.size()));
      keys.clear();
      batch.forEach(input -> keys.add(input.key()));
      store.prefetchRecords(keys);
      getEach(batch);
    }
  }

  private void getEach(List<Input> inputs) {
    for (Input input : inputs) {
      if (store.getValue(input.key(), Position.getSnapshotAt(offset)).value().length != 64) {
        throw new IllegalStateException("key=" + input.key() + " has no 64-byte value");
      }
    }
  }

  private void scanEach(List<Input> inputs) {
    long snapshot = Position.getSnapshotAt(offset);
    for (Input input : inputs) {
      ScanResult result =
          store.scanPartition(
              input.key(), SortKeyRange.ALL, /* isReverse= */ false, snapshot, 1000, 4 << 20);
      if (result.rows().size() != SEATS_PER_PARTITION) {
        throw new IllegalStateException(
            "key=" + input.key() + " has rowCount=" + result.rows().size());
      }
    }
  }

  private void scanFromEach(List<Input> inputs, int limit) {
    for (Input input : inputs) {
      var range = new SortKeyRange(input.key().getSortKeyBytes(), new byte[0]);
      store.scanPartition(
          input.key(),
          range,
          /* isReverse= */ false,
          Position.getSnapshotAt(offset),
          limit,
          4 << 20);
    }
  }

  private Input createRandomSeat(int unusedIndex) {
    return createSeat(random.nextInt(seatCount));
  }

  private Input createSeat(int seat) {
    int section = seat / SEATS_PER_PARTITION;
    int number = seat % SEATS_PER_PARTITION;
    String partitionKey = "event-" + section / 100 + "/section-" + section % 100;
    return createInput(
        Key.of("seat", partitionKey, "row-" + (10 + number / 25) + "/seat-" + (10 + number % 25)),
        64);
  }

  private Input createHold(int hold) {
    return createInput(
        Key.of("hold", "client-00000000/" + (1_000_000_000 + hold)), hold % 2 == 0 ? 96 : 128);
  }

  private String createId() {
    return Long.toHexString(random.nextLong());
  }

  private Input createInput(Key key, int valueSize) {
    int keySize = key.getEncoded().length;
    byte[] bytes = new byte[keySize + valueSize];
    random.nextBytes(bytes);
    System.arraycopy(key.getEncoded(), 0, bytes, 0, keySize);
    return new Input(key, bytes, keySize);
  }
}
