package io.sealstore.simulator.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The clock, the event queue and the only random source of one run. */
public final class Simulation {
  private static final long START_MILLIS = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** More events at one instant mean that a role schedules itself without ever waiting. */
  private static final int MAX_EVENTS_PER_INSTANT = 1_000_000;

  private record Event(long timeNanos, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final long seed;
  private final RandomGenerator random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<String, Long> pathCounts = new TreeMap<>();
  private @Nullable Consumer<String> traceOutput;
  private @Nullable Throwable failure;
  private long nowNanos;
  private long lastSequence;
  private int instantEventCount;
  private long traceHash;

  public Simulation(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
  }

  public long getSeed() {
    return seed;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public long getNanoTime() {
    return nowNanos;
  }

  /** Returns the true time since 1970. */
  public long getWallClockMillis() {
    return START_MILLIS + NANOSECONDS.toMillis(getNanoTime());
  }

  public boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Returns a value from {@code minimum} to {@code maximum} whose logarithm is uniform. */
  public long drawLogUniform(long minimum, long maximum) {
    return (long) (minimum * StrictMath.pow((double) maximum / minimum, random.nextDouble()));
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), ++lastSequence, task));
  }

  /**
   * Runs events until {@code condition} holds or {@code timeoutNanos} have passed.
   *
   * @return whether {@code condition} holds
   * @throws OracleFailure if an event has violated a property
   */
  public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = nowNanos + timeoutNanos;
    while (true) {
      if (failure != null) {
        throw new OracleFailure(createFailure(failure));
      }
      if (condition.getAsBoolean()) {
        return true;
      }
      Event event = events.peek();
      if (event == null || event.timeNanos() > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      runEvent(events.remove());
    }
  }

  /**
   * Runs {@code check} and fails the run if it throws. A check inside a role's handler or a
   * future's callback needs this, because its caller would handle the exception.
   */
  public void runCheck(Runnable check) {
    try {
      check.run();
    } catch (RuntimeException | Error e) {
      reportFailure(e);
    }
  }

  /** Repeats an oracle's {@code observation} of the past time {@code timeNanos}. */
  public void replayObservation(long timeNanos, Runnable observation) {
    long presentNanos = nowNanos;
    nowNanos = timeNanos;
    runCheck(observation);
    nowNanos = presentNanos;
  }

  /** Ends the run after the current event. Only the first failure is kept. */
  public void reportFailure(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  /** Ends the run now. Only code outside an event may call this. */
  public SimulationFailure createFailure(Throwable cause) {
    return new SimulationFailure(seed, nowNanos, cause);
  }

  public void countPath(String name, long count) {
    pathCounts.merge(name, count, Long::sum);
  }

  /** Returns how often each fault and each counted path of the roles has occurred. */
  public Map<String, Long> getPathCounts() {
    return pathCounts;
  }

  /** Returns a hash of the times of all events and the contents of a sample of the messages. */
  public long getTraceHash() {
    return traceHash;
  }

  /** Passes a line for each message, fault and epoch to {@code output}. It changes no event. */
  public void setTraceOutput(Consumer<String> output) {
    traceOutput = output;
  }

  public boolean isTracing() {
    return traceOutput != null;
  }

  public void writeTrace(String line) {
    if (traceOutput != null) {
      traceOutput.accept(String.format(Locale.ROOT, "%11.6f %s", nowNanos / 1e9, line));
    }
  }

  void mixIntoTraceHash(long value) {
    traceHash = Long.rotateLeft((traceHash ^ value) * HASH_MULTIPLIER, Integer.SIZE - 1);
  }

  private void runEvent(Event event) {
    instantEventCount = event.timeNanos() == nowNanos ? instantEventCount + 1 : 0;
    if (instantEventCount > MAX_EVENTS_PER_INSTANT) {
      reportFailure(Property.LIVENESS.createViolation("time stands still in an event loop"));
    }
    nowNanos = event.timeNanos();
    mixIntoTraceHash(nowNanos + event.sequence());
    runCheck(event.task());
  }
}
