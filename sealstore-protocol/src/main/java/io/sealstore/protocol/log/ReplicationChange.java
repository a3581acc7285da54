package io.sealstore.protocol.log;

import io.sealstore.Limits;
import io.sealstore.protocol.log.SharedHistory.LostRange;
import java.util.concurrent.TimeUnit;

/**
 * Asks for {@code next} in the successor of {@code epoch}, and in no later layout. So a change
 * never applies to a state that its sender has not seen (rule 19).
 *
 * @param next without a term key, it keeps the cluster's
 * @param minStartOffset the end of a gap before the next epoch, or 0
 */
public record ReplicationChange(long epoch, Replication next, long minStartOffset) {
  /** A layout server proposes a change only this long after its sender has last repeated it. */
  public static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Replay stores a position in 60 bits. */
  private static final long MAX_OFFSET = 1L << 48;

  public ReplicationChange {
    Limits.checkLimit("minStartOffset", minStartOffset, MAX_OFFSET);
    Limits.checkLimit("skipOffset", next.skipOffset(), MAX_OFFSET);
  }

  /** Returns the change of {@code layout} that leaves its offsets as they are. */
  public static ReplicationChange of(Layout layout, Replication next) {
    return new ReplicationChange(layout.epoch(), next, 0);
  }

  /** Returns {@code proposal}, with this change if that applies to it. */
  public Layout amendLayout(Layout proposal) {
    Replication current = proposal.getReplication();
    long endOffset = proposal.startOffset();
    boolean isSkip = next.skipOffset() > current.skipOffset();
    if (proposal.epoch() != epoch + 1 || (isSkip && next.skipOffset() <= endOffset)) {

      return proposal;
    }
    SharedHistory history = next.history();
    if (history.termKey() == LogHistory.NO_KEY) {
      history = history.withTermKey(current.history().termKey());
    }
    if (current.isPaired() && history.id() != current.history().id()) {
      history =
          history.withLostRange(new LostRange(current.history().id(), endOffset, minStartOffset));
    }
    Replication amended =
        next.withHistory(history)
            .withTermStartOffset(
                next.term() == current.term() || !current.isPaired()
                    ? current.termStartOffset()
                    : endOffset);
    Layout layout = proposal.withHistory(proposal.history().withReplication(amended));
    return isSkip
        ? layout.withEmptyLogAt(next.skipOffset())
        : layout.withMinStartOffset(minStartOffset);
  }
}
