package io.sealstore.checker.history;

import java.util.Arrays;

/**
 * The list at {@code key} as an operation read it. An absent record is an empty list.
 *
 * @param version the position of the last append, or 0 for an empty list
 * @param elements the ids of the operations that appended, oldest first
 */
@SuppressWarnings("ArrayRecordComponent")
public record ListRead(int key, long version, int[] elements) {
  private static final int[] NO_ELEMENTS = {};

  public static ListRead ofAbsentKey(int key) {
    return new ListRead(key, 0, NO_ELEMENTS);
  }

  @Override
  public String toString() {
    return "key=" + key + " version=" + version + " elements=" + Arrays.toString(elements);
  }
}
