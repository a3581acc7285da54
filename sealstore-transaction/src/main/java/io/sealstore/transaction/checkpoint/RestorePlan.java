package io.sealstore.transaction.checkpoint;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Checkpoint;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Source;
import io.sealstore.transaction.file.BlockIndex;
import io.sealstore.transaction.file.CheckpointFile;
import io.sealstore.transaction.store.RecordStore;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What a restore of some buckets loads: each bucket's records from its source, and the replay
 * tables that precede every source (rule 11).
 *
 * @param sources none if replay has to start at the first entry
 */
record RestorePlan(Checkpoint tables, List<Source> sources) {
  static RestorePlan create(CheckpointCatalog catalog, BucketRange buckets) {
    Checkpoint tables = catalog.getBase(buckets);
    return new RestorePlan(
        tables, tables.equals(Checkpoint.NONE) ? List.of() : catalog.listSources(buckets));
  }

  /** Returns the offset of the highest manifest, below which no state is exact, or 0. */
  long getFirstServedOffset() {
    return sources.stream().mapToLong(source -> source.checkpoint().offset()).max().orElse(0);
  }

  List<Source> listSourcesWithChunks() {
    return sources.stream().filter(source -> source.checkpoint().hasChunks()).toList();
  }

  List<Source> listSourcesWithFiles() {
    return sources.stream().filter(source -> !source.checkpoint().hasChunks()).toList();
  }

  List<CheckpointFile> listFiles() {
    return Stream.concat(Stream.of(tables), sources.stream().map(Source::checkpoint))
        .flatMap(checkpoint -> checkpoint.manifest().files().stream())
        .distinct()
        .toList();
  }

  /** Makes {@code store} ignore the mutations that the loaded records include. */
  void skipIncludedMutations(RecordStore store) {
    for (Source source : sources) {
      store.skipMutationsThrough(source.buckets(), Position.getSnapshotAt(source.getStartOffset()));
    }
  }

  /** Returns the digest of the records that the files hold. */
  long computeFileDigest(Function<CheckpointFile, BlockIndex> getIndex) {
    long digest = 0;
    for (Source source : listSourcesWithFiles()) {
      CheckpointFile newest = source.checkpoint().manifest().files().getLast();
      digest += getIndex.apply(newest).computeDigest(newest, source.buckets());
    }
    return digest;
  }
}
