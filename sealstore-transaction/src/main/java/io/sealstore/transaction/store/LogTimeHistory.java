package io.sealstore.transaction.store;

import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.protocol.transaction.Pin;
import io.sealstore.protocol.transaction.RangeRead;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The log time at every readable snapshot. It occupies the Java heap. */
final class LogTimeHistory {
  /** {@code time} holds from {@code position} on. */
  private record Change(long position, LogTime time, int sizeBytes) {}

  /** What a change, a pin or a range occupies beyond its arrays. */
  private static final int OBJECT_BYTES = 64;

  private static final Comparator<Change> ORDER = Comparator.comparingLong(Change::position);

  private final List<Change> changes = new ArrayList<>(List.of(new Change(0, LogTime.ZERO, 0)));
  private long sizeBytes;

  /** Replaces an earlier change at {@code position}. */
  void addChange(long position, LogTime time) {
    Change last = changes.getLast();
    if (position < last.position()) {
      throw new IllegalArgumentException(
          "position=" + position + " is below lastPosition=" + last.position());
    }
    int changeBytes = OBJECT_BYTES + countNewBytes(last.time().pins(), time.pins());
    sizeBytes += changeBytes;
    if (position == last.position()) {
      changeBytes += changes.removeLast().sizeBytes();
    }
    changes.add(new Change(position, time, changeBytes));
  }

  LogTime getLatestTime() {
    return changes.getLast().time();
  }

  LogTime findTime(long snapshot) {
    return changes.get(findIndex(snapshot)).time();
  }

  /**
   * As {@link #findTime}, but with the pin that the record at {@code position} has ended. Its
   * transaction has seen the pinned records, so for its caller they expire afterwards.
   */
  LogTime findTimeOfRecord(long position) {
    int index = findIndex(position);
    LogTime time = changes.get(index).time();
    if (index == 0 || changes.get(index).position() != position) {
      return time;
    }
    List<Pin> pins =
        changes.get(index - 1).time().pins().stream()
            .filter(pin -> pin.getEndMillis() > time.millis())
            .toList();
    return new LogTime(time.millis(), time.resets(), pins);
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the horizon that discards the oldest eighth of the changes. */
  long proposeHorizon() {
    return changes.get(changes.size() / 8).position();
  }

  void discardChangesBelow(long horizon) {
    // Clearing an empty sublist would still move all elements.
    if (changes.size() == 1 || changes.get(1).position() > Math.max(0, horizon - 1)) {
      return;
    }
    List<Change> discarded = changes.subList(0, findIndex(Math.max(0, horizon - 1)));
    discarded.forEach(change -> sizeBytes -= change.sizeBytes());
    discarded.clear();
  }

  private int findIndex(long position) {
    if (position >= changes.getLast().position()) {
      return changes.size() - 1;
    }
    int index = Collections.binarySearch(changes, new Change(position, LogTime.ZERO, 0), ORDER);
    return index >= 0 ? index : -index - 2;
  }

  @SuppressWarnings("ReferenceEquality") // An object that two changes share occupies memory once.
  private static int countNewBytes(List<Pin> oldPins, List<Pin> pins) {
    if (pins == oldPins || pins.isEmpty()) {
      return 0;
    }
    int newBytes = OBJECT_BYTES + pins.size() * Integer.BYTES;
    Pin newest = pins.getLast();
    if (!oldPins.contains(newest)) {
      newBytes += OBJECT_BYTES + newest.keyHashes().length * Long.BYTES;
      for (RangeRead read : newest.ranges()) {
        newBytes += OBJECT_BYTES + read.range().from().length + read.range().to().length;
      }
    }
    return newBytes;
  }
}
