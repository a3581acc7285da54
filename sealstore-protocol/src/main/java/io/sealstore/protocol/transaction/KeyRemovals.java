package io.sealstore.protocol.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.Limits;
import java.util.ArrayList;
import java.util.List;

/**
 * Shows in the conflict table, which outlasts snapshots, that an idempotency key may have lost a
 * stored outcome (rule 9). A purge writes the key's second hash. Any other removal also deletes
 * {@link IdempotencyRecord#ABSENT_KEY}, and a fence of an absent key does neither.
 */
public final class KeyRemovals {
  private static final Mutation MARKER = Mutation.ofDelete(IdempotencyRecord.ABSENT_KEY);
  private static final byte[] KEY_TABLE =
      IdempotencyRecord.createKey("").getTable().getBytes(UTF_8);

  private KeyRemovals() {}

  /** Returns the reads that conflict with every removal of {@code recordKey}. */
  public static ReadSet createCheck(Key recordKey) {
    long purgeHash = recordKey.getHash() ^ RecordFormat.PURGE_HASH_MASK;
    return new ReadSet(new long[] {MARKER.key().getHash(), purgeHash}, List.of());
  }

  /** Returns whether {@code reads} are such a check, which no refresh can decide. */
  public static boolean isCheck(ReadSet reads) {
    return reads.keyHashes().length == 2 && reads.keyHashes()[0] == MARKER.key().getHash();
  }

  /** Returns the mutations of {@code write}, which replaces the key's {@code stored} record. */
  public static List<Mutation> markReplacement(Mutation write, VersionedValue stored) {
    boolean isUnpurged = !stored.isPresent() && stored.expiryMillis() != Mutation.NO_EXPIRY;
    return isUnpurged ? List.of(write, MARKER) : List.of(write);
  }

  /** Returns {@code record}, with the marker if it deletes idempotency keys. */
  public static TransactionRecord markDeletion(TransactionRecord record) {
    if (!record.hasOnlyDeletes()
        || record.getWriteCount() >= Limits.MAX_RECORD_KEYS
        || !record.hasWriteInto((bytes, offset) -> Key.isInTable(bytes, offset, KEY_TABLE))) {
      return record;
    }
    List<Mutation> mutations = new ArrayList<>(record.mutations());
    mutations.add(MARKER);
    return new TransactionRecord(
        record.id(),
        record.originPosition(),
        record.snapshot(),
        record.reads(),
        mutations,
        List.of());
  }
}
