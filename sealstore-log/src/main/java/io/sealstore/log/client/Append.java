package io.sealstore.log.client;

import io.sealstore.Position;
import io.sealstore.protocol.message.LogMessage.Grant;

/** One entry for a {@link LogAppender}. Appends are compared by identity. */
public interface Append {
  /** The record count of an entry that must not be merged with any other. */
  int EXCLUSIVE = Position.MAX_RECORDS_PER_ENTRY;

  /** Returns the input of the sequencer's filter, or no bytes to bypass it. */
  byte[] getFilterInput();

  /** Returns the approximate size of the entry. */
  int getEntryBytes();

  int getRecordCount();

  /** Returns the entry without the records that {@link #handlePosition} has refused so far. */
  byte[] createEntry();

  /**
   * Returns the time to which the last result of {@link #createEntry} can advance log time, or 0 if
   * that is unknown.
   */
  default long getStampMillis() {
    return 0;
  }

  /**
   * Receives the sequencer's answer, unless the append is completed first. If {@code offset} is
   * {@link Grant#NO_OFFSET}, the filter has refused everything and the append has ended.
   */
  void handlePosition(long epoch, long offset, byte[] filterOutput);

  /** The entry was written, but is probably not in the log. It still may be. */
  void handleLoss();

  /**
   * Runs before each request for an offset. Returns true to end the append, which is not written.
   */
  default boolean tryWithdraw() {
    return false;
  }

  /** Returns whether a replica with a full disk must still accept the entry. */
  default boolean mayUseReserve() {
    return false;
  }
}
