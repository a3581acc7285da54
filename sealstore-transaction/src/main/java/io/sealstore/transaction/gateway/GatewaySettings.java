package io.sealstore.transaction.gateway;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * The sizes and intervals of a gateway.
 *
 * @param batchIntervalNanos the minimum time between two batches that are not full
 * @param barrierIntervalNanos the minimum time between two read barrier rounds
 * @param maxBatchBytes the size at which a batch is full
 * @param maxInFlightBytes the memory that admitted requests may hold
 */
public record GatewaySettings(
    long batchIntervalNanos, long barrierIntervalNanos, int maxBatchBytes, long maxInFlightBytes) {

  public static final GatewaySettings DEFAULT =
      new GatewaySettings(
          MICROSECONDS.toNanos(1000), MICROSECONDS.toNanos(1000), 256 << 10, 64 << 20);
}
