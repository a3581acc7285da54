package io.sealstore.transaction.gateway.read;

import static java.util.Objects.requireNonNullElse;

import io.sealstore.log.SequenceMap;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ColdNotice;
import io.sealstore.protocol.message.ClientMessage.CompareReply;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.protocol.message.ClientMessage.TableScanReply;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.ClientMessage.VerdictReply;
import io.sealstore.protocol.message.ReaderMessage;
import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.PauseAwareClock;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.runtime.TraceStage;
import io.sealstore.protocol.runtime.Tracer;
import io.sealstore.transaction.gateway.admission.ClientCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The requests in flight to readers. A request moves to another replica if its reader fails, stays
 * clearly behind that replica, is still loading, or refuses it for a reason that need not apply
 * there.
 */
public final class ReaderCalls {
  /**
   * A reader that answers polls has 40 to 60 ms for a request. It still executes a request that has
   * moved, so moving one that it is about to answer only adds load.
   */
  private static final long MIN_WAIT_NANOS = 3 * Timing.TICK_NANOS;

  /** A call that one replica has answered waits no longer for another, which may know more. */
  private static final long MAX_SILENT_TICKS =
      DetectionTiming.STALL_TIMEOUT_NANOS / Timing.TICK_NANOS;

  private final Tracer tracer;
  private final PauseAwareClock clock;
  private final ReaderPool readers;
  private final SequenceMap<ReaderCall> calls = new SequenceMap<>();
  private final Counter moveCount;

  public ReaderCalls(Environment environment, ReaderPool readers) {
    this.tracer = environment.getTracer();
    this.clock = new PauseAwareClock(environment, Timing.TICK_NANOS);
    this.readers = readers;
    this.moveCount =
        environment.getMetrics().getCounter("gateway_read_moves", "Reads moved to another replica");
    environment.addMessageHandler(
        ReadReply.class, (sender, reply) -> handleReply(sender, reply, reply.snapshot()));
    environment.addMessageHandler(CompareReply.class, this::handleComparison);
    environment.addMessageHandler(
        ScanReply.class, (sender, reply) -> handleReply(sender, reply, reply.snapshot()));
    var renewer = new SnapshotRenewer(environment, readers);
    environment.addMessageHandler(
        TableScanReply.class,
        (sender, reply) -> {
          renewer.renewSnapshot(reply.snapshot());
          handleReply(sender, reply, reply.snapshot());
        });
    environment.addMessageHandler(
        ValidateReply.class, (sender, reply) -> handleReply(sender, reply, reply.snapshot()));
    environment.addMessageHandler(
        VerdictReply.class, (sender, reply) -> handleReply(sender, reply, reply.snapshot()));
    environment.addMessageHandler(Refusal.class, this::handleRefusal);
    environment.addMessageHandler(ColdNotice.class, (_, notice) -> handleColdNotice(notice));
    environment.scheduleRepeatedly(Timing.TICK_NANOS, this::checkCalls);
  }

  /** Sends {@code message} to a reader of {@code shard}, and calls {@code onReply} exactly once. */
  public void startCall(
      int shard, long requestId, ReaderMessage message, Consumer<ClientMessage> onReply) {
    startCall(shard, requestId, message, createCall(onReply));
  }

  /** Starts at {@code reader}, and moves like any call to another replica of its shard. */
  public void startCall(
      RemoteReader reader, long requestId, ReaderMessage message, Consumer<ClientMessage> onReply) {
    addCall(createCall(onReply), requestId, message, reader.buckets, reader);
  }

  /** Sends {@code message} to a reader of {@code shard}. {@code call} must not be in flight. */
  void startCall(int shard, long requestId, ReaderMessage message, ReaderCall call) {
    RemoteReader reader = readers.findReader(shard);
    if (reader == null || readers.blocksOtherShards(reader)) {
      call.handleReply(createUnavailableRefusal(readers.getBuckets(shard)));
    } else {
      addCall(call, requestId, message, readers.getBuckets(shard), reader);
    }
  }

  private static ReaderCall createCall(Consumer<ClientMessage> onReply) {
    return new ReaderCall() {
      @Override
      void handleReply(ClientMessage reply) {
        onReply.accept(reply);
      }

      @Override
      @Nullable ClientCall findClientCall() {
        return onReply instanceof ClientCall call ? call : null;
      }
    };
  }

  private void addCall(
      ReaderCall call,
      long requestId,
      ReaderMessage message,
      BucketRange buckets,
      RemoteReader reader) {
    call.requestId = requestId;
    call.message = message;
    call.buckets = buckets;
    call.refusingReaders = List.of();
    call.fallbackReply = null;
    call.startNanos = clock.getTickNanos();
    tracer.startStage(TraceStage.READ_CALL, requestId);
    calls.put(requestId, call);
    sendCall(call, reader);
  }

