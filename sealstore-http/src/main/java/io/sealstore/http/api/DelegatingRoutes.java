package io.sealstore.http.api;

import io.sealstore.http.server.Route;
import io.sealstore.transport.security.Identity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each identity its own connection to the gateway, which has only that identity's
 * permissions. So the gateway checks HTTP requests like all others, also those that it receives
 * again after a revocation, and no identities share a client or a page of the change feed.
 */
public final class DelegatingRoutes {
  private final Function<@Nullable Identity, List<Route>> routeFactory;
  private final Map<Identity, List<Route>> routesByDelegator = new HashMap<>();

  private DelegatingRoutes(Function<@Nullable Identity, List<Route>> routeFactory) {
    this.routeFactory = routeFactory;
  }

  /** For one event loop. {@code routeFactory} gets null in a cluster without TLS. */
  public static List<Route> createRoutes(Function<@Nullable Identity, List<Route>> routeFactory) {
    var delegating = new DelegatingRoutes(routeFactory);
    List<Route> sharedRoutes = routeFactory.apply(null);
    return IntStream.range(0, sharedRoutes.size())
        .mapToObj(index -> delegating.wrapRoute(sharedRoutes.get(index), index))
        .toList();
  }

  private Route wrapRoute(Route sharedRoute, int index) {
    return sharedRoute.withHandler(request -> {
      Identity delegator = request.delegator();
      Route route =
          delegator == null
              ? sharedRoute
              : routesByDelegator.computeIfAbsent(delegator, routeFactory).get(index);
      return route.handler().apply(request);
    });
  }
}
