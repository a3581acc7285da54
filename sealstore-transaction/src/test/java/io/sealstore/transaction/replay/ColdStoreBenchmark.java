package io.sealstore.transaction.replay;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.store.StoreSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the writes and point reads of the hottest of three shards of onsale's 40 million
 * records, as a busy reader does them: in short bursts, between which other work has emptied the
 * CPU's caches. Run it with the test classpath and {@code -XX:+UseTransparentHugePages}.
 */
public final class ColdStoreBenchmark {
  private static final BucketRange BUCKETS = BucketRange.ofShard(0, 3);
  private static final int BATCH_SIZE = 250;
  private static final int READ_BATCH_SIZE = 48;
  private static final double HOT_SHARE = 0.3;
  private static final int HOT_SEAT_COUNT = 200;

  /** Entries between the reads of a transaction and its commit. */
  private static final int READ_LEAD = 20;

  private static final int EVICTION_ACCESS_COUNT = 30_000;
  private static final long[] OTHER_MEMORY = new long[1 << 24];

  private final RecordStore store = new RecordStore(StoreSettings.DEFAULT);
  private final OnsaleRecords generator = new OnsaleRecords(10_000);
  private final BatchEntry batch = new BatchEntry(BUCKETS);
  private final SplittableRandom random = new SplittableRandom(3);
  private final Queue<List<TransactionRecord>> pendingBatches = new ArrayDeque<>();
  private final String hotSection =
      IntStream.range(0, 100)
          .mapToObj(section -> "event-1/section-" + section)
          .filter(name -> isInShard(OnsaleRecords.createSeat(name, 0)))
          .findFirst()
          .orElseThrow();
  private long offset = 1;

  public ColdStoreBenchmark() {
    for (int section = 0; section < 60_000; section++) {
      String name = "event-" + section / 100 + "/section-" + section % 100;
      for (int seat = 0; seat < 500 && isInShard(OnsaleRecords.createSeat(name, 0)); seat++) {
        store.applyMutation(1, OnsaleRecords.createSeat(name, seat), new byte[64]);
      }
    }
    for (int count = 0; count < 10_000_000 / 3; count++) {
      Key key = Key.of(count % 2 == 0 ? "hold" : "payment", Long.toHexString(random.nextLong()));
      store.applyMutation(1, key, new byte[96 + count % 2 * 32]);
    }
    // Reaches the steady state, in which tombstones are purged, within seconds.
    store.setUndoLimit(32 << 20);
  }

  static void main() {
    var benchmark = new ColdStoreBenchmark();
    for (int round = 0; round < 20; round++) {
      System.out.println(
          "ns per write and per read: " + Arrays.toString(benchmark.measureNanos(500)));
    }
  }

  /** Returns the nanoseconds per write and per read. */
  public double[] measureNanos(int entryCount) {
    long writeNanos = 0;
    long readNanos = 0;
    long writeCount = 0;
    long readCount = 0;
    for (int count = 0; count < entryCount; count++) {
      pendingBatches.add(Stream.generate(this::createRecord).limit(BATCH_SIZE).toList());
      List<Key> keys = listKeys(List.copyOf(pendingBatches).getLast());
      evictCaches();
      readNanos +=
          readKeys(keys.stream().map(key -> Key.wrapEncoded(key.getEncoded().clone())).toList());
      readCount += keys.size();
      if (pendingBatches.size() > READ_LEAD) {
        writeCount += listKeys(pendingBatches.element()).size();
        writeNanos += applyBatch(pendingBatches.remove());
      }
    }
    return new double[] {(double) writeNanos / writeCount, (double) readNanos / readCount};
  }

  private TransactionRecord createRecord() {
    if (random.nextDouble() >= HOT_SHARE) {
      return generator.createRecord(0);
    }
    Key seat = OnsaleRecords.createSeat(hotSection, random.nextInt(HOT_SEAT_COUNT));
    var mutations = List.of(Mutation.ofPut(seat, new byte[64]));
    return new TransactionRecord(
        new TransactionId(1, 0, 1), 0, 0, ReadSet.EMPTY, mutations, List.of());
  }

  private long readKeys(List<Key> keys) {
    long snapshot = Position.getSnapshotAt(offset);
    List<Key> group = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (int start = 0; start < keys.size(); start += READ_BATCH_SIZE) {
      group.clear();
      group.addAll(keys.subList(start, Math.min(keys.size(), start + READ_BATCH_SIZE)));
      store.prefetchRecords(group);
      for (Key key : group) {
        OTHER_MEMORY[0] += store.getValue(key, snapshot).value().length;
      }
    }
    return System.nanoTime() - startNanos;
  }

  private long applyBatch(List<TransactionRecord> records) {
    byte[] entry = BatchEntry.encodeEntry(1, ++offset, records);
    evictCaches();
    batch.decodeEntry(entry);
    long startNanos = System.nanoTime();
    for (int index = 0; index < records.size(); index++) {
      batch.emitMutations(batch.getSection().getRecord(index), Position.pack(offset, index), store);
    }
    store.flushWrites();
    return System.nanoTime() - startNanos;
  }

  /** Touches 2 MB in as many pages, which also evicts the TLB. */
  private void evictCaches() {
    for (int count = 0; count < EVICTION_ACCESS_COUNT; count++) {
      OTHER_MEMORY[random.nextInt() & (OTHER_MEMORY.length - 1)]++;
    }
  }

  private static List<Key> listKeys(List<TransactionRecord> records) {
    return records.stream()
        .flatMap(record -> record.mutations().stream())
        .map(Mutation::key)
        .filter(ColdStoreBenchmark::isInShard)
        .toList();
  }

  private static boolean isInShard(Key key) {
    return BUCKETS.contains(BucketRange.getBucket(key.getPartitionHash()));
  }
}
