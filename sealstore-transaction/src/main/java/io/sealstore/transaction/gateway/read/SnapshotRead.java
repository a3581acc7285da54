package io.sealstore.transaction.gateway.read;

import io.sealstore.Position;
import io.sealstore.log.client.ReadBarrier;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CompareReply;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.protocol.runtime.TraceStage;
import io.sealstore.protocol.runtime.Tracer;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SnapshotSelector.Mode;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.transaction.gateway.admission.ClientCall;
import io.sealstore.transaction.gateway.admission.RequestStage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One read at a snapshot that follows its barrier (rule 7), and in which it meets no overdue record
 * (rule 13). If the log cannot expire such a record, the read is refused: a delayed commit may
 * still depend on it.
 */
abstract class SnapshotRead extends ReaderCall implements ReadBarrier.Caller {
  static final Refusal EXPIRED =
      new Refusal(0, Refusal.Reason.SNAPSHOT_TOO_OLD, "a record of the snapshot has expired");

  final ReadContext context;
  private final Consumer<ClientMessage> onReply;
  private final long arrivalNanos;

  private final SnapshotSelector selector;

  /** The snapshot of the barrier, or 0. */
  private long barrierSnapshot;

  /** The time of the selector, until the read replaces it by one that has passed. */
  private long passedMillis;

  /** For a read without a barrier or a time of its call, or else 0. No reply may carry it. */
  private long estimatedMillis;

  private boolean hasAwaitedTick;
  private boolean hasAwaitedPins;

  /** The id of the first call to a reader, which joins its spans with the barrier's. */
  private long tracedRequestId = Tracer.NO_ID;

  SnapshotRead(ReadContext context, SnapshotSelector selector, Consumer<ClientMessage> onReply) {
    this.context = context;
    this.selector = selector;
    this.passedMillis = selector.passedMillis();
    this.onReply = onReply;
    this.arrivalNanos = context.environment().getEventNanoTime();
  }

  /**
   * Sends this read to the readers, whose reply goes to {@link #handleReply}. The mode of {@code
   * resolved} is not {@link Mode#FRESH}.
   */
  abstract void sendRead(SnapshotSelector resolved);

  final void startRead() {
    if (selector.mode() == Mode.FRESH) {
      tracedRequestId = context.environment().createRequestId();
      context.environment().getTracer().startStage(TraceStage.READ_BARRIER, tracedRequestId);
      context.barrier().addCaller(this);
      return;
    }
    if (passedMillis <= 0) {
      passedMillis = context.clock().getRecentPassedMillis();
      estimatedMillis = context.clock().estimatePassedMillis();
    }
    sendRead(selector);
  }

  @Override
  public void handleBarrier(long offset, long lastWriteOffset, long maxStampMillis) {
    acceptBarrier(offset);
    sendFreshRead();
  }

  @Override
  public final void handleTimeout() {
    RequestStage.BARRIER.finishFor(onReply);
    onReply.accept(ReadRouter.BARRIER_TIMEOUT);
  }

  @Override
  void handleReply(ClientMessage reply) {
    ReadTime time = getTime(reply).withPassedMillis(passedMillis);
    ClientMessage result = replaceTime(reply, time);
    long overdueMillis = ReadTime.computeOverdueMillis(Math.max(passedMillis, estimatedMillis));
    if (findDueMillis(reply, time) > overdueMillis) {
      onReply.accept(result);
      return;
    }
    boolean hasOverdueRecord = time.validUntilMillis() <= overdueMillis;
    Consumer<Refusal> onRefusal =
        refusal ->
            onReply.accept(
                !hasOverdueRecord && LogTicker.isAppendRefused(refusal)
                    ? result
                    : refusal.withPassedMillis(passedMillis));
    // Only a pin keeps a record whose expiry time log time has reached.
    if (hasOverdueRecord && time.validUntilMillis() <= time.logTimeMillis() && !hasAwaitedPins) {
      hasAwaitedPins = true;
      context.ticker().expireAllRecords(overdueMillis, this::readAfterTick, onRefusal);
    } else if (time.logTimeMillis() < overdueMillis && !hasAwaitedTick) {
      hasAwaitedTick = true;
      context.ticker().advanceLogTime(overdueMillis, this::readAfterTick, onRefusal);
    } else {
      onReply.accept(result);
    }
  }

  @Override
  @Nullable ClientCall findClientCall() {
    return onReply instanceof ClientCall call ? call : null;
  }

  /** Reads at or after the barrier, or at any snapshot if that has not answered yet. */
  final void sendFreshRead() {
    sendRead(selector.toAtLeast(barrierSnapshot));
  }

  final void acceptBarrier(long offset) {
    // The call has left the cache, so only a slow barrier visits it.
    if (context.environment().getEventNanoTime() - arrivalNanos
        >= RequestStage.MIN_DURATION_NANOS) {
      RequestStage.BARRIER.finishFor(onReply);
    }
    passedMillis = context.limitToRound(passedMillis);
    barrierSnapshot = Position.getSnapshotAt(offset);
  }

  /** Returns the id for a call to a reader. */
  final long createRequestId() {
    long requestId = tracedRequestId;
    if (requestId == Tracer.NO_ID) {
      return context.environment().createRequestId();
    }
    tracedRequestId = Tracer.NO_ID;
    context.environment().getTracer().finishStage(TraceStage.READ_BARRIER, requestId);
    return requestId;
  }

  private void readAfterTick(long tickSnapshot) {
    if (selector.mode() == Mode.EXACT) {
      onReply.accept(EXPIRED);
    } else {
      sendRead(selector.toAtLeast(Math.max(barrierSnapshot, tickSnapshot)));
    }
  }

  /** Returns a lower bound of the expiry times that must not be overdue in {@code reply}. */
  private long findDueMillis(ClientMessage reply, ReadTime time) {
    long unreadMillis =
        switch (reply) {
          case ReadReply read when selector.coversAllRecords() ->
              context.readers().getDueMillisAt(read.snapshot());
          case ScanReply scan when selector.coversAllRecords() ->
              context.readers().getDueMillisAt(scan.snapshot());
          default -> Validity.NEVER;
        };
    return Math.min(time.validUntilMillis(), unreadMillis);
  }

  private static ReadTime getTime(ClientMessage reply) {
    return switch (reply) {
      case ReadReply read -> read.time();
      case ScanReply scan -> scan.time();
      case CompareReply comparison -> comparison.time();
      default -> ReadTime.NONE;
    };
  }

  private static ClientMessage replaceTime(ClientMessage reply, ReadTime time) {
    return switch (reply) {
      case ReadReply read -> new ReadReply(0, read.snapshot(), read.values(), time);
      case ScanReply scan ->
          new ScanReply(0, scan.snapshot(), scan.rows(), scan.hasMore(), scan.lastSortKey(), time);
      case CompareReply comparison ->
          new CompareReply(0, comparison.snapshot(), comparison.mismatches(), time);
      default -> reply;
    };
  }
}
