package io.sealstore.protocol.transaction;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Bytes;
import io.sealstore.protocol.KeyHashes;
import io.sealstore.protocol.log.Entries;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Validates one record in its {@link RecordFormat}, in place. It trusts nothing that the keys
 * determine: with a wrong hash, replay would miss a conflict, and with a wrong bucket or size it
 * would store the write in another shard or stop.
 */
final class RecordDecoder {
  final int flags;
  final int readEnd;
  final int writeStart;
  final OptionalFields fields;
  final int conflictBytes;
  final WriteSummary writes = new WriteSummary();

  private final byte[] input;
  private final @Nullable List<Mutation> mutations;
  private final int hashCount;

  // The next hash of a key that is also read, and of one that is not.
  private int matchedIndex;
  private int unmatchedIndex;

  /**
   * Adds the record's mutations to {@code mutations}, unless that is null.
   *
   * @throws RuntimeException if {@code input} is not exactly one valid record
   */
  RecordDecoder(byte[] input, @Nullable List<Mutation> mutations) {
    this.input = input;
    this.mutations = mutations;
    flags = input[RecordFormat.FLAGS_OFFSET];
    hashCount = getSize(RecordFormat.HASH_COUNT_OFFSET);
    readEnd = getSize(RecordFormat.READ_END_OFFSET);
    writeStart = getSize(RecordFormat.WRITE_START_OFFSET);
    Limits.checkLimit("readEnd", readEnd, hashCount);
    Limits.checkLimit("writeStart", writeStart, readEnd);
    matchedIndex = writeStart;
    unmatchedIndex = readEnd;

    int runsOffset = getHashOffset(hashCount);
    int runsEnd = runsOffset;
    for (int count = getSize(RecordFormat.RUN_COUNT_OFFSET); count > 0; count--) {
      runsEnd = SortKeyLists.getEndOffset(input, runsEnd + Short.BYTES);
    }
    ByteBuffer rest = Entries.wrap(input).position(runsEnd);
    fields =
        OptionalFields.readFields(rest, flags, Bytes.getLong(input, RecordFormat.SNAPSHOT_OFFSET));
    conflictBytes = rest.position();

    int fragmentOffset = conflictBytes;
    for (int run = runsOffset;
        run != runsEnd;
        run = SortKeyLists.getEndOffset(input, run + Short.BYTES)) {
      fragmentOffset = decodeRun(run, fragmentOffset);
    }
    checkField("recordBytes", input.length, fragmentOffset);
    checkField("writtenHashCount", hashCount - writeStart, writes.count);
    int derivedFlags = RecordFormat.IS_PURGE | RecordFormat.IS_MEMORY_FULL | writes.getFlags();
    checkField("flags", flags & derivedFlags, writes.getFlags());
  }

  static int getHashOffset(int hashIndex) {
    return RecordFormat.FIXED_RECORD_BYTES + hashIndex * Long.BYTES;
  }

  /** Returns the end of the run's fragment. */
  private int decodeRun(int runOffset, int fragmentOffset) {
    int prefixOffset = fragmentOffset + Entries.FRAGMENT_PREFIX_BYTES;
    int prefixSize = Key.checkRecordPrefix(input, prefixOffset);
    long partitionHash = KeyHashes.hashPartition(input, prefixOffset, prefixSize);
    checkField("bucket", getSize(runOffset), BucketRange.getBucket(partitionHash));
    checkField("tag", getSize(fragmentOffset), BucketRange.getBucket(partitionHash));

    // The size of an empty list also serves as that of the empty sort key.
    int keyOffset = runOffset + Short.BYTES;
    int listEnd = SortKeyLists.getEndOffset(input, keyOffset);
    int minSortKeySize = 0;
    if (getSize(keyOffset) != 0) {
      SortKeyLists.checkBodySize(getSize(keyOffset));
      checkField("partitionHash", SortKeyLists.getPartitionHash(input, keyOffset), partitionHash);
      keyOffset += SortKeyLists.FIRST_KEY_OFFSET;
      minSortKeySize = 1;
    }
    int cursor = prefixOffset + prefixSize;
    do {
      int sortKeySize = getSize(keyOffset);
      Limits.checkLimit("sortKeyBytes", sortKeySize, Limits.MAX_SORT_KEY_BYTES);
      Limits.checkLimit("minSortKeyBytes", minSortKeySize, sortKeySize);
      keyOffset += Short.BYTES;
      matchHash(KeyHashes.hashKey(partitionHash, input, keyOffset, sortKeySize));
      cursor = decodeValue(prefixOffset, prefixSize, keyOffset, cursor);
      keyOffset += sortKeySize;
    } while (keyOffset < listEnd);
    checkField("listEnd", listEnd, keyOffset);
    checkField(
        "fragmentBytes", Bytes.getInt(input, fragmentOffset + Short.BYTES), cursor - prefixOffset);
    return cursor;
  }

