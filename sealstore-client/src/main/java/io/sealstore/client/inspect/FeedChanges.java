package io.sealstore.client.inspect;

import static io.sealstore.protocol.transaction.FeedKeys.UNSTARTED_POSITION;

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
import java.util.concurrent.atomic.AtomicLong;

/**
 * The transactions that create and delete named feeds (rule 18). They need {@code admin} access.
 *
 * @hidden
 */
@SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard tag hidden.
public final class FeedChanges {
  private static final int MAX_FEED_COUNT = 256;

  /** An overload may be the reason for the change. */
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withPriority(Priority.HIGH);

  /** A feed has been created, but the request for its position has failed. */
  public static final class UnconfirmedCreationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnconfirmedCreationException(String name, Throwable cause) {
      super(
          "feed=%s has been created, but its position is unconfirmed; repeat the command, or delete the feed (%s)"
              .formatted(name, cause.getMessage()),
          cause);
    }
  }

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
        .thenCompose(result ->
            result.value().isPresent()
                ? startFeed(client, definition, result.value().get())
                : startFeed(client, definition, result.position())
                    .exceptionallyCompose(failure ->
                        CompletableFuture.failedFuture(
                            new UnconfirmedCreationException(definition.name(), failure))));
  }

  /**
   * The lookup moves an unstarted feed to {@code creation}, the version of its record, except at a
   * gateway of version 5. A started feed keeps its position, because a restore raises that version
   * above changes that the feed has not delivered.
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

  /**
   * Deletes the feed that the first attempt finds. Fails with {@link IllegalArgumentException} if
   * there is none, or if another feed has replaced it before a later attempt.
   */
  public static CompletableFuture<?> deleteFeed(AsyncSealstoreClient client, String name) {
    ScanQuery query = ScanQuery.ofPartition(FeedKeys.PARTITION).withLimit(MAX_FEED_COUNT);
    Key recordKey = FeedKeys.createRecordKey(name);
    var firstVersion = new AtomicLong();
    return client.runTransaction(
        OPTIONS,
        transaction ->
            transaction
                .scan(query)
                .thenCompose(page -> {
                  VersionedRecord record =
                      page.records().stream()
                          .filter(each -> each.key().equals(recordKey))
                          .findFirst()
                          .orElseThrow(() ->
                              new IllegalArgumentException("feed=" + name + " does not exist"));
                  firstVersion.compareAndSet(0, record.version());
                  if (record.version() != firstVersion.get()) {
                    throw new IllegalArgumentException(
                        "feed=" + name + " was deleted and created again meanwhile, and is kept");
                  }
                  Key counterName = FeedKeys.PARTITION.withSortKey(record.value());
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
