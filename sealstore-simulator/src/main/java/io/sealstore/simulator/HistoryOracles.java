package io.sealstore.simulator;

import io.sealstore.protocol.message.Message;
import io.sealstore.simulator.oracle.ClockOracle;
import io.sealstore.simulator.oracle.LogOracle;
import io.sealstore.simulator.oracle.ReplyOracle;
import io.sealstore.simulator.oracle.VerdictOracle;
import io.sealstore.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The oracles of the verdicts and replies of one history. The clusters of a pair share them until a
 * forced failover, and then each gets a fork.
 */
final class HistoryOracles {
  private record Observation(long timeNanos, Consumer<HistoryOracles> action) {}

  final VerdictOracle verdicts;
  final ReplyOracle replies;

  private final Simulation simulation;
  private final ClusterSpec spec;
  private final List<Observation> observations = new ArrayList<>();
  private boolean canFork;

  /** While a fork is created, the lowest offset that its history lacks. */
  private long forkOffset = Long.MAX_VALUE;

  HistoryOracles(Simulation simulation, ClusterSpec spec, LogOracle log) {
    this.simulation = simulation;
    this.spec = spec;
    this.verdicts =
        new VerdictOracle(
            simulation, spec.settings().reader().replayFormat(), spec.topology().tolerance());
    this.replies = new ReplyOracle(log, verdicts);
  }

  /** Keeps all later observations, which {@link #createFork} needs from the first on. */
  void enableForks() {
    canFork = true;
  }

  /** Returns oracles that have observed the same, except for the offsets beyond {@code log}. */
  HistoryOracles createFork(LogOracle log) {
    var fork = new HistoryOracles(simulation, spec, log);
    fork.forkOffset = log.getEndOffset();
    for (Observation observation : observations) {
      simulation.replayObservation(
          observation.timeNanos(), () -> observation.action().accept(fork));
    }
    fork.forkOffset = Long.MAX_VALUE;
    return fork;
  }

  void observeRequest(Message message, long endOffset) {
    applyObservation(oracles ->
        oracles.replies.observeRequest(message, Math.min(endOffset, oracles.forkOffset)));
  }

  void observeReading(Consumer<ClockOracle> observation) {
    applyObservation(oracles -> observation.accept(oracles.verdicts.getClockOracle()));
  }

  void applyDecision(LogOracle.Decision decision) {
    applyObservation(oracles -> {
      if (decision.offset() < oracles.forkOffset) {
        oracles.verdicts.applyDecision(decision);
      }
    });
  }

  private void applyObservation(Consumer<HistoryOracles> action) {
    if (canFork) {
      observations.add(new Observation(simulation.getNanoTime(), action));
    }
    action.accept(this);
  }
}
