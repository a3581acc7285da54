package io.sealstore.protocol.log;

/**
 * What a gateway has measured end to end.
 *
 * @param isStalled whether its commits, or its reads of some shard, do not complete
 * @param weight its {@link GatewayWeight}
 * @param latencyNanos the smoothed latency of its probe reads
 */
public record GatewayState(boolean isStalled, int weight, long latencyNanos) {
  /** The state of a node that has completed nothing, or is no gateway. */
  public static final GatewayState INITIAL = new GatewayState(true, GatewayWeight.FULL, 0);
}
