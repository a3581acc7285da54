package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.runtime.Worker;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkHeader;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkList;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ManifestHeader;
import io.sealstore.transaction.checkpoint.CheckpointPace.LogPoint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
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
    MANIFEST_APPENDED,
    CANCELLED
  }

  private final ConfirmingAppender appender;
  private final Worker compressor;
  private final LongConsumer onChunkBytes;
  private final ChunkHeader header;
  private final long startLogBytes;
  private final ChunkSource source;
  private final LongArrayList chunkEpochs = new LongArrayList();
  private final LongArrayList chunkOffsets = new LongArrayList();
  private Phase phase = Phase.COPYING;
  private long writtenBytes;
  private int compressingCount;
  private boolean isStepRunning;

  // The source's values after the last step. During one, another thread changes them.
  private long copiedBytes;
  private boolean hasMoreChunks;

  /** {@code source} must be of the state that has applied the log through {@code start}. */
  CheckpointWriter(
      ConfirmingAppender appender,
      Worker compressor,
      LongConsumer onChunkBytes,
      ChunkHeader header,
      LogPoint start,
      ChunkSource source) {
    this.appender = appender;
    this.compressor = compressor;
    this.onChunkBytes = onChunkBytes;
    this.header = header;
    this.startLogBytes = start.logBytes();
    this.source = source;
    this.hasMoreChunks = source.hasMoreChunks();
  }

  ChunkHeader getHeader() {
    return header;
  }

  double computeCompressionRatio() {
    return Math.min(1, (writtenBytes + 1.0) / (copiedBytes + 1.0));
  }

  boolean hasMoreChunks() {
    return hasMoreChunks;
  }

  boolean isAuditing() {
    return phase == Phase.AUDITING;
  }

  /** Returns the chunks that are copied but not yet appended. */
  int getCompressingCount() {
    return compressingCount;
  }

  /**
   * Starts to copy and append chunks of about {@code chunkBytes} before compression, unless an
   * earlier step still runs. The step ends after {@code maxCallCount} calls of the source, or once
   * it has exceeded {@code maxBytes}. {@code onCopied} gets its size.
   */
  void startStep(int chunkBytes, int maxCallCount, long maxBytes, LongConsumer onCopied) {
    if (isStepRunning) {
      return;
    }
    isStepRunning = true;
    long startBytes = copiedBytes;
    source.submitStep(
        () -> buildChunks(chunkBytes, maxCallCount, startBytes + maxBytes),
        plainChunks -> {
          isStepRunning = false;
          if (phase != Phase.CANCELLED) {
            copiedBytes = source.getCopiedBytes();
            hasMoreChunks = source.hasMoreChunks();
            onCopied.accept(copiedBytes - startBytes);
            plainChunks.forEach(this::compressChunk);
          }
        });
  }

  private List<byte[]> buildChunks(int chunkBytes, int maxCallCount, long maxCopiedBytes) {
    List<byte[]> plainChunks = new ArrayList<>();
    for (int count = 0;
        count < maxCallCount && source.hasMoreChunks() && source.getCopiedBytes() <= maxCopiedBytes;
        count++) {
      byte[] plainChunk = source.buildChunk(header, chunkBytes);
      if (plainChunk != null) {
        plainChunks.add(plainChunk);
      }
    }
    return plainChunks;
  }

  private void compressChunk(byte[] plainChunk) {
    int index = chunkOffsets.size();
    chunkEpochs.addLong(0);
    chunkOffsets.addLong(0);
    compressingCount++;
    compressor.submitTask(() -> {
      byte[] chunk = ChunkCompression.compressChunk(plainChunk);
      compressor.postEvent(() -> appendChunk(index, chunk));
    });
  }

  void cancelAppends() {
    phase = Phase.CANCELLED;
    appender.cancelAppends();
  }

  /** Appends an empty chunk, which shows the other readers that this writer is only slow. */
  void writeKeepAlive() {
    appender.startAppend(
        CheckpointEntries.encodeRecordChunk(header, ByteBuffer.allocate(0)), (_, _) -> {});
  }

  /** Returns whether the last chunk is appended, and the audit is next. */
  boolean isCopied() {
    return phase == Phase.COPYING && !hasMoreChunks;
  }

  boolean matchesDigest() {
    return source.matchesDigest();
  }

  void recordAuditStart() {
    phase = Phase.AUDITING;
  }

  void recordConfirmation() {
    if (phase == Phase.AUDITING) {
      phase = Phase.CONFIRMED;
    }
  }

  void appendManifestIfReady() {
    if (phase != Phase.CONFIRMED || compressingCount > 0 || appender.getPendingCount() > 0) {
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

  private void appendChunk(int index, byte[] chunk) {
    compressingCount--;
    if (phase == Phase.CANCELLED) {
      return;
    }
    writtenBytes += chunk.length;
    onChunkBytes.accept(chunk.length);
    appender.startAppend(
        chunk,
        (epoch, offset) -> {
          chunkEpochs.setLong(index, epoch);
          chunkOffsets.setLong(index, offset);
        });
  }
}
