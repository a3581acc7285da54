package io.sealstore.simulator.workload;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Precondition;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.simulator.SimulatedClient;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Property;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.simulator.runtime.Transmission;
import io.sealstore.simulator.workload.OperationRunner.DeclinedException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Makes requests whose idempotency key has a deadline. Any client calls each one several times,
 * before and after the deadline, and each call would get another outcome if it were the first. Some
 * commits are delayed until their call has failed and been repeated.
 */
final class DeadlineCaller {
  private static final int MAX_OPEN_CALL_COUNT = 8;
  private static final long MAX_DELAY_MILLIS = 1500;
  private static final long MAX_REPEAT_DELAY_MILLIS = 200;
  private static final double DELAY_RATE = 0.2;
  private static final Duration DELAYED_CALL_TIMEOUT = Duration.ofMillis(100);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final KeySpace keys;
  private final List<SimulatedClient> clients;
  private final Supplier<TransactionOptions> optionsSource;
  private final List<DeadlineRequest> requests = new ArrayList<>();
  private int openCallCount;
  private int writeCount;

  DeadlineCaller(
      SimulatedCluster cluster,
      KeySpace keys,
      List<SimulatedClient> clients,
      Supplier<TransactionOptions> optionsSource) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.keys = keys;
    this.clients = clients;
    this.optionsSource = optionsSource;
    cluster
        .getVerdictOracle()
        .addCommitListener((record, position) ->
            findRequest(record).ifPresent(request -> request.checkCommit(record, position)));
  }

  /** Returns whether every call has ended with an answer other than "unknown". */
  boolean isFinished() {
    return openCallCount == 0;
  }

  /** Omits each call that is due while {@code isRunning} is false. */
  void startRequest(BooleanSupplier isRunning) {
    if (openCallCount >= MAX_OPEN_CALL_COUNT) {
      return;
    }
    long durationMillis = TransactionBodies.drawTimeToLive(simulation).toMillis();
    var request =
        new DeadlineRequest(
            requests.size(),
            simulation.getWallClockMillis() + durationMillis,
            cluster.getVerdictOracle().getModel().getTime());
    requests.add(request);
    for (int count = simulation.getRandom().nextInt(2, 5); count > 0; count--) {
      openCallCount++;
      scheduleWithin(
          MAX_DELAY_MILLIS,
          () -> {
            if (isRunning.getAsBoolean()) {
              startCall(request);
            } else {
              openCallCount--;
            }
          });
    }
  }

  private Optional<DeadlineRequest> findRequest(TransactionRecord record) {
    return DeadlineRequest.findIndex(record).map(requests::get);
  }

  private void scheduleWithin(long maxMillis, Runnable task) {
    simulation.schedule(MILLISECONDS.toNanos(simulation.drawLogUniform(1, maxMillis)), task);
  }

  private void startCall(DeadlineRequest request) {
    SimulatedClient client = simulation.drawElement(clients);
    TransactionOptions options = optionsSource.get().withIdempotencyKey(request.getKey());
    if (simulation.drawBoolean(DELAY_RATE)) {
      options = options.withTimeout(DELAYED_CALL_TIMEOUT);
      delayCommit(client, request);
    }
    simulation.writeTrace("begin " + request + " at " + client.getId());
    awaitAnswer(
        client,
        request,
        runCall(client.getApi(), options, request),
        result -> {
          if (result.kind() == TransactionResult.Kind.READ_ONLY) {
            request.reportRefused();
          } else {
            request.reportApplied(
                result.position(), Optional.of(result.storedResult().orElseThrow()));
          }
          simulation.countPath("workload_deadline_duplicates", result.isDuplicate() ? 1 : 0);
        });
  }

  private void delayCommit(SimulatedClient client, DeadlineRequest request) {
    MessageRule heldCommits =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.senderId().equals(client.getId())
                    && sent.message() instanceof CommitRequest commit
                    && findRequest(commit.transaction()).equals(Optional.of(request)));
    simulation.schedule(
        DELAYED_CALL_TIMEOUT.toNanos(),
        () -> {
          Optional<Transmission> copy = heldCommits.getHeldMessages().stream().findFirst();
          heldCommits.dropMessages();
          copy.ifPresent(sent -> scheduleWithin(MAX_DELAY_MILLIS, () -> client.sendLateCopy(sent)));
        });
  }

  private CompletableFuture<? extends TransactionResult<?>> runCall(
      AsyncSealstoreClient client, TransactionOptions options, DeadlineRequest request) {
    if (simulation.drawBoolean(0.6)) {
      return client.runTransaction(options, transaction -> runAttempt(transaction, request));
    }
    List<Precondition> preconditions =
        simulation.drawBoolean(0.3) ? List.of() : List.of(Precondition.ofPresence(keys.drawKey()));
    return client.commitConditionally(
        options, preconditions, writes -> writeOrder(writes, request));
  }

  private CompletableFuture<Boolean> runAttempt(
      AsyncTransaction transaction, DeadlineRequest request) {
    return transaction
        .getRecords(keys.drawKeys(simulation.getRandom().nextInt(3)))
        .thenCompose(_ -> {
          if (simulation.drawBoolean(0.7)) {
            writeOrder(transaction, request);
          } else if (simulation.drawBoolean(0.5)) {
            return failedFuture(new DeclinedException());
          }
          return completedFuture(true);
        });
  }

  private void writeOrder(WriteOperations writes, DeadlineRequest request) {
    byte[] value = ByteBuffer.allocate(Integer.BYTES).putInt(writeCount++).array();
    writes.put(request.getOrderKey(), value);
    writes.setStoredResult(value);
    if (simulation.drawBoolean(0.1)) {
      writes.addToCounter(request.getOrderKey(), -1, /* minimum= */ 0); // It is out of bounds.
    }
  }

  private void resolveOutcome(DeadlineRequest request, String transactionId) {
    SimulatedClient client = simulation.drawElement(clients);
    awaitAnswer(
        client,
        request,
        client.getApi().resolveOutcome(TransactionOptions.DEFAULT, transactionId),
        (Optional<Position> position) ->
            position.ifPresentOrElse(
                committed -> request.reportApplied(committed, Optional.empty()),
                request::reportRefused));
  }

  private <T> void awaitAnswer(
      SimulatedClient client,
      DeadlineRequest request,
      CompletableFuture<T> call,
      Consumer<T> onResult) {
    var _ =
        call.whenComplete((result, failure) -> {
          if (!client.getProcess().isRunning()) {
            return;
          }
          openCallCount--;
          Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
          simulation.writeTrace("end " + request + " " + (cause == null ? result : cause));
          simulation.runCheck(
              cause == null ? () -> onResult.accept(result) : () -> handleFailure(request, cause));
        });
  }

  private void handleFailure(DeadlineRequest request, Throwable cause) {
    switch (cause) {
      case DeclinedException _ -> request.reportRefused();
      case NotAppliedException notApplied when isRefusal(notApplied.getReason()) -> {
        request.reportRefused();
        simulation.countPath("workload_deadline_refusals", 1);
      }
      case OutcomeUnknownException unknown when unknown.isForgotten() -> {
        request.reportForgotten();
        simulation.countPath("workload_deadline_forgotten", 1);
      }
      case OutcomeUnknownException unknown -> {
        openCallCount++;
        simulation.countPath("workload_deadline_unknown", 1);
        scheduleWithin(
            MAX_REPEAT_DELAY_MILLIS,
            simulation.drawBoolean(0.3)
                ? () -> resolveOutcome(request, unknown.getTransactionId())
                : () -> startCall(request));
      }
      default -> throw Property.NO_EXCEPTION.createViolation(request.toString(), cause);
    }
  }

  /** A timeout or a lack of capacity must be reported as unknown. */
  private static boolean isRefusal(NotAppliedException.Reason reason) {
    return switch (reason) {
      case ALREADY_REFUSED, CONDITION_FAILED, OUT_OF_BOUNDS, CONFLICT, SNAPSHOT_TOO_OLD -> true;
      default -> false;
    };
  }
}
