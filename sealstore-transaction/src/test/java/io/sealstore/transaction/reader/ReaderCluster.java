package io.sealstore.transaction.reader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LogMessage.Anchor;
import io.sealstore.protocol.message.LogMessage.AnchorRequest;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.LogMessage.SubscribeReleases;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Scheduler;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import io.sealstore.transaction.replay.ReplayFormat;
import io.sealstore.transaction.store.StoreSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Readers on a virtual clock, with a mock node that is both the sequencer and the storage. */
final class ReaderCluster implements Scheduler, AutoCloseable {
  static final ReaderSettings SETTINGS =
      new ReaderSettings(
          new ReplayFormat(4, 1000, 10_000, 1000, 100, 100),
          StoreSettings.ofTinySizes(/* maxUndoBytes= */ 4096),
          CheckpointSettings.DEFAULT,

          /* maxReplyBytes= */ 1000,
          /* maxQueuedBytes= */ 10_000,
          /* snapshotRetentionNanos= */ SECONDS.toNanos(5),
          /* digestHistorySize= */ 16,
          /* memoryLimitBytes= */ Long.MAX_VALUE,
          /* counterLimitBytes= */ Long.MAX_VALUE,
          /* cacheBytes= */ Long.MAX_VALUE);

  private static final String LOG_NODE_ID = "log";

  private record Event(long timeNanos, long sequence, Runnable task) {}

  /** A reader's end of a connection. */
  static final class TestPeer implements Peer {
    final List<Message> messages = new ArrayList<>();
    long queuedBytes;
    private Consumer<Message> receiver = messages::add;

    @Override
    public void send(Message message) {
      receiver.accept(message);
    }

    @Override
    public long getQueuedBytes() {
      return queuedBytes;
    }

    @Override
    public void disconnect() {}
  }

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private final List<NodeContext> contexts = new ArrayList<>();
  private final List<Reader> readers = new ArrayList<>();
  private final Map<List<String>, TestPeer> connections = new HashMap<>();
  private final List<byte[]> log = new ArrayList<>();
  private long nowNanos;
  private long eventCount;
  boolean isStorageReachable = true;

  /** Starts one reader for each element of {@code shards}. */
  ReaderCluster(int... shards) {
    List<Topology.Node> nodes = new ArrayList<>();
    for (int index = 0; index < shards.length; index++) {
      nodes.add(new Topology.Node(String.valueOf(index), List.of(Role.READER), "", shards[index]));
    }
    nodes.add(new Topology.Node(LOG_NODE_ID, List.of(Role.SEQUENCER, Role.STORAGE), "", 0));
    var topology = new Topology("test", 0, 1, Arrays.stream(shards).max().orElseThrow() + 1, nodes);
    var member = new Member(LOG_NODE_ID, 1);
    var group = new Group(List.of(member));
    for (int index = 0; index < shards.length; index++) {
      String nodeId = String.valueOf(index);
      var environment =
          new Environment(
              nodeId, this, peerId -> getPeer(nodeId, peerId), new SplittableRandom(index));
      var context = NodeContext.create(environment, topology);
      contexts.add(context);
      readers.add(new Reader(context, SETTINGS));
      context
          .layouts()
          .adoptLayout(new Layout(1, 0, 1, 1, member, group, List.of(group), List.of()));
    }
    advanceMillis(500);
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
    events.add(new Event(nowNanos + delayNanos, eventCount++, task));
  }

  @Override
  public void close() {
    contexts.forEach(context -> context.environment().shutDown());
  }

  NodeContext getContext(int readerIndex) {
    return contexts.get(readerIndex);
  }

  ShardState getState(int readerIndex) {
    return readers.get(readerIndex).getState();
  }

  long getMetric(int readerIndex, String name) {
    return getContext(readerIndex).environment().getMetrics().getValue(name);
  }

  void advanceMillis(long durationMillis) {
    long endNanos = nowNanos + MILLISECONDS.toNanos(durationMillis);
    while (events.element().timeNanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.timeNanos();
      event.task().run();
      contexts.forEach(context -> context.environment().flush());
    }
    nowNanos = endNanos;
  }

  void deliverMessage(int readerIndex, Peer sender, Message message) {
    schedule(0, () -> getContext(readerIndex).environment().deliverMessage(sender, message));
    advanceMillis(0);
  }

  /** Releases {@code entry} and lets the readers fetch it. */
  void appendEntry(byte[] entry) {
    log.add(entry);
    for (int index = 0; index < readers.size(); index++) {
      deliverMessage(index, getPeer(String.valueOf(index), LOG_NODE_ID), createRelease());
    }
    advanceMillis(7);
  }

  void appendNoOp() {
    appendEntry(new byte[0]);
  }

  private Release createRelease() {
    long[] noOpOffsets =
        LongStream.rangeClosed(1, log.size())
            .filter(offset -> log.get((int) offset - 1).length == 0)
            .toArray();
    return new Release(1, Layout.FIRST_OFFSET, log.size() + 1L, noOpOffsets, Layout.FIRST_OFFSET);
  }

  private TestPeer getPeer(String nodeId, String peerId) {
    return connections.computeIfAbsent(
        List.of(nodeId, peerId),
        _ -> {
          var peer = new TestPeer();
          peer.receiver = message -> schedule(0, () -> routeMessage(nodeId, peerId, message));
          return peer;
        });
  }

  private void routeMessage(String senderId, String receiverId, Message message) {
    TestPeer sender = getPeer(receiverId, senderId);
    if (!receiverId.equals(LOG_NODE_ID)) {
      getContext(Integer.parseInt(receiverId)).environment().deliverMessage(sender, message);
    } else if (message instanceof SubscribeReleases) {
      sender.send(createRelease());
    } else if (message instanceof AnchorRequest request) {
      sender.send(new Anchor(request.requestId(), Layout.FIRST_OFFSET, 0, new byte[0]));
    } else if (message instanceof ReadEntries read && isStorageReachable) {
      List<byte[]> entries =
          Arrays.stream(read.offsets())
              .mapToObj(offset -> Entries.selectFragments(log.get((int) offset - 1), read.tags()))
              .toList();
      sender.send(new StoredEntries(read.requestId(), Layout.FIRST_OFFSET, entries));
    }
  }
}
