package io.sealstore.protocol.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LogRateLimiterTest {
  @Test
  void reportsSuppressedMessagesWithNextAdmittedOne() {
    var limiter = new LogRateLimiter(/* maxCountPerSecond= */ 2);

    LongStream results =
        LongStream.of(0, 1, 2, 999, 1000, 1001, 1002)
            .map(millis -> limiter.admitMessage(MILLISECONDS.toNanos(millis)));

    assertThat(results).containsExactly(0L, 0L, -1L, -1L, 2L, 0L, -1L);
  }
}
