package io.sealstore.transaction.checkpoint;

import static io.sealstore.transaction.checkpoint.CheckpointEntries.METADATA_TAGS;

import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Checkpoint;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Source;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkList;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.RecordStore;
import java.nio.BufferUnderflowException;
import java.util.function.Consumer;

/** Loads the parts of a restore that an older format wrote into the log, as chunks. */
final class ChunkLoader {
  private final EntrySource entries;
  private final Replayer replayer;
  private final RecordStore store;

  ChunkLoader(EntrySource entries, Replayer replayer, RecordStore store) {
    this.entries = entries;
    this.replayer = replayer;
    this.store = store;
  }

  /** Returns false, and loads nothing, if {@code plan} has no chunks. */
  boolean startLoading(RestorePlan plan) {
    // Tables of a generation are the base only once they precede every source.
    if (plan.sources().isEmpty() || !plan.tables().hasChunks()) {
      return false;
    }
    readManifest(plan.tables(), chunks -> loadTables(plan.tables(), chunks));
    for (Source source : plan.listSourcesWithChunks()) {
      readManifest(source.checkpoint(), chunks -> loadRecords(source, chunks));
    }
    return true;
  }

  private void loadTables(Checkpoint checkpoint, ChunkList chunks) {
    Consumer<byte[]> consumer = chunk -> replayer.importPart(CheckpointEntries.getMetadata(chunk));
    for (int index = 0; index < chunks.tableChunkCount(); index++) {
      readChunk(checkpoint, chunks, index, METADATA_TAGS, consumer);
    }
  }

  private void loadRecords(Source source, ChunkList chunks) {
    TagRange tags = CheckpointEntries.getRecordTags(source.buckets());
    Consumer<byte[]> consumer = chunk -> RecordChunks.restoreRecords(chunk, store);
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
          checkHeader(
              checkpoint.manifest().header(), CheckpointEntries.decodeManifestHeader(manifest));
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
