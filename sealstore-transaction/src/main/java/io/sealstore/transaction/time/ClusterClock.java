package io.sealstore.transaction.time;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.message.ReaderMessage.ClockReply;
import io.sealstore.protocol.message.ReaderMessage.ClockRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time by the wall clocks of a majority of the layout servers, which it reads in
 * numbered rounds (rule 13). A minority of wrong clocks, this node's included, neither advances nor
 * stops it.
 *
 * <p>While the sources do not decide a round, rounds go to all nodes. The last decided bounds then
 * remain in use for as long as most clocks confirm their continuation by the monotonic clock. A
 * wrong clock confirms them too, after the subtraction of its known error. Clocks that were
 * suspended together would confirm each other, so a node that kept running overrules them.
 */
public final class ClusterClock {
  private static final long ROUND_INTERVAL_NANOS = Timing.RETRY_INTERVAL_NANOS;

  /** The periodic rounds are not limited, because they replace lost ones. */
  private static final int MAX_REQUESTED_ROUND_COUNT = 2;

  private static final int MAX_ROUND_COUNT = 64;

  /** If the first majority of the sources differs by more, a round waits for the others. */
  private static final long MAX_SPREAD_MILLIS = 100;

  /** A larger difference between two clocks is a jump or a suspension, and not drift. */
  private static final long MAX_DIVERGENCE_MILLIS = 1000;

  /** Exceeds the longest single suspension that run times do not show. */
  private static final long MAX_MARGIN_MILLIS = 2 * MAX_DIVERGENCE_MILLIS;

  /** After a suspension, a member that kept running has this long to reconnect and reply. */
  private static final long CONFIRMATION_DELAY_NANOS = Timing.MAX_LAG_NANOS / 2;

  private final NodeContext context;
  private final Environment environment;
  private final Runnable onBounds;

  /** Oldest first, from the round after the last decided one on. */
  private final Deque<ClockRound> rounds = new ArrayDeque<>();

  private final ClockErrors errors = new ClockErrors(MAX_DIVERGENCE_MILLIS);
  private final SuspensionDetector suspensions = new SuspensionDetector(MAX_DIVERGENCE_MILLIS);
  private ClockSources sources;
  private long startedRoundNumber;
  private long lastStartNanos = Long.MIN_VALUE;
  private long evaluatedRoundNumber;
  private long boundedRoundNumber;
  private long unboundedTickCount;
  private boolean isDegraded;
  private @Nullable TimeBounds bounds;
  private @Nullable TimeBounds decidedBounds;

  /**
   * By how much the clocks that a confirmation has overruled are ahead of {@link #bounds}, if an
   * undetected suspension can explain that, or else 0.
   */
  private long marginMillis;

  /** The local wall clock at the last update of {@link #bounds}. */
  private long boundsWallClockMillis;

  /** The start of the last round that most sources have answered, whether or not they agreed. */
  private long majorityStartNanos = Long.MIN_VALUE;

  /** The log time minus the monotonic clock. */
  private long logOffsetMillis;

  private boolean hasLogTime;

  /** Whether the log time would have to start at one of several clocks that disagree. */
  private boolean isLogTimeAmbiguous;

  /** The local clocks at the last {@link #checkContinuity}. */
  private long checkNanos;

  private long checkWallClockMillis;

  /** Calls {@code onBounds} after each round that bounds the time. */
  public ClusterClock(NodeContext context, Runnable onBounds) {
    this.context = context;
    this.environment = context.environment();
    this.onBounds = onBounds;
    this.sources = ClockSources.of(context.layouts().getLayout(), context.getTopology());
    this.checkNanos = environment.getNanoTime();
    this.checkWallClockMillis = environment.getWallClockMillis();
    environment.addMessageHandler(ClockReply.class, (_, reply) -> handleReply(reply));
    environment.scheduleRepeatedly(ROUND_INTERVAL_NANOS, this::handleTick);
    context.layouts().addListener(_ -> updateSources());
    context.topologies().addListener(this::updateSources);
  }

