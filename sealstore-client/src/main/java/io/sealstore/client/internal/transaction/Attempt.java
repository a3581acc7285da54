package io.sealstore.client.internal.transaction;

import static io.sealstore.client.internal.transaction.RecentPosition.NO_POSITION;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.internal.request.RequestDispatcher;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One run of a transaction's function: its snapshot (rule 8), its reads and its writes. */
final class Attempt {
  static final String ENDED_DETAIL = "the transaction attempt has ended";

  /** Says that no pin keeps any reused record, so each lowers {@code validUntil}. */
  private static final ReadTime REUSE_TIME = new ReadTime(0, 0, 1, 1, false);

  final TransactionContext transaction;
  final WriteBuffer writes = new WriteBuffer();
  final CallQueue calls = new CallQueue();
  final ReadTracker reads = new ReadTracker();
  private long snapshot = NO_POSITION;
  private long logId = LogIds.NONE;
  private long firstReadNanos;

  /** When the function got its first value. */
  private long snapshotNanos;

  /** The values of the read keys that are from {@link LastCommit}, until a reader confirms them. */
  private List<VersionedValue> reusedValues = List.of();

  private boolean hasReusedWrites;

  /** The values at {@link #snapshot} that arrived with the previous attempt's conflict. */
  private List<VersionedValue> prefetchedValues = List.of();

  /** The writes of the previous attempt, which have the order of {@link #prefetchedValues}. */
  private @Nullable WriteBuffer prefetchedWrites;

  /** That of the reply that has selected {@link #snapshot}. */
  private ReadTime snapshotTime = ReadTime.NONE;

  private boolean isSelectingSnapshot;
  private List<AttemptRead<?>> waitingReads = List.of();

  /** The number of calls of {@link #holdReads} that have not been released. */
  private int holdCount;

  /** A read that is sent together with the function's first. */
  private @Nullable AttemptRead<?> deferredRead;

  /** The read of the idempotency key's record, before which the function must see no value. */
  private @Nullable AttemptRead<?> keyLookup;

  /** Runs in place of the first request, which then waits for {@link #releaseReads}. */
  private @Nullable Runnable firstReadHandler;

  private boolean hasUntrackedReads;
  private @Nullable NotAppliedException failure;
  private boolean hasEnded;

  Attempt(TransactionContext transaction) {
    this.transaction = transaction;
  }

  /** See {@link AttemptRead#prefetchState}. */
  long prefetchState() {
    return transaction.prefetchState()
        + transaction.getSession().prefetchState()
        + writes.getSizeBytes()
        + (reads.hasUnpurgedRecord() ? 1 : 0);
  }

  boolean hasSnapshot() {
    return snapshot != NO_POSITION;
  }

  long getSnapshot() {
    return snapshot;
  }

  /** Returns the log of the snapshot, or {@link LogIds#NONE} without one. */
  long getLogId() {
    return logId;
  }

  ReadTime getSnapshotTime() {
    return snapshotTime;
  }

  long getFirstReadNanos() {
    return firstReadNanos;
  }

  long getSnapshotNanos() {
    return snapshotNanos;
  }

  boolean hasSentRead() {
    return isSelectingSnapshot;
  }

  boolean hasUntrackedReads() {
    return hasUntrackedReads;
  }

  /** Makes the read of {@code key} the only one on which the result depends. */
  void retainRead(Key key) {
    reads.retainKey(key);
    hasUntrackedReads = false;
  }

  /** Returns the expiry time that a read of this attempt's own {@code write} reports. */
  long getExpiryMillis(Mutation write) {
    return writes.getExpiryMillis(write, transaction.getSession().environment);
  }

  /** Returns the failure of a read, which decides the attempt whatever the function did with it. */
  @Nullable NotAppliedException getFailure() {
    return failure;
  }

  /** Tells {@link LastCommit} whether this attempt was successful, if it has used it. */
  void recordResult(boolean isSuccessful) {
    if (hasReusedWrites) {
      transaction.getSession().lastCommit.recordResult(isSuccessful);
    }
  }

  /**
   * Starts this attempt at the snapshot of {@code conflict}, which has the values of {@code
   * writes}.
   */
  void acceptPrefetchedValues(WriteBuffer writes, CommitReply conflict) {
    prefetchedWrites = writes;
    prefetchedValues = List.copyOf(conflict.values());
    firstReadNanos = transaction.getSession().dispatcher.readClock();
    selectSnapshot(conflict.snapshot(), conflict.time());
    reads.addReply(conflict.time());
  }

