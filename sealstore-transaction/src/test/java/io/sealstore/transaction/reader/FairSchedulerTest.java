package io.sealstore.transaction.reader;

import static io.sealstore.transaction.store.ReadCost.PAGE_STEP_COUNT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.FlushStage;
import io.sealstore.transaction.TestNetwork;
import io.sealstore.transaction.reader.ReaderCluster.TestPeer;
import io.sealstore.transaction.store.ReadCost;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FairSchedulerTest {
  private static final int MAX_BYTES = 3200;

  private record Request(long sessionId, int stepCount) {}

  private final TestNetwork network = new TestNetwork();
  private final Environment environment = network.startNode("reader");
  private final TestPeer gateway = new TestPeer();
  private final ReadCost cost = new ReadCost();
  private final List<Request> finishedRequests = new ArrayList<>();
  private final List<Request> timedOutRequests = new ArrayList<>();
  private final FairScheduler<Request> scheduler =
      new FairScheduler<>(environment, MAX_BYTES, timedOutRequests::add);

  @BeforeEach
  void addFlushHandler() {
    environment.addFlushHandler(
        FlushStage.READ_REPLIES,
        () -> {
          var round = scheduler.startRound();
          if (round != null) {
            runRound(round);
          }
        });
  }

  @Test
  void givesConnectionsEqualStepsAndEndsEachIterationAfterAPage() {
    addRequests(gateway, new Request(1, PAGE_STEP_COUNT), 100);
    environment.flush();
    environment.flush();
    assertThat(finishedRequests).hasSize(1);
    addRequests(gateway, new Request(2, PAGE_STEP_COUNT / 100), 250);

    network.runFor(0);

    List<Long> sessionIds = finishedRequests.stream().map(Request::sessionId).toList();
    assertThat(sessionIds).hasSize(350);
    assertThat(sessionIds.lastIndexOf(2L)).isEqualTo(252);
  }

  @Test
  void refusesOnlyTheConnectionThatFillsTheQueue() {
    assertThat(addRequests(gateway, new Request(1, 1), MAX_BYTES)).isEqualTo(MAX_BYTES / 2);
    assertThat(addRequests(gateway, new Request(2, 1), 100)).isEqualTo(100);
  }

  @Test
  void skipsAGatewayWithUnsentRepliesUntilItsRequestsTimeOut() {
    var slowGateway = new TestPeer();
    slowGateway.queuedBytes = MAX_BYTES;
    addRequests(slowGateway, new Request(1, 1), 3);
    addRequests(gateway, new Request(1, 2), 1);

    environment.flush();
    network.runFor(SECONDS.toNanos(3));

    assertThat(finishedRequests).containsExactly(new Request(1, 2));
    assertThat(timedOutRequests).hasSize(3);
    assertThat(scheduler.isEmpty()).isTrue();
  }

  @Test
  void runsRequestsThatArriveDuringARoundInTheNext() {
    addRequests(gateway, new Request(1, 1), 1);
    var round = scheduler.startRound();
    addRequests(gateway, new Request(1, 2), 1);
    assertThat(scheduler.startRound()).isNull();

    runRound(round);
    assertThat(finishedRequests).containsExactly(new Request(1, 1));
    network.runFor(0);

    assertThat(finishedRequests).containsExactly(new Request(1, 1), new Request(1, 2));
    assertThat(scheduler.isEmpty()).isTrue();
  }

  private void runRound(FairScheduler<Request>.Round round) {
    round.runRequests(
        cost,
        request -> {
          cost.addSteps(request.stepCount());
          return finishedRequests.add(request);
        });
    round.finishRound();
  }

  /** Returns how many of {@code count} requests of one byte were admitted. */
  private int addRequests(TestPeer peer, Request request, int count) {
    int admittedCount = 0;
    while (admittedCount < count
        && scheduler.tryAddRequest(peer, request.sessionId(), request, 1)) {
      admittedCount++;
    }
    return admittedCount;
  }
}
