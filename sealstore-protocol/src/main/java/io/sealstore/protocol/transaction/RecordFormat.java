package io.sealstore.protocol.transaction;

/**
 * The encoding of a {@link TransactionRecord}, both on the wire and in the log. Every reader
 * replays its conflict record, and receives only the fragments of its own shard.
 *
 * <pre>
 * record   = conflictRecord, fragment*
 * conflictRecord = i64 clientId, i32 slot, i64 sequence, i64 snapshot, u16 hashCount, u16 readEnd,
 *            u16 writeStart, u16 runCount, u8 flags, i64 keyHash*, run*,
 *            [i64 originPosition], [u16 rangeCount, range*], [u16 counterCount, counter*],
 *            [validity]
 * run      = u16 bucket, sortKeyList
 * range    = i64 partitionHash, bytes from, bytes to
 * counter  = i64 delta, i64 minimum, [i64 maximum], bytes key
 * bytes    = u16 size, u8*
 * validity = u8 fields, [i64 validUntilMillis], [i64 deadlineMillis, i64 firstCallPosition],
 *            [i64 pinId]
 * fragment = u16 bucket, u32 size, keyPrefix, (i32 sizeField, body)+
 * </pre>
 *
 * <p>The hashes before {@code readEnd} are read and those from {@code writeStart} on are written,
 * so a key that is both is listed once. The hashes on each side of {@code readEnd} are in the order
 * of their mutations. A run holds consecutive mutations of one partition, see {@link SortKeyLists},
 * and has one fragment of {@link StoredValues}. On the wire, a time to live is a negative expiry
 * time.
 *
 * <p>A purge reads its keys, and reads and writes a second hash of each, so that it aborts only
 * other purges (rule 13). A record with a time to live has a validity, even one without fields, so
 * that an obsolete stamp aborts it.
 */
public final class RecordFormat {
  public static final int SLOT_OFFSET = 8;
  public static final int SEQUENCE_OFFSET = 12;
  public static final int SNAPSHOT_OFFSET = 20;
  public static final int HASH_COUNT_OFFSET = 28;
  public static final int READ_END_OFFSET = 30;
  public static final int WRITE_START_OFFSET = 32;
  public static final int RUN_COUNT_OFFSET = 34;
  public static final int FLAGS_OFFSET = 36;
  public static final int FIXED_RECORD_BYTES = 37;

  // The flags of a record.
  public static final int HAS_ORIGIN_POSITION = 1;
  public static final int HAS_RANGES = 2;
  public static final int HAS_COUNTERS = 4;
  public static final int HAS_MAXIMUMS = 8;
  public static final int IS_MEMORY_FULL = 16;
  public static final int HAS_VALIDITY = 32;
  public static final int IS_PURGE = 64;
  public static final int ALL_FLAGS = 127;

  // The fields of a validity.
  static final int HAS_VALID_UNTIL = 1;
  static final int HAS_DEADLINE = 2;
  static final int HAS_PIN = 4;
  static final int ALL_VALIDITY_FIELDS = 7;

  static final long PURGE_HASH_MASK = 0xA0761D6478BD642FL;

  private RecordFormat() {}
}