  private void matchHash(long keyHash) {
    long hash =
        (flags & RecordFormat.IS_PURGE) == 0 ? keyHash : keyHash ^ RecordFormat.PURGE_HASH_MASK;
    if (matchedIndex < readEnd && Bytes.getLong(input, getHashOffset(matchedIndex)) == hash) {
      matchedIndex++;
    } else {
      Limits.checkLimit("hashIndex", unmatchedIndex, hashCount - 1);
      checkField("keyHash", Bytes.getLong(input, getHashOffset(unmatchedIndex++)), hash);
    }
  }

  /** Returns the end of the value whose size field is at {@code offset}. */
  private int decodeValue(int prefixOffset, int prefixSize, int sortKeyOffset, int offset) {
    int sortKeySize = getSize(sortKeyOffset - Short.BYTES);
    int sizeField = Bytes.getInt(input, offset);
    int valueOffset = offset + Integer.BYTES;
    int valueSize = Math.max(0, StoredValues.getValueSize(sizeField));
    Limits.checkLimit("valueBytes", valueSize, Limits.MAX_VALUE_BYTES);
    long millis = StoredValues.readExpiryMillis(input, valueOffset, sizeField);
    Mutation.Kind kind = selectKind(sizeField, millis);
    if (StoredValues.hasExpiry(sizeField)) {
      Mutation.checkMillis(kind, Math.abs(millis));
    }
    writes.addWrite(kind, Math.abs(millis), prefixSize + sortKeySize, valueSize);
    if (mutations != null) {
      byte[] key = Arrays.copyOfRange(input, prefixOffset, prefixOffset + prefixSize + sortKeySize);
      System.arraycopy(input, sortKeyOffset, key, prefixSize, sortKeySize);
      byte[] value = Arrays.copyOfRange(input, valueOffset, valueOffset + valueSize);
      mutations.add(new Mutation(Key.wrapEncoded(key), kind, value, Math.abs(millis)));
    }
    return valueOffset + StoredValues.getBodySize(sizeField);
  }

  private static Mutation.Kind selectKind(int sizeField, long millis) {
    if (StoredValues.hasExpiry(sizeField)) {
      return millis < 0 ? Mutation.Kind.PUT_WITH_TIME_TO_LIVE : Mutation.Kind.PUT_WITH_EXPIRY_TIME;
    }
    if (sizeField < StoredValues.DELETE) {
      checkField("sizeField", sizeField, StoredValues.EXPIRE);
      return Mutation.Kind.EXPIRE;
    }
    return sizeField == StoredValues.DELETE ? Mutation.Kind.DELETE : Mutation.Kind.PUT;
  }

  private int getSize(int offset) {
    return Bytes.getUnsignedShort(input, offset);
  }

  private static void checkField(String name, long actual, long expected) {
    if (actual != expected) {
      throw new IllegalArgumentException(
          name + "=" + actual + " differs from expected=" + expected);
    }
  }
}
