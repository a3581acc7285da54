package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.EntryKind;

/**
 * Decodes an entry as the readers of all shards would. A replica stores no entry that fails,
 * because no reader may skip one that is in the log.
 */
public final class EntryValidator {
  private final BatchEntry batch = new BatchEntry(BucketRange.ALL);

  public boolean isDecodable(byte[] entry) {
    try {
      switch (EntryKind.of(entry)) {
        case BATCH, PAYLOAD_PART, SPLIT_BATCH, PART_DISCARD -> batch.decodeEntry(entry);
        case CHECKPOINT_CHUNK -> CheckpointEntries.decodeChunkHeader(entry);
        case CHECKPOINT_MANIFEST, SLICE_MANIFEST -> {
          CheckpointEntries.decodeManifestHeader(entry);
          CheckpointEntries.decodeChunkList(entry);
        }
        case CHECKPOINT_REQUEST -> {}
      }
      return true;
    } catch (MalformedDataException _) {
      return false;
    }
  }
}
