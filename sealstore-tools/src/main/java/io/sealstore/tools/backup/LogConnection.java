package io.sealstore.tools.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoopGroup;
import io.sealstore.client.ClientConfig;
import io.sealstore.log.NodeContext;
import io.sealstore.log.client.EntryFetcher;
import io.sealstore.log.client.LogTailer;
import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.AdminMessage.StatusReply;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.transaction.checkpoint.CheckpointSet;
import io.sealstore.transport.EventLoops;
import io.sealstore.transport.NetworkHost;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Runs the log's client classes outside a node, for a thread that blocks on their results. */
final class LogConnection implements AutoCloseable {
  private static final long LAYOUT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(60);

  /** Receives the entries of a copy on the connection's thread. */
  @FunctionalInterface
  interface EntryHandler {
    /** {@code entry} is null for a no-op. */
    void handleEntry(long offset, byte @Nullable [] entry) throws IOException;
  }

  /** The log has been trimmed past the entries that a copy needs. */
  static final class TrimmedException extends IOException {
    private static final long serialVersionUID = 1;

    TrimmedException(long offset, long trimOffset) {
      super("offset=" + offset + " is below trimOffset=" + trimOffset);
    }
  }

  private record LogClients(NodeContext context, ReleaseTracker releases, EntryFetcher fetcher) {}

  private final EventLoopGroup eventLoops = EventLoops.createGroup("sealstore-backup", 1);
  private final NetworkHost host;
  private final CompletableFuture<LogClients> clients;
  private volatile long progressNanos;

  LogConnection(ClientConfig config) {
    host = new NetworkHost(eventLoops.next(), "(backup)", config.toClusterAddresses());
    clients =
        CompletableFuture.supplyAsync(() -> createClients(config.cluster().toTopology()), host);
  }

  CheckpointSet locateCheckpoints() throws IOException, InterruptedException {
    var result = new CompletableFuture<CheckpointSet>();
    LogClients log = clients.join();
    host.execute(() ->
        CheckpointSet.startSearch(log.context(), log.releases(), log.fetcher(), result::complete));
    return waitForResult(result);
  }

  /** Passes the released offsets from {@code firstOffset} through {@code lastOffset} in order. */
  void copyEntries(long firstOffset, long lastOffset, TagRange tags, EntryHandler handler)
      throws IOException, InterruptedException {
    if (firstOffset <= lastOffset) {
      var result = new CompletableFuture<Boolean>();
      LogClients log = clients.join();
      host.execute(
          () -> new Copy(log, tags, lastOffset, handler, result).tailer.start(firstOffset));
      waitForResult(result);
    }
  }

  @Override
  public void close() {
    host.close();
    EventLoops.shutDownGroup(eventLoops).awaitUninterruptibly();
  }

  /** Layouts are pushed to nodes only, so this connection polls the layout servers in turn. */
  private LogClients createClients(Topology topology) {
    Environment environment = host.getEnvironment();
    var context = NodeContext.create(environment, topology);
    Queue<String> nodeIds = new ArrayDeque<>(topology.getNodeIds(Role.LAYOUT));
    Runnable poll =
        () -> {
          environment
              .getPeer(nodeIds.element())
              .send(new StatusRequest(environment.createRequestId()));
          nodeIds.add(nodeIds.remove());
        };
    environment.addMessageHandler(
        StatusReply.class, (_, reply) -> context.layouts().adoptLayout(reply.status().layout()));
    environment.scheduleRepeatedly(LAYOUT_INTERVAL_NANOS, poll);
    poll.run();
    return new LogClients(
        context, new ReleaseTracker(context, /* isContinuous= */ false), new EntryFetcher(context));
  }

  private <T> T waitForResult(CompletableFuture<T> result)
      throws IOException, InterruptedException {
    CompletableFuture<?> end = CompletableFuture.anyOf(result, host.getTermination());
    progressNanos = System.nanoTime();
    while (true) {
      long remainingNanos = progressNanos + STALL_TIMEOUT_NANOS - System.nanoTime();
      try {
        end.get(remainingNanos, NANOSECONDS);
        return result.resultNow();
      } catch (ExecutionException e) {
        throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
      } catch (TimeoutException e) {
        if (remainingNanos <= 0) {
          throw new IOException(
              "the log was unreadable for timeoutSeconds="
                  + NANOSECONDS.toSeconds(STALL_TIMEOUT_NANOS),
              e);
        }
      }
    }
  }

  private final class Copy implements LogTailer.Listener {
    private final LogTailer tailer;
    private final long lastOffset;
    private final EntryHandler handler;
    private final CompletableFuture<Boolean> result;

    Copy(
        LogClients log,
        TagRange tags,
        long lastOffset,
        EntryHandler handler,
        CompletableFuture<Boolean> result) {
      this.lastOffset = lastOffset;
      this.handler = handler;
      this.result = result;
      this.tailer = new LogTailer(log.context(), log.releases(), log.fetcher(), tags, this);
    }

    @Override
    public void handleEntry(long epoch, long offset, byte[] entry) {
      deliverEntry(offset, entry);
    }

    @Override
    public void handleNoOp(long offset) {
      deliverEntry(offset, null);
    }

    @Override
    public void handleTrimmed(long trimOffset) {
      result.completeExceptionally(new TrimmedException(tailer.getNextOffset(), trimOffset));
    }

    private void deliverEntry(long offset, byte @Nullable [] entry) {
      try {
        handler.handleEntry(offset, entry);
        progressNanos = System.nanoTime();
        if (offset >= lastOffset) {
          tailer.stop();
          result.complete(true);
        }
      } catch (IOException e) {
        tailer.stop();
        result.completeExceptionally(e);
      }
    }
  }
}
