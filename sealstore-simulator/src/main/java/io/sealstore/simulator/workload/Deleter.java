package io.sealstore.simulator.workload;

import static io.sealstore.simulator.runtime.Property.DELETION;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.PartialDeletionException;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.internal.transaction.PrintableIds;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.simulator.SimulatedClient;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.oracle.StateModel;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Property;
import io.sealstore.simulator.runtime.SimulatedNetwork;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.simulator.runtime.Transmission;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Deletes ranges in pages, and idempotency keys by name and by prefix, and checks each deletion
 * against the log. Their commits have no value that names them, so only one is open at a time. Some
 * commits are delayed until their call has failed and been repeated.
 */
final class Deleter {
  static final String IDEMPOTENCY_TABLE = IdempotencyRecord.createKey("key").getTable();

  /** A deletion by prefix scans every partition of the idempotency keys. */
  private static final double PREFIX_RATE = 0.1;

  private static final double DELAY_RATE = 0.2;
  private static final Duration DELAYED_CALL_TIMEOUT = Duration.ofMillis(100);
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(1500);

  /** Lets a delayed commit reach the log before its lookup does. */
  private static final long LOOKUP_DELAY_NANOS = MILLISECONDS.toNanos(50);

  /** What a call deletes, and how to make it. */
  private record Call(
      String description,
      Predicate<Key> selector,
      long limit,
      Function<TransactionOptions, CompletableFuture<Long>> starter) {}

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
  private final SimulatedNetwork network;

  /** The commits with an unknown outcome whose call was repeated instead of resolved. */
  private final Set<TransactionId> abandonedIds = new HashSet<>();

  private int unresolvedCount;
  private @Nullable Deletion openDeletion;

  Deleter(
      SimulatedCluster cluster, HistoryOracle history, KeySpace keys, OutcomeResolver resolver) {
    this.simulation = cluster.getSimulation();
    this.model = cluster.getVerdictOracle().getModel();
    this.network = cluster.getNetwork();
    this.history = history;
    this.keys = keys;
    this.resolver = resolver;
    cluster.getVerdictOracle().addCommitListener(this::checkCommit);
  }

  boolean isIdle() {
    return openDeletion == null;
  }

  /** Returns whether no deletion can commit any more. */
  boolean isFinished() {
    return isIdle() && unresolvedCount == 0;
  }

  /** Deletes a random range, or {@code idempotencyKey}, or the keys that share a prefix with it. */
  void startDeletion(SimulatedClient client, TransactionOptions options, String idempotencyKey) {
    Call call = drawCall(client, idempotencyKey);
    if (!simulation.drawBoolean(DELAY_RATE)) {
      startCall(client, call, options, null, () -> repeatCall(client, call, options));
      return;
    }
    MessageRule heldCommits =
        network.holdMessages(sent ->
            sent.senderId().equals(client.getId())
                && sent.message() instanceof CommitRequest commit
                && isDeletion(commit.transaction()));
    startCall(
        client,
        call,
        options.withTimeout(DELAYED_CALL_TIMEOUT),
        heldCommits,
        () -> repeatCall(client, call, options));
  }

  private Call drawCall(SimulatedClient client, String idempotencyKey) {
    if (simulation.drawBoolean(0.5)) {
      ScanQuery query = keys.drawQuery();
      return new Call(
          "a range of partition=" + query.getPartition(),
          Observation.createSelector(query),
          query.getLimit(),
          options -> client.getApi().deleteRange(options, query));
    }
    if (simulation.drawBoolean(PREFIX_RATE)) {
      String prefix = idempotencyKey.substring(0, idempotencyKey.length() - 1);
      return new Call(
          "prefix=" + prefix,
          selectKeys(name -> name.startsWith(prefix)),
          Integer.MAX_VALUE,
          options -> client.getApi().deleteIdempotencyKeys(options, prefix));
    }
    return new Call(
        "idempotencyKey=" + idempotencyKey,
        selectKeys(idempotencyKey::equals),
        Integer.MAX_VALUE,
        options ->
            client
                .getApi()
                .deleteIdempotencyKey(options, idempotencyKey)
                .thenApply(wasPresent -> wasPresent ? 1L : 0L));
  }

  private static Predicate<Key> selectKeys(Predicate<String> nameSelector) {
    return key ->
        key.getTable().equals(IDEMPOTENCY_TABLE)
            && nameSelector.test(new String(key.getSortKeyBytes(), UTF_8));
  }

  private void repeatCall(SimulatedClient client, Call call, TransactionOptions options) {
    startCall(client, call, options, null, () -> {});
  }

