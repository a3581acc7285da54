package io.sealstore.client;

import static io.sealstore.client.BlockingCalls.awaitCall;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.FeedDefinition;
import io.sealstore.Position;
import io.sealstore.StoredFeed;
import io.sealstore.protocol.log.LogIds;

/**
 * A {@link ChangeFeed} whose position the cluster stores, for one thread at a time. The log keeps
 * the changes that are not acknowledged, within the feed's retention. It needs no closing.
 */
public final class NamedFeed {
  /** An acknowledgement is a commit, which ends the next empty page. */
  private static final long IDLE_INTERVAL_NANOS = SECONDS.toNanos(5);

  private final AsyncSealstoreClient client;
  private final TransactionOptions options;
  private final FeedDefinition definition;
  private final ChangeFeed changes;
  private boolean hasUnacknowledgedChanges;
  private long acknowledgementNanos = System.nanoTime();

  NamedFeed(AsyncSealstoreClient client, TransactionOptions options, StoredFeed stored) {
    this.client = client.createClientForLog(client.getLogId());
    this.options = options;
    this.definition = stored.definition();
    this.changes =
        new ChangeFeed(this.client, options, stored.position(), LogIds.NONE, definition.filter());
  }

  /** Returns the feed's name, filter and retention. */
  public FeedDefinition getDefinition() {
    return definition;
  }

  /** Returns the position through which {@link #readPage} has returned every change. */
  public Position getPosition() {
    return changes.getPosition();
  }

  /** See {@link ChangeFeed#readPage}. */
  public ChangePage readPage() {
    ChangePage page = changes.readPage();
    hasUnacknowledgedChanges |= !page.transactions().isEmpty();
    return page;
  }

  /**
   * Acknowledges all pages that {@link #readPage} has returned. Call it after an empty page too,
   * whose position it stores only every five seconds.
   */
  public void acknowledge() {
    if (hasUnacknowledgedChanges
        || System.nanoTime() - acknowledgementNanos >= IDLE_INTERVAL_NANOS) {
      acknowledge(getPosition());
      hasUnacknowledgedChanges = false;
      acknowledgementNanos = System.nanoTime();
    }
  }

  /**
   * Raises the stored position to {@code position}, unless it is higher, and returns it. That does
   * not affect which page this object reads next.
   *
   * @throws OutcomeUnknownException if it may have been stored, or still may. Repeat it.
   */
  public Position acknowledge(Position position) {
    return awaitCall(() -> client.acknowledgeFeed(options, definition, position)).position();
  }
}
