package io.sealstore.http.api;

import static java.util.Objects.requireNonNullElse;

import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.http.api.Bodies.Options;
import io.sealstore.http.api.Bodies.ReserveRequest;
import io.sealstore.http.api.Bodies.ReserveResponse;
import io.sealstore.http.api.Bodies.UnreserveRequest;
import io.sealstore.http.api.Bodies.UnreserveResponse;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;

/** Gives a transaction that spans several requests its turn on contended keys. */
final class ReservationHandler {
  private final Supplier<AsyncSealstoreClient> client;

  ReservationHandler(Supplier<AsyncSealstoreClient> client) {
    this.client = client;
  }

  CompletionStage<ReserveResponse> pollTurn(ReserveRequest request) {
    Integer remainingMillis = request.remainingMillis();
    TransactionOptions options = Options.toTransactionOptions(request.options());
    String idempotencyKey = request.idempotencyKey();
    return client
        .get()
        .getReservation(request.reservationId())
        .pollTurn(
            idempotencyKey == null ? options : options.withIdempotencyKey(idempotencyKey),
            CommitHandler.createPreconditions(request.conditions()),
            requireNonNullElse(request.keys(), List.of()),
            requireNonNullElse(request.counters(), List.of()),
            Duration.ofMillis(requireNonNullElse(request.attemptMillis(), 0)),
            remainingMillis == null
                ? TransactionOptions.DEFAULT.timeout()
                : Duration.ofMillis(remainingMillis))
        .thenApply(status -> new ReserveResponse(status.name().toLowerCase(Locale.ROOT)));
  }

  CompletionStage<UnreserveResponse> releaseTurn(UnreserveRequest request) {
    return client
        .get()
        .getReservation(request.reservationId())
        .releaseTurn()
        .thenApply(_ -> new UnreserveResponse());
  }
}
