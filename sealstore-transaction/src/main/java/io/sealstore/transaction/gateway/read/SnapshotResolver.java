package io.sealstore.transaction.gateway.read;

import io.sealstore.Position;
import io.sealstore.log.client.ReadBarrier;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CompareReply;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SnapshotSelector.Mode;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;

/**
 * Gives a read a snapshot that follows its barrier (rule 7), and in which it meets no overdue
 * record (rule 13). If the disks refuse the tick, it returns that record, because a delayed commit
 * may still depend on it.
 */
public final class SnapshotResolver {
  /** Sends a read whose selector is not {@link Mode#FRESH} to the readers. */
  interface Read {
    void startRead(SnapshotSelector selector, Consumer<ClientMessage> onReply);
  }

  private static final Refusal EXPIRED =
      new Refusal(0, Refusal.Reason.SNAPSHOT_TOO_OLD, "a record of the snapshot has expired");

  private final ReadBarrier barrier;
  private final BarrierClock clock;
  private final LogTicker ticker;

  public SnapshotResolver(ReadBarrier barrier, BarrierClock clock, LogTicker ticker) {
    this.barrier = barrier;
    this.clock = clock;
    this.ticker = ticker;
  }

  /** Runs {@code read}, and once more after a tick if its reply has an overdue record. */
  void runRead(SnapshotSelector selector, Consumer<ClientMessage> onReply, Read read) {
    long callMillis = selector.passedMillis();
    if (selector.mode() != Mode.FRESH) {
      long ownMillis = clock.isCurrent() ? clock.getPassedMillis() : 0;
      startRead(selector, callMillis > 0 ? callMillis : ownMillis, read, onReply);
      return;
    }
    barrier.requestBarrier(
        offset -> {
          startRead(
              selector.toAtLeast(Position.getSnapshotAt(offset)),
              limitToRound(callMillis),
              read,
              onReply);
        },
        () -> onReply.accept(ReadRouter.BARRIER_TIMEOUT));
  }

  /**
   * Passes {@code action} a snapshot after a barrier, and after a tick if the time that {@code
   * dueMillis} returns for the barrier's snapshot is overdue at {@code callMillis}, or at the
   * barrier's time if that is 0.
   */
  void awaitFreshSnapshot(
      long callMillis,
      LongUnaryOperator dueMillis,
      Consumer<ClientMessage> onRefusal,
      LongConsumer action) {
    barrier.requestBarrier(
        offset -> {
          long snapshot = Position.getSnapshotAt(offset);
          long passedMillis = limitToRound(callMillis);
          long overdueMillis = ReadTime.computeOverdueMillis(passedMillis);
          if (dueMillis.applyAsLong(snapshot) > overdueMillis) {
            action.accept(snapshot);
            return;
          }
          ticker.advanceLogTime(
              overdueMillis,
              tickSnapshot -> action.accept(Math.max(snapshot, tickSnapshot)),
              refusal -> {
                if (refusal.reason() == Refusal.Reason.DISK_FULL) {
                  action.accept(snapshot);
                } else {
                  onRefusal.accept(refusal.withPassedMillis(passedMillis));
                }
              });
        },
        () -> onRefusal.accept(ReadRouter.BARRIER_TIMEOUT));
  }

  /**
   * Returns the time of the call, or that of the finished round if it is earlier or the only one.
   */
  private long limitToRound(long callMillis) {
    long roundMillis = clock.getPassedMillis();
    return callMillis > 0 ? Math.min(callMillis, roundMillis) : roundMillis;
  }

  private void startRead(
      SnapshotSelector selector, long passedMillis, Read read, Consumer<ClientMessage> onReply) {
    Consumer<ClientMessage> onResult =
        reply -> onReply.accept(addPassedMillis(reply, passedMillis));
    read.startRead(
        selector,
        reply -> {
          ReadTime time = getTime(reply).withPassedMillis(passedMillis);
          if (!time.isOverdue(time.validUntilMillis())) {
            onResult.accept(reply);
            return;
          }
          ticker.advanceLogTime(
              ReadTime.computeOverdueMillis(passedMillis),
              snapshot -> {
                if (selector.mode() == Mode.EXACT) {
                  onReply.accept(EXPIRED);
                } else {
                  read.startRead(selector.toAtLeast(snapshot), onResult);
                }
              },
              refusal ->
                  onResult.accept(
                      refusal.reason() == Refusal.Reason.DISK_FULL
                          ? reply
                          : refusal.withPassedMillis(passedMillis)));
        });
  }

  private static ReadTime getTime(ClientMessage reply) {
    return switch (reply) {
      case ReadReply read -> read.time();
      case ScanReply scan -> scan.time();
      case CompareReply comparison -> comparison.time();
      default -> ReadTime.NONE;
    };
  }

  private static ClientMessage addPassedMillis(ClientMessage reply, long passedMillis) {
    ReadTime time = getTime(reply).withPassedMillis(passedMillis);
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
