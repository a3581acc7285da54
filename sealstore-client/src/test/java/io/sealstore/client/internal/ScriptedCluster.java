package io.sealstore.client.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.internal.connection.ClientHost;
import io.sealstore.client.internal.request.RequestChannel;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.Backlog;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply;
import io.sealstore.protocol.message.ClientMessage.CloseKeyRequest;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Scheduler;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** A client on a virtual clock, whose requests the test receives and answers one by one. */
public final class ScriptedCluster implements Scheduler, ClientHost {
  public static final long SNAPSHOT = Position.getSnapshotAt(10);
  public static final long LATER_SNAPSHOT = Position.getSnapshotAt(20);
  public static final long POSITION = Position.pack(15, 3);
  public static final long PASSED_MILLIS = 1_000_000;

  private record Timer(long dueNanos, Runnable task) {}

  private record Delivery(GatewayPeer peer, ClientMessage message) {}

  private final class GatewayPeer implements Peer {
    final String gatewayId;
    long lastRequestId;

    GatewayPeer(String gatewayId) {
      this.gatewayId = gatewayId;
    }

    @Override
    public void send(Message message) {
      var request = (ClientMessage) message;
      assertThat(request.requestId()).isGreaterThan(lastRequestId);
      lastRequestId = request.requestId();
      if (request instanceof Backlog backlog) {
        backlogs.add(backlog);
      } else {
        deliveries.add(new Delivery(this, request));
      }
    }

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void disconnect() {
      openPeers.remove(this);
      schedule(0, () -> environment.deliverDisconnect(this));
    }
  }

  private final Queue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));
  private final Queue<Delivery> deliveries = new ArrayDeque<>();
  public final Environment environment =
      new Environment("client", this, this::createPeer, new SplittableRandom(1));
  public final ClientCore core = new ClientCore(environment, this, List.of("g0", "g1"));
  public final RequestChannel channel = core.createChannel(0, null);
  public final AsyncSealstoreClient client = core.createClient(channel);
  private GatewayPeer lastPeer = new GatewayPeer("none");
  private long nowNanos;
  public long partialFrameBytes;

  /** The peers that the client has created and not disconnected. */
  public final List<Peer> openPeers = new ArrayList<>();

  public final List<Backlog> backlogs = new ArrayList<>();

  public static byte[] encodeText(String text) {
    return text.getBytes(UTF_8);
  }

  public static VersionedValue createValue(String text) {
    return new VersionedValue(Position.pack(5, 0), encodeText(text));
  }

  public static <T> T getValue(CompletableFuture<T> future) {
    assertThat(future).isCompleted();
    return future.join();
  }

  public static <E extends Throwable> E getFailure(CompletableFuture<?> future, Class<E> type) {
    assertThat(future).isCompletedExceptionally();
    Throwable failure = future.handle((value, error) -> error).join();
    return type.cast(type.isInstance(failure) ? failure : failure.getCause());
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    timers.add(new Timer(nowNanos + delayNanos, task));
  }

  @Override
  public Peer createPeer(String gatewayId) {
    var peer = new GatewayPeer(gatewayId);
    openPeers.add(peer);
    return peer;
  }

  @Override
  public long getPartialFrameBytes(Peer peer) {
    return partialFrameBytes;
  }

  @Override
  public long getWallClockMillis() {
    return 0;
  }

  /** Runs timers until the client sends something, which must have {@code type}. */
  public <M extends ClientMessage> M receiveRequest(Class<M> type) {
    while (deliveries.isEmpty()) {
      runNextTimer();
    }
    Delivery delivery = deliveries.remove();
    lastPeer = delivery.peer();
    return type.cast(delivery.message());
  }

  public void discardRequests() {
    deliveries.clear();
  }

  public boolean hasRequests() {
    return !deliveries.isEmpty();
  }

  /** Returns whether a request of {@code type} is the next, without running timers. */
  public boolean isNextRequest(Class<? extends ClientMessage> type) {
    return hasRequests() && type.isInstance(deliveries.element().message());
  }

  public int getTimerCount() {
    return timers.size();
  }

  public Peer getLastPeer() {
    return lastPeer;
  }

  public String getLastGatewayId() {
    return lastPeer.gatewayId;
  }

  public void sendReply(ClientMessage reply) {
    sendReply(lastPeer, reply);
  }

  public void sendReply(Peer sender, ClientMessage reply) {
    environment.deliverMessage(sender, reply);
  }

  public void disconnectGateway() {
    environment.deliverDisconnect(lastPeer);
  }

  public ReadRequest answerRead(long snapshot, VersionedValue... values) {
    ReadRequest request = receiveRequest(ReadRequest.class);
    assertThat(request.keys()).hasSameSizeAs(values);
    sendReply(
        new ReadReply(
            request.requestId(),
            snapshot,
            List.of(values),
            ReadTime.NONE.withPassedMillis(PASSED_MILLIS)));
    return request;
  }

  /** Answers the barrier with which a call with a key's lifetime starts, and its first read. */
  public ReadRequest answerStartAndRead(long snapshot, VersionedValue... values) {
    answerRead(snapshot);
    return answerRead(snapshot, values);
  }

  public CommitRequest answerCommit(Verdict verdict, long causeHash, boolean isFromLog) {
    CommitRequest request = receiveRequest(CommitRequest.class);
    sendReply(
        new CommitReply(request.requestId(), new Outcome(verdict, POSITION, causeHash), isFromLog));
    return request;
  }

  public CommitRequest acceptCommit() {
    return answerCommit(Verdict.COMMITTED, 0, true);
  }

  public void acceptFence() {
    assertThat(answerClosure(CloseKeyReply.Status.CLOSED, VersionedValue.ABSENT).isFence())
        .isTrue();
  }

  public CloseKeyRequest answerClosure(CloseKeyReply.Status status, VersionedValue record) {
    CloseKeyRequest request = receiveRequest(CloseKeyRequest.class);
    sendReply(new CloseKeyReply(request.requestId(), status, POSITION, record));
    return request;
  }

  public <M extends ClientMessage> M refuseRequest(Class<M> type, Refusal.Reason reason) {
    M request = receiveRequest(type);
    sendReply(new Refusal(request.requestId(), reason, "scripted refusal"));
    return request;
  }

  public void advanceTime(long durationMillis) {
    long endNanos = nowNanos + MILLISECONDS.toNanos(durationMillis);
    while (!timers.isEmpty() && timers.element().dueNanos() <= endNanos) {
      runNextTimer();
    }
    nowNanos = endNanos;
  }

  /** Moves the clock without running timers, as a pause of the client's process does. */
  public void pauseClient(long durationMillis) {
    nowNanos += MILLISECONDS.toNanos(durationMillis);
  }

  private void runNextTimer() {
    Timer timer = timers.remove();
    nowNanos = Math.max(nowNanos, timer.dueNanos());
    timer.task().run();
  }
}
