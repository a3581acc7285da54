package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.FragmentCursor;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.replay.ReplayFormat;
import io.sealstore.transaction.replay.ReplaySnapshot;
import java.nio.BufferUnderflowException;

/**
 * Decodes an entry as the readers of all shards would. A replica stores no entry that fails,
 * because no reader may skip one that is in the log.
 */
public final class EntryValidator {
  private final BatchEntry batch = new BatchEntry(BucketRange.ALL);
  private final ReplayFormat format;

  public EntryValidator(ReplayFormat format) {
    this.format = format;
    ChunkCompression.loadLibrary();
  }

  public boolean isDecodable(byte[] entry) {
    try {
      switch (EntryKind.of(entry)) {
        case BATCH, SPLIT_BATCH, PART_DISCARD, TIME_RESET, TIME_IMPORT -> batch.decodeEntry(entry);
        case PAYLOAD_PART -> batch.checkPart(entry);
        case CHECKPOINT_CHUNK -> checkChunk(entry);
        case CHECKPOINT_MANIFEST, SLICE_MANIFEST -> {
          CheckpointEntries.decodeManifestHeader(entry);
          CheckpointEntries.decodeChunkList(entry);
        }
        case FILE_MANIFEST -> CheckpointEntries.decodeManifest(entry);
        case VERDICT_ARCHIVE -> ArchiveEntries.checkEntry(entry);
        case CHECKPOINT_REQUEST -> {}
      }
      return true;
    } catch (MalformedDataException
        | IndexOutOfBoundsException
        | IllegalArgumentException
        | BufferUnderflowException _) {
      return false;
    }
  }

  private void checkChunk(byte[] entry) {
    boolean hasOnlyTables = CheckpointEntries.decodeChunkHeader(entry).hasOnlyTables();
    byte[] chunk = ChunkCompression.decompressChunk(entry);
    if (hasOnlyTables && new FragmentCursor(chunk).advance()) {
      ReplaySnapshot.checkPart(CheckpointEntries.getMetadata(chunk), format);
    } else {
      RecordChunks.checkRecords(chunk);
    }
  }
}
