package io.sealstore.client;

import io.sealstore.Position;
import io.sealstore.protocol.log.LogIds;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * The next transactions of a change feed, in log order.
 *
 * @param transactions possibly none
 * @param resumePosition the page is complete through this position. It also advances past writes to
 *     other tables, so store it rather than the position of the last transaction.
 * @param latestPosition the log had reached at least this position, which shows the feed's lag
 * @param logId differs for a cluster that was created anew, in which earlier positions mean nothing
 * @param logTime the log time at {@code resumePosition}, if the page has reached the end of the
 *     log. A record whose expiry time is not later has expired, even if its delete is yet to come.
 */
public record ChangePage(
    List<CommittedTransaction> transactions,
    Position resumePosition,
    Position latestPosition,
    long logId,
    Optional<Instant> logTime) {
  /** Creates a page without a log time. */
  public ChangePage(
      List<CommittedTransaction> transactions,
      Position resumePosition,
      Position latestPosition,
      long logId) {
    this(transactions, resumePosition, latestPosition, logId, Optional.empty());
  }

  /** Creates a page of no particular log. */
  public ChangePage(
      List<CommittedTransaction> transactions, Position resumePosition, Position latestPosition) {
    this(transactions, resumePosition, latestPosition, LogIds.NONE);
  }
}
