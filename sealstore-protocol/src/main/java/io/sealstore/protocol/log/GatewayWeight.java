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

  /** No node has this id. In a pair, its weight says whether the cluster is the primary. */
  private static final String PRIMARY_ID = "(primary)";

  public static GatewayWeight ofRole(boolean isPrimary) {
    return new GatewayWeight(PRIMARY_ID, isPrimary ? FULL : UNAVAILABLE);
  }

  /** Returns the weight for a client of a pair, which avoids an unpaired cluster too (rule 19). */
  public static int findPrimaryWeight(List<GatewayWeight> weights, String gatewayId) {
    return weights.contains(ofRole(true)) ? findWeight(weights, gatewayId) : UNAVAILABLE;
  }

  public static int findWeight(List<GatewayWeight> weights, String gatewayId) {
    for (GatewayWeight entry : weights) {
      if (entry.gatewayId.equals(gatewayId)) {
        return entry.weight;
      }
    }
    return FULL;
  }
}
