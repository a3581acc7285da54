package io.sealstore.http.api;

import static java.util.Objects.requireNonNullElse;

import io.sealstore.Key;
import io.sealstore.client.AsyncReservation.Status;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.SnapshotClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.http.api.Bodies.Options;
import io.sealstore.http.api.Bodies.ReserveRequest;
import io.sealstore.http.api.Bodies.ReserveResponse;
import io.sealstore.http.api.Bodies.RetryRequest;
import io.sealstore.http.api.Bodies.UnreserveRequest;
import io.sealstore.http.api.Bodies.UnreserveResponse;
import io.sealstore.http.server.HttpFailure.Retry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives a transaction that spans several requests its turn on contended keys. */
final class ReservationHandler {
  private final Supplier<AsyncSealstoreClient> client;

  ReservationHandler(Supplier<AsyncSealstoreClient> client) {
    this.client = client;
  }

  CompletionStage<ReserveResponse> pollTurn(ReserveRequest request) {
    Integer remainingMillis = request.remainingMillis();
    return client
        .get()
        .getReservation(request.reservationId())
        .pollTurn(
            createOptions(request.options(), request.idempotencyKey()),
            Preconditions.convertConditions(request.conditions()),
            requireNonNullElse(request.keys(), List.of()),
            requireNonNullElse(request.counters(), List.of()),
            Duration.ofMillis(requireNonNullElse(request.attemptMillis(), 0)),
            remainingMillis == null
                ? TransactionOptions.DEFAULT.timeout()
                : Duration.ofMillis(remainingMillis))
        .thenApply(status -> new ReserveResponse(status.name().toLowerCase(Locale.ROOT)));
  }

  /** Polls for the turn for which {@link RetryState} has queued a transaction. */
  CompletionStage<Retry> awaitRetry(RetryRequest request) {
    RetryState state = RetryState.parseOptions(request.options());
    if (state == null || !state.hasReservation() || state.hasSnapshot()) {
      throw new IllegalArgumentException(
          "options.retryToken is not that of a retry with queued=true");
    }
    List<Key> keys = new ArrayList<>(requireNonNullElse(request.keys(), List.of()));
    // A claim has only the first keys.
    keys.sort(Comparator.comparing(key -> !state.isConflictKey(key)));
    return SnapshotClient.of(client.get())
        .getReservation(state.getReservationId(), state.needsPin())
        .pollTurn(
            createOptions(request.options(), request.idempotencyKey()),
            Preconditions.convertReadSet(request.readSet()),
            keys,
            requireNonNullElse(request.counters(), List.of()),
            state.getClaimedDuration(),
            state.getRemainingTime())
        .thenApply(status -> {
          if (status == Status.DISMISSED) {
            state.recordDismissal();
          }
          return state.createRetry(status == Status.WAITING);
        });
  }

  CompletionStage<UnreserveResponse> releaseTurn(UnreserveRequest request) {
    return client
        .get()
        .getReservation(request.reservationId())
        .releaseTurn()
        .thenApply(_ -> new UnreserveResponse());
  }

  private static TransactionOptions createOptions(
      @Nullable Options requested, @Nullable String idempotencyKey) {
    TransactionOptions options = Options.toTransactionOptions(requested);
    return idempotencyKey == null ? options : options.withIdempotencyKey(idempotencyKey);
  }
}
