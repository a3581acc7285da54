package io.sealstore.transaction.format;

/**
 * What a gateway adds to a batch from outside the log, so that replay needs only the log.
 *
 * @param timeMillis the log time of the batch, which has passed
 * @param expiryBaseMillis the time from which a time to live counts, which has not passed
 * @param isMemoryFull whether the records must not create counters
 */
public record BatchStamp(long timeMillis, long expiryBaseMillis, boolean isMemoryFull) {
  /** No time, and no restriction. */
  public static final BatchStamp NONE = new BatchStamp(0, 0, false);
}
