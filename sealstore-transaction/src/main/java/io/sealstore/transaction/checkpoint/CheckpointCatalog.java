package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.log.Entries;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkHeader;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ManifestHeader;
import io.sealstore.transaction.format.EntryKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * For each bucket, the released checkpoint with the highest start, and the tables from which replay
 * can start (rule 11). The order in which manifests are added does not matter, so all readers that
 * know the same manifests agree.
 */
final class CheckpointCatalog {
  private static final int ANCHOR_VERSION = 2;

  /** A manifest and its position. */
  public record Checkpoint(ManifestHeader header, long epoch, long offset) {
    /** The empty state before the first entry. */
    static final Checkpoint NONE =
        new Checkpoint(new ManifestHeader(BucketRange.ALL, 0, 0, 0), 0, 0);

    long getStartOffset() {
      return header.startOffset();
    }

    ChunkHeader getChunkHeader() {
      return new ChunkHeader(header.buckets(), header.startOffset());
    }
  }

  /** The catalog as storage nodes keep it. */
  public record AnchorContents(int version, List<Checkpoint> tables, List<Checkpoint> slices) {}

  /** An anchor of version 1, in which every checkpoint has both tables and records. */
  public record AnchorVersion1(int version, List<Checkpoint> checkpoints) {}

  /** Adjacent buckets that have the same best checkpoint. */
  record Source(BucketRange buckets, Checkpoint checkpoint) {
    long getStartOffset() {
      return checkpoint.getStartOffset();
    }
  }

  private static final Comparator<Checkpoint> RANK =
      Comparator.comparingLong(Checkpoint::getStartOffset)
          .thenComparingLong(checkpoint -> -checkpoint.offset());

  private final Checkpoint[] bestByBucket = new Checkpoint[BucketRange.BUCKET_COUNT];

  /** Starts with the base of all buckets. */
  private final NavigableMap<Long, Checkpoint> tablesByStart = new TreeMap<>();

  private List<Source> sources = List.of(new Source(BucketRange.ALL, Checkpoint.NONE));

  CheckpointCatalog() {
    Arrays.fill(bestByBucket, Checkpoint.NONE);
    tablesByStart.put(0L, Checkpoint.NONE);
  }

  void addManifest(long epoch, long offset, byte[] entry) {
    var checkpoint = new Checkpoint(CheckpointEntries.decodeManifestHeader(entry), epoch, offset);
    boolean hasTables = EntryKind.of(entry) == EntryKind.CHECKPOINT_MANIFEST;
    addCheckpoints(hasTables ? List.of(checkpoint) : List.of(), List.of(checkpoint));
  }

  void addAnchor(byte[] anchor) {
    int version = anchor.length < Integer.BYTES ? 0 : Entries.wrap(anchor).getInt();
    switch (version) {
      case 1 -> {
        List<Checkpoint> checkpoints =
            RecordCodec.decode(AnchorVersion1.class, anchor).checkpoints();
        addCheckpoints(checkpoints, checkpoints);
      }
      case ANCHOR_VERSION -> {
        AnchorContents contents = RecordCodec.decode(AnchorContents.class, anchor);
        addCheckpoints(contents.tables(), contents.slices());
      }
      default ->
          throw new MalformedDataException(
              "anchorVersion=" + version + " is not from 1 to " + ANCHOR_VERSION);
    }
  }

  byte[] encodeAnchor() {
    return RecordCodec.encode(new AnchorContents(ANCHOR_VERSION, listTables(), listSlices()));
  }

  /** Returns the offset of the last manifest in use, or 0. */
  long getAnchorOffset() {
    return listCheckpoints().stream().mapToLong(Checkpoint::offset).max().orElse(0);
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

  long getStartOffset(int bucket) {
    return bestByBucket[bucket].getStartOffset();
  }

  /** Returns the newest tables that start no later than any source of {@code buckets}. */
  Checkpoint getBase(BucketRange buckets) {
    return Objects.requireNonNull(tablesByStart.floorEntry(getLowestStartOffset(buckets)))
        .getValue();
  }

  /**
   * Returns the tables to which the base of all buckets moves next, or the base if it is the
   * newest.
   */
  Checkpoint getNextBase() {
    var next = tablesByStart.higherEntry(getLowestStartOffset(BucketRange.ALL));
    return next == null ? getNewestTables() : next.getValue();
  }

  Checkpoint getNewestTables() {
    return tablesByStart.lastEntry().getValue();
  }

  /** Returns whether the checkpoint with {@code header} would add nothing to the catalog. */
  boolean supersedes(ChunkHeader header) {
    long startOffset =
        header.hasOnlyTables() ? tablesByStart.lastKey() : getLowestStartOffset(header.buckets());
    return startOffset >= header.startOffset();
  }

  /** Returns the first offset that a restore of {@code buckets} has to replay. */
  long getReplayOffset(BucketRange buckets) {
    return getBase(buckets).getStartOffset() + 1;
  }

  List<Checkpoint> listCheckpoints() {
    return Stream.concat(listTables().stream(), listSlices().stream()).toList();
  }

  Set<ChunkHeader> listChunkHeaders() {
    return listCheckpoints().stream().map(Checkpoint::getChunkHeader).collect(Collectors.toSet());
  }

  private List<Checkpoint> listTables() {
    return List.copyOf(tablesByStart.tailMap(0L, false).values());
  }

  private List<Checkpoint> listSlices() {
    return sources.stream()
        .map(Source::checkpoint)
        .filter(checkpoint -> !checkpoint.equals(Checkpoint.NONE))
        .distinct()
        .toList();
  }

  private long getLowestStartOffset(BucketRange buckets) {
    return listSources(buckets).stream().mapToLong(Source::getStartOffset).min().orElseThrow();
  }

  private void addCheckpoints(List<Checkpoint> tables, List<Checkpoint> slices) {
    for (Checkpoint checkpoint : tables) {
      tablesByStart.merge(checkpoint.getStartOffset(), checkpoint, BinaryOperator.maxBy(RANK));
    }
    for (Checkpoint checkpoint : slices) {
      BucketRange buckets = checkpoint.header().buckets();
      for (int bucket = buckets.from(); bucket < buckets.to(); bucket++) {
        if (RANK.compare(checkpoint, bestByBucket[bucket]) > 0) {
          bestByBucket[bucket] = checkpoint;
        }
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
    tablesByStart.headMap(getBase(BucketRange.ALL).getStartOffset()).clear();
  }
}
