package io.sealstore.transaction.gateway;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.sealstore.log.StagingSettings;

/**
 * The sizes and intervals of a gateway.
 *
 * @param batchIntervalNanos the minimum time between two batches that are not full
 * @param barrierIntervalNanos the minimum time between two read barrier rounds
 * @param maxBatchBytes the size at which a batch is full
 * @param partBytes the size of the parts of a large commit
 * @param maxInFlightBytes the memory that admitted requests may hold
 * @param staging which batches go to a stripe before they have an offset
 */
public record GatewaySettings(
    long batchIntervalNanos,
    long barrierIntervalNanos,
    int maxBatchBytes,
    int partBytes,
    long maxInFlightBytes,
    StagingSettings staging) {

  public static final GatewaySettings DEFAULT =
      new GatewaySettings(
          MICROSECONDS.toNanos(1000),
          MICROSECONDS.toNanos(1000),
          256 << 10,
          128 << 10,
          64 << 20,
          StagingSettings.OFF);

  public GatewaySettings withStaging(StagingSettings newStaging) {
    return new GatewaySettings(
        batchIntervalNanos,
        barrierIntervalNanos,
        maxBatchBytes,
        partBytes,
        maxInFlightBytes,
        newStaging);
  }
}