  private void startCall(
      SimulatedClient client,
      Call call,
      TransactionOptions options,
      @Nullable MessageRule heldCommits,
      Runnable repeat) {
    var deletion =
        new Deletion(
            call.description(), call.selector(), call.limit(), history.getHighestPosition());
    openDeletion = deletion;
    simulation.writeTrace("begin " + deletion);
    var _ =
        call.starter()
            .apply(options)
            .whenComplete((count, failure) -> {
              List<Transmission> copies =
                  heldCommits == null ? List.of() : heldCommits.getHeldMessages();
              if (heldCommits != null) {
                heldCommits.dropMessages();
              }
              if (client.getProcess().isRunning()) {
                simulation.runCheck(() -> {
                  if (failure == null) {
                    checkSuccess(deletion, count);
                  } else {
                    checkFailure(
                        deletion,
                        failure,
                        repeat,
                        () -> copies.stream().limit(1).forEach(copy -> sendLateCopy(client, copy)));
                  }
                });
              }
            });
  }

  private void sendLateCopy(SimulatedClient client, Transmission copy) {
    client.sendLateCopy(copy);
    simulation.countPath("workload_delayed_deletion_pages", 1);
  }

  /** Every other transaction of the workload has a put. */
  private static boolean isDeletion(TransactionRecord record) {
    List<Mutation> mutations = record.mutations();
    return !mutations.isEmpty()
        && !HistoryOracle.isFence(record)
        && mutations.stream().allMatch(mutation -> mutation.kind() == Mutation.Kind.DELETE)
        && List.of(KeySpace.TABLE, IDEMPOTENCY_TABLE)
            .contains(mutations.getFirst().key().getTable());
  }

  private void checkCommit(TransactionRecord record, long position) {
    if (!isDeletion(record)) {
      return;
    }
    List<Mutation> mutations = record.mutations();
    if (abandonedIds.contains(record.id())) {
      for (Mutation mutation : mutations) {
        VersionedValue deleted = model.getValue(mutation.key(), position);
        DELETION.check(
            deleted.version() <= record.snapshot(),
            "%s, whose call has failed, deletes version=%s of key=%s, which it has never read",
            record,
            deleted.version(),
            mutation.key());
      }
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
    checkRemainingKeys(deletion);
    openDeletion = null;
  }

  private void checkRemainingKeys(Deletion deletion) {
    List<Key> remainingKeys =
        model.listKeys(deletion.selector, Long.MAX_VALUE).stream()
            .filter(key -> model.getValue(key, Long.MAX_VALUE).version() <= deletion.startPosition)
            .toList();
    DELETION.check(
        deletion.committedCount == deletion.limit || remainingKeys.isEmpty(),
        "%s left keys=%s, which were written before it began",
        deletion,
        remainingKeys);
  }

  private void checkFailure(
      Deletion deletion, Throwable failure, Runnable repeat, Runnable lateSend) {
    Throwable cause = unwrapFailure(failure);
    boolean isPartial = cause instanceof PartialDeletionException;
    simulation.countPath("workload_partial_deletions", isPartial ? 1 : 0);
    switch (isPartial ? unwrapFailure(cause.getCause()) : cause) {
      case OutcomeUnknownException unknown
          when isPartial
              || (deletion.limit == Integer.MAX_VALUE && simulation.drawBoolean(0.5)) -> {
        abandonCommit(unknown.getTransactionId(), lateSend);
        repeat.run();
      }
      case OutcomeUnknownException unknown -> {
        var _ =
            resolver
                .resolveOutcome(unknown.getTransactionId())
                .thenRun(() ->
                    simulation.runCheck(() -> {
                      // The caller takes the outcome of this transaction for that of its call.
                      if (deletion.committedCount > 0) {
                        checkRemainingKeys(deletion);
                      }
                      openDeletion = null;
                    }));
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

  private void abandonCommit(String transactionId, Runnable lateSend) {
    abandonedIds.add(PrintableIds.parseCancellation(transactionId).id());
    openDeletion = null;
    unresolvedCount++;
    long delayNanos = simulation.getRandom().nextLong(MAX_DELAY_NANOS);
    simulation.schedule(delayNanos, lateSend);
    simulation.schedule(
        delayNanos + LOOKUP_DELAY_NANOS,
        () -> {
          var _ = resolver.resolveOutcome(transactionId).thenRun(() -> unresolvedCount--);
        });
  }

  private static Throwable unwrapFailure(@Nullable Throwable failure) {
    return requireNonNull(failure instanceof CompletionException ? failure.getCause() : failure);
  }
}
