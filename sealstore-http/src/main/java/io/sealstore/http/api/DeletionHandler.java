package io.sealstore.http.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.RangeDeletion;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.http.api.Bodies.DeleteIdempotencyKeysRequest;
import io.sealstore.http.api.Bodies.DeleteIdempotencyKeysResponse;
import io.sealstore.http.api.Bodies.DeleteRangeResponse;
import io.sealstore.http.api.Bodies.Options;
import io.sealstore.http.api.Bodies.ScanRequest;
import io.sealstore.http.api.RepeatedDeletion.Page;
import io.sealstore.http.server.HttpFailure;
import io.sealstore.protocol.transaction.Priority;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Deletes ranges and idempotency keys. */
final class DeletionHandler {
  private static final int DEFAULT_DELETE_LIMIT = 1000;

  /** The keys of one transaction that drains a range. The largest stay below its size limit. */
  private static final int PAGE_SIZE = 2048;

  private record DeletedPage(Position position, RangeDeletion deletion) {}

  private final Supplier<AsyncSealstoreClient> client;
  private final DeletionBudget deletions;

  DeletionHandler(Supplier<AsyncSealstoreClient> client, DeletionBudget deletions) {
    this.client = client;
    this.deletions = deletions;
  }

  CompletionStage<DeleteRangeResponse> deleteRange(ScanRequest request) {
    boolean hasKey = request.idempotencyKey() != null;
    if (request.limit() != null && !hasKey) {
      throw new IllegalArgumentException(
          "limit needs an idempotencyKey, or each copy of the request would delete further records;"
              + " to delete the whole range, omit limit and follow next");
    }
    ScanQuery query =
        ScanRequests.createQuery(
            request, Limits.MAX_TRANSACTION_KEYS, hasKey ? DEFAULT_DELETE_LIMIT : PAGE_SIZE);
    AsyncSealstoreClient current = selectClient(request.logId(), request.options());
    Position through = createBound(request.throughPosition());
    RepeatedDeletion repeat = RepeatedDeletion.parseOptions(current, request.options(), through);
    if (repeat != null && hasKey) {
      throw new IllegalArgumentException(
          "options.atPosition cannot be combined with idempotencyKey");
    }
    return CommitHandler.createResponse(
        repeat == null
            ? deletePage(current, request, query, through)
            : repeat
                .readPage(query)
                .thenCompose(page -> deleteCountedPage(current, request, page, repeat.getBound())),
        result ->
            new DeleteRangeResponse(
                result.position().value(),
                result.deletion().deletedCount(),
                ScanRequests.createNextRequest(request, result.deletion().nextQuery())));
  }

  /** Newer records count toward the limit, so the deletion can end before {@code page} does. */
  private CompletionStage<DeletedPage> deleteCountedPage(
      AsyncSealstoreClient current, ScanRequest request, Page page, Position through) {
    return deletePage(current, request, page.getCoveredRange(), through)
        .thenApply(result -> {
          Page deleted = result.deletion().nextQuery().map(page::excludeRange).orElse(page);
          return new DeletedPage(
              result.position(), new RangeDeletion(deleted.keys().size(), deleted.nextQuery()));
        });
  }

  private CompletionStage<DeletedPage> deletePage(
      AsyncSealstoreClient current, ScanRequest request, ScanQuery query, Position through) {
    TransactionOptions options = createDeletionOptions(request, query);
    Function<AsyncTransaction, CompletionStage<RangeDeletion>> function =
        tx ->
            tx.deleteRange(query, through)
                .thenApply(deletion -> {
                  if (options.idempotencyKey() != null) {
                    StoredDeletions.storeResult(tx, deletion);
                  }
                  return deletion;
                });
    return deletions
        .runDeletion(
            query.getLimit(),
            request.partitionKey().length,
            () ->
                checkBound(current, request)
                    .handle((_, failure) ->
                        failure == null
                            ? current.runTransaction(options, function)
                            : recoverFromLostBound(request, options, failure))
                    .thenCompose(Function.identity()))
        .exceptionallyCompose(failure -> recoverFromOtherLog(request, options, failure))
        .thenApply(result ->
            new DeletedPage(
                result.position(),
                result.isDuplicate()
                    ? StoredDeletions.decodeResult(result, query)
                    : result.value()));
  }

