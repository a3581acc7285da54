package io.sealstore.simulator.conformance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.Accepted;
import io.sealstore.protocol.message.LayoutMessage.Copied;
import io.sealstore.protocol.message.LayoutMessage.LayoutReport;
import io.sealstore.protocol.message.LayoutMessage.Promise;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.protocol.message.LogMessage.Acknowledge;
import io.sealstore.protocol.message.LogMessage.Bind;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.message.ReaderMessage.Verdicts;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Verdict;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks traces of the roles against the Promela actions. The drivers stay in target/traces. */
class ConformanceTest {
  private static final int SEED_COUNT = Integer.getInteger("conformance.seedCount", 9);
  private static final Trace RECOVERY = Scenario.recordTrace(1, 1, 0, FaultScripts::runRecovery);
  private static final Trace STAGED_RECOVERY =
      Scenario.recordStagedTrace(1, 2, 0, FaultScripts::runRecovery);
  private static final Trace LAYOUT_FAULTS =
      Scenario.recordTrace(2, 1, 1, FaultScripts::runLayoutFaults);

  @Test
  void acceptsHolesCopiesRestartsAndEmptyDisk() {
    assertThat(checkTrace("recovery", RECOVERY))
        .contains(
            "send_WriteMarkers",
            "handle_WriteMarkers",
            "handle_Copied",
            "restart_sequencer",
            "restart_node",
            "restart_with_empty_disk",
            "layouts[2].first_offset");
  }

  @Test
  void acceptsStagedBatches() {
    assertThat(checkTrace("staging", STAGED_RECOVERY))
        .contains(
            "handle_BindRequest",
            "send_Bind(",
            "handle_Stage",
            "send_WriteMarkers",
            "handle_Copied",
            "restart_sequencer");
  }

  @Test
  void rejectsRequestThatIsBoundTwice() {
    List<Bind.Part> parts = List.of(new Bind.Part(1, 1, new byte[0]));
    Trace trace =
        STAGED_RECOVERY.withReplacedMessages(
            Bind.class, old -> new Bind(old.epoch(), old.offset(), parts, false));

    assertRejected(LogTranslator.translateTrace(trace), "handle_BindRequest");
  }

  @Test
  void acceptsTwoStripes() {
    assertThat(checkTrace("stripes", Scenario.recordTrace(3, 2, 0, FaultScripts::runRecovery)))
        .contains("handle_Write(5", "handle_Copied", "layouts[2].first_offset");
  }

  @Test
  void acceptsAdoptedProposalAndRestartedLayoutServers() {
    assertThat(checkTrace("layout", LAYOUT_FAULTS))
        .contains("restart_server", "restart_with_empty_disk", "handle_LayoutReport")
        .containsPattern("accepted_ballot == [1-9]");
  }

  @Test
  void acceptsPowerLossDuringFsync() {
    assertThat(checkTrace("fsync", Scenario.recordTrace(5, 1, 0, FaultScripts::runPowerLoss)))
        .contains("restart_node(0)", "restart_node(1)", "restart_node(2)", "reported_entries");
  }

  @Test
  void acceptsTrimBeforeSeal() {
    assertThat(checkTrace("trim", Scenario.recordTrace(6, 1, 0, FaultScripts::runTrim)))
        .containsPattern("handle_Trim.*sealed_trim_offset == [1-9]");
  }

  @Test
  void acceptsOldDisk() {
    assertThat(checkTrace("old-disk", Scenario.recordTrace(7, 1, 0, FaultScripts::runOldDisk)))
        .containsPattern("restart_with_backup.*HAS_START_RECORD\\(0, 1\\) == false.*layouts.2");
  }

  @Test
  void acceptsResubmissionsAndEviction() {
    String steps =
        LongStream.rangeClosed(4, 7)
            .mapToObj(seed ->
                checkTrace(
                    "replay-trace-" + seed,
                    Scenario.recordTrace(seed, 1, 0, scenario -> scenario.submitBatches(100))))
            .collect(joining());

    // One trace can lack a rare verdict. Each has neither a restore nor a full reader.
    for (Verdict verdict :
        EnumSet.complementOf(EnumSet.of(Verdict.RESTORING, Verdict.MEMORY_FULL))) {
      assertThat(steps).contains("resultVerdict == " + verdict);
    }
  }

  @Test
  void acceptsBarriersValidationsAndRetriesOfClient() {
    String steps =
        checkDrivers(
            "client", seed -> ReadTranslator.translateTrace(ClientScript.recordTrace(seed)));

    assertThat(steps)
        .contains(
            "reuse_write",
            "confirm_reuse",
            "begin_transaction(1)",
            "take_barrier",
            "finish_without_writes(), (phase == DONE)",
            "validate_reads(0), (phase == DONE)",
            "validate_reads(0), (phase == READING)",
            "commit_attempt",
            "abandon_attempt");
  }

  @Test
  void acceptsContentsOfCheckpointsAndTrims() {
    String steps =
        checkDrivers(
            "checkpoint",
            seed -> CheckpointTranslator.translateTrace(Scenario.recordCheckpointTrace(seed)));

    assertThat(steps)
        .containsPattern("conflicts.evictedPosition == [1-9]")
        .containsPattern("clients.evictedPosition == [1-9]")
        .containsPattern("counter == [1-9]")
        .containsPattern("safePosition >= [1-9]")
        // The writer replays between two records.
        .containsPattern("chunkValues.\\d. == \\d+\\), replay_next");
  }

