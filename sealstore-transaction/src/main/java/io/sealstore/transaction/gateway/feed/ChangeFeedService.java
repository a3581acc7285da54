package io.sealstore.transaction.gateway.feed;

import io.sealstore.Position;
import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.log.client.EntryFetcher;
import io.sealstore.log.client.ReadBarrier;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ChangeReply;
import io.sealstore.protocol.message.ClientMessage.ChangeRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.VerdictReply;
import io.sealstore.protocol.message.ReaderMessage.VerdictRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.FlushStage;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.gateway.read.ReadRouter;
import io.sealstore.transaction.gateway.read.ReaderCalls;
import io.sealstore.transaction.gateway.read.ReaderPool;
import io.sealstore.transaction.gateway.read.RemoteReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Answers a {@link ChangeRequest} with verdicts from a reader and entries from storage. It keeps
 * nothing between requests, so a subscriber can continue at any gateway and a slow one costs no
 * memory.
 */
public final class ChangeFeedService {
  /** Each holds one storage reply per stripe. */
  private static final int MAX_ACTIVE_READS = 16;

  /** The entries that all reads decode in one iteration of the event loop: about a millisecond. */
  private static final long MAX_STEP_BYTES = 128 << 10;

  private static final long MAX_WAITING_BYTES = 16 << 20;

  /** After that, an untrimmed position that only the absent reader may know counts as trimmed. */
  private static final long MAX_READER_ABSENCE_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** A later reply could find that its client has sent the request again. */
  private static final long MAX_WAIT_NANOS = Timing.LOSS_TIMEOUT_NANOS / 2;

  private record WaitingRead(ChangePageRead read, long deadlineNanos) {}

  private static final class HistorySearch {
    final Set<String> askedIds = new HashSet<>();

    /** The readers that lack the verdicts, and the lowest offset that any of them knows. */
    final Set<String> missingIds = new HashSet<>();

    long firstOffset = Long.MAX_VALUE;
  }

  private final Environment environment;
  private final ReaderPool readers;
  private final ReaderCalls calls;
  private final ReadBarrier barrier;
  private final EntryFetcher fetcher;
  private final BatchEntry batch = new BatchEntry(BucketRange.ALL);
  private final Queue<WaitingRead> waitingReads = new ArrayDeque<>();
  private final List<ChangePageRead> activeReads = new ArrayList<>();
  private final OnDemandTimer timer;
  private final OnDemandTimer iterationTimer;
  private final Metrics.Counter changeCount;
  private final Metrics.Counter trimmedCount;
  private final Metrics.Counter historyMissCount;
  private long waitingBytes;
  private long iterationBytes;

  public ChangeFeedService(
      NodeContext context, ReaderPool readers, ReaderCalls calls, ReadBarrier barrier) {
    this.environment = context.environment();
    this.readers = readers;
    this.calls = calls;
    this.barrier = barrier;
    this.fetcher = new EntryFetcher(context);
    this.timer = new OnDemandTimer(environment, this::checkTimeouts);
    this.iterationTimer = new OnDemandTimer(environment, () -> iterationBytes = 0);
    Metrics metrics = environment.getMetrics();
    this.changeCount = metrics.getCounter("feed_changes", "Changes sent to subscribers");
    this.trimmedCount = metrics.getCounter("feed_trimmed", "Requests for a trimmed position");
    this.historyMissCount =
        metrics.getCounter("feed_history_misses", "Replies of readers that lacked the verdicts");
    environment.addFlushHandler(FlushStage.FEED_READS, this::continueReads);
  }

  /** Passes a {@link ChangeReply} or a {@link Refusal} to {@code onReply}. */
  public void readChanges(ChangeRequest request, Consumer<ClientMessage> onReply) {
    Consumer<ClientMessage> onCountedReply = reply -> onReply.accept(countReply(reply));
    if (request.afterPosition() <= readers.getNewestSnapshot()) {
      requestVerdicts(request, new HistorySearch(), onCountedReply);
      return;
    }
    // Waiting for a position of another cluster would silently skip the changes below it.
    barrier.requestBarrier(
        offset -> {
          long snapshot = Position.getSnapshotAt(offset);
          if (request.afterPosition() <= snapshot) {
            requestVerdicts(request, new HistorySearch(), onCountedReply);
          } else {
            String detail =
                "position=%d is above the latest position=%d of this cluster"
                    .formatted(request.afterPosition(), snapshot);
            onReply.accept(new Refusal(0, Refusal.Reason.INVALID_REQUEST, detail));
          }
        },
        () -> onReply.accept(ReadRouter.BARRIER_TIMEOUT));
  }