  private void sendCall(ReaderCall call, RemoteReader reader) {
    call.reader = reader;
    call.sendNanos = clock.getTickNanos();
    reader.callCount++;
    reader.peer.send(call.message);
  }

  private void handleReply(Peer sender, ClientMessage reply, long snapshot) {
    readers.recordProgress(sender, snapshot);
    finishCall(reply.requestId(), reply);
  }

  /** A replica that has restarted lacks history that another one may have. */
  private void handleComparison(Peer sender, CompareReply reply) {
    ReaderCall call = calls.get(reply.requestId());
    if (call != null
        && reply.mismatches().stream().anyMatch(mismatch -> mismatch.record().isOmitted())
        && (!call.reader.peer.equals(sender) || tryOtherReplica(call, reply))) {
      return;
    }
    handleReply(sender, reply, reply.snapshot());
  }

  private void handleColdNotice(ColdNotice notice) {
    ReaderCall call = calls.get(notice.requestId());
    ClientCall clientCall = call == null ? null : call.findClientCall();
    if (clientCall != null) {
      clientCall.handleColdNotice();
    }
  }

  private void handleRefusal(Peer sender, Refusal refusal) {
    ReaderCall call = calls.get(refusal.requestId());
    if (call == null || !call.reader.peer.equals(sender)) {
      return;
    }
    // The reader may have stopped serving since its last report.
    boolean isUnavailable = refusal.reason() == Refusal.Reason.UNAVAILABLE;
    call.reader.needsPoll |= isUnavailable;
    boolean isOfThisReplica =
        isUnavailable
            || refusal.reason() == Refusal.Reason.SNAPSHOT_TOO_OLD
            || (refusal.reason() == Refusal.Reason.OVERLOADED && call.reader.isLoading);
    if (!isOfThisReplica || !tryOtherReplica(call, isUnavailable ? null : refusal)) {
      finishCall(
          call.requestId,
          isUnavailable ? requireNonNullElse(call.fallbackReply, refusal) : refusal);
    }
  }

  /**
   * Excludes the call's reader, and returns whether the call has moved to another one.
   *
   * @param reply that reader's answer, or null if it is unavailable
   */
  private boolean tryOtherReplica(ReaderCall call, @Nullable ClientMessage reply) {
    call.refusingReaders = new ArrayList<>(call.refusingReaders);
    call.refusingReaders.add(call.reader);
    RemoteReader other = readers.findReader(call.buckets, call.refusingReaders);
    if (other == null || (reply == null && !other.isResponsive())) {
      return false;
    }
    call.fallbackReply = reply == null ? call.fallbackReply : reply;
    moveCall(call, other);
    return true;
  }

  private void moveCall(ReaderCall call, RemoteReader reader) {
    moveCount.increment();
    call.reader.callCount--;
    sendCall(call, reader);
  }

  private void finishCall(long requestId, ClientMessage reply) {
    ReaderCall call = calls.remove(requestId);
    if (call != null) {
      tracer.finishStage(TraceStage.READ_CALL, requestId);
      call.reader.callCount--;
      call.handleReply(reply);
    }
  }

  private void checkCalls() {
    clock.advanceTime();
    if (calls.isEmpty()) {
      return;
    }
    for (ReaderCall call : calls.listValues()) {
      RemoteReader best = readers.findReader(call.buckets, call.refusingReaders);
      if (best == null
          || readers.blocksOtherShards(best)
          || clock.getTickNanos() - call.startNanos > Timing.READ_TIMEOUT_NANOS
          || (call.fallbackReply != null && best.unresponsiveTickCount > MAX_SILENT_TICKS)) {
        finishCall(
            call.requestId,
            requireNonNullElse(call.fallbackReply, createUnavailableRefusal(call.buckets)));
      } else if (isMoveUseful(call, best)) {
        moveCall(call, best);
      }
    }
  }

  private boolean isMoveUseful(ReaderCall call, RemoteReader best) {
    if (!call.reader.buckets.contains(call.buckets)) {
      return true;
    }
    return best.isHealthierThan(call.reader)
        && (!call.reader.isResponsive()
            || call.reader.isLoading
            || (clock.getTickNanos() - call.sendNanos >= MIN_WAIT_NANOS
                && best.isClearlyAheadOf(call.reader)));
  }

  private static Refusal createUnavailableRefusal(BucketRange buckets) {
    return new Refusal(
        0, Refusal.Reason.UNAVAILABLE, "no reader of buckets=" + buckets + " is serving");
  }
}
