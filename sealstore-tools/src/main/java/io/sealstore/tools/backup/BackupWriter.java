package io.sealstore.tools.backup;

import static java.util.stream.Collectors.toMap;

import io.sealstore.client.ClientConfig;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.tools.backup.BackupManifest.LogSegment;
import io.sealstore.tools.bulk.Progress;
import io.sealstore.transaction.checkpoint.CheckpointSet;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.EntryKind;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Follows the log into one new segment of a backup, until it is closed. The first segment also gets
 * the checkpoint: its files, or its entries if a version before 4 wrote it into the log.
 */
final class BackupWriter implements Closeable {
  private static final TagRange BATCH_TAGS = new TagRange(0, BucketRange.BUCKET_COUNT);

  /** The log file's size, the fingerprint of the entry and the summary after one offset. */
  private record Boundary(long sizeBytes, long fingerprint, LogSummary summary) {}

  private final BackupDirectory directory;
  private final Progress progress;
  private final LogConnection log;
  private final Topology topology;

  /** The manifest of the earlier segments, or null if this writer also copies the checkpoints. */
  private final @Nullable BackupManifest previous;

  private final long backupId;
  private final CheckpointSet checkpoints;
  private final long replayOffset;
  private final long manifestOffset;
  private final EntryFileWriter logFile;
  private final @Nullable EntryFileWriter checkpointFile;
  private final CheckpointCopy checkpointCopy = new CheckpointCopy();

  // The connection's thread writes these under the lock of this writer.
  private final NavigableMap<Long, Boundary> boundariesByOffset = new TreeMap<>();
  private long lowestEndOffset;
  private long copiedOffset;
  private final BatchEntry batch = new BatchEntry(BucketRange.ALL);
  private LogSummary summary;
  private long initialBytes;

  private BackupWriter(
      ClientConfig config,
      BackupDirectory directory,
      Progress progress,
      LogConnection log,
      @Nullable BackupManifest previous)
      throws IOException, InterruptedException {
    this.directory = directory;
    this.progress = progress;
    this.log = log;
    this.topology = config.cluster().toTopology();
    this.previous = previous;
    this.backupId = previous == null ? new SecureRandom().nextLong() : previous.backupId();
    this.checkpoints =
        previous == null ? log.locateCheckpoints() : new CheckpointSet(previous.checkpoints());
    this.replayOffset = checkpoints.getReplayOffset(BucketRange.ALL);
    this.manifestOffset = checkpoints.getManifestOffset();
    this.summary = previous == null ? LogSummary.createEmpty(manifestOffset) : previous.summary();
    this.initialBytes = previous == null ? 0 : previous.initialBytes();
    int segmentIndex = previous == null ? 0 : previous.segments().size();
    this.logFile = new EntryFileWriter(directory.getLogFile(segmentIndex), backupId);
    this.checkpointFile =
        previous == null ? new EntryFileWriter(directory.getCheckpointFile(), backupId) : null;
  }

  /**
   * Starts a backup from the latest checkpoint, or continues the one in {@code directory}.
   *
   * @param base an earlier backup, whose files need not be read from the cluster
   */
  static BackupWriter startWriter(
      ClientConfig config,
      BackupDirectory directory,
      @Nullable BackupDirectory base,
      Progress progress,
      LogEnd currentEnd)
      throws IOException, InterruptedException {
    BackupManifest previous =
        directory.hasManifest()
            ? LegacyRanges.correctRange(directory, directory.readManifest())
            : null;
    if (previous != null) {
      currentEnd.checkLog(directory, previous, config.cluster().clusterId());
      directory.checkFileSizes(previous);
    } else {
      directory.createUnfinishedMarker();
    }
    var log = new LogConnection(config, currentEnd.logId());
    Closeable resource = log::close;
    try {
      var writer = new BackupWriter(config, directory, progress, log, previous);
      resource = writer;
      if (previous == null) {
        writer.startCheckpointCopy(base);
      }
      writer.startCopy(currentEnd.digests().offset());
      return writer;
    } catch (IOException | InterruptedException | RuntimeException e) {
      resource.close();
      throw e;
    }
  }

  /** Compares the last entry of a backup with the log's, unless the log has trimmed it. */
  static void checkLastEntry(
      ClientConfig config, BackupDirectory directory, BackupManifest manifest)
      throws IOException, InterruptedException {
    long lastOffset = manifest.getLastOffset();
    if (lastOffset < Layout.FIRST_OFFSET) {
      return;
    }
    var isFirstEntry = new AtomicBoolean(true);
    try (var log = new LogConnection(config, manifest.logId())) {
      log.startCopy(
          lastOffset,
          BATCH_TAGS,
          (offset, entry) -> {
            if (isFirstEntry.getAndSet(false)) {
              checkFingerprint(directory, manifest, offset, computeFingerprint(entry));
            }
          });
      log.waitForOffset(lastOffset);
    } catch (LogConnection.TrimmedException _) {
      // The log id and the witness identify the log.
    }
  }

  BackupDirectory getDirectory() {
    return directory;
  }

  /** Includes the entries that are not durable yet. */
  synchronized LogSummary getSummary() {
    return summary;
  }

  /** Returns whether a new backup would hold less of the log than this one. */
  boolean hasNewerCheckpoints() {
    return log.getTrimOffset() > replayOffset;
  }

  /** Throws the failure of the copy, if it has one. */
  boolean hasCopied(LogEnd end) throws IOException, InterruptedException {
    log.checkCopy();
    if (previous == null && !checkpointCopy.isComplete()) {
      return false;
    }
    synchronized (this) {
      return copiedOffset >= end.digests().offset();
    }
  }

