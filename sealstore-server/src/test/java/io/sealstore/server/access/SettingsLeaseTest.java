package io.sealstore.server.access;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Scheduler;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SettingsLeaseTest {
  private static final int POLLS_PER_LEASE =
      (int) (SettingsLease.DURATION_NANOS / SettingsPoller.INTERVAL_NANOS);

  private static final class ManualClock implements Scheduler {
    long nanos;
    long wallClockMillis;

    @Override
    public long getNanoTime() {
      return nanos;
    }

    @Override
    public long getWallClockMillis() {
      return wallClockMillis;
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      throw new UnsupportedOperationException("the lease has no timer");
    }
  }

  private final ManualClock clock = new ManualClock();
  private final SettingsLease lease =
      new SettingsLease(
          new Environment(
              "gateway-1",
              clock,
              nodeId -> {
                throw new UnsupportedOperationException("nodeId=" + nodeId + " has no peer");
              },
              new SplittableRandom(1)));
  private long lastRequestId;

  @Test
  void countsFromRequestAndNotFromLateReply() {
    runPolls(POLLS_PER_LEASE - 1);
    assertThat(lease.isValid()).isFalse();

    lease.recordReply(1);
    assertThat(lease.isValid()).isTrue();

    runPolls(1);
    lease.recordReply(1);
    assertThat(lease.isValid()).isFalse();
    assertThat(lease.isResuming()).isFalse();
    assertThat(lease.recordRequest(++lastRequestId)).as("the first poll after the end").isTrue();
    runPolls(POLLS_PER_LEASE);
  }

  @Test
  void endsDuringSuspensionAndIgnoresEarlierRequest() {
    runPolls(2);
    lease.recordReply(1);

    clock.wallClockMillis += NANOSECONDS.toMillis(SettingsLease.DURATION_NANOS);
    lease.recordReply(2);

    assertThat(lease.isValid()).isFalse();
    assertThat(lease.isResuming()).isTrue();
    assertThat(lease.recordRequest(++lastRequestId)).isTrue();
    assertThat(lease.isResuming()).isTrue();
    runPolls(POLLS_PER_LEASE);
    assertThat(lease.isResuming()).isFalse();
    lease.recordReply(lastRequestId);
    assertThat(lease.isValid()).isTrue();
  }

  private void runPolls(int pollCount) {
    for (int index = 0; index < pollCount; index++) {
      assertThat(lease.recordRequest(++lastRequestId)).isFalse();
      clock.nanos += SettingsPoller.INTERVAL_NANOS;
      clock.wallClockMillis += NANOSECONDS.toMillis(SettingsPoller.INTERVAL_NANOS);
    }
  }
}
