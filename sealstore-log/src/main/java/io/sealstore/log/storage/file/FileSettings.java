package io.sealstore.log.storage.file;

/**
 * The sizes of a storage node's files.
 *
 * @param minFileBytes the capacity of an incarnation's first log file; each next file doubles it
 * @param maxFileBytes the highest capacity of a log file
 * @param chunkBytes the size of one read or write system call, unless a record is larger
 * @param minFreeBytes with less free space, checkpoint entries are refused too
 * @param reserveFileBytes the size of the file that is deleted when free space runs out
 */
public record FileSettings(
    int minFileBytes, int maxFileBytes, int chunkBytes, long minFreeBytes, int reserveFileBytes) {
  public static final FileSettings DEFAULT =
      new FileSettings(1 << 20, 64 << 20, 512 << 10, 32 << 20, 2 << 20);
}
