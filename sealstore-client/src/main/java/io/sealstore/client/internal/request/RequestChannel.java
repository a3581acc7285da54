package io.sealstore.client.internal.request;

import io.sealstore.client.internal.connection.GatewayConnection;
import io.sealstore.client.internal.connection.GatewayRegistry;
import io.sealstore.protocol.message.ClientMessage.Overload;
import org.jspecify.annotations.Nullable;

/** A {@link GatewayConnection} with the {@link Throttle} that its requesters share. */
public final class RequestChannel implements GatewayConnection.Listener {
  private final RequestDispatcher dispatcher;
  private final GatewayConnection connection;
  private final Throttle throttle = new Throttle();

  /** Any thread may call this. */
  public RequestChannel(
      RequestDispatcher dispatcher,
      GatewayRegistry gateways,
      int gatewayIndex,
      @Nullable String preferredGatewayId) {
    this.dispatcher = dispatcher;
    this.connection = new GatewayConnection(gateways, gatewayIndex, preferredGatewayId, this);
  }

  public GatewayConnection getConnection() {
    return connection;
  }

  public Throttle getThrottle() {
    return throttle;
  }

  /** Returns a requester that belongs to no client. */
  public Requester createRequester() {
    return new Requester(connection, throttle) {};
  }

  /** Fails this channel's requests and closes its peers. Any thread may call this. */
  public void close() {
    dispatcher.closeConnection(connection);
  }

  @Override
  public void handleGatewayChange(String gatewayId) {
    throttle.changeGateway(dispatcher.getOverloadNotice(gatewayId));
  }

  @Override
  public void handleConnectionLoss() {
    throttle.changeGateway(new OverloadNotice());
    dispatcher.recordConnectionLoss();
  }

  @Override
  public void handleCongestion() {
    throttle.recordCongestion(dispatcher.readClock());
  }

  @Override
  public void handleOverload(Overload overload) {
    throttle.renewNotice(overload, dispatcher.readClock());
    dispatcher.sendWaitingRequests(throttle);
  }
}
