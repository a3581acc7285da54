package io.sealstore.transaction.replay;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.BatchStamp;
import io.sealstore.transaction.format.MutationSink;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A replayer that receives its shard's part of each entry and keeps its records in a map. */
public final class TestShard implements MutationSink {
  final Replayer replayer;
  final Map<Key, String> records = new TreeMap<>();
  private final BucketRange buckets;

  public TestShard(ReplayFormat format, BucketRange buckets) {
    this.replayer = new Replayer(format, buckets, new Metrics());
    this.buckets = buckets;
  }

  public List<Outcome> applyBatch(long offset, List<TransactionRecord> batch) {
    return applyBatch(offset, BatchStamp.NONE, batch);
  }

  public List<Outcome> applyBatch(long offset, BatchStamp stamp, List<TransactionRecord> batch) {
    byte[] entry = BatchEntry.encodeEntry(1, offset, stamp, batch);
    var tags = new TagRange(buckets.from(), buckets.to());
    replayer.applyBatch(offset, Entries.selectFragments(entry, tags), this);
    return replayer.collectOutcomes();
  }

  @Override
  public void applyMutation(
      long position,
      byte[] bytes,
      int prefixOffset,
      int sortKeyOffset,
      int sortKeySize,
      int valueOffset,
      int valueSize,
      long expiryMillis) {
    Key key = MutationSink.copyKey(bytes, prefixOffset, sortKeyOffset, sortKeySize);
    if (valueSize < 0) {
      records.remove(key);
    } else {
      byte[] value = Arrays.copyOfRange(bytes, valueOffset, valueOffset + valueSize);
      records.put(key, ReplayModel.describeVersion(position, value));
    }
  }
}
