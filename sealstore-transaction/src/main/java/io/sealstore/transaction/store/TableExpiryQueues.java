package io.sealstore.transaction.store;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.TableExpiry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * One {@link ExpiryQueue} per {@linkplain TableExpiry group of tables}, so that the backlog of one
 * delays neither the expiry nor the scans of another.
 */
final class TableExpiryQueues {
  private final SlabAllocator allocator;
  private final RecordIndex index;
  private final Int2ObjectHashMap<ExpiryQueue> queuesByGroup = new Int2ObjectHashMap<>();
  private long recordCount;
  private long minDueMillis;

  /** No due time that exceeds its record's expiry time is above this. */
  private long maxRaisedMillis;

  TableExpiryQueues(SlabAllocator allocator, RecordIndex index) {
    this.allocator = allocator;
    this.index = index;
  }

  /** Returns the number of live records that have an expiry time. */
  long getRecordCount() {
    return recordCount;
  }

  void setMinDueMillis(long minDueMillis, long passedMillis) {
    if (passedMillis < maxRaisedMillis) {
      queuesByGroup.values().forEach(queue -> queue.lowerDueTimes(passedMillis, maxRaisedMillis));
      maxRaisedMillis = passedMillis;
    }
    this.minDueMillis = Math.min(minDueMillis, passedMillis);
    maxRaisedMillis = Math.max(maxRaisedMillis, this.minDueMillis);
    queuesByGroup.values().forEach(queue -> queue.setMinDueMillis(this.minDueMillis));
  }

  /** Adds an element for a record that was taken at {@code dueMillis}. */
  void requeueRecord(KeySlice key, long record, long dueMillis) {
    long timeMillis = Math.max(Records.getExpiryMillis(record), Math.min(dueMillis, minDueMillis));
    getQueue(key).addElement(timeMillis, key, Records.getVersion(record));
  }

  /** See {@link ExpiryQueue#updateExpiry}. */
  void updateExpiry(KeySlice key, long version, long oldMillis, long newMillis) {
    if (oldMillis != Mutation.NO_EXPIRY || newMillis != Mutation.NO_EXPIRY) {
      ExpiryQueue queue = getQueue(key);
      recordCount -= queue.getRecordCount();
      queue.updateExpiry(key, version, oldMillis, newMillis);
      recordCount += queue.getRecordCount();
    }
  }

  private ExpiryQueue getQueue(KeySlice key) {
    int group = TableExpiry.getTableGroup(key.bytes, key.prefixOffset);
    ExpiryQueue queue = queuesByGroup.get(group);
    if (queue == null) {
      queue = new ExpiryQueue(allocator, index);
      queue.setMinDueMillis(minDueMillis);
      queuesByGroup.put(group, queue);
    }
    return queue;
  }

  /** Drops a bounded number of stale elements, and returns whether another call may drop more. */
  boolean reclaimElements() {
    return queuesByGroup.values().stream().anyMatch(ExpiryQueue::reclaimElements);
  }

  /**
   * Removes up to {@code maxCount} due elements, from the queues in turn, and returns the due times
   * of their records.
   */
  Map<Key, Long> takeDueRecords(long nowMillis, int maxCount) {
    Map<Key, Long> records = new LinkedHashMap<>();
    Queue<ExpiryQueue> turns = new ArrayDeque<>(queuesByGroup.values());
    for (int count = 0; count < maxCount && !turns.isEmpty(); ) {
      ExpiryQueue queue = turns.remove();
      if (queue.hasDueElement(nowMillis)) {
        queue.takeFirstElement(records);
        turns.add(queue);
        count++;
      }
    }
    return records;
  }

  /** Returns a lower bound of the due times for each queue that is not empty. */
  List<TableExpiry> findEarliestExpiries() {
    List<TableExpiry> expiries = new ArrayList<>();
    queuesByGroup.forEachInt((group, queue) -> {
      long earliestMillis = queue.findEarliestMillis();
      if (earliestMillis != Long.MAX_VALUE) {
        expiries.add(new TableExpiry(group, earliestMillis));
      }
    });
    return expiries;
  }

  boolean hasDueElement(long nowMillis) {
    return queuesByGroup.values().stream().anyMatch(queue -> queue.hasDueElement(nowMillis));
  }
}
