package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.FragmentCursor;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.replay.Replayer;
import java.nio.ByteBuffer;

/**
 * The entries of checkpoints. Those of older formats have chunks, whose fragments have tags above
 * the buckets, so that only a restore fetches them.
 */
public final class CheckpointEntries {
  private static final int FIRST_RECORD_TAG = BucketRange.BUCKET_COUNT;
  static final int METADATA_TAG = 2 * BucketRange.BUCKET_COUNT;

  /** Selects a chunk's part of the replay tables, or a manifest's chunk list. */
  static final TagRange METADATA_TAGS = new TagRange(METADATA_TAG, METADATA_TAG + 1);

  /** Names the checkpoint of {@code buckets} whose writer had applied {@code startOffset}. */
  public record ChunkHeader(BucketRange buckets, long startOffset) {
    boolean hasOnlyTables() {
      return buckets.equals(BucketRange.NONE);
    }
  }

  /**
   * Describes a complete checkpoint.
   *
   * @param startLogBytes the total size of the batches through {@code startOffset}
   * @param sizeBytes the total size of the chunks
   */
  public record ManifestHeader(
      BucketRange buckets, long startOffset, long startLogBytes, long sizeBytes) {}

  /** The positions of the chunks in order: first those of the replay tables, then the records. */
  public record ChunkList(int tableChunkCount, long[] epochs, long[] offsets) {}

  private CheckpointEntries() {}

  /**
   * Returns the header of the manifest {@code entry}.
   *
   * @throws MalformedDataException if it is invalid
   */
  public static ManifestHeader decodeManifestHeader(byte[] entry) {
    EntryKind kind = EntryKind.of(entry);
    if (kind == EntryKind.FILE_MANIFEST) {
      return decodeManifest(entry).header();
    }
    if (!kind.isManifest()) {
      throw new MalformedDataException("entryKind=" + kind + " is no manifest");
    }
    return decodeRecord(ManifestHeader.class, kind.getHeaderBody(entry));
  }

  /**
   * Returns the header of the chunk {@code entry}.
   *
   * @throws MalformedDataException if it is invalid
   */
  static ChunkHeader decodeChunkHeader(byte[] entry) {
    return decodeRecord(ChunkHeader.class, EntryKind.CHECKPOINT_CHUNK.getHeaderBody(entry));
  }

  static ChunkList decodeChunkList(byte[] manifest) {
    return decodeRecord(ChunkList.class, getMetadata(manifest));
  }

  /** Returns the single fragment of an entry that was fetched with {@link #METADATA_TAGS}. */
  static ByteBuffer getMetadata(byte[] entry) {
    var cursor = new FragmentCursor(entry);
    if (!cursor.advance() || cursor.getTag() != METADATA_TAG) {
      throw new MalformedDataException("entry has no fragment with tag=" + METADATA_TAG);
    }
    return Entries.wrap(entry)
        .limit(cursor.getOffset() + cursor.getSize())
        .position(cursor.getOffset());
  }

  static int getRecordTag(int bucket) {
    return FIRST_RECORD_TAG + bucket;
  }

  static TagRange getRecordTags(BucketRange buckets) {
    return new TagRange(getRecordTag(buckets.from()), getRecordTag(buckets.to()));
  }

  /** Unless {@code fenceValue} is 0, the request counts only under that restore fence. */
  static byte[] encodeRequest(long fenceValue) {
    return fenceValue == 0
        ? EntryKind.CHECKPOINT_REQUEST.allocateEntry(0, 0).array()
        : EntryKind.CHECKPOINT_REQUEST.allocateEntry(Long.BYTES, 0).putLong(fenceValue).array();
  }

  /** Returns whether the request {@code entry}, which {@code replayer} has reached, counts. */
  public static boolean isRequestInEffect(byte[] entry, Replayer replayer) {
    ByteBuffer body = EntryKind.CHECKPOINT_REQUEST.getHeaderBody(entry);
    return body.remaining() < Long.BYTES || replayer.matchesFence(body.getLong());
  }

  static byte[] encodeManifest(FileManifest manifest) {
    byte[] headerBody =
        manifest.revision() == 0
            ? RecordCodec.encode(manifest)
            : RecordCodec.encode(manifest, FileManifest.REVISION_VERSION);
    return EntryKind.FILE_MANIFEST.allocateEntry(headerBody.length, 0).put(headerBody).array();
  }

  /**
   * Decodes an entry of the kind {@code FILE_MANIFEST}.
   *
   * @throws MalformedDataException if it is invalid
   */
  public static FileManifest decodeManifest(byte[] entry) {
    ByteBuffer body = EntryKind.FILE_MANIFEST.getHeaderBody(entry);
    byte[] bytes = new byte[body.remaining()];
    body.get(bytes);
    FileManifest manifest;
    try {
      manifest = RecordCodec.decode(FileManifest.class, bytes);
    } catch (MalformedDataException _) {
      // Only a manifest with a positive revision ends with one.
      manifest = RecordCodec.decode(FileManifest.class, bytes, FileManifest.REVISION_VERSION);
    }
    BucketRange buckets = manifest.header().buckets();
    if (manifest.generation() <= 0
        || manifest.revision() < 0
        || manifest.header().startOffset() <= 0
        || manifest.files().isEmpty()
        || (buckets.getBucketCount() == 0
            && (!manifest.holdsTables() || manifest.files().size() > 1 || manifest.revision() > 0))
        || !manifest.files().stream().allMatch(file -> file.buckets().contains(buckets))) {
      throw new MalformedDataException("manifest=" + manifest + " is invalid");
    }
    return manifest;
  }

  static <T extends Record> T decodeRecord(Class<T> type, ByteBuffer input) {
    byte[] bytes = new byte[input.remaining()];
    input.get(bytes);
    return RecordCodec.decode(type, bytes);
  }
}
