package io.sealstore.transaction.gateway.read;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.Position;
import io.sealstore.log.NodeContext;
import io.sealstore.log.client.Append;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.log.client.LogAppender;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ReaderMessage.Verdicts;
import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.BatchStamp;
import io.sealstore.transaction.format.FilterFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Advances log time by ticks, which are batches without records (rule 13). It appends at most one
 * for each periodic round of its clock, and only if a record is due or a request waits. Ticks
 * overlap if they are slow, so a request waits for one and not also for its predecessor.
 */
public final class LogTicker {
  private static final int TICK_BYTES = 64;
  private static final long INTERVAL_MILLIS =
      NANOSECONDS.toMillis(DetectionTiming.HEARTBEAT_INTERVAL_NANOS);

  /** The age of the newest unfinished tick at which another one starts. */
  private static final long OVERLAP_DELAY_NANOS = Timing.MAX_LAG_NANOS / 2;

  /** Later ticks replace a lost one, so a tick need not give up a late grant. */
  private static final long GRANT_TIMEOUT_NANOS = Timing.SETTLING_TIME_NANOS;

  private static final int MAX_RUNNING_TICK_COUNT =
      (int) (GRANT_TIMEOUT_NANOS / OVERLAP_DELAY_NANOS);

  private static final Refusal DISK_FULL =
      new Refusal(
          0,
          Refusal.Reason.DISK_FULL,
          "a record is overdue, and the disks are too full to expire it");

  private static final Refusal STANDBY_LAG =
      new Refusal(
          0,
          Refusal.Reason.UNAVAILABLE,
          "a record is overdue, and the standby has not copied its expiry");
  private static final Refusal TIMEOUT =
      new Refusal(
          0,
          Refusal.Reason.UNAVAILABLE,
          "a record is overdue, and the gateway cannot append to the log to expire it");

  private record Waiter(
      long timeMillis,
      boolean awaitsPins,
      long arrivalNanos,
      LongConsumer onAdvance,
      Consumer<Refusal> onRefusal) {}

  private final NodeContext context;
  private final Environment environment;
  private final BarrierClock clock;
  private final ReaderPool readers;
  private final DiskPressureTracker diskPressure;

  /** Has its own window, so that a tick does not queue behind commits. */
  private final LogAppender appender;

  private final Counter tickCount;
  private final List<Waiter> waiters = new ArrayList<>();

  /** Oldest first. */
  private final List<Tick> runningTicks = new ArrayList<>();

  public LogTicker(
      NodeContext context,
      BarrierClock clock,
      ReaderPool readers,
      DiskPressureTracker diskPressure) {
    this.context = context;
    this.environment = context.environment();
    this.clock = clock;
    this.readers = readers;
    this.diskPressure = diskPressure;
    this.appender = new LogAppender(context);
    this.tickCount =
        environment
            .getMetrics()
            .getCounter("gateway_ticks", "Empty batches that advanced log time");
    clock.setRoundListener(this::startTickIfDue);
    environment.addMessageHandler(Verdicts.class, (_, verdicts) -> handleVerdicts(verdicts));
    environment.scheduleRepeatedly(Timing.TICK_NANOS, this::checkProgress);
  }

  /**
   * Passes {@code onAdvance} a released snapshot whose log time has reached {@code timeMillis}, or
   * else the time of a round that begins after this call.
   */
  public void advanceLogTime(long timeMillis, LongConsumer onAdvance, Consumer<Refusal> onRefusal) {
    addWaiter(new Waiter(timeMillis, false, environment.getNanoTime(), onAdvance, onRefusal));
  }

  /** As {@link #advanceLogTime}, and no pin of the snapshot precedes {@code timeMillis}. */
  void expireAllRecords(long timeMillis, LongConsumer onAdvance, Consumer<Refusal> onRefusal) {
    addWaiter(new Waiter(timeMillis, true, environment.getNanoTime(), onAdvance, onRefusal));
  }

  /** Returns whether {@code refusal} has ended a wait because this gateway may not append. */
  static boolean isAppendRefused(Refusal refusal) {
    return refusal.equals(DISK_FULL) || refusal.equals(STANDBY_LAG);
  }

  /** Returns the refusal of a read whose overdue record cannot be expired now. */
  Refusal getOverdueRefusal() {
    if (canAppend()) {
      return TIMEOUT;
    }
    return context.isPrimary() ? DISK_FULL : STANDBY_LAG;
  }

  private void addWaiter(Waiter waiter) {
    if (isWaitOver(waiter)) {
      finishWait(waiter);
    } else {
      waiters.add(waiter);
    }
  }

