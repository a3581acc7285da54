package io.sealstore.transaction.store;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.transaction.format.MutationSink;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Yields, in key order, what an earlier copy of some buckets lacks: each record that was written
 * after the base snapshot, and a tombstone for each absent key that was deleted after it. Writes
 * continue meanwhile. Of a record that precedes the store's {@linkplain #addMark mark} it reads
 * only the header. The earlier copy has the evicted ones.
 */
public final class ChangeCursor {
  /** The base of a copy of all records, which needs no tombstones. */
  public static final long NO_BASE = 0;

  private final RecordStore store;
  private final VerifyingCursor cursor;
  private final DeletedKeys deletedKeys;
  private final long baseSnapshot;
  private final Queue<KeySlice> tombstones = new PriorityQueue<>(KeySlice::compareKey);

  /** The last bucket whose deleted keys are in the queue, and how far its list has been read. */
  private int bucket;

  private int listOffset;
  private long visitedBytes;
  private boolean lacksTombstones;

  ChangeCursor(RecordStore store, BucketRange buckets, DeletedKeys deletedKeys, long baseSnapshot) {
    this.store = store;
    this.cursor = new VerifyingCursor(store, buckets, baseSnapshot);
    this.deletedKeys = deletedKeys;
    this.baseSnapshot = baseSnapshot;
    this.bucket = buckets.from();
  }

  /**
   * Lets the cursors whose base is at or above {@code snapshot} skip the records up to it. A store
   * keeps its last two marks, and ignores one that is below a version that it has stored.
   */
  public static void addMark(RecordStore store, long snapshot) {
    store.submitTask(() -> store.getTotals().addMark(snapshot));
  }

  /**
   * Examines about {@code maxVisitCount} records, or fewer if they have {@code maxBytes}. {@code
   * sink} gets each record's version as the position.
   *
   * @return whether records may remain
   */
  public boolean visitChanges(int maxVisitCount, int maxBytes, MutationSink sink) {
    store.flushWrites();
    // A delete behind the cursor belongs to the next copy.
    addTombstones(key -> !cursor.hasVisited(key));
    long endBytes = visitedBytes + maxBytes;
    boolean hasMore =
        cursor.visitRecords(
            maxVisitCount,
            (recordBucket, bytes, keySize, valueSize, version, expiryMillis) -> {
              KeySlice key = cursor.getVisitedKey();
              advanceToBucket(recordBucket);
              emitTombstones(key, sink);
              if (version > baseSnapshot) {
                sink.applyMutation(
                    version,
                    bytes,
                    0,
                    key.prefixSize,
                    key.sortKeySize,
                    keySize,
                    valueSize,
                    expiryMillis);
              }
              visitedBytes += keySize + valueSize;
              return visitedBytes < endBytes;
            });
    advanceToBucket(cursor.getBucket());
    if (!hasMore) {
      emitTombstones(null, sink);
    }
    return hasMore;
  }

  /** Returns the size of the keys and values that have been examined or skipped. */
  public long getVisitedBytes() {
    return visitedBytes + cursor.getSkippedBytes();
  }

  /** Returns whether deleted keys were dropped meanwhile, so that the copy is unusable. */
  public boolean lacksTombstones() {
    return lacksTombstones;
  }

  /** See {@link VerifyingCursor#matchesDigest}. */
  public boolean matchesDigest() {
    return cursor.matchesDigest();
  }

  /** Returns the digest of each bucket after these changes are applied to the earlier copy. */
  public long[] getBucketDigests() {
    return cursor.getBucketDigests();
  }

  private void advanceToBucket(int newBucket) {
    while (bucket < newBucket) {
      bucket++;
      listOffset = 0;
      addTombstones(_ -> true);
    }
  }

  private void addTombstones(Predicate<KeySlice> isIncluded) {
    if (baseSnapshot == NO_BASE || lacksTombstones) {
      return;
    }
    if (deletedKeys.isComplete(bucket, baseSnapshot)) {
      listOffset =
          deletedKeys.visitKeys(
              bucket,
              listOffset,
              baseSnapshot,
              key -> {
                if (isIncluded.test(key)) {
                  tombstones.add(key);
                }
              });
    }
    lacksTombstones = !deletedKeys.isComplete(bucket, baseSnapshot);
  }

  /** Emits each queued key below {@code presentKey} once, or all if it is null. */
  private void emitTombstones(@Nullable KeySlice presentKey, MutationSink sink) {
    while (!tombstones.isEmpty()) {
      int order = presentKey == null ? -1 : tombstones.element().compareKey(presentKey);
      if (order > 0) {
        return;
      }
      KeySlice key = tombstones.remove();
      if (order < 0 && (tombstones.isEmpty() || tombstones.element().compareKey(key) != 0)) {
        sink.applyMutation(
            /* position= */ 0,
            key.bytes,
            0,
            key.prefixSize,
            key.sortKeySize,
            /* valueOffset= */ 0,
            MutationSink.DELETE,
            Mutation.NO_EXPIRY);
      }
    }
  }
}
