package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ManifestHeader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * For each bucket, the released checkpoint with the highest start (rule 11). The order in which
 * manifests are added does not matter, so all readers that know the same manifests agree.
 */
final class CheckpointCatalog {
  private static final int ANCHOR_VERSION = 1;

  /** A manifest and its position. */
  public record Checkpoint(ManifestHeader header, long epoch, long offset) {
    /** The empty state before the first entry. */
    static final Checkpoint NONE =
        new Checkpoint(new ManifestHeader(BucketRange.ALL, 0, 0, 0), 0, 0);

    long getStartOffset() {
      return header.startOffset();
    }

    CheckpointEntries.ChunkHeader getChunkHeader() {
      return new CheckpointEntries.ChunkHeader(header.buckets(), header.startOffset());
    }
  }

  /** The catalog as storage nodes keep it. */
  public record AnchorContents(int version, List<Checkpoint> checkpoints) {}

  /** Adjacent buckets that have the same best checkpoint. */
  record Source(BucketRange buckets, Checkpoint checkpoint) {}

  private static final Comparator<Checkpoint> RANK =
      Comparator.comparingLong(Checkpoint::getStartOffset)
          .thenComparingLong(checkpoint -> -checkpoint.offset());

  private final Checkpoint[] bestByBucket = new Checkpoint[BucketRange.BUCKET_COUNT];
  private List<Source> sources = List.of(new Source(BucketRange.ALL, Checkpoint.NONE));

  CheckpointCatalog() {
    Arrays.fill(bestByBucket, Checkpoint.NONE);
  }

  void addManifest(long epoch, long offset, byte[] entry) {
    addCheckpoint(new Checkpoint(CheckpointEntries.decodeManifestHeader(entry), epoch, offset));
  }

  void addAnchor(byte[] anchor) {
    AnchorContents contents = RecordCodec.decode(AnchorContents.class, anchor);
    if (contents.version() != ANCHOR_VERSION) {
      throw new MalformedDataException(
          "anchorVersion=" + contents.version() + " is not " + ANCHOR_VERSION);
    }
    contents.checkpoints().forEach(this::addCheckpoint);
  }

  byte[] encodeAnchor() {
    return RecordCodec.encode(new AnchorContents(ANCHOR_VERSION, listCheckpoints()));
  }

  /** Returns the offset of the last manifest in use, or 0. */
  long getAnchorOffset() {
    return listCheckpoints().stream().mapToLong(Checkpoint::offset).max().orElse(0);
  }

  long getTotalBytes() {
    return listCheckpoints().stream()
        .mapToLong(checkpoint -> checkpoint.header().sizeBytes())
        .sum();
  }

  /** Returns the sources that together cover the non-empty range {@code buckets}. */
  List<Source> listSources(BucketRange buckets) {
    List<Source> result = new ArrayList<>();
    for (Source source : sources) {
      int from = Math.max(buckets.from(), source.buckets().from());
      int to = Math.min(buckets.to(), source.buckets().to());
      if (from < to) {
        result.add(new Source(new BucketRange(from, to), source.checkpoint()));
      }
    }
    return result;
  }

  /** Returns the checkpoint with the lowest start among the best ones of {@code buckets}. */
  Checkpoint getOldestCheckpoint(BucketRange buckets) {
    return listSources(buckets).stream().map(Source::checkpoint).min(RANK).orElseThrow();
  }

  /** Returns the lowest {@link ManifestHeader#startLogBytes} among the buckets of each shard. */
  long[] listStartLogBytes(int shardCount) {
    long[] startLogBytesByShard = new long[shardCount];
    Arrays.fill(startLogBytesByShard, Long.MAX_VALUE);
    for (int bucket = 0; bucket < bestByBucket.length; bucket++) {
      int shard = BucketRange.getShard(bucket, shardCount);
      startLogBytesByShard[shard] =
          Math.min(startLogBytesByShard[shard], bestByBucket[bucket].header().startLogBytes());
    }
    return startLogBytesByShard;
  }

  /** Returns the first offset that a restore of {@code buckets} has to replay. */
  long getReplayOffset(BucketRange buckets) {
    return getOldestCheckpoint(buckets).getStartOffset() + 1;
  }

  List<Checkpoint> listCheckpoints() {
    return sources.stream()
        .map(Source::checkpoint)
        .filter(checkpoint -> !checkpoint.equals(Checkpoint.NONE))
        .distinct()
        .toList();
  }

  private void addCheckpoint(Checkpoint checkpoint) {
    BucketRange buckets = checkpoint.header().buckets();
    for (int bucket = buckets.from(); bucket < buckets.to(); bucket++) {
      if (RANK.compare(checkpoint, bestByBucket[bucket]) > 0) {
        bestByBucket[bucket] = checkpoint;
      }
    }
    sources = new ArrayList<>();
    int from = 0;
    for (int to = 1; to <= bestByBucket.length; to++) {
      if (to == bestByBucket.length || bestByBucket[to].offset() != bestByBucket[from].offset()) {
        sources.add(new Source(new BucketRange(from, to), bestByBucket[from]));
        from = to;
      }
    }
  }
}
