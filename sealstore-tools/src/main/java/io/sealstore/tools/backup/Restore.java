package io.sealstore.tools.backup;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.bulk.BulkRecord;
import io.sealstore.tools.bulk.BulkWriter;
import io.sealstore.tools.bulk.Progress;
import io.sealstore.transaction.reader.RestoreFence;
import io.sealstore.transaction.store.RecordCursor;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.store.RecordVisitor;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Writes the state of a backup into an empty cluster with ordinary transactions. A {@link
 * RestoreFence} hides it from clients until the readers' digests match what was written.
 */
public final class Restore {
  private static final int MAX_VISIT_COUNT = 4096;

  /** The cluster holds {@code recordCount} records and counters as of {@code clusterPosition}. */
  public record Result(long restoredPosition, long clusterPosition, long recordCount) {}

  private final ClientConfig config;
  private final Progress progress;
  private final AtomicLong expectedDigest = new AtomicLong();
  private boolean isFenced;
  private long recordCount;

  public Restore(ClientConfig config, Progress progress) {
    this.config = config;
    this.progress = progress;
  }

  /** Restores the commits through {@code requestedPosition}, or all of them if it is null. */
  public Result runRestore(
      BackupDirectory directory,
      @Nullable Position requestedPosition,
      BackupReplay.Settings settings)
      throws IOException, InterruptedException {
    BackupManifest manifest = directory.readManifest();
    long position =
        requestedPosition == null ? manifest.getLastPosition() : requestedPosition.value();
    if (position < manifest.getFirstPosition() || position > manifest.getLastPosition()) {
      throw new IllegalArgumentException(
          "position=%d is outside the backup, which has firstPosition=%d, lastPosition=%d"
              .formatted(position, manifest.getFirstPosition(), manifest.getLastPosition()));
    }
    try (var client = SealstoreClient.connect(config);
        var writer = new BulkWriter(config, /* isEmptyCluster= */ true, this::addToDigest)) {
      checkEmptyCluster(client);
      new BackupReplay(directory, manifest, settings, progress)
          .replayThrough(
              position,
              (store, buckets) -> {
                // After the first pass, so that most damaged backups leave the cluster empty.
                setFence(client);
                writeRecords(store.openCursor(buckets), writer);
              });
      writer.finishWrites();
      checkDigest(client);
      Position end = addToFence(client, 1);
      // Waits for the readers, so that a lagging one refuses no read after this returns.
      var _ = fetchRecordDigest(end);
      return new Result(position, end.value(), recordCount);
    }
  }

  private void checkEmptyCluster(SealstoreClient client) throws IOException, InterruptedException {
    // Fails with the fence's explanation if another restore is running or was interrupted.
    var _ = client.runReadOnly(transaction -> transaction.getCounter(RestoreFence.COUNTER_NAME));
    if (fetchRecordDigest(client.fetchLatestPosition()) != 0) {
      throw createNotEmptyException();
    }
  }

  private void setFence(SealstoreClient client) throws IOException, InterruptedException {
    if (!isFenced) {
      isFenced = true;
      Position position = addToFence(client, -1);
      addToDigest(List.of(BulkRecord.ofCounter(RestoreFence.COUNTER_NAME, -1)), position);
      if (fetchRecordDigest(position) != expectedDigest.get()) {
        addToFence(client, 1);
        throw createNotEmptyException();
      }
    }
  }

  /** The minimum of -1 makes the second of two concurrent restores fail. */
  private static Position addToFence(SealstoreClient client, long delta) {
    return client
        .commitConditionally(
            Map.of(), writes -> writes.addToCounter(RestoreFence.COUNTER_NAME, delta, -1))
        .position();
  }

  private void writeRecords(RecordCursor cursor, BulkWriter writer) {
    RecordVisitor visitor =
        (_, bytes, keySize, valueSize, _) -> {
          Key key = Key.wrapEncoded(Arrays.copyOf(bytes, keySize));
          writer.addRecord(
              new BulkRecord(key, Arrays.copyOfRange(bytes, keySize, keySize + valueSize)));
          recordCount++;
          return true;
        };
    while (cursor.visitRecords(MAX_VISIT_COUNT, visitor)) {
      if (progress.isDue()) {
        progress.printLine("Writing: %,d records".formatted(recordCount));
      }
    }
  }

  private void addToDigest(List<BulkRecord> records, Position position) {
    long digest = 0;
    for (BulkRecord record : records) {
      digest += RecordStore.computeDigest(record.key(), position.value(), record.value());
    }
    expectedDigest.addAndGet(digest);
  }

  private void checkDigest(SealstoreClient client) throws IOException, InterruptedException {
    long digest = fetchRecordDigest(client.fetchLatestPosition());
    if (digest != expectedDigest.get()) {
      throw new IOException(
          "recordDigest=%x differs from expectedDigest=%x, as it does if another client wrote; %s"
              .formatted(digest, expectedDigest.get(), RestoreFence.DETAIL));
    }
  }

  private long fetchRecordDigest(Position position) throws IOException, InterruptedException {
    try (var admin = new ClusterAdmin(config)) {
      return ClusterDigests.fetchDigests(admin, config.cluster().toTopology(), position)
          .recordDigest();
    }
  }

  private IOException createNotEmptyException() {
    return new IOException(
        "clusterId=" + config.cluster().clusterId() + " is not empty; restore into a new cluster");
  }
}
