package io.sealstore.simulator;

import static io.sealstore.simulator.ExpiryFaults.holdTicksAndPurges;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ReaderMessage.ReaderProgress;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A hold becomes overdue while the disks refuse ticks, and then their space returns. */
class ExpiryAfterFullDisksScenarioTest {
  private static final Key HOLD = Key.of("hold", "seat");
  private static final Key UNSOLD = Key.of("unsold", "seat");
  private static final Key TICKET = Key.of("ticket", "seat");

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();
  private long holdExpiryMillis;

  @Test
  void commitsNoNewPurchaseOnOverdueHold() {
    checkRepeatedPurchases();
  }

  @Test
  void commitsNoPurchaseAtGatewayWithoutReportOfDueRecord() {
    cluster
        .getNetwork()
        .holdMessages(sent ->
            sent.message() instanceof ReaderProgress progress
                && progress.dueMillis() < cluster.getSimulation().getWallClockMillis());
    checkRepeatedPurchases();
  }

  @Test
  void commitsNoSlowPurchaseOnUntrackedReadOfOverdueHold() {
    recoverDisksWithOverdueHold();
    var delay = new CompletableFuture<Boolean>();
    var _ =
        client.runTransaction(
            TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(20)),
            transaction ->
                transaction
                    .getSnapshotView()
                    .get(HOLD)
                    .thenCombine(
                        delay,
                        (hold, _) -> {
                          hold.ifPresent(_ -> transaction.put(TICKET, new byte[1]));
                          return hold.isPresent();
                        }));
    cluster.runFor(Duration.ofSeconds(5));

