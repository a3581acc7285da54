package io.sealstore.transaction.reader;

import static io.sealstore.log.Invariants.createViolation;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.ClientMessage.ColdNotice;
import io.sealstore.protocol.message.ClientMessage.CompareQuery;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.transaction.checkpoint.PartitionSource;
import io.sealstore.transaction.checkpoint.PartitionsInUse;
import io.sealstore.transaction.reader.RequestQueue.Waiter;
import io.sealstore.transaction.store.ColdPartitions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds reads until their partitions, which are not yet loaded or are evicted, are resident. In the
 * order of their arrival, they get as many of those as the reads' share of the memory takes. If
 * that is not all, a read then omits the other keys, and a comparison returns for them.
 */
final class ColdReads {
  /** Each flush examines all of them. */
  private static final int MAX_READ_COUNT = 4096;

  /**
   * Lookups carry a few percent of a peak load. More reads would wait until their timeout, while
   * they fill the gateways' windows and so keep out the reads of resident partitions.
   */
  private static final int MAX_READ_COUNT_WHILE_LOADING = 256;

  /** A page of a table scan keeps the buckets that it may read in memory. */
  private static final int MAX_BUCKETS_PER_PAGE = 64;

  private static final int READ_AHEAD_BUCKET_COUNT = 2;

  private static final class HeldRead {
    final Waiter<ReadQuery> waiter;
    final long deadlineNanos;
    long earlierServedCount;

    /** Those that a table scan waits for. */
    BucketRange buckets = BucketRange.NONE;

    final List<Key> keys;

    /** By hash, the actions that release the partitions which are loaded for it. */
    Map<Long, Runnable> holds = Map.of();

    HeldRead(Waiter<ReadQuery> waiter, long deadlineNanos) {
      this.waiter = waiter;
      this.deadlineNanos = deadlineNanos;
      this.keys = listKeys(waiter.request);
    }

    List<Key> listRemainingKeys() {
      int firstIndex = waiter.request.getFirstIndex();
      return firstIndex == 0 ? keys : keys.subList(firstIndex, keys.size());
    }

    void releasePartitions() {
      holds.values().forEach(Runnable::run);
      holds = Map.of();
    }
  }

  private final Environment environment;
  private final BucketRange shardBuckets;
  private final Supplier<PartitionSource> source;
  private final Consumer<Waiter<ReadQuery>> refuser;
  private final Consumer<Waiter<ReadQuery>> shedder;
  private final ColdBacklog backlog = new ColdBacklog();
  private List<HeldRead> heldReads = new ArrayList<>();

  /**
   * @param refuser makes the gateway turn to another reader, or the client try again
   * @param shedder refuses a read as an overload
   */
  ColdReads(
      Environment environment,
      BucketRange shardBuckets,
      Supplier<PartitionSource> source,
      Consumer<Waiter<ReadQuery>> refuser,
      Consumer<Waiter<ReadQuery>> shedder) {
    this.environment = environment;
    this.shardBuckets = shardBuckets;
    this.source = source;
    this.refuser = refuser;
    this.shedder = shedder;
  }

  /** Adds the partitions that {@code query} may read. A refresh finds no change in evicted ones. */
  static void addPartitions(ReadQuery query, PartitionsInUse partitions) {
    listAdmittedKeys(query).forEach(key -> partitions.addPartition(key.getPartitionHash()));
    if (query.request() instanceof TableScanRequest scan) {
      partitions.addBuckets(new BucketRange(scan.getNextBucket(), query.endBucket()));
    }
  }

  /** Throws if an admitted read would find a stored record absent. Runs on the event loop. */
  static void checkResidency(ShardState state, ReadQuery query) {
    for (Key key : state.hasAllRecords() ? List.<Key>of() : listAdmittedKeys(query)) {
      if (!state.isResident(key.getPartitionHash())) {
        throw createViolation("partitionHash=%d of a read is not resident", key.getPartitionHash());
      }
    }
  }

