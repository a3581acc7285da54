package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.ChangeFeed;
import io.sealstore.client.CommittedTransaction;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.tools.admin.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The source's clocks run an hour ahead of the target's, so only log time keeps things expired. */
class RestoredLogTimeTest {
  private static final Key EXPIRED_HOLD = Key.of("hold", "expired");
  private static final Key LIVE_HOLD = Key.of("hold", "live");
  private static final Key PAYMENT_COUNT = Key.of("payments", "count");

  @TempDir Path directory;
  @AutoClose private ProcessCluster source;

  @Test
  void keepsExpiredRecordsAbsentAndPurgedKeysClosed() throws Exception {
    Instant deadline = Instant.now().plus(Duration.ofMinutes(30));
    TransactionOptions options =
        TransactionOptions.DEFAULT.withIdempotencyKey(
            IdempotencyKey.of("payment").withDeadline(deadline));
    source = ProcessCluster.startCluster(directory.resolve("source"), 0);
    Position paymentPosition = payOrder(source, options, deadline);
    source.killNodes();
    startSourceOneHourAhead();
    Position purgePosition = waitForPurge(paymentPosition);
    Path backup = directory.resolve("backup");
    source.runSubcommand("backup", "--to", backup).assertSuccess();

    // Before its purge, the backup still holds the expired record.
    for (List<Object> point :
        List.of(List.<Object>of("--position", purgePosition.value() - 1), List.of())) {
      try (var target =
          ProcessCluster.startCluster(directory.resolve("target-" + point.size()), 0)) {
        Object[] arguments =
            Stream.concat(Stream.of("--from", backup, "--json"), point.stream()).toArray();
        assertThat(
                target.runSubcommand("restore", arguments).parseJson().get("recordCount").asLong())
            .isEqualTo(2);

        assertThatThrownBy(() -> payOrder(target, options, deadline))
            .isInstanceOfSatisfying(
                OutcomeUnknownException.class,
                failure -> assertThat(failure.isForgotten()).isTrue());
        try (var client = target.connectClient()) {
          assertThat(client.runReadOnly(tx -> tx.getCounter(PAYMENT_COUNT)).value()).isOne();
        }
        Path export = directory.resolve("holds-" + point.size() + ".jsonl");
        target.runSubcommand("export", "hold", "--from-log", "--to", export).assertSuccess();
        assertThat(Files.readAllLines(export))
            .singleElement()
            .asString()
            .contains("live", "expiryTimeMillis");
      }
    }
  }

  private void startSourceOneHourAhead() throws Exception {
    List<String> command = new ArrayList<>(List.of(System.getProperty("sealstore.launcher")));
    Stream.of(source.getStartArguments()).map(Object::toString).forEach(command::add);
    var builder = new ProcessBuilder(command);
    // The faketime command itself would wait for the detached nodes.
    builder
        .environment()
        .putAll(
            Map.of(
                "LD_PRELOAD",
                "/usr/$LIB/faketime/libfaketimeMT.so.1",
                "FAKETIME",
                "+1h",
                "FAKETIME_DONT_FAKE_MONOTONIC",
                "1",
                "FAKETIME_FORCE_MONOTONIC_FIX",
                "0"));
    CommandResult.runProcess(builder).assertSuccess();
  }

  private Position waitForPurge(Position after) throws Exception {
    try (var client = source.connectClient()) {
      ChangeFeed feed = client.openChangeFeed(after, Set.of("hold"));
      List<CommittedTransaction> purges = new ArrayList<>();
      Polling.waitUntil(
          ProcessCluster.TIMEOUT,
          () ->
              purges.addAll(feed.readPage().transactions())
                  ? Optional.empty()
                  : Optional.of("no hold has expired"));
      return purges.getFirst().position();
    }
  }

  private static Position payOrder(
      ProcessCluster cluster, TransactionOptions options, Instant deadline) {
    try (var client = cluster.connectClient()) {
      return client
          .runTransaction(
              options,
              transaction -> {
                transaction.addToCounter(PAYMENT_COUNT, 1, 0);
                transaction.put(EXPIRED_HOLD, new byte[1], deadline);
                transaction.put(LIVE_HOLD, new byte[1], deadline.plus(Duration.ofHours(2)));
                return true;
              })
          .position();
    }
  }
}
