package io.sealstore.transaction.standby;

import io.sealstore.log.client.FileReader;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.FileMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads ahead in the primary's files, and shares each chunk among the replicas that copy it. Each
 * of those has only one small read in flight, which would use a fraction of a long link.
 */
final class RemoteFiles {
  private static final int CHUNK_BYTES = FileMessage.MAX_READ_BYTES;

  /** 300 MB/s with a round trip of 80 ms, and half the limit of three replicas' queues. */
  static final int READ_AHEAD_CHUNK_COUNT = 24;

  private static final int MAX_CHUNK_COUNT = 3 * READ_AHEAD_CHUNK_COUNT;
  private static final byte[] NO_BYTES = {};

  private record ChunkId(StoredFile file, long index) {}

  private static final class Chunk {
    final List<Consumer<byte[]>> waiters = new ArrayList<>();
    byte @Nullable [] bytes;
  }

  private final FileReader reader;
  private final Runnable onProgress;

  /** The least recently used comes first. */
  private final LinkedHashMap<ChunkId, Chunk> chunks = new LinkedHashMap<>();

  RemoteFiles(FileReader reader, Runnable onProgress) {
    this.reader = reader;
    this.onProgress = onProgress;
  }

  /**
   * Passes a valid range of {@code file} to {@code onBytes}, or no bytes if the read has failed.
   */
  void readRange(StoredFile file, long position, int sizeBytes, Consumer<byte[]> onBytes) {
    copyChunks(file, position, ByteBuffer.allocate(sizeBytes), onBytes);
    long firstIndex = position / CHUNK_BYTES;
    long endIndex = Math.min(firstIndex + READ_AHEAD_CHUNK_COUNT, countChunks(file));
    for (long index = firstIndex + 1; index < endIndex; index++) {
      var _ = requestChunk(new ChunkId(file, index));
    }
  }

  static long countChunks(StoredFile file) {
    return Math.ceilDiv(file.sizeBytes(), CHUNK_BYTES);
  }

  /** Requests all of {@code file}, which must be within the read-ahead. */
  void prefetchFile(StoredFile file) {
    for (long index = 0; index < countChunks(file); index++) {
      var _ = requestChunk(new ChunkId(file, index));
    }
  }

  private void copyChunks(
      StoredFile file, long position, ByteBuffer output, Consumer<byte[]> onBytes) {
    Consumer<byte[]> waiter =
        bytes -> {
          if (bytes.length == 0) {
            onBytes.accept(NO_BYTES);
            return;
          }
          int start = (int) (position % CHUNK_BYTES);
          int sizeBytes = Math.min(output.remaining(), bytes.length - start);
          if (output.put(bytes, start, sizeBytes).hasRemaining()) {
            copyChunks(file, position + sizeBytes, output, onBytes);
          } else {
            onBytes.accept(output.array());
          }
        };
    Chunk chunk = requestChunk(new ChunkId(file, position / CHUNK_BYTES));
    if (chunk.bytes == null) {
      chunk.waiters.add(waiter);
    } else {
      waiter.accept(chunk.bytes);
    }
  }

  private Chunk requestChunk(ChunkId id) {
    Chunk known = chunks.get(id);
    Chunk chunk = known == null ? new Chunk() : known;
    chunks.putLast(id, chunk);
    if (known == null) {
      long position = id.index() * CHUNK_BYTES;
      int sizeBytes = (int) Math.min(CHUNK_BYTES, id.file().sizeBytes() - position);
      reader.readRange(id.file(), position, sizeBytes, bytes -> finishChunk(id, chunk, bytes));
      if (chunks.size() > MAX_CHUNK_COUNT) {
        chunks.pollFirstEntry();
      }
    }
    return chunk;
  }

  private void finishChunk(ChunkId id, Chunk chunk, byte[] bytes) {
    chunk.bytes = bytes;
    if (bytes.length == 0) {
      chunks.remove(id, chunk);
    } else {
      onProgress.run();
    }
    chunk.waiters.forEach(waiter -> waiter.accept(bytes));
    chunk.waiters.clear();
  }
}
