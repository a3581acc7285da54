package io.sealstore.tools.admin;

import io.sealstore.FeedDefinition;
import io.sealstore.Position;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.inspect.FeedChanges;
import io.sealstore.protocol.transaction.FeedKeys;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;

/** Creates, lists and deletes named feeds. */
public final class FeedAdmin implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final ClientConfig config;
  private final ClusterAdmin admin;

  public FeedAdmin(ClientConfig config) {
    this.config = config;
    this.admin = new ClusterAdmin(config);
  }

  /** Returns the feed's position. */
  public Position createFeed(FeedDefinition definition) throws IOException {
    int version = admin.fetchLayout().clusterVersion();
    if (version < FeedKeys.FIRST_VERSION) {
      throw new IOException(
          "named feeds need clusterVersion=%d, but the cluster has %d; run 'sealstore upgrade finalize'"
              .formatted(FeedKeys.FIRST_VERSION, version));
    }
    try (var client = SealstoreClient.connect(config)) {
      return FeedChanges.createFeed(client.getAsyncClient(), definition).join().position();
    } catch (CompletionException e) {
      if (e.getCause() instanceof FeedChanges.UnconfirmedCreationException failure) {
        throw new IncompleteCommandException(String.valueOf(failure.getMessage()), failure);
      }
      throw e;
    }
  }

  public void deleteFeed(String name) {
    try (var client = SealstoreClient.connect(config)) {
      FeedChanges.deleteFeed(client.getAsyncClient(), name).join();
    }
  }

  /** Returns the feeds as of {@code minPosition} or later. */
  public FeedReport fetchReport(long minPosition) throws IOException, InterruptedException {
    if (admin.fetchLayout().clusterVersion() < FeedKeys.FIRST_VERSION) {
      return new FeedReport(List.of(), 0, null);
    }
    var result = new AtomicReference<FeedReport>();
    Polling.waitUntil(
        TIMEOUT,
        () -> {
          Optional<FeedReport> report = admin.fetchFeeds(minPosition);
          report.ifPresent(result::set);
          return report.isPresent() ? Optional.empty() : Optional.of("no current reader answers");
        });
    return Objects.requireNonNull(result.get());
  }

  @Override
  public void close() {
    admin.close();
  }
}
