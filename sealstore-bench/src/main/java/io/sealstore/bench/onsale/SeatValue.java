package io.sealstore.bench.onsale;

import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/** The value of a seat record. {@code holdId} is 0 if the seat is free. */
record SeatValue(int seat, Status status, long holdId) {
  static final int FIELD_BYTES = Integer.BYTES + 1 + Long.BYTES;

  private static final int SIZE_BYTES = 64;

  static SeatValue decode(byte[] value) {
    ByteBuffer buffer = ByteBuffer.wrap(value);
    return new SeatValue(buffer.getInt(), Status.decode(buffer.get()), buffer.getLong());
  }

  byte[] encode(RandomGenerator random) {
    return Booking.allocateValue(SIZE_BYTES, random)
        .putInt(seat)
        .put(status.encode())
        .putLong(holdId)
        .array();
  }
}
