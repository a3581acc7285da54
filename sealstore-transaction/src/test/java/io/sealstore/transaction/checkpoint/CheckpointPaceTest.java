package io.sealstore.transaction.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sealstore.protocol.message.LayoutMessage.DiskBudget;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Checkpoint;
import io.sealstore.transaction.checkpoint.CheckpointPace.LogPoint;
import org.junit.jupiter.api.Test;

class CheckpointPaceTest {
  private static final long GIGABYTE = 1_000_000_000;
  private static final LogPoint ORIGIN = new LogPoint(0, 0);
  private static final DiskBudget SMALL_DISKS =
      new DiskBudget(16 * GIGABYTE, 0, 0, 4096, 0, new long[0]);

  @Test
  void boundsReplayOfRestart() {
    CheckpointPace pace = createPace(1, DiskBudget.UNLIMITED);
    var end = new LogPoint(1, CheckpointSettings.SEPARATE_HOSTS.maxReplayBytes());

    assertThat(pace.countCycles(ORIGIN, end))
        .isCloseTo(CheckpointPace.MAX_REPLAYED_CYCLES, within(1e-6));
  }

  @Test
  void shortensCycleOnlyIfCompressedCheckpointsDoNotFit() {
    var end = new LogPoint(1, GIGABYTE);
    double unlimitedCycles = createPace(1, DiskBudget.UNLIMITED).countCycles(ORIGIN, end);

    assertThat(createPace(1, SMALL_DISKS).countCycles(ORIGIN, end)).isGreaterThan(unlimitedCycles);
    assertThat(createPace(0.6, SMALL_DISKS).countCycles(ORIGIN, end)).isEqualTo(unlimitedCycles);
  }

  @Test
  void countsNoAgeForBulkLoad() {
    CheckpointPace pace = createPace(1, DiskBudget.UNLIMITED);

    assertThat(pace.computeAge(Checkpoint.NONE, new LogPoint(1000, 5 * GIGABYTE))).isLessThan(0.01);
  }

  private static CheckpointPace createPace(double compressionRatio, DiskBudget budget) {
    return CheckpointPace.create(
        CheckpointSettings.SEPARATE_HOSTS,
        5_700_000_000L,
        compressionRatio,
        budget,
        /* isFirstCycle= */ false);
  }
}
