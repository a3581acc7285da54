package io.sealstore.bench.onsale;

import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * A bounded queue of bookings in primitive arrays. As objects, the bookings of all clients would be
 * copied by every garbage collection, whose pause counts as latency.
 */
final class BookingQueue {
  /** The seat count, followed by the seats. */
  private static final int INTS_PER_BOOKING = 1 + Stadium.MAX_SEATS_PER_VISIT;

  private final long[] holdIds;
  private final int[] seats;
  private int headIndex;
  private int size;

  BookingQueue(int capacity) {
    this.holdIds = new long[capacity];
    this.seats = new int[capacity * INTS_PER_BOOKING];
  }

  int getSize() {
    return size;
  }

  /** The queue must not be full. */
  void addBooking(Booking booking) {
    int index = (headIndex + size++) % holdIds.length;
    holdIds[index] = booking.holdId();
    int offset = index * INTS_PER_BOOKING;
    seats[offset] = booking.seats().length;
    System.arraycopy(booking.seats(), 0, seats, offset + 1, seats[offset]);
  }

  /** The queue must not be empty. */
  Booking removeOldest() {
    int offset = headIndex * INTS_PER_BOOKING;
    var booking =
        new Booking(
            holdIds[headIndex], Arrays.copyOfRange(seats, offset + 1, offset + 1 + seats[offset]));
    headIndex = (headIndex + 1) % holdIds.length;
    size--;
    return booking;
  }

  void forEachHoldId(LongConsumer action) {
    for (int count = 0; count < size; count++) {
      action.accept(holdIds[(headIndex + count) % holdIds.length]);
    }
  }
}
