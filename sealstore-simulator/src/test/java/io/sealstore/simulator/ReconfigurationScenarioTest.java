package io.sealstore.simulator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.fault.LastingFaults;
import io.sealstore.simulator.fault.LastingFaults.Kind;
import io.sealstore.simulator.oracle.LogOracle.Decision;
import io.sealstore.simulator.runtime.MessageFaults;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Faults of single roles and links, alone and during an epoch change. */
class ReconfigurationScenarioTest extends LoadedScenario {
  static Stream<Arguments> createRoleFaults() {
    return Stream.of(Role.values())
        .flatMap(role -> Stream.of(Kind.values()).map(fault -> Arguments.of(role, fault)));
  }

  @ParameterizedTest
  @MethodSource("createRoleFaults")
  void commitsDuringFaultOfRole(Role role, Kind fault) {
    Runnable repair =
        startFault(
            role == Role.SEQUENCER ? cluster.getSequencer() : cluster.getNodes(role).getFirst(),
            fault);
    workload.waitUntilCommitsResume();
    repair.run();
  }

  @ParameterizedTest
  @MethodSource("createRoleFaults")
  void commitsAfterFaultOfRoleDuringSeal(Role role, Kind fault) {
    MessageRule heldReplies = cluster.holdMessages(Sealed.class);
    SimulatedNode sequencer = cluster.getSequencer();
    sequencer.kill();
    sequencer.start();
    String controllerId = waitForMessage(heldReplies).receiverId();

    // The last sequencer is the standby that the controller plans to name.
    Runnable repair =
        startFault(
            role == Role.LAYOUT ? cluster.getNode(controllerId) : cluster.getNodes(role).getLast(),
            fault);
    heldReplies.releaseMessages();

    workload.waitUntilCommitsResume();
    assertThat(cluster.getLayout().epoch()).isGreaterThan(1);
    repair.run();
  }

  @Test
  void keepsWriteThatIsQueuedForDiskAtSeal() {
    MessageRule heldWrites = cluster.holdMessages(Write.class);
    var write = (Write) waitForMessage(heldWrites).message();
    cluster.getSequencer().kill();
    cluster.getReplicas(0).forEach(replica -> replica.setDiskLatency(MILLISECONDS.toNanos(100)));
    heldWrites.releaseMessages();

    waitForEpoch(2);

    assertThat(cluster.getReplicas(0))
        .allMatch(replica -> replica.getCounter("storage_backlog_seals") > 0);
    assertThat(cluster.getLogOracle().getDecision(write.offset()))
        .extracting(Decision::epoch, Decision::entry)
        .containsExactly(1L, write.entry());
    cluster
        .getReplicas(0)
        .forEach(replica -> replica.setDiskLatency(cluster.getSpec().diskLatencyNanos()));
  }

  @Test
  void discardsWriteThatOnlyUnsealedReplicaAccepts() {
    MessageRule heldWrites =
        holdMessages(Write.class, sent -> ((Write) sent.message()).epoch() == 1);
    var write = (Write) waitForMessage(heldWrites).message();
    SimulatedNode unsealedReplica = cluster.getNode("storage-0");
    MessageRule lostMessages =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.receiverId().equals(unsealedReplica.getId())
                    && sent.senderId().startsWith("layout-"));
    cluster.getSequencer().kill();
    waitForEpoch(2);

    long acceptedCount = unsealedReplica.getCounter("storage_accepted_entries");
    heldWrites.releaseMessages();
    waitForCounter(unsealedReplica, "storage_accepted_entries", acceptedCount + 1);
    lostMessages.dropMessages();
    workload.waitUntilCommitsResume();

