package io.sealstore.transaction.replay;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.MutationSink;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.store.StoreSettings;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Measures the thread CPU time in which one core replays onsale-shaped transactions. The arguments
 * are the shard count, the median snapshot age in transactions, and whether to write to a record
 * store. Ages vary by half, and one in 50 is five times as high. Each pass has a new replayer, and
 * overwrites the records that the first pass inserted. Run it with the test classpath and {@code
 * -Xms3g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages}.
 */
final class ReplayBenchmark {
  private static final int BATCH_SIZE = 48;
  private static final int ENTRY_COUNT = 64_000;
  private static final int MIN_OPEN_HOLD_COUNT = 10_000;
  private static final int PASS_COUNT = 7;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final BucketRange buckets;
  private final List<byte[]> entries;
  private final @Nullable RecordStore store;
  private final Metrics metrics = new Metrics();
  private final MutationSink sink = this::applyMutation;
  private Replayer replayer;
  private int entryIndex;
  private long passPosition;

  private ReplayBenchmark(int shardCount, List<byte[]> entries, boolean hasStore) {
    this.buckets = BucketRange.ofShard(0, shardCount);
    this.entries = entries;
    this.store = hasStore ? new RecordStore(StoreSettings.DEFAULT) : null;
    this.replayer = new Replayer(ReplayFormat.DEFAULT, buckets, metrics);
  }

  static void main(String[] args) {
    int shardCount = Integer.parseInt(args[0]);
    List<byte[]> entries = createEntries(shardCount, Integer.parseInt(args[1]));
    var benchmark = new ReplayBenchmark(shardCount, entries, Boolean.parseBoolean(args[2]));
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      double recordNanos = benchmark.measureRecordNanos(ENTRY_COUNT);
      System.out.printf(
          "%.0f ns/record, %.2fM records/s, %s%n",
          recordNanos, 1e3 / recordNanos, benchmark.describeState());
    }
  }

  /** Replays the next {@code entryCount} entries, which must not cross the end of a pass. */
  private double measureRecordNanos(int entryCount) {
    if (entryIndex == entries.size()) {
      replayer = new Replayer(ReplayFormat.DEFAULT, buckets, metrics);
      entryIndex = 0;
      passPosition += Position.getSnapshotAt(ENTRY_COUNT);
    }
    long startNanos = THREADS.getCurrentThreadCpuTime();
    for (int count = 0; count < entryCount; count++) {
      replayer.applyBatch(entryIndex + 1, entries.get(entryIndex++), sink);
      if (store != null) {
        store.flushWrites();
      }
    }
    return (double) (THREADS.getCurrentThreadCpuTime() - startNanos) / entryCount / BATCH_SIZE;
  }

  private void applyMutation(
      long position,
      byte[] bytes,
      int prefixOffset,
      int sortKeyOffset,
      int sortKeySize,
      int valueOffset,
      int valueSize,
      long expiryMillis) {
    if (store != null) {
      store.applyMutation(
          passPosition + position,
          bytes,
          prefixOffset,
          sortKeyOffset,
          sortKeySize,
          valueOffset,
          valueSize,
          expiryMillis);
    }
  }

  private String describeState() {
    return "commitCount=%d, verdictDigest=%x, recordDigest=%x"
        .formatted(
            metrics.getCounter("replay_commits", "").getCount(),
            replayer.getDigest(),
            store == null ? 0 : store.getDigest());
  }

  private static List<byte[]> createEntries(int shardCount, int snapshotAge) {
    BucketRange buckets = BucketRange.ofShard(0, shardCount);
    var generator = new OnsaleRecords(Math.max(MIN_OPEN_HOLD_COUNT, 4 * snapshotAge));
    var random = new SplittableRandom(2);
    var tags = new TagRange(buckets.from(), buckets.to());
    List<byte[]> entries = new ArrayList<>();
    for (long offset = 1; offset <= ENTRY_COUNT; offset++) {
      List<TransactionRecord> batch = new ArrayList<>();
      for (int index = 0; index < BATCH_SIZE; index++) {
        int ageOffsets = (snapshotAge / 2 + random.nextInt(snapshotAge + 1)) / BATCH_SIZE;
        ageOffsets *= random.nextInt(50) == 0 ? 5 : 1;
        batch.add(
            generator.createRecord(Position.getSnapshotAt(Math.max(0, offset - 1 - ageOffsets))));
      }
      entries.add(Entries.selectFragments(BatchEntry.encodeEntry(1, offset, batch), tags));
    }
    return entries;
  }
}
