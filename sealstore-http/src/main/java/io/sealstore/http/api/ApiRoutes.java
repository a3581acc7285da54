package io.sealstore.http.api;

import io.sealstore.client.ClientConnection;
import io.sealstore.http.api.Bodies.AcknowledgeFeedRequest;
import io.sealstore.http.api.Bodies.CommitRequest;
import io.sealstore.http.api.Bodies.DeleteIdempotencyKeysRequest;
import io.sealstore.http.api.Bodies.OutcomeRequest;
import io.sealstore.http.api.Bodies.PositionRequest;
import io.sealstore.http.api.Bodies.ReadFeedRequest;
import io.sealstore.http.api.Bodies.ReadRequest;
import io.sealstore.http.api.Bodies.ReserveRequest;
import io.sealstore.http.api.Bodies.RetryRequest;
import io.sealstore.http.api.Bodies.RollbackRequest;
import io.sealstore.http.api.Bodies.ScanRequest;
import io.sealstore.http.api.Bodies.TableScanRequest;
import io.sealstore.http.api.Bodies.TransactionIdRequest;
import io.sealstore.http.api.Bodies.UnreserveRequest;
import io.sealstore.http.server.Response;
import io.sealstore.http.server.Route;
import io.sealstore.transport.security.Access;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The routes of the JSON API, which {@code openapi.json} describes. */
public final class ApiRoutes {
  private ApiRoutes() {}

  /**
   * Returns routes whose connections come from {@code connectionFactory} and run on {@code
   * eventLoop}.
   */
  public static List<Route> createRoutes(
      Supplier<ClientConnection> connectionFactory, Executor eventLoop, DeletionBudget deletions) {
    var clients = new ApiClients(connectionFactory);
    var reads = new ReadHandler(clients::getSharedClient);
    var commits = new CommitHandler(clients::getSharedClient);
    var deleter = new DeletionHandler(clients::getSharedClient, deletions);
    var reservations = new ReservationHandler(clients::getSharedClient);
    var feeds = new FeedHandler(clients::createClient);
    var logIds = new LogIdCheck(clients::getSharedClient);
    var pages = new ChangePages();
    return List.of(
        Route.ofPost("/v1/read", Access.READ_ONLY, ReadRequest.class, reads::readKeys),
        Route.ofPost("/v1/scan", Access.READ_ONLY, ScanRequest.class, reads::scanPartition),
        Route.ofPost("/v1/scan-counters", Access.READ_ONLY, ScanRequest.class, reads::scanCounters),
        Route.ofPost("/v1/scan-table", Access.READ_ONLY, TableScanRequest.class, reads::scanTable),
        Route.ofPost(
            "/v1/position",
            Access.READ_ONLY,
            PositionRequest.class,
            logIds.guardHandler(reads::fetchPosition)),
        Route.ofPost(
            "/v1/transaction-id",
            Access.READ_ONLY,
            TransactionIdRequest.class,
            logIds.guardHandler(commits::createTransactionId)),
        Route.ofPost("/v1/commit", Access.READ_WRITE, CommitRequest.class, commits::commitWrites),
        Route.ofPost(
            "/v1/rollback",
            Access.READ_WRITE,
            RollbackRequest.class,
            logIds.guardHandler(commits::rollBackTransaction)),
        Route.ofPost(
            "/v1/retry",
            Access.READ_WRITE,
            RetryRequest.class,
            logIds.guardHandler(reservations::awaitRetry)),
        Route.ofPost(
            "/v1/reserve",
            Access.READ_WRITE,
            ReserveRequest.class,
            logIds.guardHandler(reservations::pollTurn)),
        Route.ofPost(
            "/v1/unreserve",
            Access.READ_WRITE,
            UnreserveRequest.class,
            logIds.guardHandler(reservations::releaseTurn)),
        Route.ofPost(
            "/v1/delete-range", Access.READ_WRITE, ScanRequest.class, deleter::deleteRange),
        Route.ofPost(
            "/v1/delete-idempotency-keys",
            Access.READ_WRITE,
            DeleteIdempotencyKeysRequest.class,
            deleter::deleteIdempotencyKeys),
        // A lookup cancels a transaction that is still undecided.
        Route.ofPost(
            "/v1/outcome",
            Access.READ_WRITE,
            OutcomeRequest.class,
            logIds.guardHandler(commits::resolveOutcome)),
        Route.ofPost(
            "/v1/read-feed",
            Access.READ_ONLY,
            ReadFeedRequest.class,
            logIds.guardHandler(feeds::readPage)),
        Route.ofPost(
            "/v1/acknowledge-feed",
            Access.READ_ONLY,
            AcknowledgeFeedRequest.class,
            logIds.guardHandler(feeds::acknowledgePosition)),
        // A client remembers the positions that it reads, and a subscriber chooses its own.
        Route.ofGet(
                "/v1/changes",
                request ->
                    new ChangeStream(clients.createClient(), pages, eventLoop, request)
                        .startStream())
            .withKind(Route.Kind.STREAM),
        Route.ofResource("/openapi.json", ApiRoutes.class, "openapi.json", Response.JSON));
  }
}
