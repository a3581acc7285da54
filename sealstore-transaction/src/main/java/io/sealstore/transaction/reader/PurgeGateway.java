package io.sealstore.transaction.reader;

import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the gateway for a reader's purges among those that poll it, so that it tries no silent
 * one. The choice is random, which spreads the shards over the gateways.
 */
final class PurgeGateway {
  private final Environment environment;
  private final Map<Peer, Long> pollNanosByGateway = new LinkedHashMap<>();
  private long lastPollNanos;
  private @Nullable Peer chosenGateway;

  PurgeGateway(Environment environment) {
    this.environment = environment;
  }

  void recordPoll(Peer gateway) {
    lastPollNanos = environment.getNanoTime();
    pollNanosByGateway.put(gateway, lastPollNanos);
  }

  /** Excludes {@code gateway} until its next poll. */
  void recordFailure(Peer gateway) {
    pollNanosByGateway.remove(gateway);
  }

  /** Returns the same gateway until that fails or falls silent. */
  @Nullable Peer findGateway() {
    pollNanosByGateway
        .values()
        .removeIf(nanos -> lastPollNanos - nanos > DetectionTiming.REPORT_EXPIRY_NANOS);
    if (!pollNanosByGateway.containsKey(chosenGateway)) {
      List<Peer> gateways = List.copyOf(pollNanosByGateway.keySet());
      chosenGateway =
          gateways.isEmpty()
              ? null
              : gateways.get(environment.getRandom().nextInt(gateways.size()));
    }
    return chosenGateway;
  }
}
