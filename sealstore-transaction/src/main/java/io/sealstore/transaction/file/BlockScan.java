package io.sealstore.transaction.file;

import java.util.List;

/**
 * Reads files in steps. Before each, the caller gives frames to the cursors that need them. One
 * thread at a time uses it.
 */
public interface BlockScan {
  List<BlockCursor> listCursors();

  /** Processes about {@code maxBytes} or less, and returns the records that it found. */
  RecordBuffer runStep(int maxBytes);

  boolean isFinished();
}
