package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import io.sealstore.transaction.checkpoint.LoadShares.Use;
import io.sealstore.transaction.file.RecordBuffer;
import io.sealstore.transaction.store.ChangeCursor;
import io.sealstore.transaction.store.ColdPartitions;
import io.sealstore.transaction.store.RecordStore;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Copies the changes of some buckets, each record as it is when the cursor reaches it. */
final class SliceCopy implements FileCopy {
  /** Bounds the time of a step with small records. */
  private static final int BYTES_PER_VISIT = 256;

  private final RecordStore store;
  private final ColdPartitions partitions;
  private final Evictor evictor;
  private final BucketRange buckets;
  private final long baseSnapshot;
  private final long startSnapshot;
  private @Nullable ChangeCursor cursor;
  private boolean isPinning;

  /** The store's queries use this. */
  private boolean isCursorFinished;

  SliceCopy(
      CheckpointedState state,
      Evictor evictor,
      BucketRange buckets,
      long baseSnapshot,
      long startSnapshot) {
    this.store = state.store();
    this.partitions = state.coldPartitions();
    this.evictor = evictor;
    this.buckets = buckets;
    this.baseSnapshot = baseSnapshot;
    this.startSnapshot = startSnapshot;
    this.isPinning = baseSnapshot == ChangeCursor.NO_BASE;
    if (isPinning) {
      evictor.pinBuckets(buckets);
    } else {
      evictor.getLoader().requireWrites(buckets, startSnapshot);
    }
  }

  /** A full copy needs all records in memory, and any copy the writes through its start. */
  @Override
  public boolean prepareSteps(LongConsumer onProgress) {
    if (cursor != null) {
      return true;
    }
    if (isPinning
        && !IntStream.range(buckets.from(), buckets.to()).allMatch(partitions::isBucketResident)) {
      long sizeBytes = evictor.getLoader().requestBuckets(buckets, Use.CHECKPOINT);
      if (sizeBytes > 0) {
        onProgress.accept(sizeBytes);
      }
      return false;
    }
    if (partitions.findFirstDeferredPosition(buckets) <= startSnapshot) {
      return false;
    }
    cursor = store.openChangeCursor(buckets, baseSnapshot);
    return true;
  }

  @Override
  public void startStep(int stepBytes, Consumer<Step> onStep) {
    int visitCount = 1 + stepBytes / BYTES_PER_VISIT;
    store.submitQuery(visitCount, () -> copyRecords(visitCount, stepBytes), onStep);
  }

  @Override
  public long[] getBucketDigests() {
    return getCursor().getBucketDigests();
  }

  @Override
  public boolean matchesDigest() {
    return getCursor().matchesDigest();
  }

  @Override
  public boolean lacksTombstones() {
    return getCursor().lacksTombstones();
  }

  @Override
  public void releaseState() {
    stopCopy();
  }

  @Override
  public void stopCopy() {
    if (isPinning) {
      isPinning = false;
      evictor.unpinBuckets(buckets);
    }
  }

  private ChangeCursor getCursor() {
    return Objects.requireNonNull(cursor);
  }

  private Step copyRecords(int visitCount, int maxBytes) {
    var records = new RecordBuffer();
    long startBytes = getCursor().getVisitedBytes();
    boolean hasMore = !isCursorFinished && getCursor().visitChanges(visitCount, maxBytes, records);
    isCursorFinished = !hasMore;
    Output output =
        builder -> {
          builder.addRecords(records);
          return hasMore;
        };
    return new Step(output, getCursor().getVisitedBytes() - startBytes, !hasMore);
  }
}
