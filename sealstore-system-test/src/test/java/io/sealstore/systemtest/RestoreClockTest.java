package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.Precondition;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One backup is restored twice, the second time from a host whose clock is behind. */
class RestoreClockTest {
  private static final Key SEAT = Key.of("seat", "17");

  @TempDir Path directory;

  @Test
  void startsAbovePositionsOfLostCluster() throws Exception {
    Path backup = directory.resolve("backup");
    try (var original = startCluster("original");
        var client = original.connectClient()) {
      putSeat(client, "free", List.of());
      original.runSubcommand("backup", "--to", backup).assertSuccess();
    }
    Position lostPosition;
    try (var lost = startCluster("lost");
        var client = lost.connectClient()) {
      lost.runSubcommand("restore", "--from", backup).assertSuccess();
      lostPosition = putSeat(client, "held", List.of());
    }
    var clock = new SkewedClock(directory.resolve("clock"));
    clock.setError(Duration.ofMinutes(-5));

    try (var restored = startCluster("restored");
        var client = restored.connectClient()) {
      clock
          .runCommand("restore", "--config", restored.getClusterFile(), "--from", backup)
          .assertSuccess();

      var options = TransactionOptions.DEFAULT.withMinimumPosition(lostPosition);
      assertRefusal(
          Reason.INVALID_REQUEST, () -> client.runReadOnly(options, view -> view.get(SEAT)));
      assertRefusal(
          Reason.POSITION_TRIMMED, () -> client.openChangeFeed(lostPosition, Set.of()).readPage());
      var sameVersion = Precondition.ofVersion(SEAT, lostPosition.value());
      assertRefusal(Reason.CONDITION_FAILED, () -> putSeat(client, "sold", List.of(sameVersion)));
      var unchanged = Precondition.ofUnchangedRange(ScanQuery.ofPartition(SEAT), lostPosition);
      assertRefusal(Reason.SNAPSHOT_TOO_OLD, () -> putSeat(client, "sold", List.of(unchanged)));
      assertThat(putSeat(client, "sold", List.of()).value()).isGreaterThan(lostPosition.value());
    }
  }

  private ProcessCluster startCluster(String name) throws Exception {
    return ProcessCluster.startCluster(directory.resolve(name), /* tolerance= */ 0);
  }

  private static Position putSeat(
      SealstoreClient client, String value, List<Precondition> preconditions) {
    return client
        .commitConditionally(
            TransactionOptions.DEFAULT,
            preconditions,
            writes -> writes.put(SEAT, value.getBytes(UTF_8)))
        .position();
  }

  private static void assertRefusal(Reason expectedReason, ThrowingCallable call) {
    assertThatExceptionOfType(NotAppliedException.class)
        .isThrownBy(call)
        .satisfies(e -> assertThat(e.getReason()).as(e.getMessage()).isEqualTo(expectedReason));
  }
}
