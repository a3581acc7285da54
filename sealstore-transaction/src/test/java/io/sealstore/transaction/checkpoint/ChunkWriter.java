package io.sealstore.transaction.checkpoint;

import com.github.luben.zstd.Zstd;
import io.sealstore.Key;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.FragmentCursor;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.StoredValues;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkHeader;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkList;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ManifestHeader;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.replay.ReplaySnapshot;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.RecordCursor;
import io.sealstore.transaction.store.RecordStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Encodes the checkpoint entries of format versions 1 to 3, which the product only reads. */
final class ChunkWriter {
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  private final ByteBuffer fragments = Entries.wrap(new byte[MAX_CHUNK_BYTES]);
  private int fragmentBucket = -1;
  private int fragmentOffset;
  private byte[] lastPrefix = {};

  private ChunkWriter() {}

  /** Returns the records of the buckets of {@code header} in chunks of about {@code chunkBytes}. */
  static List<byte[]> encodeRecordChunks(ChunkHeader header, RecordStore store, int chunkBytes) {
    List<byte[]> chunks = new ArrayList<>();
    RecordCursor cursor = store.openCopyCursor(header.buckets());
    for (boolean hasMore = true; hasMore; ) {
      var writer = new ChunkWriter();
      hasMore =
          cursor.visitRecords(
              Integer.MAX_VALUE,
              (bucket, bytes, keySize, valueSize, version, expiryMillis) -> {
                writer.addRecord(bucket, bytes, keySize, valueSize, version, expiryMillis);
                return writer.fragments.position() < chunkBytes;
              });
      if (writer.fragments.flip().hasRemaining()) {
        chunks.add(encodeRecordChunk(header, writer.fragments));
      }
    }
    return chunks;
  }

  static List<byte[]> encodeTableChunks(ChunkHeader header, Replayer replayer, int chunkBytes) {
    List<byte[]> chunks = new ArrayList<>();
    for (ReplaySnapshot tables = replayer.takeSnapshot(); tables.hasNextPart(); ) {
      chunks.add(encodeTableChunk(header, tables.exportNextPart(chunkBytes)));
    }
    return chunks;
  }

  static byte[] encodeTableChunk(ChunkHeader header, ByteBuffer part) {
    return encodeMetadataEntry(EntryKind.CHECKPOINT_CHUNK, header, part);
  }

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

  static byte[] compressChunk(byte[] chunk) {
    ByteBuffer header = Entries.getHeader(chunk);
    ByteBuffer output = Entries.allocateEntry(header.remaining(), 2 * chunk.length + 1000);
    output.put(header);
    for (var fragment = new FragmentCursor(chunk); fragment.advance(); ) {
      int offset = fragment.getOffset();
      byte[] frame =
          Zstd.compress(Arrays.copyOfRange(chunk, offset, offset + fragment.getSize()), -1);
      Entries.beginFragment(output, fragment.getTag(), frame.length);
      output.put(frame);
    }
    return Arrays.copyOf(output.array(), output.position());
  }

  private static byte[] encodeMetadataEntry(EntryKind kind, Record header, ByteBuffer metadata) {
    ByteBuffer entry =
        allocateEntry(kind, header, Entries.FRAGMENT_PREFIX_BYTES + metadata.remaining());
    Entries.beginFragment(entry, CheckpointEntries.METADATA_TAGS.from(), metadata.remaining());
    return entry.put(metadata).array();
  }

  private static ByteBuffer allocateEntry(EntryKind kind, Record header, int fragmentBytes) {
    byte[] headerBody = RecordCodec.encode(header);
    return kind.allocateEntry(headerBody.length, fragmentBytes).put(headerBody);
  }

  private void addRecord(
      int bucket, byte[] keyAndValue, int keySize, int valueSize, long version, long expiryMillis) {
    if (bucket != fragmentBucket) {
      Entries.beginFragment(fragments, CheckpointEntries.getRecordTag(bucket), 0);
      fragmentBucket = bucket;
      fragmentOffset = fragments.position();
    }
    byte[] prefix = Arrays.copyOf(keyAndValue, Key.readPrefixSize(keyAndValue, 0));
    int sharedSize = Arrays.equals(prefix, lastPrefix) ? prefix.length : 0;
    lastPrefix = prefix;
    fragments
        .putLong(version)
        .putInt(StoredValues.encodeSizeField(valueSize, expiryMillis))
        .putShort((short) (prefix.length - sharedSize))
        .putShort((short) (keySize - prefix.length))
        .put(keyAndValue, sharedSize, keySize + valueSize - sharedSize);
    if (expiryMillis != Mutation.NO_EXPIRY) {
      fragments.putLong(expiryMillis);
    }
    fragments.putInt(fragmentOffset - Integer.BYTES, fragments.position() - fragmentOffset);
  }
}
