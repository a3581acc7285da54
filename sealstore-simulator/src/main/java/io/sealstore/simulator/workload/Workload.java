package io.sealstore.simulator.workload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.Position;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.ReadMode;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.internal.transaction.PrintableIds;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.simulator.SimulatedClient;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.runtime.Property;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.simulator.workload.OperationRunner.DeclinedException;
import io.sealstore.simulator.workload.OperationRunner.OperationKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Random operations of several clients, each of whose results is checked against the log. */
public final class Workload {
  /** Per client, so that one that is cut off does not stop the others. */
  private static final int MAX_OPEN_OPERATIONS = 10;

  /** The share of commits that an update of the same keys follows at once. */
  private static final double FOLLOW_UP_RATE = 0.2;

  private static final long LOOKUP_DELAY_NANOS = MILLISECONDS.toNanos(20);

  private record Lookup(boolean isEvicted, Optional<Position> position) {}

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final HistoryOracle history;
  private final PunctualityOracle punctuality;
  private final OperationRunner runner;
  private final Deleter deleter;
  private final DeadlineCaller deadlineCaller;
  private final FeedSubscriber feed;
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final List<OperationKind> weightedKinds = new ArrayList<>();
  private final Set<Operation> openOperations = new LinkedHashSet<>();
  private final Map<String, Operation> unknownOperationsById = new HashMap<>();
  private final double deletionRate;
  private final double deadlineRequestRate;
  private final long meanGapNanos;
  private final long maxTimeoutMillis;
  private boolean isRunning;

  private int idempotencyKeyCount;
  private long commitCount;

  private Workload(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.random = simulation.getRandom();
    this.history = new HistoryOracle(cluster.getVerdictOracle());
    cluster.getNetwork().observeJoinedSends(history::observeSend);
    this.punctuality = new PunctualityOracle(cluster);
    var keys = new KeySpace(simulation);
    this.runner =
        new OperationRunner(simulation, cluster.getVerdictOracle().getModel(), history, keys);
    this.deleter = new Deleter(cluster, history, keys, this::lookUpOutcome);
    this.deletionRate = simulation.drawElement(List.of(0.0, 0.03, 0.2));
    this.deadlineCaller =
        new DeadlineCaller(cluster, keys, clients, () -> drawOptions(OperationKind.READ_WRITE));
    this.deadlineRequestRate = simulation.drawElement(List.of(0.0, 0.05, 0.3));
    this.feed = new FeedSubscriber(cluster);
    this.meanGapNanos = MILLISECONDS.toNanos(simulation.drawLogUniform(6, 30));
    this.maxTimeoutMillis = simulation.drawElement(List.of(300, 3000, 10_000));
    for (int count = random.nextInt(2, 5); count > 0; count--) {
      clients.add(cluster.connectClient());
    }
    weightedKinds.addAll(Collections.nCopies(4, OperationKind.READ_WRITE));
    for (OperationKind kind : OperationKind.values()) {
      int maxWeight = kind == OperationKind.TABLE_SCAN ? 1 : 4;
      weightedKinds.addAll(Collections.nCopies(random.nextInt(maxWeight + 1), kind));
    }
  }

  /** Starts operations on the table {@code workload}. A cluster can have one workload. */
  public static Workload startWorkload(SimulatedCluster cluster) {
    var workload = new Workload(cluster);
    workload.scheduleBurst();
    workload.resumeOperations();
    return workload;
  }

  /** Lets a named feed hold the log for the workload's subscriber. */
  public void addNamedFeed() {
    feed.addNamedFeed();
  }

  public List<SimulatedClient> getClients() {
    return clients;
  }

  /** Returns the number of commits that have been acknowledged. */
  public long getCommitCount() {
    return commitCount;
  }

  public void resumeOperations() {
    isRunning = true;
  }

