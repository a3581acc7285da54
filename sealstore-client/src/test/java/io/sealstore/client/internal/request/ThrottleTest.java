package io.sealstore.client.internal.request;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.ReadMode;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.message.ClientMessage.Backlog;
import io.sealstore.protocol.message.ClientMessage.Overload;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ThrottleTest {
  private static final int OFFERED_PER_MILLI = 100;
  private static final int SERVED_PER_MILLI = 10;

  private int failureCount;
  private long nowNanos;

  @Test
  void sendsGrowingShareAfterNoticeAndReportsEveryRefusal() {
    var cluster = new ScriptedCluster();
    runLoad(cluster, 1, OFFERED_PER_MILLI);

    cluster.sendReply(new Overload(0, /* sendPercent= */ 25));
    runLoad(cluster, 1000, OFFERED_PER_MILLI);

    assertThat(failureCount).isBetween(11_000, 13_000);
    assertThat(cluster.backlogs.stream().mapToInt(Backlog::refusalCount).sum())
        .isEqualTo(failureCount);
  }

  @Test
  void throttlesClientsWithSeparateConnectionsToOneGateway() {
    var cluster = new ScriptedCluster();
    int sentCount = 0;
    for (int step = 0; step < 1000; step++) {
      for (int count = 0; count < 10; count++) {
        var unused =
            cluster
                .core
                .createClient(cluster.core.createChannel(0, null))
                .runTransaction(tx -> tx.get(Key.of("t", "p")));
      }
      for (; cluster.hasRequests(); sentCount++) {
        long requestId = cluster.receiveRequest(ReadRequest.class).requestId();
        cluster.sendReply(new Overload(0, /* sendPercent= */ 10));
        cluster.sendReply(new Refusal(requestId, Refusal.Reason.OVERLOADED, ""));
      }
      cluster.advanceTime(1);
    }

    assertThat(sentCount).isLessThan(5000);
  }

  @Test
  void holdsBackNewTransactionsWhileGatewayIsSilent() {
    var cluster = new ScriptedCluster();
    for (int count = 0; count < 1100; count++) {
      var unused = cluster.client.runTransaction(tx -> tx.get(Key.of("t", "p")));
    }

    List<ReadRequest> requests = new ArrayList<>();
    while (cluster.hasRequests()) {
      requests.add(cluster.receiveRequest(ReadRequest.class));
    }
    assertThat(requests).hasSize(1024);

    cluster.sendReply(new Refusal(requests.get(0).requestId(), Refusal.Reason.INVALID_REQUEST, ""));
    cluster.advanceTime(100);
    cluster.receiveRequest(ReadRequest.class);
    assertThat(cluster.hasRequests()).isFalse();
  }

  @Test
  void refusesNothingWhileBacklogOfStallDrains() {
    var cluster = new ScriptedCluster();

    runLoad(cluster, 140, /* answersPerMilli= */ 0);
    runLoad(cluster, 600, /* answersPerMilli= */ 130);

    assertThat(failureCount).isZero();
    assertThat(cluster.hasRequests()).isFalse();
  }

  @Test
  void refusesNothingWhenCapacityReturnsGraduallyAfterStall() {
    var cluster = new ScriptedCluster();

    runLoad(cluster, 1000, /* answersPerMilli= */ 140);
    runLoad(cluster, 70, /* answersPerMilli= */ 0);
    runLoad(cluster, 300, /* answersPerMilli= */ 70);
    runLoad(cluster, 600, /* answersPerMilli= */ 140);

    assertThat(failureCount).isZero();
    assertThat(cluster.hasRequests()).isFalse();
  }

  @Test
  void reportsGrowingBacklogAndRefusesItOnlyWhenGatewaySaysSo() {
    var cluster = new ScriptedCluster();
    runLoad(cluster, 300, /* answersPerMilli= */ 10);
    assertThat(failureCount).isZero();
    assertThat(cluster.backlogs.get(cluster.backlogs.size() - 1).waitingCount())
        .isGreaterThan(23_000);

    cluster.sendReply(new Overload(0, /* sendPercent= */ 100));
    runLoad(cluster, 200, /* answersPerMilli= */ 10);

    assertThat(failureCount).isGreaterThan(40_000);
    int unansweredCount = 0;
    for (; cluster.hasRequests(); unansweredCount++) {
      cluster.receiveRequest(ReadRequest.class);
    }
    assertThat(unansweredCount).isBetween(200, 700);
  }

  @Test
  void sizesWindowByRoundTripThatHasGrown() {
    assertWindowFitsNewRoundTrip(/* changesGateway= */ false);
  }

  @Test
  void sizesWindowByRoundTripOfNewGateway() {
    assertWindowFitsNewRoundTrip(/* changesGateway= */ true);
  }

  @Test
  void takesNoQueueingDelayOfLongOverloadForRoundTrip() {
    var throttle = new Throttle();
    serveRequests(throttle, 1000, /* delayMillis= */ 1, /* isOverloaded= */ false);

    serveRequests(throttle, 60_000, /* delayMillis= */ 50, /* isOverloaded= */ true);

    throttle.addUnanswered(50 * SERVED_PER_MILLI);
    assertThat(throttle.isWindowFull()).isTrue();
  }

  private void assertWindowFitsNewRoundTrip(boolean changesGateway) {
    var throttle = new Throttle();
    serveRequests(throttle, 1000, /* delayMillis= */ 1, /* isOverloaded= */ false);

    if (changesGateway) {
      throttle.changeGateway(new OverloadNotice());
    } else {
      serveRequests(throttle, 30_000, /* delayMillis= */ 50, /* isOverloaded= */ false);
    }
    serveRequests(throttle, 200, /* delayMillis= */ 50, /* isOverloaded= */ true);

    throttle.addUnanswered(50 * SERVED_PER_MILLI);
    assertThat(throttle.isWindowFull()).isFalse();
  }

  private void serveRequests(
      Throttle throttle, int durationMillis, int delayMillis, boolean isOverloaded) {
    var random = new Random(1);
    for (int step = 0; step < durationMillis; step++) {
      nowNanos += MILLISECONDS.toNanos(1);
      if (isOverloaded) {
        throttle.renewNotice(new Overload(0, /* sendPercent= */ 100), nowNanos);
      }
      for (int count = 0; count < SERVED_PER_MILLI; count++) {
        assertThat(throttle.allowsRequest(nowNanos, random)).isTrue();
        throttle.recordServedRequest(MILLISECONDS.toNanos(delayMillis));
      }
    }
  }

  private void runLoad(ScriptedCluster cluster, int durationMillis, int answersPerMilli) {
    TransactionOptions options = TransactionOptions.DEFAULT.withReadMode(ReadMode.BARRIER);
    for (int step = 0; step < durationMillis; step++) {
      for (int count = 0; count < OFFERED_PER_MILLI; count++) {
        var unused =
            cluster
                .client
                .runTransaction(options, tx -> tx.get(Key.of("t", "p")))
                .whenComplete((result, error) -> failureCount += error == null ? 0 : 1);
      }
      for (int count = 0; count < answersPerMilli && cluster.hasRequests(); count++) {
        cluster.answerRead(0, ScriptedCluster.createValue("v"));
      }
      cluster.advanceTime(1);
    }
  }
}
