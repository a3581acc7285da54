package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Disk;
import java.util.function.Consumer;

/** Moves space between the {@link FilePool} and the stored files, and counts that of the latter. */
final class FileSpace {
  private final Disk disk;
  private final FilePool pool;
  private final FileCatalog catalog;
  private long allocatedBytes;
  private long requestedBytes;
  private long obsoleteBytes;
  private int transferCount;

  FileSpace(Disk disk, FilePool pool, FileCatalog catalog, long allocatedBytes) {
    this.disk = disk;
    this.pool = pool;
    this.catalog = catalog;
    this.allocatedBytes = allocatedBytes;
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  /** Includes the allocations that are still queued. */
  long getUsedBytes() {
    return allocatedBytes + requestedBytes;
  }

  /** Returns the size of the files that only await their deletion. */
  long getObsoleteBytes() {
    return obsoleteBytes;
  }

  void setObsoleteBytes(long sizeBytes) {
    obsoleteBytes = sizeBytes;
  }

  /** Returns whether a queued task will change the allocated size. */
  boolean hasPendingTransfer() {
    return transferCount > 0;
  }

  void allocateFile(String name, long sizeBytes, Consumer<Boolean> onResult) {
    transferCount++;
    long ownedBytes = catalog.getFileBytes() + getUsedBytes();
    requestedBytes += sizeBytes;
    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> pool.tryAllocateStoredFile(directory, name, sizeBytes, ownedBytes),
        isAllocated -> {
          transferCount--;
          requestedBytes -= sizeBytes;
          allocatedBytes += isAllocated ? sizeBytes : 0;
          onResult.accept(isAllocated);
        });
  }

  /** The deletion is durable, because an erasure waits for it. */
  void deleteFile(String name, long sizeBytes, Runnable onDeleted) {
    transferCount++;
    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> {
          pool.deleteStoredFile(directory, name, sizeBytes);
          return name;
        },
        _ -> {
          transferCount--;
          allocatedBytes -= sizeBytes;
          onDeleted.run();
        });
  }

  /** A rename has replaced a file of {@code sizeBytes}. */
  void recordReplacement(long sizeBytes) {
    allocatedBytes -= sizeBytes;
  }
}
