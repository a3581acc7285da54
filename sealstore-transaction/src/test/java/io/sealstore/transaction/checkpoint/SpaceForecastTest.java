package io.sealstore.transaction.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.message.LayoutMessage.DiskBudget;
import org.junit.jupiter.api.Test;

class SpaceForecastTest {
  private static final long[] STAGGERED_STARTS = {0, 200, 400};
  private static final long[] SIMULTANEOUS_STARTS = {0, 0, 0};

  @Test
  void needsHeadroomForAllShardsOnlyAfterSimultaneousCheckpoints() {
    assertThat(computeSpeedup(STAGGERED_STARTS, 600)).isEqualTo(1);
    assertThat(computeSpeedup(SIMULTANEOUS_STARTS, 1400)).isEqualTo(1);
    assertThat(computeSpeedup(SIMULTANEOUS_STARTS, 1500)).isLessThan(1);
  }

  @Test
  void exceedsMarginSpeedupOnlyToAvoidRefusal() {
    assertThat(computeSpeedup(STAGGERED_STARTS, 400)).isEqualTo(SpaceForecast.MAX_MARGIN_SPEEDUP);
    assertThat(computeSpeedup(STAGGERED_STARTS, 300)).isEqualTo(2.5);
    assertThat(computeSpeedup(STAGGERED_STARTS, -100)).isEqualTo(4);
  }

  /** Each shard writes 200 bytes during 200 bytes of batches, and the margin is 200 bytes. */
  private static double computeSpeedup(long[] startLogBytesByShard, long headroomBytes) {
    var cycle = new CheckpointCycle(600, 200, 0, true);
    var budget = new DiskBudget(2000, headroomBytes, 600);
    return new SpaceForecast(cycle, budget, 600, startLogBytesByShard).computeSpeedup(0, 1);
  }
}