    delay.complete(true);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(hasRecord(TICKET)).as("isPurchased").isFalse();
  }

  @Test
  void commitsNothingOnUntrackedReadDuringFullDisks() {
    commitWrites(writes -> writes.put(HOLD, new byte[1], Duration.ofSeconds(1)));
    cluster.getReplicas(0).forEach(node -> node.getDirectory().limitFreeBytes(0));
    cluster.runFor(Duration.ofSeconds(5));
    var delay = new CompletableFuture<Boolean>();
    var purchase =
        client.runTransaction(transaction ->
            transaction
                .getSnapshotView()
                .get(HOLD)
                .thenAcceptBoth(
                    delay, (hold, _) -> hold.ifPresent(_ -> transaction.put(TICKET, new byte[1]))));
    cluster.runFor(Duration.ofMillis(500));

    cluster.getReplicas(0).forEach(node -> node.getDirectory().removeSpaceLimit());
    cluster.runFor(Duration.ofSeconds(2));
    delay.complete(true);

    assertThatThrownBy(() -> cluster.waitForResult(purchase)).hasMessageContaining("DISK_FULL");
    assertThat(hasRecord(TICKET)).as("isPurchased").isFalse();
  }

  @Test
  void neitherCommitsNorRefusesResubmittedPurchaseOnOverdueHold() {
    MessageRule ticks = recoverDisksWithOverdueHold();
    long snapshot = Position.getSnapshotAt(cluster.getLogOracle().getEndOffset() - 1);
    var purchase =
        new TransactionRecord(
            new TransactionId(1, 0, 1),
            snapshot,
            snapshot,
            new ReadSet(new long[] {HOLD.getHash()}, List.of()).limitValidUntil(holdExpiryMillis),
            List.of(Mutation.ofPut(TICKET, new byte[1])),
            List.of());
    List<Object> messages = new ArrayList<>();
    cluster.getNetwork().observeSends(sent -> messages.add(sent.message()));

    cluster
        .getOperator()
        .sendRequest(
            "gateway-0",
            id ->
                new CommitRequest(
                    id, Priority.NORMAL, /* isResubmission= */ true, purchase, List.of()));
    cluster.runFor(Duration.ofSeconds(6));
    ticks.releaseMessages();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(hasRecord(TICKET)).as("isPurchased").isFalse();
    assertThat(messages)
        .noneMatch(message ->
            message instanceof Refusal refusal && refusal.reason() == Refusal.Reason.DISK_FULL);
  }

  @Test
  void servesReadsAndDeletesAtOnceAndPutsWithinFiveSeconds() {
    recoverDisksWithOverdueHold();

    commitWrites(writes -> writes.delete(HOLD));
    assertThat(hasRecord(HOLD)).isFalse();

    cluster.runFor(Duration.ofMillis(4500));
    commitWrites(writes -> writes.put(TICKET, new byte[1]));
  }

  @Test
  void acceptsPutsAfterCrashOfReaderThatReportedSuspendedChecks() {
    recoverDisksWithOverdueHold();

    cluster.getNodes(Role.READER).getFirst().kill();
    cluster.runFor(Duration.ofMillis(4500));

    commitWrites(writes -> writes.put(TICKET, new byte[1]));
    assertThat(hasRecord(TICKET)).isTrue();
  }

  @Test
  void commitsNoDeleteThatDependsOnOverdueHold() {
    commitWrites(writes -> writes.put(UNSOLD, new byte[1]));

    repeatPurchases(recoverDisksWithOverdueHold(), writes -> writes.delete(UNSOLD));

    assertThat(hasRecord(UNSOLD)).as("isUnsold").isTrue();
  }

  @Test
  void commitsNoDeleteThatDependsOnOverdueHoldWithoutFullDisks() {
    commitWrites(writes -> writes.put(UNSOLD, new byte[1]));
    commitWrites(writes -> writes.put(HOLD, new byte[1], Duration.ofSeconds(1)));
    MessageRule ticks = holdTicksAndPurges(cluster);
    cluster.runFor(Duration.ofMillis(5500));

    repeatPurchases(ticks, writes -> writes.delete(UNSOLD));

    assertThat(hasRecord(UNSOLD)).as("isUnsold").isTrue();
  }

  @Test
  void acceptsPutsBetweenFullPeriodsWhileRecordsExpire() {
    assertThat(countPutsBetweenFullPeriods(Duration.ofMillis(100))).isEqualTo(6);
  }

  @Test
  void acceptsPutsBetweenFullPeriodsWithoutExpiries() {
    assertThat(countPutsBetweenFullPeriods(Duration.ofMinutes(1))).isEqualTo(6);
  }

  /** Sends one put without reads 2 s after each of six periods with full disks. */
  private int countPutsBetweenFullPeriods(Duration expiryInterval) {
    commitWrites(writes -> {
      for (int index = 1; index <= 300; index++) {
        writes.put(
            Key.of("hold", "seat-" + index), new byte[1], expiryInterval.multipliedBy(index));
      }
    });
    int commitCount = 0;
    for (int index = 0; index < 6; index++) {
      cluster.getReplicas(0).forEach(node -> node.getDirectory().limitFreeBytes(0));
      cluster.runFor(Duration.ofSeconds(2));
      cluster.getReplicas(0).forEach(node -> node.getDirectory().removeSpaceLimit());
      cluster.runFor(Duration.ofSeconds(2));
      var put =
          client.runTransaction(transaction -> {
            transaction.put(TICKET, new byte[1]);
            return CompletableFuture.completedFuture(true);
          });
      cluster.runFor(Duration.ofSeconds(1));
      commitCount += put.isDone() && !put.isCompletedExceptionally() ? 1 : 0;
    }
    return commitCount;
  }

  private void checkRepeatedPurchases() {
    repeatPurchases(recoverDisksWithOverdueHold(), writes -> writes.put(TICKET, new byte[1]));

    assertThat(hasRecord(TICKET)).as("isPurchased").isFalse();
  }

  private void repeatPurchases(MessageRule ticks, Consumer<WriteOperations> writer) {
    for (int index = 0; index < 60; index++) {
      var _ =
          client.runTransaction(transaction ->
              transaction
                  .get(HOLD)
                  .thenApply(hold -> {
                    hold.ifPresent(_ -> writer.accept(transaction));
                    return hold.isPresent();
                  }));
      cluster.runFor(Duration.ofMillis(100));
    }
    ticks.releaseMessages();
    cluster.runFor(Duration.ofSeconds(2));
  }

  /** Returns the rule that delays ticks and purges, 500 ms after the space has returned. */
  private MessageRule recoverDisksWithOverdueHold() {
    commitWrites(writes -> writes.put(HOLD, new byte[1], Duration.ofSeconds(1)));
    holdExpiryMillis =
        cluster
            .waitForResult(client.runReadOnly(view -> view.getRecord(HOLD)))
            .value()
            .orElseThrow()
            .expiryTime()
            .orElseThrow()
            .toEpochMilli();
    cluster.getReplicas(0).forEach(node -> node.getDirectory().limitFreeBytes(0));
    cluster.runFor(Duration.ofSeconds(5));
    MessageRule ticks = holdTicksAndPurges(cluster);
    cluster.getReplicas(0).forEach(node -> node.getDirectory().removeSpaceLimit());
    cluster.runFor(Duration.ofMillis(500));
    return ticks;
  }

  private boolean hasRecord(Key key) {
    return cluster.waitForResult(client.runReadOnly(view -> view.get(key))).value().isPresent();
  }

  private void commitWrites(Consumer<WriteOperations> writer) {
    cluster.waitForResult(
        client.runTransaction(transaction -> {
          writer.accept(transaction);
          return CompletableFuture.completedFuture(true);
        }));
  }
}
