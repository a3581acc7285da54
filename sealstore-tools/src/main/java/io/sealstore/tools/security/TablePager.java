package io.sealstore.tools.security;

import io.sealstore.client.NotAppliedException;
import io.sealstore.client.SnapshotClient.TableCursor;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Visits a table with a new snapshot for each page. One snapshot may not last for a whole scan of
 * evicted records, and a scan that started again would load the same ones.
 */
final class TablePager {
  /** The items of one page, and the start of the next. */
  record Page<T>(List<T> items, Optional<TableCursor> next) {}

  private static final int MAX_ATTEMPT_COUNT = 10;

  private TablePager() {}

  /** Returns false as soon as {@code visitor} has, and otherwise true after the last page. */
  static <T> boolean visitPages(Function<TableCursor, Page<T>> reader, Predicate<List<T>> visitor) {
    for (Optional<TableCursor> cursor = Optional.of(TableCursor.START); cursor.isPresent(); ) {
      Page<T> page = readPage(reader, cursor.get());
      if (!visitor.test(page.items())) {
        return false;
      }
      cursor = page.next();
    }
    return true;
  }

  private static <T> Page<T> readPage(Function<TableCursor, Page<T>> reader, TableCursor cursor) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return reader.apply(cursor);
      } catch (NotAppliedException e) {
        if (e.getReason() != NotAppliedException.Reason.SNAPSHOT_TOO_OLD
            || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }
}
