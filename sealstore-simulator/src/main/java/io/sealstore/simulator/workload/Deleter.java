package io.sealstore.simulator.workload;

import static io.sealstore.simulator.runtime.Property.DELETION;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.PartialDeletionException;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.simulator.SimulatedClient;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.oracle.StateModel;
import io.sealstore.simulator.runtime.Property;
import io.sealstore.simulator.runtime.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Deletes ranges in pages, and idempotency keys by name and by prefix, and checks each deletion
 * against the log. Their commits have no value that names them, so only one is open at a time.
 */
final class Deleter {
  private static final String IDEMPOTENCY_TABLE = IdempotencyRecord.createKey("key").getTable();

  /** A deletion by prefix scans every partition of the idempotency keys. */
  private static final double PREFIX_RATE = 0.1;

  /** One call. */
  private static final class Deletion {
    final String description;
    final Predicate<Key> selector;
    final long limit;

    /** The highest position that any result had before the call. */
    final long startPosition;

    long committedCount;
    int commitCount;

    Deletion(String description, Predicate<Key> selector, long limit, long startPosition) {
      this.description = description;
      this.selector = selector;
      this.limit = limit;
      this.startPosition = startPosition;
    }

    @Override
    public String toString() {
      return "the deletion of " + description;
    }
  }

  /** Finds the outcome of a transaction. */
  interface OutcomeResolver {
    /** The result completes when the transaction can no longer commit. */
    CompletableFuture<?> resolveOutcome(String transactionId);
  }

  private final Simulation simulation;
  private final StateModel model;
  private final HistoryOracle history;
  private final KeySpace keys;
  private final OutcomeResolver resolver;
  private @Nullable Deletion openDeletion;

  Deleter(
      SimulatedCluster cluster, HistoryOracle history, KeySpace keys, OutcomeResolver resolver) {
    this.simulation = cluster.getSimulation();
    this.model = cluster.getVerdictOracle().getModel();
    this.history = history;
    this.keys = keys;
    this.resolver = resolver;
    cluster.getVerdictOracle().addCommitListener(this::checkCommit);
  }

  boolean isIdle() {
    return openDeletion == null;
  }

  /** Deletes a random range, or {@code idempotencyKey}, or the keys that share a prefix with it. */
  void startDeletion(SimulatedClient client, TransactionOptions options, String idempotencyKey) {
    CompletableFuture<Long> result;
    if (simulation.drawBoolean(0.5)) {
      ScanQuery query = keys.drawQuery();
      beginDeletion(
          "a range of partition=" + query.getPartition(),
          Observation.createSelector(query),
          query.getLimit());
      result = client.getApi().deleteRange(options, query);
    } else if (simulation.drawBoolean(PREFIX_RATE)) {
      String prefix = idempotencyKey.substring(0, idempotencyKey.length() - 1);
      beginKeyDeletion("prefix=" + prefix, name -> name.startsWith(prefix));
      result = client.getApi().deleteIdempotencyKeys(options, prefix);
    } else {
      beginKeyDeletion("idempotencyKey=" + idempotencyKey, idempotencyKey::equals);
      result =
          client
              .getApi()
              .deleteIdempotencyKey(options, idempotencyKey)
              .thenApply(wasPresent -> wasPresent ? 1L : 0L);
    }
    Deletion deletion = requireNonNull(openDeletion);
    var _ =
        result.whenComplete((count, failure) -> {
          if (client.getProcess().isRunning()) {
            simulation.runCheck(() -> {
              if (failure == null) {
                checkSuccess(deletion, count);
              } else {
                checkFailure(deletion, failure);
              }
            });
          }
        });
  }

  private void beginKeyDeletion(String description, Predicate<String> nameSelector) {
    beginDeletion(
        description,
        key ->
            key.getTable().equals(IDEMPOTENCY_TABLE)
                && nameSelector.test(new String(key.getSortKeyBytes(), UTF_8)),
        Integer.MAX_VALUE);
  }

  private void beginDeletion(String description, Predicate<Key> selector, long limit) {
    openDeletion = new Deletion(description, selector, limit, history.getHighestPosition());
    simulation.writeTrace("begin " + openDeletion);
  }

  /** Every other transaction of the workload has a put. */
  private void checkCommit(TransactionRecord record, long position) {
    List<Mutation> mutations = record.mutations();
    if (mutations.isEmpty()
        || !mutations.stream().allMatch(mutation -> mutation.kind() == Mutation.Kind.DELETE)
        || !List.of(KeySpace.TABLE, IDEMPOTENCY_TABLE)
            .contains(mutations.getFirst().key().getTable())) {
      return;
    }
    Deletion deletion = openDeletion;
    if (deletion == null) {
      throw DELETION.createViolation(record + " commits after its deletion has ended");
    }
    for (Mutation mutation : mutations) {
      Key key = mutation.key();
      DELETION.check(
          deletion.selector.test(key)
              && model.hasStateSince(
                  deletion.startPosition, at -> model.getValue(key, at).isPresent()),
          "%s deletes key=%s, which it does not select or which was absent throughout",
          deletion,
          key);
      simulation.countPath(
          key.getTable().equals(IDEMPOTENCY_TABLE)
              ? "workload_deleted_idempotency_keys"
              : "workload_deleted_records",
          1);
    }
    deletion.committedCount += mutations.size();
    simulation.countPath("workload_later_deletion_pages", deletion.commitCount++ > 0 ? 1 : 0);
    DELETION.check(
        deletion.committedCount <= deletion.limit, "%s exceeds limit=%s", deletion, deletion.limit);
  }

  private void checkSuccess(Deletion deletion, long deletedCount) {
    DELETION.check(
        deletedCount == deletion.committedCount,
        "%s returned deletedCount=%s, but the log has committedCount=%s",
        deletion,
        deletedCount,
        deletion.committedCount);
    List<Key> remainingKeys =
        model.listKeys(deletion.selector, Long.MAX_VALUE).stream()
            .filter(key -> model.getValue(key, Long.MAX_VALUE).version() <= deletion.startPosition)
            .toList();
    DELETION.check(
        deletedCount == deletion.limit || remainingKeys.isEmpty(),
        "%s left keys=%s, which were written before it began",
        deletion,
        remainingKeys);
    openDeletion = null;
  }

  private void checkFailure(Deletion deletion, Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    boolean isPartial = cause instanceof PartialDeletionException;
    simulation.countPath("workload_partial_deletions", isPartial ? 1 : 0);
    switch (isPartial ? unwrapFailure(cause.getCause()) : cause) {
      case OutcomeUnknownException unknown -> {
        var _ =
            resolver.resolveOutcome(unknown.getTransactionId()).thenRun(() -> openDeletion = null);
      }
      case NotAppliedException notApplied when notApplied.getReason() != Reason.INVALID_REQUEST -> {
        DELETION.check(
            notApplied.getReason() != Reason.MEMORY_FULL, "%s was refused for memory", deletion);
        DELETION.check(
            isPartial == deletion.committedCount > 0,
            "%s failed with %s after committedCount=%s",
            deletion,
            cause.toString(),
            deletion.committedCount);
        openDeletion = null;
      }
      default -> throw Property.NO_EXCEPTION.createViolation(deletion.toString(), cause);
    }
  }

  private static Throwable unwrapFailure(@Nullable Throwable failure) {
    return requireNonNull(failure instanceof CompletionException ? failure.getCause() : failure);
  }
}
