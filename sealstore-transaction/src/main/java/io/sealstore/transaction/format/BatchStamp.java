package io.sealstore.transaction.format;

import io.sealstore.log.client.BarrierTime;

/**
 * What a gateway adds to a batch from outside the log, so that replay needs only the log.
 *
 * @param timeMillis the commit time of the batch, which replay ignores
 * @param expiryBaseMillis the time from which a time to live counts, which has not passed
 * @param isMemoryFull whether the records must not create counters
 * @param barrierTime the round whose {@code passedMillis} advances log time (rule 13)
 */
public record BatchStamp(
    long timeMillis, long expiryBaseMillis, boolean isMemoryFull, BarrierTime barrierTime) {
  /** No time, and no restriction. */
  public static final BatchStamp NONE = new BatchStamp(0, 0, false);

  /** Creates a stamp that does not advance log time. */
  public BatchStamp(long timeMillis, long expiryBaseMillis, boolean isMemoryFull) {
    this(timeMillis, expiryBaseMillis, isMemoryFull, BarrierTime.NONE);
  }
}
