package io.sealstore.simulator.oracle;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.ReadSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;

/** The log time of every position, and the pins that last (rule 13). It shares no product code. */
public final class TimeModel {
  private static final long PIN_DURATION_MILLIS = 2000;
  private static final int MAX_PIN_COUNT = 256;

  private record Pin(long position, long startMillis, ReadSet reads) {
    boolean keepsRecord(Key key, long expiryMillis) {
      return startMillis < expiryMillis && StateModel.containsKey(reads, key);
    }
  }

  private final NavigableMap<Long, Long> millisByPosition =
      new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
  private final SequencedMap<Long, Pin> pinsById = new LinkedHashMap<>();
  private final NavigableMap<Long, Long> millisBeforeResets = new TreeMap<>();
  private final NavigableMap<Long, Long> millisEndedByResets = new TreeMap<>();
  private final NavigableMap<Long, List<Long>> pinIdsByOffset =
      new TreeMap<>(Map.of(Long.MIN_VALUE, List.of()));
  private long millis;

  /** Returns the log time at the end of the log. */
  public long getMillis() {
    return millis;
  }

  public long getMillis(long position) {
    return Objects.requireNonNull(millisByPosition.floorEntry(position)).getValue();
  }

  /** Returns the highest log time at or after {@code position}. Only a reset lowers log time. */
  public long getHighestMillis(long position) {
    return millisBeforeResets.tailMap(position, false).values().stream().reduce(millis, Math::max);
  }

  /** As {@link #getHighestMillis}, but with the time by which a reset has ended records. */
  long getHighestExpiredMillis(long position) {
    return millisEndedByResets.tailMap(position, false).values().stream().reduce(millis, Math::max);
  }

  /** Returns the position of the last reset, or 0. */
  public long getResetPosition() {
    return millisBeforeResets.isEmpty() ? 0 : millisBeforeResets.lastKey();
  }

  /** Returns the pins that last after the entry at {@code offset}, oldest first. */
  public List<Long> listPinIds(long offset) {
    return Objects.requireNonNull(pinIdsByOffset.floorEntry(offset)).getValue();
  }

  void finishEntry(long offset) {
    pinIdsByOffset.put(offset, List.copyOf(pinsById.keySet()));
  }

  void applyStamp(long stampMillis, long position) {
    if (stampMillis > millis) {
      millis = stampMillis;
      millisByPosition.put(position, millis);
      pinsById.values().removeIf(pin -> pin.startMillis() + PIN_DURATION_MILLIS <= millis);
    }
  }

  /** A reset first ends all pins. */
  void beginReset(long expireWithinMillis, long position) {
    millisEndedByResets.put(position, millis + expireWithinMillis);
    millisBeforeResets.put(position, millis);
    pinsById.clear();
  }

  void finishReset(long newMillis, long position) {
    millis = newMillis;
    millisByPosition.put(position, millis);
  }

  void startPin(long pinId, ReadSet reads, long position) {
    pinsById.putIfAbsent(pinId, new Pin(position, millis, reads));
    if (pinsById.size() > MAX_PIN_COUNT) {
      pinsById.pollFirstEntry();
    }
  }

  void endPin(long pinId) {
    pinsById.remove(pinId);
  }

  Set<Long> getPinIds() {
    return pinsById.keySet();
  }

  boolean hasPinSince(long pinId, long position) {
    Pin pin = pinsById.get(pinId);
    return pin != null && pin.position() <= position;
  }

  boolean isPinned(Key key, long expiryMillis) {
    return pinsById.values().stream().anyMatch(pin -> pin.keepsRecord(key, expiryMillis));
  }

  boolean isPinnedBy(long pinId, Key key, long expiryMillis) {
    Pin pin = pinsById.get(pinId);
    return pin != null && pin.keepsRecord(key, expiryMillis);
  }
}
