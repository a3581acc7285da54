package io.sealstore.transaction.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashGenerationTest {
  /** Many small tables have long chains that end at row 0; a reused one has stale rows. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 16, 64, HashGeneration.MAX_ROW_COUNT})
  void findsExactlyTheKeysSinceTheLastClear(int maxRowCount) {
    var random = new SplittableRandom(maxRowCount);
    var generation = new HashGeneration(maxRowCount);
    int[] expectedRows = IntStream.range(0, maxRowCount).map(number -> 2 * number).toArray();
    for (int round = 0; round < Math.max(2, 20_000 / maxRowCount); round++) {
      long[] keys = random.longs(maxRowCount).toArray();
      assertThat(generation.addRows(keys, 0, maxRowCount, /* position= */ 1))
          .isEqualTo(maxRowCount);
      assertThat(generation.isFull()).isTrue();
      assertThat(Arrays.stream(keys).mapToInt(key -> generation.findRow(key, 0)).toArray())
          .isEqualTo(expectedRows);
      assertThat(random.longs(maxRowCount).mapToInt(key -> generation.findRow(key, 0)).max())
          .hasValue(HashGeneration.NO_ROW);

      generation.clearRows();

      assertThat(Arrays.stream(keys).mapToInt(key -> generation.findRow(key, 0)).max())
          .hasValue(HashGeneration.NO_ROW);
    }
  }

  @Test
  void findsTheNewestRowOfAKeyAboveTheBound() {
    var generation = new HashGeneration(/* maxRowCount= */ 4);
    assertThat(generation.addRows(new long[] {7, 8}, 0, 2, /* position= */ 10)).isEqualTo(2);
    assertThat(generation.addRows(new long[] {7, 9, 8}, 0, 3, /* position= */ 20)).isEqualTo(2);

    assertThat(generation.getPosition(generation.findRow(7, /* bound= */ 9))).isEqualTo(20);
    assertThat(generation.getPosition(generation.findRow(8, /* bound= */ 9))).isEqualTo(10);
    assertThat(generation.findRow(8, /* bound= */ 10)).isEqualTo(HashGeneration.NO_ROW);
  }
}
