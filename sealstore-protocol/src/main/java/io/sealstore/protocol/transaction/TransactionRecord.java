package io.sealstore.protocol.transaction;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.Bytes;
import io.sealstore.protocol.log.Entries;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One commit attempt: what it read at {@code snapshot} and what it writes if that still holds. A
 * record that writes nothing is a cancellation: it returns the verdict of an earlier copy, or else
 * keeps any later copy from taking effect.
 *
 * <p>It is encoded once, in its {@link RecordFormat}. A gateway validates those bytes and copies
 * them into the log. There {@link #reads} and {@link #mutations} decode at each call, and no other
 * accessor does.
 */
public final class TransactionRecord {
  /** A test of the table or the partition key of the encoded key at {@code keyOffset}. */
  @FunctionalInterface
  public interface PartitionPredicate {
    boolean test(byte[] bytes, int keyOffset);
  }

  /** The most keys of one purge. */
  public static final int MAX_PURGE_KEY_COUNT = Limits.MAX_RECORD_KEYS;

  private final TransactionId id;
  private final byte[] encoded;
  private final int conflictBytes;
  private final int keyReadCount;
  private final OptionalFields fields;
  private final WriteSummary writes;

  // Null in a record that was received.
  private final @Nullable ReadSet reads;
  private final @Nullable List<Mutation> mutations;

  /**
   * Encodes a record.
   *
   * @param originPosition a released position that the client knew before it first sent the record.
   *     It is the same in every copy, so every copy lies above it (rule 9). It equals {@code
   *     snapshot} unless a gateway chose the snapshot to check conditions, or refreshed it.
   */
  public TransactionRecord(
      TransactionId id,
      long originPosition,
      long snapshot,
      ReadSet reads,
      List<Mutation> mutations,
      List<CounterUpdate> counterUpdates) {
    this.id = id;
    this.reads = reads;
    this.mutations = mutations;
    this.keyReadCount = reads.keyHashes().length;
    this.fields =
        new OptionalFields(originPosition, reads.ranges(), counterUpdates, reads.validity());
    this.writes = new WriteSummary();
    for (int index = 0; index < mutations.size(); index++) {
      Mutation mutation = mutations.get(index);
      writes.addWrite(
          mutation.kind(),
          mutation.millis(),
          mutation.key().getEncoded().length,
          mutation.value().length);
    }
    checkLimits();
    int flags = fields.computeFlags(snapshot) | writes.getFlags();
    var encoder = new RecordEncoder(id, snapshot, reads.keyHashes(), mutations, fields, flags);
    this.encoded = encoder.output;
    this.conflictBytes = encoder.conflictBytes;
  }

  private TransactionRecord(byte[] encoded) {
    var decoder = new RecordDecoder(encoded, /* mutations= */ null);
    this.id =
        new TransactionId(
            Bytes.getLong(encoded, 0),
            Bytes.getInt(encoded, RecordFormat.SLOT_OFFSET),
            Bytes.getLong(encoded, RecordFormat.SEQUENCE_OFFSET));
    this.encoded = encoded;
    this.conflictBytes = decoder.conflictBytes;
    this.keyReadCount =
        (decoder.flags & RecordFormat.IS_PURGE) == 0 ? decoder.readEnd : decoder.writeStart;
    this.fields = decoder.fields;
    this.writes = decoder.writes;
    this.reads = null;
    this.mutations = null;
    checkLimits();
  }

  /**
   * Validates and takes ownership of the result of {@link #getEncoded}.
   *
   * @throws RuntimeException if it is invalid
   */
  public static TransactionRecord wrapEncoded(byte[] encoded) {
    return new TransactionRecord(encoded);
  }

  /** Returns the cancellation of the attempt {@code id}. */
  public static TransactionRecord ofCancellation(TransactionId id, long originPosition) {
    return new TransactionRecord(
        id, originPosition, originPosition, ReadSet.EMPTY, List.of(), List.of());
  }

  /** Returns the removal of the records of {@code keys}, which are absent at {@code snapshot}. */
  public static TransactionRecord ofPurge(TransactionId id, long snapshot, List<Key> keys) {
    var reads = new ReadSet(keys.stream().mapToLong(Key::getHash).toArray(), List.of());
    return new TransactionRecord(
        id, snapshot, snapshot, reads, keys.stream().map(Mutation::ofExpiry).toList(), List.of());
  }

  /** Returns the start of a {@link Pin}. Any other record that has {@code pinId} ends it. */
  public static TransactionRecord ofPin(
      TransactionId id, long originPosition, long pinId, ReadSet claimedReads) {
    ReadSet reads = claimedReads.withValidity(Validity.UNLIMITED).withPinId(pinId);
    return new TransactionRecord(id, originPosition, originPosition, reads, List.of(), List.of());
  }

  public TransactionRecord withReads(ReadSet newReads) {
    return new TransactionRecord(
        id, originPosition(), snapshot(), newReads, mutations(), counterUpdates());
  }

  /** Returns this record with another snapshot and the same origin position. */
  public TransactionRecord withSnapshot(long newSnapshot) {
    return new TransactionRecord(
        id, originPosition(), newSnapshot, reads(), mutations(), counterUpdates());
  }

  public TransactionId id() {
    return id;
  }

  public long originPosition() {
    return fields.originPosition();
  }

  public long snapshot() {
    return Bytes.getLong(encoded, RecordFormat.SNAPSHOT_OFFSET);
  }

  public Validity validity() {
    return fields.validity();
  }

  public List<CounterUpdate> counterUpdates() {
    return fields.counterUpdates();
  }

  /** Returns the reads. The encoding does not keep the order of their keys. */
  public ReadSet reads() {
    if (reads != null) {
      return reads;
    }
    long[] hashes = new long[keyReadCount];
    Arrays.setAll(hashes, index -> Bytes.getLong(encoded, RecordDecoder.getHashOffset(index)));
    return new ReadSet(hashes, fields.ranges()).withValidity(validity());
  }

  public List<Mutation> mutations() {
    if (mutations != null) {
      return mutations;
    }
    List<Mutation> decoded = new ArrayList<>(writes.count);
    var unused = new RecordDecoder(encoded, decoded);
    return decoded;
  }

  /** Tests the partitions of the mutations and the counters, without decoding them. */
  public boolean hasWriteInto(PartitionPredicate predicate) {
    for (int offset = conflictBytes; offset < encoded.length; ) {
      int prefixOffset = offset + Entries.FRAGMENT_PREFIX_BYTES;
      if (predicate.test(encoded, prefixOffset)) {
        return true;
      }
      offset = prefixOffset + Bytes.getInt(encoded, offset + Short.BYTES);
    }
    for (int index = 0; index < counterUpdates().size(); index++) {
      if (predicate.test(counterUpdates().get(index).key().getEncoded(), 0)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the key of each mutation. */
  public List<Key> listWrittenKeys() {
    List<Key> keys = new ArrayList<>(writes.count);
    for (Mutation mutation : mutations()) {
      keys.add(mutation.key());
    }
    return keys;
  }

  public boolean hasReads() {
    return keyReadCount > 0 || !fields.ranges().isEmpty();
  }

  /** Returns false only if each written key is also among the keys that were read. */
  public boolean hasUnreadWrites() {
    return Bytes.getUnsignedShort(encoded, RecordFormat.HASH_COUNT_OFFSET) > keyReadCount;
  }

  public int getWriteCount() {
    return writes.count + counterUpdates().size();
  }

  public boolean isCancellation() {
    return getWriteCount() == 0 && !isPin();
  }

  public boolean isPin() {
    return getWriteCount() == 0 && validity().pinId() != Validity.NO_PIN && hasReads();
  }

  boolean hasOnlyDeletes() {
    return writes.deleteCount == getWriteCount();
  }

  public boolean isPurge() {
    return writes.expireCount > 0;
  }

  /** Returns whether the reads or a deadline limit the log time of the commit. */
  public boolean dependsOnTime() {
    return validity().isLimited();
  }

  /** Returns whether an expiry time counts from the stamp of the record's batch. */
  public boolean hasTimeToLive() {
    return writes.hasTimeToLive();
  }

  /** Returns the shortest time to live, or {@link Long#MAX_VALUE}. */
  public long getMinTimeToLiveMillis() {
    return writes.minTimeToLiveMillis;
  }

  /** Returns the size that {@link Limits#MAX_RECORD_BYTES} limits. */
  public long getSizeBytes() {
    return (long) keyReadCount * Long.BYTES
        + fields.getSizeBytes()
        + writes.keyBytes
        + writes.valueBytes;
  }

  /** Returns the size of all values. */
  public long getValueBytes() {
    return writes.valueBytes;
  }

  /** Returns the conflict record and the fragments. The array must not be changed. */
  public byte[] getEncoded() {
    return encoded;
  }

  /** Returns the size of the conflict record. */
  public int getConflictBytes() {
    return conflictBytes;
  }

  /** Returns the size of the fragments. */
  public int getPayloadBytes() {
    return encoded.length - conflictBytes;
  }

  /** Appends the conflict record, which must create no counter if {@code isMemoryFull}. */
  public void writeConflictRecord(ByteBuffer output, boolean isMemoryFull) {
    int flagsOffset = output.position() + RecordFormat.FLAGS_OFFSET;
    output.put(encoded, 0, conflictBytes);
    if (isMemoryFull && !counterUpdates().isEmpty()) {
      output.put(flagsOffset, (byte) (output.get(flagsOffset) | RecordFormat.IS_MEMORY_FULL));
    }
  }

  /** Appends the fragments, with each time to live counted from {@code expiryBaseMillis}. */
  public void writeFragments(ByteBuffer output, long expiryBaseMillis) {
    int shift = output.position() - conflictBytes;
    output.put(encoded, conflictBytes, getPayloadBytes());
    for (int offset = conflictBytes; hasTimeToLive() && offset < encoded.length; ) {
      int prefixOffset = offset + Entries.FRAGMENT_PREFIX_BYTES;
      int endOffset = prefixOffset + Bytes.getInt(encoded, offset + Short.BYTES);
      for (offset = prefixOffset + Key.readPrefixSize(encoded, prefixOffset);
          offset < endOffset; ) {
        int sizeField = Bytes.getInt(encoded, offset);
        long millis = StoredValues.readExpiryMillis(encoded, offset + Integer.BYTES, sizeField);
        offset += Integer.BYTES + StoredValues.getBodySize(sizeField);
        if (millis < 0) {
          output.putLong(shift + offset - Long.BYTES, expiryBaseMillis - millis);
        }
      }
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TransactionRecord record && Arrays.equals(encoded, record.encoded);
  }

  @Override
  public int hashCode() {
    return id.hashCode();
  }

  @Override
  public String toString() {
    return "TransactionRecord(%s snapshot=%s keyHashes=%s %s mutations=%s)"
        .formatted(id, snapshot(), Arrays.toString(reads().keyHashes()), fields, mutations());
  }

  private void checkLimits() {
    Limits.checkLimit("readCount", keyReadCount + fields.ranges().size(), Limits.MAX_RECORD_KEYS);
    Limits.checkLimit("writeCount", getWriteCount(), Limits.MAX_RECORD_KEYS);
    Limits.checkLimit("transactionBytes", getSizeBytes(), Limits.MAX_RECORD_BYTES);
  }
}
