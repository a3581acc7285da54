package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.DiskOwner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The disk task that opens a data directory. Everything in its result is durable. */
final class LogLoader {
  private static final Logger LOG = LoggerFactory.getLogger(LogLoader.class);

  /**
   * What a data directory holds.
   *
   * @param lostFileCount the number of log files that were deleted or truncated
   */
  record Result(
      StorageState state,
      EntryIndex index,
      List<FinishedFile> files,
      long nextFileNumber,
      int scannedFileCount,
      int skippedRangeCount,
      int lostFileCount) {}

  private final Directory directory;
  private final DiskOwner owner;
  private final NavigableSet<String> names;
  private final StorageState storedState;
  private final Set<LogFile> expectedFiles;
  private final EntryIndex index;
  private final List<FinishedFile> files = new ArrayList<>();
  private final Map<LogFile, FileIndex> scannedFiles = new LinkedHashMap<>();
  private final List<LogFile> headerlessFiles = new ArrayList<>();
  private long highestFileNumber;
  private int skippedRangeCount;
  private int lostFileCount;
  private long highestLostEpoch;

  LogLoader(Directory directory, DiskOwner owner, int stripeCount) throws IOException {
    this.directory = directory;
    this.owner = owner;
    this.names = new TreeSet<>(directory.listFiles());
    this.storedState = StateStore.createFile(owner).read(directory).orElse(StorageState.EMPTY);
    this.expectedFiles = Set.copyOf(storedState.files());
    this.index = new EntryIndex(stripeCount);
    index.trimBelow(storedState.trimOffset());
  }

  Result loadLog(FileSettings settings) throws IOException {
    for (String name : names) {
      Optional<LogFile> file = LogFile.parseName(name);
      if (file.isPresent()) {
        loadFile(file.get());
      }
    }
    for (LogFile file : storedState.files()) {
      highestFileNumber = Math.max(highestFileNumber, file.number());
      if (!names.contains(file.getName())) {
        reportLoss(file, readStoredIndex(file), "is missing");
      }
    }
    // Nothing is changed before this point, so the disk of another node is refused intact.
    SpaceMonitor.createReserveFile(settings).releaseIfExhausted(directory);
    // Without the start record of an epoch whose records it lost, this disk counts as an old one.
    // More than f such disks then make a recovery refuse instead of deciding no-ops (rule 4).
    StorageState state =
        storedState
            .withFiles(files.stream().map(FinishedFile::file).toList())
            .withoutStartRecords(highestLostEpoch);
    directory.sync();
    StateStore.createFile(owner).write(directory, state);
    // A new index file would hide a truncation, so it is written only after the state.
    rewriteIndexFiles(settings);
    for (LogFile file : headerlessFiles) {
      directory.deleteFile(file.getName());
      directory.deleteFile(file.getIndexName());
    }
    return new Result(
        state,
        index,
        files,
        highestFileNumber + 1,
        scannedFiles.size(),
        skippedRangeCount,
        lostFileCount);
  }

  private void loadFile(LogFile file) throws IOException {
    highestFileNumber = Math.max(highestFileNumber, file.number());
    try (DiskFile handle = directory.openFile(file.getName())) {
      checkHeader(handle, file);
      Optional<FileIndex> storedIndex = readStoredIndex(file);
      long minimumSize = storedIndex.map(FileIndex::getEndPosition).orElse(0L);
      long size = handle.getSize();
      boolean isTruncated = size < Math.max(minimumSize, LogFile.HEADER_BYTES);
      if (isTruncated && expectedFiles.contains(file)) {
        reportLoss(file, storedIndex, "is truncated to sizeBytes=" + size);
      }
      if (size < LogFile.HEADER_BYTES) {
        // A crash during creation leaves such a file. Listed, it would count as lost at the next
        // start.
        headerlessFiles.add(file);
        return;
      }
      FileIndex fileIndex =
          storedIndex.isPresent() && !isTruncated ? storedIndex.get() : scanFile(handle, file);
      fileIndex.copyTo(index, file);
      files.add(fileIndex.createSummary(file));
    }
  }

  private Optional<FileIndex> readStoredIndex(LogFile file) throws IOException {
    return names.contains(file.getIndexName())
        ? FileIndex.read(directory, file, owner)
        : Optional.empty();
  }

  /** Throws if the header names another owner. Records stay usable after a damaged header. */
  private void checkHeader(DiskFile handle, LogFile file) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(LogFile.HEADER_BYTES);
    BlockReader.readRange(handle, header, 0);
    if (LogFile.createHeaderEnvelope(owner).decode(file.getName(), header.array()).isEmpty()) {
      LOG.warn("file={} has a damaged header", file.getName());
    }
  }

  private FileIndex scanFile(DiskFile handle, LogFile file) throws IOException {
    // After a process crash, the last group may be only in the page cache.
    handle.sync();
    FileIndex fileIndex = FileIndex.scanFile(handle, file.salt());
    scannedFiles.put(file, fileIndex);
    int gapCount = fileIndex.countGaps();
    if (gapCount > 0) {
      skippedRangeCount += gapCount;
      LOG.warn("file={} has rangeCount={} torn or damaged ranges", file.getName(), gapCount);
    }
    return fileIndex;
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
    for (Map.Entry<LogFile, FileIndex> scanned : scannedFiles.entrySet()) {
      // An index can be larger than the reserve file, whose space the state file needs.
      if (directory.getFreeBytes() >= settings.minFreeBytes()) {
        scanned.getValue().write(directory, scanned.getKey(), owner);
      } else {
        directory.deleteFile(scanned.getKey().getIndexName());
      }
    }
  }

  private void reportLoss(LogFile file, Optional<FileIndex> storedIndex, String problem) {
    long highestEpoch = storedIndex.map(FileIndex::getHighestEpoch).orElse(Long.MAX_VALUE);
    highestLostEpoch = Math.max(highestLostEpoch, highestEpoch);
    lostFileCount++;
    LOG.warn("file={} {}; its entries will be repaired from other nodes", file.getName(), problem);
  }
}