  /** Makes a node answer the requests of the others. */
  public static void startSource(Environment environment) {
    var runTime = new RunTimeClock(environment);
    environment.addMessageHandler(
        ClockRequest.class,
        (sender, request) ->
            sender.send(
                new ClockReply(
                    request,
                    environment.getSelf().nodeId(),
                    environment.getWallClockMillis(),
                    runTime.getRunTimeMillis())));
  }

  /** Returns the number of the next round that starts. */
  public long getNextRoundNumber() {
    return startedRoundNumber + 1;
  }

  /** Returns the number of the last round that has bounded the time, or 0. */
  public long getBoundedRoundNumber() {
    return boundedRoundNumber;
  }

  /**
   * Returns whether the periodic rounds have been failing for longer than a lost reply explains.
   */
  public boolean isUnbounded() {
    return unboundedTickCount * ROUND_INTERVAL_NANOS > Timing.LOSS_TIMEOUT_NANOS;
  }

  /** Returns whether a caller may start a round, instead of waiting for a periodic one. */
  public boolean canStartRound() {
    return startedRoundNumber - boundedRoundNumber < MAX_REQUESTED_ROUND_COUNT;
  }

  public void startRound() {
    if (sources.memberIds().isEmpty()) {
      return;
    }
    // The start time identifies the round in the replies.
    lastStartNanos = Math.max(environment.getNanoTime(), lastStartNanos + 1);
    if (rounds.size() == MAX_ROUND_COUNT) {
      rounds.removeFirst();
    }
    rounds.addLast(new ClockRound(++startedRoundNumber, lastStartNanos, sources, isDegraded));
    var request = new ClockRequest(environment.getSelf().incarnation(), lastStartNanos);
    for (String nodeId : isDegraded ? sources.nodeIds() : sources.sourceIds()) {
      environment.getPeer(nodeId).send(request);
    }
  }

  /** Returns a time that had passed in the last bounded round, or 0. No local clock affects it. */
  public long getPassedMillis() {
    return bounds == null ? 0 : bounds.passedMillis();
  }

  /**
   * Returns {@link #getPassedMillis}, but at least the local wall clock if either local clock shows
   * that the bounds are outdated. It can be wrong, so it may delay requests, but delete nothing.
   */
  public long estimatePassedMillis() {
    long wallClockMillis = environment.getWallClockMillis();
    boolean hasRecentBounds =
        bounds != null
            && environment.getNanoTime() - bounds.startNanos() <= Timing.MAX_LAG_NANOS
            && wallClockMillis - boundsWallClockMillis <= MAX_DIVERGENCE_MILLIS;
    return hasRecentBounds ? getPassedMillis() : Math.max(getPassedMillis(), wallClockMillis);
  }

  /**
   * Returns a time that had not passed at the start of the last bounded round, continued to now, or
   * 0.
   */
  public long getLatestMillis() {
    return bounds == null
        ? 0
        : bounds.computeLatestMillis(environment.getNanoTime()) + marginMillis;
  }

  /**
   * Returns false from the start, and from each long pause or jump of a local clock, until a round
   * has ended.
   */
  public boolean hasLogTime() {
    checkContinuity();
    return hasLogTime;
  }

  /**
   * Returns the current time, or without {@link #hasLogTime} the last one that was known. Returns 0
   * if the clocks that answer disagree, and nothing shows which is right.
   */
  public long getLogTimeMillis() {
    checkContinuity();
    return isLogTimeAmbiguous ? 0 : logOffsetMillis + NANOSECONDS.toMillis(checkNanos);
  }

  private void updateSources() {
    sources = ClockSources.of(context.layouts().getLayout(), context.getTopology());
    startRound();
  }

  /**
   * A pause and a jump of the monotonic clock look the same, so only a new round gives the time.
   */
  private void checkContinuity() {
    long nowNanos = environment.getNanoTime();
    long wallClockMillis = environment.getWallClockMillis();
    long elapsedMillis = NANOSECONDS.toMillis(nowNanos) - NANOSECONDS.toMillis(checkNanos);
    long divergenceMillis = Math.abs(wallClockMillis - checkWallClockMillis - elapsedMillis);
    checkNanos = nowNanos;
    checkWallClockMillis = wallClockMillis;
    if (Math.max(elapsedMillis, divergenceMillis) > MAX_DIVERGENCE_MILLIS) {
      logOffsetMillis -= elapsedMillis;
      restartRounds();
    }
  }

