package io.sealstore.transaction.checkpoint;

import static io.sealstore.transaction.checkpoint.CheckpointEntries.METADATA_TAGS;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Checkpoint;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Source;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkList;
import java.nio.BufferUnderflowException;
import java.util.function.Consumer;

/**
 * Loads an empty shard from one or more checkpoints: each bucket's records from its source, and the
 * replay tables that precede every source (rule 11).
 */
final class CheckpointLoader {
  private final EntrySource entries;
  private final CheckpointedState state;

  CheckpointLoader(EntrySource entries, CheckpointedState state) {
    this.entries = entries;
    this.state = state;
  }

  /** Returns false, and loads nothing, if replay has to start at the first entry. */
  boolean startLoading(CheckpointCatalog catalog, BucketRange buckets) {
    Checkpoint tableCheckpoint = catalog.getBase(buckets);
    if (tableCheckpoint.equals(Checkpoint.NONE)) {
      return false;
    }
    readManifest(tableCheckpoint, chunks -> loadTables(tableCheckpoint, chunks));
    for (Source source : catalog.listSources(buckets)) {
      readManifest(source.checkpoint(), chunks -> loadRecords(source, chunks));
    }
    return true;
  }

  private void loadTables(Checkpoint checkpoint, ChunkList chunks) {
    Consumer<byte[]> consumer =
        chunk -> state.replayer().importPart(CheckpointEntries.getMetadata(chunk));
    for (int index = 0; index < chunks.tableChunkCount(); index++) {
      readChunk(checkpoint, chunks, index, METADATA_TAGS, consumer);
    }
  }

  private void loadRecords(Source source, ChunkList chunks) {
    state
        .store()
        .skipMutationsThrough(source.buckets(), Position.getSnapshotAt(source.getStartOffset()));
    TagRange tags = CheckpointEntries.getRecordTags(source.buckets());
    Consumer<byte[]> consumer = chunk -> RecordChunks.restoreRecords(chunk, state.store());
    for (int index = chunks.tableChunkCount(); index < chunks.offsets().length; index++) {
      readChunk(source.checkpoint(), chunks, index, tags, consumer);
    }
  }

  private void readManifest(Checkpoint checkpoint, Consumer<ChunkList> consumer) {
    addRead(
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
    var header = checkpoint.getChunkHeader();
    addRead(
        chunks.epochs()[index],
        chunks.offsets()[index],
        tags,
        chunk -> {
          checkHeader(header, CheckpointEntries.decodeChunkHeader(chunk));
          consumer.accept(ChunkCompression.decompressChunk(chunk));
        });
  }

  /** The buffers, tables and store check every size and index, but do not know the entry. */
  private void addRead(long epoch, long offset, TagRange tags, Consumer<byte[]> consumer) {
    entries.addRead(
        epoch,
        offset,
        tags,
        entry -> {
          try {
            consumer.accept(entry);
          } catch (IndexOutOfBoundsException
              | IllegalArgumentException
              | BufferUnderflowException e) {
            throw new MalformedDataException(
                "invalid checkpoint entry at epoch=%d offset=%d: %s".formatted(epoch, offset, e),
                e);
          }
        });
  }

  private static void checkHeader(Record expected, Record actual) {
    if (!expected.equals(actual)) {
      throw new MalformedDataException("header=" + actual + " differs from expected=" + expected);
    }
  }
}
