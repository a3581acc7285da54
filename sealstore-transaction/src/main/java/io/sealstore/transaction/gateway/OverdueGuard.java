package io.sealstore.transaction.gateway;

import static io.sealstore.transaction.gateway.AdmissionControl.hasOnlyDeletes;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.Key;
import io.sealstore.protocol.BucketSet;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.Refusal.Reason;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.Mismatch;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Row;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SnapshotSelector.Mode;
import io.sealstore.protocol.transaction.TableExpiry;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.transaction.format.Submission;
import io.sealstore.transaction.replay.RestoreFence;
import io.sealstore.transaction.time.ClusterClock;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Orders delayed commits, fresh reads and new table scans after the deletes of overdue records
 * (rule 13). It only delays them, so no verdict depends on a clock.
 */
final class OverdueGuard {
  private static final long SAMPLE_INTERVAL_NANOS = Timing.MAX_LAG_NANOS / 2;

  /** A later snapshot was not known at {@code timeNanos}. */
  private record Sample(long snapshot, long timeNanos) {}

  private final Environment environment;
  private final ReaderPool readers;
  private final ReadRouter router;
  private final ClusterClock clock;
  private Sample newerSample = new Sample(0, 0);
  private Sample olderSample = newerSample;

  OverdueGuard(Environment environment, ReaderPool readers, ReadRouter router, ClusterClock clock) {
    this.environment = environment;
    this.readers = readers;
    this.router = router;
    this.clock = clock;
    environment.scheduleRepeatedly(
        SAMPLE_INTERVAL_NANOS,
        () -> {
          // Without a reader's reports, the newest known snapshot can be of any age.
          if (readers.listReaders().stream().anyMatch(RemoteReader::isResponsive)) {
            olderSample = newerSample;
            newerSample = new Sample(readers.getNewestSnapshot(), environment.getNanoTime());
          }
        });
  }

  /**
   * Returns whether {@code submission} may be delayed, and may have read a record that is overdue.
   */
  boolean needsCheck(Submission submission, long nowNanos) {
    return !isReservedAttempt(submission) && mayHaveOverdueRead(submission, nowNanos);
  }

  /** Returns whether only its reservation, which may have ended, exempts {@code submission}. */
  boolean needsLease(Submission submission, long nowNanos) {
    return isReservedAttempt(submission) && mayHaveOverdueRead(submission, nowNanos);
  }

  /**
   * Runs {@code onChecked} once no record that {@code submission} has read is overdue, or one has
   * changed, or the client has left.
   */
  void checkReads(ClientCall call, Submission submission, Runnable onChecked) {
    checkReadsSince(submission.transaction().snapshot(), call, submission, onChecked);
  }

  /**
   * Routes {@code read}. The shards of a split read wait for the deletes of its overdue records,
   * but answer at the snapshot that was fixed before. So a fresh one that returns any runs once
   * more. Only the client can give any other read a later snapshot, so its reply is marked.
   */
  void routeRead(ClientCall call, ReadRequest read) {
    var options = new ReadRouter.ReadOptions(call.session().id, read.priority());
    long arrivalNanos = environment.getNanoTime();
    router.routeRead(
        options,
        read.selector(),
        read.keys(),
        reply -> {
          long overdueMillis = computeOverdueMillis(read.selector(), arrivalNanos);
          if (!(reply instanceof ReadReply first)
              || !hasExpired(first.values(), VersionedValue::expiryMillis, overdueMillis)) {
            call.sendReply(reply);
          } else if (read.selector().mode() != Mode.FRESH) {
            call.sendReply(new ReadReply(0, first.snapshot(), first.values(), first.time()));
          } else if (read.keys().size() > 1) {
            router.routeRead(options, read.selector(), read.keys(), call::sendReply);
          } else {
            call.sendReply(reply);
          }
        });
  }

