package io.sealstore.transaction.file;

/**
 * When a reader saves its shard, and in which units. None of this affects an answer.
 *
 * @param minSaveLogBytes the least growth of the log between two savepoints, and before the first
 * @param bufferBytes the mutations that are sorted into one run
 * @param blockBytes the unit of checksums and lookups in a run
 * @param stepBytes the records that one step loads into memory
 * @param minFreeBytes what the file system must keep free, beyond twice the size of the files
 */
public record ShardFileSettings(
    long minSaveLogBytes, int bufferBytes, int blockBytes, int stepBytes, long minFreeBytes) {
  public static final ShardFileSettings DEFAULT =
      new ShardFileSettings(64 << 20, 48 << 20, 4 << 10, 256 << 10, 2L << 30);

  /** Starts no files, and deletes existing ones, since no file system has this much free. */
  public static final ShardFileSettings OFF =
      new ShardFileSettings(Long.MAX_VALUE, 48 << 20, 4 << 10, 256 << 10, Long.MAX_VALUE / 4);

  /** A slow disk holds five buffers, whose arrays can be half as large again as their contents. */
  private static final int HEAP_BYTES_PER_BUFFER_BYTE = 40;

  /**
   * Returns these settings with buffers that together take at most a fifth of {@code heapBytes}.
   */
  public ShardFileSettings withHeapLimit(long heapBytes) {
    int limitedBytes = (int) Math.min(bufferBytes, heapBytes / HEAP_BYTES_PER_BUFFER_BYTE);
    return new ShardFileSettings(
        minSaveLogBytes, limitedBytes, blockBytes, stepBytes, minFreeBytes);
  }

  /** Returns the size of a step of a disk task, which no read or commit waits for. */
  public int getTaskBytes() {
    return 16 * stepBytes;
  }
}
