package io.sealstore.transaction.reader;

import static io.sealstore.transaction.store.ReadCost.PAGE_STEP_COUNT;
import static io.sealstore.transaction.store.ReadCost.ROW_STEP_COUNT;
import static io.sealstore.transaction.store.RecordStore.ROW_OVERHEAD_BYTES;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.EncodedListBuilder;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CompareQuery;
import io.sealstore.protocol.message.ClientMessage.CompareReply;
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
import io.sealstore.protocol.transaction.Mismatch;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.TableRow;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.transaction.store.ConditionCheck;
import io.sealstore.transaction.store.CorruptRecordException;
import io.sealstore.transaction.store.ReadCost;
import io.sealstore.transaction.store.ReadSetCheck;
import io.sealstore.transaction.store.RecordCursor;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.store.RecordVisitor;
import io.sealstore.transaction.store.ScanResult;
import io.sealstore.transaction.store.SnapshotView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Computes the reply to a request, bounded in size and in steps. */
final class ReadExecutor {
  /** Enough for the CPU's outstanding misses, and few enough to stay in its first-level cache. */
  static final int PREFETCH_KEY_COUNT = 64;

  /** A request within both limits takes a few times as long as its own decoding. */
  private static final int CHEAP_STEP_COUNT = 2 * PREFETCH_KEY_COUNT * ROW_STEP_COUNT;

  private static final int CHEAP_REPLY_BYTES = 16 << 10;

  /** What a reader copies, encodes and sends in the time of one step. */
  private static final int BYTES_PER_STEP = 64;

  /** A message, with the search for the start of its range. */
  private static final int REQUEST_STEP_COUNT = 32;

  private static final int MAX_TABLE_VISIT_COUNT = PAGE_STEP_COUNT / (1 + ROW_STEP_COUNT);

  private final Shard shard;
  private final int maxReplyBytes;
  private final Counter keyCounter;
  private final Counter rowCounter;
  private final Counter omittedCounter;
  private final Counter validationCounter;
  private final Counter comparisonCounter;

  ReadExecutor(Metrics metrics, Shard shard, int maxReplyBytes) {
    this.shard = shard;
    this.maxReplyBytes = maxReplyBytes;
    this.keyCounter = metrics.getCounter("reader_keys", "Keys requested by point reads");
    this.rowCounter = metrics.getCounter("reader_rows", "Rows returned by scans");
    this.omittedCounter =
        metrics.getCounter("reader_omitted_values", "Values omitted from a full reply");
    this.validationCounter = metrics.getCounter("reader_validations", "Read sets validated");
    this.comparisonCounter =
        metrics.getCounter("reader_comparisons", "Lists of conditions compared");
  }

  /**
   * Runs as a query of the store, which has applied {@code appliedSnapshot}. Returns null, after
   * few steps, unless {@code query} is about as cheap as a point read.
   */
  @Nullable ClientMessage tryCheapRequest(ShardState state, ReadQuery query, long appliedSnapshot) {
    return executeOrRefuse(state, query, appliedSnapshot, /* isCheap= */ true);
  }

  /**
   * As {@link #tryCheapRequest}, but runs for up to a page. Returns null if it needs a further
   * call.
   */
  @Nullable ClientMessage executePage(ShardState state, ReadQuery query, long appliedSnapshot) {
    return executeOrRefuse(state, query, appliedSnapshot, /* isCheap= */ false);
  }

  /** Runs on the event loop. */
  ValidateReply validateReads(ShardState state, ValidateRequest request, ReadCost cost) {
    validationCounter.increment();
    Outcome outcome = state.getReplayer().validateReads(request.snapshot(), request.reads());
    cost.addSteps(
        REQUEST_STEP_COUNT
            + (long) ROW_STEP_COUNT * request.reads().getCount()
            + state.getReplayer().getRangeStepCount());
    return new ValidateReply(request.requestId(), state.getAppliedSnapshot(), outcome);
  }

  private @Nullable ClientMessage executeOrRefuse(
      ShardState state, ReadQuery query, long appliedSnapshot, boolean isCheap) {
    long snapshot = query.selectSnapshot(appliedSnapshot);
    long requestId = query.request().requestId();
    long horizon = state.getStore().getHorizon();
    long oldestSnapshot = findOldestSnapshot(query, snapshot);
    if (oldestSnapshot < horizon) {
      return new Refusal(
          requestId,
          Refusal.Reason.SNAPSHOT_TOO_OLD,
          "snapshot="
              + new Position(oldestSnapshot)
              + " is below horizon="
              + new Position(horizon));
    }
    try {
      return isCheap
          ? runCheapRequest(state.getStore(), query, snapshot)
          : runPage(state.getStore(), query, snapshot, appliedSnapshot);
    } catch (CorruptRecordException e) {
      state.markCorrupt();
      return new Refusal(
          requestId, Refusal.Reason.UNAVAILABLE, "the reader reloads, because " + e.getMessage());
    }
  }

