package io.sealstore.tools.backup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoopGroup;
import io.sealstore.client.ClientConfig;
import io.sealstore.log.NodeContext;
import io.sealstore.log.client.EntryFetcher;
import io.sealstore.log.client.FileReader;
import io.sealstore.log.client.LayoutPoller;
import io.sealstore.log.client.LogTailer;
import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.AdminMessage.TrimLease;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.transaction.checkpoint.CheckpointSet;
import io.sealstore.transport.EventLoops;
import io.sealstore.transport.NetworkHost;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Runs the log's client classes outside a node, for a thread that blocks on their results. */
final class LogConnection implements AutoCloseable {
  static final long COPY_LEASE_MILLIS = 2000;

  private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(60);
  private static final long FILE_RETRY_INTERVAL_MILLIS = 200;

  /** Receives the entries of a copy on the connection's thread. */
  @FunctionalInterface
  interface EntryHandler {
    /** {@code entry} is null for a no-op. */
    void handleEntry(long offset, byte @Nullable [] entry) throws IOException;
  }

  /** The log has been trimmed past the entries or files that a copy needs. */
  static final class TrimmedException extends IOException {
    private static final long serialVersionUID = 1;

    TrimmedException(long offset, long trimOffset) {
      super("offset=" + offset + " is below trimOffset=" + trimOffset);
    }

    TrimmedException(StoredFile file) {
      super("no storage node has returned file=" + file + ", which a newer checkpoint replaces");
    }
  }

  /** The cluster does not answer now, but may later. */
  static final class UnavailableException extends IOException {
    private static final long serialVersionUID = 1;

    UnavailableException(String message, Exception cause) {
      super(message, cause);
    }
  }

  private record Waiter(long offset, CompletableFuture<Boolean> result) {}

  private record LogClients(
      NodeContext context, ReleaseTracker releases, EntryFetcher fetcher, FileReader files) {}

  private final EventLoopGroup eventLoops = EventLoops.createGroup("sealstore-backup", 1);
  private final NetworkHost host;
  private final long logId;
  private final LeaseRenewer lease;
  private final long leaseId = new SecureRandom().nextLong();
  private final CompletableFuture<LogClients> clients;
  private volatile long progressNanos;
  private volatile @Nullable IOException copyFailure;

  // Only the connection's thread uses these.
  private long copiedOffset;
  private boolean isCopying;
  private long retainedOffset = Long.MAX_VALUE;
  private @Nullable Waiter waiter;

  /** The connection reads nothing from a log other than {@code logId}. */
  LogConnection(ClientConfig config, long logId) {
    this.logId = logId;
    host = new NetworkHost(eventLoops.next(), "(backup)", config.toClusterAddresses());
    lease = new LeaseRenewer(config);
    lease.setLogId(logId);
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

  /**
   * Passes the released offsets from {@code firstOffset} on in order, until the close. A lease
   * keeps trims from overtaking the copy.
   */
  void startCopy(long firstOffset, TagRange tags, EntryHandler handler) {
    LogClients log = clients.join();
    host.execute(() -> {
      isCopying = true;
      setCopiedOffset(firstOffset - 1);
      new Copy(log, tags, handler).tailer.start(firstOffset);
    });
  }

  /**
   * Keeps the lease of the copy at or below {@code offset}, and thereby the files of the checkpoint
   * whose replay starts there. {@link Long#MAX_VALUE} ends that.
   */
  void retainOffset(long offset) {
    host.execute(() -> {
      retainedOffset = offset;
      if (isCopying) {
        setCopiedOffset(copiedOffset);
      }
    });
  }

  /**
   * Reads from a file of the checkpoint whose replay starts at {@code replayOffset}. It waits out
   * an outage, and several threads may call it.
   */
  byte[] readFileRange(StoredFile file, long position, int sizeBytes, long replayOffset)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + STALL_TIMEOUT_NANOS;
    LogClients log = clients.join();
    while (true) {
      var result = new CompletableFuture<byte[]>();
      host.execute(() -> log.files().readRange(file, position, sizeBytes, result::complete));
      byte[] bytes = waitForResult(result);
      if (bytes.length == sizeBytes) {
        return bytes;
      }
      if (getTrimOffset() > replayOffset) {
        throw new TrimmedException(file);
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new UnavailableException(
            "no storage node has returned file=%s for timeoutSeconds=%d"
                .formatted(file, NANOSECONDS.toSeconds(STALL_TIMEOUT_NANOS)),
            new TimeoutException());
      }
      Thread.sleep(FILE_RETRY_INTERVAL_MILLIS);
    }
  }

  /** Returns when the handler has received {@code offset}. */
  void waitForOffset(long offset) throws IOException, InterruptedException {
    var result = new CompletableFuture<Boolean>();
    host.execute(() -> {
      waiter = new Waiter(offset, result);
      notifyWaiter();
    });
    waitForResult(result);
  }

  /** Throws the failure of the copy, if it has one. */
  void checkCopy() throws IOException {
    IOException failure = copyFailure;
    if (failure != null) {
      throw failure;
    }
  }

  long getLogId() {
    return logId;
  }

  long getTrimOffset() {
    return CompletableFuture.supplyAsync(clients.join().releases()::getTrimOffset, host).join();
  }

  @Override
  public void close() {
    host.close();
    EventLoops.shutDownGroup(eventLoops).awaitUninterruptibly();
    lease.close();
  }

  private LogClients createClients(Topology topology) {
    Environment environment = host.getEnvironment();
    environment.setLogId(logId);
    var context = NodeContext.create(environment, topology);
    LayoutPoller.startPolling(context);
    return new LogClients(
        context,
        new ReleaseTracker(context, /* isContinuous= */ true),
        new EntryFetcher(context),
        new FileReader(context));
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
          throw new UnavailableException(
              "the log was unreadable for timeoutSeconds="
                  + NANOSECONDS.toSeconds(STALL_TIMEOUT_NANOS),
              e);
        }
      }
    }
  }

  private void setCopiedOffset(long offset) {
    copiedOffset = offset;
    lease.setLease(new TrimLease(leaseId, Math.min(offset + 1, retainedOffset), COPY_LEASE_MILLIS));
  }

  private void notifyWaiter() {
    if (waiter != null && waiter.offset() <= copiedOffset) {
      waiter.result().complete(true);
      waiter = null;
    } else if (waiter != null && copyFailure != null) {
      waiter.result().completeExceptionally(copyFailure);
    }
  }

  private final class Copy implements LogTailer.Listener {
    private final LogTailer tailer;
    private final EntryHandler handler;

    Copy(LogClients log, TagRange tags, EntryHandler handler) {
      this.handler = handler;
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
      endCopy(new TrimmedException(tailer.getNextOffset(), trimOffset));
      notifyWaiter();
    }

    private void deliverEntry(long offset, byte @Nullable [] entry) {
      try {
        handler.handleEntry(offset, entry);
        setCopiedOffset(offset);
        progressNanos = System.nanoTime();
      } catch (IOException e) {
        tailer.stop();
        endCopy(e);
      }
      notifyWaiter();
    }

    private void endCopy(IOException failure) {
      copyFailure = failure;
      isCopying = false;
      lease.setLease(null);
    }
  }
}
