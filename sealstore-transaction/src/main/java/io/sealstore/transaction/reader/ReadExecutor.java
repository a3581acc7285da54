package io.sealstore.transaction.reader;

import static io.sealstore.transaction.store.RecordStore.ROW_OVERHEAD_BYTES;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ClientMessage.TableScanReply;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.transaction.TableRow;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.transaction.store.RecordCursor;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.store.RecordVisitor;
import io.sealstore.transaction.store.ScanResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Computes the reply, bounded in size, to a request at a readable snapshot. */
final class ReadExecutor {
  /** Bounds the pause that one page of a table scan causes to about a millisecond. */
  private static final int MAX_TABLE_VISIT_COUNT = 4096;

  private final Shard shard;
  private final int maxReplyBytes;
  private final SnapshotRetention retention;
  private final Counter keyCounter;
  private final Counter rowCounter;
  private final Counter omittedCounter;
  private final Counter validationCounter;

  ReadExecutor(Metrics metrics, Shard shard, int maxReplyBytes, SnapshotRetention retention) {
    this.shard = shard;
    this.maxReplyBytes = maxReplyBytes;
    this.retention = retention;
    this.keyCounter = metrics.getCounter("reader_keys", "Keys requested by point reads");
    this.rowCounter = metrics.getCounter("reader_rows", "Rows returned by scans");
    this.omittedCounter =
        metrics.getCounter("reader_omitted_values", "Values omitted from a full reply");
    this.validationCounter = metrics.getCounter("reader_validations", "Read sets validated");
  }

  ClientMessage executeRequest(ShardState state, ClientMessage request, long snapshot) {
    return switch (request) {
      case ReadRequest read -> readKeys(state.getStore(), read, snapshot);
      case ScanRequest scan -> scanPartition(state.getStore(), scan, snapshot);
      case TableScanRequest scan -> scanTable(state.getStore(), scan, snapshot);
      case ValidateRequest validate -> {
        validationCounter.increment();
        yield new ValidateReply(
            validate.requestId(),
            snapshot,
            state.getReplayer().validateReads(validate.snapshot(), validate.reads()));
      }
      default -> throw new IllegalArgumentException("request=" + request + " is not a read");
    };
  }

  private ReadReply readKeys(RecordStore store, ReadRequest request, long snapshot) {
    List<Key> keys = request.keys();
    List<VersionedValue> values = new ArrayList<>(keys.size());
    long replyBytes = 0;
    for (int index = 0; index < keys.size(); index++) {
      if (replyBytes < maxReplyBytes) {
        VersionedValue value = store.getValue(keys.get(index), snapshot);
        replyBytes += value.value().length;
        values.add(value);
      } else {
        omittedCounter.increment();
        values.add(VersionedValue.OMITTED);
      }
    }
    keyCounter.add(keys.size());
    return new ReadReply(request.requestId(), snapshot, values);
  }

  private ScanReply scanPartition(RecordStore store, ScanRequest request, long snapshot) {
    ScanResult result =
        store.scanPartition(
            request.partition(),
            request.range(),
            request.isReverse(),
            snapshot,
            request.limit(),
            maxReplyBytes);
    rowCounter.add(result.rows().size());
    return new ScanReply(
        request.requestId(), snapshot, result.rows(), result.hasMore(), result.lastSortKey());
  }

  private ClientMessage scanTable(RecordStore store, TableScanRequest request, long snapshot) {
    int shardCount = request.shardCount() == 0 ? shard.shardCount() : request.shardCount();
    BucketRange requested = BucketRange.ofShard(request.shard(), shardCount);
    int endBucket = Math.min(requested.to(), shard.buckets().to());
    RecordCursor cursor;
    try {
      Key table = Key.ofScannedTable(request.table());
      var buckets = new BucketRange(Math.max(requested.from(), shard.buckets().from()), endBucket);
      cursor = store.openTableCursor(buckets, table, snapshot, request.resumeToken());
    } catch (IllegalArgumentException e) {
      return new Refusal(
          request.requestId(), Refusal.Reason.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
    retention.renewSnapshot(snapshot);
    var page = new TablePage();
    cursor.visitRecords(MAX_TABLE_VISIT_COUNT, page);
    rowCounter.add(page.rows.size());
    byte[] resumeToken = cursor.getResumeToken();
    if (resumeToken.length == 0 && endBucket < requested.to()) {
      resumeToken = RecordCursor.createResumeToken(endBucket); // Another reader continues.
    }
    return new TableScanReply(request.requestId(), snapshot, shardCount, page.rows, resumeToken);
  }

  private final class TablePage implements RecordVisitor {
    private final List<TableRow> rows = new ArrayList<>();
    private long sizeBytes;

    @Override
    public boolean visitRecord(
        int bucket, byte[] keyAndValue, int keySize, int valueSize, long version) {
      Key key = Key.wrapEncoded(Arrays.copyOf(keyAndValue, keySize));
      rows.add(
          new TableRow(
              key, version, Arrays.copyOfRange(keyAndValue, keySize, keySize + valueSize)));
      sizeBytes += ROW_OVERHEAD_BYTES + keySize + valueSize;
      return sizeBytes < maxReplyBytes;
    }
  }
}
