package io.sealstore.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequenceMapTest {
  private final SequenceMap<Integer> map = new SequenceMap<>();

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, -150, 0, Long.MAX_VALUE - 300})
  void matchesTreeMapUnderRandomOperations(long firstKey) {
    var random = new SplittableRandom(firstKey);
    var expected = new TreeMap<Long, Integer>();
    for (int step = 0; step < 20_000; step++) {
      long key = firstKey + random.nextInt(300);
      // The map fills and empties in turn, so pages are created and removed.
      if (step / 2500 % 2 == 0 && random.nextBoolean()) {
        expected.put(key, step);
        map.put(key, step);
      } else {
        assertThat(map.remove(key)).isEqualTo(expected.remove(key));
      }
      assertThat(map.get(key ^ 1)).isEqualTo(expected.get(key ^ 1));
      assertThat(map.listValues()).isEqualTo(List.copyOf(expected.values()));
      assertThat(map.isEmpty()).isEqualTo(expected.isEmpty());
    }
  }

  @Test
  void keepsNoPageAfterLastRemoval() {
    map.put(63, 1);
    map.put(64, 2);
    map.remove(63);
    map.remove(64);

    assertThat(map.isEmpty()).isTrue();
  }
}
