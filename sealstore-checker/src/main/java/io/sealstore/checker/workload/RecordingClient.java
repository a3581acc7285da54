package io.sealstore.checker.workload;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.Position;
import io.sealstore.checker.history.Operation;
import io.sealstore.checker.history.Operation.OperationType;
import io.sealstore.checker.history.Operation.Status;
import io.sealstore.checker.workload.Recorder.UnknownOutcome;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs one call at a time and records each of its attempts with what the client reported. */
final class RecordingClient {
  /** Much longer than the timeout of any call. */
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(60);

  /** The caller's own exception, which the client may rethrow only if the reads are current. */
  static final class DeclinedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Starts a call, which takes one attempt from the supplier each time its function runs. */
  interface Call
      extends Function<Supplier<Attempt>, CompletableFuture<? extends TransactionResult<?>>> {}

  private final int clientIndex;
  private final AsyncSealstoreClient client;
  private final Recorder recorder;

  RecordingClient(int clientIndex, AsyncSealstoreClient client, Recorder recorder) {
    this.clientIndex = clientIndex;
    this.client = client;
    this.recorder = recorder;
  }

  /** Returns the last attempt. An unknown outcome is looked up once before this returns. */
  Operation recordCall(OperationType type, Call call) throws InterruptedException {
    List<Attempt> attempts = new ArrayList<>();
    long invokeNanos = recorder.getElapsedNanos();
    long position = 0;
    Status status;
    UnknownOutcome unknownOutcome = null;
    try {
      TransactionResult<?> result =
          call.apply(
                  () -> {
                    attempts.add(recorder.createAttempt());
                    return attempts.getLast();
                  })
              .get(REPLY_TIMEOUT.toNanos(), NANOSECONDS);
      position = result.position().value();
      status =
          result.kind() == TransactionResult.Kind.COMMITTED ? Status.COMMITTED : Status.READ_ONLY;
    } catch (ExecutionException e) {
      status = classifyFailure(e);
      if (e.getCause() instanceof OutcomeUnknownException unknown) {
        unknownOutcome = new UnknownOutcome(unknown.getTransactionId(), attempts.getLast().lookups);
      }
    } catch (TimeoutException _) {
      status = Status.NO_REPLY;
    }
    long completeNanos = recorder.getElapsedNanos();
    for (Attempt retried : attempts.subList(0, attempts.size() - 1)) {
      recorder.operations.add(
          retried.createOperation(
              clientIndex, type, Status.ABORTED, invokeNanos, completeNanos, 0));
    }
    Operation operation =
        attempts
            .getLast()
            .createOperation(clientIndex, type, status, invokeNanos, completeNanos, position);
    recorder.operations.add(operation);
    if (unknownOutcome != null) {
      recorder.unknownOutcomes.add(unknownOutcome);
      lookUpOutcome(client, unknownOutcome);
    }
    return operation;
  }

  /** Records the answer to one lookup, unless the lookup fails. */
  static void lookUpOutcome(AsyncSealstoreClient client, UnknownOutcome outcome)
      throws InterruptedException {
    try {
      outcome
          .lookups()
          .add(
              client
                  .resolveOutcome(TransactionOptions.DEFAULT, outcome.transactionId())
                  .get()
                  .map(Position::value)
                  .orElse(0L));
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof OutcomeUnknownException)) {
        throw new IllegalStateException("the lookup of " + outcome + " failed", e);
      }
    }
  }

  private static Status classifyFailure(ExecutionException failure) {
    return switch (failure.getCause()) {
      case DeclinedException _ -> Status.READ_ONLY;
      case OutcomeUnknownException _ -> Status.UNKNOWN;
      case NotAppliedException notApplied ->
          switch (notApplied.getReason()) {
            case CONDITION_FAILED -> Status.CONDITION_FAILED;
            case OUT_OF_BOUNDS -> Status.OUT_OF_BOUNDS;
            case INVALID_REQUEST, PERMISSION_DENIED -> throw notApplied;
            default -> Status.ABORTED;
          };
      case null, default ->
          throw new IllegalStateException("a call failed with " + failure.getCause(), failure);
    };
  }
}
