package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;

/**
 * The sizes of a storage node's files.
 *
 * @param blockBytes the most that a torn write destroys; each group starts at a multiple of it
 * @param minFileBytes the capacity of an incarnation's first log file; each next file doubles it
 * @param maxFileBytes the highest capacity of a log file
 * @param chunkBytes the size of one read or write system call, unless a record is larger
 * @param minFreeBytes with less free space, checkpoint entries are refused too
 * @param reserveFileBytes the size of the file that is deleted when free space runs out
 */
public record FileSettings(
    int blockBytes,
    int minFileBytes,
    int maxFileBytes,
    int chunkBytes,
    long minFreeBytes,
    int reserveFileBytes) {
  public static final FileSettings DEFAULT =
      new FileSettings(Directory.BLOCK_BYTES, 1 << 20, 64 << 20, 512 << 10, 32 << 20, 8 << 20);
}
