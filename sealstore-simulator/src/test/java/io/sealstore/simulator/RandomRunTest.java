package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.simulator.fault.FaultKind;
import io.sealstore.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Rerun a failed seed with {@code scripts/simulate --seed N --trace}. */
class RandomRunTest {
  private static final int SEED_COUNT = 300;

  /**
   * Each is reached by so many seeds that a change of the roles cannot make all of them miss it.
   */
  private static final List<String> RARE_PATHS =
      List.of(
          "append_losses_total",
          "checkpoint_abandons_total",
          "checkpoint_takeovers_total",
          "client_reused_reads_total",
          "client_unknown_outcomes_total",
          "disk_failed_reads",
          "disk_failed_flushes",
          "disk_lost_directory_changes",
          "disk_torn_files",
          "fault_lasting_clock_error",
          "feed_archive_reads_total",
          "filter_refreshes_total",
          "filter_reservations_total",
          "gateway_condition_retries_total",
          "gateway_discarded_uploads_total",
          "gateway_stale_mismatches_total",
          "layout_adopted_proposals_total",
          "layout_copied_entries_total",
          "layout_preemptions_total",
          "layout_sealed_no_ops_total",
          "node_left_former_logs",
          "node_refused_foreign_disks",
          "node_refused_former_disks",
          "oracle_checkpoint_pins",
          "oracle_expired_read_aborts",
          "oracle_past_deadline_aborts",
          "oracle_pins",
          "oracle_purges",
          "oracle_time_resets",
          "oracle_wrong_clock_readings",
          "reader_digest_comparisons_total",
          "reader_evictions_total",
          "reader_file_lookups_total",
          "reader_file_scans_total",
          "replay_duplicates_total",
          "replay_memory_full_total",
          "replay_snapshot_too_old_total",
          "replay_unknown_total",
          "restore_restarts_total",
          "restore_starts_total",
          "sequencer_holes_total",
          "storage_backlog_seals_total",
          "storage_damaged_entries_total",
          "storage_fenced_requests_total",
          "storage_recycled_files_total",
          "storage_repaired_entries_total",
          "storage_space_refusals_total",
          "workload_deadline_duplicates",
          "workload_deadline_forgotten",
          "workload_deadline_refusals",
          "workload_deadline_unknown",
          "workload_deleted_idempotency_keys",
          "workload_duplicate",
          "workload_feed_log_times",
          "workload_later_deletion_pages",
          "workload_lookup_committed",
          "workload_lookup_not_applied",
          "workload_named_feed_positions",
          "workload_not_applied_memory_full",
          "workload_partial_deletions");

  @Test
  void keepsEveryPropertyAndReachesRarePaths() {
    var coverage = new Coverage();
    LongStream.rangeClosed(1, SEED_COUNT)
        .parallel()
        .forEach(seed -> coverage.addRun(runWithCheckpointOracle(seed).getPathCounts()));

    List<String> expectedPaths = new ArrayList<>(RARE_PATHS);
    for (FaultKind kind : FaultKind.values()) {
      expectedPaths.add("fault_" + kind.name().toLowerCase(Locale.ROOT));
    }
    assertThat(expectedPaths).filteredOn(path -> coverage.getSeedCount(path) == 0).isEmpty();
  }

  @Test
  void reproducesRunFromSeed() {
    long previousHash = 0;
    for (long seed = 1; seed <= 10; seed++) {
      Simulation first = RandomRun.runSeed(seed);
      Simulation second = RandomRun.runSeed(seed);

      assertThat(second.getTraceHash()).isEqualTo(first.getTraceHash()).isNotEqualTo(previousHash);
      assertThat(second.getPathCounts()).isEqualTo(first.getPathCounts());
      previousHash = first.getTraceHash();
    }
  }

  @Test
  void tracesWithoutChangingRun() {
    var traced = new Simulation(/* seed= */ 1);
    int[] lineCount = {0};
    traced.setTraceOutput(_ -> lineCount[0]++);
    RandomRun.runSeed(traced, _ -> {});

    assertThat(lineCount[0]).isPositive();
    assertThat(traced.getTraceHash()).isEqualTo(RandomRun.runSeed(1).getTraceHash());
  }

  private static Simulation runWithCheckpointOracle(long seed) {
    List<CheckpointTimeOracle> oracles = new ArrayList<>();
    Simulation simulation =
        RandomRun.runSeed(
            new Simulation(seed), cluster -> oracles.add(new CheckpointTimeOracle(cluster)));
    oracles.getFirst().checkCheckpoints();
    return simulation;
  }
}
