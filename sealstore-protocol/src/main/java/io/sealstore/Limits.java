package io.sealstore;

import java.time.Duration;

/** Size limits of keys, values and transactions. Clients check them and servers enforce them. */
public final class Limits {
  /** Maximum UTF-8 size of a table name. */
  public static final int MAX_TABLE_BYTES = 64;

  /** Maximum size of a partition key. */
  public static final int MAX_PARTITION_KEY_BYTES = 1024;

  /** Maximum size of a sort key. */
  public static final int MAX_SORT_KEY_BYTES = 1024;

  /** Maximum size of a value. */
  public static final int MAX_VALUE_BYTES = 1 << 20;

  /** Maximum size of everything that one transaction writes, including its keys. */
  public static final int MAX_TRANSACTION_BYTES = 8 << 20;

  /** Maximum number of keys and ranges that one transaction reads, and of keys that it writes. */
  public static final int MAX_TRANSACTION_KEYS = 20_000;

  /** Maximum time to live of a record, and maximum lifetime of an idempotency key. */
  public static final Duration MAX_TIME_TO_LIVE = Duration.ofDays(36_500);

  /** How far the deadline of an idempotency key can lie ahead of a call. */
  public static final Duration MAX_TIME_TO_DEADLINE = Duration.ofDays(365);

  /** Maximum size of the result that is stored with an idempotency key. */
  public static final int MAX_STORED_RESULT_BYTES = 64 << 10;

  /** Internal. Maximum number of reads, and of writes, of a record with an idempotency key. */
  public static final int MAX_RECORD_KEYS = MAX_TRANSACTION_KEYS + 1;

  /** Internal. Maximum size of the writes, the hashes of the reads and an idempotency record. */
  public static final int MAX_RECORD_BYTES =
      MAX_TRANSACTION_BYTES
          + MAX_RECORD_KEYS * Long.BYTES
          + MAX_STORED_RESULT_BYTES
          + 2 * MAX_SORT_KEY_BYTES;

  /** Maximum size of one message on the wire. */
  public static final int MAX_FRAME_BYTES = 24 << 20;

  private Limits() {}

  /**
   * Checks {@code value} against {@code limit}.
   *
   * @throws IllegalArgumentException naming {@code name} and both numbers if it is exceeded
   */
  public static void checkLimit(String name, long value, long limit) {
    if (value > limit) {
      throw new IllegalArgumentException(name + "=" + value + " exceeds the limit of " + limit);
    }
  }
}