  /**
   * Returns those of {@code arrivals} and of the held reads that touch only resident partitions.
   */
  List<Waiter<ReadQuery>> selectReadyReads(ShardState state, List<Waiter<ReadQuery>> arrivals) {
    if (state.hasAllRecords() && heldReads.isEmpty()) {
      return arrivals;
    }
    long nowNanos = environment.getNanoTime();
    List<HeldRead> reads = heldReads;
    heldReads = new ArrayList<>();
    int firstArrivalIndex = reads.size();
    for (Waiter<ReadQuery> waiter : arrivals) {
      if (!state.isLoaded() && mayReadAnyPartition(waiter.request)) {
        refuser.accept(waiter);
      } else {
        reads.add(new HeldRead(waiter, nowNanos + Timing.MAX_LAG_NANOS));
      }
    }
    List<Waiter<ReadQuery>> readyReads = new ArrayList<>(reads.size());
    boolean hasRoom = true;
    for (int index = 0; index < reads.size(); index++) {
      HeldRead read = reads.get(index);
      if (index >= firstArrivalIndex && !state.isLoaded()) {
        skipAbsentPartitions(state, read);
      }
      Waiter<ReadQuery> ready = tryAdmitRead(state, read);
      if (ready != null) {
        readyReads.add(ready);
        if (index < firstArrivalIndex) {
          backlog.recordServedRead();
        }
      } else if (index >= firstArrivalIndex && state.isLoaded() && !startColdWait(read, nowNanos)) {
        shedder.accept(read.waiter);
      } else if (heldReads.size() == MAX_READ_COUNT || nowNanos - read.deadlineNanos >= 0) {
        refuser.accept(read.waiter);
      } else if (heldReads.size() == MAX_READ_COUNT_WHILE_LOADING && !state.isLoaded()) {
        shedder.accept(read.waiter);
      } else {
        heldReads.add(read);
        hasRoom = hasRoom && (!read.holds.isEmpty() || tryHoldPartitions(state, read));
        continue;
      }
      read.releasePartitions();
    }
    return readyReads;
  }

  /** Holds a comparison that is {@linkplain ReadQuery#isSuspended suspended}. */
  void holdRead(Waiter<ReadQuery> waiter) {
    heldReads.add(new HeldRead(waiter, environment.getNanoTime() + Timing.MAX_LAG_NANOS));
  }

  /** Keeps the first bucket that a table scan waits for. */
  void addPartitionsInUse(PartitionsInUse partitions) {
    for (HeldRead read : heldReads) {
      if (read.buckets.getBucketCount() > 0) {
        partitions.addBuckets(new BucketRange(read.buckets.from(), read.buckets.from() + 1));
      }
    }
  }

  void refuseReads() {
    heldReads.forEach(HeldRead::releasePartitions);
    heldReads.forEach(read -> refuser.accept(read.waiter));
    heldReads.clear();
  }

  /**
   * Returns false if {@code read} must be refused, which the gateway then counts as no overload.
   */
  private boolean startColdWait(HeldRead read, long nowNanos) {
    read.waiter.peer.send(new ColdNotice(read.waiter.request.request().requestId()));
    read.earlierServedCount = backlog.getServedCount();
    HeldRead oldest = heldReads.isEmpty() ? read : heldReads.getFirst();
    long arrivalNanos = oldest.deadlineNanos - Timing.MAX_LAG_NANOS;
    return !backlog.checkOverload(
        nowNanos, heldReads.size(), arrivalNanos, oldest.earlierServedCount);
  }

  private @Nullable Waiter<ReadQuery> tryAdmitRead(ShardState state, HeldRead read) {
    ReadQuery query = read.waiter.request;
    if (query.request() instanceof TableScanRequest scan) {
      return tryAdmitTableScan(state, read, scan);
    }
    if (query.refresh() != null) {
      var request = (ValidateRequest) query.request();
      return canRefresh(state, request, read.waiter.position) ? read.waiter : null;
    }
    if (query.skippedIndexes().isEmpty() && areResident(state, read, read.keys)) {
      return read.waiter;
    }
    boolean hasArrived =
        read.holds.isEmpty()
            ? query.isSuspended() && areResident(state, read, read.listRemainingKeys())
            : read.holds.keySet().stream().allMatch(state::isResident);
    return hasArrived ? tryAdmitPart(state, read) : null;
  }

  private static @Nullable Waiter<ReadQuery> tryAdmitPart(ShardState state, HeldRead read) {
    ReadQuery query = read.waiter.request;
    int keyCount = read.keys.size();
    var skippedIndexes = new BitSet();
    skippedIndexes.set(0, query.getFirstIndex());
    for (int index = query.getFirstIndex(); index < keyCount; index++) {
      if (state.isResident(read.keys.get(index).getPartitionHash())) {
        continue;
      }
      skippedIndexes.set(index);
      if (query.comparison() != null) {
        skippedIndexes.set(index, keyCount);
        break;
      }
    }
    // Callers rely on the first value of a reply. Its partition may have been evicted meanwhile.
    if (skippedIndexes.get(query.getFirstIndex())) {
      read.releasePartitions();
      return null;
    }
    return read.waiter.withRequest(query.withSkippedIndexes(skippedIndexes));
  }

