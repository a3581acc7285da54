package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.log.TagRange;
import java.util.function.Consumer;

/** Where the entries of a checkpoint are read from: the log, or a backup. */
@FunctionalInterface
public interface EntrySource {
  /**
   * Passes the entry, with the fragments of {@code tags}, to {@code consumer}, now or later but in
   * the order of the calls. {@code consumer} may add reads.
   */
  void addRead(long epoch, long offset, TagRange tags, Consumer<byte[]> consumer);
}
