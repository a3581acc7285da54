package io.sealstore.client.internal.transaction;

import static io.sealstore.client.VersionedRecord.UNCOMMITTED_VERSION;

import io.sealstore.Key;
import io.sealstore.client.ScanPage;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.VersionedRecord;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.Row;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SortKeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Scans a range, merges the attempt's own writes into it and tracks the part that was observed. */
final class RangeScan extends AttemptRead<ScanPage> {
  private final ScanQuery query;
  private final SortKeyRange range;
  private final Comparator<Key> order;
  private final List<Mutation> ownWrites;
  private final List<VersionedRecord> records = new ArrayList<>();
  private final long maxBytes;
  private int ownWriteIndex;
  private long receivedBytes;
  private SortKeyRange unreadRange;
  private ReadTime time = ReadTime.NONE;

  /** A position of the caller that no request has carried to a reader yet, or 0. */
  private long uncheckedPosition;

  private boolean isPositionDeferred;

  RangeScan(Attempt attempt, boolean isTracked, ScanQuery query, long maxBytes) {
    super(attempt, isTracked);
    this.maxBytes = maxBytes;
    this.query = query;
    this.range = new SortKeyRange(query.getFrom(), query.getTo());
    this.order = query.isReverse() ? Comparator.reverseOrder() : Comparator.naturalOrder();
    this.ownWrites = attempt.writes.collectMutations(query.getPartition(), range, order);
    this.unreadRange = range;
  }

  /** Makes the scan fail if a failover or a restore has lost {@code position}. */
  void requirePosition(long position) {
    uncheckedPosition = position;
  }

  /** Adds {@code record}, which this untracked scan has returned, to the attempt's reads. */
  void trackRecord(VersionedRecord record) {
    attempt.reads.addKey(record.key());
    record
        .expiryTime()
        .ifPresent(expiryTime ->
            attempt.reads.addExpiry(
                record.key(), expiryTime.toEpochMilli(), time, /* isTracked= */ true));
  }

  @Override
  public void run() {
    if (isEmpty(range)) {
      result.complete(new ScanPage(records, Optional.empty()));
    } else {
      attempt.startRead(this);
    }
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    // Each own write can hide one row.
    long rowLimit = (long) query.getLimit() - records.size() + ownWrites.size() - ownWriteIndex;
    SnapshotSelector selector = attempt.createSelector();
    // A selector holds one such position, and the attempt's first one has the minimum position.
    isPositionDeferred = uncheckedPosition != 0 && selector.callerPosition() != 0;
    if (uncheckedPosition != 0 && !isPositionDeferred) {
      selector = selector.withCallerPosition(uncheckedPosition);
    }
    return new ScanRequest(
        requestId,
        priority,
        addRefusedTime(selector),
        query.getPartition(),
        unreadRange,
        (int) Math.min(rowLimit, Integer.MAX_VALUE),
        query.isReverse());
  }

  @Override
  void processReply(ClientMessage message) {
    var reply = (ScanReply) message;
    if (!attempt.acceptReply(this, reply.snapshot(), reply.time())) {
      return;
    }
    if (isPositionDeferred) {
      attempt.startRead(this);
      return;
    }
    uncheckedPosition = 0;
    time = reply.time().mergeTime(time);
    List<Row> rows = reply.rows();
    for (int index = 0; index < rows.size() && !isFull(); index++) {
      Row row = rows.get(index);
      Key key = query.getPartition().withSortKey(row.sortKey());
      boolean isOverwritten = mergeOwnWritesThrough(key);
      if (!isOverwritten && !isFull()) {
        records.add(
            new VersionedRecord(
                key, row.value(), row.version(), Mutation.toExpiryTime(row.expiryMillis())));
        attempt.reads.addExpiry(key, row.expiryMillis(), reply.time(), isTracked);
        receivedBytes += row.sortKey().length + row.value().length;
      }
    }
    SortKeyRange rest = reply.hasMore() ? getRangeAfter(reply.lastSortKey()) : null;
    if (rest != null && !isFull()) {
      unreadRange = rest;
      attempt.startRead(this);
    } else {
      mergeOwnWritesThrough(null);
      completeScan();
    }
  }

  /** Merges up to and including {@code key}, or to the end. Returns whether it was written. */
  private boolean mergeOwnWritesThrough(@Nullable Key key) {
    while (ownWriteIndex < ownWrites.size() && !isFull()) {
      Mutation write = ownWrites.get(ownWriteIndex);
      int comparison = key == null ? -1 : order.compare(write.key(), key);
      if (comparison > 0) {
        break;
      }
      ownWriteIndex++;
      if (!write.isDelete()) {
        records.add(
            new VersionedRecord(
                write.key(),
                write.value().clone(),
                UNCOMMITTED_VERSION,
                ExpiryEstimates.toExpiryTime(attempt.getExpiryMillis(write))));
      }
      if (comparison == 0) {
        return true;
      }
    }
    return false;
  }

  private void completeScan() {
    SortKeyRange rest =
        isFull() ? getRangeAfter(records.get(records.size() - 1).key().getSortKeyBytes()) : null;
    if (isTracked) {
      attempt.reads.addRange(query.getPartition(), rest == null ? range : getRangeBefore(rest));
    }
    Optional<ScanQuery> nextQuery =
        rest == null ? Optional.empty() : Optional.of(query.withRange(rest.from(), rest.to()));
    result.complete(new ScanPage(records, nextQuery));
  }

  private boolean isFull() {
    return records.size() == query.getLimit() || receivedBytes >= maxBytes;
  }

  /** Returns what follows {@code sortKey} in the scan's order, or null if nothing can. */
  private @Nullable SortKeyRange getRangeAfter(byte[] sortKey) {
    if (query.isReverse() && sortKey.length == 0) {
      return null; // As an upper bound, the empty sort key would mean "unbounded".
    }
    SortKeyRange rest =
        query.isReverse()
            ? new SortKeyRange(range.from(), sortKey)
            : new SortKeyRange(Arrays.copyOf(sortKey, sortKey.length + 1), range.to());
    return isEmpty(rest) ? null : rest;
  }

  private SortKeyRange getRangeBefore(SortKeyRange rest) {
    return query.isReverse()
        ? new SortKeyRange(rest.to(), range.to())
        : new SortKeyRange(range.from(), rest.from());
  }

  private static boolean isEmpty(SortKeyRange range) {
    return range.to().length > 0 && Arrays.compareUnsigned(range.from(), range.to()) >= 0;
  }
}
