package io.sealstore.client;

import static io.sealstore.client.BlockingCalls.awaitCall;

import io.sealstore.ChangeFilter;
import io.sealstore.Position;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogIds;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * A blocking cursor over the committed transactions, for one thread at a time. It requests pages
 * ahead and holds nothing in the cluster, so it needs no closing.
 */
public final class ChangeFeed {
  static final Position NO_BOUND = new Position(Long.MAX_VALUE);

  /** Keeps a storage node, the gateway, the client's thread and the caller busy at once. */
  private static final int MAX_PENDING_READS = 6;

  private record PendingRead(Position through, CompletableFuture<ChangePage> page) {}

  private final AsyncSealstoreClient client;
  private final TransactionOptions options;
  private final ChangeFilter filter;

  /**
   * Adjacent ranges, of which the first starts at {@code position}. They end before the last known
   * entry, so a page that reports no lag was requested by the call that returns it.
   */
  private final Deque<PendingRead> pendingReads = new ArrayDeque<>();

  private Position position;

  /** The log of {@link #position}. At first that is the client's, which may be outdated. */
  private long logId;

  /** An estimate of the number of log entries that fit in a page. */
  private long rangeOffsetCount = 1;

  ChangeFeed(
      AsyncSealstoreClient client,
      TransactionOptions options,
      Position after,
      ChangeFilter filter) {
    // Position 0 starts any log, and no other log accepts a position of a restored one.
    this(
        client,
        options,
        after,
        after.value() != 0 && after.value() < Layout.MIN_RESTORED_POSITION
            ? client.getLogId()
            : LogIds.NONE,
        filter);
  }

  ChangeFeed(
      AsyncSealstoreClient client,
      TransactionOptions options,
      Position after,
      long logId,
      ChangeFilter filter) {
    this.client = client;
    this.options = options;
    this.position = after;
    this.logId = logId;
    this.filter = filter;
  }

  /** Returns the position through which {@link #readPage} has returned every change. */
  public Position getPosition() {
    return position;
  }

  /**
   * Returns the next page as soon as the log has grown, or an empty one after about a second. After
   * an exception, the next call continues at the same position.
   *
   * @throws NotAppliedException if the read fails, with {@link
   *     NotAppliedException.Reason#POSITION_TRIMMED} if the log no longer holds the next changes
   */
  public ChangePage readPage() {
    if (!pendingReads.isEmpty() && pendingReads.element().page().isCompletedExceptionally()) {
      pendingReads.clear(); // The cause of that failure may have ended since.
    }
    PendingRead read =
        pendingReads.isEmpty() ? startRead(position, NO_BOUND) : pendingReads.remove();
    ChangePage page;
    try {
      page = awaitCall(read::page);
      if (LogIds.areConflicting(logId, page.logId())) {
        throw new NotAppliedException(
            NotAppliedException.Reason.POSITION_TRIMMED,
            null,
            "position=" + position + " belongs to a former log: the cluster was created anew");
      }
    } catch (RuntimeException e) {
      pendingReads.clear();
      throw e;
    }
    updateRangeOffsetCount(read, page);
    position = page.resumePosition();
    logId = page.logId();
    if (position.compareTo(read.through()) > 0) {
      pendingReads.clear(); // They start in the gap of a failover, which this page has crossed.
    } else if (!pendingReads.isEmpty() && position.compareTo(read.through()) < 0) {
      pendingReads.addFirst(startRead(position, read.through()));
    }
    startReadsAhead(page.latestPosition());
    return page;
  }

  /** The remainder of a range that exceeds a page costs a round trip that overlaps with nothing. */
  private void updateRangeOffsetCount(PendingRead read, ChangePage page) {
    long lastOffset = page.resumePosition().getOffset();
    if (lastOffset == read.through().getOffset()) {
      rangeOffsetCount += 1 + rangeOffsetCount / 32;
    } else if (lastOffset < page.latestPosition().getOffset()) {
      long pageOffsetCount = lastOffset - position.getOffset();
      rangeOffsetCount = Math.max(pageOffsetCount * 3 / 4, (rangeOffsetCount + 1) / 2);
    }
  }

  private void startReadsAhead(Position latestPosition) {
    Position after = pendingReads.isEmpty() ? position : pendingReads.getLast().through();
    while (pendingReads.size() < MAX_PENDING_READS
        && after.getOffset() + rangeOffsetCount < latestPosition.getOffset()) {
      var through = new Position(Position.getSnapshotAt(after.getOffset() + rangeOffsetCount));
      pendingReads.add(startRead(after, through));
      after = through;
    }
  }

  private PendingRead startRead(Position after, Position through) {
    return new PendingRead(through, client.readChanges(options, after, through, filter));
  }
}
