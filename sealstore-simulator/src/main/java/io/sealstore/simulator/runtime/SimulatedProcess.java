package io.sealstore.simulator.runtime;

import io.sealstore.protocol.log.RemoteCluster;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Network;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.RemoteConnection;
import io.sealstore.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Hosts one {@link Environment}: its events in batches, its clock and its connections. */
public final class SimulatedProcess implements Scheduler, Network {
  private static final int MAX_BATCH_NANOS = 40_000;
  private static final int MAX_TIMER_DELAY_NANOS = 50_000;

  final Host host;
  final Set<SimulatedPeer> connectedPeers = new LinkedHashSet<>();

  private final Simulation simulation;
  private final double clockRate;
  private final long startNanos;
  private final Consumer<Throwable> onFailure;
  private final Environment environment;
  private final Map<String, Peer> peersById = new HashMap<>();
  private final List<SimulatedPeer> unflushedPeers = new ArrayList<>();
  private final List<Runnable> pausedEvents = new ArrayList<>();
  private final Runnable flushEvent = this::finishBatch;

  /** The events that wait until the process has paid for its messages, at {@link #idleNanos}. */
  private final Queue<Runnable> delayedEvents = new ArrayDeque<>();

  private long idleNanos;
  private long clockJumpNanos;
  private boolean isSuspended;
  private long suspensionStartNanos;
  private boolean isRunning = true;
  private boolean isPaused;
  private boolean isFlushScheduled;

  SimulatedProcess(Host host, double clockRate, Consumer<Throwable> onFailure) {
    this.host = host;
    this.simulation = host.network.simulation;
    this.clockRate = clockRate;
    this.startNanos = simulation.getNanoTime();
    this.onFailure = onFailure;
    this.environment =
        new Environment(
            host.getId(), this, this, new SplittableRandom(simulation.getRandom().nextLong()));
    peersById.put(host.getId(), new LocalPeer(this));
  }

  public Environment getEnvironment() {
    return environment;
  }

  public boolean isRunning() {
    return isRunning;
  }

  public boolean isPaused() {
    return isPaused;
  }

  /** Returns whether {@link #getNanoTime} has never drifted, jumped or stopped. */
  public boolean hasCorrectMonotonicClock() {
    return clockRate == 1 && clockJumpNanos == 0 && !isSuspended;
  }

  @Override
  public long getNanoTime() {
    return (long) ((simulation.getNanoTime() - startNanos) * clockRate) + clockJumpNanos;
  }

  @Override
  public long getWallClockMillis() {
    return simulation.getWallClockMillis() + host.wallClockErrorMillis;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    long latenessNanos = simulation.getRandom().nextInt(2, MAX_TIMER_DELAY_NANOS);
    long dueNanos = getNanoTime() + delayNanos;
    scheduleEvent(
        (long) (delayNanos / clockRate) + latenessNanos,
        () -> {
          // A suspension extends the timer.
          long remainingNanos = dueNanos - getNanoTime();
          if (remainingNanos > 0) {
            schedule(remainingNanos, task);
          } else {
            task.run();
          }
        });
  }

  /** Runs {@code task} as an event after {@code delayNanos} of simulated time. */
  public void scheduleEvent(long delayNanos, Runnable task) {
    simulation.schedule(delayNanos, () -> runEvent(task));
  }

  @Override
  public Peer getPeer(String nodeId) {
    Peer peer = peersById.get(nodeId);
    if (peer == null) {
      peer = createPeer(nodeId);
      peersById.put(nodeId, peer);
    }
    return peer;
  }

  /** Returns a peer with a connection of its own. */
  public Peer createPeer(String nodeId) {
    return new SimulatedPeer(this, host.network.getHost(nodeId), /* isOutbound= */ true);
  }

  @Override
  public RemoteConnection connectCluster(RemoteCluster cluster) {
    Host remoteHost = host.network.getRemoteHost(host.getId());
    // A primary has a second connection while it replaces its standby.
    return new SimulatedConnection(
        remoteHost.process == null ? remoteHost : host.network.getRemoteHost(host.getId() + "-2"));
  }

