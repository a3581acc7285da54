package io.sealstore.transaction.store;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.Validity;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A resumable traversal of records in the order of partition hash, and so of bucket, and then of
 * encoded key. Between calls it holds only its position in that order, which is independent of the
 * store's history and settings. So no write makes it skip or repeat a key, and any replica can
 * resume it.
 */
public final class RecordCursor {
  /** A block of the partition index, with its key. */
  private record Head(long block, KeySlice key) {}

  private static final int HEAD_BATCH_SIZE = 32;

  /** Skipping this many records takes about as long as visiting one. */
  private static final int SKIPS_PER_VISIT = 16;

  private static final Comparator<Head> HEAD_ORDER =
      Comparator.comparing(Head::key, KeySlice::comparePartition)
          .thenComparing(head -> RecordIndex.isPartitionHeader(head.block()));

  private final RecordStore store;
  private final ReadCost cost;
  private final long lastHash;
  private final SnapshotView view;
  private final @Nullable Key table;
  private final boolean includesExpired;
  private final LongList blocks = new LongList();
  private final KeySlice visitedKey = new KeySlice();
  private byte[] buffer = KeySlice.NO_BYTES;
  private long visitedValueHash;
  private int remainingVisitCount;
  private boolean isFinished;
  private long maxSkippedVersion;
  private long skippedCount;
  private long skippedBytes;

  /** Partitions with a lower hash have been visited. */
  private long nextHash;

  /** If not null, a key with {@code nextHash} up to which records have been visited. */
  private @Nullable KeySlice lastKey;

  RecordCursor(
      RecordStore store,
      BucketRange buckets,
      long snapshot,
      @Nullable Key table,
      boolean includesExpired,
      byte[] resumeToken) {
    this.store = store;
    this.cost = store.getReadCost();
    this.view = store.openView(snapshot, Validity.NO_PIN);
    this.table = table;
    this.includesExpired = includesExpired;
    this.nextHash = BucketRange.getFirstHash(buckets.from());
    this.lastHash = BucketRange.getFirstHash(buckets.to()) - 1;
    this.isFinished = buckets.from() == buckets.to();
    if (resumeToken.length > 0) {
      readResumeToken(resumeToken, buckets);
    }
  }

  /**
   * Continues until {@code visitor} returns false or about {@code maxVisitCount} records have been
   * examined, including newer versions and records that are deleted or belong to another table.
   *
   * @return whether records may remain
   */
  public boolean visitRecords(int maxVisitCount, RecordVisitor visitor) {
    store.prepareRead(view.getSnapshot());
    remainingVisitCount = maxVisitCount;
    while (!isFinished && remainingVisitCount > 0) {
      if (!skipBucketsWithoutTable()) {
        visitBatch(visitor);
      }
    }
    return !isFinished;
  }

  /** Returns the position for {@link RecordStore#openTableCursor}, which is empty at the end. */
  public byte[] getResumeToken() {
    if (isFinished) {
      return KeySlice.NO_BYTES;
    }
    byte[] key = lastKey == null ? KeySlice.NO_BYTES : lastKey.bytes;
    return ByteBuffer.allocate(Long.BYTES + key.length).putLong(nextHash).put(key).array();
  }

  /** Returns the position before the first record of {@code bucket}. */
  public static byte[] createResumeToken(int bucket) {
    return ByteBuffer.allocate(Long.BYTES).putLong(BucketRange.getFirstHash(bucket)).array();
  }

  /** Omits the records with a version up to {@code version}, and does not verify them. */
  void skipVersionsThrough(long version) {
    maxSkippedVersion = version;
  }

  /** Returns about the size of the keys and values of those records. */
  long getSkippedBytes() {
    return skippedBytes;
  }

  /** Returns the key of the record that the visitor is given. */
  KeySlice getVisitedKey() {
    return visitedKey;
  }

  long getVisitedValueHash() {
    return visitedValueHash;
  }

  int getNextBucket() {
    return BucketRange.getBucket(nextHash);
  }

  /** Returns whether the cursor has passed {@code key}, which need not have a record. */
  boolean hasVisited(KeySlice key) {
    int order = isFinished ? -1 : Long.compareUnsigned(key.partitionHash, nextHash);
    if (order != 0 || lastKey == null) {
      return order < 0;
    }
    return key.compareKey(lastKey) <= 0;
  }

  private void readResumeToken(byte[] token, BucketRange buckets) {
    if (token.length < Long.BYTES) {
      throw new IllegalArgumentException("resumeTokenBytes=" + token.length + " is below 8");
    }
    nextHash = ByteBuffer.wrap(token).getLong();
    if (token.length > Long.BYTES) {
      Key key = Key.wrapEncoded(Arrays.copyOfRange(token, Long.BYTES, token.length));
      lastKey = new KeySlice().wrapKey(key);
      nextHash = key.getPartitionHash();
    }
    int bucket = BucketRange.getBucket(nextHash);
    if (!buckets.contains(bucket)) {
      throw new IllegalArgumentException(
          "resumeToken has bucket=" + bucket + " outside " + buckets);
    }
  }

