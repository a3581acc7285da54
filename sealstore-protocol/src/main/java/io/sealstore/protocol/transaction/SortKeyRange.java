package io.sealstore.protocol.transaction;

import io.sealstore.Limits;
import java.util.Arrays;

/** The sort keys {@code [from, to)} in unsigned order. An empty {@code to} is unbounded. */
public record SortKeyRange(byte[] from, byte[] to) {
  public static final SortKeyRange ALL = new SortKeyRange(new byte[0], new byte[0]);

  public SortKeyRange {
    // The successor of a sort key is one byte longer.
    Limits.checkLimit("fromSortKeyBytes", from.length, Limits.MAX_SORT_KEY_BYTES + 1);
    Limits.checkLimit("toSortKeyBytes", to.length, Limits.MAX_SORT_KEY_BYTES + 1);
  }

  /** Returns whether the sort key in the given part of {@code bytes} is in this range. */
  public boolean contains(byte[] bytes, int offset, int size) {
    return Arrays.compareUnsigned(bytes, offset, offset + size, from, 0, from.length) >= 0
        && (to.length == 0
            || Arrays.compareUnsigned(bytes, offset, offset + size, to, 0, to.length) < 0);
  }
}
