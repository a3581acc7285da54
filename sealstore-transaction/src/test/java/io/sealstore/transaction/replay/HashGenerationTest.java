package io.sealstore.transaction.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashGenerationTest {
  /** Many small tables make groups overflow and wrap around; a reused one has stale rows. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 16, 64, HashGeneration.MAX_ROW_COUNT})
  void findsExactlyTheKeysSinceTheLastClear(int maxRowCount) {
    var random = new SplittableRandom(maxRowCount);
    var generation = new HashGeneration(/* rowWidth= */ 1, maxRowCount);
    int[] expectedRows = IntStream.range(0, maxRowCount).toArray();
    for (int round = 0; round < Math.max(2, 20_000 / maxRowCount); round++) {
      long[] keys = random.longs(maxRowCount).toArray();
      assertThat(Arrays.stream(keys).mapToInt(generation::putRow).toArray())
          .isEqualTo(expectedRows);
      assertThat(generation.isFull()).isTrue();
      assertThat(Arrays.stream(keys).mapToInt(generation::findRow).toArray())
          .isEqualTo(expectedRows);
      assertThat(random.longs(maxRowCount).mapToInt(generation::findRow).max())
          .hasValue(HashGeneration.NO_ROW);

      generation.clearRows();

      assertThat(Arrays.stream(keys).mapToInt(generation::findRow).max())
          .hasValue(HashGeneration.NO_ROW);
    }
  }
}