  /** An exact read requires its {@code changedSince}, which another replica may still have. */
  private static long findOldestSnapshot(ReadQuery query, long snapshot) {
    return query.request() instanceof ReadRequest read
            && read.selector().changedSince() > 0
            && read.selector().mode() == SnapshotSelector.Mode.EXACT
        ? Math.min(read.selector().changedSince(), snapshot)
        : snapshot;
  }

  private @Nullable ClientMessage runCheapRequest(
      RecordStore store, ReadQuery query, long snapshot) {
    return query.request() instanceof ReadRequest read
        ? tryCheapRead(store, read, selectFirstChange(store, read, snapshot))
        : compareConditions(store, query, snapshot, CHEAP_STEP_COUNT);
  }

  /**
   * Returns the snapshot that {@link SnapshotSelector#changedSince} prefers, or else {@code
   * snapshot}.
   */
  private static long selectFirstChange(RecordStore store, ReadRequest read, long snapshot) {
    SnapshotSelector selector = read.selector();
    long changedSince = selector.changedSince();
    if (changedSince <= 0 || changedSince >= snapshot || changedSince < store.getHorizon()) {
      return snapshot;
    }
    SnapshotView view = store.openView(changedSince, Validity.NO_PIN);
    long position = snapshot;
    for (Key key : read.keys()) {
      position = Math.min(position, view.findNextWritePosition(key));
    }
    if (selector.mode() != SnapshotSelector.Mode.EXACT) {
      position = Math.max(position, selector.position());
    }
    return Position.getSnapshotAt(Position.getOffset(position));
  }

  private @Nullable ClientMessage runPage(
      RecordStore store, ReadQuery query, long snapshot, long appliedSnapshot) {
    store.getReadCost().addSteps(REQUEST_STEP_COUNT);
    ReadSetCheck refresh = query.refresh();
    if (refresh != null) {
      Outcome outcome = refresh.checkNextPage(store, appliedSnapshot);
      return outcome == null
          ? null
          : new ValidateReply(query.request().requestId(), appliedSnapshot, outcome);
    }
    return switch (query.request()) {
      case ReadRequest read ->
          readKeys(
              store,
              read,
              read.keys().size() == 1 ? selectFirstChange(store, read, snapshot) : snapshot,
              query.skippedIndexes());
      case CompareQuery _ -> compareConditions(store, query, snapshot, PAGE_STEP_COUNT);
      case ScanRequest scan -> scanPartition(store, scan, snapshot);
      case TableScanRequest scan -> scanTable(store, scan, snapshot, query.endBucket());
      default -> throw new IllegalArgumentException("query=" + query + " is not a read");
    };
  }

  private @Nullable ReadReply tryCheapRead(RecordStore store, ReadRequest request, long snapshot) {
    SnapshotView view = store.openView(snapshot, request.selector().reservationId());
    List<Key> keys = request.keys();
    EncodedListBuilder values = store.startList();
    ReadCost cost = store.getReadCost();
    long endStepCount = cost.getStepCount() + CHEAP_STEP_COUNT;
    int remainingBytes = Math.min(CHEAP_REPLY_BYTES, maxReplyBytes);
    for (int index = 0; index < keys.size(); index++) {
      remainingBytes -= view.encodeValue(keys.get(index), remainingBytes, values);
      if (remainingBytes < 0 || cost.getStepCount() > endStepCount) {
        return null;
      }
    }
    keyCounter.add(keys.size());
    return createReply(request, view, values);
  }

