package io.sealstore.bench.onsale;

import java.util.random.RandomGenerator;

/** The value of a seat record. {@code holdId} is 0 if the seat is free. */
record SeatValue(int seat, Status status, long holdId) {
  static final int FIELD_BYTES = Integer.BYTES + 1 + Long.BYTES;

  private static final int SIZE_BYTES = 64;

  static SeatValue decode(byte[] value) {
    return new SeatValue(
        (int) Booking.INT.get(value, 0),
        Status.decode(value[Integer.BYTES]),
        (long) Booking.LONG.get(value, Integer.BYTES + 1));
  }

  byte[] encode(RandomGenerator random) {
    byte[] value = Booking.allocateValue(SIZE_BYTES, random);
    Booking.INT.set(value, 0, seat);
    value[Integer.BYTES] = status.encode();
    Booking.LONG.set(value, Integer.BYTES + 1, holdId);
    return value;
  }

  boolean isEncodedIn(byte[] value) {
    SeatValue other = decode(value);
    return other.seat == seat && other.status == status && other.holdId == holdId;
  }
}
