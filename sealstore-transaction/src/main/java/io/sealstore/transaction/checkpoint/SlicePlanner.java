package io.sealstore.transaction.checkpoint;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Round;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Source;
import io.sealstore.transaction.file.CheckpointFile;
import io.sealstore.transaction.store.ChangeCursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Divides the buckets that a generation lacks into slices, and chooses their layers. */
final class SlicePlanner {
  /** A failure wastes at most a few slices, and a writer holds as many in memory. */
  private static final int MIN_SLICES_PER_SHARD = 16;

  private static final long MAX_SLICE_BYTES = 96 << 20;

  // A slice is rewritten when its layers reach a multiple of its records' size, or a count. Both
  // vary by slice, so that no checkpoint rewrites all of them.
  private static final double MIN_SIZE_RATIO = 1.5;
  private static final int MIN_LAYER_LIMIT = 12;
  private static final double SMALL_DISK_RATIO_SHARE = 0.4;
  private static final double GOLDEN_RATIO = 1.618033988749895;

  /**
   * The next file of some buckets.
   *
   * @param baseLayers those that it extends, oldest first, or none if it holds all records
   * @param baseSnapshot the start of the newest of them
   * @param needsRewrite true also if the rewrite is postponed
   */
  record Slice(
      BucketRange buckets,
      List<CheckpointFile> baseLayers,
      long baseSnapshot,
      boolean needsRewrite) {}

  private final CheckpointCatalog catalog;
  private final Round round;
  private final CheckpointedState state;
  private final long maxSliceBytes;
  private final boolean hasSmallDisks;
  private final boolean hasFullDisks;

  SlicePlanner(
      CheckpointSettings settings,
      CheckpointCatalog catalog,
      Round round,
      CheckpointedState state,
      BucketRange shard,
      long maxMemoryBytes,
      boolean hasSmallDisks,
      boolean hasFullDisks) {
    this.hasFullDisks = hasFullDisks;
    this.hasSmallDisks = hasSmallDisks;
    this.catalog = catalog;
    this.round = round;
    this.state = state;
    this.maxSliceBytes =
        Math.max(
            settings.stepBytes(),
            Math.min(
                Math.min(MAX_SLICE_BYTES, maxMemoryBytes),
                state.estimateRecordBytes(shard) / MIN_SLICES_PER_SHARD));
  }

  long getMaxSliceBytes() {
    return maxSliceBytes;
  }

  /**
   * Returns the due slices of {@code range}: first those that need a rewrite, which takes longest,
   * and otherwise by bucket.
   *
   * @param postponesRewrites whether a slice below the highest limits gets a delta
   */
  List<Slice> listSlices(BucketRange range, boolean postponesRewrites) {
    List<Slice> slices = new ArrayList<>();
    for (Source source : catalog.listDueSources(range, round)) {
      addSlices(source.buckets(), source, postponesRewrites && !hasSmallDisks, slices);
    }
    slices.sort(Comparator.comparing(slice -> !slice.needsRewrite()));
    return slices;
  }

  private void addSlices(
      BucketRange buckets, Source source, boolean postponesRewrites, List<Slice> slices) {
    long recordBytes = state.estimateRecordBytes(buckets);
    if (recordBytes > maxSliceBytes && buckets.getBucketCount() > 1) {
      int middle = findMiddle(buckets, recordBytes);
      addSlices(new BucketRange(buckets.from(), middle), source, postponesRewrites, slices);
      addSlices(new BucketRange(middle, buckets.to()), source, postponesRewrites, slices);
      return;
    }
    List<CheckpointFile> layers = source.checkpoint().manifest().files();
    long baseSnapshot = Position.getSnapshotAt(source.getStartOffset());
    boolean needsRewrite =
        needsRewrite(buckets, layers, recordBytes, buckets.from() * GOLDEN_RATIO % 1);
    boolean isFull =
        layers.isEmpty()
            || hasFullDisks
            || (postponesRewrites
                ? needsRewrite(buckets, layers, recordBytes, /* variation= */ 1)
                : needsRewrite)
            || !state.store().hasDeletedKeys(buckets, baseSnapshot);
    slices.add(
        isFull
            ? new Slice(buckets, List.of(), ChangeCursor.NO_BASE, /* needsRewrite= */ true)
            : new Slice(buckets, layers, baseSnapshot, needsRewrite));
  }

  /** Divides by size, so that a large partition does not leave a series of empty slices. */
  private int findMiddle(BucketRange buckets, long recordBytes) {
    int middle = buckets.from() + 1;
    long lowerBytes = state.estimateRecordBytes(new BucketRange(buckets.from(), middle));
    for (; middle < buckets.to() - 1; middle++) {
      lowerBytes += state.estimateRecordBytes(new BucketRange(middle, middle + 1));
      if (lowerBytes > recordBytes / 2) {
        break;
      }
    }
    return middle;
  }

  /** On small disks, the next delta counts too, and is expected to be as large as the last. */
  private boolean needsRewrite(
      BucketRange buckets, List<CheckpointFile> layers, long recordBytes, double variation) {
    long layerBytes = layers.stream().mapToLong(layer -> layer.estimatePlainBytes(buckets)).sum();
    double maxRatio = MIN_SIZE_RATIO + variation;
    if (hasSmallDisks) {
      maxRatio = 1 + SMALL_DISK_RATIO_SHARE * (maxRatio - 1);
      layerBytes += layers.size() > 1 ? layers.getLast().estimatePlainBytes(buckets) : 0;
    }
    return layerBytes >= maxRatio * recordBytes
        || layers.size() >= MIN_LAYER_LIMIT * (1 + variation);
  }
}
