package io.sealstore.transaction.gateway.commit;

import io.sealstore.log.client.LogAppender;
import io.sealstore.protocol.transaction.TransactionRecord;

/** Counts the bytes that wait for the log at this gateway, and estimates how long they take. */
public final class CommitBacklog {
  /** The commits that wait for a batch. */
  long queuedBytes;

  /** The large commits whose parts are not all in the log. */
  long uploadBytes;

  private final LogAppender appender;
  private final PayloadUploader uploader;
  private final int maxBatchBytes;

  /** Twice the bytes of the purges that have skipped the queue, less those dequeued since. */
  private long purgeExcessBytes;

  CommitBacklog(LogAppender appender, PayloadUploader uploader, int maxBatchBytes) {
    this.appender = appender;
    this.uploader = uploader;
    this.maxBatchBytes = maxBatchBytes;
  }

  /** See {@link LogAppender#computeLinkDelayNanos}. Batches and parts share the links. */
  public long computeLinkDelayNanos() {
    return appender.computeLinkDelayNanos() + uploader.computeLinkDelayNanos();
  }

  /** Returns how long {@code transaction} would wait for saturated disks or links. */
  long estimateQueueNanos(TransactionRecord transaction) {
    if (canSkipQueue(transaction)) {
      return 0;
    }
    return uploader.shouldSplit(transaction)
        ? uploader.estimateDrainNanos(uploadBytes)
        : appender.estimateDrainNanos(queuedBytes);
  }

  /** Returns whether {@code transaction} goes to the head of the queue. */
  boolean trySkipQueue(TransactionRecord transaction, long sizeBytes) {
    boolean skipsQueue = canSkipQueue(transaction);
    purgeExcessBytes += skipsQueue ? 2 * sizeBytes : 0;
    return skipsQueue;
  }

  void recordDequeue(long sizeBytes) {
    queuedBytes -= sizeBytes;
    purgeExcessBytes = Math.max(0, purgeExcessBytes - sizeBytes);
  }

  /**
   * A purge's timeout is shorter than the queue of a saturated log, and it frees memory. Purges
   * take half of the bytes at most, so a mass expiry starves no client.
   */
  private boolean canSkipQueue(TransactionRecord transaction) {
    return purgeExcessBytes < maxBatchBytes
        && transaction.isPurge()
        && appender.estimateDrainNanos(queuedBytes) > 0;
  }
}
