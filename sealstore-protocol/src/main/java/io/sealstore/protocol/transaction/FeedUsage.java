package io.sealstore.protocol.transaction;

import io.sealstore.FeedDefinition;

/**
 * How much of its retention a named feed has used.
 *
 * @param isOvertaken whether the log no longer holds the changes after {@code position}
 * @param lagMillis the age of the log after {@code position}
 * @param heldBytes the disk space of that log, in one replica of each stripe
 * @param usedPercent the higher of these two as a share of its limit, or 100 if overtaken
 */
public record FeedUsage(
    FeedDefinition definition,
    long position,
    boolean isOvertaken,
    long lagMillis,
    long heldBytes,
    int usedPercent) {
  /** From this {@code usedPercent} on, {@code status} and {@code SealstoreFeedBehind} warn. */
  public static final int WARNING_PERCENT = 50;
}
