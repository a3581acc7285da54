package io.sealstore.log.sequencer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.client.Append;
import io.sealstore.log.sequencer.BindQueues.QueuedRequest;
import io.sealstore.protocol.message.LogMessage.BindRequest;
import io.sealstore.protocol.message.LogMessage.GrantRequest;
import org.junit.jupiter.api.Test;

class BindQueuesTest {
  private final BindQueues queues = new BindQueues(2);
  private final QueuedRequest batch = createRequest(/* stripeIndex= */ 0, /* recordCount= */ 1);
  private final QueuedRequest chunk = createRequest(/* stripeIndex= */ 1, Append.EXCLUSIVE);

  @Test
  void letsExclusiveEntryWaitForItsStripe() {
    startRound(0, batch, chunk);

    assertThat(queues.selectQueue(0).remove()).isEqualTo(batch);
    assertThat(queues.hasDueRequests()).isFalse();
    assertThat(queues.selectQueue(1)).containsExactly(chunk);
  }

  @Test
  void bindsExclusiveEntryThatIsOld() {
    startRound(SECONDS.toNanos(1), batch, chunk);

    assertThat(queues.dropDueRequests()).isEqualTo(2);
  }

  @Test
  void bindsExclusiveEntryOfIdleLogAtOnce() {
    startRound(0, chunk);

    assertThat(queues.hasDueRequests()).isTrue();
  }

  private void startRound(long nowNanos, QueuedRequest... requests) {
    for (QueuedRequest request : requests) {
      queues.addRequest(request);
    }
    queues.promoteExclusiveRequests(nowNanos);
  }

  private static QueuedRequest createRequest(int stripeIndex, int recordCount) {
    var batch = new GrantRequest(1, 1, 1, 0, new byte[0]);
    return new QueuedRequest(
        null,
        new StagingGateway(),
        new BindRequest(batch, stripeIndex, recordCount, false, /* stampMillis= */ 0),
        0);
  }
}