  /** Routes {@code scan}, and marks a page of a fixed snapshot that has overdue records. */
  void routeScan(ClientCall call, ScanRequest scan) {
    long arrivalNanos = environment.getNanoTime();
    router.routeScan(
        call.session().id,
        scan,
        reply -> {
          long overdueMillis = computeOverdueMillis(scan.selector(), arrivalNanos);
          if (scan.selector().mode() == Mode.EXACT
              && reply instanceof ScanReply page
              && hasExpired(page.rows(), Row::expiryMillis, overdueMillis)) {
            call.sendReply(
                new ScanReply(
                    0,
                    page.snapshot(),
                    page.rows(),
                    page.hasMore(),
                    page.lastSortKey(),
                    page.time()));
          } else {
            call.sendReply(reply);
          }
        });
  }

  /** Only the gateway knows how much of a request's round trip precedes its reply. */
  private long computeOverdueMillis(SnapshotSelector selector, long arrivalNanos) {
    if (selector.mode() == Mode.FRESH) {
      return getOverdueMillis();
    }
    long elapsedMillis = NANOSECONDS.toMillis(environment.getNanoTime() - arrivalNanos);
    return getOverdueMillis() - elapsedMillis;
  }

  boolean hasOverdueRecord(ReadReply reply) {
    return hasExpired(reply.values(), VersionedValue::expiryMillis, getOverdueMillis());
  }

  boolean hasOverdueRecord(List<Mismatch> mismatches) {
    return hasExpired(mismatches, mismatch -> mismatch.record().expiryMillis(), getOverdueMillis());
  }

  private static <T> boolean hasExpired(
      List<T> records, ToLongFunction<T> expiryGetter, long timeMillis) {
    for (int index = 0; index < records.size(); index++) {
      long expiryMillis = expiryGetter.applyAsLong(records.get(index));
      if (expiryMillis != Mutation.NO_EXPIRY && expiryMillis <= timeMillis) {
        return true;
      }
    }
    return false;
  }

  /**
   * Routes {@code scan}. A fresh snapshot follows the deletes of its tables' records that are
   * overdue when the client first sent it. A later bound for each repeat would starve the scan.
   */
  void routeTableScan(ClientCall call, TableScanRequest scan) {
    if (scan.selector().mode() == Mode.FRESH) {
      long deadlineNanos = environment.getNanoTime() + Timing.READ_TIMEOUT_NANOS;
      // A reader that is behind reports nothing about the records that it has yet to replay.
      router.resolveSelector(
          new SnapshotSelector(Mode.FRESH, 0, 0),
          call::sendReply,
          barrier ->
              awaitDeletes(
                  call, scan, barrier.position(), /* firstOverdueMillis= */ 0, deadlineNanos));
    } else {
      router.routeTableScan(call.session().id, scan, call::sendReply);
    }
  }

  /** Later pages must use the first one's snapshot, so no reader could wait for a delete. */
  private void awaitDeletes(
      ClientCall call,
      TableScanRequest scan,
      long snapshot,
      long firstOverdueMillis,
      long deadlineNanos) {
    long overdueMillis =
        firstOverdueMillis == 0 && clock.hasLogTime()
            ? getOverdueMillis() - Math.max(0, scan.ageMillis())
            : firstOverdueMillis;
    // After a pause the time is unknown, and any record with an expiry time may be overdue.
    if (readers.hasReaderForEveryShard()
        && !hasRecordExpiringBy(
            collectTableGroups(scan),
            snapshot,
            overdueMillis == 0 ? Long.MAX_VALUE : overdueMillis)) {
      router.routeTableScan(call.session().id, scan, call::sendReply);
    } else if (environment.getNanoTime() >= deadlineNanos) {
      String detail =
          readers.hasReaderForEveryShard()
              ? "expired records await their deletion"
              : "no reader of a shard is serving";
      call.sendReply(new Refusal(0, Reason.UNAVAILABLE, detail));
    } else {
      environment.schedule(
          Timing.TICK_NANOS,
          () -> awaitDeletes(call, scan, snapshot, overdueMillis, deadlineNanos));
    }
  }

