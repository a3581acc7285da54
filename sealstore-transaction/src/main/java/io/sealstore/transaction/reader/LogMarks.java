package io.sealstore.transaction.reader;

import io.sealstore.transaction.file.VerdictPage.LogMark;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** A bounded sample of the untrimmed log, which converts between offsets, sizes and times. */
final class LogMarks {
  private static final int MAX_COUNT = 1024;

  /** Ascending by offset and size. A reset can lower the time. */
  private final List<LogMark> marks = new ArrayList<>();

  List<LogMark> listMarks() {
    return List.copyOf(marks);
  }

  /** Ignores a mark that does not follow the last one. */
  void addMark(LogMark mark) {
    if (marks.isEmpty() || mark.offset() > marks.getLast().offset()) {
      marks.add(mark);
      if (marks.size() > MAX_COUNT) {
        marks.remove(findDensestIndex());
      }
    }
  }

  /** Keeps the marks after which the log is complete. */
  void discardBelow(long firstOffset) {
    while (!marks.isEmpty() && marks.getFirst().offset() + 1 < firstOffset) {
      marks.removeFirst();
    }
  }

  Optional<LogMark> findFirst(Predicate<LogMark> condition) {
    return marks.stream().filter(condition).findFirst();
  }

  /** Returns the mark before the first one that fails {@code condition}. */
  Optional<LogMark> findLastOfPrefix(Predicate<LogMark> condition) {
    return marks.stream().takeWhile(condition).reduce((_, later) -> later);
  }

  /** Returns the mark whose removal leaves the smallest gap in offsets, size and time. */
  private int findDensestIndex() {
    LogMark first = marks.getFirst();
    LogMark last = marks.getLast();
    double offsetSpan = (double) (last.offset() - first.offset());
    double byteSpan = 1.0 + last.logBytes() - first.logBytes();
    double timeSpan = 1.0 + Math.abs(last.timeMillis() - first.timeMillis());
    int densestIndex = 1;
    double minGap = Double.MAX_VALUE;
    for (int index = 1; index < marks.size() - 1; index++) {
      LogMark before = marks.get(index - 1);
      LogMark after = marks.get(index + 1);
      double gap =
          (after.offset() - before.offset()) / offsetSpan
              + (after.logBytes() - before.logBytes()) / byteSpan
              + Math.abs(after.timeMillis() - before.timeMillis()) / timeSpan;
      if (gap < minGap) {
        minGap = gap;
        densestIndex = index;
      }
    }
    return densestIndex;
  }
}