  /** Waits until each client has committed a transaction that began after this call. */
  public void waitUntilCommitsResume() {
    for (SimulatedClient client : clients) {
      runUntilSuccess("commits resume at " + client.getId(), OperationKind.READ_WRITE, client);
    }
  }

  public void stopOperations() {
    isRunning = false;
  }

  /**
   * Stops new operations and waits until each client commits again, each outcome is resolved and a
   * scan has returned every record that the log has. All faults must have ended.
   */
  public void finishWorkload() {
    stopOperations();
    waitUntilCommitsResume();
    if (!cluster.tryPollUntil(
        () -> openOperations.isEmpty() && deleter.isFinished() && deadlineCaller.isFinished(),
        SimulatedCluster.RECOVERY_TIMEOUT)) {
      throw simulation.createFailure(
          Property.NO_SILENT_LOSS.createViolation(
              openOperations
                  + ", a deletion or a deadline key have no outcome after the faults ended"));
    }
    long expiryMillis =
        simulation.getWallClockMillis() + TransactionBodies.MAX_SHORT_TIME_TO_LIVE_MILLIS;
    cluster.pollUntil(
        "the records with a short time to live expire",
        () -> !cluster.getVerdictOracle().getExpiryOracle().hasRecordExpiringBy(expiryMillis));
    runUntilSuccess("a table scan succeeds", OperationKind.TABLE_SCAN, clients.getFirst());
    feed.finishFeed();
  }

  private void runUntilSuccess(String description, OperationKind kind, SimulatedClient client) {
    cluster.pollUntil(
        description,
        () -> cluster.waitForResult(startOperation(kind, client, TransactionOptions.DEFAULT)));
  }

  /** Bursts make batches, conflicts and out-of-order offsets at a low mean rate. */
  private void startBurst() {
    startDeletion();
    if (isRunning && simulation.drawBoolean(deadlineRequestRate)) {
      deadlineCaller.startRequest(() -> isRunning);
    }
    for (int count = random.nextInt(4) == 0 ? random.nextInt(2, 8) : 1; count > 0; count--) {
      SimulatedClient client = simulation.drawElement(clients);
      if (isRunning && countOpenOperations(client) < MAX_OPEN_OPERATIONS) {
        OperationKind kind = simulation.drawElement(weightedKinds);
        var _ = startOperation(kind, client, drawOptions(kind));
      }
    }
    scheduleBurst();
  }

  private void startDeletion() {
    if (isRunning && deleter.isIdle() && simulation.drawBoolean(deletionRate)) {
      deleter.startDeletion(
          simulation.drawElement(clients),
          drawOptions(OperationKind.READ_WRITE),
          getIdempotencyKeyName());
    }
  }

  /** Only the default read mode and attempt count let the client reuse its last commit. */
  private void startFollowUp(SimulatedClient client) {
    if (isRunning && isOpen(client) && countOpenOperations(client) < MAX_OPEN_OPERATIONS) {
      var options = TransactionOptions.DEFAULT.withTimeout(Duration.ofMillis(maxTimeoutMillis));
      var _ = startOperation(OperationKind.UPDATE, client, options);
    }
  }

  private long countOpenOperations(SimulatedClient client) {
    return openOperations.stream()
        .filter(operation -> operation.clientId.equals(client.getId()))
        .count();
  }

  private void scheduleBurst() {
    simulation.schedule(random.nextLong(2 * meanGapNanos), this::startBurst);
  }

  private TransactionOptions drawOptions(OperationKind kind) {
    TransactionOptions options =
        TransactionOptions.DEFAULT
            .withTimeout(Duration.ofMillis(simulation.drawLogUniform(50, maxTimeoutMillis)))
            .withMaxAttemptCount(simulation.drawElement(List.of(1, 3, 10, Integer.MAX_VALUE)))
            .withPriority(simulation.drawElement(List.of(Priority.values())));
    if (random.nextBoolean()) {
      options = options.withReadMode(simulation.drawElement(List.of(ReadMode.values())));
    }
    if (kind == OperationKind.IDEMPOTENT) {
      idempotencyKeyCount += random.nextInt(2);
      options =
          options.withIdempotencyKey(
              IdempotencyKey.of(getIdempotencyKeyName())
                  .withFingerprint(random.nextInt(5) == 0 ? "other request" : "request")
                  .withLifetime(TransactionBodies.drawTimeToLive(simulation)));
    }
    return options;
  }

