package io.sealstore.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.Disk;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs processes in virtual time, with a latency of 0.25 ms and a disk task time of 2 ms. */
public final class TestNetwork {
  private static final long LATENCY_NANOS = 250_000;
  private static final long DISK_NANOS = 2_000_000;

  private record Event(long timeNanos, long sequence, Runnable task) {}

  /** One incarnation of a node. A disk task that has not completed is lost with the process. */
  public final class TestProcess implements Disk {
    public final Environment environment;
    private final String nodeId;
    private final Directory directory;
    private final Map<String, Peer> outboundPeers = new TreeMap<>();
    private final List<Connection> connections = new ArrayList<>();
    private boolean isKilled;
    private long resumeNanos;

    private TestProcess(String nodeId, Directory directory) {
      this.nodeId = nodeId;
      this.directory = directory;
      var scheduler =
          new Scheduler() {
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
              post(delayNanos, task);
            }
          };
      environment =
          new Environment(
              nodeId,
              scheduler,
              target -> outboundPeers.computeIfAbsent(target, _ -> new Connection(this, target)),
              random.split());
    }

    @Override
    public <T> void submit(Queue queue, Task<T> task, Consumer<T> onCompletion) {
      post(
          DISK_NANOS,
          () -> {
            try {
              onCompletion.accept(task.run(directory));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    }

    public void pauseProcess(long durationMillis) {
      resumeNanos = nowNanos + MILLISECONDS.toNanos(durationMillis);
    }

    public void killProcess() {
      isKilled = true;
      connections.forEach(
          connection -> Objects.requireNonNull(connection.remoteEnd).reportDisconnect());
    }

    private void post(long delayNanos, Runnable task) {
      events.add(
          new Event(
              nowNanos + delayNanos,
              ++lastSequence,
              () -> {
                if (nowNanos < resumeNanos) {
                  post(resumeNanos - nowNanos, task);
                } else if (!isKilled) {
                  task.run();
                  environment.flush();
                }
              }));
    }
  }

  private final class Connection implements Peer {
    private final TestProcess owner;
    private final String targetId;
    private boolean isInbound;
    private @Nullable Connection remoteEnd;

    Connection(TestProcess owner, String targetId) {
      this.owner = owner;
      this.targetId = targetId;
    }

    @Override
    public void send(Message message) {
      if (!filter.isDelivered(owner.nodeId, targetId, message)) {
        return;
      }
      if (!isInbound && (remoteEnd == null || remoteEnd.owner.isKilled) && !openConnection()) {
        reportDisconnect();
        return;
      }
      Connection receiver = Objects.requireNonNull(remoteEnd);
      receiver.owner.post(
          LATENCY_NANOS, () -> receiver.owner.environment.deliverMessage(receiver, message));
    }

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void disconnect() {
      throw new UnsupportedOperationException("the layout role closes no connection");
    }

    private boolean openConnection() {
      TestProcess target = processes.get(targetId);
      if (target == null || target.isKilled) {
        return false;
      }
      var inbound = new Connection(target, owner.nodeId);
      inbound.isInbound = true;
      inbound.remoteEnd = this;
      remoteEnd = inbound;
      target.connections.add(inbound);
      owner.connections.add(this);
      return true;
    }

    private void reportDisconnect() {
      owner.post(2 * LATENCY_NANOS, () -> owner.environment.deliverDisconnect(this));
    }
  }

  /** Sees every message that is sent. */
  public interface MessageFilter {
    boolean isDelivered(String senderId, String receiverId, Message message);
  }

  public final SplittableRandom random = new SplittableRandom(1);
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private final Map<String, TestProcess> processes = new TreeMap<>();
  private MessageFilter filter = (_, _, _) -> true;
  private long nowNanos;
  private long lastSequence;

  public TestProcess startProcess(String nodeId, Directory directory) {
    var process = new TestProcess(nodeId, directory);
    processes.put(nodeId, process);
    return process;
  }

  public TestProcess getProcess(String nodeId) {
    return Objects.requireNonNull(processes.get(nodeId));
  }

  public void setFilter(MessageFilter newFilter) {
    filter = newFilter;
  }

  public void advanceTime(long durationMillis) {
    runEvents(() -> false, durationMillis);
  }

  /** Fails unless {@code condition} holds within {@code timeoutMillis} of virtual time. */
  public void waitUntil(BooleanSupplier condition, long timeoutMillis) {
    runEvents(condition, timeoutMillis);
    assertThat(condition.getAsBoolean())
        .as("condition after timeoutMillis=%s", timeoutMillis)
        .isTrue();
  }

  private void runEvents(BooleanSupplier isDone, long durationMillis) {
    long endNanos = nowNanos + MILLISECONDS.toNanos(durationMillis);
    while (!isDone.getAsBoolean()) {
      if (events.isEmpty() || events.element().timeNanos() > endNanos) {
        nowNanos = endNanos;
        return;
      }
      Event event = events.remove();
      nowNanos = event.timeNanos();
      event.task().run();
    }
  }
}
