package io.sealstore.tools.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.Position;
import io.sealstore.client.ChangeFeed;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.protocol.message.AdminMessage.TrimLease;
import java.security.SecureRandom;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Detects the commits in the change feed since its creation. A lease keeps trims behind the feed,
 * and a thread keeps the feed at the log's end, so that the lease blocks no checkpoint.
 */
final class WriteWatcher implements AutoCloseable {
  private static final long POLL_INTERVAL_MILLIS = 100;

  private final SealstoreClient client;
  private final ChangeFeed feed;
  private final LeaseRenewer lease;
  private final long leaseId = new SecureRandom().nextLong();
  private final ScheduledExecutorService executor;
  private final Future<?> pollTask;
  private boolean hasWrite;

  WriteWatcher(ClientConfig config, SealstoreClient client) {
    this.client = client;
    feed = client.openChangeFeed(client.fetchLatestPosition(), Set.of());
    lease = new LeaseRenewer(config);
    lease.setLogId(client.getAsyncClient().getLogId());
    executor =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("sealstore-write-watcher").daemon().factory());
    pollTask =
        executor.scheduleWithFixedDelay(this::advanceLease, 0, POLL_INTERVAL_MILLIS, MILLISECONDS);
  }

  /** Includes every commit that was acknowledged before this call, or throws the feed's failure. */
  synchronized boolean detectWrite() {
    Position latestPosition = client.fetchLatestPosition();
    while (!hasWrite && feed.getPosition().compareTo(latestPosition) < 0) {
      hasWrite = !feed.readPage().transactions().isEmpty();
    }
    return hasWrite;
  }

  /** Stops the polling, and ends the lease without waiting for its expiry. */
  void releaseLease() {
    pollTask.cancel(/* mayInterruptIfRunning= */ false);
    executor.execute(() -> lease.setLease(new TrimLease(leaseId, Long.MAX_VALUE, 0)));
  }

  @Override
  public void close() {
    executor.close();
    lease.close();
  }

  private synchronized void advanceLease() {
    try {
      lease.setLease(
          detectWrite()
              ? null
              : new TrimLease(
                  leaseId, feed.getPosition().getOffset() + 1, LogConnection.COPY_LEASE_MILLIS));
    } catch (RuntimeException _) {
      // The feed fails behind the fence of another restore, which waits for a trim. A lasting
      // failure reaches the next caller of detectWrite.
      lease.setLease(null);
    }
  }
}
