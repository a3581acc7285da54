package io.sealstore.client.internal;

import io.sealstore.Limits;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.internal.connection.ClientHost;
import io.sealstore.client.internal.connection.GatewayRegistry;
import io.sealstore.client.internal.request.RequestChannel;
import io.sealstore.client.internal.request.RequestDispatcher;
import io.sealstore.client.internal.transaction.SessionFactory;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.PauseAwareClock;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of the client's state machine, which wires the layers of one {@link Environment}.
 * Its futures complete within the environment's events, so a simulation that uses no asynchronous
 * stage is deterministic.
 */
public final class ClientCore {
  /** The largest keys of one page stay below {@link Limits#MAX_TRANSACTION_BYTES}. */
  private static final int DELETION_PAGE_SIZE = 2048;

  private final GatewayRegistry gateways;
  private final RequestDispatcher dispatcher;
  private final SessionFactory sessions;

  /** Registers the client's handlers. The environment's shutdown fails all outstanding calls. */
  public ClientCore(Environment environment, ClientHost host, List<String> gatewayIds) {
    var clock = new PauseAwareClock(environment, RequestDispatcher.TICK_NANOS);
    this.gateways = new GatewayRegistry(environment, host, clock, gatewayIds);
    this.dispatcher =
        new RequestDispatcher(
            environment, host, clock, gatewayId -> createChannel(0, gatewayId).createRequester());
    this.sessions = new SessionFactory(environment, dispatcher);
    environment.addShutdownHandler(() -> {
      dispatcher.close();
      gateways.closeAllPeers();
    });
  }

  /**
   * Returns a channel whose gateway is {@code preferredGatewayId} while that is configured, and
   * otherwise {@code gatewayIndex} modulo the number of gateways. Any thread may call this.
   */
  public RequestChannel createChannel(int gatewayIndex, @Nullable String preferredGatewayId) {
    return new RequestChannel(dispatcher, gateways, gatewayIndex, preferredGatewayId);
  }

  /** Returns a client with its own id and read-your-writes position. Any thread may call this. */
  public AsyncSealstoreClient createClient(RequestChannel channel) {
    return createClient(channel, DELETION_PAGE_SIZE);
  }

  /** Returns a client that deletes ranges in transactions of {@code deletionPageSize} records. */
  public AsyncSealstoreClient createClient(RequestChannel channel, int deletionPageSize) {
    return sessions.createClient(channel, deletionPageSize);
  }

  /** Replaces the gateways. The connections then spread over them, as after a failover. */
  public void setGatewayIds(List<String> gatewayIds) {
    gateways.setGatewayIds(gatewayIds);
  }

  /** Makes the connections prefer {@code gatewayIds}. */
  public void setLocalGatewayIds(List<String> gatewayIds) {
    gateways.setLocalGatewayIds(gatewayIds);
  }
}
