package io.sealstore.transaction.gateway.read;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CompareReply;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.message.ReaderMessage.ShardRefresh;
import io.sealstore.protocol.message.ReaderMessage.ShardValidate;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.KeyRemovals;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SnapshotSelector.Mode;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.gateway.admission.ClientCall;
import io.sealstore.transaction.gateway.admission.RequestStage;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Resolves the snapshot of a request, then sends it to the readers of its shards. */
public final class ReadRouter {
  /** Who reads. */
  public record ReadOptions(long sessionId, Priority priority, @Nullable ClientCall call) {
    public ReadOptions(long sessionId, Priority priority) {
      this(sessionId, priority, /* call= */ null);
    }

    public ReadOptions(ClientCall call, Priority priority) {
      this(call.session().id, priority, call);
    }
  }

  public static final Refusal BARRIER_TIMEOUT =
      new Refusal(
          0,
          Refusal.Reason.UNAVAILABLE,
          "the sequencer and a quorum of replicas do not answer the gateway");

  /** A validation is one step of its reader, so a larger one runs as a refresh, in pages. */
  private static final int MAX_VALIDATED_READ_COUNT = 2048;

  /** For the reads of a pin, whose end only replay knows. */
  private static final long UNKNOWN_DUE_MILLIS = 0;

  private final ReadContext context;
  private final ReaderPool readers;
  private final ReaderCalls calls;
  private final Environment environment;

  public ReadRouter(ReadContext context) {
    this.context = context;
    this.readers = context.readers();
    this.calls = context.calls();
    this.environment = context.environment();
  }

  /** Passes a {@link ReadReply} or a {@link Refusal} to {@code onReply}. */
  public void routeRead(
      ReadOptions options,
      SnapshotSelector selector,
      List<Key> keys,
      Consumer<ClientMessage> onReply) {
    new KeyRead(context, options, selector, keys, onReply).startRead();
  }

  /**
   * Reads {@code key} after a barrier. Beside the barrier, a reader that has stopped replaying
   * could answer.
   */
  void routeProbe(ReadOptions options, Key key, Consumer<ClientMessage> onReply) {
    context
        .barrier()
        .requestBarrier(
            offset ->
                routeRead(
                    options,
                    new SnapshotSelector(Mode.AT_LEAST, Position.getSnapshotAt(offset), 0),
                    List.of(key),
                    onReply),
            () -> onReply.accept(BARRIER_TIMEOUT));
  }

  /** Passes a {@link CompareReply} or a {@link Refusal} to {@code onReply}. */
  public void routeComparison(
      ReadOptions options,
      SnapshotSelector selector,
      List<Condition> conditions,
      Consumer<ClientMessage> onReply) {
    new ComparisonRead(context, options, selector, conditions, onReply).startRead();
  }

  public void routeScan(long sessionId, ScanRequest scan, Consumer<ClientMessage> onReply) {
    new PartitionScan(context, sessionId, scan, onReply).startRead();
  }

  public void routeTableScan(
      long sessionId, TableScanRequest scan, Consumer<ClientMessage> onReply) {
    var read = new TableRead(context, sessionId, scan, onReply);
    if (scan.selector().mode() == Mode.FRESH) {
      awaitBarrier(onReply, read::startAfterBarrier);
    } else {
      read.startWithoutBarrier();
    }
  }

