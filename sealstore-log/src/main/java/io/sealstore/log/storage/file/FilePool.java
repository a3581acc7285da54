package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.OutOfSpaceException;
import io.sealstore.log.disk.ReserveFiles;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The allocated files that hold no log: trimmed ones, and blank ones that were never written. They
 * are the space that this node can count on, whatever else uses its file system or its quota. The
 * methods block, and run only in the background queue, but any queue may {@linkplain ReserveFiles
 * delete} a file.
 */
final class FilePool {
  private static final String RESERVE_NAME = "storage" + ReserveFiles.RESERVE_SUFFIX;
  private static final String BLANK_PREFIX = "blank-";

  /** Bounds the delay of the next log file, and lets the replicas of a file system grow alike. */
  private static final int MAX_ALLOCATIONS_PER_STEP = 8;

  /** A failed allocation holds the rest of a quota for a moment, so it is seldom repeated. */
  private static final int STEPS_AFTER_FAILURE = 10;

  /** For this long after a failure, only the space that the node has owned counts as available. */
  private static final int QUOTA_STEP_COUNT = 600;

  /**
   * The sizes between which {@link #resize} keeps the sum of the log files and the pool.
   *
   * @param logBytes the size of the log files and the stored files
   * @param fileBytes the size of a new file
   * @param keepsTrimmedFiles if false, they are replaced by blank ones, which erases their entries
   */
  record Target(
      long logBytes, long minBytes, long maxBytes, long fileBytes, boolean keepsTrimmedFiles) {}

  /**
   * The result of {@link #resize}.
   *
   * @param unallocatedBytes this node's share of the free space, unless a quota denies it
   * @param reserveBytes the size of the file that is deleted last, or 0
   */
  record Space(long poolBytes, long unallocatedBytes, long reserveBytes) {}

  /** A file that has left the pool under a new name. */
  enum Source {
    TRIMMED,
    BLANK,
    NONE
  }

  private final FileSettings settings;
  private final NavigableMap<String, Long> sizesByName = new TreeMap<>();
  private boolean hasReserveFile;
  private boolean isQuotaExhausted;
  private long quotaBytes = Long.MAX_VALUE;
  private long quotaEndStep;
  private long stepCount;
  private long nextBlankNumber;
  private long blankFileBytes = Long.MAX_VALUE;

  /** The space of deleted stored files that neither a blank file nor a resize has taken yet. */
  private long releasedBytes;

  FilePool(FileSettings settings) {
    this.settings = settings;
  }

  /** Takes over a trimmed file, or deletes it and returns false. */
  boolean tryAddTrimmedFile(Directory directory, LogFile file, boolean isReusable)
      throws IOException {
    directory.deleteFile(file.getIndexName());
    String name = file.getName() + ReserveFiles.FREE_SUFFIX;
    try {
      long sizeBytes = readSize(directory, file.getName());
      if (isReusable && sizeBytes >= settings.minFileBytes()) {
        directory.renameFile(file.getName(), name);
        sizesByName.put(name, sizeBytes);
        return true;
      }
    } catch (OutOfSpaceException _) {
      // The deletion needs no space.
    }
    directory.deleteFile(file.getName());
    // A power loss must not bring back the values that a trim has erased.
    directory.sync();
    return false;
  }

  /**
   * Gives the name {@code targetName} to a trimmed file, whose fsyncs write no metadata, or else to
   * a blank one of about {@code sizeBytes}, if there is any space.
   */
  Source takeFile(Directory directory, String targetName, long sizeBytes) throws IOException {
    listFiles(directory);
    Optional<String> trimmedName = findFile(name -> !isBlank(name), 0, Long.MAX_VALUE);
    if (trimmedName.isPresent() && tryRenameFile(directory, trimmedName.get(), targetName)) {
      return Source.TRIMMED;
    }
    Optional<String> blankName = findFile(FilePool::isBlank, sizeBytes, 2 * sizeBytes);
    boolean isAllocated =
        (blankName.isPresent() && tryRenameFile(directory, blankName.get(), targetName))
            || tryAllocateFile(directory, targetName, sizeBytes);
    return isAllocated ? Source.BLANK : Source.NONE;
  }

