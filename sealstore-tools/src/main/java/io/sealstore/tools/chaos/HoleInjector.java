package io.sealstore.tools.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoopGroup;
import io.sealstore.client.ClientConfig;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.message.AdminMessage.StatusReply;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.protocol.message.LogMessage.Filled;
import io.sealstore.protocol.message.LogMessage.Grant;
import io.sealstore.protocol.message.LogMessage.GrantRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.tools.local.LocalCluster;
import io.sealstore.transport.EventLoops;
import io.sealstore.transport.NetworkHost;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/**
 * A fault of `scripts/benchmark faults`: a log client that takes offsets of a local cluster under
 * load, writes none of them, and kills the sequencer before that fills them.
 */
public final class HoleInjector implements AutoCloseable {
  /** The sequencer waits longer for a large entry, which leaves the holes to the failover. */
  private static final int ANNOUNCED_ENTRY_BYTES = 8 << 20;

  /** A segment ends at its last entry, so a gateway must write one above the holes. */
  private static final long LATER_WRITE_MILLIS = 10;

  private static final int WARM_UP_OFFSET_COUNT = 2000;
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final long TIMEOUT_SECONDS = 10;

  private final EventLoopGroup eventLoops = EventLoops.createGroup("sealstore-holes", 1);
  private final BlockingQueue<Message> replies = new LinkedBlockingQueue<>();
  private final LocalCluster cluster;
  private final List<String> layoutNodeIds;
  private final NetworkHost host;

  private HoleInjector(LocalCluster cluster) {
    this.cluster = cluster;
    ClientConfig config = ClientConfig.load(cluster.getClusterFile());
    layoutNodeIds = config.cluster().toTopology().getNodeIds(Role.LAYOUT);
    host = new NetworkHost(eventLoops.next(), "(holes)", config.toClusterAddresses());
    for (Class<? extends Message> type : List.of(Grant.class, Filled.class, StatusReply.class)) {
      host.getEnvironment().addMessageHandler(type, (_, reply) -> replies.add(reply));
    }
  }

  /**
   * Takes the cluster's directory and the number of holes. Prints "ready", waits for a line of
   * input, and fails unless the failover makes a no-op of every hole.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    try (var injector = new HoleInjector(new LocalCluster(Path.of(arguments[0])))) {
      injector.warmUp();
      System.out.println("ready");
      if (new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine() != null) {
        System.out.println(injector.injectHoles(Integer.parseInt(arguments[1])));
      }
    }
  }

  @Override
  public void close() {
    host.close();
    EventLoops.shutDownGroup(eventLoops).awaitUninterruptibly();
  }

  /** The first hole stops all commits, so this program's own start-up would count in the gap. */
  private void warmUp() throws IOException, InterruptedException {
    takeOffsets(fetchLayout(layoutNodeIds.getFirst()), WARM_UP_OFFSET_COUNT, /* entryBytes= */ 0);
    receiveMessages(WARM_UP_OFFSET_COUNT, Filled.class);
  }

  private String injectHoles(int holeCount) throws IOException, InterruptedException {
    Layout layout = fetchLayout(layoutNodeIds.getFirst());
    String sequencerId = layout.sequencer().nodeId();
    ProcessHandle sequencer = cluster.getNodeProcess(sequencerId).findProcess().orElseThrow();
    long startNanos = System.nanoTime();
    List<Grant> grants = takeOffsets(layout, holeCount, ANNOUNCED_ENTRY_BYTES);
    Thread.sleep(LATER_WRITE_MILLIS);
    long setUpMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    sequencer.destroyForcibly();

    String survivorId =
        layoutNodeIds.stream().filter(id -> !id.equals(sequencerId)).findFirst().orElseThrow();
    Layout nextLayout = layout;
    while (nextLayout.epoch() == layout.epoch()) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
      nextLayout = fetchLayout(survivorId);
    }
    for (Grant grant : grants) {
      Segment segment = nextLayout.findSegment(grant.offset());
      if (segment == null || segment.epoch() != layout.epoch() || !segment.isNoOp(grant.offset())) {
        throw new IOException("offset=" + grant.offset() + " is not a no-op of the sealed segment");
      }
    }
    return "The seal of epoch %d closed all %d holes. Opening them took %d ms of the gap."
        .formatted(layout.epoch(), grants.size(), setUpMillis);
  }

  private List<Grant> takeOffsets(Layout layout, int count, int entryBytes)
      throws IOException, InterruptedException {
    sendRequests(
        layout.sequencer().nodeId(),
        count,
        id -> new GrantRequest(layout.epoch(), 1, id, entryBytes, new byte[0]));
    return receiveMessages(count, Grant.class);
  }

  private Layout fetchLayout(String nodeId) throws IOException, InterruptedException {
    sendRequests(nodeId, 1, StatusRequest::new);
    return receiveMessages(1, StatusReply.class).getFirst().status().layout();
  }

  private void sendRequests(String nodeId, int count, LongFunction<Message> requestFactory) {
    Environment environment = host.getEnvironment();
    host.execute(() -> {
      for (int index = 0; index < count; index++) {
        environment.getPeer(nodeId).send(requestFactory.apply(environment.createRequestId()));
      }
    });
  }

  /** Fails on any other message, and so if the sequencer has filled a hole before its end. */
  private <M extends Message> List<M> receiveMessages(int count, Class<M> type)
      throws IOException, InterruptedException {
    List<M> received = new ArrayList<>();
    while (received.size() < count) {
      Message message = replies.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
      if (!type.isInstance(message)) {
        throw new IOException("expected type=" + type.getSimpleName() + ", got " + message);
      }
      received.add(type.cast(message));
    }
    return received;
  }
}
