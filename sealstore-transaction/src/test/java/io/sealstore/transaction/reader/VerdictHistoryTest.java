package io.sealstore.transaction.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.protocol.transaction.EntryVerdicts;
import java.util.List;
import org.junit.jupiter.api.Test;

class VerdictHistoryTest {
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
