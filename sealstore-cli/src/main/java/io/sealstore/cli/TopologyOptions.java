package io.sealstore.cli;

import static java.util.Objects.requireNonNullElse;

import io.sealstore.tools.local.LocalTopology;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that give the shape of a new cluster. */
final class TopologyOptions {
  @Option(names = "--base-port", paramLabel = "N", description = "First port (default: 7400).")
  @Nullable Integer basePort;

  @Option(names = "--tolerance", paramLabel = "F", description = "Failures to survive (1).")
  @Nullable Integer tolerance;

  @Option(names = "--stripes", paramLabel = "N", description = "Storage groups (1).")
  @Nullable Integer stripeCount;

  @Option(names = "--spares", paramLabel = "N", description = "Spare storage nodes (0).")
  @Nullable Integer spareCount;

  @Option(names = "--shards", paramLabel = "N", description = "Reader shards (1).")
  @Nullable Integer shardCount;

  @Option(names = "--reader-replicas", paramLabel = "N", description = "Per shard (F+1).")
  @Nullable Integer readerReplicaCount;

  @Option(names = "--gateways", paramLabel = "N", description = "Gateways (2F+1).")
  @Nullable Integer gatewayCount;

  int getTolerance() {
    return requireNonNullElse(tolerance, 1);
  }

  /** Returns {@code defaults} with the values of the options that were given. */
  LocalTopology applyTo(LocalTopology defaults) {
    return new LocalTopology(
        requireNonNullElse(basePort, defaults.basePort()),
        requireNonNullElse(tolerance, defaults.tolerance()),
        requireNonNullElse(stripeCount, defaults.stripeCount()),
        requireNonNullElse(spareCount, defaults.spareCount()),
        requireNonNullElse(shardCount, defaults.shardCount()),
        requireNonNullElse(readerReplicaCount, defaults.readerReplicaCount()),
        requireNonNullElse(gatewayCount, defaults.gatewayCount()));
  }
}
