package io.sealstore.client.internal.request;

import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The connections on which one thread sends first reads while their own gateway is congested. All
 * of the thread's clients share them, so load moves within a round trip, and without a handshake
 * per client. See journal/decisions/refusals-below-capacity.md.
 */
final class OverflowRoutes {
  /** A route is opened only when the earlier ones are full or were congested. */
  private static final int MAX_CANDIDATE_COUNT = 5;

  /** So many reads wait if the gateway is silent, or as congested as their own. */
  private static final int INITIAL_WINDOW_COUNT = 16;

  private static final int MAX_WINDOW_COUNT = 256;

  /** A connection whose window grows by one request per served read. */
  private static final class Route extends Requester {
    private int windowCount = INITIAL_WINDOW_COUNT;
    private long lastUseNanos;

    Route(Requester requester) {
      super(requester.connection, requester.throttle);
    }

    @Override
    void recordReply(boolean isServed) {
      windowCount = isServed ? Math.min(windowCount + 1, MAX_WINDOW_COUNT) : 1;
    }

    boolean tryAcquire(long nowNanos) {
      if (nowNanos - lastUseNanos >= Timing.MAX_LAG_NANOS) {
        windowCount = Math.min(windowCount, INITIAL_WINDOW_COUNT);
      }
      if (throttle.getUnansweredCount() >= windowCount) {
        return false;
      }
      lastUseNanos = nowNanos;
      return true;
    }
  }

  private final Environment environment;
  private final Function<String, OverloadNotice> getNotice;
  private final Function<String, Requester> connectGateway;
  private final Map<String, Route> routesByGatewayId = new HashMap<>();

  /** Spreads the threads over the gateways. It is negative until the first congestion. */
  private int firstIndex = -1;

  OverflowRoutes(
      Environment environment,
      Function<String, OverloadNotice> getNotice,
      Function<String, Requester> connectGateway) {
    this.environment = environment;
    this.getNotice = getNotice;
    this.connectGateway = connectGateway;
  }

  /** Returns the route of a first read: {@code origin}, unless another gateway has more room. */
  Requester selectRoute(Requester origin, long nowNanos) {
    if (!origin.throttle.isGatewayCongested(nowNanos)) {
      return origin;
    }
    if (firstIndex < 0) {
      firstIndex = environment.getRandom().nextInt(Short.MAX_VALUE);
    }
    List<String> gatewayIds = origin.connection.getLocalGatewayIds();
    int candidateCount = 0;
    for (int index = 0;
        index < gatewayIds.size() && candidateCount < MAX_CANDIDATE_COUNT;
        index++) {
      String gatewayId = gatewayIds.get((firstIndex + index) % gatewayIds.size());
      if (!origin.connection.acceptsOverflow(gatewayId)) {
        continue;
      }
      candidateCount++;
      if (!getNotice.apply(gatewayId).acceptsOverflow(nowNanos)) {
        continue;
      }
      Route route = routesByGatewayId.computeIfAbsent(gatewayId, this::openRoute);
      if (!route.connection.hasLeftPreferredGateway() && route.tryAcquire(nowNanos)) {
        return route;
      }
    }
    return origin;
  }

  private Route openRoute(String gatewayId) {
    var route = new Route(connectGateway.apply(gatewayId));
    environment.schedule(Timing.SETTLING_TIME_NANOS, () -> closeIfIdle(gatewayId, route));
    return route;
  }

  private void closeIfIdle(String gatewayId, Route route) {
    if (route.throttle.getUnansweredCount() > 0
        || environment.getNanoTime() - route.lastUseNanos < Timing.SETTLING_TIME_NANOS) {
      environment.schedule(Timing.SETTLING_TIME_NANOS, () -> closeIfIdle(gatewayId, route));
    } else {
      routesByGatewayId.remove(gatewayId);
      route.connection.markClosed();
      route.connection.closePeers();
    }
  }
}
