package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;

import io.sealstore.log.StagingSettings;
import io.sealstore.protocol.message.Message;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Transmission;
import io.sealstore.simulator.workload.Workload;
import java.time.Duration;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;

/**
 * The base of scenarios that run under the random workload, with f=1 and no spares. After each, the
 * cluster must commit, resolve every outcome and converge.
 */
abstract class LoadedScenario {
  final SimulatedCluster cluster;
  final Workload workload;

  LoadedScenario() {
    this(StagingSettings.OFF);
  }

  LoadedScenario(StagingSettings staging) {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0);
    cluster =
        SimulatedCluster.startCluster(
            /* seed= */ 1, spec.withSettings(spec.settings().withStaging(staging)));
    workload = Workload.startWorkload(cluster);
    cluster.runFor(Duration.ofMillis(500));
  }

  @AfterEach
  void checkHealing() {
    try (cluster) {
      workload.finishWorkload();
      new ConvergenceCheck(cluster).waitUntilConverged();
    }
  }

  void waitForEpoch(long epoch) {
    cluster.waitUntil(() -> cluster.getLayout().epoch() >= epoch, RECOVERY_TIMEOUT);
  }

  /** Withholds the messages of {@code type} that pass {@code selector}. */
  MessageRule holdMessages(Class<? extends Message> type, Predicate<Transmission> selector) {
    return cluster
        .getNetwork()
        .holdMessages(sent -> type.isInstance(sent.message()) && selector.test(sent));
  }

  /** Runs until {@code rule} has withheld a message, and returns the first one. */
  Transmission waitForMessage(MessageRule rule) {
    cluster.waitUntil(() -> !rule.getHeldMessages().isEmpty(), RECOVERY_TIMEOUT);
    return rule.getHeldMessages().getFirst();
  }

  void waitForCounter(SimulatedNode node, String name, long minimumCount) {
    cluster.pollUntil(
        name + " reaches " + minimumCount, () -> node.getCounter(name) >= minimumCount);
  }
}