  @Test
  void acceptsRandomFaults() {
    LongStream.rangeClosed(1, SEED_COUNT)
        .parallel()
        .forEach(seed -> {
          checkTrace("seed-" + seed, Scenario.recordRandomTrace(seed, /* isStaged= */ false));
          checkTrace("staged-seed-" + seed, Scenario.recordRandomTrace(seed, /* isStaged= */ true));
        });
  }

  @Test
  void rejectsReleaseWithOneAcknowledgement() {
    Trace trace =
        RECOVERY.withoutEvents(event ->
            event.message() instanceof Acknowledge && !event.getNodeId().equals("storage-0"));

    assertRejected(LogTranslator.translateTrace(trace), "send_Release");
  }

  @Test
  void rejectsHoleThatIsReleasedAsEntry() {
    Trace trace =
        RECOVERY.withReplacedMessages(
            Release.class,
            old ->
                new Release(
                    old.epoch(), old.fromOffset(), old.toOffset(), new long[0], old.trimOffset()));

    assertRejected(LogTranslator.translateTrace(trace), "!= NO_OP");
  }

  /** Disk 0 is the node's intact disk, and disk 1 an empty one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rejectsAcknowledgementOfRestartedNode(int diskNumber) {
    // This replica misses the seal. Another one's seal reply would fail the trace at an earlier
    // step.
    String nodeId = RECOVERY.getLayout(1).stripes().getFirst().getNodeIds().getLast();
    Event first =
        RECOVERY.events().stream()
            .filter(event -> event.getNodeId().equals(nodeId))
            .filter(event -> event.isSend() && event.message() instanceof Acknowledge)
            .findFirst()
            .orElseThrow();
    var restarted = new Member(first.getNodeId(), 1);
    var forged = new Event(true, restarted, diskNumber, 0, first.message());
    Trace trace = RECOVERY.withReplacedEvents(event -> event.equals(first) ? forged : event);

    assertRejected(LogTranslator.translateTrace(trace), "IS_SERVING");
  }

  @Test
  void rejectsSealReplyWithoutAcknowledgedEntries() {
    Trace trace =
        RECOVERY.withReplacedMessages(
            Sealed.class,
            old ->
                new Sealed(
                    old.requestId(),
                    old.replica(),
                    old.startIncarnations(),
                    old.highestEpoch(),
                    old.trimOffset(),
                    old.releasedOffset(),
                    new long[0],
                    old.markerOffsets(),
                    old.lostOffset()));

    assertRejected(LogTranslator.translateTrace(trace), "reported_entries");
  }

  @Test
  void rejectsLayoutWithoutCopies() {
    assertRejected(
        LogTranslator.translateTrace(removeMessages(RECOVERY, Copied.class)), "propose_layout");
  }

  @Test
  void rejectsPaxosStepsWithoutQuorum() {
    Map.of(
            Promise.class, "send_Accept",
            Accepted.class, "send_NewLayout",
            LayoutReport.class, "handle_Pr")
        .forEach((type, step) ->
            assertRejected(
                LayoutTranslator.translateTrace(removeMessages(LAYOUT_FAULTS, type)), step));
  }

  @Test
  void rejectsWrongVerdict() {
    Function<Outcome, Outcome> commit = old -> new Outcome(Verdict.COMMITTED, old.position(), 0);
    Trace trace =
        RECOVERY.withReplacedMessages(
            Verdicts.class,
            old ->
                new Verdicts(
                    old.batchId(),
                    old.offset(),
                    old.outcomes().stream().map(commit).toList(),
                    old.logTimeMillis()));

    assertRejected(ReplayTranslator.translateTrace(trace), "resultVerdict == COMMITTED");
  }

  /** Returns the steps that the three models accepted. */
  private static String checkTrace(String name, Trace trace) {
    var steps = new StringBuilder();
    Map.of(
            "log", LogTranslator.translateTrace(trace),
            "layout", LayoutTranslator.translateTrace(trace),
            "replay", ReplayTranslator.translateTrace(trace))
        .forEach((model, driver) -> {
          Optional<String> rejected = driver.findRejectedStep(getFile(name + "-" + model));
          assertThat(rejected).isEmpty();
          steps.append(driver.getSteps());
        });
    return steps.toString();
  }

  /** Returns the accepted steps of one driver for each seed. */
  private static String checkDrivers(String name, LongFunction<Driver> translator) {
    return LongStream.rangeClosed(1, SEED_COUNT)
        .parallel()
        .mapToObj(seed -> {
          Driver driver = translator.apply(seed);
          assertThat(driver.findRejectedStep(getFile(name + "-" + seed))).isEmpty();
          return driver.getSteps();
        })
        .toList()
        .toString();
  }

  private static void assertRejected(Driver driver, String expectedStep) {
    assertThat(driver.findRejectedStep(getFile("corrupted")))
        .get()
        .asString()
        .contains(expectedStep);
  }

  private static Trace removeMessages(Trace trace, Class<? extends Message> type) {
    return trace.withoutEvents(event -> type.isInstance(event.message()));
  }

  private static Path getFile(String name) {
    return Path.of(
        System.getProperty("conformance.directory", "target/traces"), name, "driver.pml");
  }
}
