package io.sealstore.bench.onsale;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.sealstore.Key;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Numbers the seats of all events consecutively, names them, and draws seats for visits. */
final class Stadium {
  static final String SEAT_TABLE = "seat";
  static final int SEATS_PER_SECTION = 500;
  static final int SECTIONS_PER_EVENT = 100;
  static final int SEATS_PER_EVENT = SEATS_PER_SECTION * SECTIONS_PER_EVENT;

  /** The hot seats are the first seats of event 0, the most popular one. */
  static final int HOT_SEAT_COUNT = 200;

  static final int MAX_SEATS_PER_VISIT = 6;

  private static final int EVENTS_AT_SCALE_1 = 600;
  private static final int VENUE_COUNT = 40;
  private static final int SEATS_PER_ROW = 25;
  private static final double ZIPF_EXPONENT = 0.8;

  private static final byte[][] SORT_KEYS =
      IntStream.range(0, SEATS_PER_SECTION)
          .mapToObj(
              seat -> formatAscii("row-%02d/seat-%02d", seat / SEATS_PER_ROW, seat % SEATS_PER_ROW))
          .toArray(byte[][]::new);

  private static final byte[][] SECTION_SUFFIXES = formatNumbers("/section-", SECTIONS_PER_EVENT);

  private final byte[][] eventPrefixes;
  private final double[] cumulativeEventWeights;

  Stadium(int eventCount) {
    eventPrefixes = formatNumbers("event-", eventCount);
    cumulativeEventWeights = new double[eventCount];
    Arrays.setAll(cumulativeEventWeights, event -> Math.pow(event + 1.0, -ZIPF_EXPONENT));
    for (int event = 1; event < eventCount; event++) {
      cumulativeEventWeights[event] += cumulativeEventWeights[event - 1];
    }
  }

  /** Returns at least two events, so that a visit can span venues. */
  static int getEventCount(double scale) {
    return (int) Math.max(2, Math.round(EVENTS_AT_SCALE_1 * scale));
  }

  int getEventCount() {
    return cumulativeEventWeights.length;
  }

  /** Hashing the name takes less time than the cache misses of a table of all sections. */
  Key getSeatKey(int seat) {
    byte[] prefix = eventPrefixes[seat / SEATS_PER_EVENT];
    byte[] suffix = SECTION_SUFFIXES[seat / SEATS_PER_SECTION % SECTIONS_PER_EVENT];
    byte[] section = Arrays.copyOf(prefix, prefix.length + suffix.length);
    System.arraycopy(suffix, 0, section, prefix.length, suffix.length);
    return Key.of(SEAT_TABLE, section, SORT_KEYS[seat % SEATS_PER_SECTION]);
  }

  /** As {@link #getSeatKey(int)}, but faster if {@code otherSeat} is in the same section. */
  Key getSeatKey(int seat, int otherSeat, Key otherKey) {
    return seat / SEATS_PER_SECTION == otherSeat / SEATS_PER_SECTION
        ? otherKey.withSortKey(SORT_KEYS[seat % SEATS_PER_SECTION])
        : getSeatKey(seat);
  }

  List<Key> listHotSeatKeys() {
    return IntStream.range(0, HOT_SEAT_COUNT).mapToObj(this::getSeatKey).toList();
  }

  /** Draws one or two adjacent hot seats. */
  int[] drawHotSeats(RandomGenerator random) {
    int seatCount = random.nextInt(1, 3);
    int[] seats = new int[seatCount];
    fillAdjacentSeats(seats, 0, seatCount, random.nextInt(HOT_SEAT_COUNT - seatCount + 1));
    return seats;
  }

  /** Draws one to four adjacent seats and, one time in ten, one or two more in another venue. */
  int[] drawColdSeats(RandomGenerator random) {
    int event = drawEvent(random);
    int seatCount = random.nextInt(1, 5);
    int extraCount = random.nextInt(10) == 0 ? random.nextInt(1, 3) : 0;
    int[] seats = new int[seatCount + extraCount];
    fillAdjacentSeats(seats, 0, seatCount, drawFirstSeat(random, event, seatCount));
    if (extraCount > 0) {
      int otherEvent;
      do {
        otherEvent = drawEvent(random);
      } while (otherEvent % VENUE_COUNT == event % VENUE_COUNT);
      fillAdjacentSeats(
          seats, seatCount, extraCount, drawFirstSeat(random, otherEvent, extraCount));
    }
    return seats;
  }

  private int drawEvent(RandomGenerator random) {
    double weight = random.nextDouble(cumulativeEventWeights[getEventCount() - 1]);
    int index = Arrays.binarySearch(cumulativeEventWeights, weight);
    return index >= 0 ? index : -index - 1;
  }

  /** Never draws a hot seat: a paid booking of it would end the contention. */
  private static int drawFirstSeat(RandomGenerator random, int event, int seatCount) {
    int seat;
    do {
      int section = event * SECTIONS_PER_EVENT + random.nextInt(SECTIONS_PER_EVENT);
      seat = section * SEATS_PER_SECTION + random.nextInt(SEATS_PER_SECTION - seatCount + 1);
    } while (seat < HOT_SEAT_COUNT);
    return seat;
  }

  private static void fillAdjacentSeats(int[] seats, int fromIndex, int count, int firstSeat) {
    for (int index = 0; index < count; index++) {
      seats[fromIndex + index] = firstSeat + index;
    }
  }

  private static byte[][] formatNumbers(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(number -> (prefix + number).getBytes(US_ASCII))
        .toArray(byte[][]::new);
  }

  private static byte[] formatAscii(String format, int row, int seat) {
    return String.format(Locale.ROOT, format, row, seat).getBytes(US_ASCII);
  }
}