  /**
   * Every reader replays every conflict section, so any shard can validate reads that are recent
   * enough. Others are refreshed.
   */
  public void routeValidation(
      long sessionId, ValidateRequest validation, Consumer<ClientMessage> onReply) {
    Validity validity = validation.reads().validity();
    // No later time changes the verdict, so all copies of the request await the same tick.
    long callMillis =
        validity.pinId() == Validity.NO_PIN && validity.validUntilMillis() != Validity.NEVER
            ? ReadTime.computeFirstOverdueTime(validity.validUntilMillis())
            : 0;
    awaitFreshSnapshot(
        callMillis,
        validity.pinId() == Validity.NO_PIN ? validity.validUntilMillis() : UNKNOWN_DUE_MILLIS,
        onReply,
        barrierSnapshot -> {
          if (validation.reads().getCount() > MAX_VALIDATED_READ_COUNT) {
            routeRefresh(sessionId, barrierSnapshot, validation, onReply);
            return;
          }
          long id = environment.createRequestId();
          calls.startCall(
              readers.chooseAnyShard(),
              id,
              new ShardValidate(sessionId, barrierSnapshot, copyValidation(id, validation)),
              reply -> {
                if (reply instanceof ValidateReply validated
                    && validated.outcome().verdict() == Verdict.SNAPSHOT_TOO_OLD
                    && !KeyRemovals.isCheck(validation.reads())) {
                  routeRefresh(
                      sessionId,
                      validated.snapshot(),
                      validation,
                      refreshed ->
                          onReply.accept(refreshed instanceof Refusal ? reply : refreshed));
                } else {
                  onReply.accept(reply);
                }
              });
        });
  }

  /**
   * Asks every shard whether the reads are unchanged through the released {@code targetSnapshot}.
   * Passes a {@link Refusal} or a {@link ValidateReply} to {@code onReply}.
   */
  public void routeRefresh(
      long sessionId,
      long targetSnapshot,
      ValidateRequest validation,
      Consumer<ClientMessage> onReply) {

    var replies = new RefreshReplies(readers.getShardCount(), targetSnapshot, onReply);
    for (int shard = 0; shard < readers.getShardCount(); shard++) {
      long id = environment.createRequestId();
      var message =
          new ShardRefresh(
              sessionId, readers.getBuckets(shard), targetSnapshot, copyValidation(id, validation));

      calls.startCall(shard, id, message, replies::addReply);
    }
  }

  private static ValidateRequest copyValidation(long requestId, ValidateRequest validation) {
    return new ValidateRequest(
        requestId, validation.priority(), validation.snapshot(), validation.reads());
  }

  /**
   * Passes {@code action} a snapshot after a barrier, and after a tick if {@code dueMillis} is
   * overdue at {@code callMillis}, or at the barrier's time if that is 0.
   */
  private void awaitFreshSnapshot(
      long callMillis, long dueMillis, Consumer<ClientMessage> onRefusal, LongConsumer action) {
    awaitBarrier(
        onRefusal,
        snapshot ->
            awaitExpiry(snapshot, dueMillis, context.limitToRound(callMillis), onRefusal, action));
  }

  private void awaitBarrier(Consumer<ClientMessage> onRefusal, LongConsumer onSnapshot) {
    context
        .barrier()
        .requestBarrier(
            offset -> {
              RequestStage.BARRIER.finishFor(onRefusal);
              onSnapshot.accept(Position.getSnapshotAt(offset));
            },
            () -> {
              RequestStage.BARRIER.finishFor(onRefusal);
              onRefusal.accept(BARRIER_TIMEOUT);
            });
  }

  /** Passes {@code action} the {@code snapshot}, or one after a tick if its record is overdue. */
  private void awaitExpiry(
      long snapshot,
      long dueMillis,
      long passedMillis,
      Consumer<ClientMessage> onRefusal,
      LongConsumer action) {
    long overdueMillis = ReadTime.computeOverdueMillis(passedMillis);
    if (dueMillis > overdueMillis) {
      action.accept(snapshot);
      return;
    }
    context
        .ticker()
        .advanceLogTime(
            overdueMillis,
            tickSnapshot -> action.accept(Math.max(snapshot, tickSnapshot)),
            refusal -> {
              if (dueMillis == UNKNOWN_DUE_MILLIS && LogTicker.isAppendRefused(refusal)) {
                action.accept(snapshot);
              } else {
                onRefusal.accept(refusal.withPassedMillis(passedMillis));
              }
            });
  }
}