    // Epoch 2 can give the offset to a copy of the same entry.
    assertThat(cluster.getLogOracle().getDecision(write.offset()))
        .matches(decision -> decision.epoch() > 1 || decision.entry() == null);
  }

  @Test
  void recoversNoSlowerAfterManyControllersDieAfterSeal() {
    MessageRule heldReplies = cluster.holdMessages(Sealed.class);
    cluster.getSequencer().kill();
    for (int crashCount = 0; crashCount < 20; crashCount++) {
      SimulatedNode controller = cluster.getNode(waitForMessage(heldReplies).receiverId());
      controller.kill();
      cluster.runFor(Duration.ofMillis(1));
      heldReplies.dropMessages();
      heldReplies = cluster.holdMessages(Sealed.class);
      controller.start();
    }
    assertThat(cluster.getLayout().epoch()).isEqualTo(1);

    heldReplies.releaseMessages();
    cluster.waitUntil(() -> cluster.getLayout().epoch() == 2, Duration.ofMillis(500));
  }

  @Test
  void failsOverWhileReplacementReplicaIsIncomplete() {
    SimulatedNode replacement = cluster.getNode("storage-0");
    MessageRule heldRepairs =
        holdMessages(StoredEntries.class, sent -> sent.receiverId().equals(replacement.getId()));
    // A trim past the entries that it lacks would make it complete.
    MessageRule heldTrims = cluster.holdMessages(Trim.class);
    replacement.replaceDirectory(new SimulatedDirectory(cluster.getSimulation()));
    replacement.start();
    waitForEpoch(2);
    workload.waitUntilCommitsResume();
    assertThat(replacement.getHealth().storage().repairedEpoch()).isZero();

    // The incomplete replica is now half of the seal's quorum.
    cluster.getNode("storage-1").pause();
    cluster.getSequencer().kill();
    waitForEpoch(3);
    workload.waitUntilCommitsResume();

    heldRepairs.dropMessages();
    heldTrims.dropMessages();
    cluster.getNode("storage-1").resume();
  }

  @Test
  void releasesNothingAfterPausedSequencerResumes() {
    SimulatedNode sequencer = cluster.getSequencer();
    // The sequencer and a gateway never learn of epoch 2, so the gateway keeps asking it.
    List<String> staleIds = List.of(sequencer.getId(), "gateway-0");
    MessageRule heldLayouts =
        holdMessages(NewLayout.class, sent -> staleIds.contains(sent.receiverId()));

    sequencer.pause();
    waitForEpoch(2);
    workload.waitUntilCommitsResume();
    long grantCount = sequencer.getCounter("sequencer_grants");

    var selector = new SnapshotSelector(SnapshotSelector.Mode.FRESH, 0, 0);
    cluster
        .getOperator()
        .sendRequest(
            "gateway-0",
            id -> new ReadRequest(id, Priority.HIGH, selector, List.of(Key.of("seats", "A1"))));
    MessageRule heldReplies =
        holdMessages(ReadReply.class, sent -> sent.receiverId().equals("operator"));

    sequencer.resume();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(heldReplies.getHeldMessages()).as("replies after a stale barrier").isEmpty();
    assertThat(sequencer.getCounter("sequencer_grants")).isGreaterThan(grantCount);
    assertThat(sequencer.getHealth().sequencer().watermark())
        .isLessThanOrEqualTo(cluster.getLogOracle().getLayout(2).startOffset());
    heldLayouts.releaseMessages();
    waitForMessage(heldReplies);
  }

  @ParameterizedTest
  @CsvSource({
    "layout-0, sequencer-0", "sequencer-0, layout-0", "layout-0, layout-1", "layout-0, storage-0",
    "storage-0, sequencer-0", "gateway-0, storage-0", "storage-0, reader-0", "reader-0, gateway-0",
    "sequencer-0, reader-0", "gateway-0, sequencer-0"
  })
  void commitsInSameEpochWhileOneLinkIsCut(String senderId, String receiverId) {
    Runnable repair = cluster.getNetwork().blockLinks(List.of(senderId), List.of(receiverId));
    cluster.runFor(Duration.ofSeconds(5));
    workload.waitUntilCommitsResume();

    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
    repair.run();
  }

  @Test
  void quarantinesFlappingReplica() {
    int flapCount = 12;
    for (int index = 0; index < flapCount; index++) {
      Runnable repair = startFault(cluster.getNode("storage-0"), Kind.ISOLATION);
      cluster.runFor(Duration.ofSeconds(2));
      repair.run();
      cluster.runFor(Duration.ofMillis(1500));
    }
    // Without a quarantine, each flap would remove and add the replica.
    assertThat(cluster.getLayout().epoch()).isBetween(2L, (long) flapCount);
  }

  @Test
  void resolvesEveryOutcomeAfterLostDuplicatedAndLateMessages() {
    cluster.getNetwork().setMessageFaults(new MessageFaults(0.05, 0.2, 0.2, SECONDS.toNanos(10)));
    MessageRule lostReplies = cluster.holdMessages(CommitReply.class);
    cluster.runFor(Duration.ofSeconds(2));
    lostReplies.dropMessages();
    cluster.runFor(Duration.ofSeconds(5));
    cluster.getNetwork().setMessageFaults(MessageFaults.NONE);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getNode("reader-0").getCounter("replay_duplicates")).isPositive();
  }

  @ParameterizedTest
  @EnumSource(Role.class)
  void commitsAfterClockJumps(Role role) {
    for (SimulatedNode node : cluster.getNodes(role)) {
      requireNonNull(node.getHost().findProcess()).advanceClock(Duration.ofHours(1).toNanos());
      workload.waitUntilCommitsResume();
    }
    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
  }

  private Runnable startFault(SimulatedNode node, Kind fault) {
    return new LastingFaults(cluster).startFault(fault, node);
  }
}
