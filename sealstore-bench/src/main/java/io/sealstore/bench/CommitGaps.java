package io.sealstore.bench;

import io.sealstore.bench.BenchReport.CommitGap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** Finds the times without a commit. Each result has the longest gap that began in each second. */
final class CommitGaps {
  private CommitGaps() {}

  /** The threads must be of one generator, because the timelines of two are not aligned. */
  static List<CommitGap> findGaps(List<BitSet> commitMillisByThread, int endMillis) {
    var commitMillis = new BitSet();
    commitMillisByThread.forEach(commitMillis::or);
    commitMillis.set(endMillis);
    List<CommitGap> gaps = new ArrayList<>();
    int millis = 0;
    while (millis < endMillis) {
      int nextMillis = commitMillis.nextSetBit(millis + 1);
      gaps.add(new CommitGap(millis, nextMillis - millis));
      millis = nextMillis;
    }
    return selectLongestGaps(gaps);
  }

  static List<CommitGap> selectLongestGaps(List<CommitGap> gaps) {
    Map<Long, CommitGap> gapsBySecond = new TreeMap<>();
    for (CommitGap gap : gaps) {
      gapsBySecond.merge(
          gap.startMillis() / 1000,
          gap,
          BinaryOperator.maxBy(Comparator.comparingLong(CommitGap::durationMillis)));
    }
    return List.copyOf(gapsBySecond.values());
  }
}
