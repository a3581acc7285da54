package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.storage.file.FileScan.TailPolicy;
import io.sealstore.log.storage.file.ProgressFile.Progress;
import io.sealstore.log.storage.file.StorageState.FileList;
import io.sealstore.protocol.log.LogIds;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The disk task that opens a data directory. Everything in its result is durable. */
final class LogLoader {
  private static final Logger LOG = LoggerFactory.getLogger(LogLoader.class);

  /**
   * What a data directory holds. All files of {@code state} are finished.
   *
   * @param lostEntryBound no damaged entry has a higher position
   * @param lostFileCount the number of log files that were deleted or truncated
   */
  record Result(
      StorageState state,
      EntryIndex index,
      Position lostEntryBound,
      long nextFileNumber,
      int scannedFileCount,
      int lostRecordCount,
      int lostFileCount) {}

  private final Directory directory;
  private final DiskOwner owner;
  private final NavigableSet<String> names;
  private final StorageState storedState;
  private final boolean hasSyncedProgress;
  private final long storedLogId;
  private final ProgressFile.Reading progress;
  private final Set<LogFile> expectedFiles;
  private final Map<LogFile, FileSummary> finalSummaries = new HashMap<>();
  private final EntryIndex index;
  private final List<FileSummary> files = new ArrayList<>();
  private final List<FileScan> scans = new ArrayList<>();
  private final List<LogFile> headerlessFiles = new ArrayList<>();
  private Position lostEntryBound = Position.NONE;
  private long highestFileNumber;
  private int lostFileCount;
  private long highestLostEpoch;

  LogLoader(Directory directory, DiskOwner owner, int stripeCount) throws IOException {
    this.directory = directory;
    this.owner = owner;
    this.names = new TreeSet<>(directory.listFiles());
    StoredState stored =
        StoredState.createFile(owner)
            .read(directory)
            .orElse(StoredState.of(StorageState.EMPTY, LogIds.NONE));
    this.storedState = stored.state();
    this.storedLogId = stored.logId();
    this.hasSyncedProgress = stored.hasSyncedProgress();
    this.progress = new ProgressFile(owner).read(directory);
    this.expectedFiles = Set.copyOf(storedState.files().listAllFiles());
    this.index = new EntryIndex(stripeCount);
    index.trimBelow(storedState.trimOffset());
    storedState.files().finishedFiles().forEach(file -> finalSummaries.put(file.file(), file));
  }

  Result loadLog(FileSettings settings) throws IOException {
    for (String name : names) {
      Optional<LogFile> file = LogFile.parseName(name);
      if (file.isPresent()) {
        loadFile(file.get());
      }
    }
    for (LogFile file : storedState.files().listAllFiles()) {
      highestFileNumber = Math.max(highestFileNumber, file.number());
      if (!names.contains(file.getName())) {
        reportLoss(file, findFinalSummary(file, readStoredIndex(file)), "is missing");
      }
    }
    if (hasSyncedProgress && mayLackLastGroup()) {
      LOG.warn("A progress file is lost, so the log may lack its end; the disk counts as old");
      highestLostEpoch = Long.MAX_VALUE;
    }
    // Nothing is changed before this point, so the disk of another node is refused intact.
    SpaceMonitor.createReserveFile(settings).releaseIfExhausted(directory);
    // Without the start record of an epoch whose records it lost, this disk counts as an old one.
    // More than f such disks then make a recovery refuse instead of deciding no-ops (rule 4).
    StorageState state =
        storedState
            .withFiles(new FileList(List.of(), files))
            .withReleasedEnd(
                progress.copies().stream()
                    .map(Progress::releasedEnd)
                    .reduce(Position.NONE, Position::selectHigher))
            .withoutStartRecords(highestLostEpoch);
    directory.sync();
    StoredState.createFile(owner).write(directory, StoredState.of(state, storedLogId));
    // These two would destroy the evidence of a loss, so they follow the state.
    new ProgressFile(owner).reset(directory);
    rewriteIndexFiles(settings);
    for (LogFile file : headerlessFiles) {
      directory.deleteFile(file.getName());
      directory.deleteFile(file.getIndexName());
    }
    return new Result(
        state,
        index,
        lostEntryBound,
        highestFileNumber + 1,
        scans.size(),
        scans.stream().mapToInt(FileScan::getLostRecordCount).sum(),
        lostFileCount);
  }

