package io.sealstore.transaction.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.protocol.transaction.EntryVerdicts;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class VerdictHistoryTest {
  @Test
  void exportsLargeVerdictsInSeparatePages() {
    var history = new VerdictHistory(Long.MAX_VALUE);
    List<EntryVerdicts> verdicts =
        LongStream.rangeClosed(1, 20)
            .mapToObj(offset -> new EntryVerdicts(offset, List.of(), new long[40_000], new long[0]))
            .toList();
    verdicts.forEach(history::addVerdicts);

    assertThat(history.exportPages(/* fromOffset= */ 1, List.of()))
        .allSatisfy(page -> assertThat(page.verdicts()).hasSizeLessThan(2))
        .flatMap(page -> page.verdicts())
        .isEqualTo(verdicts);
  }

  @Test
  void returnsNoVerdictsWithFlippedBit() {
    var verdicts = new EntryVerdicts(9, List.of(), new long[] {5}, new long[] {8});
    var history = new VerdictHistory(Long.MAX_VALUE);
    history.addVerdicts(verdicts);

    for (long[] values : List.of(verdicts.counterValues(), verdicts.partOffsets())) {
      for (int bit = 0; bit < Long.SIZE; bit++) {
        values[0] ^= 1L << bit;
        assertThatThrownBy(() -> history.findVerdicts(9)).hasMessageContaining("offset=9");
        values[0] ^= 1L << bit;
      }
    }
    assertThat(history.findVerdicts(9)).isSameAs(verdicts);
  }
}
