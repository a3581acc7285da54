package io.sealstore.tools.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoopGroup;
import io.sealstore.client.ClientConfig;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.AdminMessage.StatusReply;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.protocol.message.LogMessage.Filled;
import io.sealstore.protocol.message.LogMessage.Grant;
import io.sealstore.protocol.message.LogMessage.GrantRequest;
import io.sealstore.protocol.message.LogMessage.Watermark;
import io.sealstore.protocol.message.LogMessage.WatermarkRequest;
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
 * A fault of scripts/fault-benchmark: a log client that takes offsets of a local cluster under
 * load, writes none of them, and kills the sequencer before that fills them.
 */
public final class HoleInjector implements AutoCloseable {
  /** The sequencer waits longer for a large entry, which leaves the holes to the failover. */
  private static final int ANNOUNCED_ENTRY_BYTES = 8 << 20;

  /** A segment ends at its last entry, so a gateway must write one above the holes. */
  private static final long LATER_WRITE_MILLIS = 10;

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
    for (Class<? extends Message> type :
        List.of(Grant.class, Filled.class, Watermark.class, StatusReply.class)) {
      host.getEnvironment().addMessageHandler(type, (_, reply) -> replies.add(reply));
    }
  }

  /**
   * Takes the cluster's directory and the number of holes. Prints "ready", waits for a line of
   * input, and then prints how many of its offsets the failover has made no-ops.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    try (var injector = new HoleInjector(new LocalCluster(Path.of(arguments[0])))) {
      System.out.println(injector.injectHoles(Integer.parseInt(arguments[1])));
    }
  }

  @Override
  public void close() {
    host.close();
    EventLoops.shutDownGroup(eventLoops).awaitUninterruptibly();
  }

  private long injectHoles(int holeCount) throws IOException, InterruptedException {
    Layout layout = fetchLayout(layoutNodeIds.getFirst());
    String sequencerId = layout.sequencer().nodeId();
    ProcessHandle sequencer = cluster.getNodeProcess(sequencerId).findProcess().orElseThrow();
    // The first hole stops all commits, so the transport must be compiled before it.
    for (int index = 0; index < 20; index++) {
      callNode(sequencerId, 500, id -> new WatermarkRequest(layout.epoch(), id), Watermark.class);
    }
    System.out.println("ready");
    new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();

    List<Grant> grants =
        callNode(
            sequencerId,
            holeCount,
            id -> new GrantRequest(layout.epoch(), 1, id, ANNOUNCED_ENTRY_BYTES, new byte[0]),
            Grant.class);
    Thread.sleep(LATER_WRITE_MILLIS);
    sequencer.destroyForcibly();

    String survivorId =
        layoutNodeIds.stream().filter(id -> !id.equals(sequencerId)).findFirst().orElseThrow();
    Layout nextLayout = layout;
    while (nextLayout.epoch() == layout.epoch()) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
      nextLayout = fetchLayout(survivorId);
    }
    return nextLayout.sealedSegments().stream()
        .filter(segment -> segment.epoch() == layout.epoch())
        .flatMap(segment -> grants.stream().filter(grant -> segment.isNoOp(grant.offset())))
        .count();
  }

  private Layout fetchLayout(String nodeId) throws IOException, InterruptedException {
    return callNode(nodeId, 1, StatusRequest::new, StatusReply.class).getFirst().status().layout();
  }

  /** Fails if the sequencer has filled a hole itself, because that message is no reply. */
  private <R extends Message> List<R> callNode(
      String nodeId, int requestCount, LongFunction<Message> requestFactory, Class<R> replyType)
      throws IOException, InterruptedException {
    Environment environment = host.getEnvironment();
    host.execute(() -> {
      for (int index = 0; index < requestCount; index++) {
        environment.getPeer(nodeId).send(requestFactory.apply(environment.createRequestId()));
      }
    });
    List<R> received = new ArrayList<>();
    while (received.size() < requestCount) {
      Message reply = replies.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
      if (!replyType.isInstance(reply)) {
        throw new IOException("expected type=" + replyType.getSimpleName() + ", got " + reply);
      }
      received.add(replyType.cast(reply));
    }
    return received;
  }
}
