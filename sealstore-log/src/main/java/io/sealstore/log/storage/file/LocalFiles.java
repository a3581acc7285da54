package io.sealstore.log.storage.file;

import static io.sealstore.log.Invariants.checkInvariant;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Metrics.Counter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stored files on one node's disk. It knows no messages. A damaged copy stays until an intact
 * one replaces it, because its other pages may be the last.
 */
public final class LocalFiles {
  private static final Logger LOG = LoggerFactory.getLogger(LocalFiles.class);

  /** Copies are compared by identity, so that a late read of a replaced one has no effect. */
  private static final class Copy {
    boolean isDamaged;
    boolean isInherited;
  }

  private final Disk disk;
  private final FileSettings settings;
  private final FileSpace fileSpace;
  private final SpaceMonitor space;
  private final Map<StoredFile, Copy> copies = new LinkedHashMap<>();

  /** The files that are being written or deleted. */
  private final Set<StoredFile> busyFiles = new LinkedHashSet<>();

  private final List<Runnable> damageListeners = new ArrayList<>();
  private final Counter damageCount;
  private Predicate<StoredFile> isObsolete = _ -> false;

  LocalFiles(
      Metrics metrics,
      Disk disk,
      FileSettings settings,
      FileSpace fileSpace,
      SpaceMonitor space,
      List<StoredFile> inheritedFiles) {
    this.disk = disk;
    this.settings = settings;
    this.fileSpace = fileSpace;
    this.space = space;
    for (StoredFile file : inheritedFiles) {
      copies.computeIfAbsent(file, _ -> new Copy()).isInherited = true;
    }
    this.damageCount = metrics.getCounter("storage_damaged_files", "Stored files found damaged");
    metrics.setGauge("storage_file_bytes", "Size of the stored files", fileSpace::getUsedBytes);
  }

  /** Returns the complete files, and deletes the others. The directory must be synced. Blocks. */
  static List<StoredFile> loadFiles(Directory directory) throws IOException {
    List<StoredFile> files = new ArrayList<>();
    for (String name : directory.listFiles()) {
      PagedFile.parseName(name).ifPresent(files::add);
      if (name.startsWith(Directory.STORED_FILE_PREFIX) && name.endsWith(PartialFile.SUFFIX)) {
        directory.deleteFile(name);
      }
    }
    return files;
  }

  public PagedFile getPagedFile(StoredFile file) {
    return new PagedFile(file, settings.blockBytes());
  }

  /** Returns the complete files, damaged ones too. */
  public List<StoredFile> listCopies() {
    return List.copyOf(copies.keySet());
  }

  /** Returns all files that have bytes on the disk. */
  public Stream<StoredFile> streamAllFiles() {
    return Stream.concat(copies.keySet().stream(), busyFiles.stream()).distinct();
  }

  /** Returns whether the disk has a complete copy in which no damage was found. */
  public boolean hasIntactCopy(StoredFile file) {
    Copy copy = copies.get(file);
    return copy != null && !copy.isDamaged;
  }

  /** Returns whether an earlier incarnation has written the copy of {@code file}. */
  public boolean isInherited(StoredFile file) {
    Copy copy = copies.get(file);
    return copy != null && copy.isInherited;
  }

  /** Returns whether {@code file} is being written or deleted. */
  public boolean isBusy(StoredFile file) {
    return busyFiles.contains(file);
  }

  public long getUsedBytes() {
    return fileSpace.getUsedBytes();
  }

  /** Returns the space of the node for its log and its files. */
  public long getTotalBytes() {
    return space.getTotalBytes();
  }

  /** Obsolete files do not lower the capacity of the log. */
  public void classifyFiles(Predicate<StoredFile> newIsObsolete) {
    isObsolete = newIsObsolete;
    countObsoleteBytes();
  }

  public void addDamageListener(Runnable listener) {
    damageListeners.add(listener);
  }

  /** Passes the bytes to {@code onBytes}, or none if they are absent or damaged. */
  public void readRange(StoredFile file, long position, int sizeBytes, Consumer<byte[]> onBytes) {
    submitRead(file, position, sizeBytes, /* isScrub= */ false, onBytes);
  }

  /** Reads the range from the device, to find damage. */
  public void verifyRange(StoredFile file, long position, int sizeBytes, Runnable onDone) {
    submitRead(file, position, sizeBytes, /* isScrub= */ true, _ -> onDone.run());
  }

  /** Returns whether {@code file} fits. It may use the reserve, since it allows a trim. */
  public boolean hasSpace(StoredFile file) {
    return space.hasSpace(getPagedFile(file).getDiskBytes(), /* mayUseReserve= */ true);
  }

  /** Starts a new copy of {@code file}, which replaces the present one when it is complete. */
  public PartialFile createFile(StoredFile file) {
    checkInvariant(busyFiles.add(file), "file=%s is being written or deleted", file);
    PagedFile pagedFile = getPagedFile(file);
    return new PartialFile(
        disk,
        fileSpace,
        pagedFile,
        isComplete -> {
          busyFiles.remove(file);
          if (isComplete && copies.put(file, new Copy()) != null) {
            fileSpace.recordReplacement(pagedFile.getDiskBytes());
          }
          countObsoleteBytes();
        });
  }

  /** Does nothing if {@code file} is absent or busy. */
  public void deleteFile(StoredFile file) {
    if (isBusy(file) || copies.remove(file) == null) {
      return;
    }
    busyFiles.add(file);
    PagedFile pagedFile = getPagedFile(file);
    Runnable onDeleted =
        () -> {
          busyFiles.remove(file);
          countObsoleteBytes();
        };
    // A queued read would create the file again.
    disk.submit(
        Disk.Queue.FILE_READ,
        _ -> file,
        _ -> fileSpace.deleteFile(pagedFile.getName(), pagedFile.getDiskBytes(), onDeleted));
  }

  private void submitRead(
      StoredFile file, long position, int sizeBytes, boolean isScrub, Consumer<byte[]> onBytes) {
    Optional<Copy> copy = Optional.ofNullable(copies.get(file));
    if (copy.isEmpty()) {
      onBytes.accept(new byte[0]);
      return;
    }
    PagedFile pagedFile = getPagedFile(file);
    disk.submit(
        isScrub ? Disk.Queue.BACKGROUND : Disk.Queue.FILE_READ,
        directory -> {
          String name = pagedFile.getName();
          try (DiskFile handle =
              isScrub ? directory.openUncachedFile(name) : directory.openFile(name)) {
            return pagedFile.readRange(directory, handle, position, sizeBytes);
          }
        },
        bytes -> {
          if (bytes.length == 0) {
            recordDamage(file, copy.get());
          }
          onBytes.accept(bytes);
        });
  }

  private void recordDamage(StoredFile file, Copy copy) {
    if (copy.equals(copies.get(file)) && !copy.isDamaged) {
      copy.isDamaged = true;
      damageCount.increment();
      LOG.warn(
          "file={} is damaged; it will be copied from other nodes", getPagedFile(file).getName());
      damageListeners.forEach(Runnable::run);
    }
  }

  private void countObsoleteBytes() {
    fileSpace.setObsoleteBytes(
        streamAllFiles()
            .filter(isObsolete)
            .mapToLong(file -> getPagedFile(file).getDiskBytes())
            .sum());
  }
}
