package io.sealstore.transaction.reader;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.SharedHistory;
import io.sealstore.protocol.runtime.Worker;
import io.sealstore.protocol.transaction.EntryVerdicts;
import io.sealstore.protocol.transaction.StateDigests;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.ColdPartitions;
import io.sealstore.transaction.store.PartialStore;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.store.StoreSettings;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Everything that a reader derives from a prefix of the log. A reload replaces it as a whole. */
final class ShardState implements AutoCloseable {
  private static final long MAX_HISTORY_BYTES = 256 << 20;

  private final BucketRange buckets;
  private final StoreSettings storeSettings;
  private final Replayer replayer;
  private final RecordStore store;
  private final VerdictHistory history = new VerdictHistory(MAX_HISTORY_BYTES);

  /** A ring, indexed by offset. */
  private final long[] verdictDigests;

  private final RecordDigests recordDigests;
  private final ColdPartitions coldPartitions;

  /** Not null while the records are being loaded from a checkpoint's files. */
  private @Nullable PartialStore partialStore;

  private volatile boolean isCorrupt;
  private long storeBytes;
  private long appliedOffset;
  private long overdueOffset;
  private long nextOverdueOffset;
  private long firstReadableOffset = Long.MAX_VALUE;
  private long firstServedSnapshot = Long.MAX_VALUE;

  /** Creates an empty state, which is unreadable until {@link #finishRestore}. */
  ShardState(ReaderSettings settings, BucketRange buckets, Replayer replayer, Worker worker) {
    this.buckets = buckets;
    this.storeSettings = settings.store();
    this.replayer = replayer;
    this.store = new RecordStore(settings.store(), worker);
    this.verdictDigests = new long[settings.digestHistorySize()];
    this.recordDigests = new RecordDigests(store, settings.digestHistorySize());
    this.coldPartitions =
        new ColdPartitions(store, storeSettings, recordDigests::prepareCorrection);
  }

  /**
   * Declares that the replayer and the store have been loaded as of {@code restoredOffset}.
   *
   * @param readableOffset the offset from which the records are exact: that of the highest manifest
   *     (rule 11), or 0 without a checkpoint
   */
  void finishRestore(long restoredOffset, long readableOffset) {
    firstReadableOffset = readableOffset;
    coldPartitions.setLogTime(Position.getSnapshotAt(restoredOffset), replayer.getLogTime());
    store.discardSnapshotsBelow(Position.getSnapshotAt(readableOffset));
    history.setFirstReplayedOffset(restoredOffset + 1);
    recordAppliedOffset(restoredOffset);
  }

  /** Makes every partition wait for its records from a checkpoint's files. */
  PartialStore startLoading() {
    partialStore = new PartialStore(store, coldPartitions, storeSettings, buckets);
    return partialStore;
  }

  /**
   * Returns the native memory of the store at its last measurement, of the evicted partitions and
   * of their deferred writes.
   */
  long getMemoryBytes() {
    return storeBytes + coldPartitions.getSizeBytes();
  }

  /** Does not wait for the store, so that the event loop and the worker keep overlapping. */
  void measureMemory() {
    store.submitQuery(
        /* recordCount= */ 0, store::getMemoryBytes, sizeBytes -> storeBytes = sizeBytes);
  }

  /** Returns the size of the writes that wait for a restore to load their partitions. */
  long getDeferredBytes() {
    return partialStore == null ? 0 : partialStore.getDeferredBytes();
  }

  /**
   * Ends a complete load, and derives the record digests of the offsets that were replayed in it.
   */
  void finishLoading() {
    try (PartialStore loaded = Objects.requireNonNull(partialStore)) {
      partialStore = null;
      loaded.detachStore();
      recordDigests.deriveDigests(loaded::getDigestChange);
    }
  }

  /** Returns false while a restore has yet to load some partitions for the first time. */
  boolean isLoaded() {
    return partialStore == null;
  }

  /** Returns false while only the {@linkplain #isResident resident} partitions may be read. */
  boolean hasAllRecords() {
    return isLoaded() && coldPartitions.getPartitionCount() == 0;
  }

  boolean isResident(long partitionHash) {
    return (partialStore == null || partialStore.isResident(partitionHash))
        && coldPartitions.isResident(partitionHash);
  }

  ColdPartitions getColdPartitions() {
    return coldPartitions;
  }

  /** Returns the last offset through which no write waits for an evicted partition. */
  long findResolvedOffset() {
    long position = coldPartitions.findFirstDeferredPosition(buckets);
    return position == ColdPartitions.NO_POSITION
        ? appliedOffset
        : Position.getOffset(position) - 1;
  }

