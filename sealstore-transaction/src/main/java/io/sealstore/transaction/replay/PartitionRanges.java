package io.sealstore.transaction.replay;

import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.SortKeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The union of range reads in one partition, which a check searches by bisection. */
final class PartitionRanges {
  private final long partitionHash;
  private final List<SortKeyRange> ranges = new ArrayList<>(1);

  /**
   * At each index of the sorted {@link #ranges}, the one up to there that ends last. It is built at
   * the first search, which most partitions never need.
   */
  private SortKeyRange @Nullable [] lastEndingRanges;

  private PartitionRanges(long partitionHash) {
    this.partitionHash = partitionHash;
  }

  /** Returns one element per partition, in the order of their first reads. */
  static List<PartitionRanges> groupReads(List<RangeRead> reads) {
    Map<Long, PartitionRanges> groups = new LinkedHashMap<>();
    for (RangeRead read : reads) {
      groups.computeIfAbsent(read.partitionHash(), PartitionRanges::new).ranges.add(read.range());
    }
    return List.copyOf(groups.values());
  }

  static PartitionRanges wrapRead(RangeRead read) {
    var group = new PartitionRanges(read.partitionHash());
    group.ranges.add(read.range());
    return group;
  }

  long getPartitionHash() {
    return partitionHash;
  }

  boolean containsEmptySortKey() {
    return ranges.stream().anyMatch(range -> range.from().length == 0);
  }

  boolean containsSortKey(byte[] bytes, int offset, int size) {
    if (lastEndingRanges == null) {
      lastEndingRanges = sortRanges();
    }
    int low = 0;
    int high = ranges.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      byte[] from = ranges.get(middle).from();
      if (Arrays.compareUnsigned(bytes, offset, offset + size, from, 0, from.length) >= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return lastEndingRanges[low].contains(bytes, offset, size);
  }

  private SortKeyRange[] sortRanges() {
    ranges.sort(Comparator.comparing(SortKeyRange::from, Arrays::compareUnsigned));
    SortKeyRange[] result = ranges.toArray(SortKeyRange[]::new);
    for (int index = 1; index < result.length; index++) {
      byte[] previousEnd = result[index - 1].to();
      byte[] end = result[index].to();
      if (previousEnd.length == 0
          || (end.length > 0 && Arrays.compareUnsigned(end, previousEnd) < 0)) {
        result[index] = result[index - 1];
      }
    }
    return result;
  }
}
