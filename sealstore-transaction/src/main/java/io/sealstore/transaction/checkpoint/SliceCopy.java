package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import io.sealstore.transaction.file.RecordBuffer;
import io.sealstore.transaction.store.ChangeCursor;
import io.sealstore.transaction.store.RecordStore;
import java.util.function.Consumer;

/** Copies the changes of some buckets, each record as it is when the cursor reaches it. */
final class SliceCopy implements FileCopy {
  /** Bounds the time of a step with small records. */
  private static final int BYTES_PER_VISIT = 256;

  private final RecordStore store;
  private final ChangeCursor cursor;

  /** The store's queries use this. */
  private boolean isCursorFinished;

  SliceCopy(RecordStore store, BucketRange buckets, long baseSnapshot) {
    this.store = store;
    this.cursor = store.openChangeCursor(buckets, baseSnapshot);
  }

  @Override
  public void startStep(int stepBytes, Consumer<Step> onStep) {
    int visitCount = 1 + stepBytes / BYTES_PER_VISIT;
    store.submitQuery(visitCount, () -> copyRecords(visitCount, stepBytes), onStep);
  }

  @Override
  public long[] getBucketDigests() {
    return cursor.getBucketDigests();
  }

  @Override
  public boolean matchesDigest() {
    return cursor.matchesDigest();
  }

  @Override
  public boolean lacksTombstones() {
    return cursor.lacksTombstones();
  }

  @Override
  public void releaseState() {}

  private Step copyRecords(int visitCount, int maxBytes) {
    var records = new RecordBuffer();
    long startBytes = cursor.getVisitedBytes();
    boolean hasMore = !isCursorFinished && cursor.visitChanges(visitCount, maxBytes, records);
    isCursorFinished = !hasMore;
    Output output =
        builder -> {
          builder.addRecords(records);
          return hasMore;
        };
    return new Step(output, cursor.getVisitedBytes() - startBytes, !hasMore);
  }
}
