package io.sealstore.client.internal.connection;

import io.sealstore.protocol.log.GatewayWeight;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Ranks the gateways for one connection: its assigned gateway, then its site, and otherwise by
 * rendezvous hashing. It has a fixed random threshold for each gateway, and uses the first whose
 * weight is above that. So a change of one weight moves only that share of the connections, and
 * always the same ones.
 */
final class GatewaySelector {
  /** Bounds the gateways to which one machine's connections move, because each peer costs CPU. */
  private static final int RANKINGS_PER_PREFERRED_GATEWAY = 8;

  private final GatewayRegistry registry;
  private final int assignedIndex;
  private final @Nullable String preferredGatewayId;
  private final long thresholdSeed;
  private final long rankingSeed;

  /** The gateways that the connection has left since a request was last served. */
  private final Set<String> failedIds = new HashSet<>(0);

  private List<GatewayWeight> weights = List.of();

  GatewaySelector(
      GatewayRegistry registry, int assignedIndex, @Nullable String preferredGatewayId) {
    this.registry = registry;
    this.assignedIndex = assignedIndex;
    this.preferredGatewayId = preferredGatewayId;
    RandomGenerator random = registry.environment.getRandom();
    this.thresholdSeed = random.nextLong();
    this.rankingSeed =
        preferredGatewayId == null
            ? random.nextLong()
            : (long) preferredGatewayId.hashCode() * RANKINGS_PER_PREFERRED_GATEWAY
                + random.nextInt(RANKINGS_PER_PREFERRED_GATEWAY);
  }

  void setWeights(List<GatewayWeight> newWeights) {
    weights = newWeights;
  }

  boolean hasWeights(List<GatewayWeight> otherWeights) {
    return weights.equals(otherWeights);
  }

  int getWeight(String gatewayId) {
    return GatewayWeight.findWeight(weights, gatewayId);
  }

  boolean isHealthy(String gatewayId) {
    return getWeight(gatewayId) == GatewayWeight.FULL && !failedIds.contains(gatewayId);
  }

  boolean isUnavailable(String gatewayId) {
    return getWeight(gatewayId) == GatewayWeight.UNAVAILABLE;
  }

  boolean acceptsConnection(String gatewayId) {
    return acceptsConnection(gatewayId, weights);
  }

  boolean acceptsConnection(String gatewayId, List<GatewayWeight> reportedWeights) {
    return GatewayWeight.findWeight(reportedWeights, gatewayId)
        > createRandom(thresholdSeed, gatewayId).nextInt(GatewayWeight.LOWEST, GatewayWeight.FULL);
  }

  /** Ranks {@code gatewayId} last, until all gateways have failed or one has served a request. */
  void recordFailure(String gatewayId) {
    failedIds.add(gatewayId);
    if (failedIds.containsAll(registry.getGatewayIds())) {
      failedIds.retainAll(Set.of(gatewayId));
    }
  }

  void clearFailures() {
    failedIds.clear();
  }

  /** Returns all gateways, the best first. */
  List<String> rankGateways() {
    return registry.getGatewayIds().stream().sorted(createRanking().reversed()).toList();
  }

  /** Returns the gateways that rank above {@code currentId} and accept the connection. */
  List<String> listPreferredGateways(String currentId) {
    if (currentId.equals(getAssignedId())
        && !failedIds.contains(currentId)
        && acceptsConnection(currentId)) {
      return List.of(); // The usual case, which every connection checks every few seconds.
    }
    return rankGateways().stream()
        .takeWhile(id -> !id.equals(currentId))
        .filter(this::acceptsConnection)
        .toList();
  }

  /**
   * Returns whether {@code gatewayId} may serve reads in place of {@code currentId}. The other
   * cluster of a pair may not, because an open connection to a former primary has not presented the
   * new term (rule 19).
   */
  boolean acceptsOverflow(String gatewayId, String currentId) {
    return !gatewayId.equals(currentId)
        && getWeight(gatewayId) > GatewayWeight.FULL / 2
        && !failedIds.contains(gatewayId)
        && registry.host.isSameCluster(gatewayId, currentId);
  }

  private String getAssignedId() {
    List<String> localIds = registry.getLocalGatewayIds();
    return preferredGatewayId != null && registry.getGatewayIds().contains(preferredGatewayId)
        ? preferredGatewayId
        : localIds.get(Math.floorMod(assignedIndex, localIds.size()));
  }

  private Comparator<String> createRanking() {
    List<String> localIds = registry.getLocalGatewayIds();
    String assignedId = getAssignedId();
    return Comparator.comparing((String id) -> !failedIds.contains(id))
        .thenComparing(id -> !isUnavailable(id))
        .thenComparing(id -> acceptsConnection(id, weights))
        .thenComparing(assignedId::equals)
        .thenComparing(localIds::contains)
        .thenComparingLong(id -> createRandom(rankingSeed, id).nextLong());
  }

  private static RandomGenerator createRandom(long seed, String gatewayId) {
    return new SplittableRandom(new SplittableRandom(seed).nextLong() + gatewayId.hashCode());
  }
}
