package io.sealstore.simulator;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.log.StagingSettings;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.log.storage.StorageSettings;
import io.sealstore.log.storage.file.FileSettings;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import io.sealstore.transaction.gateway.GatewaySettings;
import io.sealstore.transaction.reader.ReaderSettings;
import io.sealstore.transaction.replay.ReplayFormat;
import io.sealstore.transaction.store.StoreSettings;
import java.util.function.LongBinaryOperator;

/** Settings with which a few hundred transactions cause eviction, checkpoints and trim. */
final class TinySettings {
  private static final double EVICTION_RATE = 0.4;

  /** Picks a value from the range between its two arguments. */
  private final LongBinaryOperator picker;

  private TinySettings(LongBinaryOperator picker) {
    this.picker = picker;
  }

  /** Returns the geometric mean of each range, with the production timeouts of failover. */
  static NodeSettings createFixedSettings() {
    return new TinySettings((low, high) -> (long) Math.sqrt((double) low * high))
        .createSettings(LayoutSettings.DEFAULT, /* hasTinyParts= */ false);
  }

  static NodeSettings drawSettings(Simulation simulation) {
    var settings = new TinySettings(simulation::drawLogUniform);
    return settings
        .createSettings(
            simulation.drawBoolean(0.2) ? LayoutSettings.DEFAULT : settings.createLayoutSettings(),
            /* hasTinyParts= */ true)
        .withStaging(
            simulation.drawBoolean(0.5) ? StagingSettings.OFF : settings.createStagingSettings())
        .withReaderCacheSize(
            simulation.drawBoolean(EVICTION_RATE)
                ? settings.pickValue(256, 64 << 10)
                : Long.MAX_VALUE);
  }

  /** A low limit makes some batches wait for their transfer. */
  private StagingSettings createStagingSettings() {
    return new StagingSettings(
        /* isEnabled= */ true,
        /* transferBytes= */ pickValue(512, 64 << 10),
        /* intervalNanos= */ MICROSECONDS.toNanos(pickValue(100, 20_000)));
  }

  private NodeSettings createSettings(LayoutSettings layout, boolean hasTinyParts) {
    GatewaySettings defaults = GatewaySettings.DEFAULT;
    long maxInFlightBytes = pickValue(8 << 10, 8 << 20);
    // As in production, a bounded number of parts holds everything that is admitted.
    long partBytes = defaults.partBytes() * maxInFlightBytes / defaults.maxInFlightBytes();
    var gateway =
        new GatewaySettings(
            /* batchIntervalNanos= */ MICROSECONDS.toNanos(pickValue(100, 10_000)),
            /* barrierIntervalNanos= */ MICROSECONDS.toNanos(pickValue(100, 5000)),
            /* maxBatchBytes= */ pickValue(1 << 10, 256 << 10),
            hasTinyParts ? (int) partBytes : defaults.partBytes(),
            maxInFlightBytes,
            StagingSettings.OFF);
    return new NodeSettings(layout, createStorageSettings(), createReaderSettings(), gateway);
  }

  /** Shorter timeouts put more epoch changes into each simulated second. */
  private LayoutSettings createLayoutSettings() {
    long heartbeatNanos = MILLISECONDS.toNanos(pickValue(50, 100));
    return new LayoutSettings(
        /* tickNanos= */ MILLISECONDS.toNanos(25),
        /* heartbeatIntervalNanos= */ heartbeatNanos,
        /* silenceTimeoutNanos= */ heartbeatNanos * pickValue(3, 6),
        /* stallTimeoutNanos= */ MILLISECONDS.toNanos(pickValue(300, 1000)),
        /* replacementDelayNanos= */ MILLISECONDS.toNanos(pickValue(20, 300)),
        /* takeoverDelayNanos= */ MILLISECONDS.toNanos(pickValue(5, 75)),
        /* sealGraceNanos= */ MILLISECONDS.toNanos(pickValue(10, 50)),
        /* phaseTimeoutNanos= */ MILLISECONDS.toNanos(pickValue(250, 1000)));
  }

  private StorageSettings createStorageSettings() {
    var files =
        new FileSettings(
            SimulatedDirectory.SECTOR_BYTES,
            /* minFileBytes= */ 8 << 10,
            /* maxFileBytes= */ 8192 * pickValue(2, 8),
            /* chunkBytes= */ 4096 * pickValue(1, 4),
            /* minFreeBytes= */ 64 << 10,
            /* reserveFileBytes= */ 24 << 10);
    return new StorageSettings(
        files,
        /* maxBacklogBytes= */ pickValue(8 << 10, 8 << 20),
        /* cacheBytes= */ pickValue(256, 256 << 10),
        /* maxReplyBytes= */ pickValue(1 << 10, 64 << 10),
        /* maxReadBytes= */ pickValue(2 << 10, 128 << 10),
        /* maxPeerQueueBytes= */ pickValue(4 << 10, 1 << 20),
        /* repairBytesPerSecond= */ pickValue(128 << 10, 16 << 20),
        /* scrubBytesPerSecond= */ pickValue(4 << 10, 256 << 10));
  }

  private ReaderSettings createReaderSettings() {
    var format =
        new ReplayFormat(
            /* generationCount= */ pickValue(2, 6),
            /* writesPerGeneration= */ pickValue(4, 100),
            /* sortKeyBytesPerGeneration= */ pickValue(100, 2000),
            /* clientsPerGeneration= */ pickValue(4, 100),
            /* maxRangeSteps= */ pickValue(4, 1000),
            /* maxCounterCount= */ 1 << 10);
    var checkpoints =
        new CheckpointSettings(
            /* minLogBytes= */ pickValue(1 << 10, 64 << 10),
            CheckpointSettings.DEFAULT.maxReplayBytes(),
            /* stepBytes= */ pickValue(256, 8 << 10),
            /* minBytesPerSecond= */ pickValue(32 << 10, 4 << 20),
            /* takeoverDelayNanos= */ MILLISECONDS.toNanos(pickValue(10, 1000)),
            /* minTrimDelayNanos= */ MILLISECONDS.toNanos(pickValue(1, 1000)));
    return new ReaderSettings(
        format,
        StoreSettings.ofTinySizes(/* maxUndoBytes= */ pickValue(2 << 10, 256 << 10)),
        checkpoints,

        /* maxReplyBytes= */ pickValue(32, 64 << 10),
        /* maxQueuedBytes= */ pickValue(2 << 10, 2 << 20),
        /* snapshotRetentionNanos= */ MILLISECONDS.toNanos(pickValue(300, 30_000)),
        /* digestHistorySize= */ 256,
        /* memoryLimitBytes= */ Long.MAX_VALUE,
        /* counterLimitBytes= */ Long.MAX_VALUE,
        /* cacheBytes= */ Long.MAX_VALUE);
  }

  private int pickValue(int minimum, int maximum) {
    return Math.toIntExact(picker.applyAsLong(minimum, maximum));
  }
}
