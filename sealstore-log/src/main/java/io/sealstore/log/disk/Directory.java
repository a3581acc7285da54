package io.sealstore.log.disk;

import java.io.IOException;
import java.util.List;

/** A node's data directory. Creation, renaming and deletion are durable after {@link #sync}. */
public interface Directory {
  /** The unit in which the kernel reads and writes a file, and in which a device tears. */
  int BLOCK_BYTES = 4096;

  /**
   * Other programs lack tried space for a moment, so a trial takes a small part of what is free.
   */
  int TRIAL_DIVISOR = 4;

  /** Starts the name of each file of a reader. They are a cache, and may be deleted at any time. */
  String CACHE_PREFIX = "shard-";

  /** Returns the file names in ascending order. */
  List<String> listFiles() throws IOException;

  /** Opens the file {@code name}, which is created empty if it does not exist. */
  DiskFile openFile(String name) throws IOException;

  /**
   * Like {@link #openFile}, but the handle reads the device. The page cache can hide damage and,
   * after a failed fsync, serves bytes that were never written, even once a later fsync succeeds.
   * The handle is only for reading and syncing.
   */
  DiskFile openUncachedFile(String name) throws IOException;

  /**
   * Like {@link #openFile}, but writes bypass the page cache where the file system allows it. The
   * handle is only for writing and syncing. Each position, size and address of a direct buffer must
   * be a multiple of {@link #BLOCK_BYTES}.
   */
  DiskFile openFileForBlockWrites(String name) throws IOException;

  /** Atomically replaces {@code targetName}. Open handles of either file stay valid. */
  void renameFile(String sourceName, String targetName) throws IOException;

  /** Deletes the file {@code name} if it exists. Open handles stay valid. */
  void deleteFile(String name) throws IOException;

  void sync() throws IOException;

  /** Returns how many more bytes the file system can hold: few, if it is short of inodes. */
  long getFreeBytes() throws IOException;

  /**
   * Returns how much of {@code sizeBytes} a new file can allocate now, which a quota limits
   * although {@link #getFreeBytes} may not show it. The space is free again afterwards. The default
   * is for directories that cannot have a quota.
   */
  default long probeSpace(long sizeBytes) throws IOException {
    return sizeBytes;
  }

  /** Like {@link #getFreeBytes}, but less if a quota leaves less than {@code trialBytes}. */
  default long measureFreeBytes(long trialBytes) throws IOException {
    long freeBytes = getFreeBytes();
    long sizeBytes = Math.min(trialBytes, freeBytes / TRIAL_DIVISOR);
    long allocatedBytes = probeSpace(sizeBytes);
    return allocatedBytes < sizeBytes ? allocatedBytes : freeBytes;
  }

  /** Returns a number that is equal for directories on the same file system of the same host. */
  long getFileSystemId() throws IOException;
}
