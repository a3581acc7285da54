package io.sealstore.transaction.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.LogMessage.Watermark;
import io.sealstore.protocol.message.LogMessage.WatermarkRequest;
import io.sealstore.protocol.runtime.Environment;
import java.util.Arrays;

/**
 * Measures the queueing delay of this gateway: by how much a timer and a round trip to the
 * sequencer take longer than their minimum. Every gateway does the same work for this, whatever its
 * clients do and wherever it is, so the results of two gateways can be compared.
 */
final class DelayMonitor {
  /** The intervals are random, because a fixed one could coincide with a periodic stall. */
  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(80);

  private static final long PROBE_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);
  private static final int WINDOW_SAMPLE_COUNT = 5;
  private static final long NO_PROBE = 0;

  private final NodeContext context;
  private final Environment environment;
  private final Runnable windowListener;
  private final long[] samplesNanos = new long[WINDOW_SAMPLE_COUNT];
  private long sampleCount;
  private long minRoundTripNanos = PROBE_TIMEOUT_NANOS;
  private long probeId = NO_PROBE;
  private long probeNanos;
  private long timerDelayNanos;

  /** Calls {@code windowListener} whenever all samples have been replaced. */
  DelayMonitor(NodeContext context, Runnable windowListener) {
    this.context = context;
    this.environment = context.environment();
    this.windowListener = windowListener;
    environment.addMessageHandler(Watermark.class, (_, reply) -> handleWatermark(reply));
    context.layouts().addListener(_ -> startEpoch());
    scheduleProbe();
  }

  /** Returns the median of the last samples, which a single pause does not change. */
  long getDelayNanos() {
    long[] sortedNanos = samplesNanos.clone();
    Arrays.sort(sortedNanos);
    return sortedNanos[WINDOW_SAMPLE_COUNT / 2];
  }

  long getLastSampleNanos() {
    return samplesNanos[Math.floorMod(sampleCount - 1, WINDOW_SAMPLE_COUNT)];
  }

  private void startEpoch() {
    Arrays.fill(samplesNanos, 0);
    minRoundTripNanos = PROBE_TIMEOUT_NANOS;
    probeId = NO_PROBE;
  }

  private void scheduleProbe() {
    long intervalNanos = environment.getRandom().nextLong(MAX_INTERVAL_NANOS);
    long dueNanos = environment.getNanoTime() + intervalNanos;
    environment.schedule(intervalNanos, () -> sendProbe(dueNanos));
  }

  private void sendProbe(long dueNanos) {
    long nowNanos = environment.getNanoTime();
    if (probeId != NO_PROBE && nowNanos - probeNanos >= PROBE_TIMEOUT_NANOS) {
      addSample(PROBE_TIMEOUT_NANOS);
    }
    Layout layout = context.layouts().getLayout();
    if (probeId == NO_PROBE && layout.isBootstrapped()) {
      probeId = environment.createRequestId();
      probeNanos = nowNanos;
      timerDelayNanos = nowNanos - dueNanos;
      environment
          .getPeer(layout.sequencer().nodeId())
          .send(new WatermarkRequest(layout.epoch(), probeId));
    }
    scheduleProbe();
  }

  private void handleWatermark(Watermark reply) {
    if (reply.requestId() == probeId) {
      long roundTripNanos = environment.getNanoTime() - probeNanos;
      minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
      addSample(timerDelayNanos + roundTripNanos - minRoundTripNanos);
    }
  }

  private void addSample(long delayNanos) {
    probeId = NO_PROBE;
    samplesNanos[(int) (sampleCount++ % WINDOW_SAMPLE_COUNT)] = delayNanos;
    if (sampleCount % WINDOW_SAMPLE_COUNT == 0) {
      windowListener.run();
    }
  }
}