  /** Returns the values of all {@code keys} if {@code read} needs no round trip, or else null. */
  @Nullable List<VersionedValue> findLocalValues(AttemptRead<?> read, List<Key> keys) {
    if (failure != null || hasEnded || !read.isTracked) {
      return null;
    }
    if (prefetchedWrites == null) {
      // The other reads wait behind the lookup, so none reuses a value before its reply.
      return read.equals(keyLookup) ? null : reuseWrites(keys);
    }
    List<VersionedValue> values = new ArrayList<>(keys.size());
    for (Key key : keys) {
      int index = prefetchedWrites.findIndex(key);
      VersionedValue value = index < 0 ? VersionedValue.OMITTED : prefetchedValues.get(index);
      if (value.isOmitted()) {
        return null;
      }
      values.add(new VersionedValue(value.version(), value.value().clone(), value.expiryMillis()));
    }
    return values;
  }

  /** Collects the reads until {@link #releaseReads}, so that those of keys share a request. */
  void holdReads() {
    holdCount++;
  }

  void releaseReads() {
    holdCount--;
    if (!mustReadsWait()) {
      restartWaitingReads();
    }
  }

  /** Holds the reads from the first one on, and then runs {@code handler}. */
  void holdFirstRead(Runnable handler) {
    firstReadHandler = handler;
  }

  /** Releases the reads like {@link #releaseReads}, but fails them. */
  void failHeldReads(NotAppliedException readFailure) {
    failure = failure == null && !hasEnded ? readFailure : failure;
    holdCount--;
    restartWaitingReads();
    transaction.limitStageWait();
  }

  /** Runs {@code read} just before the next other read, or in {@link #runDeferredRead}. */
  void deferKeyLookup(AttemptRead<?> read) {
    deferredRead = read;
    keyLookup = read;
  }

  void runDeferredRead() {
    AttemptRead<?> read = deferredRead;
    deferredRead = null;
    if (read != null) {
      read.run();
    }
  }

  /** Runs a read of the function. */
  void runRead(AttemptRead<?> read) {
    holdReads();
    try {
      runDeferredRead();
      read.run();
    } finally {
      releaseReads();
    }
  }

  /** Sends {@code read}, unless reads are held or the first has yet to select the snapshot. */
  void startRead(AttemptRead<?> read) {
    if (rejectRead(read)) {
      return;
    }
    hasUntrackedReads |= !read.isTracked;
    if (mustReadsWait()) {
      waitingReads = AppendLists.appendAll(waitingReads, List.of(read));
      return;
    }
    Runnable handler = firstReadHandler;
    if (handler != null) {
      firstReadHandler = null;
      holdReads();
      startRead(read);
      handler.run();
      return;
    }
    RequestDispatcher dispatcher = transaction.getSession().dispatcher;
    if (!reusedValues.isEmpty()) {
      if (!read.isTracked) {
        transaction.getSnapshotPolicy().avoidValidation();
      }
      isSelectingSnapshot = true;
      dispatcher.submitFirstRead(new ReuseConfirmation(this, reads.copyKeys(), reusedValues));
      startRead(read);
    } else if (hasServedSnapshot()) {
      dispatcher.submitRequest(read);
    } else if (!tryReuseAfterKeyLookup(read)) {
      isSelectingSnapshot = true;
      if (!read.isTracked) {
        transaction.getSnapshotPolicy().avoidValidation();
      }
      dispatcher.submitFirstRead(read);
      firstReadNanos = dispatcher.getRecentNanos();
    }
  }

  /** A commit checks only the expiry times of tracked reads. */
  boolean needsBarrierForExpiry() {
    return reads.mayHaveOverdueUntrackedRead(snapshotTime.passedMillis())
        && !transaction.getSnapshotPolicy().isFreshEnough();
  }

  SnapshotSelector createSelector() {
    SnapshotPolicy policy = transaction.getSnapshotPolicy();
    SnapshotSelector selector =
        hasServedSnapshot() ? SnapshotSelector.ofExact(snapshot) : policy.createSelector();
    return selector.withAttempt(
        policy.getPassedMillis() != 0 ? policy.getPassedMillis() : snapshotTime.passedMillis(),
        policy.getReservationId());
  }

  /** Returns whether {@code read} may use its reply. If not, this method has failed the read. */
  boolean acceptReply(AttemptRead<?> read, long replySnapshot, ReadTime time) {
    if (rejectRead(read)) {
      return false;
    }
    Session session = transaction.getSession();
    if (LogIds.conflictsWithStoredId(session.getRequiredLogId(), session.environment.getLogId())) {
      String detail =
          "logId="
              + session.getRequiredLogId()
              + " is not that of the cluster, which was created anew";
      failRead(
          read, new NotAppliedException(NotAppliedException.Reason.INVALID_REQUEST, null, detail));
      return false;
    }
    if (!hasServedSnapshot()) {
      selectSnapshot(replySnapshot, time);
    } else if (replySnapshot != snapshot) {
      throw new IllegalStateException(
          "a read at snapshot=" + snapshot + " was served at " + replySnapshot);
    }
    reads.addReply(time);
    return true;
  }

