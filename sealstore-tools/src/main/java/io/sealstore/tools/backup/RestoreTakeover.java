package io.sealstore.tools.backup;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.SealstoreClient;
import io.sealstore.tools.bulk.BulkRecord;
import io.sealstore.tools.bulk.BulkWriter;
import io.sealstore.tools.bulk.Progress;
import io.sealstore.transaction.replay.RestoreFence;
import io.sealstore.transaction.store.RecordCursor;
import io.sealstore.transaction.store.RecordVisitor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.Map;

/**
 * Takes over the fence of an incomplete restore, and removes what that has written (rule 12). The
 * fence stays set throughout. Its value only decreases, so the earlier restore never passes again.
 */
record RestoreTakeover(ClientConfig config, SealstoreClient client, Progress progress) {
  /** The fence of log version 1 is -1. It excludes no client, so records may be theirs. */
  static final long MAX_EXCLUSIVE_FENCE = -2;

  private static final int MAX_VISIT_COUNT = 4096;

  /** Returns the new value of the fence, behind which the cluster is empty. */
  long takeOverFence(BackupReplay.Settings settings) throws IOException, InterruptedException {
    if (!hasExclusiveFence()) {
      throw new IOException(
          "clusterId="
              + config.cluster().clusterId()
              + " may hold commits of clients, as after an incomplete restore of version 0.1.0;"
              + " restore into a new cluster");
    }
    progress.printLine("Replacing an incomplete restore");
    try (var writer = new BulkWriter(config, (_, _) -> {})) {
      long earlierValue = findFenceValue();
      writer.requireFence(earlierValue);
      var _ = writer.changeFence(earlierValue - 1);
      // Readers refuse reads behind the fence, so only the log shows the records.
      var directory = new BackupDirectory(Files.createTempDirectory("sealstore-restore-"));
      directory.deleteOnExit();
      BackupManifest manifest =
          new Backup(config, directory, /* base= */ null, progress).runBackup(null);
      new BackupReplay(directory, manifest, settings, progress)
          .replayIncompleteRestore(
              (store, buckets) -> removeRecords(store.openCursor(buckets), writer));
      writer.finishWrites();
      directory.deleteDirectory();
      return earlierValue - 1;
    }
  }

  boolean hasExclusiveFence() {
    return isFenceAtMost(MAX_EXCLUSIVE_FENCE);
  }

  /** Bisects. If the fence changes meanwhile, the result is wrong and passes no bound. */
  private long findFenceValue() {
    long low = -Long.MAX_VALUE;
    long high = MAX_EXCLUSIVE_FENCE;
    while (low < high) {
      long middle = low + (high - low) / 2;
      if (isFenceAtMost(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** The fence refuses the read of its own counter, but passes an addition of 0. */
  private boolean isFenceAtMost(long maximum) {
    try {
      var _ =
          client.commitConditionally(
              Map.of(),
              writes -> writes.addToCounter(RestoreFence.COUNTER_NAME, 0, Long.MIN_VALUE, maximum));
      return true;
    } catch (NotAppliedException e) {
      if (e.getReason() != NotAppliedException.Reason.OUT_OF_BOUNDS) {
        throw e;
      }
      return false;
    }
  }

  private void removeRecords(RecordCursor cursor, BulkWriter writer) {
    RecordVisitor visitor =
        (_, bytes, keySize, _, _, _) -> {
          Key key = Key.wrapEncoded(Arrays.copyOf(bytes, keySize));
          if (!key.isCounter()) {
            writer.addRecord(BulkRecord.ofDelete(key));
          } else if (!key.equals(RestoreFence.COUNTER_KEY)) {
            resetCounter(key.toCounterName(), ByteBuffer.wrap(bytes).getLong(keySize), writer);
          }
          return true;
        };
    while (cursor.visitRecords(MAX_VISIT_COUNT, visitor)) {
      if (progress.isDue()) {
        progress.printLine("Deleting the records of the incomplete restore");
      }
    }
  }

  /** Behind a fence, {@code writer} adds the value of a counter. */
  private static void resetCounter(Key name, long value, BulkWriter writer) {
    if (value == Long.MIN_VALUE) {
      writer.addRecord(BulkRecord.ofCounter(name, 1));
      writer.finishWrites();
    }
    writer.addRecord(BulkRecord.ofCounter(name, -Math.max(value, -Long.MAX_VALUE)));
  }
}
