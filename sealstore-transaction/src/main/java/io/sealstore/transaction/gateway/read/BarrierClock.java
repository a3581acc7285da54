package io.sealstore.transaction.gateway.read;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.log.IdlePeriod;
import io.sealstore.log.NodeContext;
import io.sealstore.log.client.BarrierTime;
import io.sealstore.log.client.ReadBarrier;
import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transaction.format.BatchStamp;
import java.util.function.LongConsumer;

/**
 * Keeps the time of the {@link ReadBarrier} recent, and stamps batches with it (rule 13). The local
 * clocks never advance log time.
 */
public final class BarrierClock {
  private static final long MAX_LAG_MILLIS = NANOSECONDS.toMillis(Timing.MAX_LAG_NANOS);

  private final Environment environment;
  private final ReadBarrier barrier;
  private final ReaderPool readers;
  private final IdlePeriod idlePeriod;
  private LongConsumer roundListener = _ -> {};

  // The last periodic round.
  private BarrierTime roundTime = BarrierTime.NONE;
  private long roundStartNanos;
  private long roundEndNanos;
  private long roundEndWallClockMillis;

  // The local clocks at the last periodic check.
  private long checkNanos;
  private long checkWallClockMillis;
  private long pauseEndNanos = Long.MIN_VALUE;

  public BarrierClock(NodeContext context, ReadBarrier barrier, ReaderPool readers) {
    this.environment = context.environment();
    this.idlePeriod = new IdlePeriod(context);
    this.barrier = barrier;
    this.readers = readers;
    this.checkNanos = environment.getNanoTime();
    this.checkWallClockMillis = environment.getWallClockMillis();
    this.roundStartNanos = checkNanos - Timing.SETTLING_TIME_NANOS;
    this.roundEndNanos = roundStartNanos;
    environment.schedule(0, this::startRound);
    environment.scheduleRepeatedly(DetectionTiming.HEARTBEAT_INTERVAL_NANOS, this::startRound);
  }

  /** After each periodic round, {@code listener} gets the local time of its request. */
  void setRoundListener(LongConsumer listener) {
    roundListener = listener;
  }

  /** Returns a time that has passed, or 0 before the first round. */
  public long getPassedMillis() {
    return barrier.getTime().passedMillis();
  }

  /** Returns a time that has just passed, or 0 while this gateway does not reach the log. */
  long getRecentPassedMillis() {
    return barrier.hasRoundWithin(Timing.MAX_LAG_NANOS) ? getPassedMillis() : 0;
  }

  /**
   * Extends the last round by the monotonic clock. The result may not have passed, so it can only
   * delay or refuse a read.
   */
  public long estimatePassedMillis() {
    long ageMillis = NANOSECONDS.toMillis(environment.getEventNanoTime() - roundEndNanos);
    return Math.max(getPassedMillis(), roundTime.passedMillis() + ageMillis);
  }

  /** Returns true after a long pause of this process, until a later round has finished. */
  public boolean hasPaused() {
    return roundStartNanos < pauseEndNanos || isCheckLate();
  }

  /** Returns whether {@link #getPassedMillis} is recent. */
  public boolean isCurrent() {
    return hasRoundWithin(Timing.MAX_LAG_NANOS);
  }

  /** On a saturated link, rounds take seconds, and the local clocks bridge them. */
  public boolean hasCommitTime() {
    return hasRoundWithin(Timing.SETTLING_TIME_NANOS);
  }

  private boolean hasRoundWithin(long ageNanos) {
    return environment.getEventNanoTime() - roundEndNanos < ageNanos && !hasPaused();
  }

  /** Returns whether the replicas' clocks differ by too much for a commit time. */
  private boolean hasDisagreement() {
    long roundMillis = NANOSECONDS.toMillis(roundEndNanos - roundStartNanos);
    return roundTime.upperMillis() - roundTime.passedMillis() > roundMillis + MAX_LAG_MILLIS;
  }

  public BatchStamp createStamp() {
    BarrierTime time = barrier.getTime();
    long commitMillis =
        Math.max(time.passedMillis(), roundTime.passedMillis() + getConfirmedAgeMillis());
    long upperMillis = barrier.computeUpperMillis();
    // Replay ignores the stamp if any source of its times precedes the last reset.
    long offset = Math.min(time.offset(), roundTime.offset());
    if (readers.getLogTimeMillis() > upperMillis) {
      offset = Math.min(offset, readers.getLogTimeOffset());
    }
    return new BatchStamp(
        hasDisagreement() ? 0 : commitMillis,
        Math.max(upperMillis, readers.getLogTimeMillis()),
        readers.hasFullReader(),
        new BarrierTime(offset, time.passedMillis(), time.upperMillis()));
  }

  /** A commit time must not be in the future, so both local clocks must show the round's age. */
  private long getConfirmedAgeMillis() {
    long wallClockAgeMillis = environment.getEventWallClockMillis() - roundEndWallClockMillis;
    return hasPaused() ? 0 : Math.min(getAgeMillis(roundEndNanos), wallClockAgeMillis);
  }

  /** The limit bounds the effect of a jump of the monotonic clock. */
  private long getAgeMillis(long sinceNanos) {
    return NANOSECONDS.toMillis(
        Math.min(environment.getNanoTime() - sinceNanos, Timing.SETTLING_TIME_NANOS));
  }

  /** A suspension of the host can stop the monotonic clock. */
  private boolean isCheckLate() {
    return environment.getEventNanoTime() - checkNanos > Timing.MAX_LAG_NANOS
        || environment.getEventWallClockMillis() - checkWallClockMillis > MAX_LAG_MILLIS;
  }

  private void startRound() {
    long startNanos = environment.getEventNanoTime();
    pauseEndNanos = isCheckLate() ? startNanos : pauseEndNanos;
    checkNanos = startNanos;
    checkWallClockMillis = environment.getEventWallClockMillis();
    if (idlePeriod.pollDue() || hasPaused()) {
      requestRound(startNanos);
    }
  }

  private void requestRound(long startNanos) {
    barrier.requestBarrier(offset -> finishRound(startNanos, offset), /* onTimeout= */ () -> {});
  }

  private void finishRound(long startNanos, long releasedOffset) {
    // A gateway's first round names no offset, so replay ignores its stamp after any reset.
    if (barrier.getTime().offset() == 0 && releasedOffset > 0) {
      requestRound(startNanos);
      return;
    }
    roundTime = barrier.getTime();
    roundStartNanos = startNanos;
    roundEndNanos = environment.getNanoTime();
    roundEndWallClockMillis = environment.getWallClockMillis();
    roundListener.accept(startNanos);
  }
}
