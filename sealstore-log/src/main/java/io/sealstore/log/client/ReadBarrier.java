package io.sealstore.log.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.Key;
import io.sealstore.log.AdaptiveTimeout;
import io.sealstore.log.BatchSlots;
import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.log.Pacer;
import io.sealstore.log.client.ReadingWindow.LocalTime;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.protocol.message.LogMessage.ConfirmRequest;
import io.sealstore.protocol.message.LogMessage.Watermark;
import io.sealstore.protocol.message.LogMessage.WatermarkRequest;
import io.sealstore.protocol.runtime.Backoff;
import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.FlushStage;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds an offset that covers every commit acknowledged before a call (rule 7). A round serves the
 * callers that arrived before it started, and never one that arrived later. Rounds overlap, so the
 * first to finish also serves the callers of all earlier ones. A round also bounds the time by the
 * clocks of the replicas that confirm it (rule 13).
 */
public final class ReadBarrier {
  private static final int MAX_ROUND_COUNT = 4;

  /** After this time without a quorum, every replica is asked instead of only f+1. */
  private static final long HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(10);

  /** How long a confirmed round waits for more clocks if those that it has disagree. */
  private static final long CLOCK_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

  private static final int TIMER_COUNT_PER_TIMEOUT = 6;
  private static final long TIMER_INTERVAL_NANOS =
      Timing.READ_TIMEOUT_NANOS / TIMER_COUNT_PER_TIMEOUT;

  private static final int ALL_REPLICAS = -1;

  /** Waits for a barrier, and gets exactly one of its two results. */
  public interface Caller {
    /** Returns the keys whose last write {@link #handleBarrier} should bound. */
    default List<Key> getKeys() {
      return List.of();
    }

    /** A round has started with the keys. This repeats if that round is abandoned. */
    default void handleKeysSent() {}

    /**
     * No entry after {@code lastWriteOffset} and through the released {@code offset} writes a key,
     * or has a stamp above {@code maxStampMillis}.
     */
    void handleBarrier(long offset, long lastWriteOffset, long maxStampMillis);

    void handleTimeout();
  }

  /** A caller without keys. It refers to nothing once it is answered, timed out or cancelled. */
  public static final class Waiter implements Caller {
    private LongConsumer callback;
    private Runnable onTimeout;

    private Waiter(LongConsumer callback, Runnable onTimeout) {
      this.callback = callback;
      this.onTimeout = onTimeout;
    }

    public void cancel() {
      callback = _ -> {};
      onTimeout = () -> {};
    }

    @Override
    public void handleBarrier(long offset, long lastWriteOffset, long maxStampMillis) {
      callback.accept(offset);
      cancel();
    }

    @Override
    public void handleTimeout() {
      onTimeout.run();
      cancel();
    }
  }

  private static final class Round {
    final long requestId;
    final long startNanos;
    final LocalTime startTime;

    /** An offset that was released before any clock of this round was read. */
    final long startOffset;

    final int stripeIndex;
    final CallerBatch callers;
    final ClockReadings clocks;

    LocalTime lastReadingTime;
    long resendNanos;
    int askedReplicaMask;
    long watermark;
    byte[] unwrittenCounts = {};
    long maxStampMillis;
    boolean hasClockTimer;
    boolean hasClockTimedOut;

    Round(
        long requestId,
        long startNanos,
        LocalTime startTime,
        long startOffset,
        int stripeIndex,
        CallerBatch callers,
        ClockReadings clocks) {
      this.clocks = clocks;
      this.stripeIndex = stripeIndex;
      this.requestId = requestId;
      this.startNanos = startNanos;
      this.startTime = startTime;
      this.lastReadingTime = startTime;
      this.startOffset = startOffset;
      this.callers = callers;
    }

    long getReadingDurationMillis() {
      return lastReadingTime.computeMillisSince(startTime);
    }

    boolean hasAgreement() {
      return clocks.hasAgreement(getReadingDurationMillis());
    }
  }

