package io.sealstore.log.disk;

import io.sealstore.protocol.log.StoredFile;
import java.io.IOException;
import java.util.List;

/** A node's data directory. Creation, renaming and deletion are durable after {@link #sync}. */
public interface Directory {
  /** The unit in which the kernel reads and writes a file, and in which a device tears. */
  int BLOCK_BYTES = 4096;

  /** Starts the name of each file that a storage node keeps for the file service. */
  String STORED_FILE_PREFIX = "stored-";

  /** Returns the file names in ascending order, without the lock file, which nothing may open. */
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

  /** Returns how many more bytes the file system can hold. A quota may allow fewer. */
  long getFreeBytes() throws IOException;

  /**
   * Extends the file {@code name} to {@code sizeBytes} of zeros, which have their space but are not
   * written. It is created if it does not exist.
   *
   * @throws OutOfSpaceException after which the file may hold a part of that space
   */
  void allocateFile(String name, long sizeBytes) throws IOException;

  static String formatStoredFileName(StoredFile file) {
    return STORED_FILE_PREFIX
        + String.join(
            "-",
            Long.toString(file.uploadOffset()),
            Integer.toString(file.stripeIndex()),
            Long.toString(file.sizeBytes()),
            file.hash().toString());
  }
}
