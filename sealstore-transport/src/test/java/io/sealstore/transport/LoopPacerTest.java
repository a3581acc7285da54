package io.sealstore.transport;

import static io.sealstore.transport.LoopPacer.MIN_PEER_COUNT;
import static io.sealstore.transport.LoopPacer.MIN_WRITE_COUNT;
import static io.sealstore.transport.LoopPacer.PERIOD_NANOS;
import static io.sealstore.transport.LoopPacer.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopPacerTest {
  private final LoopPacer pacer = new LoopPacer();

  @Test
  void delaysShortIterationOfBusyHostWithManyPeers() {
    runWindow(MIN_PEER_COUNT, MIN_WRITE_COUNT);

    assertThat(pacer.finishIteration(WINDOW_NANOS + 100)).isEqualTo(PERIOD_NANOS - 100);
    assertThat(pacer.finishIteration(WINDOW_NANOS + 3 * PERIOD_NANOS)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"15, 10000", "200, 299"})
  void neverDelaysHostWithFewPeersOrWrites(int peerCount, int writeCount) {
    runWindow(peerCount, writeCount);

    assertThat(pacer.finishIteration(WINDOW_NANOS + 100)).isZero();
  }

  @Test
  void stopsDelayingAfterIdleWindow() {
    runWindow(MIN_PEER_COUNT, MIN_WRITE_COUNT);
    pacer.finishIteration(2 * WINDOW_NANOS);

    assertThat(pacer.finishIteration(2 * WINDOW_NANOS + 100)).isZero();
  }

  private void runWindow(int peerCount, int writeCount) {
    long[] windowEnds = new long[peerCount];
    for (int index = 0; index < writeCount; index++) {
      windowEnds[index % peerCount] = pacer.recordWrite(windowEnds[index % peerCount]);
    }
    pacer.finishIteration(WINDOW_NANOS);
  }
}
