package io.sealstore.client.internal.transaction;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.Claim;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.SortKeyRange;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reduces any attempt to a {@link Claim} within its limits that still covers all reads. */
final class Claims {
  private Claims() {}

  /**
   * Claims the first of {@code writtenKeys}. If it omits some, it claims the first of {@code
   * refusedHashes} too, the causes of the refusals for a reservation.
   */
  static Claim createClaim(
      ReadSet reads,
      List<Key> writtenKeys,
      List<Long> refusedHashes,
      long attemptNanos,
      boolean isStarving) {
    boolean hasOmittedWrites = writtenKeys.size() > Claim.MAX_WRITE_COUNT;
    return new Claim(
        reads.ranges().size() > Claim.MAX_RANGE_COUNT ? mergeRanges(reads) : reads,
        writtenKeys.stream().limit(Claim.MAX_WRITE_COUNT).toList(),
        refusedHashes.stream()
            .limit(hasOmittedWrites ? Claim.MAX_WRITE_COUNT : 0)
            .mapToLong(Long::longValue)
            .toArray(),
        (int) Math.min(NANOSECONDS.toMicros(attemptNanos), Integer.MAX_VALUE),
        isStarving);
  }

  private static ReadSet mergeRanges(ReadSet reads) {
    Map<Long, RangeRead> readsByPartition = new LinkedHashMap<>();
    for (RangeRead read : reads.ranges()) {
      readsByPartition.merge(read.partitionHash(), read, Claims::createEnclosingRead);
    }
    return new ReadSet(
        reads.keyHashes(), List.copyOf(readsByPartition.values()), reads.optionalValidity());
  }

  private static RangeRead createEnclosingRead(RangeRead left, RangeRead right) {
    SortKeyRange first = left.range();
    SortKeyRange second = right.range();
    boolean startsEarlier = Arrays.compareUnsigned(first.from(), second.from()) < 0;
    boolean endsLater =
        first.to().length == 0
            || (second.to().length > 0 && Arrays.compareUnsigned(first.to(), second.to()) > 0);
    return new RangeRead(
        left.partitionHash(),
        new SortKeyRange(
            (startsEarlier ? first : second).from(), (endsLater ? first : second).to()));
  }
}
