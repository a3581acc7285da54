package io.sealstore.transaction.store;

import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The sizes of a {@link RecordStore}. None of them affects its contents or its traversal order.
 *
 * @param pageBytes the size of an allocator page: a power of two from 4 KiB to 2 MiB
 * @param hashTableBits the base-2 logarithm of the number of tables in a hash index, 1 to 20
 * @param treeNodeBytes the size of a node of an ordered index: a power of two, at least 64
 * @param maxUndoBytes the bound on the memory of overwritten versions, below 8 GiB
 * @param workerRecordCount the backlog of reads and writes from which the worker runs them
 * @param maxBacklogRecordCount the backlog at which the owner waits until it has run
 * @param populator may run tasks on another thread, or drop them. They only map memory in advance
 * @param maxMemoryBytes the most memory that the machine can give the store at present
 */
public record StoreSettings(
    int pageBytes,
    int hashTableBits,
    int treeNodeBytes,
    long maxUndoBytes,
    int workerRecordCount,
    int maxBacklogRecordCount,
    Consumer<Runnable> populator,
    LongSupplier maxMemoryBytes) {
  /** About 50 us of work, several times the cost of waking a thread. */
  private static final int WORKER_RECORD_COUNT = 128;

  /**
   * About 8 ms of work. While the owner waits, only one of the two threads runs, so this exceeds
   * the bursts of a busy log. See journal/decisions/gateway-batches.md.
   */
  private static final int MAX_BACKLOG_RECORD_COUNT = 16_384;

  public static final StoreSettings DEFAULT = new StoreSettings(1 << 20, 12, 512, 4L << 30);

  public StoreSettings(int pageBytes, int hashTableBits, int treeNodeBytes, long maxUndoBytes) {
    this(
        pageBytes,
        hashTableBits,
        treeNodeBytes,
        maxUndoBytes,
        WORKER_RECORD_COUNT,
        MAX_BACKLOG_RECORD_COUNT,
        _ -> {},
        () -> Long.MAX_VALUE);
  }

  public StoreSettings withPopulator(Consumer<Runnable> newPopulator) {
    return new StoreSettings(
        pageBytes,
        hashTableBits,
        treeNodeBytes,
        maxUndoBytes,
        workerRecordCount,
        maxBacklogRecordCount,
        newPopulator,
        maxMemoryBytes);
  }

  public StoreSettings withMaxMemory(LongSupplier newMaxMemoryBytes) {
    return new StoreSettings(
        pageBytes,
        hashTableBits,
        treeNodeBytes,
        maxUndoBytes,
        workerRecordCount,
        maxBacklogRecordCount,
        populator,
        newMaxMemoryBytes);
  }

  /**
   * Returns settings with which a few dozen records cause resizes and splits, and use the worker.
   */
  public static StoreSettings ofTinySizes(long maxUndoBytes) {
    return new StoreSettings(
        4096,
        1,
        64,
        maxUndoBytes,
        /* workerRecordCount= */ 8,
        /* maxBacklogRecordCount= */ 128,
        _ -> {},
        () -> Long.MAX_VALUE);
  }
}