  private final NodeContext context;
  private final Environment environment;
  private final StripeProbe probe;
  private final ReferenceClocks referenceClocks;
  private final ReadingWindow readingWindow = new ReadingWindow();
  private final BatchSlots slots;
  private final Pacer pacer;
  private final OnDemandTimer resendTimer;
  private final OnDemandTimer timeoutTimer;
  private final Counter roundCount;
  private final Counter stripeChangeCount;

  /** Follows the sequencer's latency. A fixed one would double its load on a slow network. */
  private final AdaptiveTimeout resendTimeout =
      new AdaptiveTimeout(new Backoff(HEDGE_DELAY_NANOS, Timing.RETRY_INTERVAL_NANOS));

  /** Oldest first, and all of the current layout. */
  private final Deque<Round> rounds = new ArrayDeque<>();

  private CallerBatch nextCallers = new CallerBatch();

  /** The expiries of {@link #timeoutTimer}, which a pause of this process does not multiply. */
  private int timerCount;

  /** The replicas that confirmed the last round first, with clocks that agreed. */
  private int preferredReplicaMask = ALL_REPLICAS;

  /**
   * The replicas that have answered late since the last quick agreement, and are awaited longer.
   */
  private final Set<Member> slowReplicas = new HashSet<>();

  /** Advances past a stripe whose reachable clocks disagree. */
  private long preferredStripeIndex;

  /**
   * The replicas whose clocks a round has awaited in vain, and that have not answered since. Every
   * round asks them, and none awaits them.
   */
  private final Set<Member> silentReplicas = new HashSet<>();

  private BarrierTime time = BarrierTime.NONE;
  private long releasedOffset;
  private long finishNanos;

  /** Starts rounds at least {@code roundIntervalNanos} apart. */
  public ReadBarrier(NodeContext context, long roundIntervalNanos, BatchSlots slots) {
    this.context = context;
    this.environment = context.environment();
    this.preferredStripeIndex = context.findGatewayIndex();
    this.probe = new StripeProbe(context);
    this.referenceClocks = new ReferenceClocks(context, this::finishRounds);
    this.slots = slots;
    this.pacer = new Pacer(environment, roundIntervalNanos, slots);
    this.resendTimer = new OnDemandTimer(environment, this::resendIfStalled);
    this.timeoutTimer = new OnDemandTimer(environment, this::removeOldCallers);
    this.roundCount = environment.getMetrics().getCounter("barrier_rounds", "Read barrier rounds");
    this.stripeChangeCount =
        environment
            .getMetrics()
            .getCounter("barrier_stripe_changes", "Rounds restarted at another stripe");
    environment.addMessageHandler(Watermark.class, this::handleWatermark);
    environment.addMessageHandler(Confirm.class, this::handleConfirm);
    environment.addFlushHandler(FlushStage.BARRIER_ROUNDS, this::startRoundIfDue);
    context.layouts().addListener(_ -> abandonRounds());
    context.health().addLogFailureCheck(this::isFailing);
  }

  /** Passes the last released offset to {@code callback}, or else runs {@code onTimeout}. */
  public Waiter requestBarrier(LongConsumer callback, Runnable onTimeout) {
    var waiter = new Waiter(callback, onTimeout);
    addCaller(waiter);
    return waiter;
  }

  public void addCaller(Caller caller) {
    nextCallers.addCaller(caller, caller.getKeys(), timerCount);
    timeoutTimer.arm(TIMER_INTERVAL_NANOS);
  }

  /** Returns the time of the latest finished round, which in a callback is the caller's round. */
  public BarrierTime getTime() {
    return time;
  }

  /**
   * Returns the upper bound of {@link #getTime}, extended to now. The limit bounds the effect of a
   * jump of the monotonic clock.
   */
  public long computeUpperMillis() {
    return Math.clamp(
        readingWindow.computeUpperMillis(NANOSECONDS.toMillis(environment.getNanoTime())),
        time.upperMillis(),
        time.upperMillis() + NANOSECONDS.toMillis(Timing.SETTLING_TIME_NANOS));
  }

