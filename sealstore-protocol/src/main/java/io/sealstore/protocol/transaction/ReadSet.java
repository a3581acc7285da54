package io.sealstore.protocol.transaction;

import io.sealstore.Limits;
import java.util.List;

/**
 * What a transaction read: the hashes of single keys, present or absent, and scanned ranges.
 *
 * @param optionalValidity empty unless the reads depend on time, so that others pay one byte
 */
public record ReadSet(long[] keyHashes, List<RangeRead> ranges, List<Validity> optionalValidity) {
  public static final ReadSet EMPTY = new ReadSet(new long[0], List.of());

  public ReadSet {
    Limits.checkLimit("readCount", keyHashes.length + ranges.size(), Limits.MAX_RECORD_KEYS);
    Limits.checkLimit("validityCount", optionalValidity.size(), 1);
  }

  /** Creates reads that do not depend on time. */
  public ReadSet(long[] keyHashes, List<RangeRead> ranges) {
    this(keyHashes, ranges, List.of());
  }

  public Validity validity() {
    return optionalValidity.isEmpty() ? Validity.UNLIMITED : optionalValidity.get(0);
  }

  public long getValidUntilMillis() {
    return validity().validUntilMillis();
  }

  public ReadSet withValidity(Validity validity) {
    return new ReadSet(keyHashes, ranges, validity.isLimited() ? List.of(validity) : List.of());
  }

  /** Returns these reads with a {@code validUntilMillis} of at most {@code millis}. */
  public ReadSet limitValidUntil(long millis) {
    Validity old = validity();
    return millis >= old.validUntilMillis()
        ? this
        : withValidity(
            new Validity(millis, old.deadlineMillis(), old.firstCallPosition(), old.pinId()));
  }

  public ReadSet withDeadline(long deadlineMillis, long firstCallPosition) {
    Validity old = validity();
    return withValidity(
        new Validity(old.validUntilMillis(), deadlineMillis, firstCallPosition, old.pinId()));
  }

  public ReadSet withPinId(long pinId) {
    Validity old = validity();
    return pinId == old.pinId()
        ? this
        : withValidity(
            new Validity(
                old.validUntilMillis(), old.deadlineMillis(), old.firstCallPosition(), pinId));
  }

  /** Returns what these reads count towards {@link Limits#MAX_RECORD_BYTES}. */
  public long getSizeBytes() {
    long sizeBytes = (long) keyHashes.length * Long.BYTES;
    for (int index = 0; index < ranges.size(); index++) {
      sizeBytes += ranges.get(index).getSizeBytes();
    }
    return sizeBytes;
  }

  /** Returns the number of keys and ranges. */
  public int getCount() {
    return keyHashes.length + ranges.size();
  }

  public boolean isEmpty() {
    return keyHashes.length == 0 && ranges.isEmpty();
  }
}
