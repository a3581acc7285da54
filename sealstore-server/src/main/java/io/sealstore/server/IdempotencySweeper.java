package io.sealstore.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.internal.IdempotencyRecords;
import io.sealstore.protocol.Role;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes expired idempotency records every hour, as an ordinary client on the first f+1 gateways.
 */
final class IdempotencySweeper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(IdempotencySweeper.class);
  private static final long INTERVAL_SECONDS = 3600;

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("idempotency-sweeper").daemon().factory());

  IdempotencySweeper(Supplier<ClientConfig> currentConfig, String nodeId) {
    long delaySeconds = new Random().nextLong(INTERVAL_SECONDS / 2, INTERVAL_SECONDS);
    var _ =
        executor.scheduleWithFixedDelay(
            () -> deleteExpiredRecords(currentConfig.get(), nodeId),
            delaySeconds,
            INTERVAL_SECONDS,
            SECONDS);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  /** A reload can remove the first gateways, so each sweep checks the current order. */
  private static void deleteExpiredRecords(ClientConfig config, String nodeId) {
    int gatewayIndex = config.cluster().toTopology().getNodeIds(Role.GATEWAY).indexOf(nodeId);
    if (gatewayIndex < 0 || gatewayIndex > config.cluster().tolerance()) {
      return;
    }
    try (var client = SealstoreClient.connect(config)) {
      long recordCount =
          IdempotencyRecords.deleteExpiredRecords(
                  client.getAsyncClient(), System.currentTimeMillis())
              .join();
      LOG.info("Deleted recordCount={} expired idempotency records", recordCount);
    } catch (RuntimeException e) {
      LOG.warn("The sweep of idempotency records failed; the next one will continue it", e);
    }
  }
}