  /** Returns the last offset whose digests are complete, or are no longer worth a wait. */
  long findSettledOffset() {
    long offset = Math.max(findResolvedOffset(), overdueOffset);
    return hasDigests(offset) ? offset : appliedOffset;
  }

  /** Settles the offsets that had been applied at the previous call. */
  void settleOverdueOffsets() {
    overdueOffset = nextOverdueOffset;
    nextOverdueOffset = appliedOffset;
  }

  Replayer getReplayer() {
    return replayer;
  }

  RecordStore getStore() {
    return store;
  }

  VerdictHistory getHistory() {
    return history;
  }

  long getAppliedOffset() {
    return appliedOffset;
  }

  long getAppliedSnapshot() {
    return Position.getSnapshotAt(appliedOffset);
  }

  boolean isReadable() {
    return appliedOffset >= firstReadableOffset;
  }

  /** A query of the store may call this. */
  void markCorrupt() {
    isCorrupt = true;
  }

  /** Returns whether a read has found a record that changed in memory. */
  boolean isCorrupt() {
    return isCorrupt;
  }

  void recordServing() {
    firstServedSnapshot = getCatchUpSnapshot();
  }

  boolean hasServed() {
    return firstServedSnapshot != Long.MAX_VALUE;
  }

  /** Returns the snapshot at which this state began to serve, and until then the applied one. */
  long getCatchUpSnapshot() {
    return Math.min(firstServedSnapshot, getAppliedSnapshot());
  }

  void applyBatch(long offset, byte[] entry) {
    checkNextOffset(offset);
    boolean wasFenced = replayer.isFenced();
    replayer.applyBatch(offset, entry, partialStore == null ? coldPartitions : partialStore);
    EntryVerdicts verdicts = replayer.collectVerdicts();
    if (verdicts != null) {
      history.addVerdicts(verdicts);
    }
    if (wasFenced) {
      // Neither a snapshot nor the change feed may show a part of a restore (rule 12).
      store.discardSnapshotsBelow(Position.getSnapshotAt(offset));
      history.discardBelow(offset + 1);
    }
    recordAppliedOffset(offset);
  }

  /** Applies a no-op, or an entry that holds no transactions. */
  void skipOffset(long offset) {
    checkNextOffset(offset);
    recordAppliedOffset(offset);
  }

  /** Applies the no-ops through {@code lastOffset}. A change feed crosses only a failover's gap. */
  void skipGap(long lastOffset, SharedHistory sharedHistory) {
    if (sharedHistory.countEntries(appliedOffset, lastOffset) > 0) {
      history.discardBelow(lastOffset + 1);
    }
    appliedOffset = Math.max(appliedOffset, lastOffset - verdictDigests.length);
    while (appliedOffset < lastOffset) {
      recordAppliedOffset(appliedOffset + 1);
    }
  }

  /**
   * Returns null if {@code offset} is not among the recently applied, readable offsets. While a
   * write through it is deferred, or if that was applied without the record that it replaced, the
   * result has the verdicts' digest and no buckets.
   */
  @Nullable StateDigests findDigests(long offset) {
    if (!isLoaded() || !hasDigests(offset)) {
      return null;
    }
    recordDigests.applyCorrections();
    long verdictDigest = verdictDigests[(int) (offset % verdictDigests.length)];
    return offset <= findResolvedOffset() && offset >= coldPartitions.getFirstExactOffset()
        ? new StateDigests(offset, buckets, verdictDigest, recordDigests.getDigest(offset))
        : new StateDigests(offset, BucketRange.NONE, verdictDigest, /* recordDigest= */ 0);
  }

  @Override
  public void close() {
    if (partialStore != null) {
      partialStore.close();
    }
    coldPartitions.close();
    store.close();
  }

  private boolean hasDigests(long offset) {
    return offset >= firstReadableOffset
        && offset <= appliedOffset
        && offset > appliedOffset - verdictDigests.length;
  }

  private void checkNextOffset(long offset) {
    if (offset != appliedOffset + 1) {
      throw new IllegalStateException(
          "offset=" + offset + " does not follow appliedOffset=" + appliedOffset);
    }
  }

  private void recordAppliedOffset(long offset) {
    appliedOffset = offset;
    verdictDigests[(int) (offset % verdictDigests.length)] = replayer.getDigest();
    recordDigests.addOffset(offset);
  }
}
