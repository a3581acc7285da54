package io.sealstore.transaction.checkpoint;

import static io.sealstore.transaction.checkpoint.CheckpointEntries.METADATA_TAGS;

import io.sealstore.protocol.log.TagRange;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Checkpoint;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Source;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkHeader;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Loads an empty shard from one or more checkpoints: each bucket's records from its source, and the
 * replay tables from the source with the lowest start (rule 11).
 */
final class CheckpointLoader {
  private final EntryPipeline pipeline;
  private final CheckpointedState state;

  CheckpointLoader(EntryPipeline pipeline, CheckpointedState state) {
    this.pipeline = pipeline;
    this.state = state;
  }

  void startLoading(Checkpoint tableCheckpoint, List<Source> sources) {
    readManifest(tableCheckpoint, chunks -> loadTables(tableCheckpoint, chunks));
    for (Source source : sources) {
      readManifest(source.checkpoint(), chunks -> loadRecords(source, chunks));
    }
  }

  private void loadTables(Checkpoint checkpoint, ChunkList chunks) {
    Consumer<byte[]> consumer =
        chunk -> state.replayer().importPart(CheckpointEntries.getMetadata(chunk));
    for (int index = 0; index < chunks.tableChunkCount(); index++) {
      readChunk(checkpoint, chunks, index, METADATA_TAGS, consumer);
    }
  }

  private void loadRecords(Source source, ChunkList chunks) {
    TagRange tags = CheckpointEntries.getRecordTags(source.buckets());
    Consumer<byte[]> consumer = chunk -> RecordChunks.restoreRecords(chunk, state.store());
    for (int index = chunks.tableChunkCount(); index < chunks.offsets().length; index++) {
      readChunk(source.checkpoint(), chunks, index, tags, consumer);
    }
  }

  private void readManifest(Checkpoint checkpoint, Consumer<ChunkList> consumer) {
    pipeline.addRead(
        checkpoint.epoch(),
        checkpoint.offset(),
        METADATA_TAGS,
        manifest -> {
          checkHeader(checkpoint.header(), CheckpointEntries.decodeManifestHeader(manifest));
          consumer.accept(CheckpointEntries.decodeChunkList(manifest));
        });
  }

  private void readChunk(
      Checkpoint checkpoint,
      ChunkList chunks,
      int index,
      TagRange tags,
      Consumer<byte[]> consumer) {
    var header = new ChunkHeader(checkpoint.header().buckets(), checkpoint.getStartOffset());
    pipeline.addRead(
        chunks.epochs()[index],
        chunks.offsets()[index],
        tags,
        chunk -> {
          checkHeader(header, CheckpointEntries.decodeChunkHeader(chunk));
          consumer.accept(chunk);
        });
  }

  private static void checkHeader(Record expected, Record actual) {
    if (!expected.equals(actual)) {
      throw new IllegalStateException("header=" + actual + " differs from expected=" + expected);
    }
  }
}
