package io.sealstore.checker.workload;

import io.sealstore.Key;
import io.sealstore.checker.history.ListRead;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.VersionedRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.random.RandomGenerator;

/**
 * Maps numbered lists to the records of a new table, and selects the lists of operations. A
 * partition is replaced when one of its lists is long, which bounds the size of a read and keeps
 * absent records, and thus phantoms, frequent. Thread-safe.
 */
final class ListTable {
  static final int LISTS_PER_PARTITION = 4;

  private static final int HOT_PARTITION_COUNT = 4;
  private static final int ACTIVE_PARTITION_COUNT = 256;
  private static final double HOT_FRACTION = 0.3;
  private static final int MAX_LIST_SIZE = 12;

  private final String name = "check-" + UUID.randomUUID();
  private final AtomicIntegerArray activePartitions =
      new AtomicIntegerArray(ACTIVE_PARTITION_COUNT);
  private final AtomicInteger partitionCount = new AtomicInteger();

  ListTable() {
    for (int slot = 0; slot < ACTIVE_PARTITION_COUNT; slot++) {
      activePartitions.set(slot, partitionCount.getAndIncrement());
    }
  }

  String getName() {
    return name;
  }

  Key getCounterKey() {
    return Key.of(name, "counter");
  }

  int selectKey(RandomGenerator random) {
    int slotCount =
        random.nextDouble() < HOT_FRACTION ? HOT_PARTITION_COUNT : ACTIVE_PARTITION_COUNT;
    int partition = activePartitions.get(random.nextInt(slotCount));
    return partition * LISTS_PER_PARTITION + random.nextInt(LISTS_PER_PARTITION);
  }

  /** Returns a key that no other operation uses. */
  int allocateKey() {
    return partitionCount.getAndIncrement() * LISTS_PER_PARTITION;
  }

  Key encodeKey(int key) {
    return Key.of(name, Integer.toString(key / LISTS_PER_PARTITION), encodeSortKey(key));
  }

  /** Returns the query from {@code firstKey} through {@code lastKey}, which share a partition. */
  ScanQuery createQuery(int firstKey, int lastKey) {
    return ScanQuery.ofPartition(encodeKey(firstKey))
        .withRange(encodeSortKey(firstKey), encodeSortKey(lastKey) + "\0");
  }

  ListRead decodeRecord(VersionedRecord record) {
    int partition = Integer.parseInt(record.key().getPartitionKey());
    int key = partition * LISTS_PER_PARTITION + Integer.parseInt(record.key().getSortKey());
    int[] elements = new int[Math.ceilDiv(record.value().length, Integer.BYTES)];
    ByteBuffer.wrap(Arrays.copyOf(record.value(), elements.length * Integer.BYTES))
        .asIntBuffer()
        .get(elements);
    return new ListRead(key, record.version(), elements);
  }

  /**
   * Returns the value of {@code list} after an append, and replaces its partition if it is long.
   */
  byte[] appendElement(ListRead list, int element) {
    if (list.elements().length >= MAX_LIST_SIZE) {
      replacePartition(list.key() / LISTS_PER_PARTITION);
    }
    int[] elements = Arrays.copyOf(list.elements(), list.elements().length + 1);
    elements[elements.length - 1] = element;
    return encodeElements(elements);
  }

  static byte[] encodeElements(int[] elements) {
    ByteBuffer value = ByteBuffer.allocate(elements.length * Integer.BYTES);
    value.asIntBuffer().put(elements);
    return value.array();
  }

  private void replacePartition(int partition) {
    for (int slot = 0; slot < ACTIVE_PARTITION_COUNT; slot++) {
      if (activePartitions.get(slot) == partition) {
        activePartitions.compareAndSet(slot, partition, partitionCount.getAndIncrement());
      }
    }
  }

  private static String encodeSortKey(int key) {
    return Integer.toString(key % LISTS_PER_PARTITION);
  }
}