  private void checkProgress() {
    appender.recordAppliedOffset(Position.getOffset(readers.getVerdictSnapshot()));
    removeWaiters(this::isWaitOver).forEach(this::finishWait);
  }

  private boolean isWaitOver(Waiter waiter) {
    return hasReachedTime(waiter) || !canAppend() || hasTimedOut(waiter);
  }

  /** Only a reader's report shows the pins. The clocks may have been set back during the wait. */
  private boolean hasReachedTime(Waiter waiter) {
    return waiter.awaitsPins()
        ? readers.getExpiredMillis()
            >= Math.min(
                waiter.timeMillis(), ReadTime.computeOverdueMillis(clock.estimatePassedMillis()))
        : readers.getLogTimeMillis() >= waiter.timeMillis();
  }

  private boolean canAppend() {
    return diskPressure.acceptsDeletes() && context.isPrimary();
  }

  private boolean hasTimedOut(Waiter waiter) {
    return environment.getNanoTime() - waiter.arrivalNanos() >= Timing.READ_TIMEOUT_NANOS;
  }

  private void finishWait(Waiter waiter) {
    if (hasReachedTime(waiter)) {
      waiter.onAdvance().accept(readers.getNewestSnapshot());
    } else {
      waiter.onRefusal().accept(getOverdueRefusal());
    }
  }

  private List<Waiter> removeWaiters(Predicate<Waiter> isSelected) {
    List<Waiter> removed = new ArrayList<>();
    waiters.removeIf(waiter -> isSelected.test(waiter) && removed.add(waiter));
    return removed;
  }

  private void startTickIfDue(long roundStartNanos) {
    if (mayStartTick(roundStartNanos) && canAppend() && (!waiters.isEmpty() || isRecordDue())) {
      tickCount.increment();
      runningTicks.add(new Tick(roundStartNanos));
      appender.startAppend(runningTicks.getLast(), GRANT_TIMEOUT_NANOS);
    }
  }

  private boolean mayStartTick(long roundStartNanos) {
    return runningTicks.isEmpty()
        || (runningTicks.size() < MAX_RUNNING_TICK_COUNT
            && roundStartNanos - runningTicks.getLast().roundStartNanos >= OVERLAP_DELAY_NANOS);
  }

  /** A record that awaits its purge hides the expiry times of the others in a reader's report. */
  private boolean isRecordDue() {
    long dueMillis = readers.getDueMillis();
    long passedMillis = clock.getPassedMillis();
    return dueMillis <= passedMillis
        && readers.getLogTimeMillis() < Math.max(dueMillis, passedMillis - INTERVAL_MILLIS / 2);
  }

  private void handleVerdicts(Verdicts verdicts) {
    for (Tick tick : runningTicks) {
      if (tick.batchId == verdicts.batchId()) {
        finishTick(tick, Position.getSnapshotAt(verdicts.offset()));
        return;
      }
    }
  }

  /** Also ends the earlier ticks, which can add nothing. */
  private void finishTick(Tick tick, long snapshot) {
    List<Tick> endedTicks = runningTicks.subList(0, runningTicks.indexOf(tick) + 1);
    endedTicks.forEach(appender::completeAppend);
    endedTicks.clear();
    removeWaiters(waiter ->
            !waiter.awaitsPins()
                && (waiter.timeMillis() <= tick.passedMillis
                    || waiter.arrivalNanos() < tick.roundStartNanos))
        .forEach(waiter -> waiter.onAdvance().accept(snapshot));
  }

  private final class Tick implements Append {
    private final long batchId = environment.createRequestId();
    private final long passedMillis = clock.getPassedMillis();
    private final long roundStartNanos;
    private long stampMillis;

    Tick(long roundStartNanos) {
      this.roundStartNanos = roundStartNanos;
    }

    @Override
    public byte[] getFilterInput() {
      return FilterFormat.encodeInput(List.of());
    }

    @Override
    public int getEntryBytes() {
      return TICK_BYTES;
    }

    @Override
    public int getRecordCount() {
      return 0;
    }

    @Override
    public byte[] createEntry() {
      BatchStamp stamp = clock.createStamp();
      stampMillis = stamp.barrierTime().passedMillis();
      return BatchEntry.encodeEntry(environment.getSelf().incarnation(), batchId, stamp, List.of());
    }

    @Override
    public long getStampMillis() {
      return stampMillis;
    }

    @Override
    public void handlePosition(long epoch, long offset, byte[] filterOutput) {}

    @Override
    public void handleLoss() {
      runningTicks.remove(this);
    }

    @Override
    public boolean mayUseReserve() {
      return diskPressure.isFull();
    }
  }
}
