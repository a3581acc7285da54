package io.sealstore.simulator.workload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.FailedPrecondition;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Precondition;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.TransactionResult.Kind;
import io.sealstore.client.VersionedRecord;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.simulator.oracle.StateModel;
import io.sealstore.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts each kind of operation through the asynchronous client API. */
final class OperationRunner {
  /** The ways in which an application calls the client. */
  enum OperationKind {
    READ_WRITE,
    /** Every attempt reads and writes the same keys: those of the client's last commit. */
    UPDATE,
    BLIND_WRITE,
    READ_ONLY,
    /** Reads, and then writes nothing or throws. */
    DECLINE,
    IDEMPOTENT,
    CONDITIONAL,
    SINGLE_ATTEMPT,
    TABLE_SCAN
  }

  /** The application's own exception. */
  static final class DeclinedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    DeclinedException() {
      super("declined", null, false, false);
    }
  }

  private static final double THINK_RATE = 0.05;

  private final Simulation simulation;
  private final StateModel model;
  private final HistoryOracle history;
  private final KeySpace keys;
  private final TransactionBodies bodies;

  OperationRunner(Simulation simulation, StateModel model, HistoryOracle history, KeySpace keys) {
    this.simulation = simulation;
    this.model = model;
    this.history = history;
    this.keys = keys;
    this.bodies = new TransactionBodies(simulation, keys);
  }

  /**
   * The result fails with a {@link NotAppliedException}, an {@link OutcomeUnknownException} or a
   * {@link DeclinedException}.
   */
  CompletableFuture<? extends TransactionResult<?>> startOperation(
      OperationKind kind,
      AsyncSealstoreClient client,
      TransactionOptions options,
      Operation operation) {
    return switch (kind) {
      case READ_WRITE, IDEMPOTENT ->
          client.runTransaction(options, transaction -> readAndWrite(transaction, operation));
      case UPDATE -> {
        List<Key> lastKeys = history.listLastWrittenKeys(operation.clientId);
        List<Key> updatedKeys = lastKeys.isEmpty() ? keys.drawKeys(2) : lastKeys;
        yield client.runTransaction(
            options, transaction -> updateKeys(transaction, operation, updatedKeys));
      }
      case BLIND_WRITE ->
          client.runTransaction(
              options,
              transaction -> {
                bodies.writeState(transaction, history.beginAttempt(operation));
                return CompletableFuture.completedFuture(true);
              });
      case READ_ONLY ->
          client.runReadOnly(
              options,
              view -> bodies.readState(view, history.beginAttempt(operation)).thenApply(_ -> true));
      case DECLINE ->
          client.runTransaction(options, transaction -> readAndDecline(transaction, operation));
      case CONDITIONAL -> commitConditionally(client, options, operation);
      case SINGLE_ATTEMPT -> {
        AsyncTransaction transaction = client.beginTransaction(options);
        yield readAndWrite(transaction, operation)
            .thenCompose(_ -> transaction.commit())
            .thenApply(position -> createResult(Kind.COMMITTED, position));
      }
      case TABLE_SCAN -> scanTable(client, options, operation);
    };
  }

  private CompletableFuture<Boolean> readAndWrite(
      AsyncTransaction transaction, Operation operation) {
    Attempt attempt = history.beginAttempt(operation);
    return bodies
        .readState(transaction, attempt)
        .thenCompose(_ -> bodies.deleteRange(transaction, attempt))
        .thenCompose(_ -> drawThinkTime())
        .thenApply(_ -> {
          bodies.writeState(transaction, attempt);
          return true;
        });
  }

  /** It can run on the writes of the last commit, and retry on the values of its conflict. */
  private CompletableFuture<Boolean> updateKeys(
      AsyncTransaction transaction, Operation operation, List<Key> updatedKeys) {
    Attempt attempt = history.beginAttempt(operation);
    return bodies
        .readForUpdate(transaction, attempt, updatedKeys)
        .thenCompose(_ -> drawThinkTime())
        .thenApply(_ -> {
          boolean isWriting = simulation.drawBoolean(0.7);
          if (isWriting) {
            bodies.writeUpdate(transaction, attempt, updatedKeys);
          }
          return isWriting;
        });
  }

  /** An attempt that stays open gets an old snapshot and a later origin position. */
  private CompletableFuture<Boolean> drawThinkTime() {
    if (!simulation.drawBoolean(THINK_RATE)) {
      return CompletableFuture.completedFuture(true);
    }
    var timer = new CompletableFuture<Boolean>();
    simulation.schedule(
        MILLISECONDS.toNanos(simulation.drawLogUniform(1, 1500)), () -> timer.complete(true));
    return timer;
  }

  private CompletableFuture<Boolean> readAndDecline(
      AsyncTransaction transaction, Operation operation) {
    return bodies
        .readState(transaction, history.beginAttempt(operation))
        .thenCompose(_ ->
            simulation.drawBoolean(0.5)
                ? CompletableFuture.completedFuture(false)
                : CompletableFuture.failedFuture(new DeclinedException()));
  }

  private CompletableFuture<TransactionResult<@Nullable Void>> commitConditionally(
      AsyncSealstoreClient client, TransactionOptions options, Operation operation) {
    Attempt attempt = history.beginAttempt(operation);
    List<Precondition> preconditions =
        Stream.generate(() -> drawPrecondition(operation))
            .limit(simulation.getRandom().nextInt(1, 4))
            .toList();
    for (Precondition precondition : preconditions) {
      attempt.observations.add(new Observation.OfCondition(precondition.getCondition()));
    }
    return client
        .commitConditionally(options, preconditions, writes -> bodies.writeState(writes, attempt))
        .exceptionallyCompose(failure -> {
          if (failure instanceof NotAppliedException notApplied
              && notApplied.getReason() == Reason.CONDITION_FAILED) {
            for (FailedPrecondition failed : notApplied.getFailedPreconditions()) {
              Condition condition = preconditions.get(failed.index()).getCondition();
              attempt.observations.set(
                  failed.index(), new Observation.OfFailedCondition(condition, failed));
            }
            return CompletableFuture.failedFuture(new DeclinedException());
          }
          return CompletableFuture.failedFuture(failure);
        });
  }

  private Precondition drawPrecondition(Operation operation) {
    // The newest state is often one that the gateway's reader has yet to apply.
    boolean isCurrent = simulation.drawBoolean(0.8);
    Key key = keys.drawKey();
    VersionedValue stored =
        model.getValue(key, isCurrent ? Long.MAX_VALUE : operation.minimumPosition / 2);
    byte[] prefix =
        Arrays.copyOf(stored.value(), simulation.getRandom().nextInt(stored.value().length + 2));
    return switch (simulation.getRandom().nextInt(8)) {
      case 0 -> Precondition.ofValue(key, simulation.drawBoolean(0.8) ? stored.value() : prefix);
      case 1 -> Precondition.ofPrefix(key, prefix);
      case 2 -> stored.isPresent() ? Precondition.ofPresence(key) : Precondition.ofAbsence(key);
      case 3 -> Precondition.ofEmptyRange(keys.drawQuery());
      case 4, 5 ->
          Precondition.ofUnchangedRange(
              keys.drawQuery(),
              new Position(isCurrent ? operation.minimumPosition : stored.version()));
      default -> Precondition.ofVersion(key, stored.version());
    };
  }

  private CompletableFuture<TransactionResult<Boolean>> scanTable(
      AsyncSealstoreClient client, TransactionOptions options, Operation operation) {
    List<VersionedRecord> records = new ArrayList<>();
    history
        .beginAttempt(operation)
        .observations
        .add(new Observation.OfTable(KeySpace.TABLE, records));
    return client
        .scanTable(
            options,
            KeySpace.TABLE,
            page -> CompletableFuture.completedFuture(records.addAll(page)))
        .thenApply(snapshot -> createResult(Kind.READ_ONLY, snapshot));
  }

  private static TransactionResult<Boolean> createResult(Kind kind, Position position) {
    return new TransactionResult<>(kind, true, position, List.of(), null);
  }
}
