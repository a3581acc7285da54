package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.LiveFiles;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkHeader;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ManifestHeader;
import io.sealstore.transaction.checkpoint.CheckpointPace.LogPoint;
import io.sealstore.transaction.file.CheckpointFile;
import io.sealstore.transaction.format.EntryKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * For each bucket, the first manifest of the highest round, and the tables from which replay can
 * start (rule 11). In generation 0, which older formats wrote, the highest start wins. A revision
 * counts only until its generation is complete, so it must be added after the earlier manifests of
 * that generation. Otherwise the order does not matter, and all readers that know the same
 * manifests agree.
 */
final class CheckpointCatalog {
  private static final int ANCHOR_VERSION = 3;

  /** That of an anchor with a revision. */
  private static final int REVISED_ANCHOR_VERSION = 4;

  /** The generation and revision of slices. */
  record Round(long generation, long revision) {
    boolean precedes(Round other) {
      return generation == other.generation
          ? revision < other.revision
          : generation < other.generation;
    }
  }

  /** A manifest and its position. In generation 0 it has chunks in the log instead of files. */
  public record Checkpoint(FileManifest manifest, long epoch, long offset) {
    /** The empty state before the first entry. */
    static final Checkpoint NONE =
        new ChunkCheckpoint(new ManifestHeader(BucketRange.ALL, 0, 0, 0), 0, 0).toCheckpoint();

    long getGeneration() {
      return manifest.generation();
    }

    boolean hasChunks() {
      return getGeneration() == 0;
    }

    long getStartOffset() {
      return manifest.header().startOffset();
    }

    LogPoint getStart() {
      return new LogPoint(getStartOffset(), manifest.header().startLogBytes());
    }

    ChunkHeader getChunkHeader() {
      return new ChunkHeader(manifest.header().buckets(), getStartOffset());
    }
  }

  /** A checkpoint in an anchor of version 1 or 2. */
  public record ChunkCheckpoint(ManifestHeader header, long epoch, long offset) {
    Checkpoint toCheckpoint() {
      return new Checkpoint(new FileManifest(header, 0, false, List.of()), epoch, offset);
    }
  }

  /** The catalog as storage nodes keep it. */
  public record AnchorContents(int version, List<Checkpoint> tables, List<Checkpoint> slices) {}

  /** An anchor of version 2, which knows no files. */
  public record AnchorVersion2(
      int version, List<ChunkCheckpoint> tables, List<ChunkCheckpoint> slices) {}

  /** An anchor of version 1, in which every checkpoint has both tables and records. */
  public record AnchorVersion1(int version, List<ChunkCheckpoint> checkpoints) {}

  /** Adjacent buckets that have the same best checkpoint. */
  record Source(BucketRange buckets, Checkpoint checkpoint) {
    long getStartOffset() {
      return checkpoint.getStartOffset();
    }
  }

  private static final Comparator<Checkpoint> RANK =
      Comparator.comparingLong(Checkpoint::getGeneration)
          .thenComparingLong(checkpoint -> checkpoint.hasChunks() ? checkpoint.getStartOffset() : 0)
          .thenComparingLong(checkpoint -> checkpoint.manifest().revision())
          .thenComparingLong(checkpoint -> -checkpoint.offset());

  private final Checkpoint[] bestByBucket = new Checkpoint[BucketRange.BUCKET_COUNT];

  /** Starts with the base of all buckets. */
  private final NavigableMap<Long, Checkpoint> tablesByStart = new TreeMap<>();

  private List<Source> sources = List.of(new Source(BucketRange.ALL, Checkpoint.NONE));
  private long anchorOffset;

  CheckpointCatalog() {
    Arrays.fill(bestByBucket, Checkpoint.NONE);
    tablesByStart.put(0L, Checkpoint.NONE);
  }

  void addManifest(long epoch, long offset, byte[] entry) {
    if (EntryKind.of(entry) == EntryKind.FILE_MANIFEST) {
      FileManifest manifest = CheckpointEntries.decodeManifest(entry);
      if (isLateRevision(manifest)) {
        return;
      }
      List<Checkpoint> added = List.of(new Checkpoint(manifest, epoch, offset));
      addCheckpoints(manifest.holdsTables() ? added : List.of(), added);
    } else {
      ManifestHeader header = CheckpointEntries.decodeManifestHeader(entry);
      List<Checkpoint> added = List.of(new ChunkCheckpoint(header, epoch, offset).toCheckpoint());
      addCheckpoints(
          EntryKind.of(entry) == EntryKind.CHECKPOINT_MANIFEST ? added : List.of(), added);
    }
  }

