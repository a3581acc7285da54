package io.sealstore.client.inspect;

import io.sealstore.protocol.transaction.Verdict;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One offset of the log. Digests are hexadecimal, and a value that its node lacks is null.
 *
 * @param kind {@link #NO_OP}, {@code BATCH}, or the kind of an entry of a checkpoint or a split
 *     commit
 * @param time the commit time of the records of a batch
 * @param entryDigest the SHA-256 of the stored entry
 * @param verdictDigest covers all verdicts through this offset, and is equal on all readers
 * @param recordDigest covers the records of {@code shard} after this offset
 */
public record LogEntry(
    long offset,
    long epoch,
    String kind,
    @Nullable Instant time,
    @Nullable String entryDigest,
    @Nullable String verdictDigest,
    int shard,
    @Nullable String recordDigest,
    List<LogRecord> records) {
  public static final String NO_OP = "NO_OP";

  /**
   * One transaction record.
   *
   * @param outcomePosition {@code position}, unless this is a later copy, where it is that of the
   *     first copy's outcome, or a conflict, where it is that of the conflicting write
   */
  public record LogRecord(
      long position,
      String transactionId,
      @Nullable Verdict verdict,
      @Nullable Long outcomePosition) {}
}
