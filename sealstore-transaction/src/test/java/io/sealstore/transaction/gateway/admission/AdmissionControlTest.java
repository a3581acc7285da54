package io.sealstore.transaction.gateway.admission;

import static io.sealstore.protocol.transaction.Priority.HIGH;
import static io.sealstore.protocol.transaction.Priority.LOW;
import static io.sealstore.protocol.transaction.Priority.NORMAL;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.protocol.message.ClientMessage.Backlog;
import io.sealstore.protocol.message.ClientMessage.ColdNotice;
import io.sealstore.protocol.message.ClientMessage.Overload;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.TestNetwork;
import io.sealstore.transaction.gateway.GatewaySettings;
import io.sealstore.transaction.gateway.RecordingPeer;
import io.sealstore.transaction.gateway.admission.ClientCall.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Admits requests to a modelled cluster that serves them in order, at a fixed rate. */
class AdmissionControlTest {
  private static final int CAPACITY_PER_MILLI = 100;
  private static final long MAX_IN_FLIGHT_BYTES = GatewaySettings.DEFAULT.maxInFlightBytes();
  private static final Outcome COMMITTED = new Outcome(Verdict.COMMITTED, 1, 0);

  private record QueuedCall(ClientCall call, long arrivalMillis) {}

  /** One connection's requests. */
  private final class Source {
    final ClientSession session = admission.getSession(new RecordingPeer());
    final Priority priority;
    int requestsPerMilli;
    long requestBytes = 200;
    Kind kind = Kind.COMMIT;
    int refusalCount;

    Source(Priority priority, int requestsPerMilli) {
      this.priority = priority;
      this.requestsPerMilli = requestsPerMilli;
    }

    /** Returns the last notice since the previous call. */
    Optional<Overload> pollNotice() {
      Queue<Overload> notices = ((RecordingPeer) session.client).notices;
      Optional<Overload> last = notices.stream().reduce((_, next) -> next);
      notices.clear();
      return last;
    }

    void reportBacklog(int waitingCount, int refusalCount) {
      environment.deliverMessage(session.client, new Backlog(0, true, waitingCount, refusalCount));
    }

    void sendRequests() {
      for (int count = 0; count < requestsPerMilli; count++) {
        ClientCall call = admission.admitRequest(session, kind, 0, priority, false, requestBytes);
        if (call == null) {
          refusalCount++;
        } else if (queue.size() >= maxQueueCount) {
          readerRefusalCount++;
          call.sendReply(AdmissionControl.createRefusal(0));
        } else if (kind != Kind.LONG_POLL) {
          queue.add(new QueuedCall(call, nowMillis));
        }
      }
    }
  }

  @AutoClose private final TestNetwork network = new TestNetwork();
  private final Queue<QueuedCall> queue = new ArrayDeque<>();
  private long nowMillis;
  private long stallMillis;
  private final Environment environment = network.startNode("gateway");
  private final AdmissionControl admission =
      new AdmissionControl(
          environment,
          MAX_IN_FLIGHT_BYTES,
          () -> MILLISECONDS.toNanos(stallMillis),
          new DiskPressureTracker(environment));
  private int capacityPerMilli = CAPACITY_PER_MILLI;
  private long baseDelayMillis = 2;
  private int maxQueueCount = Integer.MAX_VALUE;
  private long readerRefusalCount;
  private long completionCount;
  private long maxDelayMillis;

  @Test
  void boundsUnreadRepliesToColdReads() {
    var client = new RecordingPeer();
    ClientSession session = admission.getSession(client);
    List<ClientCall> calls = new ArrayList<>();
    for (int requestId = 0; requestId < 100; requestId++) {
      calls.add(admission.admitRequest(session, Kind.READ, requestId, NORMAL, false, 0));
    }
    calls.forEach(call -> session.startRead(call, call::handleColdNotice));
    assertThat(client.messages).hasSize(100).hasOnlyElementsOfType(ColdNotice.class);

    client.messageBytes = 1 << 20;
    calls.forEach(call -> call.sendReply(new ReadReply(0, 1, List.of(), ReadTime.NONE)));

    assertThat(client.messages).filteredOn(ReadReply.class::isInstance).hasSize(9);
    assertThat(client.messages).filteredOn(Refusal.class::isInstance).hasSize(91);
    assertThat(admission.hasRequestsInFlight()).isFalse();
  }