  void addAnchor(byte[] anchor) {
    int version = anchor.length < Integer.BYTES ? 0 : Entries.wrap(anchor).getInt();
    switch (version) {
      case 1 -> {
        List<Checkpoint> checkpoints =
            convertCheckpoints(RecordCodec.decode(AnchorVersion1.class, anchor).checkpoints());
        addCheckpoints(checkpoints, checkpoints);
      }
      case 2 -> {
        AnchorVersion2 contents = RecordCodec.decode(AnchorVersion2.class, anchor);
        addCheckpoints(
            convertCheckpoints(contents.tables()), convertCheckpoints(contents.slices()));
      }
      case ANCHOR_VERSION -> {
        AnchorContents contents = RecordCodec.decode(AnchorContents.class, anchor);
        addCheckpoints(contents.tables(), contents.slices());
      }
      case REVISED_ANCHOR_VERSION -> {
        AnchorContents contents =
            RecordCodec.decode(AnchorContents.class, anchor, FileManifest.REVISION_VERSION);
        addCheckpoints(contents.tables(), contents.slices());
      }
      default ->
          throw new MalformedDataException(
              "anchorVersion=" + version + " is not from 1 to " + REVISED_ANCHOR_VERSION);
    }
  }

  byte[] encodeAnchor() {
    return sources.stream().anyMatch(source -> source.checkpoint().manifest().revision() > 0)
        ? RecordCodec.encode(
            new AnchorContents(REVISED_ANCHOR_VERSION, listTables(), listSlices()),
            FileManifest.REVISION_VERSION)
        : RecordCodec.encode(new AnchorContents(ANCHOR_VERSION, listTables(), listSlices()));
  }

  /** Returns the offset of the last manifest in use, or 0. */
  long getAnchorOffset() {
    return anchorOffset;
  }

  /** Returns the generation of the newest tables. */
  long getGeneration() {
    return getNewestTables().getGeneration();
  }

  /** Returns whether every bucket has the generation of the newest tables. */
  boolean isComplete() {
    return hasGeneration(BucketRange.ALL, getGeneration());
  }

  /** Returns whether a revision has replaced a slice of the newest generation. */
  boolean hasRevision() {
    var first = new Round(getGeneration(), 0);
    return sources.stream().anyMatch(source -> first.precedes(getRound(source)));
  }

  /**
   * Returns the round of the next slices of {@code shard} within the newest generation. A revision
   * is one above that of the slice that it replaces, whose layers therefore stay until it is
   * decided.
   *
   * @param needsRevision tells whether the shard cannot wait for the next generation, given the log
   *     size at the start of its oldest slice
   */
  Round selectRound(BucketRange shard, LongPredicate needsRevision) {
    if (isComplete() || !hasGeneration(shard, getGeneration())) {
      return new Round(getGeneration(), 0);
    }
    List<Source> shardSources = listSources(shard);
    LongSummaryStatistics revisions =
        shardSources.stream().mapToLong(source -> getRound(source).revision()).summaryStatistics();
    long startLogBytes =
        shardSources.stream()
            .mapToLong(source -> source.checkpoint().getStart().logBytes())
            .min()
            .orElseThrow();
    boolean isDue = revisions.getMin() < revisions.getMax() || needsRevision.test(startLogBytes);
    return new Round(getGeneration(), revisions.getMin() + (isDue ? 1 : 0));
  }

  /**
   * Returns the files in use. A later slice that wins starts no earlier than the tables of its
   * generation, and the writer of new tables had replayed the whole previous generation.
   */
  LiveFiles getLiveFiles() {
    if (getGeneration() == 0) {
      return LiveFiles.NONE;
    }
    return new LiveFiles(
        isComplete() ? anchorOffset : getNewestTables().getStartOffset(),
        listCheckpoints().stream()
            .flatMap(checkpoint -> checkpoint.manifest().files().stream())
            .map(CheckpointFile::stored)
            .distinct()
            .toList());
  }

  Checkpoint getCheckpoint(int bucket) {
    return bestByBucket[bucket];
  }

