package io.sealstore.client.internal.transaction;

import java.util.ArrayList;
import java.util.List;

/** Most attempts have a single read, so a list of their reads copies nothing until the second. */
final class AppendLists {
  private AppendLists() {}

  /**
   * Returns {@code list} followed by {@code elements}. The result replaces both arguments, and can
   * be either: an {@link ArrayList} among them may be changed by this or a later call.
   */
  static <T> List<T> appendAll(List<T> list, List<T> elements) {
    if (list.isEmpty()) {
      return elements;
    }
    List<T> result = list instanceof ArrayList ? list : new ArrayList<>(list);
    result.addAll(elements);
    return result;
  }
}