  @Test
  void keepsThroughputAndDelayAtFourTimesCapacity() {
    var source = new Source(NORMAL, CAPACITY_PER_MILLI / 2);
    runMillis(1000, source);
    source.requestsPerMilli = 4 * CAPACITY_PER_MILLI;
    runMillis(1000, source);

    runMillis(5000, source);

    assertThat(completionCount).isEqualTo(5000 * CAPACITY_PER_MILLI);
    assertThat(maxDelayMillis).isLessThan(40);

    source.requestsPerMilli = CAPACITY_PER_MILLI / 2;
    runMillis(100, source);
    runMillis(1000, source);

    assertThat(source.refusalCount).isZero();
    assertThat(maxDelayMillis).isEqualTo(baseDelayMillis);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 400})
  void detectsOverloadInTheQueueOfASocketThread(int delayMillis) {
    var source = new Source(NORMAL, CAPACITY_PER_MILLI / 2);
    runMillis(1000, source);
    network.setSocketDelayNanos(MILLISECONDS.toNanos(delayMillis));

    // A queue that does not grow is an overload once it has failed to drain.
    runMillis(2000, source);

    assertThat(admission.isOverloaded()).isEqualTo(delayMillis == 400);
  }

  @Test
  void refusesLowerPrioritiesFirst() {
    var high = new Source(HIGH, 40);
    var normal = new Source(NORMAL, 200);
    var low = new Source(LOW, 200);
    runMillis(2000, low, normal, high);

    runMillis(1000, low, normal, high);

    assertThat(high.refusalCount).isZero();
    assertThat(normal.refusalCount).isBetween(140_000, 170_000);
    assertThat(low.refusalCount).isGreaterThan(normal.refusalCount);
  }

  @Test
  void servesOtherClientDuringFloodOfHighPriority() {
    var flood = new Source(HIGH, 1000);
    var other = new Source(NORMAL, 2);
    runMillis(2000, flood, other);

    runMillis(1000, flood, other);

    assertThat(other.refusalCount).isZero();
    assertThat(maxDelayMillis).isLessThan(150);
  }

  @Test
  void limitsBytesOfOneClientAndServesAnother() {
    var huge = new Source(HIGH, 1);
    huge.requestBytes = 8 << 20;
    var other = new Source(NORMAL, 1);
    capacityPerMilli = 0;

    runMillis(100, huge, other);

    assertThat(huge.refusalCount).isEqualTo(98);
    assertThat(other.refusalCount).isZero();
  }

  @Test
  void refusesNothingDuringFailoverOrWhileItsBacklogDrains() {
    var first = new Source(NORMAL, 30);
    var second = new Source(NORMAL, 30);
    runMillis(1000, first, second);
    capacityPerMilli = 0;
    runMillis(400, first, second);
    capacityPerMilli = CAPACITY_PER_MILLI;

    runMillis(2000, first, second);

    assertThat(network.getMetric("gateway", "gateway_refusals_total")).isZero();
  }

  @Test
  void refusesNothingWhenCapacityReturnsGraduallyAfterStall() {
    var first = new Source(NORMAL, 35);
    var second = new Source(NORMAL, 35);
    runMillis(1000, first, second);
    capacityPerMilli = 0;
    runMillis(200, first, second);
    capacityPerMilli = CAPACITY_PER_MILLI / 2;
    runMillis(400, first, second);
    capacityPerMilli = CAPACITY_PER_MILLI;

    runMillis(2000, first, second);

    assertThat(network.getMetric("gateway", "gateway_refusals_total")).isZero();
    assertThat(queue).hasSizeLessThan(ConcurrencyLimit.MIN_LIMIT);
  }

  @Test
  void endsOverloadAlthoughShortStallsCauseSomeRefusals() {
    var source = new Source(NORMAL, 4 * CAPACITY_PER_MILLI);
    runMillis(2000, source);
    assertThat(admission.isOverloaded()).isTrue();
    source.requestsPerMilli = 70;

    for (int round = 0; round < 4; round++) {
      capacityPerMilli = 0;
      runMillis(40, source);
      capacityPerMilli = CAPACITY_PER_MILLI;
      runMillis(460, source);
    }

    assertThat(admission.isOverloaded()).isFalse();
  }

  @Test
  void limitsDelayOfSlightOverload() {
    var source = new Source(NORMAL, CAPACITY_PER_MILLI / 2);
    runMillis(1000, source);
    source.requestsPerMilli = CAPACITY_PER_MILLI + 5;

    runMillis(20_000, source);

    assertThat(maxDelayMillis).isLessThan(250);
  }

  /** As when a checkpoint slows the fsyncs of disks that have bandwidth left. */
  @ParameterizedTest
  @ValueSource(ints = {60, 100, 150})
  void refusesNothingWhileLatencyIsHighButBelowTarget(int delayMillis) {
    var source = new Source(NORMAL, 90);
    runMillis(2000, source);
    baseDelayMillis = delayMillis;

    runMillis(5000, source);

    assertThat(source.refusalCount).isZero();
  }

  @Test
  void boundsBytesDuringLongStall() {
    var source = new Source(NORMAL, 60);
    capacityPerMilli = 0;

    runMillis(3000, source);

    assertThat(source.refusalCount).isPositive();
    assertThat(network.getMetric("gateway", "gateway_in_flight_bytes"))
        .isLessThan(MAX_IN_FLIGHT_BYTES);
  }

  @Test
  void stopsRefusingOnceItHasMeasuredSlowerNetwork() {
    var source = new Source(NORMAL, 60);
    runMillis(1000, source);
    baseDelayMillis = 150;
    runMillis(5000, source);

    runMillis(1000, source);

    assertThat(source.refusalCount).isZero();
  }

  /** Some of these delays are too low to count as an overload, but above the idle one's target. */
  @ParameterizedTest
  @ValueSource(ints = {10, 26, 28, 30, 32, 34, 38, 44, 50})
  void stopsRefusingSoonAfterOverloadWhateverTheUsualDelay(int usualDelayMillis) {
    var source = new Source(NORMAL, 1);
    runMillis(2000, source);
    baseDelayMillis = usualDelayMillis;
    source.requestsPerMilli = 80;
    runMillis(12_000, source);
    capacityPerMilli = 20;
    runMillis(400, source);
    assertThat(admission.isOverloaded()).isTrue();
    capacityPerMilli = CAPACITY_PER_MILLI;
    runMillis(2000, source);
    runMillis(3000, source);
    assertThat(source.refusalCount).isZero();
  }

  /** The previous test's slowdown is short enough to be queued. This one is refused. */
  @ParameterizedTest
  @ValueSource(ints = {10, 26, 28, 30, 32, 34, 38, 44, 50})
  void stopsRefusingSoonAfterLongSlowdownWhateverTheUsualDelay(int usualDelayMillis) {
    var source = new Source(NORMAL, 1);
    runMillis(2000, source);
    baseDelayMillis = usualDelayMillis;
    source.requestsPerMilli = 80;
    runMillis(12_000, source);
    capacityPerMilli = 10;
    runMillis(2000, source);
    assertThat(network.getMetric("gateway", "gateway_delay_refusals_total")).isPositive();
    capacityPerMilli = CAPACITY_PER_MILLI;
    runMillis(2000, source);
    runMillis(3000, source);
    assertThat(source.refusalCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 250", "10, 500", "18, 2000"})
  void queuesBacklogOfShortSlowdown(int slowCapacityPerMilli, int durationMillis) {
    var source = startAtFourFifthsOfCapacity();

    capacityPerMilli = slowCapacityPerMilli;
    runMillis(durationMillis, source);
    capacityPerMilli = 35;
    runMillis(5000, source);

    assertThat(network.getMetric("gateway", "gateway_refusals_total")).isZero();
    assertThat(queue).hasSizeLessThan(ConcurrencyLimit.MIN_LIMIT);
  }

  @Test
  void queuesBurstOfClientThatHasPaused() {
    var source = startAtFourFifthsOfCapacity();

    runMillis(400);
    source.requestsPerMilli = 5 * 28;
    runMillis(100, source);
    source.requestsPerMilli = 28;
    runMillis(3000, source);

    assertThat(network.getMetric("gateway", "gateway_refusals_total")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {14, 24, 27})
  void limitsDelayOfLastingSlowdown(int slowCapacityPerMilli) {
    var source = startAtFourFifthsOfCapacity();
    capacityPerMilli = slowCapacityPerMilli;

    runMillis(15_000, source);
    assertThat(maxDelayMillis).isLessThan(1500);

    runMillis(5000, source);
    assertThat(maxDelayMillis).isLessThan(300);
  }

  @Test
  void keepsSendShareWhileBacklogOfOverloadDrains() {
    var source = startAtFourFifthsOfCapacity();
    capacityPerMilli = 14;

    int sendPercent = 100;
    for (int step = 0; step < 400; step++) {
      source.requestsPerMilli = Math.ceilDiv(28 * sendPercent, 100);
      runMillis(5, source);
      sendPercent = source.pollNotice().map(Overload::sendPercent).orElse(sendPercent);
    }

    assertThat(queue).hasSizeGreaterThan(2 * ConcurrencyLimit.MIN_LIMIT);
    assertThat(sendPercent).isBetween(40, 90);
  }

  /** The reader's queue is shorter than the detector's target, and refusing costs it CPU. */
  @Test
  void refusesInPlaceOfReaderWhoseQueueIsFull() {
    var source = startAtFourFifthsOfCapacity();
    source.kind = Kind.VALIDATION;
    maxQueueCount = 4000;
    source.requestsPerMilli = 70;
    runMillis(1000, source);
    readerRefusalCount = 0;

    runMillis(5000, source);

    assertThat(readerRefusalCount).isZero();
    assertThat(completionCount).isEqualTo(5000 * 35);
    assertThat(maxDelayMillis).isLessThan(40);
  }

  @Test
  void doesNotCountLongPollsAsDelay() {
    var polls = new Source(NORMAL, 10);
    polls.kind = Kind.LONG_POLL;
    var source = new Source(NORMAL, 1);

    runMillis(1000, polls, source);

    assertThat(polls.refusalCount + source.refusalCount).isZero();
  }

  @Test
  void asksClientsToSendLittleMoreThanItAdmitsAndThenEverything() {
    var source = new Source(NORMAL, 0);
    var notice = new Overload(0, /* sendPercent= */ 100);
    long noticeMillis = 0;
    long sentCount = 0;
    long servedCount = 0;
    while (nowMillis < 4000) {
      double share = notice.getSendShare(MILLISECONDS.toNanos(nowMillis - noticeMillis));
      source.requestsPerMilli = (int) (4 * CAPACITY_PER_MILLI * share);
      runMillis(5, source);
      Optional<Overload> newNotice = source.pollNotice();
      notice = newNotice.orElse(notice);
      noticeMillis = newNotice.isPresent() ? nowMillis : noticeMillis;
      sentCount += nowMillis > 2000 ? 5L * source.requestsPerMilli : 0;
      servedCount += nowMillis > 2000 ? completionCount : 0;
    }
    assertThat(servedCount).isEqualTo(2000 * CAPACITY_PER_MILLI);
    assertThat(sentCount).isLessThan(3 * servedCount / 2);

    source.requestsPerMilli = CAPACITY_PER_MILLI / 2;
    runMillis(100, source);
    var _ = source.pollNotice();
    runMillis(2000, source);
    assertThat(source.pollNotice()).isEmpty();
  }

  @Test
  void sendsNoticeOnlyToClientThatCausesOverload() {
    var flood = new Source(NORMAL, 1000);
    var other = new Source(NORMAL, 2);
    runMillis(2000, flood, other);

    assertThat(flood.pollNotice()).isPresent();
    assertThat(other.pollNotice()).isEmpty();
  }

  @Test
  void detectsOverloadWhoseQueueIsInClientAndCountsItsRefusals() {
    var source = new Source(NORMAL, CAPACITY_PER_MILLI);
    runMillis(1000, source);

    for (int millis = 0; millis < 250; millis += 25) {
      source.reportBacklog(3 * CAPACITY_PER_MILLI * millis, /* refusalCount= */ 0);
      runMillis(25, source);
    }
    assertThat(source.pollNotice()).isPresent();

    for (int millis = 0; millis < 3000; millis += 25) {
      source.reportBacklog(/* waitingCount= */ 0, 3 * CAPACITY_PER_MILLI * 25);
      runMillis(25, source);
      assertThat(source.pollNotice()).isPresent();
    }
    assertThat(network.getMetric("gateway", "gateway_refusals_total")).isEqualTo(900_000);
    assertThat(network.getMetric("gateway", "gateway_client_refusals_total")).isEqualTo(900_000);
  }

  /** At 70% load: a stall of 700 ms, 300 ms at half the capacity, and then the backlog drains. */
  @Test
  void sendsNoNoticeWhileBacklogOfStallDrainsFromClient() {
    var source = new Source(NORMAL, 70);
    runMillis(1000, source);

    int waitingCount = 0;
    for (int millis = 0; millis < 4000; millis += 25) {
      capacityPerMilli = millis < 700 ? 0 : CAPACITY_PER_MILLI / (millis < 1000 ? 2 : 1);
      source.requestsPerMilli = Math.min(capacityPerMilli, 70 + waitingCount / 25);
      waitingCount += 25 * (70 - source.requestsPerMilli);
      source.reportBacklog(waitingCount, /* refusalCount= */ 0);
      runMillis(25, source);
    }

    assertThat(waitingCount).isLessThan(25);
    assertThat(source.pollNotice()).isEmpty();
  }

  private Source startAtFourFifthsOfCapacity() {
    capacityPerMilli = 35;
    var source = new Source(NORMAL, 28);
    runMillis(3000, source);
    return source;
  }

  /** Resets all measurements first. */
  private void runMillis(int durationMillis, Source... sources) {
    completionCount = 0;
    maxDelayMillis = 0;
    for (Source source : sources) {
      source.refusalCount = 0;
    }
    for (int step = 0; step < durationMillis; step++, nowMillis++) {
      stallMillis = capacityPerMilli == 0 ? stallMillis + 1 : 0;
      serveRequests();
      for (Source source : sources) {
        source.sendRequests();
        ((RecordingPeer) source.session.client).messages.clear();
      }
      network.runFor(MILLISECONDS.toNanos(1));
    }
  }

  private void serveRequests() {
    for (int count = 0; count < capacityPerMilli && !queue.isEmpty(); count++) {
      long delayMillis = nowMillis - queue.element().arrivalMillis();
      if (delayMillis < baseDelayMillis) {
        return;
      }
      maxDelayMillis = Math.max(maxDelayMillis, delayMillis);
      completionCount++;
      queue.remove().call().sendOutcome(COMMITTED, /* isFromLog= */ true);
    }
  }
}
