package io.sealstore.transaction.checkpoint;

import io.sealstore.log.client.Append;
import io.sealstore.log.client.LogAppender;
import java.util.ArrayList;
import java.util.List;

/** Appends an entry, again after each loss, until this reader replays it from the released log. */
public final class ConfirmingAppender {
  private static final byte[] NO_FILTER_INPUT = {};

  /** Receives the position of one released copy of an entry. Other copies may exist. */
  public interface Listener {
    void handleReleased(long epoch, long offset);
  }

  private final class PendingAppend implements Append {
    private final byte[] entry;
    private final Listener listener;
    private long epoch;
    private long offset;

    PendingAppend(byte[] entry, Listener listener) {
      this.entry = entry;
      this.listener = listener;
    }

    @Override
    public byte[] getFilterInput() {
      return NO_FILTER_INPUT;
    }

    @Override
    public int getEntryBytes() {
      return entry.length;
    }

    @Override
    public int getRecordCount() {
      return EXCLUSIVE;
    }

    @Override
    public byte[] createEntry() {
      return entry;
    }

    @Override
    public void handlePosition(long newEpoch, long newOffset, byte[] filterOutput) {
      epoch = newEpoch;
      offset = newOffset;
    }

    @Override
    public boolean mayUseReserve() {
      return true;
    }

    @Override
    public void handleLoss() {
      appender.startAppend(this);
    }
  }

  private final LogAppender appender;
  private final List<PendingAppend> appends = new ArrayList<>();

  public ConfirmingAppender(LogAppender appender) {
    this.appender = appender;
  }

  public void startAppend(byte[] entry, Listener listener) {
    var append = new PendingAppend(entry, listener);
    appends.add(append);
    appender.startAppend(append);
  }

  int getPendingCount() {
    return appends.size();
  }

  /** Returns whether the entry is a pending one. A position has one candidate entry (rule 1). */
  public boolean handleEntry(long epoch, long offset) {
    for (int index = 0; index < appends.size(); index++) {
      PendingAppend append = appends.get(index);
      if (append.epoch == epoch && append.offset == offset) {
        appends.remove(index);
        appender.completeAppend(append);
        append.listener.handleReleased(epoch, offset);
        return true;
      }
    }
    return false;
  }

  public void recordAppliedOffset(long offset) {
    appender.recordAppliedOffset(offset);
  }

  void cancelAppends() {
    appends.forEach(appender::completeAppend);
    appends.clear();
  }
}
