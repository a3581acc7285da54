package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.sealstore.Key;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.local.LocalTopology;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clock of a cluster's only host jumps a year ahead, and is then corrected (rule 13). */
class ResetTimeTest {
  private static final Duration HOLD_TIME = Duration.ofMinutes(10);
  private static final Key EARLIER_HOLD = Key.of("hold", "before-jump");
  private static final Key LATER_HOLD = Key.of("hold", "after-jump");
  private static final Key NEW_HOLD = Key.of("hold", "after-reset");
  private static final Key SEASON_TICKET = Key.of("ticket", "season");
  private static final Key PAYMENT_COUNT = Key.of("payment", "count");

  private final IdempotencyKey paidKey = createKey("paid");
  private final IdempotencyKey forgottenKey =
      IdempotencyKey.of("forgotten").withDeadline(Instant.now().plus(Duration.ofHours(1)));

  @TempDir Path directory;
  @AutoClose private ProcessCluster cluster;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void resumesExpiryWithoutRevivingHoldOrRequest(int tolerance) throws Exception {
    startClusterWithTimeAhead(tolerance);
    cluster.waitUntilStatus(status -> status.get("problems").toString().contains("reset-time"));
    cluster.runSubcommand("reset-time", "--expire-within=-1").assertFailure("is negative");

    assertThat(resetTime(cluster)).isTrue();

    cluster.waitUntilStatus(status -> status.get("healthy").asBoolean());
    assertThat(resetTime(cluster)).isFalse();
    checkService(cluster, /* paymentCount= */ 2);
    cluster.runSubcommand("checkpoint").assertSuccess();
    cluster.killNodes();
    cluster.startNodes();
    checkService(cluster, /* paymentCount= */ 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresWithoutRevivingHoldOrRequest(boolean isResetBeforeBackup) throws Exception {
    startClusterWithTimeAhead(0);
    if (isResetBeforeBackup) {
      assertThat(resetTime(cluster)).isTrue();
    }
    cluster.runSubcommand("backup", "--to", directory.resolve("backup")).assertSuccess();

    try (var target = ProcessCluster.startCluster(directory.resolve("target"), 0)) {
      target.runSubcommand("restore", "--from", directory.resolve("backup")).assertSuccess();

      assertThat(resetTime(target)).isEqualTo(!isResetBeforeBackup);
      checkService(target, /* paymentCount= */ 2);
    }
  }

  @Test
  void restoresTimeAfterResetAndRefusesTimeBetweenJumpAndReset() throws Exception {
    startClusterWithTimeAhead(0);
    Path backup = directory.resolve("backup");
    Instant beforeReset = Instant.now();
    cluster.runSubcommand("backup", "--to", backup).assertSuccess();
    try (var target = ProcessCluster.startCluster(directory.resolve("target"), 0)) {
      target
          .runSubcommand("restore", "--from", backup, "--time", beforeReset)
          .assertFailure("restore to a position");
      assertThat(resetTime(cluster)).isTrue();
      cluster.runSubcommand("put", "seat", "1", "--value=included").assertSuccess();
      Instant afterReset = Instant.now();
      // A commit time can lag behind the clocks.
      Thread.sleep(Duration.ofSeconds(1));
      cluster.runSubcommand("put", "seat", "1", "--value=omitted").assertSuccess();
      cluster.runSubcommand("backup", "--to", backup).assertSuccess();

      target
          .runSubcommand("restore", "--from", backup, "--time", beforeReset)
          .assertFailure("restore to a position");
      target.runSubcommand("restore", "--from", backup, "--time", afterReset).assertSuccess();

      assertThat(target.runSubcommand("get", "seat", "1").assertSuccess()).contains("included");
    }
  }

  private void startClusterWithTimeAhead(int tolerance) throws Exception {
    var clock = new ShiftedClock(directory.resolve("clock"));
    cluster =
        new ProcessCluster(directory.resolve("source"), LocalTopology.createDefault(tolerance));
    clock.runCommand(cluster.getStartArguments()).assertSuccess();
    try (var client = cluster.connectClient()) {
      putRecord(client, EARLIER_HOLD, HOLD_TIME);
      putRecord(client, SEASON_TICKET, Duration.ofDays(366));
      payOrder(client, paidKey);

      clock.setOffset(Duration.ofDays(365));
      assertThat(hasRecord(client, EARLIER_HOLD)).isFalse();
      assertForgotten(client, forgottenKey);
      clock.setOffset(Duration.ZERO);
      putRecord(client, LATER_HOLD, HOLD_TIME);
    }
  }

  private void checkService(ProcessCluster checked, int paymentCount) throws Exception {
    try (var client = checked.connectClient()) {
      assertThat(hasRecord(client, EARLIER_HOLD)).isFalse();
      assertThat(hasRecord(client, LATER_HOLD)).isFalse();
      assertThat(hasRecord(client, SEASON_TICKET)).isTrue();
      assertForgotten(client, paidKey);
      assertForgotten(client, forgottenKey);

      IdempotencyKey newKey = createKey("new-" + paymentCount);
      payOrder(client, newKey);
      payOrder(client, newKey);
      assertThat(readRecord(client, PAYMENT_COUNT).orElseThrow()).hasSize(paymentCount);

      Instant start = Instant.now();
      putRecord(client, NEW_HOLD, Duration.ofSeconds(2));
      Polling.waitUntil(
          ProcessCluster.TIMEOUT,
          () -> readRecord(client, NEW_HOLD).map(_ -> "key=" + NEW_HOLD + " is present"));
      assertThat(Instant.now()).isAfterOrEqualTo(start.plusSeconds(2));
    }
  }

  private static boolean resetTime(ProcessCluster target) throws Exception {
    return target
        .runSubcommand("reset-time", "--json", "--expire-within=" + (HOLD_TIME.toSeconds() + 60))
        .parseJson()
        .get("reset")
        .asBoolean();
  }

  private static IdempotencyKey createKey(String name) {
    return IdempotencyKey.of(name).withDeadline(Instant.now().plus(HOLD_TIME));
  }

  private static void assertForgotten(SealstoreClient client, IdempotencyKey key) {
    assertThatExceptionOfType(OutcomeUnknownException.class)
        .isThrownBy(() -> payOrder(client, key))
        .matches(OutcomeUnknownException::isForgotten);
  }

  /** Each payment adds one byte to the record {@link #PAYMENT_COUNT}. */
  private static void payOrder(SealstoreClient client, IdempotencyKey key) {
    var _ =
        client.runTransaction(
            TransactionOptions.DEFAULT.withIdempotencyKey(key),
            transaction -> {
              int count = transaction.get(PAYMENT_COUNT).map(value -> value.length).orElse(0);
              transaction.put(PAYMENT_COUNT, new byte[count + 1]);
              return true;
            });
  }

  private static void putRecord(SealstoreClient client, Key key, Duration timeToLive) {
    var _ =
        client.runTransaction(
            TransactionOptions.DEFAULT,
            transaction -> {
              transaction.put(key, new byte[1], timeToLive);
              return true;
            });
  }

  private static boolean hasRecord(SealstoreClient client, Key key) {
    return readRecord(client, key).isPresent();
  }

  private static Optional<byte[]> readRecord(SealstoreClient client, Key key) {
    return client
        .runTransaction(TransactionOptions.DEFAULT, transaction -> transaction.get(key))
        .value();
  }
}
