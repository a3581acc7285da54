package io.sealstore.tools.backup;

import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.backup.BackupManifest.LogSegment;
import io.sealstore.tools.bulk.Progress;
import io.sealstore.transaction.checkpoint.CheckpointSet;
import io.sealstore.transaction.format.EntryKind;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Copies the current checkpoints and the log above them, or extends such a copy. A checkpoint is
 * part of the log, so one pass in offset order reads everything before a trim can reach it.
 */
public final class Backup {
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final TagRange BATCH_TAGS = new TagRange(0, BucketRange.BUCKET_COUNT);

  private final ClientConfig config;
  private final Topology topology;
  private final BackupDirectory directory;
  private final Progress progress;
  private long copiedBytes;
  private long lastFingerprint;

  public Backup(ClientConfig config, BackupDirectory directory, Progress progress) {
    this.config = config;
    this.topology = config.cluster().toTopology();
    this.directory = directory;
    this.progress = progress;
  }

  /**
   * Makes the backup cover every commit that was acknowledged before the call.
   *
   * @param verification replays the copy before its manifest is written, unless it is null
   */
  public BackupManifest runBackup(BackupReplay.@Nullable Settings verification)
      throws IOException, InterruptedException {
    try (var _ = directory.lockDirectory()) {
      BackupManifest manifest = copyLog();
      if (verification != null) {
        new BackupReplay(directory, manifest, verification, progress).verifyBackup();
      }
      directory.writeManifest(manifest);
      return manifest;
    }
  }

  private BackupManifest copyLog() throws IOException, InterruptedException {
    BackupManifest previous = directory.hasManifest() ? directory.readManifest() : null;
    for (int attempt = 1; ; attempt++) {
      try (var client = SealstoreClient.connect(config);
          var log = new LogConnection(config)) {
        // Reports an unreachable cluster or a wrong identity with the client's messages.
        var _ = client.fetchLatestPosition();
        return previous == null ? copyBase(client, log) : copyExtension(client, log, previous);
      } catch (LogConnection.TrimmedException e) {
        if (previous != null) {
          throw new IOException(
              "the log was trimmed after the backup in directory=%s (%s); use a new directory"
                  .formatted(directory, e.getMessage()),
              e);
        }
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw new IOException(
              "the log is trimmed faster than it is copied: " + e.getMessage(), e);
        }
        progress.printLine("Starting again from a newer checkpoint: " + e.getMessage());
      }
    }
  }

  private BackupManifest copyBase(SealstoreClient client, LogConnection log)
      throws IOException, InterruptedException {
    CheckpointSet checkpoints = log.locateCheckpoints();
    ClusterDigests end = fetchEndDigests(client);
    long backupId = new SecureRandom().nextLong();
    long firstOffset = checkpoints.getReplayOffset(BucketRange.ALL);
    try (var checkpointFile = new EntryFileWriter(directory.getCheckpointFile(), backupId);
        var logFile = new EntryFileWriter(directory.getLogFile(0), backupId)) {
      log.copyEntries(
          firstOffset,
          end.offset(),
          TagRange.ALL,
          (offset, entry) -> {
            if (entry != null && EntryKind.of(entry) == EntryKind.BATCH) {
              writeEntry(logFile, offset, entry);
            } else if (entry != null && checkpoints.containsEntry(offset, entry)) {
              writeEntry(checkpointFile, offset, entry);
            }
            recordProgress(firstOffset, offset, end.offset(), entry);
          });
      return new BackupManifest(
          backupId,
          topology.clusterId(),
          topology.shardCount(),
          checkpoints.encode(),
          checkpointFile.finishFile(),
          List.of(new LogSegment(logFile.finishFile(), lastFingerprint, end)));
    }
  }

  /** Reads the previous last offset again, because a cluster id can be reused for a new log. */
  private BackupManifest copyExtension(
      SealstoreClient client, LogConnection log, BackupManifest previous)
      throws IOException, InterruptedException {
    LogSegment last = previous.segments().getLast();
    long lastOffset = last.end().offset();
    ClusterDigests end = fetchEndDigests(client);
    if (!previous.clusterId().equals(topology.clusterId()) || end.offset() < lastOffset) {
      throw createForeignLogException(previous);
    }
    if (end.equals(last.end())) {
      return previous;
    }
    Path file = directory.getLogFile(previous.segments().size());
    try (var logFile = new EntryFileWriter(file, previous.backupId())) {
      log.copyEntries(
          Math.max(Layout.FIRST_OFFSET, lastOffset),
          end.offset(),
          BATCH_TAGS,
          (offset, entry) -> {
            if (offset == lastOffset && computeFingerprint(entry) != last.endFingerprint()) {
              throw createForeignLogException(previous);
            }
            if (offset > lastOffset && entry != null && EntryKind.of(entry) == EntryKind.BATCH) {
              writeEntry(logFile, offset, entry);
            }
            recordProgress(lastOffset, offset, end.offset(), entry);
          });
      return previous.withSegment(new LogSegment(logFile.finishFile(), lastFingerprint, end));
    }
  }

  private ClusterDigests fetchEndDigests(SealstoreClient client)
      throws IOException, InterruptedException {
    try (var admin = new ClusterAdmin(config)) {
      return ClusterDigests.fetchDigests(admin, topology, client.fetchLatestPosition());
    }
  }

  private void writeEntry(EntryFileWriter file, long offset, byte[] entry) throws IOException {
    file.writeEntry(offset, entry);
    copiedBytes += entry.length;
  }

  private void recordProgress(
      long firstOffset, long offset, long lastOffset, byte @Nullable [] entry) {
    if (offset == lastOffset) {
      lastFingerprint = computeFingerprint(entry);
    }
    if (progress.isDue()) {
      long percent = 100 * (offset - firstOffset) / (lastOffset - firstOffset + 1);
      progress.printLine(
          "Copying the log: %d%%, %,d MB".formatted(percent, copiedBytes / 1_000_000));
    }
  }

  private IOException createForeignLogException(BackupManifest previous) {
    return new IOException(
        "directory=%s holds a backup of another log, with clusterId=%s; use a new directory"
            .formatted(directory, previous.clusterId()));
  }

  /** The header of a batch includes the random incarnation of its gateway. */
  private static long computeFingerprint(byte @Nullable [] entry) {
    var checksum = new CRC32C();
    if (entry != null) {
      checksum.update(Entries.getHeader(entry));
    }
    return checksum.getValue();
  }
}