  void failRead(AttemptRead<?> read, NotAppliedException readFailure) {
    if (failure == null && !hasEnded) {
      failure = readFailure;
    }
    restartWaitingReads();
    read.result.completeExceptionally(readFailure);
  }

  /** A later read would be missing from the read set, so it fails instead of returning a value. */
  void endAttempt() {
    hasEnded = true;
    restartWaitingReads();
  }

  private boolean mustReadsWait() {
    return holdCount > 0 || (isSelectingSnapshot && !hasServedSnapshot());
  }

  private boolean hasServedSnapshot() {
    return hasSnapshot() && reusedValues.isEmpty();
  }

  private void selectSnapshot(long servedSnapshot, ReadTime time) {
    if (!reusedValues.isEmpty()) {
      reusedValues = List.of();
      firstReadNanos = transaction.getSession().dispatcher.getRecentNanos();
    }
    snapshot = servedSnapshot;
    snapshotNanos = transaction.getSession().dispatcher.getRecentNanos();
    snapshotTime = time;
    reads.setReservationId(transaction.getSnapshotPolicy().getReservationId());
    logId = transaction.getSession().environment.getLogId();
    transaction.getSnapshotPolicy().acceptSnapshot(servedSnapshot, time.passedMillis());
  }

  /**
   * Sends only the lookup of the key, if {@link LastCommit} has the other values of {@code read}.
   */
  private boolean tryReuseAfterKeyLookup(AttemptRead<?> read) {
    if (!(read instanceof KeyReadGroup group && group.isTracked && group.startsWith(keyLookup))) {
      return false;
    }
    List<VersionedValue> values = reuseWrites(group.keys.subList(1, group.keys.size()));
    if (values == null) {
      return false;
    }
    reusedValues = AppendLists.appendAll(List.of(VersionedValue.ABSENT), values);
    isSelectingSnapshot = true;
    group.useLocalValues(List.copyOf(reusedValues));
    transaction.getSession().dispatcher.submitFirstRead(group);
    return true;
  }

  /**
   * A reader has found the key unused after the reused commit, and replay checks that nobody has
   * written it since that commit.
   */
  void acceptUnusedKey() {
    isSelectingSnapshot = false;
  }

  /**
   * All reused values come from one commit, whose position is then the snapshot (rule 8). Like any
   * snapshot, it must include everything that the client has seen, and be recent enough for replay
   * to validate it.
   */
  private @Nullable List<VersionedValue> reuseWrites(List<Key> keys) {
    // Only a reader knows whether a restore has omitted the caller's minimum position.
    if (!transaction.mayReuseWrites()
        || transaction.getOptions().minimumPosition().value() != 0
        || isSelectingSnapshot
        || !waitingReads.isEmpty()
        || hasServedSnapshot()
        || reusedValues.size() + keys.size() > LastCommit.MAX_KEY_COUNT) {
      return null;
    }
    Session session = transaction.getSession();
    LastCommit lastCommit = session.lastCommit;
    long position = lastCommit.getPosition();
    if (keys.isEmpty()
        || !lastCommit.mayContain(keys.get(0))
        || (hasSnapshot() ? position != snapshot : position < session.getKnownPosition())
        || session.environment.getNanoTime() - lastCommit.getAcknowledgeNanos()
            >= RecentPosition.MAX_ORIGIN_AGE_NANOS) {
      return null;
    }
    lastCommit.forgetExpiredWrites(session.environment);
    List<VersionedValue> values = lastCommit.findValues(keys);
    if (values == null) {
      return null;
    }
    if (!hasReusedWrites) {
      hasReusedWrites = true;

      snapshot = position;
      snapshotTime = REUSE_TIME;
      logId = session.environment.getLogId();
      firstReadNanos = lastCommit.getAcknowledgeNanos();
      snapshotNanos = firstReadNanos;
      session.counters.reusedReads.increment();
    }
    reusedValues = AppendLists.appendAll(reusedValues, values);
    return values;
  }

  /** Fails {@code read} and returns true if this attempt has failed or ended. */
  boolean rejectRead(AttemptRead<?> read) {
    if (failure == null && !hasEnded) {
      return false;
    }
    read.result.completeExceptionally(
        failure != null ? failure : new IllegalStateException(ENDED_DETAIL));
    return true;
  }

  private void restartWaitingReads() {
    List<AttemptRead<?>> restartedReads = waitingReads;
    waitingReads = List.of();
    if (restartedReads.size() == 1) {
      startRead(restartedReads.get(0));
    } else if (!restartedReads.isEmpty()) {
      KeyReadGroup.mergeReads(restartedReads).forEach(this::startRead);
    }
  }
}
