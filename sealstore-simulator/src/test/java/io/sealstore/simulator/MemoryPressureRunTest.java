package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Random runs in which the data always exceeds the readers' memory. */
class MemoryPressureRunTest {
  private static final int SEED_COUNT = 12;

  private static final List<String> EXPECTED_PATHS =
      List.of(
          "oracle_purges",
          "reader_comparisons_total",
          "reader_evictions_total",
          "reader_file_lookups_total",
          "reader_file_scans_total",
          "reader_omitted_values_total",
          "restore_starts_total");

  @Test
  void staysWithinMemoryAndRecovers() {
    var coverage = new Coverage();
    LongStream.rangeClosed(1, SEED_COUNT)
        .parallel()
        .forEach(seed -> coverage.addRun(MemoryPressureRun.runSeed(seed).getPathCounts()));

    assertThat(EXPECTED_PATHS).filteredOn(path -> coverage.getSeedCount(path) == 0).isEmpty();
  }
}
