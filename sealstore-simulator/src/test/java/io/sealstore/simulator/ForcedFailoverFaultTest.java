package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ReadMode;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.log.Replication.Mode;
import io.sealstore.simulator.fault.FaultInjector;
import io.sealstore.simulator.runtime.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A random pair fails over under load, while its primary is cut off or without power. The oracles
 * check the verdicts and replies of each cluster against its own history.
 */
class ForcedFailoverFaultTest {
  private static final int KEY_COUNT = 6;
  private static final long MAX_CALL_INTERVAL_NANOS = Duration.ofMillis(80).toNanos();

  private boolean isRunning = true;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("standby.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("standby.seedCount", 8));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsEachHistoryConsistent(long seed) {
    var simulation = new Simulation(seed);
    var roundTrip = Duration.ofMillis(simulation.drawLogUniform(1, 100));
    try (var pair = new SimulatedPair(simulation, ClusterSpec.drawSpec(simulation), roundTrip)) {
      pair.startStandby();
      for (boolean usesPeer : List.of(true, true, false)) {
        startCalls(simulation, pair.first.connectClient(usesPeer).getApi());
      }
      runRandomTime(pair);
      List<Runnable> repairs = new ArrayList<>(List.of(pair.cutLink()));
      runRandomTime(pair);
      if (simulation.drawBoolean(0.5)) {
        pair.first.getNodes().forEach(SimulatedNode::losePower);
        repairs.add(() -> pair.first.getNodes().forEach(SimulatedNode::start));
      }
      pair.failOver(pair.second);
      AsyncSealstoreClient client = pair.second.connectClient(/* usesPeer= */ false).getApi();
      startCalls(simulation, client);
      var injector = FaultInjector.startFaults(pair.second, /* exceedsTolerance= */ false);
      runRandomTime(pair);
      repairs.forEach(Runnable::run);
      runRandomTime(pair);
      injector.stopFaults();
      isRunning = false;

      pair.first.pollUntil(
          "the deposition", () -> pair.first.getLayout().getReplication().mode() == Mode.DEPOSED);
      pair.second.pollUntil("the repair", pair.second::isFullyReplicated);
      pair.second.waitUntilServing();
      Key key = Key.of("order", "1");
      long position =
          pair.second
              .waitForResult(
                  client.commitConditionally(
                      TransactionOptions.DEFAULT,
                      List.of(),
                      writes -> writes.put(key, new byte[1])))
              .position()
              .value();
      assertThat(pair.second.getVerdictOracle().getModel().getValue(key, position).isPresent())
          .isTrue();
      assertThat(pair.first.getVerdictOracle().getModel().getValue(key, position).isPresent())
          .isFalse();
    }
    assertThat(simulation.getPathCounts().getOrDefault("reader_divergences_total", 0L)).isZero();
  }

  private static void runRandomTime(SimulatedPair pair) {
    pair.first.runFor(Duration.ofMillis(pair.first.getSimulation().drawLogUniform(100, 3000)));
  }

  private void startCalls(Simulation simulation, AsyncSealstoreClient client) {
    if (isRunning) {
      var _ = startCall(simulation, client);
      simulation.schedule(
          simulation.getRandom().nextLong(MAX_CALL_INTERVAL_NANOS),
          () -> startCalls(simulation, client));
    }
  }

  private static CompletableFuture<?> startCall(
      Simulation simulation, AsyncSealstoreClient client) {
    var options =
        TransactionOptions.DEFAULT
            .withTimeout(Duration.ofSeconds(3))
            .withReadMode(simulation.drawElement(List.of(ReadMode.values())));
    Key readKey = drawKey(simulation);
    if (options.readMode() == ReadMode.STALE) {
      return client.runReadOnly(options, view -> view.get(readKey));
    }
    Key writtenKey = drawKey(simulation);
    byte[] value = {(byte) simulation.getRandom().nextInt()};
    var timeToLive = Duration.ofMillis(simulation.drawLogUniform(100, 100_000));
    return client.runTransaction(
        options,
        transaction ->
            transaction
                .get(readKey)
                .thenApply(_ -> {
                  transaction.put(writtenKey, value, timeToLive);
                  return true;
                }));
  }

  private static Key drawKey(Simulation simulation) {
    return Key.of("seat", "section-" + simulation.getRandom().nextInt(KEY_COUNT));
  }
}
