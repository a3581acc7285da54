package io.sealstore.client;

import static io.sealstore.client.internal.ScriptedCluster.getFailure;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultEventLoop;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Calls that race with the end of the event loop. */
class ClientThreadTest {
  @Test
  void failsCallWhoseTaskIsQueuedAfterLastPass() {
    var isRaceDue = new AtomicBoolean();
    var eventLoop =
        new DefaultEventLoop() {
          // The loop ends between Netty's check of its state and the offer of the task.
          @Override
          protected void addTask(Runnable task) {
            if (isRaceDue.getAndSet(false)) {
              shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
            } else {
              super.addTask(task);
            }
          }
        };
    ClientConfig config = ClientConfig.ofGateways("127.0.0.1:1");
    AsyncSealstoreClient client =
        new ClientThread(eventLoop, config.toClusterAddresses(), config.listGatewayIds())
            .createConnection(0, null)
            .createClient();

    isRaceDue.set(true);
    var result = client.fetchLatestPosition(TransactionOptions.DEFAULT);

    assertThat(getFailure(result, NotAppliedException.class).getReason())
        .isEqualTo(NotAppliedException.Reason.CLOSED);
  }
}
