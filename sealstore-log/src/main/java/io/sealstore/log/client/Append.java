package io.sealstore.log.client;

import io.sealstore.protocol.message.LogMessage.Grant;

/** One entry for a {@link LogAppender}. Appends are compared by identity. */
public interface Append {
  /** Returns the input of the sequencer's filter, or no bytes to bypass it. */
  byte[] getFilterInput();

  /** Returns the approximate size of the entry. */
  int getEntryBytes();

  /**
   * Returns the entry for the position in {@code grant}. It is called at most once. If the offset
   * is {@link Grant#NO_OFFSET}, the append ends and the result is ignored.
   */
  byte[] createEntry(Grant grant);

  /** The entry was written, but is probably not in the log. It still may be. */
  void handleLoss();

  /** Returns whether a replica with a full disk must still accept the entry. */
  default boolean mayUseReserve() {
    return false;
  }
}