  private String getIdempotencyKeyName() {
    return "key-" + idempotencyKeyCount;
  }

  /** The result says whether the call succeeded. An outcome lookup may continue after it. */
  private CompletableFuture<Boolean> startOperation(
      OperationKind kind, SimulatedClient client, TransactionOptions options) {
    // A failed precondition is current in every read mode.
    boolean allowsStaleReads =
        options.readMode() == ReadMode.STALE && kind != OperationKind.CONDITIONAL;
    Environment environment = client.getProcess().getEnvironment();
    Operation operation =
        history.beginOperation(
            client.getId(), allowsStaleReads, options.idempotencyKey(), environment.getNanoTime());
    if (simulation.isTracing()) {
      simulation.writeTrace("begin " + operation + " " + kind + " " + options);
    }
    openOperations.add(operation);
    long startMillis = simulation.getWallClockMillis();
    return runner
        .startOperation(kind, client.getApi(), options, operation)
        .handle((result, failure) -> {
          if (isOpen(client)) {
            simulation.runCheck(
                () -> handleResult(operation, result, failure, environment.getNanoTime()));
            if (failure == null && result.kind() == TransactionResult.Kind.READ_ONLY) {
              simulation.runCheck(() -> punctuality.checkReads(operation, startMillis));
            }
            if (operation.commitPosition != 0) {
              // The reader of another client's gateway may not have applied the commit yet.
              simulation.schedule(0, this::startDeletion);
            }
            if (operation.commitPosition != 0 && simulation.drawBoolean(FOLLOW_UP_RATE)) {
              simulation.schedule(0, () -> startFollowUp(client));
            }
          }
          return failure == null;
        });
  }

  private static boolean isOpen(SimulatedClient client) {
    return client.getProcess().isRunning();
  }

  private void handleResult(
      Operation operation,
      TransactionResult<?> result,
      @Nullable Throwable failure,
      long nowNanos) {
    operation.endNanos = nowNanos;
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (simulation.isTracing()) {
      simulation.writeTrace("end " + operation + " " + (cause == null ? result : cause));
    }
    if (cause instanceof OutcomeUnknownException unknown) {
      history.reportUnknown(operation, nowNanos, unknown.isForgotten());
    }
    switch (cause) {
      case null -> handleSuccess(operation, result);
      case DeclinedException _ -> {
        history.reportDeclined(operation);
        endOperation(operation, "declined");
      }
      case NotAppliedException notApplied
          when notApplied.getReason() == NotAppliedException.Reason.IDEMPOTENCY_KEY_REUSED -> {
        history.reportReusedKey(operation);
        endOperation(operation, "reused_key");
      }
      case NotAppliedException notApplied
          when notApplied.getReason() != NotAppliedException.Reason.INVALID_REQUEST -> {
        Property.JUSTIFIED_VERDICT.check(
            notApplied.getReason() != NotAppliedException.Reason.MEMORY_FULL
                || (operation.hasWrites() && cluster.hasHadMemoryLimit()),
            "%s was refused for memory, but writes nothing or no reader has had a limit",
            operation);
        history.reportNotApplied(operation);
        endOperation(operation, "not_applied_" + notApplied.getReason());
      }
      case OutcomeUnknownException unknown when !namesNewCommit(unknown) -> {
        history.reportNotApplied(operation);
        for (String id : PrintableIds.listRecordIds(unknown.getTransactionId())) {
          Operation first = unknownOperationsById.get(id);
          if (first == null) {
            throw Property.EXACTLY_ONCE.createViolation(
                operation + " has failed with transactionId=" + id + " of no unknown outcome");
          }
          history.reportUndecidedRepeat(operation, first);
        }
        endOperation(operation, "earlier_outcome_unknown");
      }
      case OutcomeUnknownException unknown ->
          resolveOutcome(
              operation, PrintableIds.listRecordIds(unknown.getTransactionId()).getFirst());
      default -> throw Property.NO_EXCEPTION.createViolation(operation.toString(), cause);
    }
  }

