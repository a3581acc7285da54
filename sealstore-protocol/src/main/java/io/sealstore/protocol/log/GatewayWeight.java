package io.sealstore.protocol.log;

import java.util.List;

/**
 * The percentage of its connections that a gateway should keep. A list of weights omits the
 * gateways that have the {@link #FULL} one.
 */
public record GatewayWeight(String gatewayId, int weight) {
  /** The gateway completes no requests, is stopping or is down. */
  public static final int UNAVAILABLE = 0;

  /** The gateway works, but gets connections only if no other does. */
  public static final int LOWEST = 1;

  public static final int FULL = 100;

  public static int findWeight(List<GatewayWeight> weights, String gatewayId) {
    for (GatewayWeight entry : weights) {
      if (entry.gatewayId.equals(gatewayId)) {
        return entry.weight;
      }
    }
    return FULL;
  }
}
