package io.sealstore.simulator;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static io.sealstore.simulator.ExpiryFaults.holdPurges;
import static io.sealstore.simulator.ExpiryFaults.holdTicksAndPurges;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.Precondition;
import io.sealstore.client.Retry;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionResult;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.CompareReply;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.message.ReaderMessage.Verdicts;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * However a transaction has learned of a hold, it cannot commit after that has expired. No purge
 * aborts it.
 */
class ValidUntilScenarioTest {
  enum Source {
    KEY_READ,
    REUSE_BEFORE_READ,
    READ_OF_TWO_SHARDS,
    SCAN,
    CONFLICT_KEY
  }

  private static final Key HOLD = Key.of("hold", "section", "1");
  private static final Key TICKET = Key.of("ticket", "1");
  private static final byte[] VALUE = {1};
  private static final Duration TIME_TO_LIVE = Duration.ofMillis(300);

  /** A hold has expired after this time, but is not overdue. */
  private static final Duration DELAY = Duration.ofMillis(600);

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterSpec.of(1, 1, 2, 0).withSettings(NodeSettings.DEFAULT));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  private final CompletableFuture<Boolean> work = new CompletableFuture<>();

  /** The hold is the client's last commit, which a first attempt may read locally. */
  @ParameterizedTest
  @EnumSource(Source.class)
  void abortsAttemptWhoseHoldHasExpired(Source source) {
    holdTicksAndPurges(cluster);
    putHold();

    var purchase =
        client.runTransaction(
            tx -> readHold(tx, source).thenCompose(_ -> work).thenRun(() -> tx.put(TICKET, VALUE)));

    assertThat(finishAfterExpiry(purchase).retries())
        .map(Retry::cause)
        .containsExactly(Retry.Cause.CONFLICT);
  }

  /** A later commit prevents the reuse of the hold, so one reader returns it. */
  @Test
  void abortsAttemptWhoseHoldFromReaderHasExpired() {
    holdTicksAndPurges(cluster);
    putHold();
    cluster.waitForResult(
        client.commitConditionally(DEFAULT, List.of(), writes -> writes.delete(TICKET)));
    var purchase =
        client.runTransaction(
            tx -> tx.get(HOLD).thenCompose(_ -> work).thenRun(() -> tx.put(TICKET, VALUE)));

    assertThat(finishAfterExpiry(purchase).retries())
        .map(Retry::cause)
        .containsExactly(Retry.Cause.CONFLICT);
  }

  @Test
  void reusesOwnHoldWithItsStoredExpiryTime() {
    putHold();
    var reused = readOwnHold();

    assertThat(reused).isCompleted();
    assertThat(reused.join()).isEqualTo(readStoredExpiryTime());
  }

  /** The second copy, of the client or of its gateway, has a later stamp than the committed one. */
  @ParameterizedTest
  @ValueSource(classes = {CommitReply.class, Verdicts.class})
  void readsOwnHoldAfterResubmission(Class<? extends Message> lostType) {
    hasRecord(HOLD);
    MessageRule replies = cluster.holdMessages(lostType);
    var hold =
        client.commitConditionally(
            DEFAULT, List.of(), writes -> writes.put(HOLD, VALUE, Duration.ofMinutes(1)));
    cluster.runFor(Duration.ofMillis(100));
    replies.dropMessages();
    cluster.waitForResult(hold);

    assertThat(cluster.waitForResult(readOwnHold())).isEqualTo(readStoredExpiryTime());
  }

  @Test
  void commitsAttemptWhoseReadOfExpiredHoldIsUntracked() {
    putHold();

    var purchase =
        client.runTransaction(tx ->
            CompletableFuture.allOf(tx.get(TICKET), tx.getSnapshotView().get(HOLD), work)
                .thenRun(() -> tx.put(TICKET, VALUE)));

    assertThat(finishAfterExpiry(purchase).retries()).isEmpty();
  }

  @Test
  void failsValidationOfExpiredHold() {
    holdPurges(cluster);
    putHold();

    var read = client.runTransaction(tx -> tx.get(HOLD).thenCombine(work, (hold, _) -> hold));

    assertThat(finishAfterExpiry(read).value()).isEmpty();
  }

  @Test
  void validatesOverdueHoldOnlyAfterTick() {
    MessageRule ticks = holdTicksAndPurges(cluster);
    putHold();
    var read = client.runTransaction(tx -> tx.get(HOLD).thenCombine(work, (hold, _) -> hold));
    cluster.runFor(Duration.ofSeconds(2));

    work.complete(true);
    cluster.runFor(DELAY);
    ticks.dropMessages();

    assertThat(cluster.waitForResult(read).value()).isEmpty();
  }

  @Test
  void sellsNothingOnHoldFromReplyToConflict() {
    holdTicksAndPurges(cluster);
    List<Object> messages = new ArrayList<>();
    cluster.getNetwork().observeSends(sent -> messages.add(sent.message()));
    var firstWork = new CompletableFuture<Boolean>();
    var purchase =
        client.runTransaction(tx ->
            tx.get(HOLD)
                .thenCompose(hold -> {
                  tx.delete(HOLD);
                  hold.ifPresent(_ -> tx.put(TICKET, VALUE));
                  return hold.isPresent() ? work : firstWork;
                }));
    cluster.runFor(DELAY);
    putHold();

    firstWork.complete(true);

    assertThat(finishAfterExpiry(purchase).retries()).hasSize(2);
    assertThat(messages)
        .anyMatch(message ->
            message instanceof CommitReply reply
                && !reply.values().isEmpty()
                && reply.values().getFirst().isPresent());
    assertThat(hasRecord(TICKET)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sellsNothingIfHoldExpiresAfterItsComparison(boolean hasTwoShards) {
    holdTicksAndPurges(cluster);
    putHold();
    List<Precondition> conditions = new ArrayList<>(List.of(Precondition.ofPresence(HOLD)));
    listSeats().stream()
        .limit(hasTwoShards ? Long.MAX_VALUE : 0)
        .map(Precondition::ofAbsence)
        .forEach(conditions::add);
    MessageRule comparisons = cluster.holdMessages(CompareReply.class);
    var purchase =
        client.commitConditionally(DEFAULT, conditions, writes -> writes.put(TICKET, VALUE));

    cluster.runFor(DELAY);
    comparisons.releaseMessages();

    assertThatThrownBy(() -> cluster.waitForResult(purchase))
        .hasMessageContaining("CONDITION_FAILED");
  }

  @Test
  void countsNoHoldThatExpiresDuringDeletionOfItsRange() {
    holdTicksAndPurges(cluster);
    putHold();
    MessageRule commits = cluster.holdMessages(CommitRequest.class);
    var deletion = client.deleteRange(DEFAULT, ScanQuery.ofPartition(HOLD));

    cluster.runFor(DELAY);
    commits.releaseMessages();

    assertThat(cluster.waitForResult(deletion)).isZero();
  }

  @Test
  void stampsPurchaseWithRoundThatFollowsItsArrival() {
    holdTicksAndPurges(cluster);
    putHold();
    var purchase =
        client.runTransaction(tx ->
            tx.get(HOLD)
                .thenAcceptBoth(work, (hold, _) -> hold.ifPresent(_ -> tx.put(TICKET, VALUE))));
    cluster.runFor(Duration.ofMillis(50));
    MessageRule clockReadings = cluster.holdMessages(Confirm.class);
    cluster.runFor(DELAY);

    work.complete(true);
    cluster.runFor(Duration.ofMillis(50));
    clockReadings.dropMessages();
    cluster.waitForResult(purchase);

    assertThat(hasRecord(TICKET)).isFalse();
  }

  private static CompletableFuture<?> readHold(AsyncTransaction transaction, Source source) {
    return switch (source) {
      case KEY_READ -> transaction.get(HOLD);
      case REUSE_BEFORE_READ -> transaction.get(HOLD).thenCompose(_ -> transaction.get(TICKET));
      case READ_OF_TWO_SHARDS ->
          CompletableFuture.allOf(transaction.getAll(listSeats()), transaction.get(HOLD));
      case SCAN -> transaction.scan(ScanQuery.ofPartition(HOLD));
      case CONFLICT_KEY -> transaction.addConflictKeys(List.of(HOLD));
    };
  }

  /** Returns the expiry time that a first attempt sees. */
  private CompletableFuture<Optional<Instant>> readOwnHold() {
    var seen = new CompletableFuture<Optional<Instant>>();
    var _ =
        client.runTransaction(tx ->
            tx.getRecord(HOLD).thenApply(hold -> seen.complete(hold.orElseThrow().expiryTime())));
    return seen;
  }

  private Optional<Instant> readStoredExpiryTime() {
    return cluster
        .waitForResult(client.runReadOnly(view -> view.getRecord(HOLD)))
        .value()
        .orElseThrow()
        .expiryTime();
  }

  private static List<Key> listSeats() {
    return IntStream.range(0, 12).mapToObj(index -> Key.of("seat", "section-" + index)).toList();
  }

  private <T> TransactionResult<T> finishAfterExpiry(CompletableFuture<TransactionResult<T>> call) {
    cluster.runFor(DELAY);
    work.complete(true);
    return cluster.waitForResult(call);
  }

  private Position putHold() {
    return cluster
        .waitForResult(
            client.commitConditionally(
                DEFAULT, List.of(), writes -> writes.put(HOLD, VALUE, TIME_TO_LIVE)))
        .position();
  }

  private boolean hasRecord(Key key) {
    return cluster.waitForResult(client.runReadOnly(view -> view.get(key))).value().isPresent();
  }
}
