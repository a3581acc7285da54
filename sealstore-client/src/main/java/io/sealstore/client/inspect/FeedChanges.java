package io.sealstore.client.inspect;

import io.sealstore.FeedDefinition;
import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.StoredFeed;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import io.sealstore.protocol.transaction.FeedKeys;
import io.sealstore.protocol.transaction.Priority;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The transactions that create and delete named feeds (rule 18). They need {@code admin} access.
 *
 * @hidden
 */
@SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard tag hidden.
public final class FeedChanges {
  private static final int MAX_FEED_COUNT = 256;

  /** A record cannot name its own position, so a new feed has this one, below every commit. */
  private static final long UNSTARTED_POSITION = 1;

  /** An overload may be the reason for the change. */
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withPriority(Priority.HIGH);

  private FeedChanges() {}

  /**
   * Creates a feed of all later commits. A repeat with the same definition returns the existing
   * feed. The cluster must have {@link FeedKeys#FIRST_VERSION}.
   */
  public static CompletableFuture<StoredFeed> createFeed(
      AsyncSealstoreClient client, FeedDefinition definition) {
    Key counterName = FeedKeys.createCounterName(definition);
    return client
        .runTransaction(
            OPTIONS,
            transaction ->
                transaction
                    .scan(ScanQuery.ofPartition(FeedKeys.PARTITION).withLimit(MAX_FEED_COUNT))
                    .thenApply(
                        page -> addFeed(transaction, page.records(), definition, counterName)))
        .thenCompose(
            result -> startFeed(client, definition, result.value().orElse(result.position())));
  }

  /**
   * Moves an unstarted feed to {@code creation}, the version of its record. A started one keeps its
   * position, because a restore raises that version above changes that the feed has not delivered.
   */
  private static CompletableFuture<StoredFeed> startFeed(
      AsyncSealstoreClient client, FeedDefinition definition, Position creation) {
    return client
        .fetchFeed(OPTIONS, definition.name())
        .thenCompose(feed ->
            feed.position().value() == UNSTARTED_POSITION
                ? client.acknowledgeFeed(OPTIONS, definition, creation)
                : CompletableFuture.completedFuture(feed));
  }

  /** Fails with {@link IllegalArgumentException} if there is no such feed. */
  public static CompletableFuture<?> deleteFeed(AsyncSealstoreClient client, String name) {
    Key recordKey = FeedKeys.createRecordKey(name);
    return client.runTransaction(
        OPTIONS,
        transaction ->
            transaction
                .get(recordKey)
                .thenCompose(value -> {
                  Key counterName =
                      FeedKeys.PARTITION.withSortKey(
                          value.orElseThrow(() ->
                              new IllegalArgumentException("feed=" + name + " does not exist")));
                  transaction.delete(recordKey);
                  return transaction
                      .getCounter(counterName)
                      .thenAccept(
                          position -> transaction.addToCounter(counterName, -position, 0, 0));
                }));
  }

  /** If the feed exists, returns the position of its creation instead. */
  private static Optional<Position> addFeed(
      AsyncTransaction transaction,
      List<VersionedRecord> records,
      FeedDefinition definition,
      Key counterName) {
    Key recordKey = FeedKeys.createRecordKey(definition.name());
    for (VersionedRecord record : records) {
      if (record.key().equals(recordKey)) {
        FeedDefinition existing = FeedKeys.decodeDefinition(record.value());
        if (!definition.equals(existing)) {
          throw new IllegalArgumentException(
              "feed=%s exists with another definition=%s".formatted(definition.name(), existing));
        }
        return Optional.of(new Position(record.version()));
      }
    }
    Limits.checkLimit("feedCount", records.size() + 1L, MAX_FEED_COUNT);
    transaction.put(recordKey, counterName.getSortKeyBytes());
    transaction.addToCounter(
        counterName, UNSTARTED_POSITION, UNSTARTED_POSITION, UNSTARTED_POSITION);
    return Optional.empty();
  }
}
