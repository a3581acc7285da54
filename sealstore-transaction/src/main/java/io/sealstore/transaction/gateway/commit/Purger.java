package io.sealstore.transaction.gateway.commit;

import io.sealstore.Key;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ReaderMessage.PurgeRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Pin;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SnapshotSelector.Mode;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.TransactionRecord.PartitionPredicate;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.transaction.gateway.admission.AdmissionControl;
import io.sealstore.transaction.gateway.admission.ClientCall;
import io.sealstore.transaction.gateway.read.ReadContext;
import io.sealstore.transaction.gateway.read.ReadRouter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Appends the purges of expired records (rule 13): those that readers request, and those that must
 * precede an overwrite for the change feed to report the expiry.
 */
final class Purger {
  /** A purge conflicts with another of any of its keys, which then need none. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  private static final int MAX_CHECKED_RANGE_COUNT = 16;
  private static final long MAX_TICK_WAIT_NANOS = Timing.MAX_LAG_NANOS / 4;

  /** The reads of a blind write's keys can load and return gigabytes. */
  private static final long MAX_BLIND_CHECK_NANOS = Timing.MAX_LAG_NANOS;

  /** With this passed time no record is overdue, so a commit never waits for its own pin. */
  private static final long PAST_MILLIS = 1;

  private static final Refusal PURGE_FAILURE =
      new Refusal(
          0,
          Refusal.Reason.UNAVAILABLE,
          "the expired records that the commit overwrites could not be purged");

  private final Environment environment;
  private final AdmissionControl admission;
  private final DiskPressureTracker diskPressure;
  private final ReadContext reads;
  private final ReadRouter router;
  private final OwnRecords ownRecords;
  private final OnDemandTimer timeoutTimer;

  /** The checks of blind writes that await a read or a tick. */
  private final Set<Overwrite> waitingChecks = new LinkedHashSet<>();

  Purger(
      ReadContext reads,
      AdmissionControl admission,
      DiskPressureTracker diskPressure,
      ReadRouter router,
      OwnRecords ownRecords) {
    this.environment = reads.environment();
    this.reads = reads;
    this.admission = admission;
    this.diskPressure = diskPressure;
    this.router = router;
    this.ownRecords = ownRecords;
    this.timeoutTimer = new OnDemandTimer(environment, this::endOverdueChecks);
    environment.addMessageHandler(PurgeRequest.class, this::handlePurgeRequest);
  }

  /**
   * Purges the expired records that {@code record} would overwrite, and then runs {@code onEnd}. If
   * that fails, it refuses {@code call}, because the feed would never report the expiry. Blind
   * writes continue if their keys cannot be read in time.
   *
   * @param hasReadUnpurgedRecord whether its reads have met one. Otherwise only blind writes can.
   */
  void purgeWrittenKeys(
      ClientCall call,
      Priority priority,
      TransactionRecord record,
      boolean hasReadUnpurgedRecord,
      Runnable onEnd) {
    long nowMillis = reads.clock().estimatePassedMillis();
    List<Key> blindKeys = listBlindDueKeys(record, nowMillis);
    List<Key> keys = hasReadUnpurgedRecord ? record.listWrittenKeys() : blindKeys;
    if (keys.isEmpty()) {
      onEnd.run();
      return;
    }
    new Overwrite(call, priority, blindKeys.isEmpty() ? 0 : nowMillis, hasReadUnpurgedRecord, onEnd)
        .readKeys(keys.stream().distinct().toList(), record.snapshot(), /* conflictPosition= */ 0);
  }

  private List<Key> listBlindDueKeys(TransactionRecord record, long nowMillis) {
    long groups = record.hasUnreadWrites() ? reads.readers().findDueTableGroups(nowMillis) : 0;
    PartitionPredicate isDue =
        (bytes, offset) -> (groups >>> Key.computeTableGroup(bytes, offset) & 1) != 0;
    if (groups == 0 || !record.hasWriteInto(isDue)) {
      return List.of();
    }
    ReadSet readSet = record.reads();
    long[] readHashes = readSet.keyHashes().clone();
    Arrays.sort(readHashes);
    List<Key> keys = record.listWrittenKeys();
    keys.removeIf(key ->
        Key.isInSystemTable(key.getEncoded(), 0)
            || !isDue.test(key.getEncoded(), 0)
            || Arrays.binarySearch(readHashes, key.getHash()) >= 0
            || isScanned(key, readSet.ranges()));
    return keys;
  }

  /** Bounds its work. A key that it misses only costs a read. */
  private static boolean isScanned(Key key, List<RangeRead> ranges) {
    return ranges.stream()
        .limit(MAX_CHECKED_RANGE_COUNT)
        .anyMatch(read -> Pin.containsKey(read, key));
  }

  private void handlePurgeRequest(Peer reader, PurgeRequest request) {
    if (!diskPressure.acceptsDeletes()) {
      reader.send(admission.createDiskFullRefusal(request.requestId()));
      return;
    }
    // The size is that in the log, because it also counts towards the window of appends.
    ClientCall call =
        admission.admitRequest(
            admission.getSession(reader),
            ClientCall.Kind.COMMIT,
            request.requestId(),
            Priority.NORMAL,
            /* isContinuation= */ true,
            request.keys().stream()
                .mapToLong(key -> 2L * Long.BYTES + key.getEncoded().length)
                .sum());
    if (call != null) {
      call.setDeadline(environment.getNanoTime() + Timing.LOSS_TIMEOUT_NANOS);
      appendPurge(call, request.snapshot(), request.keys());
    }
  }

