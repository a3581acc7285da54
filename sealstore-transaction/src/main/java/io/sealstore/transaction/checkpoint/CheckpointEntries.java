package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.FragmentCursor;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.transaction.format.EntryKind;
import java.nio.ByteBuffer;

/**
 * The entries of a checkpoint. Every reader replays their small headers. Their fragments have tags
 * above the buckets, so only a restore fetches them.
 */
public final class CheckpointEntries {
  private static final int FIRST_RECORD_TAG = BucketRange.BUCKET_COUNT;
  private static final int METADATA_TAG = 2 * BucketRange.BUCKET_COUNT;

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

  static byte[] encodeRequest() {
    return EntryKind.CHECKPOINT_REQUEST.allocateEntry(0, 0).array();
  }

  static byte[] encodeTableChunk(ChunkHeader header, ByteBuffer part) {
    return encodeMetadataEntry(EntryKind.CHECKPOINT_CHUNK, header, part);
  }

  /** The remaining bytes of {@code fragments} are whole fragments with their prefixes. */
  static byte[] encodeRecordChunk(ChunkHeader header, ByteBuffer fragments) {
    return allocateEntry(EntryKind.CHECKPOINT_CHUNK, header, fragments.remaining())
        .put(fragments)
        .array();
  }

  static byte[] encodeManifest(ManifestHeader header, ChunkList chunks) {
    EntryKind kind =
        chunks.tableChunkCount() > 0 ? EntryKind.CHECKPOINT_MANIFEST : EntryKind.SLICE_MANIFEST;
    return encodeMetadataEntry(kind, header, ByteBuffer.wrap(RecordCodec.encode(chunks)));
  }

  private static byte[] encodeMetadataEntry(EntryKind kind, Record header, ByteBuffer metadata) {
    ByteBuffer entry =
        allocateEntry(kind, header, Entries.FRAGMENT_PREFIX_BYTES + metadata.remaining());
    Entries.beginFragment(entry, METADATA_TAG, metadata.remaining());
    return entry.put(metadata).array();
  }

  private static ByteBuffer allocateEntry(EntryKind kind, Record header, int fragmentBytes) {
    byte[] headerBody = RecordCodec.encode(header);
    return kind.allocateEntry(headerBody.length, fragmentBytes).put(headerBody);
  }

  private static <T extends Record> T decodeRecord(Class<T> type, ByteBuffer input) {
    byte[] bytes = new byte[input.remaining()];
    input.get(bytes);
    return RecordCodec.decode(type, bytes);
  }
}