  private void loadFile(LogFile file) throws IOException {
    highestFileNumber = Math.max(highestFileNumber, file.number());
    long size;
    try (DiskFile handle = directory.openFile(file.getName())) {
      checkHeader(handle, file);
      size = handle.getSize();
    }
    Optional<FileIndex> storedIndex = readStoredIndex(file);
    Optional<FileSummary> finalSummary = findFinalSummary(file, storedIndex);
    FileSummary summary = finalSummary.orElseGet(() -> getProgressSummary(file));
    boolean isTruncated = size < summary.endPosition();
    if (isTruncated && expectedFiles.contains(file)) {
      reportLoss(file, finalSummary, "is truncated to sizeBytes=" + size);
    }
    if (size < LogFile.HEADER_BYTES) {
      // A crash during creation leaves such a file. Listed, it would count as lost at the next
      // start.
      headerlessFiles.add(file);
    } else if (!isTruncated
        && storedIndex.isPresent()
        && summary.equals(storedIndex.get().getSummary())) {
      storedIndex.get().copyTo(index);
      files.add(summary);
    } else {
      scanFile(summary, finalSummary.isPresent() ? TailPolicy.IGNORE : selectTailPolicy(file));
    }
  }

  private TailPolicy selectTailPolicy(LogFile unfinishedFile) {
    if (!hasSyncedProgress) {
      return TailPolicy.KEEP;
    }
    return expectedFiles.contains(unfinishedFile) && !progress.hasLostFile()
        ? TailPolicy.IGNORE
        : TailPolicy.REWRITE;
  }

  private Optional<FileIndex> readStoredIndex(LogFile file) throws IOException {
    return names.contains(file.getIndexName())
        ? FileIndex.read(directory, file, owner)
        : Optional.empty();
  }

  private Optional<FileSummary> findFinalSummary(LogFile file, Optional<FileIndex> storedIndex) {
    return Optional.ofNullable(finalSummaries.get(file))
        .or(() -> storedIndex.map(FileIndex::getSummary));
  }

  private FileSummary getProgressSummary(LogFile file) {
    return progress.copies().stream()
        .flatMap(copy -> Stream.of(copy.currentFile(), copy.previousFile()))
        .filter(summary -> summary.file().equals(file))
        .max(Comparator.comparingLong(FileSummary::endPosition))
        .orElse(FileSummary.createEmpty(file));
  }

  /** Throws if the header names another owner. Records stay usable after a damaged header. */
  private void checkHeader(DiskFile handle, LogFile file) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(LogFile.HEADER_BYTES);
    BlockReader.readRange(directory, handle, header, 0);
    if (LogFile.createHeaderEnvelope(owner).decode(file.getName(), header.array()).isEmpty()) {
      LOG.warn("file={} has a damaged header", file.getName());
    }
  }

  private void scanFile(FileSummary summary, TailPolicy tailPolicy) throws IOException {
    FileScan scan = FileScan.scanFile(directory, summary, tailPolicy);
    scans.add(scan);
    scan.getIndex().copyTo(index);
    files.add(scan.createSummary());
    if (scan.getLostRecordCount() > 0) {
      LOG.warn(
          "file={} has recordCount={} damaged records; they will be repaired from other nodes",
          summary.file().getName(),
          scan.getLostRecordCount());
    }
    lostEntryBound = lostEntryBound.selectHigher(scan.getLostEntryBound());
    // Without its marker, a discarded entry would pass for a kept one, so no bound can help.
    if (scan.getLostMarkerBound().offset() >= storedState.trimOffset()) {
      highestLostEpoch = Math.max(highestLostEpoch, scan.getLostMarkerBound().epoch());
    }
  }

  /** A lost progress file may have counted one more group, which must then be there. */
  private boolean mayLackLastGroup() {
    List<LogFile> unfinishedFiles = storedState.files().unfinishedFiles();
    boolean hasUncountedGroup =
        scans.stream()
            .filter(scan -> unfinishedFiles.contains(scan.getIndex().getSummary().file()))
            .anyMatch(FileScan::hasCompleteTail);
    return progress.hasLostFile()
        && !unfinishedFiles.isEmpty()
        && !(progress.isRecent() && hasUncountedGroup);
  }

  private void rewriteIndexFiles(FileSettings settings) throws IOException {
    for (String name : names) {
      if (name.endsWith(LogFile.INDEX_SUFFIX)) {
        String logName = name.substring(0, name.length() - LogFile.INDEX_SUFFIX.length());
        if (LogFile.parseName(logName).isPresent() && !names.contains(logName)) {
          directory.deleteFile(name);
        }
      }
    }
    long minFreeBytes = settings.minFreeBytes();
    for (FileScan scan : scans) {
      // An index can be larger than the reserve file, whose space the state file needs.
      if (scan.getLostRecordCount() == 0
          && directory.measureFreeBytes(minFreeBytes) >= minFreeBytes) {
        scan.getIndex().write(directory, owner);
      } else {
        directory.deleteFile(scan.getIndex().getSummary().file().getIndexName());
      }
    }
  }

  private void reportLoss(LogFile file, Optional<FileSummary> finalSummary, String problem) {
    long highestEpoch = finalSummary.map(FileSummary::highestEpoch).orElse(Long.MAX_VALUE);
    highestLostEpoch = Math.max(highestLostEpoch, highestEpoch);
    lostFileCount++;
    LOG.warn("file={} {}; its entries will be repaired from other nodes", file.getName(), problem);
  }
}
