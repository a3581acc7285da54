package io.sealstore.transaction.reader;

import io.sealstore.log.BatchSlots;
import io.sealstore.log.NodeContext;
import io.sealstore.log.client.BarrierTime;
import io.sealstore.log.client.LogAppender;
import io.sealstore.log.client.ReadBarrier;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.message.AdminMessage;
import io.sealstore.protocol.message.AdminMessage.AdminFailure;
import io.sealstore.protocol.message.AdminMessage.AdminSuccess;
import io.sealstore.protocol.message.AdminMessage.ImportTimeRequest;
import io.sealstore.protocol.message.AdminMessage.ResetTimeReply;
import io.sealstore.protocol.message.AdminMessage.ResetTimeRequest;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transaction.checkpoint.ConfirmingAppender;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.TimeHistory;
import io.sealstore.transaction.replay.RestoreFence;
import java.util.function.Supplier;

/** Appends an operator's reset of log time, and a restore's import of it (rule 13). */
final class LogTimeService {
  /** A smaller lead ends by itself before an operator could act. */
  private static final long MIN_LEAD_MILLIS = 1000;

  private final NodeContext context;
  private final Supplier<ShardState> state;
  private final ReadBarrier barrier;
  private final ConfirmingAppender appender;

  LogTimeService(NodeContext context, Supplier<ShardState> state) {
    this.context = context;
    this.state = state;
    this.barrier = new ReadBarrier(context, /* roundIntervalNanos= */ 0, new BatchSlots(context));
    this.appender = new ConfirmingAppender(new LogAppender(context));
    context.environment().addMessageHandler(ResetTimeRequest.class, this::handleReset);
    context.environment().addMessageHandler(ImportTimeRequest.class, this::handleImport);
  }

  /** Receives every replayed entry that is not an ordinary batch. */
  void handleEntry(long epoch, long offset) {
    appender.handleEntry(epoch, offset);
  }

  /** Lets the appender notice an entry that has become a no-op. */
  void recordAppliedOffset(long offset) {
    appender.recordAppliedOffset(offset);
  }

  private void handleReset(Peer sender, ResetTimeRequest request) {
    long deadlineNanos = context.environment().getNanoTime() + Timing.READ_TIMEOUT_NANOS;
    var _ =
        barrier.requestBarrier(
            offset -> resetAfterOffset(sender, request, offset, deadlineNanos),
            () -> sender.send(new AdminFailure(request.requestId(), "the read barrier timed out")));
  }

  /** Before {@code offset}, this reader's log time may not show the jump of the clocks. */
  private void resetAfterOffset(
      Peer sender, ResetTimeRequest request, long offset, long deadlineNanos) {
    if (!context.health().isReaderServing) {
      sender.send(new AdminFailure(request.requestId(), "the reader is not serving"));
    } else if (state.get().getAppliedOffset() >= offset) {
      resetIfAhead(sender, request);
    } else if (context.environment().getNanoTime() >= deadlineNanos) {
      sender.send(
          new AdminFailure(request.requestId(), "the reader has not reached offset=" + offset));
    } else {
      context
          .environment()
          .schedule(
              Timing.FAST_TICK_NANOS,
              () -> resetAfterOffset(sender, request, offset, deadlineNanos));
    }
  }

  private void resetIfAhead(Peer sender, ResetTimeRequest request) {
    long requestId = request.requestId();
    long logMillis = state.get().getReplayer().getLogTime().millis();
    long appliedOffset = state.get().getAppliedOffset();
    var _ =
        barrier.requestBarrier(
            _ -> {
              BarrierTime time = barrier.getTime();
              boolean isAhead = logMillis - time.upperMillis() >= MIN_LEAD_MILLIS;
              var reply =
                  new ResetTimeReply(
                      requestId, isAhead, logMillis, time.passedMillis(), time.upperMillis());
              if (isAhead) {
                // With this offset, replay ignores the entry if logMillis has been reset meanwhile.
                var stamp = new BarrierTime(appliedOffset, time.passedMillis(), time.upperMillis());
                appendEntry(
                    BatchEntry.encodeTimeReset(
                        stamp,
                        request.expireWithinMillis(),
                        selectEntryFence(request.fenceValue())),
                    sender,
                    reply);
              } else {
                sender.send(reply);
              }
            },
            () -> sender.send(new AdminFailure(requestId, "the read barrier timed out")));
  }

  private void handleImport(Peer sender, ImportTimeRequest request) {
    long requestId = request.requestId();
    long fenceValue = selectEntryFence(request.fenceValue());
    // Replay decides an import that names a fence, so its replaced restore does not repeat it.
    if (fenceValue == 0
        ? !context.health().hasIncompleteRestore
        : !context.health().isReaderServing) {
      sender.send(new AdminFailure(requestId, "the reader is not serving or knows no restore"));
      return;
    }
    try {
      TimeHistory history = RecordCodec.decode(TimeHistory.class, request.timeState());
      appendEntry(
          BatchEntry.encodeTimeImport(history, fenceValue), sender, new AdminSuccess(requestId));
    } catch (MalformedDataException e) {
      sender.send(new AdminFailure(requestId, "timeState is malformed: " + e.getMessage()));
    }
  }

  private long selectEntryFence(long fenceValue) {
    return RestoreFence.selectEntryFence(context.layouts().getLayout(), fenceValue);
  }

  private void appendEntry(byte[] entry, Peer sender, AdminMessage reply) {
    appender.startAppend(entry, (_, _) -> sender.send(reply));
  }
}
