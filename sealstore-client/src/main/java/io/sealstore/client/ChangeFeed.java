package io.sealstore.client;

import static io.sealstore.client.BlockingCalls.awaitCall;

import io.sealstore.Position;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A blocking cursor over the committed transactions, for one thread at a time. It requests one page
 * ahead and holds nothing in the cluster, so it needs no closing.
 */
public final class ChangeFeed {
  private final AsyncSealstoreClient client;
  private final TransactionOptions options;
  private final Set<String> tables;
  private Position position;
  private @Nullable CompletableFuture<ChangePage> nextPage;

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
    CompletableFuture<ChangePage> prefetchedPage = nextPage;
    nextPage = null;
    ChangePage page = awaitCall(() -> prefetchedPage != null ? prefetchedPage : requestPage());
    position = page.resumePosition();
    nextPage = requestPage();
    return page;
  }

  private CompletableFuture<ChangePage> requestPage() {
    return client.readChanges(options, position, tables);
  }
}