  private void restartRounds() {
    hasLogTime = false;
    rounds.clear();
    startRound();
  }

  private void handleTick() {
    unboundedTickCount += sources.memberIds().isEmpty() ? 0 : 1;
    checkContinuity();
    rounds.removeIf(round -> checkNanos - round.startNanos > Timing.LOSS_TIMEOUT_NANOS);
    for (ClockRound round : rounds.reversed()) {
      if (checkNanos - round.startNanos >= ROUND_INTERVAL_NANOS / 2) {
        isDegraded = true;
        if (round.isBroadcast && round.number > evaluatedRoundNumber) {
          evaluateExpiredRound(round);
        }
      }
    }
    startRound();
  }

  private void evaluateExpiredRound(ClockRound round) {
    if (round.hasMajority(round.sources.memberIds())) {
      evaluateUndecidedRound(round);
    } else if (!hasLogTime && round.hasMajority(round.sources.nodeIds())) {
      // These nodes have too few clocks to tell the time, for which commits must not wait.
      hasLogTime = true;
      isLogTimeAmbiguous = true;
    }
  }

  private void handleReply(ClockReply reply) {
    if (reply.request().incarnation() != environment.getSelf().incarnation()) {
      return;
    }
    checkContinuity();
    if (suspensions.checkReply(reply, checkNanos, isMemberAhead(reply))) {
      decidedBounds = null;
      restartRounds();
    }
    recordError(reply);
    ClockRound round = findRound(reply.request());
    if (round == null) {
      return;
    }
    round.addReading(reply.nodeId(), reply.wallClockMillis(), checkNanos);
    TimeBounds sourceBounds = round.findSourceBounds();
    if (sourceBounds != null) {
      majorityStartNanos = Math.max(majorityStartNanos, round.startNanos);
    }
    if (sourceBounds != null
        && (sourceBounds.computeSpreadMillis() <= MAX_SPREAD_MILLIS || round.isConclusive())) {
      rounds.removeIf(earlier -> earlier.number <= round.number);
      isDegraded = false;
      decidedBounds = sourceBounds;
      round.recordErrors(errors, sourceBounds);
      updateLogTime(round, sourceBounds, sourceBounds);
      updateBounds(round, sourceBounds, /* newMarginMillis= */ 0);
    } else if (round.isBroadcast
        && round.number >= evaluatedRoundNumber
        && round.hasVoterMajority()) {
      evaluateUndecidedRound(round);
    }
  }

  /**
   * Returns whether a member's clock is ahead of the decided bounds, and not by its known error,
   * which may have been corrected since.
   */
  private boolean isMemberAhead(ClockReply reply) {
    if (decidedBounds == null || !sources.memberIds().contains(reply.nodeId())) {
      return false;
    }
    long errorMillis =
        decidedBounds.computeErrorMillis(
            reply.wallClockMillis(), reply.request().sendNanos(), checkNanos);
    long correctedErrorMillis =
        decidedBounds.computeErrorMillis(
            reply.wallClockMillis() - errors.getErrorMillis(reply.nodeId()),
            reply.request().sendNanos(),
            checkNanos);
    return errorMillis > MAX_DIVERGENCE_MILLIS
        && Math.abs(correctedErrorMillis) > MAX_DIVERGENCE_MILLIS;
  }

  /** Over a longer time, a jump or the drift of the monotonic clock could pass for an error. */
  private void recordError(ClockReply reply) {
    if (bounds != null
        && NANOSECONDS.toMillis(checkNanos - bounds.startNanos()) < MAX_DIVERGENCE_MILLIS) {
      errors.recordReading(
          reply.nodeId(), reply.wallClockMillis(), reply.request().sendNanos(), checkNanos, bounds);
    }
  }

  private @Nullable ClockRound findRound(ClockRequest request) {
    for (ClockRound round : rounds) {
      if (round.startNanos == request.sendNanos()) {
        return round;
      }
    }
    return null;
  }

