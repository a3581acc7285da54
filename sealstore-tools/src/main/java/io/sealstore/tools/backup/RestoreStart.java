package io.sealstore.tools.backup;

import io.sealstore.Position;
import io.sealstore.client.AsyncReservation;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.Precondition;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.Transaction;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.transaction.replay.RestoreFence;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Sets the {@link RestoreFence} in a cluster that no client has written (rule 12). Its record
 * conflicts with every write, also with the fence of an idempotency key that a refused call
 * commits. After only those, it is sent again in a turn that delays further ones.
 */
final class RestoreStart {
  /** The first transaction stays open during the first pass of the replay. */
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofDays(1));

  private static final TransactionOptions TURN_OPTIONS =
      TransactionOptions.DEFAULT.withPriority(Priority.HIGH);

  /** Below the 2 s from which a turn can be refused as too long. */
  private static final Duration ATTEMPT_DURATION = Duration.ofMillis(1900);

  private static final int MAX_RETRY_COUNT = 20;

  private final SealstoreClient client;
  private final ClusterAdmin admin;
  private final String clusterId;
  private final WriteWatcher watcher;
  private final Transaction firstTransaction;
  private final SecureRandom random = new SecureRandom();

  private RestoreStart(
      SealstoreClient client, ClusterAdmin admin, WriteWatcher watcher, String clusterId) {
    this.client = client;
    this.admin = admin;
    this.clusterId = clusterId;
    this.watcher = watcher;
    this.firstTransaction = beginTransaction();
  }

  /** Returns null if the cluster awaits a restore, or if one is running or was interrupted. */
  static @Nullable RestoreStart beginInEmptyCluster(
      SealstoreClient client, ClusterAdmin admin, WriteWatcher watcher, String clusterId)
      throws IOException, InterruptedException {
    RestoreStart start;
    try {
      start = new RestoreStart(client, admin, watcher, clusterId);
    } catch (NotAppliedException e) {
      if (e.getReason() != Reason.INVALID_REQUEST) {
        throw e;
      }
      return null;
    }
    if (start.hasRecords()) {
      throw new IOException("clusterId=" + clusterId + " is not empty; restore into a new cluster");
    }
    return start;
  }

  /** Returns the fence's first value, which replay limits to minus the record's position. */
  long setFence() throws IOException, InterruptedException {
    long value = drawFenceValue();
    if (tryCommitFence(firstTransaction, value)) {
      return value;
    }
    checkUnwritten();
    AsyncReservation reservation =
        client.getAsyncClient().getReservation(random.nextLong(1, Long.MAX_VALUE));
    try {
      for (int retryCount = 0; retryCount < MAX_RETRY_COUNT; retryCount++) {
        awaitTurn(reservation);
        Transaction transaction = beginTransaction();
        checkUnwritten();
        if (tryCommitFence(transaction, value)) {
          return value;
        }
      }
    } finally {
      reservation.releaseTurn().join();
    }
    throw createWriteFailure();
  }

  /**
   * Returns the transaction id for {@link #setAwaitedFence}, or null unless the layout excludes all
   * clients and no restore has begun. The id fixes a snapshot that precedes both checks, so replay
   * refuses the fence after any later write, however long this process is suspended.
   */
  static @Nullable String beginInAwaitingCluster(
      SealstoreClient client, ClusterAdmin admin, RestoreTakeover takeover) throws IOException {
    String transactionId =
        client.getAsyncClient().createTransactionId(TransactionOptions.DEFAULT).join();
    return admin.fetchLayout().history().awaitsRestore() && !takeover.hasExclusiveFence()
        ? transactionId
        : null;
  }

  /** Like {@link #setFence}, in a cluster whose layout has excluded all clients so far. */
  static long setAwaitedFence(SealstoreClient client, String transactionId) throws IOException {
    long value = drawFenceValue();
    try {
      var _ =
          client
              .getAsyncClient()
              .commitConditionally(
                  TransactionOptions.DEFAULT,
                  transactionId,
                  List.of(),
                  writes -> writes.addToCounter(RestoreFence.COUNTER_NAME, value, value, value))
              .join();
    } catch (CompletionException e) {
      throw new IOException(
          "nothing was restored, and another restore may have begun since this one started: "
              + e.getMessage(),
          e);
    }
    return value;
  }

  private static long drawFenceValue() {
    return -new SecureRandom().nextLong(2, Position.pack(Layout.FIRST_OFFSET, 0));
  }

  private Transaction beginTransaction() {
    Transaction transaction = client.beginTransaction(OPTIONS);
    var _ = transaction.getCounter(RestoreFence.COUNTER_NAME);
    return transaction;
  }

  private static boolean tryCommitFence(Transaction transaction, long value) {
    transaction.addToCounter(RestoreFence.COUNTER_NAME, value, value, value);
    try {
      var _ = transaction.commit();
      return true;
    } catch (NotAppliedException e) {
      if (e.getReason() != Reason.CONFLICT) {
        throw e;
      }
      return false;
    }
  }

  /** Reserves all idempotency keys. */
  private static void awaitTurn(AsyncReservation reservation) {
    List<Precondition> ranges =
        IdempotencyRecord.listPartitions().stream()
            .map(partition -> Precondition.ofEmptyRange(ScanQuery.ofPartition(partition)))
            .toList();
    AsyncReservation.Status status;
    do {
      status =
          reservation
              .pollTurn(
                  TURN_OPTIONS,
                  ranges,
                  /* writtenKeys= */ List.of(),
                  /* counters= */ List.of(),
                  ATTEMPT_DURATION,
                  OPTIONS.timeout())
              .join();
    } while (status == AsyncReservation.Status.WAITING);
  }

  /** The feed omits idempotency keys, and the digest omits deletes. */
  private void checkUnwritten() throws IOException, InterruptedException {
    try {
      if (watcher.detectWrite() || hasRecords()) {
        throw createWriteFailure();
      }
    } catch (NotAppliedException e) {
      if (e.getReason() != Reason.POSITION_TRIMMED) {
        throw e;
      }
      throw new IOException(
          ("the change feed of clusterId=%s no longer shows whether a client has written, and"
                  + " nothing was restored; run restore again")
              .formatted(clusterId),
          e);
    }
  }

  private boolean hasRecords() throws IOException, InterruptedException {
    return ClusterDigests.fetchDigests(admin, client.fetchLatestPosition()).recordDigest() != 0;
  }

  private IOException createWriteFailure() {
    return new IOException(
        "a client has written to clusterId=%s since the restore started, and nothing was restored"
            .formatted(clusterId));
  }
}