  /**
   * Allocates a stored file. Within a configured capacity, its space leaves the pool.
   *
   * @param ownedBytes the size of the log files and the other stored files
   */
  boolean tryAllocateStoredFile(Directory directory, String name, long sizeBytes, long ownedBytes)
      throws IOException {
    listFiles(directory);
    if (settings.hasCapacity()) {
      releaseSpace(directory, ownedBytes + getPoolBytes() + sizeBytes - settings.capacityBytes());
    }
    // An earlier one may have left most of a pool file unused.
    return (isQuotaExhausted && ReserveFiles.tryAllocateFile(directory, name, sizeBytes))
        || tryAllocateFile(directory, name, sizeBytes);
  }

  /** Within a configured capacity, its space returns to the pool before others can take it. */
  void deleteStoredFile(Directory directory, String name, long sizeBytes) throws IOException {
    directory.deleteFile(name);
    directory.sync();
    releasedBytes += settings.hasCapacity() ? sizeBytes : 0;
    for (; releasedBytes >= blankFileBytes && !isQuotaExhausted; releasedBytes -= blankFileBytes) {
      String blankName = createBlankName();
      if (directory.getFreeBytes() - blankFileBytes >= settings.reserveFileBytes()
          && ReserveFiles.tryAllocateFile(directory, blankName, blankFileBytes)) {
        sizesByName.put(blankName, blankFileBytes);
      }
    }
  }

  /** Takes one step toward {@code target}. */
  Space resize(Directory directory, Target target) throws IOException {
    blankFileBytes = target.fileBytes() - target.fileBytes() % settings.blockBytes();
    releasedBytes = 0;
    boolean isRetryDue = stepCount++ % STEPS_AFTER_FAILURE == 0;
    if (isRetryDue || isQuotaExhausted || directory.getFreeBytes() < target.fileBytes()) {
      listFiles(directory);
    }
    deleteFiles(directory, target);
    if (stepCount > quotaEndStep) {
      quotaBytes = Long.MAX_VALUE;
    }
    if (isRetryDue || !isQuotaExhausted) {
      allocateFiles(directory, target);
    }

    return new Space(
        getPoolBytes(),
        Math.min(computeUnusedQuotaBytes(target), directory.getFreeBytes() / settings.shareCount()),
        hasReserveFile ? settings.reserveFileBytes() : 0);
  }

  /**
   * Stored files are allocated and deleted whole, so their space often leaves the pool. It returns
   * only in whole pool files.
   */
  private long computeUnusedQuotaBytes(Target target) {
    return Math.max(0, quotaBytes - target.logBytes() - getPoolBytes() - settings.minFileBytes());
  }

  private void recordQuota(Target target) {
    quotaBytes = target.logBytes() + getPoolBytes();
    quotaEndStep = stepCount + QUOTA_STEP_COUNT;
  }

  void deleteTrimmedFiles(Directory directory) throws IOException {
    listFiles(directory);
    deleteFiles(directory, new Target(0, 0, Long.MAX_VALUE, 0, /* keepsTrimmedFiles= */ false));
  }

  private void deleteFiles(Directory directory, Target target) throws IOException {
    long ownedBytes = target.logBytes() + getPoolBytes();
    // Blank files come first.
    for (String name : List.copyOf(sizesByName.descendingKeySet())) {
      if (ownedBytes > target.maxBytes() || !(isBlank(name) || target.keepsTrimmedFiles())) {
        directory.deleteFile(name);
        ownedBytes -= Objects.requireNonNull(sizesByName.remove(name));
        isQuotaExhausted = false;
        if (!isBlank(name)) {
          directory.sync();
        }
      }
    }
  }

