package io.sealstore.transaction.replay;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.format.BatchEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures how many onsale-shaped transactions one core decides per second, without a record store.
 * The arguments are the shard count and the age of each snapshot in transactions. Run it with the
 * test classpath and {@code -Xms3g -XX:+AlwaysPreTouch}.
 */
final class ReplayBenchmark {
  private static final int BATCH_SIZE = 128;
  private static final int ENTRY_COUNT = 24_000;
  private static final int RUN_COUNT = 7;

  private static long mutationCount;

  private ReplayBenchmark() {}

  static void main(String[] args) {
    BucketRange buckets = BucketRange.ofShard(0, Integer.parseInt(args[0]));
    List<byte[]> entries = createEntries(buckets, Integer.parseInt(args[1]));
    long recordCount = (long) ENTRY_COUNT * BATCH_SIZE;
    for (int run = 0; run < RUN_COUNT; run++) {
      var metrics = new Metrics();
      var replayer = new Replayer(ReplayFormat.DEFAULT, buckets, metrics);
      mutationCount = 0;
      long startNanos = System.nanoTime();
      for (int index = 0; index < entries.size(); index++) {
        replayer.applyBatch(index + 1, entries.get(index), (_, _, _, _, _, _) -> mutationCount++);
      }
      long endNanos = System.nanoTime();
      ReplaySnapshot snapshot = replayer.takeSnapshot();
      System.out.printf(
          "%.2fM records/s, committed=%d of %d, mutations=%d, logBytesPerRecord=%d,"
              + " tableBytes=%d, snapshotMicros=%d%n",
          recordCount * 1e3 / (endNanos - startNanos),
          metrics.getCounter("replay_commits", "").getCount(),
          recordCount,
          mutationCount,
          replayer.getLogBytes() / recordCount,
          snapshot.getRowBytes(),
          (System.nanoTime() - endNanos) / 1000);
    }
  }

  private static List<byte[]> createEntries(BucketRange buckets, int snapshotAge) {
    var generator = new OnsaleRecords();
    var tags = new TagRange(buckets.from(), buckets.to());
    List<byte[]> entries = new ArrayList<>();
    for (long offset = 1; offset <= ENTRY_COUNT; offset++) {
      long snapshot = Position.getSnapshotAt(Math.max(0, offset - 1 - snapshotAge / BATCH_SIZE));
      List<TransactionRecord> batch = new ArrayList<>();
      for (int index = 0; index < BATCH_SIZE; index++) {
        batch.add(generator.createRecord(snapshot));
      }
      entries.add(Entries.selectFragments(BatchEntry.encode(1, offset, batch), tags));
    }
    return entries;
  }
}
