package io.sealstore.log.storage;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.log.MemoryDirectory;
import io.sealstore.log.NodeContext;
import io.sealstore.log.NodeHealth;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.UnreadableFileException;
import io.sealstore.log.storage.file.FileSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LayoutMessage.Seal;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.protocol.message.LogMessage.Acknowledge;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Storage nodes on a virtual clock. The test acts as gateway, sequencer, reader and controller. */
final class StorageFixture {
  static final int ENTRY_BYTES = 1000;

  /** What an entry takes in a group of its own, with the group's summary and padding. */
  static final int GROUP_BYTES = 3 * MemoryDirectory.SECTOR_BYTES;

  /** No cache, and scrubbing so slow that a test decides when the disk is read. */
  static final StorageSettings SETTINGS = createSettings(0, 1);

  private static final long MESSAGE_NANOS = MICROSECONDS.toNanos(100);
  private static final long DISK_NANOS = MICROSECONDS.toNanos(300);

  private record Event(long nanos, long sequence, Node node, Runnable task) {}

  /** Records what a node sends to the test. */
  static final class RecordingPeer implements Peer {
    private final List<Message> messages = new ArrayList<>();
    long queuedBytes;

    @Override
    public void send(Message message) {
      messages.add(message);
    }

    @Override
    public long getQueuedBytes() {
      return queuedBytes;
    }

    @Override
    public void disconnect() {}

    <M extends Message> List<M> takeMessages(Class<M> type) {
      List<M> result = messages.stream().filter(type::isInstance).map(type::cast).toList();
      messages.removeIf(type::isInstance);
      return result;
    }
  }

  /** One incarnation. */
  final class Node implements Scheduler, Disk {
    final MemoryDirectory disk;
    final Environment environment;
    final NodeHealth health;
    final RecordingPeer peer = new RecordingPeer();
    final Map<Queue, Long> busyUntilNanos = new EnumMap<>(Queue.class);
    private final Map<String, Peer> nodePeers = new HashMap<>();
    RuntimeException failure;

    private Node(String nodeId, MemoryDirectory disk, StorageSettings settings) {
      this.disk = disk;
      this.environment =
          new Environment(nodeId, this, this::getPeer, new Random(random.nextLong()));
      List<Topology.Node> topologyNodes =
          Stream.concat(
                  storageNodeIds.stream()
                      .map(id -> new Topology.Node(id, List.of(Role.STORAGE), id, 0)),
                  Stream.of(new Topology.Node("reader", List.of(Role.READER), "reader", 0))
                      .filter(_ -> hasReader))
              .toList();
      var context =
          NodeContext.create(
              environment, new Topology(clusterId, 1, stripeCount, 1, topologyNodes));
      this.health = context.health();
      new StorageNode(context, this, settings);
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
      events.add(new Event(nowNanos + delayNanos, eventCount++, this, task));
    }

