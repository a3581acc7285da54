package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.UnreadableFileException;
import io.sealstore.log.storage.file.FileScan.TailPolicy;
import io.sealstore.log.storage.file.ProgressFile.Progress;
import io.sealstore.log.storage.file.StorageState.FileList;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.log.StoredFile;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The disk task that opens a data directory. Everything in its result is durable. */
final class LogLoader {
  private static final Logger LOG = LoggerFactory.getLogger(LogLoader.class);

  /**
   * What a data directory holds. All files of {@code state} are finished.
   *
   * @param lostFileCount the number of log files that were deleted or truncated
   */
  record Result(
      StorageState state,
      EntryIndex index,
      List<FileDamage> damagedFiles,
      List<StoredFile> storedFiles,
      long nextFileNumber,
      int scannedFileCount,
      int lostFileCount) {}

  private final Directory directory;
  private final BlockReader reader;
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
  private final List<FileDamage> damagedFiles = new ArrayList<>();
  private long highestFileNumber;
  private int lostFileCount;
  private long highestLostEpoch;

  LogLoader(Directory directory, DiskOwner owner, int stripeCount) throws IOException {
    this.directory = directory;
    this.reader = new BlockReader(directory);
    this.owner = owner;
    this.names = new TreeSet<>(directory.listFiles());
    StoredState stored =
        StoredState.createFile(owner)
            .read(directory)
            .orElse(StoredState.of(StorageState.EMPTY, LogIds.NONE));
    this.storedState = stored.state();
    this.storedLogId = stored.logId();
    this.hasSyncedProgress = stored.hasSyncedProgress();
    this.progress = new ProgressFile(owner).read(reader);
    this.expectedFiles = Set.copyOf(storedState.files().listAllFiles());
    this.index = new EntryIndex(stripeCount);
    index.trimBelow(storedState.trimOffset());
    storedState.files().finishedFiles().forEach(file -> finalSummaries.put(file.file(), file));
  }

  /**
   * Loads the log.
   *
   * @param acceptsReadErrors is set by the exception's {@link UnreadableFileException.Discard}
   * @throws UnreadableFileException if a read error would cause an irreversible loss
   */
  Result loadLog(AtomicBoolean acceptsReadErrors) throws IOException {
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
    if (!acceptsReadErrors.get()) {
      checkReadErrors(_ -> acceptsReadErrors.set(true));
    }
    // No record is changed before this point, so the disk of another node is refused intact.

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
    rewriteIndexFiles();
    for (String name : directory.listFiles()) {
      if (TailCopy.isCopyName(name)) {
        directory.deleteFile(name);
      }
    }
    for (LogFile file : headerlessFiles) {
      directory.deleteFile(file.getName());
      directory.deleteFile(file.getIndexName());
    }
    return new Result(
        state,
        index,
        damagedFiles,
        LocalFiles.loadFiles(directory),
        highestFileNumber + 1,
        scans.size(),
        lostFileCount);
  }

  /**
   * Other read errors lose nothing, because the summaries count the unreadable records at every
   * start. These would drop start records, or end a file before records that no summary counts.
   */
  private void checkReadErrors(UnreadableFileException.Discard discard)
      throws UnreadableFileException {
    boolean dropsStartRecords =
        !storedState
            .withoutStartRecords(highestLostEpoch)
            .sealRecords()
            .equals(storedState.sealRecords());
    for (Map.Entry<String, IOException> error : reader.getErrorsByFileName().entrySet()) {
      boolean isUnfinished =
          storedState.files().unfinishedFiles().stream()
              .map(LogFile::getName)
              .anyMatch(error.getKey()::equals);
      boolean mayHideTail = isUnfinished && !hasSyncedProgress;
      boolean showsEndOfLog = isUnfinished || ProgressFile.NAMES.contains(error.getKey());
      if (showsEndOfLog && (dropsStartRecords || mayHideTail)) {
        throw new UnreadableFileException(
            error.getKey(), StoredState.FILE_NAME, error.getValue(), discard);
      }
    }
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
        ? FileIndex.read(reader, file, owner)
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
    reader.readRange(file.getName(), handle, header, 0);
    if (LogFile.createHeaderEnvelope(owner).decode(file.getName(), header.array()).isEmpty()) {
      LOG.warn("file={} has a damaged header", file.getName());
    }
  }

  private void scanFile(FileSummary summary, TailPolicy tailPolicy) throws IOException {
    FileScan scan = FileScan.scanFile(reader, owner, summary, tailPolicy);
    scans.add(scan);
    scan.getIndex().copyTo(index);
    files.add(scan.createSummary());
    FileDamage damage = scan.findDamage().orElse(null);
    if (damage != null) {
      damagedFiles.add(damage);
      LOG.warn(
          "file={} has recordCount={} damaged records; they will be repaired from other nodes",
          summary.file().getName(),
          damage.lostRecordCount());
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

  private void rewriteIndexFiles() throws IOException {
    for (String name : names) {
      if (name.endsWith(LogFile.INDEX_SUFFIX)) {
        String logName = name.substring(0, name.length() - LogFile.INDEX_SUFFIX.length());
        if (LogFile.parseName(logName).isPresent() && !names.contains(logName)) {
          directory.deleteFile(name);
        }
      }
    }

    for (FileScan scan : scans) {

      String indexName = scan.getIndex().getSummary().file().getIndexName();
      if (scan.findDamage().isEmpty()) {
        scan.getIndex().writeIfSpaceAllows(directory, owner);
      } else if (!reader.getErrorsByFileName().containsKey(indexName)) {
        directory.deleteFile(indexName);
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
