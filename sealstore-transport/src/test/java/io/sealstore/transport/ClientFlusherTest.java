package io.sealstore.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClientFlusherTest implements Scheduler {
  private final ClientFlusher flusher = new ClientFlusher(this);
  private final List<Long> timerDelaysNanos = new ArrayList<>();
  private long nowNanos;
  private int writeCount;

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public long getWallClockMillis() {
    return 0;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    timerDelaysNanos.add(delayNanos);
  }

  @Test
  void neverDelaysSingleConnection() {
    runBatch(/* connectionCount= */ 1, /* messagesPerConnection= */ 500);
    runBatch(1, 500);

    assertThat(writeCount).isEqualTo(2);
  }

  @Test
  void neverDelaysConnectionsWithOneMessageEach() {
    runBatch(/* connectionCount= */ 500, /* messagesPerConnection= */ 1);
    runBatch(500, 1);

    assertThat(writeCount).isEqualTo(1000);
  }

  @Test
  void delaysRoundAfterManySharedConnectionsByAtMostMaxInterval() {
    runBatch(/* connectionCount= */ 500, /* messagesPerConnection= */ 3);
    runBatch(1, 1);
    flusher.flushIfDue();

    assertThat(writeCount).isEqualTo(500);
    assertThat(timerDelaysNanos).containsExactly(ClientFlusher.MAX_INTERVAL_NANOS);

    nowNanos = ClientFlusher.MAX_INTERVAL_NANOS;
    flusher.flushIfDue();
    runBatch(1, 1);
    assertThat(writeCount).isEqualTo(502);
  }

  private void runBatch(int connectionCount, int messagesPerConnection) {
    for (int connection = 0; connection < connectionCount; connection++) {
      flusher.addWrite(() -> writeCount++);
      for (int message = 0; message < messagesPerConnection; message++) {
        flusher.recordMessage();
      }
    }
    flusher.flushIfDue();
  }
}
