package io.sealstore.transaction.checkpoint;

import io.sealstore.transaction.file.VerdictPage;
import java.util.List;

/** What the change feed needs of checkpoints: its verdicts with the replay tables, and the log. */
public interface VerdictArchive {
  /** The log from {@code offset} on must be kept for the feeds with {@code feedNames}. */
  record FeedHold(long offset, List<String> feedNames) {
    public static final FeedHold NONE = new FeedHold(Long.MAX_VALUE, List.of());
  }

  /**
   * Returns the history from {@code fromOffset} on, and what named feeds need before it, in at
   * least one page.
   */
  List<VerdictPage> exportPages(long fromOffset);

  void importPage(VerdictPage page);

  /**
   * Returns what named feeds need below {@code safeOffset}, the first offset after a checkpoint. It
   * must be called regularly during replay, because it also measures the log.
   */
  FeedHold updateHold(long safeOffset);
}