  private void endOverdueChecks() {
    waitingChecks.stream().filter(Overwrite::isOverdue).toList().forEach(Overwrite::endCheck);
    if (!waitingChecks.isEmpty()) {
      timeoutTimer.arm(Timing.POLL_INTERVAL_NANOS);
    }
  }

  private void appendPurge(ClientCall call, long snapshot, List<Key> keys) {
    ownRecords.appendMaintenance(call, id -> TransactionRecord.ofPurge(id, snapshot, keys));
  }

  /** The purge before one commit. Only a reader's reply shows that a record has expired. */
  private final class Overwrite {
    private final ClientCall call;
    private final Priority priority;
    private final Runnable onEnd;

    /** False for blind writes, which commit while their shard has no reader. */
    private final boolean needsReader;

    private final long startNanos = environment.getNanoTime();
    private int attemptCount;
    private boolean hasEnded;

    /** The commit's own stamp would expire records through this time. It is 0 after a tick. */
    private long tickMillis;

    Overwrite(
        ClientCall call, Priority priority, long tickMillis, boolean needsReader, Runnable onEnd) {
      this.tickMillis = tickMillis;
      this.needsReader = needsReader;
      this.call = call;
      this.priority = priority;
      this.onEnd = onEnd;
    }

    /** The check also leaves the commit half of the time until its deadline. */
    boolean isOverdue() {
      long nowNanos = environment.getNanoTime();
      long elapsedNanos = nowNanos - startNanos;
      return elapsedNanos >= MAX_BLIND_CHECK_NANOS || call.isAbandoned(nowNanos + elapsedNanos);
    }

    /** Continues the commit. Later replies are ignored. */
    void endCheck() {
      hasEnded = true;
      waitingChecks.remove(this);
      onEnd.run();
    }

    void readKeys(List<Key> keys, long snapshot, long conflictPosition) {
      if (!needsReader) {
        waitingChecks.add(this);
        timeoutTimer.arm(Timing.POLL_INTERVAL_NANOS);
      }
      var selector =
          new SnapshotSelector(Mode.AT_LEAST, snapshot, conflictPosition)
              .withAttempt(PAST_MILLIS, Contention.NO_RESERVATION);
      router.routeRead(
          new ReadRouter.ReadOptions(call, priority),
          selector,
          keys,
          reply -> {
            if (hasEnded) {
              return;
            }
            if (reply instanceof ReadReply read) {
              if (needsTick(read.time())) {
                awaitTick(keys, read.snapshot());
              } else {
                purgeKeys(keys, read);
              }
            } else if (isSnapshotTooOld(reply) && ++attemptCount < MAX_ATTEMPT_COUNT) {
              continueWithKeys(keys, snapshot, conflictPosition);
            } else if (needsReader) {
              call.sendReply(isSnapshotTooOld(reply) ? PURGE_FAILURE : reply);
            } else {
              endCheck();
            }
          });
    }

    /** That concerns the snapshot of the check, and must not become the outcome of the commit. */
    private static boolean isSnapshotTooOld(ClientMessage reply) {
      return reply instanceof Refusal refusal
          && refusal.reason() == Refusal.Reason.SNAPSHOT_TOO_OLD;
    }

    /** The commit advances log time itself, so a late tick must not stop it. */
    private void awaitTick(List<Key> keys, long snapshot) {
      LongConsumer onEnd =
          newSnapshot -> {
            if (tickMillis != 0 && !hasEnded) {
              tickMillis = 0;
              readKeys(keys, newSnapshot, /* conflictPosition= */ 0);
            }
          };
      environment.schedule(MAX_TICK_WAIT_NANOS, () -> onEnd.accept(snapshot));
      reads.ticker().advanceLogTime(tickMillis, onEnd, _ -> onEnd.accept(snapshot));
    }

    private boolean needsTick(ReadTime time) {
      return time.earliestExpiryMillis() <= tickMillis && time.logTimeMillis() < tickMillis;
    }

    private void purgeKeys(List<Key> keys, ReadReply read) {
      List<Key> expiredKeys = new ArrayList<>();
      List<Key> remainingKeys = new ArrayList<>();
      for (int index = 0; index < keys.size(); index++) {
        VersionedValue value = read.values().get(index);
        if (value.isOmitted()) {
          remainingKeys.add(keys.get(index));
        } else if (!value.isPresent() && value.expiryMillis() != Mutation.NO_EXPIRY) {
          expiredKeys.add(keys.get(index));
        }
      }
      if (expiredKeys.isEmpty()) {
        continueWithKeys(remainingKeys, read.snapshot(), /* conflictPosition= */ 0);
        return;
      }
      waitingChecks.remove(this); // The commit must follow the purge.
      ClientCall step =
          call.createStep(reply -> {
            if (!(reply instanceof CommitReply purge)) {
              call.sendReply(reply);
            } else if (purge.outcome().verdict() == Verdict.COMMITTED) {
              continueWithKeys(remainingKeys, read.snapshot(), /* conflictPosition= */ 0);
            } else if (++attemptCount < MAX_ATTEMPT_COUNT) {
              remainingKeys.addAll(expiredKeys);
              continueWithKeys(remainingKeys, read.snapshot(), purge.outcome().position());
            } else {
              call.sendReply(PURGE_FAILURE);
            }
          });
      appendPurge(step, read.snapshot(), expiredKeys);
    }

    private void continueWithKeys(List<Key> keys, long snapshot, long conflictPosition) {
      if (call.isAbandoned(environment.getNanoTime())) {
        waitingChecks.remove(this);
        call.dropCommit();
      } else if (keys.isEmpty()) {
        endCheck();
      } else {
        readKeys(keys, snapshot, conflictPosition);
      }
    }
  }
}