  /**
   * Waits until the files durably hold the log through {@code end}, and returns their manifest.
   * Each {@code end} must have been fetched after the start and after the previous one.
   */
  BackupManifest syncThrough(LogEnd end) throws IOException, InterruptedException {
    if (end.logId() != log.getLogId()) {
      throw directory.createForeignLogException(topology.clusterId());
    }
    long endOffset = end.digests().offset();
    log.waitForOffset(endOffset);
    if (previous == null) {
      checkpointCopy.waitUntilComplete(progress);
    }
    BackupManifest manifest = createManifest(end);
    logFile.syncFile();
    if (checkpointFile != null) {
      checkpointFile.syncFile();
    }
    return manifest;
  }

  /** Also writes the manifest. */
  BackupManifest commitThrough(LogEnd end) throws IOException, InterruptedException {
    BackupManifest manifest = syncThrough(end);
    directory.writeManifest(manifest);
    return manifest;
  }

  @Override
  public void close() throws IOException {
    checkpointCopy.close();
    log.close();
    try (logFile) {
      if (checkpointFile != null) {
        checkpointFile.close();
      }
    }
  }

  private void startCheckpointCopy(@Nullable BackupDirectory base) throws IOException {
    // Two files with the same contents have one copy.
    List<StoredFile> files =
        List.copyOf(
            checkpoints.listFiles().stream()
                .collect(toMap(StoredFile::hash, file -> file, (first, _) -> first))
                .values());
    CheckpointFiles target = directory.getCheckpointFiles();
    target.retainFiles(files);
    log.retainOffset(replayOffset);
    checkpointCopy.startCopy(
        files,
        target,
        base == null ? List.of(target) : List.of(target, base.getCheckpointFiles()),
        (file, position, sizeBytes) -> log.readFileRange(file, position, sizeBytes, replayOffset),
        () -> log.retainOffset(Long.MAX_VALUE));
  }

  private synchronized void startCopy(long currentOffset) {
    lowestEndOffset = currentOffset;
    long firstOffset =
        previous == null ? replayOffset : Math.max(Layout.FIRST_OFFSET, getPreviousOffset());
    copiedOffset = firstOffset - 1;
    boundariesByOffset.put(copiedOffset, new Boundary(0, computeFingerprint(null), summary));
    log.startCopy(firstOffset, previous == null ? TagRange.ALL : BATCH_TAGS, this::handleEntry);
  }

  private synchronized void handleEntry(long offset, byte @Nullable [] entry) throws IOException {
    long fingerprint = computeFingerprint(entry);
    if (previous != null && copiedOffset < getPreviousOffset()) {
      checkFingerprint(directory, previous, offset, fingerprint);
    } else if (entry != null && EntryKind.of(entry).isBatch()) {
      batch.decodeEntry(entry);
      summary = summary.withBatch(offset, batch);
      logFile.writeEntry(offset, entry);
    } else if (entry != null
        && checkpointFile != null
        && offset <= manifestOffset
        && checkpoints.containsEntry(offset, entry)) {
      checkpointFile.writeEntry(offset, entry);
    }
    copiedOffset = offset;
    if (offset >= lowestEndOffset) {
      boundariesByOffset.put(offset, new Boundary(logFile.getSizeBytes(), fingerprint, summary));
    } else if (progress.isDue()) {
      progress.printLine(
          "Copying the log: %,d MB, and %,d entries to go"
              .formatted(
                  (logFile.getSizeBytes() + getCheckpointBytes()) / 1_000_000,
                  lowestEndOffset - offset));
    }
  }

  private synchronized BackupManifest createManifest(LogEnd end) {
    lowestEndOffset = end.digests().offset();
    boundariesByOffset.headMap(lowestEndOffset).clear();
    Boundary boundary = Objects.requireNonNull(boundariesByOffset.get(lowestEndOffset));
    List<LogSegment> segments = new ArrayList<>(previous == null ? List.of() : previous.segments());
    segments.add(new LogSegment(boundary.sizeBytes(), boundary.fingerprint(), end.digests()));
    LogSummary endSummary = boundary.summary().withEndTime(end.timeMillis());
    // The entries that were copied beyond the end must not change what this manifest reports.
    summary = summary.withFirstTimeOf(endSummary);
    boundariesByOffset.replaceAll((_, later) ->
        new Boundary(
            later.sizeBytes(), later.fingerprint(), later.summary().withFirstTimeOf(endSummary)));
    if (previous == null && initialBytes == 0) {
      initialBytes =
          getCheckpointBytes()
              + BackupManifest.sumSizes(checkpoints.listFiles())
              + boundary.sizeBytes();
    }
    return new BackupManifest(
        backupId,
        topology.clusterId(),
        end.logId(),
        previous == null ? topology.shardCount() : previous.shardCount(),
        previous == null ? checkpoints.encode() : previous.checkpoints(),
        previous == null ? getCheckpointBytes() : previous.checkpointBytes(),
        segments,
        endSummary,
        end.timeMillis(),
        initialBytes,
        end.witness(),
        end.isInRestore(),
        end.lostRanges());
  }

  private long getCheckpointBytes() {
    return checkpointFile == null ? 0 : checkpointFile.getSizeBytes();
  }

  private long getPreviousOffset() {
    return Objects.requireNonNull(previous).getLastOffset();
  }

  /** The last offset of a backup is read again, because a manifest of version 3 has no witness. */
  private static void checkFingerprint(
      BackupDirectory directory, BackupManifest manifest, long offset, long fingerprint)
      throws IOException {
    if (offset != manifest.getLastOffset()
        || fingerprint != manifest.segments().getLast().endFingerprint()) {
      throw directory.createForeignLogException(manifest.clusterId());
    }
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
