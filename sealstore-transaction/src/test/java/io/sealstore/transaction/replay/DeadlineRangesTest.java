package io.sealstore.transaction.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DeadlineRangesTest {
  private final DeadlineRanges ranges = new DeadlineRanges();

  /** The bounds are part of the log format, because they decide which gap is filled next. */
  @Test
  void mergesOverlappingRangesButNotAdjacentOnes() {
    ranges.addRanges(new long[] {30, 35, 10, 19, 20, 25, 50, 60}, /* maxMillis= */ 55, 0);
    assertThat(ranges.exportBounds()).containsExactly(10, 19, 20, 25, 30, 35, 50, 55);

    ranges.addRanges(new long[] {25, 50}, /* maxMillis= */ 55, 0);
    assertThat(ranges.exportBounds()).containsExactly(10, 19, 20, 55);
  }

  @Test
  void containsEveryAddedDeadlineInBoundedSortedRanges() {
    var random = new Random(1);
    var addedDeadlines = new BitSet();
    for (int count = 0; count < 500; count++) {
      int millis = random.nextInt(100_000);
      ranges.addDeadline(millis, /* logTimeMillis= */ 100L * count);
      addedDeadlines.set(millis);

      assertThat(addedDeadlines.stream().allMatch(ranges::containsDeadline)).isTrue();
      assertThat(ranges.exportBounds())
          .isSorted()
          .hasSize(2 * Math.min(addedDeadlines.cardinality(), DeadlineRanges.MAX_RANGE_COUNT));
    }
  }
}
