package io.sealstore.log.disk;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A file of zeros whose space a role takes back when another program fills the file system or a
 * quota. Its methods block, so they run in disk tasks.
 *
 * @param emptyFileCount the number of further files, which reserve only their inodes
 */
public record ReserveFile(String name, int sizeBytes, int emptyFileCount) {
  /** Allocates the file unless it is complete. The file system must have room for it. */
  public void allocateSpace(Directory directory) throws IOException {
    try (DiskFile file = directory.openFile(name)) {
      if (file.getSize() < sizeBytes) {
        file.write(ByteBuffer.allocate(sizeBytes), 0);
        file.sync();
      }
    }
    for (int index = 0; index < emptyFileCount; index++) {
      directory.openFile(getEmptyFileName(index)).close();
    }
  }

  /** Deletes the reserve files of all roles, for a write that they all wait for. */
  public static void releaseAll(Directory directory) throws IOException {
    for (String fileName : directory.listFiles()) {
      if (fileName.endsWith(".reserve")) {
        directory.deleteFile(fileName);
      }
    }
  }

  /** Deletes the file if the file system or a quota leaves less than its size. */
  public void releaseIfExhausted(Directory directory) throws IOException {
    releaseIfExhausted(directory, directory.measureFreeBytes(sizeBytes));
  }

  /** Deletes the file if {@code freeBytes} is less than its size. */
  public void releaseIfExhausted(Directory directory, long freeBytes) throws IOException {
    if (freeBytes < sizeBytes) {
      directory.deleteFile(name);
      for (int index = 0; index < emptyFileCount; index++) {
        directory.deleteFile(getEmptyFileName(index));
      }
    }
  }

  private String getEmptyFileName(int index) {
    return "inode-" + index + "." + name;
  }
}
