package io.sealstore.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.log.GatewayWeight;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LatencyWeightTest {
  /** With the tolerated delay of 2 ms, 118 ms are three times as much. */
  private static final long REFERENCE_NANOS = MILLISECONDS.toNanos(38);

  private final LatencyWeight weight = new LatencyWeight();

  @ParameterizedTest(name = "isOverloaded={0} isLoadShifting={1}")
  @CsvSource({"false, false, 73, 95", "true, false, 8, 50", "true, true, 8, 95"})
  void takesFirstStepSoonerWhileRefusing(
      boolean isOverloaded, boolean isLoadShifting, int expectedSampleCount, int expectedWeight) {
    for (int count = 0; count < 20; count++) {
      weight.addSample(REFERENCE_NANOS, REFERENCE_NANOS, false, false);
    }

    int sampleCount = 0;
    for (; weight.getWeight() == GatewayWeight.FULL && sampleCount < 100; sampleCount++) {
      weight.addSample(MILLISECONDS.toNanos(118), REFERENCE_NANOS, isLoadShifting, isOverloaded);
    }

    assertThat(sampleCount).isEqualTo(expectedSampleCount);
    assertThat(weight.getWeight()).isEqualTo(expectedWeight);
  }

  /** The reference is the smoothed latency of an equal node, as of its previous sample. */
  @ParameterizedTest
  @ValueSource(ints = {200, 500, 2000})
  void keepsClientsWhenLatencyOfAllNodesRisesAtOnce(int latencyMillis) {
    var other = new LatencyWeight();
    for (int count = 0; count < 60; count++) {
      boolean isOverloaded = count >= 20;
      long latencyNanos = MILLISECONDS.toNanos(isOverloaded ? latencyMillis : 5);
      weight.addSample(latencyNanos, other.getLatencyNanos(), false, isOverloaded);
      other.addSample(latencyNanos, latencyNanos, false, isOverloaded);

      assertThat(weight.getWeight()).isEqualTo(GatewayWeight.FULL);
    }
  }

  @Test
  void discardsEvidenceAgainstReferenceThatThenRises() {
    // The median needs half a second to follow, and this node stays at four times that by chance.
    long[] referenceMillis = {1, 1, 1, 4, 6, 12, 15};
    for (int count = -10; count < 35; count++) {
      long latencyMillis = count < 0 ? 1 : 60;
      long reference = referenceMillis[Math.clamp(count, 0, referenceMillis.length - 1)];
      weight.addSample(
          MILLISECONDS.toNanos(latencyMillis), MILLISECONDS.toNanos(reference), false, false);
    }

    assertThat(weight.getWeight()).isEqualTo(GatewayWeight.FULL);
  }

  /** Single probes take from a third to three times the median. */
  @Test
  void keepsClientsWhileAllNodesAreOverloaded() {
    var random = new SplittableRandom(1);
    for (int count = 0; count < 6000; count++) {
      long latencyNanos = (long) (REFERENCE_NANOS * StrictMath.pow(3, random.nextDouble(-1, 1)));
      weight.addSample(latencyNanos, REFERENCE_NANOS, false, /* isOverloaded= */ true);

      assertThat(weight.getWeight()).isEqualTo(GatewayWeight.FULL);
    }
  }
}