  private void checkReadsSince(
      long snapshot, ClientCall call, Submission submission, Runnable onChecked) {
    long nowNanos = environment.getNanoTime();
    if (call.isAbandoned(nowNanos) || !needsCheck(submission, nowNanos)) {
      onChecked.run();
      return;
    }
    if (isCheckSuspended(submission.transaction())) {
      environment.schedule(
          Timing.RETRY_INTERVAL_NANOS,
          () -> checkReadsSince(snapshot, call, submission, onChecked));
      return;
    }
    router.routeRefresh(
        call.session().id,
        submission.readBuckets(),
        Math.max(snapshot, readers.getNewestSnapshot()),
        /* refusesOverdue= */ true,
        new ValidateRequest(0, submission.priority(), snapshot, submission.transaction().reads()),
        reply -> {
          if (reply instanceof Refusal refusal) {
            long nextSnapshot =
                refusal.reason() == Reason.SNAPSHOT_TOO_OLD
                    ? readers.getNewestSnapshot()
                    : snapshot;
            environment.schedule(
                Timing.RETRY_INTERVAL_NANOS,
                () -> checkReadsSince(nextSnapshot, call, submission, onChecked));
          } else {
            onChecked.run();
          }
        });
  }

  /** Expiry waits for the holder of a reservation, so that a long attempt does not starve. */
  private static boolean isReservedAttempt(Submission submission) {
    return !submission.isResubmission()
        && submission.contention().reservationId() != Contention.NO_RESERVATION;
  }

  private boolean mayHaveOverdueRead(Submission submission, long nowNanos) {
    TransactionRecord record = submission.transaction();
    if (record.reads().isEmpty() || !mayBeDelayed(submission, nowNanos) || isExpiry(record)) {
      return false;
    }
    if (record.counterUpdates().stream()
        .anyMatch(update -> update.key().equals(RestoreFence.COUNTER_KEY))) {
      return false; // No record expires until the restore ends.
    }
    if (isCheckSuspended(record)) {
      return true;
    }
    long overdueMillis = getOverdueMillis();
    return readers.checkExpiringRecords(
        submission.readBuckets(),
        record.snapshot(),
        Math.min(record.snapshot(), getOverdueSnapshot(nowNanos)),
        expiry -> expiry.earliestMillis() <= overdueMillis);
  }

  /** Returns whether {@code record} must wait until the readers check for overdue records again. */
  private boolean isCheckSuspended(TransactionRecord record) {
    return readers.hasSuspendedOverdueChecks() && !hasOnlyDeletes(record);
  }

  /** Returns a snapshot after which records were written too recently to be overdue. */
  private long getOverdueSnapshot(long nowNanos) {
    boolean isOutdated = nowNanos - olderSample.timeNanos() > 2 * Timing.MAX_LAG_NANOS;
    return olderSample.snapshot() != 0 && isOutdated ? Long.MAX_VALUE : olderSample.snapshot();
  }

  private boolean mayBeDelayed(Submission submission, long nowNanos) {
    boolean hasRecentSnapshot =
        olderSample.snapshot() != 0
            && submission.transaction().snapshot() > olderSample.snapshot()
            && nowNanos - olderSample.timeNanos() <= Timing.MAX_LAG_NANOS;
    return submission.isResubmission() || !hasRecentSnapshot;
  }

  private boolean hasRecordExpiringBy(BitSet tableGroups, long snapshot, long timeMillis) {
    return readers.checkExpiringRecords(
        BucketSet.ALL,
        snapshot,
        snapshot,
        expiry -> tableGroups.get(expiry.tableGroup()) && expiry.earliestMillis() <= timeMillis);
  }

  /** Returns no group if a name is invalid, because a reader refuses that. */
  private static BitSet collectTableGroups(TableScanRequest scan) {
    var groups = new BitSet(TableExpiry.GROUP_COUNT);
    try {
      Stream.concat(Stream.of(scan.table()), scan.laterTables().stream())
          .forEach(table ->
              groups.set(TableExpiry.getTableGroup(Key.ofScannedTable(table).getEncoded(), 0)));
    } catch (IllegalArgumentException _) {
      groups.clear();
    }
    return groups;
  }

  private long getOverdueMillis() {
    return clock.estimatePassedMillis() - NANOSECONDS.toMillis(Timing.MAX_LAG_NANOS);
  }

  static boolean isExpiry(TransactionRecord record) {
    return !record.mutations().isEmpty()
        && record.mutations().getFirst().kind() == Mutation.Kind.EXPIRE;
  }
}
