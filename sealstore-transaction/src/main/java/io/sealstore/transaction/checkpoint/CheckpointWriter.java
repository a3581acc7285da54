package io.sealstore.transaction.checkpoint;

import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkHeader;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkList;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ManifestHeader;
import io.sealstore.transaction.checkpoint.CheckpointPace.LogPoint;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.agrona.collections.LongArrayList;

/**
 * Writes one checkpoint, chunk by chunk: the replay tables exactly as of the start, or each record
 * of a slice as it is when the cursor reaches it. The manifest follows once every chunk is released
 * and the state has passed its audit (rule 11).
 */
final class CheckpointWriter {
  private enum Phase {
    COPYING,
    AUDITING,
    CONFIRMED,
    MANIFEST_APPENDED
  }

  private final ConfirmingAppender appender;
  private final ChunkHeader header;
  private final long startLogBytes;
  private final ChunkSource source;
  private final LongArrayList chunkEpochs = new LongArrayList();
  private final LongArrayList chunkOffsets = new LongArrayList();
  private final Queue<CompletableFuture<byte[]>> compressingChunks = new ArrayDeque<>();
  private Phase phase = Phase.COPYING;
  private long writtenBytes;

  /** {@code source} must be of the state that has applied the log through {@code start}. */
  CheckpointWriter(
      ConfirmingAppender appender, ChunkHeader header, LogPoint start, ChunkSource source) {
    this.appender = appender;
    this.header = header;
    this.startLogBytes = start.logBytes();
    this.source = source;
  }

  ChunkHeader getHeader() {
    return header;
  }

  long getCopiedBytes() {
    return source.getCopiedBytes();
  }

  double computeCompressionRatio() {
    return Math.min(1, (writtenBytes + 1.0) / (source.getCopiedBytes() + 1.0));
  }

  boolean hasMoreChunks() {
    return source.hasMoreChunks();
  }

  boolean isAuditing() {
    return phase == Phase.AUDITING;
  }

  /** Returns the number of chunks that are copied but not yet appended. */
  int getCompressingCount() {
    return compressingChunks.size();
  }

  /** Copies at most one chunk of about {@code targetBytes}, and starts its compression. */
  void copyChunk(int targetBytes, Executor compressor) {
    byte[] plainChunk = source.buildChunk(header, targetBytes);
    if (plainChunk != null) {
      compressingChunks.add(
          CompletableFuture.supplyAsync(
              () -> ChunkCompression.compressChunk(plainChunk), compressor));
    }
  }

  /** Appends the compressed chunks in the order of their copies, and returns their size. */
  long appendCompressedChunks() {
    long previousBytes = writtenBytes;
    while (!compressingChunks.isEmpty() && compressingChunks.element().isDone()) {
      appendChunk(compressingChunks.remove().join());
    }
    return writtenBytes - previousBytes;
  }

  private void appendChunk(byte[] chunk) {
    int index = chunkOffsets.size();
    writtenBytes += chunk.length;
    chunkEpochs.addLong(0);
    chunkOffsets.addLong(0);
    appender.startAppend(
        chunk,
        (epoch, offset) -> {
          chunkEpochs.setLong(index, epoch);
          chunkOffsets.setLong(index, offset);
        });
  }

  /** Appends an empty chunk, which shows the other readers that this writer is only slow. */
  void writeKeepAlive() {
    appender.startAppend(
        CheckpointEntries.encodeRecordChunk(header, ByteBuffer.allocate(0)), (_, _) -> {});
  }

  /** Returns whether the last chunk is appended, and the audit is next. */
  boolean isCopied() {
    return phase == Phase.COPYING && !source.hasMoreChunks() && compressingChunks.isEmpty();
  }

  boolean matchesDigest() {
    return source.matchesDigest();
  }

  void recordAuditStart() {
    phase = Phase.AUDITING;
  }

  void recordConfirmation() {
    phase = Phase.CONFIRMED;
  }

  void appendManifestIfReady() {
    if (phase != Phase.CONFIRMED || appender.getPendingCount() > 0) {
      return;
    }
    phase = Phase.MANIFEST_APPENDED;
    int tableChunkCount = header.hasOnlyTables() ? chunkOffsets.size() : 0;
    byte[] manifest =
        CheckpointEntries.encodeManifest(
            new ManifestHeader(header.buckets(), header.startOffset(), startLogBytes, writtenBytes),
            new ChunkList(tableChunkCount, chunkEpochs.toLongArray(), chunkOffsets.toLongArray()));
    // The catalog learns of the manifest from the log, like that of every other reader.
    appender.startAppend(manifest, (_, _) -> {});
  }
}
