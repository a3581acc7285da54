package io.sealstore.checker;

import java.util.List;
import java.util.function.Predicate;

/** Searches in lists and arrays. */
final class Search {
  private Search() {}

  /** Returns how many {@code items} match, given that those precede all others. */
  static <T> int countPrefix(List<T> items, Predicate<T> isInPrefix) {
    int low = 0;
    int high = items.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isInPrefix.test(items.get(middle))) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the first index of {@code value}, or -1. */
  static int findIndex(int[] values, int value) {
    for (int index = 0; index < values.length; index++) {
      if (values[index] == value) {
        return index;
      }
    }
    return -1;
  }
}
