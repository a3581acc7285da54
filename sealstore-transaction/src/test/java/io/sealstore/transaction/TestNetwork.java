package io.sealstore.transaction;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Network;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Scheduler;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Runs environments in virtual time, connected by links with a fixed delay. */
public final class TestNetwork implements AutoCloseable {
  private static final long LINK_DELAY_NANOS = MICROSECONDS.toNanos(200);
  private static final long WAIT_TIMEOUT_NANOS = SECONDS.toNanos(120);

  private record Event(long timeNanos, long sequence, Runnable task) {}

  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private final Map<String, Node> nodes = new HashMap<>();
  private final Set<String> isolatedNodeIds = new HashSet<>();
  private final Random random = new Random(1);
  private long nowNanos;
  private long eventCount;
  private long socketDelayNanos;

  /** Starts a new incarnation of {@code nodeId} and ends any earlier one. */
  public Environment startNode(String nodeId) {
    stopNode(nodeId);
    var node = new Node(nodeId);
    nodes.put(nodeId, node);
    return node.environment;
  }

  public void stopNode(String nodeId) {
    Node node = nodes.remove(nodeId);
    if (node != null) {
      node.isStopped = true;
      node.environment.shutDown();
    }
  }

  /** Drops, or stops dropping, all messages from and to {@code nodeId}. */
  public void setIsolated(String nodeId, boolean isIsolated) {
    isolatedNodeIds.remove(nodeId);
    if (isIsolated) {
      isolatedNodeIds.add(nodeId);
    }
  }

  /** Sets what the nodes report, without delaying any message. */
  public void setSocketDelayNanos(long delayNanos) {
    socketDelayNanos = delayNanos;
  }

  public long getMetric(String nodeId, String name) {
    return nodes.get(nodeId).environment.getMetrics().getValue(name);
  }

  public void runFor(long durationNanos) {
    long endNanos = nowNanos + durationNanos;
    while (!events.isEmpty() && events.element().timeNanos() <= endNanos) {
      runNextEvent();
    }
    nowNanos = endNanos;
  }

  public void runUntil(BooleanSupplier condition) {
    long deadlineNanos = nowNanos + WAIT_TIMEOUT_NANOS;
    while (!condition.getAsBoolean()) {
      if (nowNanos > deadlineNanos) {
        throw new AssertionError("the condition is false after timeoutNanos=" + WAIT_TIMEOUT_NANOS);
      }
      runNextEvent();
    }
  }

  @Override
  public void close() {
    List.copyOf(nodes.keySet()).forEach(this::stopNode);
  }

  private void runNextEvent() {
    Event event = events.remove();
    nowNanos = event.timeNanos();
    event.task().run();
  }

  private final class Node implements Scheduler, Network {
    private final String nodeId;
    private final Environment environment;
    private final Map<String, Peer> peers = new HashMap<>();
    private boolean isStopped;

    Node(String nodeId) {
      this.nodeId = nodeId;
      this.environment = new Environment(nodeId, this, this, random);
    }

    @Override
    public long getNanoTime() {
      return nowNanos;
    }

    @Override
    public long getWallClockMillis() {
      return 0;
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      Runnable event =
          () -> {
            if (!isStopped) {
              task.run();
              environment.flush();
            }
          };
      events.add(new Event(nowNanos + delayNanos, eventCount++, event));
    }

    @Override
    public long measureSocketDelayNanos() {
      return socketDelayNanos;
    }

    @Override
    public Peer getPeer(String targetId) {
      return peers.computeIfAbsent(targetId, _ -> new Link(nodeId, targetId));
    }
  }

  private final class Link implements Peer {
    private final String sourceId;
    private final String targetId;

    Link(String sourceId, String targetId) {
      this.sourceId = sourceId;
      this.targetId = targetId;
    }

    @Override
    public void send(Message message) {
      Node target = nodes.get(targetId);
      if (target != null
          && !isolatedNodeIds.contains(sourceId)
          && !isolatedNodeIds.contains(targetId)) {
        target.schedule(
            LINK_DELAY_NANOS,
            () -> target.environment.deliverMessage(target.getPeer(sourceId), message));
      }
    }

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void disconnect() {
      throw new AssertionError("sourceId=" + sourceId + " disconnected targetId=" + targetId);
    }
  }
}
