package io.sealstore.transaction.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each generation has one row. */
class BatchSearchTest {
  private static final int GENERATION_COUNT = BatchSearch.MAX_AGE + 4;

  private final Generations<HashGeneration> generations =
      new Generations<>(GENERATION_COUNT, () -> new HashGeneration(2, 1));
  private final BatchSearch search = new BatchSearch(generations, /* column= */ 1);

  @Test
  void findsTheHighestValueInOlderGenerationsAboveThePosition() {
    addRows(5, 6, 7, 6, 8);

    search.searchKeys(new long[] {5, 6, 7, 8, 9}, 5, /* lowestPosition= */ 1);

    assertThat(IntStream.range(0, 5).mapToLong(search::getMaxValue))
        .containsExactly(Long.MIN_VALUE, 4L, 3L, Long.MIN_VALUE, Long.MIN_VALUE);
    assertThat(search.coversRowsAbove(1)).isTrue();
    assertThat(search.coversRowsAbove(0)).isFalse();
  }

  @Test
  void coversNoRowsBeyondTheMaxAge() {
    addRows(new long[GENERATION_COUNT]);

    search.searchKeys(new long[] {1}, 1, /* lowestPosition= */ 0);

    assertThat(search.coversRowsAbove(3)).isTrue();
    assertThat(search.coversRowsAbove(2)).isFalse();
  }

  @Test
  void coversNothingAfterTheNewestGenerationChanges() {
    addRows(5, 6);
    search.searchKeys(new long[] {6}, 1, /* lowestPosition= */ 0);

    generations.prepareInsert(3).addRow(7);

    assertThat(search.coversRowsAbove(1)).isFalse();
  }

  /** The positions start at 1. */
  private void addRows(long... keys) {
    for (int index = 0; index < keys.length; index++) {
      generations.prepareInsert(index + 1).addRows(keys, index, index + 1, index + 1);
    }
  }
}
