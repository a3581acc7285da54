package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.sealstore.Key;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.tools.admin.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Expiry and deadline keys while the wall clocks of storage processes are wrong. */
class SkewedStorageClockTest {
  private static final Duration CLOCK_ERROR = Duration.ofHours(1);
  private static final Duration SHORT_TIME_TO_LIVE = Duration.ofSeconds(3);
  private static final Duration LONG_TIME_TO_LIVE = Duration.ofMinutes(20);
  private static final Key LONG_HOLD = Key.of("hold", "long");
  private static final Key CHARGES = Key.of("charges", "total");
  private static final byte[] VALUE = "order-1".getBytes(UTF_8);

  @TempDir Path directory;

  /** The clock of {@code storage-1} has index 0. */
  private final List<SkewedClock> clocks = new ArrayList<>();

  private ProcessCluster cluster;
  private SealstoreClient client;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = ProcessCluster.startCluster(directory, /* tolerance= */ 1);
    client = cluster.connectClient();
    for (String nodeId : List.of("storage-1", "storage-2", "storage-3")) {
      clocks.add(new SkewedClock(directory.resolve("clocks").resolve(nodeId)));
      cluster.killNode(nodeId);
      startStoppedNodes(clocks.getLast());
    }
  }

  @AfterEach
  void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  @Test
  void expiresNothingEarlyWithOneWrongClock() throws Exception {
    IdempotencyKey payment = createPaymentKey("payment-1");
    assertThat(runPayment(payment).isDuplicate()).isFalse();
    for (Duration error : List.of(CLOCK_ERROR.negated(), CLOCK_ERROR)) {
      clocks.getFirst().setError(error);
      putHold(LONG_HOLD, LONG_TIME_TO_LIVE);
      assertShortHoldExpires();
      assertThat(isPresent(LONG_HOLD)).isTrue();
    }

    // The wrong clock is now one of only two. A slow one must not shorten a new time to live.
    cluster.killNode("storage-3");
    clocks.getFirst().setError(CLOCK_ERROR.negated());
    Key laterHold = Key.of("hold", "later");
    putHold(laterHold, LONG_TIME_TO_LIVE);
    clocks.getFirst().setError(CLOCK_ERROR);
    waitUntilProblem("clocks", "disagree", "storage-1");
    assertThat(runPayment(payment).isDuplicate()).isTrue();
    assertThat(runPayment(createPaymentKey("payment-2")).isDuplicate()).isFalse();
    clocks.getFirst().setError(Duration.ZERO);
    // A time to live counts from the later of two disagreeing clocks.
    cluster.waitUntilStatus(status -> !status.get("problems").toString().contains("disagree"));
    assertShortHoldExpires();

    assertThat(List.of(LONG_HOLD, laterHold)).allMatch(this::isPresent);
    assertThat(runPayment(payment).isDuplicate()).isTrue();
    assertThat(readChargeCount()).isEqualTo(2);
  }

  @Test
  void revivesNothingWhenTimeIsResetAfterAllClocksJumpedAhead() throws Exception {
    IdempotencyKey payment = createPaymentKey("payment-1");
    runPayment(payment);
    putHold(LONG_HOLD, LONG_TIME_TO_LIVE);
    for (SkewedClock clock : clocks) {
      clock.setError(CLOCK_ERROR);
    }
    waitUntilAbsent(LONG_HOLD);
    for (SkewedClock clock : clocks) {
      clock.setError(Duration.ZERO);
    }
    waitUntilProblem("reset-time");

    cluster.runSubcommand("reset-time", "--expire-within=0").assertSuccess();

    assertNothingHasRevived(payment);
    assertThat(runPayment(createPaymentKey("payment-2")).isDuplicate()).isFalse();
    cluster.runSubcommand("checkpoint").assertSuccess();
    cluster.killNodes();
    cluster.startNodes();
    assertNothingHasRevived(payment);
    assertThat(readChargeCount()).isEqualTo(2);
  }

  private void assertNothingHasRevived(IdempotencyKey payment) throws Exception {
    assertThat(isPresent(LONG_HOLD)).isFalse();
    assertThatExceptionOfType(OutcomeUnknownException.class)
        .isThrownBy(() -> runPayment(payment))
        .matches(OutcomeUnknownException::isForgotten);
    assertShortHoldExpires();
  }

  /** A hold lasts for its time to live, and then aborts the purchase that has read it. */
  private void assertShortHoldExpires() throws Exception {
    Key hold = Key.of("hold", "short");
    Instant startTime = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    putHold(hold, SHORT_TIME_TO_LIVE);
    var purchase = client.beginTransaction();
    assertThat(purchase.get(hold)).isPresent();

    waitUntilAbsent(hold);

    assertThat(Duration.between(startTime, Instant.now()))
        .isGreaterThanOrEqualTo(SHORT_TIME_TO_LIVE);
    purchase.put(Key.of("seat", "17"), VALUE);
    assertThatExceptionOfType(NotAppliedException.class)
        .isThrownBy(purchase::commit)
        .matches(e -> e.getReason() == NotAppliedException.Reason.CONFLICT);
  }

  private void startStoppedNodes(SkewedClock clock) throws Exception {
    clock.runCommand(cluster.getStartArguments()).assertSuccess();
    cluster.waitUntilStatus(status -> status.get("fullyReplicated").asBoolean());
  }

  private void waitUntilProblem(String... expectedParts) throws Exception {
    cluster.waitUntilStatus(status ->
        List.of(expectedParts).stream().allMatch(status.get("problems").toString()::contains));
  }

  private void waitUntilAbsent(Key key) throws Exception {
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () -> isPresent(key) ? Optional.of("key=" + key + " is present") : Optional.empty());
  }

  private static IdempotencyKey createPaymentKey(String name) {
    return IdempotencyKey.of(name).withDeadline(Instant.now().plus(LONG_TIME_TO_LIVE));
  }

  private TransactionResult<?> runPayment(IdempotencyKey key) {
    return client.commitConditionally(
        TransactionOptions.DEFAULT.withIdempotencyKey(key),
        List.of(),
        writes -> writes.addToCounter(CHARGES, 1, /* minimum= */ 0));
  }

  private long readChargeCount() {
    return client.runReadOnly(view -> view.getCounter(CHARGES)).value();
  }

  private void putHold(Key key, Duration timeToLive) {
    client.commitConditionally(
        TransactionOptions.DEFAULT, List.of(), writes -> writes.put(key, VALUE, timeToLive));
  }

  private boolean isPresent(Key key) {
    return client.runReadOnly(view -> view.get(key)).value().isPresent();
  }
}
