package io.sealstore.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.LogMessage.Stage;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.message.LogMessage.WriteMarkers;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Transmission;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Disks with a high latency and unused bandwidth serve many bytes in flight. */
class SlowDiskLoadScenarioTest {
  private static final int WRITER_COUNT = 25;
  private static final byte[] VALUE = new byte[200_000];
  private static final long NANOS_PER_BYTE = 2000;
  private static final Duration TIME_TO_LIVE = Duration.ofSeconds(20);

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT));

  private boolean renewsTimeToLive;
  private int startedPutCount;
  private int commitCount;
  private int failureCount;
  private int unknownCount;

  @ParameterizedTest
  @ValueSource(ints = {400, 700})
  void commitsAndExpiresAfterLossesOnSlowDisks(int latencyMillis) {
    SimulatedClient client = cluster.connectClient();
    putExpiringRecord(client);
    setDiskLatency(latencyMillis);
    for (int index = 0; index < WRITER_COUNT; index++) {
      writeRepeatedly(client, Key.of("bulk", "p" + index));
    }
    cluster.runFor(TIME_TO_LIVE);
    assertThat(cluster.getNodes(Role.GATEWAY))
        .anyMatch(node -> node.getCounter("append_losses") > 0);
    commitCount = 0;
    failureCount = 0;

    cluster.runFor(Duration.ofSeconds(15));

    assertThat(failureCount).isZero();
    assertThat(commitCount).isGreaterThan(2 * WRITER_COUNT);
    assertRecordHasExpired();
  }

  /**
   * An append waits for the running task and for its own, and counts as queued after 1.5 s. Two
   * random tasks take up to four times their mean.
   */
  @ParameterizedTest
  @CsvSource({"400, true", "600, false", "700, false"})
  void admitsBurstAfterLightLoadOnSlowDisks(int latencyMillis, boolean isRandom) {
    SimulatedClient client = cluster.connectClient();
    for (int step = 1; step <= 600; step++) {
      int stepMillis = Math.min(2 * step, latencyMillis);
      if (isRandom) {
        setDiskLatency(stepMillis);
      } else {
        cluster
            .getNodes(Role.STORAGE)
            .forEach(node -> node.setDiskTaskDuration(Duration.ofMillis(stepMillis)));
      }
      startPuts(client, /* putCount= */ 1, new byte[100]);
      cluster.runFor(Duration.ofMillis(20));
    }

    for (int step = 0; step < 125; step++) {
      startPuts(client, /* putCount= */ step == 0 ? 50 : 1, VALUE);
      cluster.runFor(Duration.ofMillis(step == 0 ? 2000 : 40));
    }
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(commitCount).isEqualTo(startedPutCount);
  }

  @Test
  @ExpectedToFail(
      value = "slow-syncs-pass-for-saturation",
      withExceptions = AssertionFailedError.class)
  void admitsBurstOnDisksAboveLatencyTarget() {
    admitsBurstAfterLightLoadOnSlowDisks(/* latencyMillis= */ 1100, /* isRandom= */ false);
  }

  /** No writes, one small commit or a moderate load precede a rise to 12 MB in flight. */
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 100", "60, 100000"})
  void admitsRisingLoadOnSlowDisks(int earlierPutCount, int earlierPutBytes) {
    SimulatedClient client = cluster.connectClient();
    for (int step = 0; step < 60; step++) {
      setDiskLatency(Math.min(20 * step + 20, 300));
      startPuts(client, step >= 60 - earlierPutCount ? 1 : 0, new byte[earlierPutBytes]);
      cluster.runFor(Duration.ofMillis(100));
    }

    for (int index = 0; index < 60; index++) {
      writeRepeatedly(client, Key.of("bulk", "writer" + index));
      cluster.runFor(Duration.ofMillis(25));
    }
    cluster.runFor(Duration.ofSeconds(8));

    assertThat(failureCount).isZero();
  }

  private void setDiskLatency(int latencyMillis) {
    long latencyNanos = Duration.ofMillis(latencyMillis).toNanos();
    cluster.getNodes(Role.STORAGE).forEach(node -> node.setDiskLatency(latencyNanos));
  }

  private void startPuts(SimulatedClient client, int putCount, byte[] value) {
    for (int index = 0; index < putCount; index++) {
      Key key = Key.of("bulk", "p" + startedPutCount++);
      var _ =
          client
              .getApi()
              .commitConditionally(
                  TransactionOptions.DEFAULT, Map.of(), writes -> writes.put(key, value))
              .thenRun(() -> commitCount++);
    }
  }

  private void putExpiringRecord(SimulatedClient client) {
    cluster.waitForResult(
        client
            .getApi()
            .commitConditionally(
                TransactionOptions.DEFAULT,
                Map.of(),
                writes -> writes.put(Key.of("hold", "1"), new byte[1], TIME_TO_LIVE)));
  }

  private void assertRecordHasExpired() {
    assertThat(cluster.getVerdictOracle().getExpiryOracle().hasRecordExpiringBy(Long.MAX_VALUE))
        .isFalse();
  }

  @Test
  void leavesNoOutcomeUnknownOnSaturatedDisksWithShortQueue() {
    assertNoUnknownOutcomeOnSaturatedDisks(/* writerCount= */ 10);
  }

  @Test
  void leavesNoOutcomeUnknownOnSaturatedDisksWithLongQueue() {
    assertNoUnknownOutcomeOnSaturatedDisks(/* writerCount= */ 60);
  }

  @Test
  void keepsEpochOnSaturatedSharedLink() {
    limitSharedLinkBandwidth();
    startWriters(/* writerCount= */ 10);
    cluster.runFor(Duration.ofSeconds(25));
    long epoch = cluster.getLayout().epoch();

    cluster.runFor(Duration.ofSeconds(35));

    assertThat(cluster.getLayout().epoch()).isEqualTo(epoch);
  }

  @Test
  void leavesNoOutcomeUnknownOnSaturatedLinksWithShortQueue() {
    limitBandwidth(sent ->
        sent.senderId().startsWith("gateway") && sent.receiverId().startsWith("storage")
            ? sent.senderId() + sent.receiverId()
            : "");

    assertNoUnknownOutcome(/* writerCount= */ 10);
  }

  @Test
  void expiresOnSaturatedDisksWithLongQueue() {
    putExpiringRecord(cluster.connectClient());
    limitDiskBandwidth();
    startWriters(/* writerCount= */ 60);

    cluster.runFor(TIME_TO_LIVE.plusSeconds(10));

    assertRecordHasExpired();
  }

  @Test
  @ExpectedToFail(
      value = "saturation-starts-with-unknown-outcomes",
      withExceptions = AssertionFailedError.class)
  void leavesNoOutcomeUnknownWhenSaturationStarts() {
    limitDiskBandwidth();
    startWriters(/* writerCount= */ 60);

    cluster.runFor(Duration.ofSeconds(15));

    assertThat(unknownCount).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "saturation-starts-with-unknown-outcomes",
      withExceptions = AssertionFailedError.class)
  void leavesNoOutcomeUnknownForRenewalsOnSaturatedLink() {
    limitSharedLinkBandwidth();
    renewsTimeToLive = true;

    assertNoUnknownOutcome(/* writerCount= */ 10);
  }

  private void limitSharedLinkBandwidth() {
    limitBandwidth(sent ->
        sent.senderId().startsWith("gateway") && sent.receiverId().startsWith("storage")
            ? "shared"
            : "");
  }

  private void assertNoUnknownOutcomeOnSaturatedDisks(int writerCount) {
    limitDiskBandwidth();
    assertNoUnknownOutcome(writerCount);
  }

  /** The simulator's disks have no bandwidth, so each replica receives its writes in one queue. */
  private void limitDiskBandwidth() {
    limitBandwidth(sent ->
        sent.message() instanceof Write || sent.message() instanceof WriteMarkers
            ? sent.receiverId()
            : "");
  }

  /** Each queue passes 500 KB/s. A message with an empty queue name is not delayed. */
  private void limitBandwidth(Function<Transmission, String> queueSelector) {
    var rule = new AtomicReference<MessageRule>();
    Map<String, Long> endNanosByQueue = new HashMap<>();
    rule.set(
        cluster
            .getNetwork()
            .holdMessages(sent -> {
              String queueName = queueSelector.apply(sent);
              if (queueName.isEmpty()) {
                return false;
              }
              int sizeBytes =
                  switch (sent.message()) {
                    case Write write -> write.entry().length;
                    case Stage stage -> stage.entry().length;
                    default -> 1;
                  };
              long nowNanos = cluster.getSimulation().getNanoTime();
              long endNanos =
                  Math.max(nowNanos, endNanosByQueue.getOrDefault(queueName, 0L))
                      + sizeBytes * NANOS_PER_BYTE;
              endNanosByQueue.put(queueName, endNanos);
              requireNonNull(rule.get()).setDelay(endNanos - nowNanos);
              return true;
            }));
  }

  private void startWriters(int writerCount) {
    SimulatedClient client = cluster.connectClient();
    for (int index = 0; index < writerCount; index++) {
      writeRepeatedly(client, Key.of("bulk", "p" + index));
    }
  }

  private void assertNoUnknownOutcome(int writerCount) {
    startWriters(writerCount);
    cluster.runFor(Duration.ofSeconds(25));
    commitCount = 0;
    unknownCount = 0;

    cluster.runFor(Duration.ofSeconds(15));

    assertThat(unknownCount).isZero();
    assertThat(commitCount).isPositive();
  }

  private CompletableFuture<?> startWrite(SimulatedClient client, Key key) {
    var api = client.getApi();
    if (renewsTimeToLive) {
      return api.runTransaction(transaction ->
          transaction
              .get(key)
              .thenRun(() -> transaction.put(key, VALUE, Duration.ofSeconds(5)))
              .thenApply(_ -> true));
    }
    return api.commitConditionally(
        TransactionOptions.DEFAULT, Map.of(), writes -> writes.put(key, VALUE));
  }

  private void writeRepeatedly(SimulatedClient client, Key key) {
    var _ =
        startWrite(client, key)
            .whenComplete((_, failure) -> {
              commitCount += failure == null ? 1 : 0;
              failureCount += failure == null ? 0 : 1;
              unknownCount +=
                  (failure instanceof CompletionException ? failure.getCause() : failure)
                          instanceof OutcomeUnknownException
                      ? 1
                      : 0;
              client
                  .getProcess()
                  .schedule(Duration.ofMillis(300).toNanos(), () -> writeRepeatedly(client, key));
            });
  }
}
