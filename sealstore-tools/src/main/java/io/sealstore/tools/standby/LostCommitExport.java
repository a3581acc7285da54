package io.sealstore.tools.standby;

import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ChangePage;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Replication;
import io.sealstore.protocol.log.ReplicationChange;
import io.sealstore.protocol.log.SharedHistory.LostRange;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.bulk.JsonLinesWriter;
import io.sealstore.tools.files.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;

/** Writes the commits of a former primary that a forced failover has left behind. */
public final class LostCommitExport {
  /**
   * The file has the transactions above {@code afterPosition}, through {@code lastPosition}.
   *
   * @param differingSettings the grants, quotas and named feeds that only one cluster has
   */
  public record Result(
      long transactionCount,
      long afterPosition,
      long lastPosition,
      List<String> differingSettings) {}

  private final AsyncSealstoreClient client;
  private long transactionCount;

  private LostCommitExport(AsyncSealstoreClient client) {
    this.client = client;
  }

  /**
   * Deposes the former primary if it has not learned of the failover, and exports its change feed.
   *
   * @param minPosition the export starts after it, if that is above the last copied position
   */
  public static Result exportCommits(
      ClientConfig formerConfig,
      ClientConfig primaryConfig,
      long minPosition,
      Path file,
      Duration timeout)
      throws IOException, InterruptedException {
    try (var former = PairedCluster.connect(formerConfig);
        var primary = PairedCluster.connect(primaryConfig)) {
      long historyId = former.fetchStatus().layout().getReplication().history().id();
      LostRange range =
          primary.fetchStatus().layout().getReplication().history().lostRanges().stream()
              .filter(candidate -> candidate.historyId() == historyId)
              .findFirst()
              .orElseThrow(() ->
                  new IOException(
                      "the cluster of --primary has not replaced that of --config by force"));
      Polling.waitForChange(timeout, "repeat this command", () -> requestDeposition(former));
      long lastCopiedPosition = Position.getSnapshotAt(range.startOffset() - 1);
      long afterPosition = Math.max(minPosition, lastCopiedPosition);
      long lastPosition = Position.getSnapshotAt(former.fetchStatus().layout().startOffset() - 1);
      try (var client = SealstoreClient.connect(formerConfig)) {
        var export = new LostCommitExport(client.getAsyncClient());
        long transactionCount =
            DurableFiles.writeNewFile(
                file,
                output -> {
                  export.writeChanges(afterPosition, lastPosition, output, timeout);
                  return export.transactionCount;
                });
        return new Result(
            transactionCount,
            afterPosition,
            lastPosition,
            LostSettings.listDifferences(formerConfig, primaryConfig, lastCopiedPosition));
      }
    }
  }

  private static Optional<String> requestDeposition(PairedCluster former) throws IOException {
    Layout layout = former.fetchStatus().layout();
    if (layout.getReplication().mode() == Replication.Mode.DEPOSED) {
      return Optional.empty();
    }
    former.sendChange(ReplicationChange.of(layout, layout.getReplication().toDeposed()));
    return Optional.of(
        "the former primary has not ended epoch=" + layout.epoch() + "; see its status");
  }

  private void writeChanges(
      long afterPosition, long lastPosition, OutputStream output, Duration timeout)
      throws IOException, InterruptedException {
    TransactionOptions options = TransactionOptions.DEFAULT.withTimeout(timeout);
    for (var position = new Position(afterPosition); position.value() < lastPosition; ) {
      ChangePage page;
      try {
        page = client.readChanges(options, position, new Position(lastPosition), Set.of()).get();
      } catch (ExecutionException e) {
        boolean isTrimmed =
            e.getCause() instanceof NotAppliedException failure
                && failure.getReason() == NotAppliedException.Reason.POSITION_TRIMMED;
        throw new IOException(
            e.getCause() + (isTrimmed ? "; export the rest with --after" : ""), e);
      }
      output.write(JsonLinesWriter.encodeTransactions(page.transactions()));
      transactionCount += page.transactions().size();
      position = page.resumePosition();
    }
  }
}