    @Override
    public <T> void submit(Queue queue, Task<T> task, Consumer<T> onCompletion) {
      long endNanos = Math.max(nowNanos, busyUntilNanos.getOrDefault(queue, 0L)) + DISK_NANOS;
      busyUntilNanos.put(queue, endNanos);
      schedule(
          endNanos - nowNanos,
          () -> {
            try {
              onCompletion.accept(task.run(disk));
            } catch (UnreadableFileException e) {
              if (!discardsUnreadableContents) {
                throw new UncheckedIOException(e);
              }
              submit(
                  queue,
                  directory -> {
                    e.discardContents(directory);
                    return task.run(directory);
                  },
                  onCompletion);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    }

    Member getSelf() {
      return environment.getSelf();
    }

    void stallQueue(Queue queue, long millis) {
      busyUntilNanos.put(queue, nowNanos + MILLISECONDS.toNanos(millis));
    }

    /** Delivers {@code messages} as one batch of events, without advancing the clock. */
    void deliver(Message... messages) {
      Arrays.stream(messages).forEach(message -> environment.deliverMessage(peer, message));
      environment.flush();
    }

    /** Writes each entry in a group of its own. */
    void writeEntries(long epoch, long fromOffset, long toOffset) {
      for (long offset = fromOffset; offset < toOffset; offset++) {
        deliver(createWrite(epoch, offset));
        runFor(1);
      }
    }

    Sealed sealEpoch(long epoch) {
      return sendRequest(new Seal(1, epoch), Sealed.class);
    }

    List<byte[]> readEntries(long epoch, long... offsets) {
      return sendRequest(new ReadEntries(1, epoch, offsets, TagRange.ALL), StoredEntries.class)
          .entries();
    }

    <M extends Message> M sendRequest(Message request, Class<M> replyType) {
      deliver(request);
      runFor(2);
      return peer.takeMessages(replyType).getLast();
    }

    long[] takeAcknowledgedOffsets() {
      return peer.takeMessages(Acknowledge.class).stream()
          .flatMapToLong(acknowledge -> Arrays.stream(acknowledge.entryOffsets()))
          .toArray();
    }

    long getMetric(String name) {
      return environment.getMetrics().getValue(name);
    }

    Node restart() {
      return startNode(getSelf().nodeId(), disk, SETTINGS);
    }

    private Peer getPeer(String nodeId) {
      return nodeId.equals("sequencer") ? peer : nodePeers.computeIfAbsent(nodeId, NodePeer::new);
    }

    private final class NodePeer implements Peer {
      private final String targetId;

      NodePeer(String targetId) {
        this.targetId = targetId;
      }

      @Override
      public void send(Message message) {
        Node target = nodes.get(targetId);
        if (target != null) {
          Peer sender = target.getPeer(getSelf().nodeId());
          target.schedule(MESSAGE_NANOS, () -> target.environment.deliverMessage(sender, message));
        }
      }

      @Override
      public long getQueuedBytes() {
        return 0;
      }

      @Override
      public void disconnect() {}
    }
  }

  final Random random;
  String clusterId = "cluster";
  int stripeCount = 1;
  List<String> storageNodeIds = List.of("a", "b", "c");
  boolean hasReader;

  /** If false, an exception that ends an incarnation also fails the test. */
  boolean expectsFailure;

  /** Acts as a node that has learned that the other members are intact. */
  boolean discardsUnreadableContents;

  private final Map<String, Node> nodes = new HashMap<>();
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
  private long nowNanos;
  private long eventCount;

  StorageFixture(long seed) {
    this.random = new Random(seed);
  }

  static StorageSettings createSettings(long cacheBytes, int scrubBytesPerSecond) {
    return new StorageSettings(
        new FileSettings(
            MemoryDirectory.SECTOR_BYTES, 8 << 10, 32 << 10, 16 << 10, 64 << 10, 8 << 10),
        /* maxBacklogBytes= */ 100_000,
        cacheBytes,
        /* maxReplyBytes= */ 20_000,
        /* maxReadBytes= */ 60_000,
        /* maxPeerQueueBytes= */ 100_000,
        /* repairBytesPerSecond= */ 400_000,
        scrubBytesPerSecond);
  }

  /** Returns an entry that identifies its position and has fragments with the tags 1 and 2. */
  static byte[] createEntry(long epoch, long offset) {
    int fragmentBytes = (ENTRY_BYTES - Entries.HEADER_OFFSET - 2 * Long.BYTES) / 2;
    ByteBuffer entry = Entries.allocateEntry(2 * Long.BYTES, 2 * fragmentBytes);
    entry.putLong(epoch).putLong(offset);
    for (int tag = 1; tag <= 2; tag++) {
      byte[] bytes = new byte[fragmentBytes - Entries.FRAGMENT_PREFIX_BYTES];
      new Random(offset * 31 + tag).nextBytes(bytes);
      Entries.beginFragment(entry, tag, bytes.length);
      entry.put(bytes);
    }
    return entry.array();
  }

  static Write createWrite(long epoch, long offset) {
    return new Write(epoch, offset, createEntry(epoch, offset), false);
  }

  /** Returns the layout that follows {@code segments}, with {@code members} in stripe 0. */
  NewLayout createLayout(long epoch, List<Segment> segments, Node... members) {
    List<Group> stripes = new ArrayList<>();
    stripes.add(new Group(Arrays.stream(members).map(Node::getSelf).toList()));
    while (stripes.size() < stripeCount) {
      stripes.add(new Group(List.of()));
    }
    long startOffset = segments.isEmpty() ? 1 : segments.getLast().endOffset();
    var sequencer = new Member("sequencer", 1);
    return new NewLayout(
        new Layout(epoch, 1, startOffset, 1, sequencer, new Group(List.of()), stripes, segments));
  }

  /** Starts an incarnation, which ends the previous one of {@code nodeId}. */
  Node startNode(String nodeId, MemoryDirectory disk, StorageSettings settings) {
    var node = new Node(nodeId, disk, settings);
    nodes.put(nodeId, node);
    runFor(10);
    return node;
  }

  Node startNode(String nodeId) {
    return startNode(nodeId, new MemoryDirectory(), SETTINGS);
  }

  /** Starts node "a" as a member of epoch 1. */
  Node startMember(StorageSettings settings) {
    Node node = startNode("a", new MemoryDirectory(), settings);
    node.sealEpoch(0);
    node.deliver(createLayout(1, List.of(), node));
    return node;
  }

  void runFor(long millis) {
    long endNanos = nowNanos + MILLISECONDS.toNanos(millis);
    while (!events.isEmpty() && events.peek().nanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.nanos();
      Node node = event.node();
      if (node.failure == null && node.equals(nodes.get(node.getSelf().nodeId()))) {
        runEvent(node, event.task());
      }
    }
    nowNanos = endNanos;
  }

  private void runEvent(Node node, Runnable task) {
    try {
      task.run();
      node.environment.flush();
    } catch (RuntimeException e) {
      if (!expectsFailure) {
        throw e;
      }
      node.failure = e;
    }
  }
}
