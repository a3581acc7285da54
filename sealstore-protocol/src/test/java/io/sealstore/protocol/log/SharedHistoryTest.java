package io.sealstore.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.log.SharedHistory.LostRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedHistoryTest {
  @Test
  void subtractsOverlappingLostRangesOnce() {
    var history =
        new SharedHistory(
            1,
            1,
            List.of(
                new LostRange(2, 10, 20), new LostRange(3, 50, 100), new LostRange(4, 40, 200)));

    assertThat(history.countEntries(0, 209)).isEqualTo(9 + 20 + 10);
    assertThat(history.countEntries(39, 199)).isZero();
  }
}
