package io.sealstore.client.internal;

import static io.sealstore.client.internal.ClientCore.NO_POSITION;
import static java.util.Objects.requireNonNull;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One run of a transaction's function: its snapshot (rule 8), its reads and its writes. */
final class Attempt {
  static final String ENDED_DETAIL = "the transaction attempt has ended";

  final TransactionRunner<?> runner;
  final WriteBuffer writes = new WriteBuffer();
  final ReadTracker reads = new ReadTracker();
  private final long delayNanos;
  private long snapshot = NO_POSITION;
  private long firstReadNanos;

  /** The versions that were taken from {@link RecentWrites}, until a reader confirms them. */
  private List<Condition> reusedVersions = List.of();

  private boolean hasReusedWrites;

  /** The values at {@link #snapshot} that arrived with the previous attempt's conflict. */
  private Map<Key, VersionedValue> prefetchedValues = Map.of();

  private boolean isSelectingSnapshot;
  private @Nullable List<AttemptRead<?>> waitingReads;
  private boolean hasUntrackedReads;
  private @Nullable NotAppliedException failure;
  private boolean hasEnded;

  /** The first read is sent {@code delayNanos} after its call. */
  Attempt(TransactionRunner<?> runner, long delayNanos) {
    this.delayNanos = delayNanos;
    this.runner = runner;
  }

  boolean hasSnapshot() {
    return snapshot != NO_POSITION;
  }

  long getSnapshot() {
    return snapshot;
  }

  long getFirstReadNanos() {
    return firstReadNanos;
  }

  boolean hasUntrackedReads() {
    return hasUntrackedReads;
  }

  /** Returns the failure of a read, which decides the attempt whatever the function did with it. */
  @Nullable NotAppliedException getFailure() {
    return failure;
  }

  /** Returns the versions of all reads if no reader has served any, and otherwise nothing. */
  List<Condition> getReusedVersions() {
    return reusedVersions;
  }

  /** Tells {@link RecentWrites} whether this attempt was successful, if it has used them. */
  void recordResult(boolean isSuccessful) {
    if (hasReusedWrites) {
      requireNonNull(runner.session.getRecentWrites()).recordResult(isSuccessful);
    }
  }

  /** Starts this attempt at the snapshot of the {@code values} of the keys of {@code writes}. */
  void acceptPrefetchedValues(
      long valueSnapshot, List<Mutation> writes, List<VersionedValue> values) {
    prefetchedValues = new HashMap<>();
    for (int index = 0; index < values.size(); index++) {
      if (!values.get(index).isOmitted()) {
        prefetchedValues.put(writes.get(index).key(), values.get(index));
      }
    }
    firstReadNanos = runner.session.core.dispatcher.readClock();
    selectSnapshot(valueSnapshot);
  }

  /** Returns the values of all {@code keys} if {@code read} needs no round trip, or else null. */
  @Nullable List<VersionedValue> findLocalValues(AttemptRead<?> read, List<Key> keys) {
    if (failure != null || hasEnded || !read.isTracked) {
      return null;
    }
    if (prefetchedValues.isEmpty()) {
      return reuseWrites(keys);
    }
    if (!prefetchedValues.keySet().containsAll(keys)) {
      return null;
    }
    List<VersionedValue> values = new ArrayList<>(keys.size());
    for (Key key : keys) {
      VersionedValue value = requireNonNull(prefetchedValues.get(key));
      values.add(new VersionedValue(value.version(), value.value().clone()));
    }
    return values;
  }

  /** Sends {@code read}, or holds it back until the first read has selected the snapshot. */
  void startRead(AttemptRead<?> read) {
    if (rejectRead(read)) {
      return;
    }
    hasUntrackedReads |= !read.isTracked;
    RequestDispatcher dispatcher = runner.session.core.dispatcher;
    if (!reusedVersions.isEmpty() && !isSelectingSnapshot) {
      if (!read.isTracked) {
        runner.snapshotPolicy.avoidValidation();
      }
      isSelectingSnapshot = true;
      dispatcher.submitFirstRead(new ReuseConfirmation(this, reusedVersions), 0);
      startRead(read);
    } else if (hasServedSnapshot()) {
      dispatcher.submitRequest(read);
    } else if (isSelectingSnapshot) {
      if (waitingReads == null) {
        waitingReads = new ArrayList<>();
      }
      waitingReads.add(read);
    } else {
      isSelectingSnapshot = true;
      if (!read.isTracked) {
        runner.snapshotPolicy.avoidValidation();
      }
      dispatcher.submitFirstRead(read, delayNanos);
      firstReadNanos = dispatcher.getRecentNanos() + delayNanos;
    }
  }

  SnapshotSelector createSelector() {
    return hasServedSnapshot()
        ? SnapshotSelector.ofExact(snapshot)
        : runner.snapshotPolicy.createSelector();
  }

  /** Returns whether {@code read} may use its reply. If not, this method has failed the read. */
  boolean acceptReply(AttemptRead<?> read, long replySnapshot) {
    if (rejectRead(read)) {
      return false;
    }
    if (!hasServedSnapshot()) {
      selectSnapshot(replySnapshot);
      restartWaitingReads();
    } else if (replySnapshot != snapshot) {
      throw new IllegalStateException(
          "a read at snapshot=" + snapshot + " was served at " + replySnapshot);
    }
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

  private boolean hasServedSnapshot() {
    return hasSnapshot() && reusedVersions.isEmpty();
  }

  private void selectSnapshot(long servedSnapshot) {
    if (!reusedVersions.isEmpty()) {
      reusedVersions = List.of();
      firstReadNanos = runner.session.core.dispatcher.getRecentNanos();
    }
    snapshot = servedSnapshot;
    runner.snapshotPolicy.acceptSnapshot(servedSnapshot);
  }

  /** All reused values come from one commit, whose position is then the snapshot (rule 8). */
  private @Nullable List<VersionedValue> reuseWrites(List<Key> keys) {
    RecentWrites recentWrites = runner.session.getRecentWrites();
    if (recentWrites == null
        || reusedVersions.size() + keys.size() > RecentWrites.CAPACITY_KEYS
        || isSelectingSnapshot
        || hasServedSnapshot()
        || !runner.mayReuseWrites()) {
      return null;
    }
    RecentWrites.Match match = recentWrites.findMatch(keys);
    if (match == null
        || match.position() < runner.options.minimumPosition().value()
        || (hasSnapshot() && match.position() != snapshot)) {
      return null;
    }
    if (!hasReusedWrites) {
      hasReusedWrites = true;
      reusedVersions = new ArrayList<>(keys.size());
      snapshot = match.position();
      firstReadNanos = match.acknowledgeNanos();
      runner.session.core.counters.reusedReads.increment();
    }
    for (int index = 0; index < keys.size(); index++) {
      reusedVersions.add(new Condition(keys.get(index), match.values().get(index).version()));
    }
    return match.values();
  }

  private boolean rejectRead(AttemptRead<?> read) {
    if (failure == null && !hasEnded) {
      return false;
    }
    read.result.completeExceptionally(
        failure != null ? failure : new IllegalStateException(ENDED_DETAIL));
    return true;
  }

  private void restartWaitingReads() {
    List<AttemptRead<?>> restartedReads = waitingReads;
    waitingReads = null;
    if (restartedReads != null) {
      restartedReads.forEach(this::startRead);
    }
  }
}