  /** Returns whether the position has moved. */
  private boolean skipBucketsWithoutTable() {
    int bucket = BucketRange.getBucket(nextHash);
    int nextBucket =
        table == null ? bucket : store.getIndex().getTableBuckets().findNextBucket(table, bucket);
    if (nextBucket == bucket) {
      return false;
    }
    isFinished = nextBucket > BucketRange.getBucket(lastHash);
    nextHash = BucketRange.getFirstHash(nextBucket);
    lastKey = null;
    return true;
  }

  private void visitBatch(RecordVisitor visitor) {
    blocks.size = 0;
    long coveredHash =
        store.getIndex().getHashIndex().collectBlocks(nextHash, HEAD_BATCH_SIZE, blocks);
    blocks.prefetchBlocks();
    for (Head head : sortRemainingHeads()) {
      if (table != null && !table.hasSameTable(head.key().bytes)) {
        continue;
      }
      if (!visitHead(head, visitor)) {
        remainingVisitCount = 0;
        return;
      }
    }
    // Charged per batch, so a resume token never contains a key of another table.
    remainingVisitCount -= table == null ? 1 : blocks.size + 1;
    isFinished = Long.compareUnsigned(coveredHash, lastHash) >= 0;
    nextHash = coveredHash + 1;
    lastKey = null;
  }

  private List<Head> sortRemainingHeads() {
    List<Head> heads = new ArrayList<>(blocks.size);
    for (int index = 0; index < blocks.size; index++) {
      if (trySkipRecord(blocks.values[index], /* prefixSize= */ 0)) {
        continue;
      }
      KeySlice key = new KeySlice().wrapRecord(blocks.values[index]);
      RecordChecksums.verifyHeader(blocks.values[index], key);
      if (Long.compareUnsigned(key.partitionHash, nextHash) >= 0
          && Long.compareUnsigned(key.partitionHash, lastHash) <= 0) {
        heads.add(new Head(blocks.values[index], key));
      }
    }
    heads.sort(HEAD_ORDER);
    return heads;
  }

  private boolean visitHead(Head head, RecordVisitor visitor) {
    int order = lastKey == null ? 1 : head.key().comparePartition(lastKey);
    int bucket = BucketRange.getBucket(head.key().partitionHash);
    visitedKey.copyPrefix(head.key());
    if (!RecordIndex.isPartitionHeader(head.block())) {
      return order <= 0 || visitRecord(head.block(), bucket, visitor);
    }
    KeySlice start = order == 0 ? lastKey : null;
    return order < 0
        || store
            .getIndex()
            .getOrderedIndex()
            .visitRecords(
                RecordIndex.getRoot(head.block()),
                start,
                /* isReverse= */ false,
                view.getSnapshot(),
                record ->
                    (start != null && start.compareSortKey(record) >= 0)
                        || (trySkipRecord(record, head.key().prefixSize)
                            ? continueAfter(record, remainingVisitCount > 0)
                            : visitRecord(record, bucket, visitor)));
  }

  private boolean trySkipRecord(long block, int prefixSize) {
    long version = Records.getVersion(block);
    if (version <= 0 || version > maxSkippedVersion) { // That of a partition's header is negative.
      return false;
    }
    skippedBytes += prefixSize + Records.getKeySize(block) + Records.getValueSize(block);
    remainingVisitCount -= ++skippedCount % SKIPS_PER_VISIT == 0 ? 1 : 0;
    return true;
  }

  private boolean visitRecord(long record, int bucket, RecordVisitor visitor) {
    long startStepCount = cost.getStepCount();
    long version = view.findLastWrite(record, visitedKey.loadSortKey(record));
    remainingVisitCount -= (int) (cost.getStepCount() - startStepCount);
    boolean shouldContinue = remainingVisitCount > 0;
    if (includesExpired ? SnapshotView.isPut(version) : view.isPresent(version, visitedKey)) {
      int keySize = visitedKey.getSize();
      int valueSize = Records.getValueSize(version);
      if (buffer.length < keySize + valueSize) {
        buffer = new byte[SlabAllocator.roundUpSize(keySize + valueSize)];
      }
      System.arraycopy(visitedKey.bytes, 0, buffer, 0, keySize);
      NativeMemory.copyToArray(Records.getValueAddress(version), buffer, keySize, valueSize);
      visitedValueHash = RecordChecksums.verifyValue(version, buffer, keySize);
      shouldContinue &=
          visitor.visitRecord(
              bucket,
              buffer,
              keySize,
              valueSize,
              Records.getVersion(version),
              Records.getExpiryMillis(version));
    }
    return continueAfter(record, shouldContinue);
  }

  /** Returns {@code shouldContinue}, and saves the position if that is false. */
  private boolean continueAfter(long record, boolean shouldContinue) {
    if (!shouldContinue) {
      lastKey = new KeySlice().wrapRecord(record);
      RecordChecksums.verifyHeader(record, lastKey);
      nextHash = lastKey.partitionHash;
    }
    return shouldContinue;
  }
}