  /** Returns false if the read has to wait for room in the share. */
  private boolean tryHoldPartitions(ShardState state, HeldRead read) {
    List<Long> hashes =
        read.listRemainingKeys().stream()
            .map(Key::getPartitionHash)
            .filter(hash -> !state.isResident(hash))
            .distinct()
            .toList();
    if (hashes.isEmpty()) {
      return true;
    }
    int count = source.get().countAdmittedPartitions(hashes);
    read.holds = new LinkedHashMap<>();
    for (long hash : hashes.subList(0, count)) {
      read.holds.put(hash, source.get().holdPartition(hash));
    }
    return count > 0;
  }

  /** A read set states when its records expire, except for those that its pin has kept. */
  private static boolean canRefresh(ShardState state, ValidateRequest request, long position) {
    ColdPartitions partitions = state.getColdPartitions();
    return partitions.findFirstDeferredPosition(BucketRange.ALL) > position
        && (request.reads().validity().pinId() == Validity.NO_PIN
            || partitions.findDueMillis() > state.getReplayer().getLogTime().millis());
  }

  /** Ends the page before the first bucket with the table that is not resident. */
  private @Nullable Waiter<ReadQuery> tryAdmitTableScan(
      ShardState state, HeldRead read, TableScanRequest scan) {
    ColdPartitions partitions = state.getColdPartitions();
    if (read.buckets.getBucketCount() > 0 && !partitions.isBucketResident(read.buckets.from())) {
      source.get().requestBuckets(read.buckets);
      return null;
    }
    Key table;
    try {
      table = Key.ofScannedTable(scan.table());
    } catch (IllegalArgumentException _) {
      return read.waiter; // The executor refuses it.
    }
    int from = scan.getNextBucket();
    while (from < shardBuckets.to() && !partitions.mayHaveTable(table, from)) {
      from++;
    }
    int maxEnd = Math.min(shardBuckets.to(), from + MAX_BUCKETS_PER_PAGE);
    int end = from;
    while (end < maxEnd
        && (partitions.isBucketResident(end) || !partitions.mayHaveTable(table, end))) {
      end++;
    }
    int loadEnd = end;
    while (loadEnd < maxEnd && partitions.mayHaveTable(table, loadEnd)) {
      loadEnd++;
    }
    read.buckets = new BucketRange(end, loadEnd);
    if (end - from <= READ_AHEAD_BUCKET_COUNT) {
      source.get().requestBuckets(read.buckets);
    }
    if (end == from && from < shardBuckets.to()) {
      return null;
    }
    // A later snapshot could have records in the buckets that were skipped.
    return read.waiter.withRequest(
        read.waiter.request.limitTableScan(state.getAppliedSnapshot(), end));
  }

  private void skipAbsentPartitions(ShardState state, HeldRead read) {
    for (Key key : read.keys) {
      if (!state.isResident(key.getPartitionHash())) {
        source.get().skipAbsentPartition(key.getPartitionHash());
      }
    }
  }

  private boolean areResident(ShardState state, HeldRead read, List<Key> keys) {
    PartitionSource partitions = source.get();
    for (int index = 0; index < keys.size(); index++) {
      long hash = keys.get(index).getPartitionHash();
      if (index > 0 && hash == keys.get(index - 1).getPartitionHash()) {
        continue;
      }
      if (!state.isResident(hash)) {
        return false;
      }
      if (read.holds.isEmpty()) {
        partitions.recordRead(hash);
      }
    }
    return true;
  }

  /** A validation uses only the replay tables, but a refresh searches the records by key hash. */
  private static boolean mayReadAnyPartition(ReadQuery query) {
    return query.request() instanceof TableScanRequest || query.refresh() != null;
  }

  private static List<Key> listAdmittedKeys(ReadQuery query) {
    List<Key> keys = listKeys(query);
    BitSet skippedIndexes = query.skippedIndexes();
    return skippedIndexes.isEmpty()
        ? keys
        : IntStream.range(0, keys.size())
            .filter(index -> !skippedIndexes.get(index))
            .mapToObj(keys::get)
            .toList();
  }

  /** Returns a key of each partition that {@code query} names. */
  private static List<Key> listKeys(ReadQuery query) {
    return switch (query.request()) {
      case ReadRequest read -> read.keys();
      case ScanRequest scan -> List.of(scan.partition());
      case CompareQuery compare -> compare.conditions().stream().map(Condition::key).toList();
      default -> List.of();
    };
  }
}
