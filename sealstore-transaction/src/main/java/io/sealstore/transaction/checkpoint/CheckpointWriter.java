package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkHeader;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkList;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ManifestHeader;
import io.sealstore.transaction.replay.ReplaySnapshot;
import io.sealstore.transaction.replay.Replayer;
import java.nio.ByteBuffer;
import org.agrona.collections.LongArrayList;

/**
 * Writes one checkpoint, chunk by chunk: the replay tables exactly as of the start, each record as
 * it is when the cursor reaches it, and the manifest once every chunk is released and the state has
 * passed its audit (rule 11).
 */
final class CheckpointWriter {

  private final ConfirmingAppender appender;
  private final StateAuditor auditor;
  private final ReusableChunks reusableChunks;
  private final ChunkHeader header;
  private final Replayer replayer;
  private final long startLogBytes;
  private final long estimatedBytes;
  private final ReplaySnapshot tables;
  private final RecordChunks records;
  private final LongArrayList chunkEpochs = new LongArrayList();
  private final LongArrayList chunkOffsets = new LongArrayList();
  private int tableChunkCount;
  private long writtenBytes;
  private long reusedBytes;
  private boolean isAuditStarted;
  private boolean isConfirmed;
  private boolean isManifestAppended;

  /** {@code state} must have applied every batch through {@code startOffset}, and no later one. */
  CheckpointWriter(
      ConfirmingAppender appender,
      StateAuditor auditor,
      ReusableChunks reusableChunks,
      BucketRange buckets,
      long startOffset,
      CheckpointedState state,
      long estimatedBytes) {
    this.appender = appender;
    this.auditor = auditor;
    this.reusableChunks = reusableChunks;
    this.header = new ChunkHeader(buckets, startOffset);
    this.replayer = state.replayer();
    this.startLogBytes = replayer.getLogBytes();
    this.tables = replayer.takeSnapshot();
    this.records = new RecordChunks(state.store().openVerifyingCursor(BucketRange.ALL));
    this.estimatedBytes = estimatedBytes;
  }

  long getStartOffset() {
    return header.startOffset();
  }

  /** Returns the size of the batches that have been applied since the start. */
  long getLogGrowthBytes() {
    return replayer.getLogBytes() - startLogBytes;
  }

  long getEstimatedBytes() {
    return estimatedBytes;
  }

  /** Returns the estimated part of the checkpoint that is not written, from 0 to 1. */
  double getRemainingShare() {
    return Math.max(0, 1 - (double) writtenBytes / Math.max(1, estimatedBytes));
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  long getAppendedBytes() {
    return writtenBytes - reusedBytes;
  }

  int getReleasedChunkCount() {
    return chunkOffsets.size() - appender.getPendingCount();
  }

  int getPendingCount() {
    return appender.getPendingCount();
  }

  boolean hasMoreChunks() {
    return tables.hasNextPart() || records.hasMoreRecords();
  }

  /** Appends at most one chunk, of about {@code targetBytes}. */
  void writeChunk(int targetBytes) {
    if (tables.hasNextPart()) {
      tableChunkCount++;
      appendChunk(CheckpointEntries.encodeTableChunk(header, tables.exportNextPart(targetBytes)));
    } else {
      ByteBuffer fragments = records.copyNextRecords(targetBytes);
      if (fragments.hasRemaining()) {
        appendChunk(CheckpointEntries.encodeRecordChunk(header, fragments));
      }
    }
  }

  /**
   * Advances what follows the last chunk. The audit may reload the reader, which stops this writer.
   */
  void continueCompletion() {
    if (!isAuditStarted) {
      startAudit();
    } else if (isConfirmed && appender.getPendingCount() == 0 && !isManifestAppended) {
      isManifestAppended = true;
      appendManifest();
    }
  }

  /** Digests are cumulative, so those after the last copy cover the whole checkpoint. */
  private void startAudit() {
    isAuditStarted = true;
    if (records.matchesDigest()) {
      auditor.requestAudit(() -> isConfirmed = true);
    } else {
      auditor.reportCorruptRecords();
    }
  }

  private void appendChunk(byte[] chunk) {
    int index = chunkOffsets.size();
    writtenBytes += chunk.length;
    ReusableChunks.ChunkPosition position = reusableChunks.takeEqualChunk(chunk);
    if (position != null) {
      reusedBytes += chunk.length;
      chunkEpochs.addLong(position.epoch());
      chunkOffsets.addLong(position.offset());
      return;
    }
    chunkEpochs.addLong(0);
    chunkOffsets.addLong(0);
    appender.startAppend(
        chunk,
        (epoch, offset) -> {
          chunkEpochs.setLong(index, epoch);
          chunkOffsets.setLong(index, offset);
        });
  }

  private void appendManifest() {
    byte[] manifest =
        CheckpointEntries.encodeManifest(
            new ManifestHeader(header.buckets(), header.startOffset(), startLogBytes, writtenBytes),
            new ChunkList(tableChunkCount, chunkEpochs.toLongArray(), chunkOffsets.toLongArray()));
    // The catalog learns of the manifest from the log, like that of every other reader.
    appender.startAppend(manifest, (_, _) -> {});
  }
}
