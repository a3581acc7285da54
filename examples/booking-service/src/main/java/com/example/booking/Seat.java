package com.example.booking;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;

/** The value of one record in the table {@code seat}. */
public record Seat(State state, String holdId, Instant expiry) {
  /** Whether a seat can be bought. */
  public enum State {
    FREE,
    HELD,
    SOLD
  }

  static final Seat FREE = new Seat(State.FREE, "", Instant.EPOCH);

  /** Returns the seat as it is at {@code now}: an expired hold has left it free. */
  static Seat decodeValue(byte[] value, Instant now) {
    String[] fields = new String(value, UTF_8).split(" ", 3);
    var seat = new Seat(State.valueOf(fields[0]), fields[2], Instant.parse(fields[1]));
    return seat.state == State.HELD && !now.isBefore(seat.expiry) ? FREE : seat;
  }

  byte[] encodeValue() {
    return (state + " " + expiry + " " + holdId).getBytes(UTF_8);
  }

  boolean isHeldBy(String id) {
    return state == State.HELD && holdId.equals(id);
  }
}
