package io.sealstore.protocol.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Shows in the conflict table, which outlasts snapshots, that an idempotency key may have lost a
 * stored outcome (rule 9). A purge writes the key's second hash. Any other removal also deletes the
 * key's <b>marker</b>, which never has a record. A fence of an absent key does neither.
 */
public final class KeyRemovals {
  /** The gateways of earlier versions write no marker. */
  public static final int FIRST_VERSION = 6;

  private static final byte[] KEY_TABLE =
      IdempotencyRecord.createKey("").getTable().getBytes(UTF_8);
  private static final String MARKER_TABLE = "removed";
  private static final Key FIRST_MARKER = createMarker(0);

  /** Is never written, and so identifies a check. */
  private static final long CHECK_HASH =
      Key.ofSystemTable(MARKER_TABLE, new byte[0], new byte[0]).getHash();

  private KeyRemovals() {}

  /** Returns the reads that conflict with every removal of {@code recordKey}. */
  public static ReadSet createCheck(Key recordKey) {
    long purgeHash = recordKey.getHash() ^ RecordFormat.PURGE_HASH_MASK;
    long markerHash = createMarker(recordKey.getHash()).getHash();
    return new ReadSet(new long[] {CHECK_HASH, markerHash, purgeHash}, List.of());
  }

  /** Returns whether {@code reads} are such a check, which no refresh can decide. */
  public static boolean isCheck(ReadSet reads) {
    return reads.keyHashes().length > 0 && reads.keyHashes()[0] == CHECK_HASH;
  }

  public static boolean isMarker(Key key) {
    return FIRST_MARKER.hasSameTable(key.getEncoded());
  }

  /** Returns the mutations of {@code write}, which replaces the key's {@code stored} record. */
  public static List<Mutation> markReplacement(Mutation write, VersionedValue stored) {
    boolean isUnpurged = !stored.isPresent() && stored.expiryMillis() != Mutation.NO_EXPIRY;
    return isUnpurged ? List.of(write, deleteMarker(write)) : List.of(write);
  }

  /**
   * Adds the markers if {@code record} deletes idempotency keys. Every client's pages have space
   * for them.
   */
  public static TransactionRecord markDeletion(TransactionRecord record) {
    long count = record.getWriteCount();
    if (!record.hasOnlyDeletes()
        || 2 * count > Limits.MAX_RECORD_KEYS
        || record.getSizeBytes() + count * FIRST_MARKER.getEncoded().length
            > Limits.MAX_RECORD_BYTES
        || !record.hasWriteInto((bytes, offset) -> Key.isInTable(bytes, offset, KEY_TABLE))) {
      return record;
    }
    List<Mutation> deletes = record.mutations();
    List<Mutation> mutations = new ArrayList<>(deletes);
    deletes.forEach(delete -> mutations.add(deleteMarker(delete)));
    return new TransactionRecord(
        record.id(),
        record.originPosition(),
        record.snapshot(),
        record.reads(),
        mutations,
        List.of());
  }

  private static Mutation deleteMarker(Mutation removal) {
    return Mutation.ofDelete(createMarker(removal.key().getHash()));
  }

  private static Key createMarker(long keyHash) {
    byte[] partition = ByteBuffer.allocate(Long.BYTES).putLong(keyHash).array();
    return Key.ofSystemTable(MARKER_TABLE, partition, new byte[0]);
  }
}