  CompletionStage<DeleteIdempotencyKeysResponse> deleteIdempotencyKeys(
      DeleteIdempotencyKeysRequest request) {
    String key = request.key();
    String prefix = request.prefix();
    if ((key == null) == (prefix == null)) {
      throw new IllegalArgumentException("exactly one of key and prefix is required");
    }
    TransactionOptions options = createOptions(request.options());
    AsyncSealstoreClient current = selectClient(request.logId(), request.options());
    Position requestedBound = createBound(request.throughPosition());
    RepeatedDeletion repeat =
        RepeatedDeletion.parseOptions(current, request.options(), requestedBound);
    Position through = repeat == null ? requestedBound : repeat.getBound();
    Supplier<CompletionStage<Long>> deletion =
        () ->
            key != null
                ? current
                    .deleteIdempotencyKey(options, key, through)
                    .thenApply(existed -> existed ? 1L : 0L)
                : deletions.runDeletion(
                    PAGE_SIZE,
                    /* partitionKeyBytes= */ 3,
                    () -> current.deleteIdempotencyKeys(options, requireNonNull(prefix), through));
    if (repeat == null) {
      return deletion.get().thenApply(DeleteIdempotencyKeysResponse::new);
    }
    CompletionStage<Long> keyCount =
        key != null
            ? repeat.countIdempotencyKey(key)
            : repeat.countIdempotencyKeys(requireNonNull(prefix));
    return keyCount.thenCompose(
        count -> deletion.get().thenApply(_ -> new DeleteIdempotencyKeysResponse(count)));
  }

  private static TransactionOptions createOptions(@Nullable Options requested) {
    return Options.rejectStaleReads(Options.toReadOptions(requested));
  }

  private static TransactionOptions createDeletionOptions(ScanRequest request, ScanQuery query) {
    TransactionOptions options = createOptions(request.options());
    return request.idempotencyKey() == null
        ? options
        : options.withIdempotencyKey(StoredDeletions.createKey(request.idempotencyKey(), query));
  }

  /** The positions of a cluster that was created anew lie below a former log's bound again. */
  private AsyncSealstoreClient selectClient(@Nullable Long logId, @Nullable Options options) {
    if (options != null && options.logId() != null) {
      throw new IllegalArgumentException("a deletion has the field logId instead of options.logId");
    }
    return logId == null ? client.get() : client.get().createClientForLog(logId);
  }

  /** The first copy may have committed in the former log, and a restore may still bring it. */
  private CompletionStage<TransactionResult<RangeDeletion>> recoverFromOtherLog(
      ScanRequest request, TransactionOptions options, Throwable failure) {
    return request.idempotencyKey() != null
            && CommitHandler.isOtherLog(request.logId(), client.get())
        ? lookUpFirstCopy(options, "logId=" + request.logId())
        : CompletableFuture.failedStage(failure);
  }

  /** Refuses a {@code throughPosition} that is lost, or that this log has not reached. */
  private static CompletionStage<?> checkBound(AsyncSealstoreClient current, ScanRequest request) {
    Position through = createBound(request.throughPosition());
    if (through.value() == Long.MAX_VALUE) {
      return CompletableFuture.completedStage(through);
    }
    TransactionOptions options = createOptions(request.options()).withMinimumPosition(through);
    // A copy of a keyed deletion is a lookup, which a rate quota admits only at high priority.
    return current.fetchLatestPosition(
        request.idempotencyKey() == null ? options : options.withPriority(Priority.HIGH));
  }

  /** The first copy may have committed among the lost commits. */
  private CompletionStage<TransactionResult<RangeDeletion>> recoverFromLostBound(
      ScanRequest request, TransactionOptions options, Throwable failure) {
    return request.idempotencyKey() != null
            && failure instanceof NotAppliedException refusal
            && refusal.getReason() == NotAppliedException.Reason.INVALID_REQUEST
        ? lookUpFirstCopy(options, "throughPosition=" + request.throughPosition())
        : CompletableFuture.failedStage(failure);
  }

  private CompletionStage<TransactionResult<RangeDeletion>> lookUpFirstCopy(
      TransactionOptions options, String foreignField) {
    var emptyDeletion = CompletableFuture.completedStage(new RangeDeletion(0, Optional.empty()));
    return client
        .get()
        .runTransaction(options, _ -> emptyDeletion)
        .thenApply(result -> {
          if (!result.isDuplicate()) {
            throw HttpFailure.ofForgottenOutcome(
                foreignField + " is not that of the cluster, which lacks this idempotencyKey");
          }
          return result;
        });
  }

  private static Position createBound(@Nullable Long throughPosition) {
    return new Position(requireNonNullElse(throughPosition, Long.MAX_VALUE));
  }
}