  /** Runs {@code event} now, after earlier work or a pause, or never if the process has ended. */
  public void runEvent(Runnable event) {
    if (delayedEvents.isEmpty() && simulation.getNanoTime() >= idleNanos) {
      startEvent(event);
      return;
    }
    if (delayedEvents.isEmpty()) {
      simulation.schedule(idleNanos - simulation.getNanoTime(), this::runDelayedEvents);
    }
    delayedEvents.add(event);
  }

  void chargeMessage() {
    idleNanos =
        Math.max(idleNanos, simulation.getNanoTime())
            + host.network.messageCostNanos
            + host.extraMessageCostNanos;
  }

  private void runDelayedEvents() {
    while (!delayedEvents.isEmpty() && simulation.getNanoTime() >= idleNanos) {
      startEvent(delayedEvents.element());
      delayedEvents.remove();
    }
    if (!delayedEvents.isEmpty()) {
      simulation.schedule(idleNanos - simulation.getNanoTime(), this::runDelayedEvents);
    }
  }

  private void startEvent(Runnable event) {
    if (isPaused) {
      pausedEvents.add(event);
    } else if (isRunning) {
      requestFlush();
      runHandler(event);
    }
  }

  /** Stops all events like {@code SIGSTOP}. The clock keeps running. */
  public void pause() {
    isPaused = isRunning;
  }

  /** Like {@link #pause}, but the monotonic clock stops, as on a suspended machine. */
  public void suspend() {
    if (!isPaused) {
      pause();
      isSuspended = true;
      suspensionStartNanos = getNanoTime();
    }
  }

  public void resume() {
    if (isSuspended) {
      isSuspended = false;
      clockJumpNanos -= getNanoTime() - suspensionStartNanos;
    }
    isPaused = false;
    List<Runnable> events = List.copyOf(pausedEvents);
    pausedEvents.clear();
    // Either the overdue timers or the queued messages can come first.
    long delayNanos = simulation.getRandom().nextBoolean() ? 0 : 1;
    events.forEach(event -> scheduleEvent(delayNanos, event));
    host.network.resumeDelivery();
  }

  /** Moves the clock forward, as the suspension of a virtual machine can. */
  public void advanceClock(long jumpNanos) {
    clockJumpNanos += jumpNanos;
  }

  /** Breaks every connection at both ends, with the loss of whatever is in flight. */
  public void resetConnections() {
    List.copyOf(connectedPeers).forEach(peer -> peer.closeSocket(/* losesPackets= */ true));
  }

  void requestPeerFlush(SimulatedPeer peer) {
    unflushedPeers.add(peer);
    requestFlush();
  }

  void terminate() {
    isRunning = false;
    isPaused = false;
    pausedEvents.clear();
    for (SimulatedPeer peer : List.copyOf(connectedPeers)) {
      peer.closeSocket(/* losesPackets= */ !host.isPoweredOn || simulation.drawBoolean(0.5));
    }
    for (Metrics.Sample sample : environment.getMetrics().collectSamples()) {
      if (sample.name().endsWith("_total")) {
        simulation.countPath(sample.name(), sample.value());
      }
    }
    environment.shutDown();
  }

  private void requestFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      simulation.schedule(simulation.getRandom().nextInt(1, MAX_BATCH_NANOS), flushEvent);
    }
  }

  private void finishBatch() {
    if (isRunning && !isPaused) {
      runHandler(environment::flush);
    }
    isFlushScheduled = false;
    if (isPaused) {
      pausedEvents.add(() -> {});
    } else if (isRunning) {
      for (int index = 0; index < unflushedPeers.size(); index++) {
        unflushedPeers.get(index).flushMessages();
      }
      unflushedPeers.clear();
    }
  }

  private void runHandler(Runnable handler) {
    try {
      handler.run();
    } catch (RuntimeException | Error e) {
      onFailure.accept(e);
    }
  }
}