  /** Returns whether a round has finished within the last {@code ageNanos}. */
  public boolean hasRoundWithin(long ageNanos) {
    return !time.equals(BarrierTime.NONE)
        && environment.getEventNanoTime() - finishNanos < ageNanos;
  }

  /** Returns how long the oldest round has been running, or 0. */
  public long getRoundAgeNanos() {
    return rounds.isEmpty() ? 0 : environment.getNanoTime() - rounds.getFirst().startNanos;
  }

  /** Slow rounds that keep finishing are no failure. */
  private boolean isFailing() {
    return Math.min(getRoundAgeNanos(), environment.getNanoTime() - finishNanos)
        >= DetectionTiming.STALL_TIMEOUT_NANOS;
  }

  private void removeOldCallers() {
    timerCount++;
    int oldestTick = timerCount - TIMER_COUNT_PER_TIMEOUT;
    List<Caller> removed = new ArrayList<>();
    rounds.forEach(round -> round.callers.removeCallersBefore(oldestTick, removed));
    nextCallers.removeCallersBefore(oldestTick, removed);
    if (!removed.isEmpty()) {
      collectNextCallers(List.of()); // Frees the slots, because no round may start for long.
    }
    if (!rounds.isEmpty() || nextCallers.getCallerCount() > 0) {
      timeoutTimer.arm(TIMER_INTERVAL_NANOS);
    }
    removed.forEach(Caller::handleTimeout);
  }

  /** Puts the callers of {@code abandonedRounds} before those that await the next round. */
  private void collectNextCallers(Iterable<Round> abandonedRounds) {
    var callers = new CallerBatch();
    abandonedRounds.forEach(round -> callers.addCallers(round.callers));
    callers.addCallers(nextCallers);
    nextCallers = callers;
  }

  private void startRoundIfDue() {
    if (rounds.size() < MAX_ROUND_COUNT
        && nextCallers.getCallerCount() > 0
        && context.layouts().getLayout().isBootstrapped()
        && pacer.tryStartBatch(nextCallers.getCallerCount())) {
      Layout layout = context.layouts().getLayout();
      int stripeIndex = selectStripeIndex();
      int replicaCount = layout.stripes().get(stripeIndex).members().size();
      var round =
          new Round(
              environment.createRequestId(),
              environment.getNanoTime(),
              LocalTime.readClocks(environment),
              releasedOffset,
              stripeIndex,
              nextCallers,
              new ClockReadings(layout.tolerance(), replicaCount));
      round.resendNanos = round.startNanos + resendTimeout.getTimeoutNanos();
      nextCallers = nextCallers.createSuccessor();
      rounds.addLast(round);
      roundCount.increment();

      sendRequests(round, preferredReplicaMask | computeSilentReplicaMask(round));
      resendTimer.arm(HEDGE_DELAY_NANOS);
      round.callers.reportKeysSent();
    }
  }

  /** Any stripe will do, if it stays the same within a round. */
  private int selectStripeIndex() {
    int stripeIndex = probe.findStripeIndex(preferredStripeIndex);
    return stripeIndex != StripeProbe.NO_STRIPE
        ? stripeIndex
        : Layout.getStripeIndex(
            preferredStripeIndex, context.layouts().getLayout().stripes().size());
  }

  private Group getStripe(Round round) {
    return context.layouts().getLayout().stripes().get(round.stripeIndex);
  }

  private int computeSilentReplicaMask(Round round) {
    int mask = 0;
    for (Member replica : silentReplicas) {
      int index = getStripe(round).getIndex(replica);
      mask |= index < 0 ? 0 : 1 << index;
    }
    return mask;
  }

  private void sendRequests(Round round, int replicaMask) {
    Layout layout = context.layouts().getLayout();
    environment
        .getPeer(layout.sequencer().nodeId())
        .send(new WatermarkRequest(layout.epoch(), round.requestId, round.callers.getKeyHashes()));
    sendConfirmRequests(round, replicaMask);
  }

