package io.sealstore.checks.history;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Bounds of the log time at each position, from the feed's pages and purges, and from the real time
 * at which a position was seen.
 */
final class LogTimes {
  static final long PIN_MILLIS = 2000;

  /** The log times that a snapshot can have. Each observed expiring record narrows them. */
  final class Window {
    private final long fromPosition;
    private final long toPosition;
    long lowMillis;
    long highMillis;

    Window(long fromPosition, long toPosition) {
      this.fromPosition = fromPosition;
      this.toPosition = toPosition;
      lowMillis = getLowerBound(fromPosition);
      highMillis = getUpperBound(toPosition);
    }

    /** An expiry time below -1 is unknown, and its negation is a lower bound. */
    boolean mayBePresent(History.Partition partition, History.Row row) {
      return row.value() != null
          && (row.expiryMillis() <= 0
              || row.version() == Model.OWN_VERSION
              || (row.expiryMillis() + getPinMillis(partition, row) > lowMillis
                  && !hasExpiredInJump(row, fromPosition)));
    }

    boolean mayBeAbsent(History.Row row) {
      return row.value() == null
          || (row.expiryMillis() != 0
              && row.version() != Model.OWN_VERSION
              && (Math.abs(row.expiryMillis()) <= highMillis
                  || mayHaveExpiredInJump(row, toPosition)));
    }

    boolean requirePresent(History.Partition partition, History.Row row) {
      if (!mayBePresent(partition, row)) {
        return false;
      }
      if (row.expiryMillis() > 0 && row.version() != Model.OWN_VERSION) {
        highMillis = Math.min(highMillis, row.expiryMillis() + getPinMillis(partition, row) - 1);
      }
      return true;
    }

    boolean requireAbsent(History.Row row) {
      if (!mayBeAbsent(row)) {
        return false;
      }
      if (row.value() != null && !mayHaveExpiredInJump(row, toPosition)) {
        lowMillis = Math.max(lowMillis, Math.abs(row.expiryMillis()));
      }
      return true;
    }
  }

  private final List<History.ClockJump> jumps;

  /**
   * The log times of pages during jumps, by offset. They are kept apart, so that the bounds ascend
   * in spite of resets.
   */
  private final TreeMap<Long, Long> jumpSamples = new TreeMap<>();

  private final TreeMap<Long, Long> lowerBounds = new TreeMap<>();
  private final TreeMap<Long, Long> upperBounds = new TreeMap<>();

  /** Per partition, the start and end times of the calls that can have held a reservation of it. */
  private final Map<History.Partition, List<long[]>> reservationPeriods = new HashMap<>();

  private final Map<History.RecordKey, Map<Long, Long>> pinMillisCache = new HashMap<>();

  LogTimes(Collection<History.ClockJump> jumps) {
    this.jumps = List.copyOf(jumps);
  }

  boolean overlapsJump(long fromPosition, long toPosition) {
    return jumps.stream()
        .anyMatch(jump -> fromPosition <= jump.toPosition() && toPosition >= jump.fromPosition());
  }

  boolean overlapsJumpTime(long fromMillis, long toMillis) {
    return jumps.stream()
        .anyMatch(jump -> fromMillis <= jump.endMillis() && toMillis >= jump.startMillis());
  }

  void addJumpSample(long position, long timeMillis) {
    jumpSamples.put(position >> 12, timeMillis);
  }

  boolean mayHaveExpiredInJump(History.Row row, long position) {
    return jumps.stream()
        .anyMatch(jump ->
            row.version() <= jump.toPosition()
                && position >= jump.fromPosition()
                && Math.abs(row.expiryMillis()) <= jump.maxExpiredMillis());
  }

  /** A record that a jump has expired stays absent after the reset. */
  boolean hasExpiredInJump(History.Row row, long position) {
    return row.expiryMillis() > 0
        && row.version() >> 12 <= position >> 12
        && jumpSamples.subMap(row.version() >> 12, true, position >> 12, true).values().stream()
            .anyMatch(timeMillis -> timeMillis >= row.expiryMillis() + PIN_MILLIS);
  }

  void addLowerBound(long position, long timeMillis) {
    lowerBounds.merge(position >> 12, timeMillis, Math::max);
  }

  void addUpperBound(long position, long timeMillis) {
    upperBounds.merge(position >> 12, timeMillis, Math::min);
  }

  void addReservation(History.Partition partition, long startMillis, long endMillis) {
    reservationPeriods
        .computeIfAbsent(partition, _ -> new ArrayList<>())
        .add(new long[] {startMillis, endMillis});
  }

  /** Makes both bounds monotonic. Returns the offsets at which they contradict each other. */
  List<String> finishBounds() {
    long bound = 0;
    for (var entry : lowerBounds.entrySet()) {
      bound = Math.max(bound, entry.getValue());
      entry.setValue(bound);
    }
    bound = Long.MAX_VALUE;
    for (var entry : upperBounds.descendingMap().entrySet()) {
      bound = Math.min(bound, entry.getValue());
      entry.setValue(bound);
    }
    return lowerBounds.entrySet().stream()
        .filter(entry -> entry.getValue() > getUpperBound(entry.getKey() << 12))
        .map(entry ->
            "offset="
                + entry.getKey()
                + " lowerBound="
                + entry.getValue()
                + " upperBound="
                + getUpperBound(entry.getKey() << 12))
        .toList();
  }

  long getLowerBound(long position) {
    var entry = lowerBounds.floorEntry(position >> 12);
    return entry == null ? 0 : entry.getValue();
  }

  long getUpperBound(long position) {
    var entry = upperBounds.ceilingEntry(position >> 12);
    return entry == null ? Long.MAX_VALUE / 2 : entry.getValue();
  }

  Window createWindow(long fromPosition, long toPosition) {
    return new Window(fromPosition, toPosition);
  }

  /**
   * Returns by how much a reservation can have deferred the expiry of row. A pin can outlast its
   * call, and log time can lag behind real time.
   */
  long getPinMillis(History.Partition partition, History.Row row) {
    long expiryMillis = row.expiryMillis();
    if (overlapsJumpTime(expiryMillis - PIN_MILLIS, expiryMillis + PIN_MILLIS)) {
      return PIN_MILLIS;
    }
    return pinMillisCache
        .computeIfAbsent(new History.RecordKey(partition, ""), _ -> new HashMap<>())
        .computeIfAbsent(
            expiryMillis,
            _ ->
                reservationPeriods.getOrDefault(partition, List.of()).stream()
                        .anyMatch(period ->
                            period[0] <= expiryMillis + 2 * PIN_MILLIS
                                && period[1] >= expiryMillis - PIN_MILLIS)
                    ? PIN_MILLIS
                    : 0);
  }
}