  /** Most clocks or most members have answered, but too few sources, or they disagree. */
  private void evaluateUndecidedRound(ClockRound round) {
    TimeBounds median = round.computeMedianBounds(errors, environment.getSelf().nodeId());
    TimeBounds sourceBounds = round.findSourceBounds();
    boolean isConfirmed =
        decidedBounds != null
            && median.computeDistanceMillis(decidedBounds) <= MAX_DIVERGENCE_MILLIS;
    if (isConfirmed && !round.hasAllMembers()) {
      long waitStartNanos =
          sourceBounds == null ? majorityStartNanos : requireNonNull(decidedBounds).startNanos();
      if (checkNanos - waitStartNanos < CONFIRMATION_DELAY_NANOS) {
        return;
      }
    }
    if (!round.sources.hasStandInMajority()) {
      TimeBounds voterBounds = round.computeVoterBounds(errors);
      updateLogTime(round, sourceBounds == null ? voterBounds : sourceBounds, voterBounds);
    } else if (isConfirmed) {
      // Only an earlier round shows that the member's clock is wrong, and not those of the others.
      updateLogTime(round, median, median);
    } else if (sourceBounds != null) {
      updateLogTime(round, sourceBounds, sourceBounds);
    } else if (round.hasAllMembers()) {
      TimeBounds widestBounds = round.computeWidestBounds();
      updateLogTime(round, widestBounds, widestBounds);
    }
    TimeBounds roundBounds =
        sourceBounds == null && round.hasAllMembers() ? round.computeWidestBounds() : sourceBounds;
    if (isConfirmed) {
      TimeBounds confirmedBounds = median.widenBy(requireNonNull(decidedBounds));
      updateBounds(
          round,
          confirmedBounds,
          roundBounds == null ? marginMillis : computeMarginMillis(roundBounds, confirmedBounds));
    } else if (roundBounds != null) {
      updateBounds(round, roundBounds, /* newMarginMillis= */ 0);
    }
  }

  private static long computeMarginMillis(TimeBounds roundBounds, TimeBounds confirmedBounds) {
    long differenceMillis = roundBounds.unpassedMillis() - confirmedBounds.unpassedMillis();
    return differenceMillis > MAX_MARGIN_MILLIS ? 0 : Math.max(0, differenceMillis);
  }

  /** Within a wide {@code range}, the log time continues, or else starts at {@code median}. */
  private void updateLogTime(ClockRound round, TimeBounds range, TimeBounds median) {
    long localMillis = NANOSECONDS.toMillis(checkNanos);
    // Rounding the monotonic clock can add 1 ms to the log time.
    long earliestMillis = range.computeEarliestMillis(checkNanos) - 1;
    long latestMillis = Math.max(earliestMillis, range.computeLatestMillis(checkNanos));
    // If both local clocks have stopped, only those of other machines show it.
    boolean canContinue =
        hasLogTime
            && !isLogTimeAmbiguous
            && !round.haveRemoteClocksPassed(
                logOffsetMillis + localMillis + MAX_DIVERGENCE_MILLIS,
                errors,
                environment.getSelf().nodeId());
    isLogTimeAmbiguous =
        !canContinue
            && Math.min(range.computeSpreadMillis(), median.computeSpreadMillis())
                > MAX_DIVERGENCE_MILLIS;
    long guessMillis =
        canContinue ? logOffsetMillis + localMillis : median.computeEarliestMillis(checkNanos);
    long timeMillis =
        latestMillis - earliestMillis <= MAX_SPREAD_MILLIS
            ? earliestMillis
            : Math.clamp(guessMillis, earliestMillis, latestMillis);
    logOffsetMillis = timeMillis - localMillis;
    hasLogTime = true;
    evaluatedRoundNumber = Math.max(evaluatedRoundNumber, round.number);
  }

  private void updateBounds(ClockRound round, TimeBounds newBounds, long newMarginMillis) {
    if (round.number >= boundedRoundNumber) {
      bounds = newBounds;
      marginMillis = newMarginMillis;
      boundsWallClockMillis = checkWallClockMillis;
      unboundedTickCount = 0;
      boundedRoundNumber = round.number;
      onBounds.run();
    }
  }
}
