package io.sealstore.transaction.checkpoint;

import static io.sealstore.transaction.checkpoint.CheckpointSettings.DEFAULT;
import static io.sealstore.transaction.checkpoint.CheckpointSettings.SEPARATE_HOSTS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointCycleTest {
  private static final long GB = 1_000_000_000;

  @Test
  void writesHalfAByteOfCheckpointPerLogByteOnLargeDisks() {
    var cycle = CheckpointCycle.create(DEFAULT, GB, 4, Long.MAX_VALUE);

    assertThat(cycle.intervalBytes()).isEqualTo(2 * GB);
    assertThat(cycle.windowBytes()).isEqualTo(GB / 2);
  }

  @Test
  void staggersFirstCheckpointsAfterBulkLoad() {
    var cycle = CheckpointCycle.create(DEFAULT, GB, 4, Long.MAX_VALUE);

    assertThat(
            IntStream.range(0, 4)
                .mapToLong(shard -> Math.round(cycle.computeDueLogBytes(shard, new long[4]) / 1e6)))
        .containsExactly(1200L, 1700L, 2200L, 2700L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 8})
  void boundsLogThatRestartReplays(int shardCount) {
    var cycle = CheckpointCycle.create(DEFAULT, 5 * GB, shardCount, Long.MAX_VALUE);

    assertThat(cycle.intervalBytes() + cycle.windowBytes()).isBetween(9 * GB, 10 * GB);
  }

  @ParameterizedTest
  @CsvSource({"1000, 2000", "4000, 5200", "8000, 8000"})
  void shortensIntervalOnSeparateHostsDownToCheckpointSize(long checkpointMb, long expectedMb) {
    var cycle = CheckpointCycle.create(SEPARATE_HOSTS, checkpointMb * 1_000_000, 4, Long.MAX_VALUE);

    assertThat(cycle.intervalBytes()).isEqualTo(expectedMb * 1_000_000);
  }

  @Test
  void shortensIntervalForSmallDisksButNotWithoutBound() {
    assertThat(CheckpointCycle.create(DEFAULT, 4 * GB, 1, 16 * GB).intervalBytes())
        .isBetween(3 * GB, 4 * GB);
    assertThat(CheckpointCycle.create(DEFAULT, 4 * GB, 1, 0).intervalBytes()).isEqualTo(2 * GB);
  }

  @Test
  void spreadsShardsEvenlyAfterSimultaneousCheckpoints() {
    var cycle = new CheckpointCycle(800, 200, 0, false);
    long[] startLogBytesByShard = new long[8];
    List<Long> starts = new ArrayList<>();

    for (long logBytes = 0; logBytes < 8 * cycle.intervalBytes(); logBytes++) {
      for (int shard = 0; shard < startLogBytesByShard.length; shard++) {
        if (logBytes >= cycle.computeDueLogBytes(shard, startLogBytesByShard)) {
          assertThat(logBytes - startLogBytesByShard[shard]).isBetween(480L, 800L);
          startLogBytesByShard[shard] = logBytes;
          starts.add(logBytes);
        }
      }
    }

    for (int index = starts.size() / 2; index < starts.size(); index++) {
      assertThat(starts.get(index) - starts.get(index - 1)).isEqualTo(100);
    }
  }
}
