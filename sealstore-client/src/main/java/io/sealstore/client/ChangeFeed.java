package io.sealstore.client;

import static io.sealstore.client.BlockingCalls.awaitCall;

import io.sealstore.Position;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A blocking cursor over the committed transactions, for one thread at a time. It holds nothing in
 * the cluster, so it needs no closing.
 *
 * <p>Where a page ends is known only from its reply. To keep storage, gateway and subscriber busy
 * at once, a feed that is behind requests further pages at estimated positions, and then drops
 * their overlap or fills the gap before them.
 */
public final class ChangeFeed {
  private static final int MAX_REQUESTED_PAGES = 4;

  private final AsyncSealstoreClient client;
  private final TransactionOptions options;
  private final Set<String> tables;
  private final NavigableMap<Position, CompletableFuture<ChangePage>> pagesByStart =
      new TreeMap<>();
  private Position position;

  ChangeFeed(
      AsyncSealstoreClient client, TransactionOptions options, Position after, Set<String> tables) {
    this.client = client;
    this.options = options;
    this.position = after;
    this.tables = Set.copyOf(tables);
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
    BlockingCalls.checkThread();
    while (true) {
      requestNextPage();
      Map.Entry<Position, CompletableFuture<ChangePage>> requested =
          Objects.requireNonNull(pagesByStart.floorEntry(position));
      pagesByStart.headMap(position, true).clear();
      Position start = requested.getKey();
      // An earlier start can be trimmed, or its page can end early, without affecting this feed.
      ChangePage page =
          start.equals(position)
              ? awaitCall(requested::getValue)
              : requested.getValue().exceptionally(error -> null).join();
      if (page != null
          && (start.equals(position) || page.resumePosition().compareTo(position) > 0)) {
        return acceptPage(start, page);
      }
    }
  }

  private ChangePage acceptPage(Position start, ChangePage page) {
    List<CommittedTransaction> transactions = page.transactions();
    int index = 0;
    while (index < transactions.size()
        && transactions.get(index).position().compareTo(position) <= 0) {
      index++;
    }
    position = page.resumePosition();
    requestNextPage();
    requestLaterPages(position.getOffset() - start.getOffset(), page.latestPosition());
    return new ChangePage(
        transactions.subList(index, transactions.size()), position, page.latestPosition());
  }

  private void requestNextPage() {
    if (pagesByStart.floorKey(position) == null) {
      pagesByStart.put(position, client.readChanges(options, position, tables));
    }
  }

  /** Prefers a small overlap to a gap, which costs a whole page. */
  private void requestLaterPages(long pageOffsetCount, Position latestPosition) {
    long stride = Math.max(1, pageOffsetCount * 7 / 8);
    while (pagesByStart.size() < MAX_REQUESTED_PAGES) {
      long offset = pagesByStart.lastKey().getOffset() + stride;
      if (offset + 2 * MAX_REQUESTED_PAGES * stride > latestPosition.getOffset()) {
        return;
      }
      var start = new Position(Position.getSnapshotAt(offset));
      pagesByStart.put(start, client.readChanges(options, start, tables));
    }
  }
}
