package io.sealstore.transaction.reader;

import static java.util.Objects.requireNonNull;

import io.sealstore.Key;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CompareQuery;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.reader.RequestQueue.Waiter;
import io.sealstore.transaction.store.ConditionCheck;
import io.sealstore.transaction.store.RecordStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Withholds the replies that depend on an overdue record. A transaction would commit on it, because
 * replay knows no expiry time (rule 13).
 *
 * <p>A read of one key is refused, and succeeds once that is deleted. A scan or a read of more
 * could meet new overdue records every time, so it waits here, and only for those that were overdue
 * at first. If their deletes take too long, a read-only call waits only for those that were overdue
 * at its start, which are the same for each repeat.
 */
final class OverdueReads {
  private static final int MAX_HELD_KEY_COUNT = 1 << 14;

  /** Leaves time for an answer within the gateway's timeout. */
  private static final long ANSWER_MARGIN_NANOS = Timing.MAX_LAG_NANOS;

  /** {@code keys} are the overdue records that remain. Without any, the read is running again. */
  private record HeldRead(
      long firstOverdueMillis, long callAgeMillis, long deadlineNanos, List<Key> keys) {
    long getOverdueMillis(long nowNanos) {
      return firstOverdueMillis
          - (nowNanos >= deadlineNanos - ANSWER_MARGIN_NANOS ? callAgeMillis : 0);
    }

    HeldRead withKeys(List<Key> newKeys) {
      return new HeldRead(firstOverdueMillis, callAgeMillis, deadlineNanos, newKeys);
    }
  }

  private final Environment environment;
  private final ExpirySweeper sweeper;
  private final Consumer<Waiter<ReadQuery>> refuser;
  private final OnDemandTimer timer;
  private final Map<Waiter<ReadQuery>, HeldRead> reads = new LinkedHashMap<>();
  private int heldKeyCount;
  private boolean isCheckDue;

  OverdueReads(
      Environment environment, ExpirySweeper sweeper, Consumer<Waiter<ReadQuery>> refuser) {
    this.environment = environment;
    this.sweeper = sweeper;
    this.refuser = refuser;
    this.timer = new OnDemandTimer(environment, () -> isCheckDue = true);
  }

  /** Returns true if it has refused or held the request, so that {@code reply} must not be sent. */
  boolean tryWithholdReply(RecordStore store, Waiter<ReadQuery> waiter, ClientMessage reply) {
    HeldRead earlier = reads.isEmpty() ? null : reads.remove(waiter);
    long overdueMillis =
        earlier == null
            ? sweeper.getOverdueMillis(waiter.request.gatewayPassedMillis())
                - getAgeMillis(waiter.request, SnapshotSelector::reservedSnapshotAgeMillis)
            : earlier.getOverdueMillis(environment.getNanoTime());
    if (overdueMillis <= 0) {
      return false;
    }
    List<Key> keys = new ArrayList<>(listReadKeys(waiter.request, reply));
    boolean canStarve = reply instanceof ScanReply || keys.size() > 1;
    keys.removeIf(key -> !sweeper.checkOverdueRecord(store, key, overdueMillis));
    if (keys.isEmpty()) {
      return false;
    }
    if (canStarve && heldKeyCount < MAX_HELD_KEY_COUNT) {
      ConditionCheck comparison = waiter.request.comparison();
      if (comparison != null) {
        comparison.resetProgress();
      }
      reads.put(
          waiter,
          earlier == null
              ? new HeldRead(
                  overdueMillis,
                  getAgeMillis(waiter.request, SnapshotSelector::callAgeMillis),
                  environment.getNanoTime() + Timing.READ_TIMEOUT_NANOS,
                  keys)
              : earlier.withKeys(keys));
      heldKeyCount += keys.size();
      timer.arm(Timing.TICK_NANOS);
    } else {
      refuser.accept(waiter);
    }
    return true;
  }

  /** Passes the reads whose records have been deleted to {@code scheduler}. */
  void continueReads(RecordStore store, Consumer<Waiter<ReadQuery>> scheduler) {
    if (!isCheckDue) {
      return;
    }
    isCheckDue = false;
    heldKeyCount = 0;
    long nowNanos = environment.getNanoTime();
    reads.forEach((waiter, read) -> {
      List<Key> keys = read.keys();
      long overdueMillis = read.getOverdueMillis(nowNanos);
      if (keys.removeIf(key -> !sweeper.checkOverdueRecord(store, key, overdueMillis))
          && keys.isEmpty()) {
        scheduler.accept(waiter);
      } else if (!keys.isEmpty() && nowNanos >= read.deadlineNanos()) {
        refuser.accept(waiter);
      }
      heldKeyCount += keys.size();
    });
    reads.values().removeIf(read -> nowNanos >= read.deadlineNanos());
    if (!reads.isEmpty()) {
      timer.arm(Timing.TICK_NANOS);
    }
  }

  void refuseReads() {
    reads.forEach((waiter, read) -> {
      if (!read.keys().isEmpty()) {
        refuser.accept(waiter);
      }
    });
    reads.clear();
    heldKeyCount = 0;
  }

  private static long getAgeMillis(ReadQuery query, ToLongFunction<SnapshotSelector> ageGetter) {
    return switch (query.request()) {
      case ReadRequest read -> Math.max(0, ageGetter.applyAsLong(read.selector()));
      case ScanRequest scan -> Math.max(0, ageGetter.applyAsLong(scan.selector()));
      default -> 0;
    };
  }

  private static List<Key> listReadKeys(ReadQuery query, ClientMessage reply) {
    Key expiringKey = query.refresh() == null ? null : query.refresh().getFirstExpiringKey();
    return switch (query.request()) {
      case ReadRequest read -> read.keys();
      case CompareQuery compare ->
          Stream.concat(
                  compare.conditions().stream().map(Condition::key),
                  Stream.ofNullable(requireNonNull(query.comparison()).getFirstExpiringKey()))
              .toList();
      case ScanRequest scan when reply instanceof ScanReply page ->
          page.rows().stream().map(row -> scan.partition().withSortKey(row.sortKey())).toList();
      case ValidateRequest _
          when expiringKey != null
              && reply instanceof ValidateReply validated
              && validated.outcome().verdict() == Verdict.COMMITTED ->
          List.of(expiringKey);
      default -> List.of();
    };
  }
}