  private void sendConfirmRequests(Round round, int replicaMask) {
    Layout layout = context.layouts().getLayout();
    List<Member> replicas = getStripe(round).members();
    round.askedReplicaMask |= replicaMask;
    for (int index = 0; index < replicas.size(); index++) {
      if ((replicaMask & 1 << index) != 0) {
        environment
            .getPeer(replicas.get(index).nodeId())
            .send(new ConfirmRequest(layout.epoch(), round.requestId));
      }
    }
  }

  private void resendIfStalled() {
    if (rounds.isEmpty()) {
      return;
    }
    long nowNanos = environment.getNanoTime();
    Round oldest = rounds.getFirst();
    if (isConfirmationOverdue(nowNanos) && tryLeaveStripe(nowNanos)) {
      return;
    }
    if (!isConfirmed(oldest) && nowNanos - oldest.startNanos >= HEDGE_DELAY_NANOS) {
      rounds.forEach(this::hedgeRound);
    }
    if (nowNanos >= oldest.resendNanos) {
      oldest.resendNanos = nowNanos + Timing.RETRY_INTERVAL_NANOS;
      sendRequests(rounds.getLast(), ALL_REPLICAS);
    }
    resendTimer.arm(Math.min(HEDGE_DELAY_NANOS, oldest.resendNanos - nowNanos));
  }

  /** A round that a later one overtakes loses its write bounds, so each gets its own replies. */
  private void hedgeRound(Round round) {
    if (!isConfirmed(round)) {
      sendConfirmRequests(round, ~round.askedReplicaMask);
    }
  }

  /** Only the newest round is resent, so all callers depend on its confirmation. */
  private boolean isConfirmationOverdue(long nowNanos) {
    return !isConfirmed(rounds.getLast())
        && rounds.stream()
            .anyMatch(round ->
                !isConfirmed(round) && nowNanos - round.startNanos >= Timing.RETRY_INTERVAL_NANOS);
  }

  /** A link can fail again after it has answered a probe, so such an answer expires. */
  private boolean tryLeaveStripe(long nowNanos) {
    if (probe.reachesStripe(rounds.getLast().stripeIndex)) {
      var _ = probe.tryStartProbe(nowNanos - Timing.RETRY_INTERVAL_NANOS);
      return false;
    }
    if (probe.findStripeIndex(preferredStripeIndex) == StripeProbe.NO_STRIPE) {
      return false;
    }
    stripeChangeCount.increment();
    abandonRounds();
    return true;
  }

  private void abandonRounds() {
    collectNextCallers(rounds);
    rounds.clear();
    preferredReplicaMask = ALL_REPLICAS;
    silentReplicas.clear();
  }

  private @Nullable Round findRound(long requestId) {
    for (Round round : rounds) {
      if (round.requestId == requestId) {
        return round;
      }
    }
    return null;
  }

  private void handleWatermark(Peer unusedSender, Watermark reply) {
    Round round = findRound(reply.requestId());
    if (round != null) {
      long latencyNanos = environment.getNanoTime() - round.startNanos;
      slots.recordRoundTrip(latencyNanos);
      resendTimeout.recordLatency(latencyNanos);
      round.watermark = reply.watermark();
      round.unwrittenCounts = reply.unwrittenCounts();
      round.maxStampMillis = reply.maxStampMillis();
      finishIfConfirmed(round);
    }
  }

  private void handleConfirm(Peer unusedSender, Confirm reply) {
    if (!silentReplicas.isEmpty() && silentReplicas.remove(reply.replica())) {
      slowReplicas.add(reply.replica());
    }
    Round round = findRound(reply.requestId());
    if (round != null && !round.hasAgreement()) {
      int replicaIndex = getStripe(round).getIndex(reply.replica());
      if (replicaIndex >= 0 && (round.clocks.getReplicaMask() & 1 << replicaIndex) == 0) {
        round.lastReadingTime = LocalTime.readClocks(environment);
        round.clocks.addReading(replicaIndex, reply.wallClockMillis());
        if (hasSingleReplica()) {
          referenceClocks.checkReading(reply.replica().nodeId(), reply.wallClockMillis());
        }
        if (isConfirmed(round) && isAwaitingClocks(round)) {
          requestMoreClocks(round);
        }
        finishIfConfirmed(round);
      }
    }
  }