  /** Returns the sources that together cover {@code buckets}. */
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

  /**
   * Returns the sources in {@code buckets} that {@code round}, of the current or the next
   * generation, has yet to replace. Those that it cannot extend have no checkpoint, and are joined.
   */
  List<Source> listDueSources(BucketRange buckets, Round round) {
    List<Source> result = new ArrayList<>();
    FileManifest tables = getNewestTables().manifest();
    boolean isFull = tables.isFull() && round.equals(tables.getRound());
    for (Source source : listSources(buckets)) {
      if (!getRound(source).precedes(round)) {
        continue;
      }
      if (!isFull && !source.checkpoint().hasChunks()) {
        result.add(source);
        continue;
      }
      int from = source.buckets().from();
      if (!result.isEmpty()
          && result.getLast().checkpoint().hasChunks()
          && result.getLast().buckets().to() == from) {
        from = result.removeLast().buckets().from();
      }
      result.add(new Source(new BucketRange(from, source.buckets().to()), Checkpoint.NONE));
    }
    return result;
  }

  /** Returns the newest tables that start no later than any source of {@code buckets}. */
  Checkpoint getBase(BucketRange buckets) {
    long startOffset =
        listSources(buckets).stream().mapToLong(Source::getStartOffset).min().orElseThrow();
    var tables = tablesByStart.floorEntry(startOffset);
    if (tables == null) {
      throw new MalformedDataException("no tables precede a slice with startOffset=" + startOffset);
    }
    return tables.getValue();
  }

  Checkpoint getNewestTables() {
    return tablesByStart.lastEntry().getValue();
  }

  /** Returns whether another manifest would outrank {@code plan} in any of its buckets. */
  boolean supersedes(FileManifest plan) {
    return plan.holdsTables()
        ? getGeneration() >= plan.generation()
        : isLateRevision(plan)
            || listSources(plan.header().buckets()).stream()
                .anyMatch(source -> !getRound(source).precedes(plan.getRound()));
  }

  /** Returns the first offset that a restore of {@code buckets} has to replay. */
  long getReplayOffset(BucketRange buckets) {
    return getBase(buckets).getStartOffset() + 1;
  }

  List<Checkpoint> listCheckpoints() {
    return Stream.concat(listTables().stream(), listSlices().stream()).toList();
  }

  /** Storage nodes delete the uploads that were running when a generation became complete. */
  private boolean isLateRevision(FileManifest manifest) {
    return manifest.revision() > 0 && hasGeneration(BucketRange.ALL, manifest.generation());
  }

  private boolean hasGeneration(BucketRange buckets, long generation) {
    return listSources(buckets).stream()
        .allMatch(source -> source.checkpoint().getGeneration() >= generation);
  }

  private static Round getRound(Source source) {
    return source.checkpoint().manifest().getRound();
  }

  private List<Checkpoint> listTables() {
    return tablesByStart.values().stream().filter(tables -> tables.offset() > 0).toList();
  }

  private List<Checkpoint> listSlices() {
    return sources.stream()
        .map(Source::checkpoint)
        .filter(checkpoint -> checkpoint.offset() > 0)
        .distinct()
        .toList();
  }

  private static List<Checkpoint> convertCheckpoints(List<ChunkCheckpoint> checkpoints) {
    return checkpoints.stream().map(ChunkCheckpoint::toCheckpoint).toList();
  }

  private void addCheckpoints(List<Checkpoint> tables, List<Checkpoint> slices) {
    tables.forEach(this::addTables);
    for (Checkpoint checkpoint : slices) {
      BucketRange buckets = checkpoint.manifest().header().buckets();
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
    anchorOffset = listCheckpoints().stream().mapToLong(Checkpoint::offset).max().orElse(0);
  }

  /** Keeps one checkpoint per start, and above generation 0 only the first of each generation. */
  private void addTables(Checkpoint added) {
    if (!added.hasChunks()) {
      Predicate<Checkpoint> isRival = tables -> tables.getGeneration() == added.getGeneration();
      if (tablesByStart.values().stream()
          .anyMatch(isRival.and(rival -> RANK.compare(rival, added) >= 0))) {
        return;
      }
      tablesByStart.values().removeIf(isRival);
    }
    tablesByStart.merge(added.getStartOffset(), added, BinaryOperator.maxBy(RANK));
  }
}
