package io.sealstore.http.api;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.ScanPage;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.SnapshotClient;
import io.sealstore.client.SnapshotClient.Snapshot;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import io.sealstore.http.api.Bodies.Options;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.SortKeyRange;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * Counts the records of a deletion at a snapshot that precedes its first copy. So a repeat returns
 * the same count whether or not that copy has taken effect, and stores nothing, because deletions
 * must work while the memory or the disks are full.
 */
final class RepeatedDeletion {
  /** The scanned values are discarded page by page. */
  private static final int PAGE_BYTES = 1 << 20;

  /** The counted records of {@code query} that precede {@code nextQuery}. */
  record Page(ScanQuery query, List<Key> keys, Optional<ScanQuery> nextQuery) {
    ScanQuery getCoveredRange() {
      return nextQuery
          .map(rest ->
              query.isReverse()
                  ? query.withRange(rest.getTo(), query.getTo())
                  : query.withRange(query.getFrom(), rest.getFrom()))
          .orElse(query);
    }

    /** Returns this page without {@code rest}, which is the end of its covered range. */
    Page excludeRange(ScanQuery rest) {
      ScanQuery next =
          query.isReverse()
              ? query.withRange(query.getFrom(), rest.getTo())
              : query.withRange(rest.getFrom(), query.getTo());
      var excludedRange = new SortKeyRange(next.getFrom(), next.getTo());
      return new Page(
          query,
          keys.stream()
              .filter(
                  key -> !excludedRange.contains(key.getSortKeyBytes(), 0, key.getSortKeySize()))
              .toList(),
          Optional.of(next));
    }
  }

  private final SnapshotClient client;
  private final TransactionOptions options;
  private final Snapshot snapshot;
  private final long maxVersion;

  private RepeatedDeletion(
      AsyncSealstoreClient client, Options options, Position position, Position through) {
    this.client = SnapshotClient.of(client);
    this.options = Options.toReadOptions(options).withMaxReadBytes(PAGE_BYTES);
    this.snapshot = Snapshot.ofHistory(LogIds.NONE, position);
    this.maxVersion = Math.min(position.value(), through.value());
  }

  /** Returns null without {@code options.atPosition}. */
  static @Nullable RepeatedDeletion parseOptions(
      AsyncSealstoreClient client, @Nullable Options options, Position through) {
    if (options == null || options.atPosition() == null) {
      return null;
    }
    Position position = ScanRequests.parsePosition("options.atPosition", options.atPosition());
    return new RepeatedDeletion(client, options, position, through);
  }

  /** Returns the highest version that is counted, and so may be deleted. */
  Position getBound() {
    return new Position(maxVersion);
  }

  CompletionStage<Page> readPage(ScanQuery query) {
    return client
        .runReadOnly(options, snapshot, tx -> tx.scan(query))
        .thenApply(result -> {
          ScanPage page = result.value();
          return new Page(
              query,
              page.records().stream().filter(this::isCounted).map(VersionedRecord::key).toList(),
              page.nextQuery());
        });
  }

  CompletionStage<Long> countIdempotencyKey(String name) {
    Key key = IdempotencyRecord.createKey(IdempotencyKey.of(name).name());
    return client
        .runReadOnly(options, snapshot, tx -> tx.getRecords(List.of(key)))
        .thenApply(result -> result.value().getFirst().filter(this::isCounted).stream().count());
  }

  CompletionStage<Long> countIdempotencyKeys(String prefix) {
    CompletionStage<Long> total = CompletableFuture.completedStage(0L);
    for (Key partition : IdempotencyRecord.listPartitions()) {
      ScanQuery query = ScanQuery.ofPartition(partition).withPrefix(prefix);
      total = total.thenCompose(count -> addRecordCount(count, query));
    }
    return total;
  }

  private CompletionStage<Long> addRecordCount(long count, ScanQuery query) {
    return readPage(query)
        .thenCompose(page -> {
          long total = count + page.keys().size();
          return page.nextQuery()
              .map(rest -> addRecordCount(total, rest))
              .orElseGet(() -> CompletableFuture.completedStage(total));
        });
  }

  private boolean isCounted(VersionedRecord record) {
    return record.version() <= maxVersion
        && !IdempotencyRecord.isFence(record.key(), record.value());
  }
}
