package io.sealstore.transaction.replay;

import static io.sealstore.transaction.replay.BatchSearch.NO_VALUE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each generation has one row. */
class BatchSearchTest {
  private final Generations<HashGeneration> generations =
      new Generations<>(/* maxGenerationCount= */ 10, () -> new HashGeneration(1));
  private final BatchSearch search = new BatchSearch(generations);

  @Test
  void findsTheNewestRowOfEachKeyInTheOlderGenerationsAboveItsBound() {
    addRows(5, 6, 7, 6, 8);

    search.startSearch(new long[] {5, 6, 8, 9, 5, 7, 7}, 7);
    search.addKeys(0, 4, /* bound= */ Long.MIN_VALUE);
    search.addKeys(4, 6, /* bound= */ 2);
    search.addKeys(6, 7, /* bound= */ 3);
    search.searchOlderGenerations();

    assertThat(IntStream.range(0, 7).mapToLong(search::getValue))
        .containsExactly(1L, 4L, NO_VALUE, NO_VALUE, NO_VALUE, 3L, NO_VALUE);
  }

  @Test
  void isCurrentUntilTheNewestGenerationChanges() {
    addRows(5, 6);
    assertThat(search.isCurrent()).isFalse();

    search.startSearch(new long[] {6}, 1);
    assertThat(search.isCurrent()).isTrue();

    generations.prepareInsert(3).addRows(new long[] {7}, 0, 1, 3);
    assertThat(search.isCurrent()).isFalse();
  }

  /** The positions start at 1. */
  private void addRows(long... keys) {
    for (int index = 0; index < keys.length; index++) {
      generations.prepareInsert(index + 1).addRows(keys, index, index + 1, index + 1);
    }
  }
}
