package io.sealstore.protocol.runtime;

import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.log.RemoteCluster;
import io.sealstore.protocol.message.Message;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a node or a client, as its state machines see it. They register handlers here
 * and use no other network, clock or random source, so the same classes run on sockets and in the
 * simulator.
 *
 * <p>The host calls the {@code deliver} methods and runs timers on a single thread, and calls
 * {@link #flush} after each batch of events. An exception that escapes a handler ends the
 * incarnation.
 */
public final class Environment {
  /** Decides about a message whose sender has another log id than this incarnation (rule 15). */
  @FunctionalInterface
  public interface LogMismatchHandler {
    /** Passes an acceptable message to {@link #deliverMessage(Peer, Message)}. */
    void handleMismatch(Peer sender, long senderLogId, Message message);
  }

  private final Member self;
  private final Scheduler scheduler;
  private final Network network;
  private final RandomGenerator random;
  private final Metrics metrics = new Metrics();
  private final Tracer tracer;
  private final IdentityHashMap<Class<?>, BiConsumer<Peer, Message>> messageHandlers =
      new IdentityHashMap<>();
  private final List<Consumer<Peer>> disconnectHandlers = new ArrayList<>();
  private final Map<FlushStage, List<Runnable>> flushHandlersByStage =
      new EnumMap<>(FlushStage.class);
  private final List<Runnable> shutdownHandlers = new ArrayList<>();
  private Runnable[] orderedFlushHandlers = {};
  private @Nullable Consumer<List<Message>> prefetcher;
  private long lastRequestId;
  private RandomGenerator secretRandom;
  private VersionRange versions = VersionRange.SUPPORTED;

  /** The thread that opens a client's change feed reads it too. */
  private volatile long logId = LogIds.NONE;

  private long historyId = LogIds.NONE;
  private long senderLogId = LogIds.NONE;
  private LogMismatchHandler logMismatchHandler = this::deliverUnlessConflicting;

  public Environment(String nodeId, Scheduler scheduler, Network network, RandomGenerator random) {
    this.self = new Member(nodeId, random.nextLong(1, Long.MAX_VALUE));
    this.scheduler = scheduler;
    this.tracer = new Tracer(scheduler, metrics);
    this.network = network;
    this.random = random;
    this.secretRandom = random;
    this.lastRequestId = random.nextLong(Long.MAX_VALUE / 2);
  }

  public Member getSelf() {
    return self;
  }

  /** Returns the log that this incarnation's state belongs to, or {@link LogIds#NONE}. */
  public long getLogId() {
    return logId;
  }

  /** For a message handler. Returns whether the sender has not joined this incarnation's log. */
  public boolean isSenderOutsideLog() {
    return senderLogId != logId;
  }

  /** Every message that is sent from now on carries {@code newLogId}. */
  public void setLogId(long newLogId) {
    logId = newLogId;
  }

  /** Makes clients see {@code newHistoryId} instead of the log id, unless it is none (rule 19). */
  public void setHistoryId(long newHistoryId) {
    historyId = newHistoryId;
  }

  /** For the host. Exchanges the log id and the history id on a client's connection, both ways. */
  public long translateLogId(long id) {
    if (historyId == LogIds.NONE) {
      return id;
    }
    if (id == historyId) {
      return logId;
    }
    return id == logId ? historyId : id;
  }

  /** Replaces the default, which drops the messages of another log and delivers the rest. */
  public void setLogMismatchHandler(LogMismatchHandler handler) {
    logMismatchHandler = handler;
  }

  public Peer getPeer(String nodeId) {
    return network.getPeer(nodeId);
  }

  /** See {@link Network#measureSocketDelayNanos}. */
  public long measureSocketDelayNanos() {
    return network.measureSocketDelayNanos();
  }

  /** See {@link Network#connectCluster}. */
  public RemoteConnection connectCluster(RemoteCluster cluster) {
    RemoteConnection connection = network.connectCluster(cluster);
    connection.getEnvironment().setVersions(versions);
    connection.getEnvironment().setLogId(cluster.logId());
    return connection;
  }

  /** Sends {@code message} to the node of each member of {@code group}. */
  public void sendToGroup(Group group, Message message) {
    for (Member member : group.members()) {
      getPeer(member.nodeId()).send(message);
    }
  }

  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns the source of keys. An incarnation reveals the state of {@link #getRandom}. */
  public RandomGenerator getSecretRandom() {
    return secretRandom;
  }

  /** For a host whose runs need not be reproducible. */
  public void setSecretRandom(RandomGenerator newSecretRandom) {
    secretRandom = newSecretRandom;
  }

  public VersionRange getVersions() {
    return versions;
  }

  /** For a test that mixes versions, before the first event. */
  public void setVersions(VersionRange newVersions) {
    versions = newVersions;
  }

  public Metrics getMetrics() {
    return metrics;
  }

  public Tracer getTracer() {
    return tracer;
  }

  public long getNanoTime() {
    return scheduler.getNanoTime();
  }

  /** See {@link Scheduler#getWallClockMillis}. */
  public long getWallClockMillis() {
    return scheduler.getWallClockMillis();
  }

  /** See {@link Scheduler#getEventNanoTime}. */
  public long getEventNanoTime() {
    return scheduler.getEventNanoTime();
  }

  /** See {@link Scheduler#getEventWallClockMillis}. */
  public long getEventWallClockMillis() {
    return scheduler.getEventWallClockMillis();
  }

  /**
   * Returns increasing ids from a random start, so a reply to an earlier incarnation matches none.
   */
  public long createRequestId() {
    return ++lastRequestId;
  }

  public void schedule(long delayNanos, Runnable task) {
    scheduler.schedule(delayNanos, task);
  }

  /** Returns a new worker, whose thread has {@code name} and ends with the incarnation. */
  public Worker createWorker(String name) {
    return scheduler.createWorker(name);
  }

  /** Runs {@code task} every {@code intervalNanos} until the incarnation ends. */
  public void scheduleRepeatedly(long intervalNanos, Runnable task) {
    schedule(
        intervalNanos,
        () -> {
          task.run();
          scheduleRepeatedly(intervalNanos, task);
        });
  }

  /** Passes each message of {@code type}, with its sender, to every handler added for it. */
  public <M extends Message> void addMessageHandler(Class<M> type, BiConsumer<Peer, M> handler) {
    @SuppressWarnings("unchecked") // deliverMessage selects the handler by the message's class.
    var erasedHandler = (BiConsumer<Peer, Message>) handler;
    messageHandlers.merge(type, erasedHandler, BiConsumer::andThen);
  }

  /** The handlers that {@code type} has so far get only the messages that pass {@code filter}. */
  public void addMessageFilter(Class<?> type, BiPredicate<Peer, Message> filter) {
    messageHandlers.computeIfPresent(
        type,
        (unused, handler) ->
            (sender, message) -> {
              if (filter.test(sender, message)) {
                handler.accept(sender, message);
              }
            });
  }

  /**
   * Lets the host show {@code newPrefetcher} the messages that have arrived together, before it
   * authorizes and delivers them. The prefetcher may only load memory into the cache.
   */
  public void setPrefetcher(Consumer<List<Message>> newPrefetcher) {
    prefetcher = newPrefetcher;
  }

  /** For the host. */
  public @Nullable Consumer<List<Message>> getPrefetcher() {
    return prefetcher;
  }

  /** Calls {@code handler} when a connection has closed or could not be opened. */
  public void addDisconnectHandler(Consumer<Peer> handler) {
    disconnectHandlers.add(handler);
  }

  /**
   * Calls {@code handler} in {@code stage} after each batch of events, to send what the batch has
   * accumulated.
   */
  public void addFlushHandler(FlushStage stage, Runnable handler) {
    flushHandlersByStage.computeIfAbsent(stage, unused -> new ArrayList<>()).add(handler);
    orderedFlushHandlers =
        flushHandlersByStage.values().stream().flatMap(List::stream).toArray(Runnable[]::new);
  }

  /** Calls {@code handler} after the last event, to free memory outside the heap. */
  public void addShutdownHandler(Runnable handler) {
    shutdownHandlers.add(handler);
  }

  /** For the host. {@code senderLogId} is the sender's log id when it sent {@code message}. */
  public void deliverMessage(Peer sender, long senderLogId, Message message) {
    this.senderLogId = senderLogId;
    if (senderLogId == logId) {
      deliverMessage(sender, message);
    } else {
      logMismatchHandler.handleMismatch(sender, senderLogId, message);
    }
  }

  /** Delivers without a comparison of log ids. Ignores a message that has no handler. */
  public void deliverMessage(Peer sender, Message message) {
    BiConsumer<Peer, Message> handler = messageHandlers.get(message.getClass());
    if (handler != null) {
      handler.accept(sender, message);
    }
  }

  /** For the host, as an event of its own and never from within {@link Peer#send}. */
  public void deliverDisconnect(Peer peer) {
    for (int index = 0; index < disconnectHandlers.size(); index++) {
      disconnectHandlers.get(index).accept(peer);
    }
  }

  /** For the host, which then transmits the queued messages. */
  public void flush() {
    for (Runnable handler : orderedFlushHandlers) {
      handler.run();
    }
  }

  /** For the host, which delivers no event afterwards. */
  public void shutDown() {
    shutdownHandlers.forEach(Runnable::run);
  }

  private void deliverUnlessConflicting(Peer sender, long senderLogId, Message message) {
    if (!LogIds.areConflicting(senderLogId, logId)) {
      deliverMessage(sender, message);
    }
  }
}