  private void allocateFiles(Directory directory, Target target) throws IOException {
    long floorBytes = settings.reserveFileBytes();
    if (!hasReserveFile && directory.getFreeBytes() >= 2 * floorBytes) {
      hasReserveFile = ReserveFiles.tryAllocateFile(directory, RESERVE_NAME, floorBytes);
      isQuotaExhausted = !hasReserveFile;
      if (isQuotaExhausted) {
        recordQuota(target);
      }
    }
    long fileBytes = target.fileBytes();
    for (int count = 0; count < MAX_ALLOCATIONS_PER_STEP && hasReserveFile; count++) {
      long ownedBytes = target.logBytes() + getPoolBytes();
      long sizeBytes =
          Math.min(
              fileBytes,
              Math.min(directory.getFreeBytes() - floorBytes, target.maxBytes() - ownedBytes));
      if (ownedBytes >= target.minBytes() || sizeBytes < settings.minFileBytes()) {
        return;
      }
      sizeBytes -= sizeBytes % settings.blockBytes();
      String name = createBlankName();
      isQuotaExhausted = !ReserveFiles.tryAllocateFile(directory, name, sizeBytes);
      if (isQuotaExhausted) {
        fileBytes = sizeBytes / 2;
        recordQuota(target);
      } else {
        sizesByName.put(name, sizeBytes);
        // Only more than the rest of a quota shows that it was raised.
        if (ownedBytes - target.fileBytes() > quotaBytes) {
          quotaBytes = Long.MAX_VALUE;
        }
      }
    }
  }

  private Optional<String> findFile(Predicate<String> isSelected, long minBytes, long maxBytes) {
    return sizesByName.entrySet().stream()
        .filter(file -> file.getValue() >= minBytes && file.getValue() <= maxBytes)
        .map(Map.Entry::getKey)
        .filter(isSelected)
        .findFirst();
  }

  /** Takes the space of files of other sizes if the file system has none. */
  private boolean tryAllocateFile(Directory directory, String name, long sizeBytes)
      throws IOException {
    if (!isQuotaExhausted
        && directory.getFreeBytes() - sizeBytes >= settings.reserveFileBytes()
        && ReserveFiles.tryAllocateFile(directory, name, sizeBytes)) {
      return true;
    }
    if (getPoolBytes() < sizeBytes) {
      return false;
    }
    releaseSpace(directory, sizeBytes);
    return ReserveFiles.tryAllocateFile(directory, name, sizeBytes);
  }

  private void releaseSpace(Directory directory, long sizeBytes) throws IOException {
    for (long freedBytes = 0; freedBytes < sizeBytes && !sizesByName.isEmpty(); ) {
      Map.Entry<String, Long> file = Objects.requireNonNull(sizesByName.pollLastEntry());
      directory.deleteFile(file.getKey());
      freedBytes += file.getValue();
    }
  }

  private void listFiles(Directory directory) throws IOException {
    Set<String> names = Set.copyOf(directory.listFiles());
    hasReserveFile = names.contains(RESERVE_NAME);
    sizesByName.keySet().retainAll(names);
    for (String name : new TreeSet<>(names)) {
      if (name.endsWith(ReserveFiles.FREE_SUFFIX) && !sizesByName.containsKey(name)) {
        long sizeBytes = readSize(directory, name);
        // A power loss can undo an allocation.
        if (sizeBytes < settings.minFileBytes()) {
          directory.deleteFile(name);
        } else {
          sizesByName.put(name, sizeBytes);
        }
      }
    }
  }

  private boolean tryRenameFile(Directory directory, String name, String targetName)
      throws IOException {
    sizesByName.remove(name);
    try {
      directory.renameFile(name, targetName);
      return true;
    } catch (OutOfSpaceException _) {
      return false;
    } catch (IOException e) {
      // Another queue may just have deleted it.
      if (directory.listFiles().contains(name)) {
        throw e;
      }
      return false;
    }
  }

  private String createBlankName() {
    String name;
    do {
      name = BLANK_PREFIX + nextBlankNumber++ + ".log" + ReserveFiles.FREE_SUFFIX;
    } while (sizesByName.containsKey(name));
    return name;
  }

  private long getPoolBytes() {
    return sizesByName.values().stream().mapToLong(Long::longValue).sum();
  }

  private static boolean isBlank(String name) {
    return name.startsWith(BLANK_PREFIX);
  }

  private static long readSize(Directory directory, String name) throws IOException {
    try (DiskFile handle = directory.openFile(name)) {
      return handle.getSize();
    }
  }
}