  private boolean isConfirmed(Round round) {
    return round.clocks.hasQuorum();
  }

  private boolean hasSingleReplica() {
    return context.layouts().getLayout().tolerance() == 0;
  }

  private boolean isAwaitingClocks(Round round) {
    return !round.hasClockTimedOut
        && (referenceClocks.isAwaitingReplies()
            || !(round.hasAgreement() || silentReplicas.containsAll(listMissingReplicas(round))));
  }

  private List<Member> listMissingReplicas(Round round) {
    List<Member> replicas = getStripe(round).members();
    return IntStream.range(0, replicas.size())
        .filter(index -> (round.clocks.getReplicaMask() & 1 << index) == 0)
        .mapToObj(replicas::get)
        .toList();
  }

  private void requestMoreClocks(Round round) {
    if (!round.hasClockTimer) {
      round.hasClockTimer = true;
      sendConfirmRequests(round, ~round.clocks.getReplicaMask());
      boolean awaitsSlowReplica =
          listMissingReplicas(round).stream().anyMatch(slowReplicas::contains);
      environment.schedule(
          awaitsSlowReplica ? Timing.MAX_LAG_NANOS : CLOCK_TIMEOUT_NANOS,
          () -> stopAwaitingClocks(round));
    }
  }

  private void stopAwaitingClocks(Round round) {
    if (rounds.contains(round) && isAwaitingClocks(round)) {
      round.hasClockTimedOut = true;
      silentReplicas.addAll(listMissingReplicas(round));
      referenceClocks.stopWaiting();
      finishRounds();
    }
  }

  private void finishRounds() {
    List.copyOf(rounds).forEach(this::finishIfConfirmed);
  }

  /** Returns null if the readings of {@code round} must not be used. */
  private @Nullable BarrierTime computeTime(Round round) {
    // A reading is rounded down, so the time may be up to 1 ms later.
    var bounds =
        new BarrierTime(
            round.startOffset, round.clocks.getPassedMillis(), round.clocks.getUpperMillis() + 1);
    BarrierTime checked = readingWindow.checkTime(bounds, round.startTime, round.lastReadingTime);
    return checked != null && hasSingleReplica() ? referenceClocks.widenBounds(checked) : checked;
  }

  private void selectNextReplicas(Round round) {
    int quorumMask = round.clocks.findClosestQuorumMask(round.getReadingDurationMillis());
    preferredReplicaMask = quorumMask == 0 ? ALL_REPLICAS : quorumMask;
    if (!round.clocks.hasAgreement(ClockReadings.MAX_SPREAD_MILLIS)) {
      preferredStripeIndex = round.stripeIndex + 1L;
    } else if (MILLISECONDS.toNanos(round.getReadingDurationMillis()) < CLOCK_TIMEOUT_NANOS) {
      slowReplicas.clear();
    }
  }

  private void finishIfConfirmed(Round round) {
    if (round.watermark >= Layout.FIRST_OFFSET
        && isConfirmed(round)
        && !isAwaitingClocks(round)
        && rounds.contains(round)) {
      BarrierTime roundTime = computeTime(round);
      if (roundTime == null) {
        abandonRounds();
        return;
      }
      time = roundTime;
      releasedOffset = round.watermark - 1;
      context.health().barrierOffset = releasedOffset;
      finishNanos = environment.getEventNanoTime();
      selectNextReplicas(round);
      // A new caller's round can reach the other stripe before the timer restarts the stalled one.
      int oldestStripeIndex = rounds.getFirst().stripeIndex;
      if (oldestStripeIndex != round.stripeIndex && !probe.reachesStripe(oldestStripeIndex)) {
        stripeChangeCount.increment();
      }
      while (rounds.contains(round)) {
        Round finished = rounds.removeFirst();
        // The sequencer's answer has the keys of its own round only.
        finished.callers.reportBarrier(
            round.watermark - 1,
            finished.equals(round) ? round.unwrittenCounts : null,
            round.maxStampMillis == 0 ? Long.MAX_VALUE : round.maxStampMillis);
      }
    }
  }
}
