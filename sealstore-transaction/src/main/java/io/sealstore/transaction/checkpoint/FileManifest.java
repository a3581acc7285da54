package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.Since;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Round;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ManifestHeader;
import io.sealstore.transaction.file.CheckpointFile;
import java.util.List;
import java.util.stream.Stream;

/**
 * Publishes the replay tables, or the records of a slice, of one checkpoint (rule 11).
 *
 * @param header its size is that of the files
 * @param generation counts the checkpoints from 1. Those of older formats have 0.
 * @param isFull for tables, whether every slice of the generation must replace all its layers
 * @param files the one file of the tables, or all layers of the slice, oldest first
 * @param revision counts the slices of these buckets that precede this one in its generation
 */
public record FileManifest(
    ManifestHeader header,
    long generation,
    boolean isFull,
    List<CheckpointFile> files,
    @Since(REVISION_VERSION) long revision) {
  /** The first cluster version in which a generation can have several slices of one bucket. */
  static final int REVISION_VERSION = 6;

  FileManifest(ManifestHeader header, long generation, boolean isFull, List<CheckpointFile> files) {
    this(header, generation, isFull, files, /* revision= */ 0);
  }

  Round getRound() {
    return new Round(generation, revision);
  }

  boolean holdsTables() {
    return header.buckets().equals(BucketRange.NONE);
  }

  FileManifest withFile(CheckpointFile file) {
    List<CheckpointFile> newFiles = Stream.concat(files.stream(), Stream.of(file)).toList();
    long sizeBytes = newFiles.stream().mapToLong(each -> each.stored().sizeBytes()).sum();
    return new FileManifest(
        new ManifestHeader(
            header.buckets(), header.startOffset(), header.startLogBytes(), sizeBytes),
        generation,
        isFull,
        newFiles,
        revision);
  }
}
