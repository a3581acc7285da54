package io.sealstore.client.internal;

import static io.sealstore.client.internal.ClientCore.NO_POSITION;

import io.sealstore.client.NotAppliedException;
import io.sealstore.protocol.transaction.SnapshotSelector;
import java.util.ArrayList;
import java.util.List;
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

  /** Sends {@code read}, or holds it back until the first read has selected the snapshot. */
  void startRead(AttemptRead<?> read) {
    if (rejectRead(read)) {
      return;
    }
    hasUntrackedReads |= !read.isTracked;
    RequestDispatcher dispatcher = runner.session.core.dispatcher;
    if (hasSnapshot()) {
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
    return hasSnapshot()
        ? SnapshotSelector.ofExact(snapshot)
        : runner.snapshotPolicy.createSelector();
  }

  /** Returns whether {@code read} may use its reply. If not, this method has failed the read. */
  boolean acceptReply(AttemptRead<?> read, long replySnapshot) {
    if (rejectRead(read)) {
      return false;
    }
    if (!hasSnapshot()) {
      snapshot = replySnapshot;
      runner.snapshotPolicy.acceptSnapshot(replySnapshot);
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
