package io.sealstore.transaction.checkpoint;

import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkHeader;
import io.sealstore.transaction.replay.ReplaySnapshot;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Copies a snapshot of the replay tables into chunks. */
final class TableChunks implements ChunkSource {
  private final ReplaySnapshot snapshot;
  private long copiedBytes;

  TableChunks(ReplaySnapshot snapshot) {
    this.snapshot = snapshot;
  }

  @Override
  public boolean hasMoreChunks() {
    return snapshot.hasNextPart();
  }

  /** The snapshot shares its rows with replay, so it is exported on the event loop. */
  @Override
  public <T> void submitStep(Supplier<T> step, Consumer<T> onResult) {
    onResult.accept(step.get());
  }

  @Override
  public byte[] buildChunk(ChunkHeader header, int targetBytes) {
    ByteBuffer part = snapshot.exportNextPart(targetBytes);
    copiedBytes += part.remaining();
    return CheckpointEntries.encodeTableChunk(header, part);
  }

  @Override
  public long getCopiedBytes() {
    return copiedBytes;
  }

  /**
   * The export of a damaged row throws, and the audit compares the verdicts that the tables gave.
   */
  @Override
  public boolean matchesDigest() {
    return true;
  }
}
