package io.sealstore.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ThrottleTest {
  private static final int OFFERED_PER_MILLI = 100;

  private final Throttle throttle = new Throttle();
  private final SplittableRandom random = new SplittableRandom(1);
  private long nowMillis;

  @Test
  void sendsLittleMoreThanGatewayAdmits() {
    countSentRequests(1000, /* admittedPerMilli= */ 25);

    assertThat(countSentRequests(1000, 25)).isBetween(27_000, 40_000);
  }

  @Test
  void sendsEverythingWithinOneSecondAfterTotalRefusal() {
    assertThat(countSentRequests(2000, /* admittedPerMilli= */ 0)).isLessThan(30_000);
    countSentRequests(1000, OFFERED_PER_MILLI);

    assertThat(countSentRequests(100, OFFERED_PER_MILLI)).isEqualTo(100 * OFFERED_PER_MILLI);
  }

  private int countSentRequests(int durationMillis, int admittedPerMilli) {
    int totalCount = 0;
    for (int step = 0; step < durationMillis; step++, nowMillis++) {
      int sentCount = 0;
      for (int count = 0; count < OFFERED_PER_MILLI; count++) {
        if (throttle.allowsRequest(MILLISECONDS.toNanos(nowMillis), random)) {
          throttle.recordAnswer(++sentCount <= admittedPerMilli);
        }
      }
      totalCount += sentCount;
    }
    return totalCount;
  }
}