  /** The id of a repeat without a commit of its own has only those of earlier calls. */
  private boolean namesNewCommit(OutcomeUnknownException unknown) {
    List<String> ids = PrintableIds.listRecordIds(unknown.getTransactionId());
    return ids.size() == 1 && !unknownOperationsById.containsKey(ids.getFirst());
  }

  private void handleSuccess(Operation operation, TransactionResult<?> result) {
    long position = result.position().value();
    switch (result.kind()) {
      case COMMITTED -> {
        history.reportCommitted(operation, position);
        commitCount++;
      }
      case READ_ONLY -> history.reportReadOnly(operation, position);
      case DUPLICATE ->
          history.reportDuplicate(operation, position, result.storedResult().orElseThrow());
    }
    endOperation(operation, result.kind().name());
  }

  private void resolveOutcome(Operation operation, String transactionId) {
    unknownOperationsById.put(transactionId, operation);
    operation.isReportedUnknown = true;
    var _ =
        lookUpOutcome(transactionId)
            .thenAccept(lookup ->
                simulation.runCheck(() -> {
                  if (lookup.isEvicted()) {
                    endOperation(operation, "lookup_evicted");
                  } else if (lookup.position().isPresent()) {
                    history.reportResolved(operation, lookup.position().get().value());
                    endOperation(operation, "lookup_committed");
                  } else {
                    history.reportNotApplied(operation);
                    endOperation(operation, "lookup_not_applied");
                  }
                }));
  }

  /** Asks through any client until there is an answer, or the client table has evicted it. */
  private CompletableFuture<Lookup> lookUpOutcome(String transactionId) {
    var result = new CompletableFuture<Lookup>();
    scheduleLookup(transactionId, result);
    return result;
  }

  private void scheduleLookup(String transactionId, CompletableFuture<Lookup> result) {
    if (cluster
        .getVerdictOracle()
        .isForgotten(PrintableIds.parseCancellation(transactionId).id())) {
      result.complete(new Lookup(/* isEvicted= */ true, Optional.empty()));
      return;
    }
    SimulatedClient client = simulation.drawElement(clients);
    simulation.schedule(
        random.nextLong(LOOKUP_DELAY_NANOS),
        () -> {
          var _ =
              client
                  .getApi()
                  .resolveOutcome(TransactionOptions.DEFAULT, transactionId)
                  .whenComplete((position, failure) -> {
                    if (failure == null) {
                      result.complete(new Lookup(/* isEvicted= */ false, position));
                    } else if (isOfFormerLog(transactionId)) {
                      // The current log cannot resolve it, and must never commit it.
                      simulation.countPath("workload_former_log_lookups", 1);
                      result.complete(new Lookup(/* isEvicted= */ false, Optional.empty()));
                    } else {
                      scheduleLookup(transactionId, result);
                    }
                  });
        });
  }

  private boolean isOfFormerLog(String transactionId) {
    return cluster
        .findFormerLogId()
        .map(logId -> PrintableIds.formatId(PrintableIds.parseCancellation(transactionId), logId))
        .filter(transactionId::equals)
        .isPresent();
  }

  private void endOperation(Operation operation, String resultName) {
    openOperations.remove(operation);
    simulation.countPath("workload_" + resultName.toLowerCase(Locale.ROOT), 1);
  }
}
