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
 * @param capacityBytes the space that the node allocates for its log, or 0 for what the log needs
 * @param shareCount the number of storage nodes that divide the free space of the file system
 */
public record FileSettings(
    int blockBytes,
    int minFileBytes,
    int maxFileBytes,
    int chunkBytes,
    long minFreeBytes,
    int reserveFileBytes,
    long capacityBytes,
    int shareCount) {
  public static final FileSettings DEFAULT =
      new FileSettings(Directory.BLOCK_BYTES, 1 << 20, 64 << 20, 512 << 10, 32 << 20, 8 << 20);

  /** Creates settings without a configured capacity. */
  public FileSettings(
      int blockBytes,
      int minFileBytes,
      int maxFileBytes,
      int chunkBytes,
      long minFreeBytes,
      int reserveFileBytes) {
    this(blockBytes, minFileBytes, maxFileBytes, chunkBytes, minFreeBytes, reserveFileBytes, 0, 1);
  }

  public FileSettings withCapacity(long sizeBytes) {
    return new FileSettings(
        blockBytes,
        minFileBytes,
        maxFileBytes,
        chunkBytes,
        minFreeBytes,
        reserveFileBytes,
        sizeBytes,
        shareCount);
  }

  public FileSettings withShareCount(int nodeCount) {
    return new FileSettings(
        blockBytes,
        minFileBytes,
        maxFileBytes,
        chunkBytes,
        minFreeBytes,
        reserveFileBytes,
        capacityBytes,
        nodeCount);
  }

  boolean hasCapacity() {
    return capacityBytes > 0;
  }
}