  private ReadReply readKeys(
      RecordStore store, ReadRequest request, long snapshot, BitSet skippedIndexes) {
    SnapshotView view = store.openView(snapshot, request.selector().reservationId());
    List<Key> keys = request.keys();
    EncodedListBuilder values = store.startList();
    ReadCost cost = store.getReadCost();
    long endStepCount = cost.getStepCount() + PAGE_STEP_COUNT;
    long replyBytes = 0;
    for (int index = 0;
        index < keys.size() && replyBytes < maxReplyBytes && cost.getStepCount() < endStepCount;
        index++) {
      if (index % PREFETCH_KEY_COUNT == 0) {
        store.prefetchRecords(
            keys.subList(index, Math.min(keys.size(), index + PREFETCH_KEY_COUNT)));
      }
      if (skippedIndexes.get(index)) {
        SnapshotView.encodeOmittedValue(values);
        omittedCounter.increment();
      } else {
        replyBytes += view.encodeValue(keys.get(index), Limits.MAX_VALUE_BYTES, values);
      }
    }
    int omittedCount = keys.size() - values.getElementCount();
    for (int count = 0; count < omittedCount; count++) {
      SnapshotView.encodeOmittedValue(values);
    }
    omittedCounter.add(omittedCount);
    keyCounter.add(keys.size());
    cost.addSteps(omittedCount + replyBytes / BYTES_PER_STEP);
    return createReply(request, view, values);
  }

  private static ReadReply createReply(
      ReadRequest request, SnapshotView view, EncodedListBuilder values) {
    return new ReadReply(
        request.requestId(),
        view.getSnapshot(),
        values.buildList(VersionedValue.class),
        view.getReadTime());
  }

  private @Nullable CompareReply compareConditions(
      RecordStore store, ReadQuery query, long snapshot, int stepCount) {
    ConditionCheck comparison = Objects.requireNonNull(query.comparison());
    int endIndex = query.skippedIndexes().nextSetBit(comparison.getConditionIndex());
    List<Mismatch> mismatches =
        endIndex < 0
            ? comparison.compareConditions(store, snapshot, stepCount)
            : comparison.compareConditions(store, snapshot, stepCount, endIndex);
    if (mismatches == null) {
      return null;
    }
    comparisonCounter.increment();
    return new CompareReply(
        query.request().requestId(), snapshot, mismatches, comparison.getReadTime());
  }

  private ScanReply scanPartition(RecordStore store, ScanRequest request, long snapshot) {
    SnapshotView view = store.openView(snapshot, request.selector().reservationId());
    ScanResult result =
        view.scanPartition(
            request.partition(),
            request.range(),
            request.isReverse(),
            request.limit(),
            maxReplyBytes);
    rowCounter.add(result.rows().size());
    store.getReadCost().addSteps(result.sizeBytes() / BYTES_PER_STEP);
    return new ScanReply(
        request.requestId(),
        snapshot,
        result.rows(),
        result.hasMore(),
        result.lastSortKey(),
        view.getReadTime());
  }

  private ClientMessage scanTable(
      RecordStore store, TableScanRequest request, long snapshot, int maxEndBucket) {
    int shardCount = request.shardCount() == 0 ? shard.shardCount() : request.shardCount();
    BucketRange requested = BucketRange.ofShard(request.shard(), shardCount);
    int endBucket = Math.min(Math.min(requested.to(), shard.buckets().to()), maxEndBucket);
    RecordCursor cursor;
    try {
      Key table = Key.ofScannedTable(request.table());
      var buckets = new BucketRange(Math.max(requested.from(), shard.buckets().from()), endBucket);
      cursor = store.openTableCursor(buckets, table, snapshot, request.resumeToken());
    } catch (IllegalArgumentException e) {
      return new Refusal(
          request.requestId(), Refusal.Reason.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
    var page = new TablePage();
    cursor.visitRecords(MAX_TABLE_VISIT_COUNT, page);
    rowCounter.add(page.rows.size());
    // The cursor also passes the records of other tables, so every page counts as a full one.
    store.getReadCost().addSteps(PAGE_STEP_COUNT + page.sizeBytes / BYTES_PER_STEP);
    byte[] resumeToken = cursor.getResumeToken();
    if (resumeToken.length == 0 && endBucket < requested.to()) {
      resumeToken = RecordCursor.createResumeToken(endBucket); // Possibly on another reader.
    }
    return new TableScanReply(
        request.requestId(), snapshot, shardCount, page.rows, resumeToken, /* passedMillis= */ 0);
  }

  private final class TablePage implements RecordVisitor {
    private final List<TableRow> rows = new ArrayList<>();
    private long sizeBytes;

    @Override
    public boolean visitRecord(
        int bucket,
        byte[] keyAndValue,
        int keySize,
        int valueSize,
        long version,
        long expiryMillis) {
      Key key = Key.wrapEncoded(Arrays.copyOf(keyAndValue, keySize));
      rows.add(
          new TableRow(
              key,
              version,
              Arrays.copyOfRange(keyAndValue, keySize, keySize + valueSize),
              expiryMillis));
      sizeBytes += ROW_OVERHEAD_BYTES + keySize + valueSize;
      return sizeBytes < maxReplyBytes;
    }
  }
}