  /**
   * Asks the readers in turn, because each knows only the verdicts above the checkpoint that it
   * restored.
   */
  private void requestVerdicts(
      ChangeRequest request, HistorySearch search, Consumer<ClientMessage> onReply) {
    List<RemoteReader> candidates =
        readers.listRecentReaders(MAX_READER_ABSENCE_NANOS).stream()
            .filter(candidate -> !search.missingIds.contains(candidate.nodeId))
            .toList();
    RemoteReader reader =
        candidates.stream()
            .filter(candidate -> candidate.isServing && !search.askedIds.contains(candidate.nodeId))
            .findFirst()
            .orElse(null);
    if (reader == null) {
      String detail = "no reader that may have the verdicts is serving";
      onReply.accept(
          candidates.isEmpty() && !search.missingIds.isEmpty()
              ? ChangePageRead.createTrimmedRefusal(request, search.firstOffset)
              : new Refusal(0, Refusal.Reason.UNAVAILABLE, detail));
      return;
    }
    search.askedIds.add(reader.nodeId);
    long fromOffset =
        Math.max(Layout.FIRST_OFFSET, Position.getOffset(request.afterPosition() + 1));
    long id = environment.createRequestId();
    calls.startCall(
        reader,
        id,
        new VerdictRequest(id, fromOffset, request.lastOffset()),
        message -> {
          if (!(message instanceof VerdictReply reply)) {
            onReply.accept(message);
          } else if (fromOffset < reply.firstClusterOffset()) {
            onReply.accept(ChangePageRead.createTrimmedRefusal(request, reply.firstOffset()));
          } else if (fromOffset < reply.firstOffset()) {
            historyMissCount.increment();
            // The call may have moved to another replica.
            search.missingIds.add(reply.readerId());
            search.firstOffset = Math.min(search.firstOffset, reply.firstOffset());
            requestVerdicts(request, search, onReply);
          } else if (reply.range().isEmpty()) {
            sendEmptyPage(request, reply, onReply);
          } else {
            enqueueRead(new ChangePageRead(request, reply, batch, onReply), onReply);
          }
        });
  }

  /** A reader that is cut off together with this gateway takes the log for idle. */
  private void sendEmptyPage(
      ChangeRequest request, VerdictReply reply, Consumer<ClientMessage> onReply) {
    long position = request.afterPosition();
    long logTimeMillis = position == reply.snapshot() ? reply.logTimeMillis() : 0;
    var page = new ChangeReply(0, position, position, List.of(), new long[0], logTimeMillis);
    if (barrier.hasRoundWithin(Timing.LOSS_TIMEOUT_NANOS)) {
      onReply.accept(page);
    } else {
      barrier.requestBarrier(
          _ -> onReply.accept(page), () -> onReply.accept(ReadRouter.BARRIER_TIMEOUT));
    }
  }

  private void enqueueRead(ChangePageRead read, Consumer<ClientMessage> onReply) {
    if (waitingBytes >= MAX_WAITING_BYTES) {
      String detail = "the waiting change requests reached maxBytes=" + MAX_WAITING_BYTES;
      onReply.accept(new Refusal(0, Refusal.Reason.OVERLOADED, detail));
    } else {
      waitingBytes += read.getRange().getHeapBytes();
      waitingReads.add(new WaitingRead(read, environment.getNanoTime() + MAX_WAIT_NANOS));
    }
  }

  private void continueReads() {
    do {
      startReads();
    } while (collectChanges());
  }

  private void startReads() {
    while (!waitingReads.isEmpty() && activeReads.size() < MAX_ACTIVE_READS) {
      ChangePageRead read = removeWaitingRead();
      read.startFetches(fetcher, environment);
      activeReads.add(read);
      timer.arm(Timing.POLL_INTERVAL_NANOS);
    }
  }

  private ChangePageRead removeWaitingRead() {
    ChangePageRead read = waitingReads.remove().read();
    waitingBytes -= read.getRange().getHeapBytes();
    return read;
  }

  /** Continues the oldest reads first, and returns whether any read has ended. */
  private boolean collectChanges() {
    if (activeReads.isEmpty()) {
      return false;
    }
    for (ChangePageRead read : activeReads) {
      if (read.isReady() && iterationBytes < MAX_STEP_BYTES) {
        iterationBytes += read.collectChanges(MAX_STEP_BYTES - iterationBytes);
      }
    }
    if (iterationBytes >= MAX_STEP_BYTES) {
      iterationTimer.arm(0);
    }
    return activeReads.removeIf(ChangePageRead::isFinished);
  }

  private void checkTimeouts() {
    long nowNanos = environment.getNanoTime();
    while (!waitingReads.isEmpty() && nowNanos >= waitingReads.element().deadlineNanos()) {
      String detail =
          "the gateway's reads of the change feed reached maxActiveReads=" + MAX_ACTIVE_READS;
      removeWaitingRead().finishRead(new Refusal(0, Refusal.Reason.OVERLOADED, detail));
    }
    activeReads.forEach(read -> read.checkTimeout(nowNanos));
    activeReads.removeIf(ChangePageRead::isFinished);
    if (!activeReads.isEmpty()) {
      timer.arm(Timing.POLL_INTERVAL_NANOS);
    }
  }

  private ClientMessage countReply(ClientMessage reply) {
    if (reply instanceof ChangeReply page) {
      changeCount.add(page.rows().size());
    } else if (reply instanceof Refusal refusal
        && refusal.reason() == Refusal.Reason.POSITION_TRIMMED) {
      trimmedCount.increment();
    }
    return reply;
  }
}
