package io.sealstore.transaction.replay;

import io.sealstore.Position;
import io.sealstore.log.client.BarrierTime;
import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.protocol.transaction.LogTime.Reset;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Pin;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.transaction.format.TimeHistory;
import io.sealstore.transaction.replay.ReplaySnapshot.PinRow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Log time with its resets and pins, against which replay checks validities (rule 13). */
final class TimeTable {
  /** One more pin ends the oldest. Part of the log format. */
  static final int MAX_PIN_COUNT = 256;

  private final DeadlineRanges seenDeadlines = new DeadlineRanges();
  private final DeadlineRanges closedDeadlines = new DeadlineRanges();

  /** Oldest first. */
  private final List<PinRow> pinRows = new ArrayList<>();

  private LogTime time = LogTime.ZERO;

  /** Whether the round that stamped the current entry preceded the last reset. */
  private boolean isStampObsolete;

  /** Returns the same instance until anything in it changes. */
  LogTime getTime() {
    return time;
  }

  /** Must precede the records of each entry. */
  void applyStamp(BarrierTime stamp) {
    isStampObsolete = stamp.offset() < Position.getOffset(time.getResetPosition());
    if (!isStampObsolete) {
      advanceTime(stamp.passedMillis());
    }
  }

  /**
   * Lowers log time to that of {@code stamp}, and ends the records that have at most {@code
   * expireWithinMillis} left. A second copy of the entry has an obsolete stamp.
   */
  void applyReset(long position, BarrierTime stamp, long expireWithinMillis) {
    if (isStampObsolete || stamp.passedMillis() >= time.millis()) {
      return;
    }
    long expiredMillis = Math.max(time.millis(), time.millis() + expireWithinMillis);
    var reset = new Reset(position, time.millis(), expiredMillis);
    closedDeadlines.addRanges(
        seenDeadlines.exportBounds(), reset.previousMillis(), stamp.passedMillis());
    pinRows.clear();
    time = new LogTime(stamp.passedMillis(), mergeResets(List.of(reset)), List.of());
  }

  /** Adds {@code history}, so that whatever has expired in it has expired here. */
  void importHistory(TimeHistory history) {
    time = new LogTime(time.millis(), mergeResets(history.resets()), time.pins());
    advanceTime(history.millis());
    seenDeadlines.addRanges(history.seenDeadlines(), Validity.NEVER, time.millis());
    closedDeadlines.addRanges(history.closedDeadlines(), Validity.NEVER, time.millis());
  }

  TimeHistory exportHistory() {
    return new TimeHistory(
        time.millis(), time.resets(), seenDeadlines.exportBounds(), closedDeadlines.exportBounds());
  }

  /** Returns null if the record at {@code position} is valid. Remembers its deadline. */
  @Nullable Outcome checkRecord(Validity validity, long snapshot, long position) {
    if (validity.deadlineMillis() != Validity.NEVER && checkDeadline(validity)) {
      return Outcome.ofPastDeadline(position);
    }
    return isStampObsolete || hasExpired(validity, snapshot) ? Outcome.ofExpiry(position) : null;
  }

  /** Returns whether reads at {@code snapshot} may have expired. */
  boolean hasExpired(Validity validity, long snapshot) {
    return time.mayHaveExpired(snapshot, validity.validUntilMillis())
        || (validity.pinId() != Validity.NO_PIN && !hasPinSince(validity.pinId(), snapshot));
  }

  void startPin(long pinId, long position, ReadSet reads) {
    if (!hasPinSince(pinId, position)) {
      addPin(new PinRow(position, Pin.ofReads(pinId, time.millis(), reads)));
    }
  }

  void addPin(PinRow row) {
    if (pinRows.size() == MAX_PIN_COUNT) {
      pinRows.removeFirst();
    }
    pinRows.add(row);
    publishPins();
  }

  void endPin(long pinId) {
    if (pinId != Validity.NO_PIN && pinRows.removeIf(row -> row.pin().id() == pinId)) {
      publishPins();
    }
  }

  List<PinRow> exportPins() {
    return List.copyOf(pinRows);
  }

  /** Returns whether the deadline has passed. */
  private boolean checkDeadline(Validity validity) {
    long deadlineMillis = validity.deadlineMillis();
    if (validity.firstCallPosition() != 0) {
      return time.hasReached(validity.firstCallPosition(), deadlineMillis);
    }
    // Also that of an abort: its caller is told that the request can never commit.
    seenDeadlines.addDeadline(deadlineMillis, time.millis());
    return deadlineMillis <= time.millis() || closedDeadlines.containsDeadline(deadlineMillis);
  }

  private boolean hasPinSince(long pinId, long position) {
    return pinRows.stream().anyMatch(row -> row.pin().id() == pinId && row.position() <= position);
  }

  private void advanceTime(long millis) {
    if (millis > time.millis()) {
      time = new LogTime(millis, time.resets(), time.pins());
      if (millis >= time.getPinEndMillis()) {
        pinRows.removeIf(row -> millis >= row.pin().getEndMillis());
        publishPins();
      }
    }
  }

  private void publishPins() {
    time = new LogTime(time.millis(), time.resets(), pinRows.stream().map(PinRow::pin).toList());
  }

  private List<Reset> mergeResets(List<Reset> others) {
    return Stream.concat(time.resets().stream(), others.stream())
        .distinct()
        .sorted(Comparator.comparingLong(Reset::position))
        .toList();
  }
}
