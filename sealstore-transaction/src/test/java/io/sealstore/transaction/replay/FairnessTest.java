package io.sealstore.transaction.replay;

import static io.sealstore.transaction.replay.TestRecords.createUpdate;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.transaction.TestNetwork;
import io.sealstore.transaction.format.FilterFormat;
import io.sealstore.transaction.format.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that update one key in a closed loop, through the filter, in virtual time. */
class FairnessTest {
  private static final Key KEY = Key.of("seat", "section", "1");
  private static final long RELEASE_NANOS = MILLISECONDS.toNanos(2);
  private static final long HOP_NANOS = MICROSECONDS.toNanos(250);
  private static final long FAST_THINK_NANOS = MICROSECONDS.toNanos(500);
  private static final long SLOW_THINK_NANOS = MILLISECONDS.toNanos(20);
  private static final long DURATION_NANOS = MILLISECONDS.toNanos(4000);

  private final TestNetwork network = new TestNetwork();
  private final Environment environment = network.startNode("sequencer");
  private final ConflictFilter filter =
      new ConflictFilter(
          environment, new ReplayFormat(2, 64, 1000, 1, 1, 1), new HotKeys(environment));

  /** The time at which each offset is released, starting with offset 0. */
  private final List<Long> releaseNanos = new ArrayList<>(List.of(0L));

  private int releasedOffset;

  @Test
  void starvesSlowClientThatReportsNoContention() {
    var slow = new Client(0, SLOW_THINK_NANOS, false);
    startFastClients(10, false);

    network.runFor(DURATION_NANOS);

    assertThat(slow.commitCount).isZero();
  }

  @Test
  void commitsSlowClientAboutAsOftenAsFastOnes() {
    var slow = new Client(0, SLOW_THINK_NANOS, true);
    List<Client> fastClients = startFastClients(10, true);

    network.runFor(DURATION_NANOS);

    assertThat(slow.commitCount).isGreaterThan(fastClients.getFirst().commitCount / 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 10, 100})
  void sharesKeyEvenlyAtNearlyOneCommitPerCycle(int clientCount) {
    List<Client> clients = startFastClients(clientCount, true);

    network.runFor(DURATION_NANOS);

    long maxCommitCount = DURATION_NANOS / (RELEASE_NANOS + 2 * HOP_NANOS + FAST_THINK_NANOS);
    var counts = clients.stream().mapToLong(client -> client.commitCount).summaryStatistics();
    assertThat(counts.getSum()).isGreaterThan(maxCommitCount * 7 / 10);
    assertThat(counts.getMin()).isGreaterThan(counts.getMax() / 2);
  }

  private List<Client> startFastClients(int clientCount, boolean reportsContention) {
    return IntStream.rangeClosed(1, clientCount)
        .mapToObj(clientId -> new Client(clientId, FAST_THINK_NANOS, reportsContention))
        .toList();
  }

  private final class Client {
    private final long clientId;
    private final long meanThinkNanos;
    private final boolean reportsContention;
    private int conflictCount;
    private long firstSnapshot;
    private long commitCount;

    Client(long clientId, long meanThinkNanos, boolean reportsContention) {
      this.clientId = clientId;
      this.meanThinkNanos = meanThinkNanos;
      this.reportsContention = reportsContention;
      environment.schedule(0, () -> startAttempt(0));
    }

    private void startAttempt(long awaitedOffset) {
      long startNanos = environment.getNanoTime();
      long waitNanos = Math.max(HOP_NANOS, releaseNanos.get((int) awaitedOffset) - startNanos);
      environment.schedule(waitNanos, () -> readKey(startNanos));
    }

    private void readKey(long startNanos) {
      while (releasedOffset + 1 < releaseNanos.size()
          && releaseNanos.get(releasedOffset + 1) <= environment.getNanoTime()) {
        releasedOffset++;
      }
      long snapshotOffset = releasedOffset;
      firstSnapshot = conflictCount == 0 ? Position.getSnapshotAt(snapshotOffset) : firstSnapshot;
      long thinkNanos =
          environment.getRandom().nextLong(meanThinkNanos / 2, meanThinkNanos * 3 / 2);
      environment.schedule(
          2 * HOP_NANOS + thinkNanos, () -> submitRecord(snapshotOffset, startNanos));
    }

    private void submitRecord(long snapshotOffset, long startNanos) {
      long nowNanos = environment.getNanoTime();
      int attemptMicros = (int) NANOSECONDS.toMicros(nowNanos - HOP_NANOS - startNanos);
      var submission =
          new Submission(
              createUpdate(clientId, snapshotOffset, KEY),
              false,
              Priority.NORMAL,
              reportsContention
                  ? new Contention(conflictCount, firstSnapshot, attemptMicros)
                  : Contention.NONE);
      byte[] input = FilterFormat.encodeInput(List.of(submission));
      Outcome refusal =
          FilterFormat.decodeRefusals(filter.filterRequest(releaseNanos.size(), input).output(), 1)[
              0];
      if (refusal == null) {
        commitCount++;
        conflictCount = 0;
        releaseNanos.add(nowNanos + RELEASE_NANOS);
        environment.schedule(RELEASE_NANOS + HOP_NANOS, () -> startAttempt(0));
      } else {
        conflictCount++;
        environment.schedule(HOP_NANOS, () -> startAttempt(Position.getOffset(refusal.position())));
      }
    }
  }
}
