package io.sealstore.transaction.checkpoint;

import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkHeader;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The contents of one checkpoint: the replay tables, or the records of a slice. */
sealed interface ChunkSource permits TableChunks, RecordChunks {
  boolean hasMoreChunks();

  /** Runs {@code step} on a thread that may use the other methods, and then {@code onResult}. */
  <T> void submitStep(Supplier<T> step, Consumer<T> onResult);

  /** Returns the next chunk, of about {@code targetBytes}, or null if it needs another call. */
  byte @Nullable [] buildChunk(ChunkHeader header, int targetBytes);

  /** Returns what has been copied so far, as {@link CheckpointedState} estimates it. */
  long getCopiedBytes();

  /** After the last chunk, returns whether the copy has the digest that its writes imply. */
  boolean matchesDigest();
}
