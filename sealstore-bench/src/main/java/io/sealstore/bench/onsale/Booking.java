package io.sealstore.bench.onsale;

import static java.nio.ByteOrder.BIG_ENDIAN;

import io.sealstore.Key;
import io.sealstore.bench.store.Store;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Some seats with their hold and payment records. Every transaction of the workload moves one
 * booking from one {@link Status} to another.
 */
record Booking(long holdId, int[] seats) {
  static final String HOLD_TABLE = "hold";
  static final String PAYMENT_TABLE = "payment";

  static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, BIG_ENDIAN);
  static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, BIG_ENDIAN);

  private static final int HOLD_BYTES = 96;
  private static final int HOLD_HEADER_BYTES = Long.BYTES + 2;
  private static final int PAYMENT_BYTES = 128;
  private static final byte[] NO_SORT_KEY = {};

  /** The value of a hold record. */
  record Hold(Booking booking, Status status) {
    static Hold decode(byte[] value) {
      int[] seats = new int[value[Long.BYTES + 1]];
      for (int index = 0; index < seats.length; index++) {
        seats[index] = (int) INT.get(value, HOLD_HEADER_BYTES + Integer.BYTES * index);
      }
      return new Hold(
          new Booking((long) LONG.get(value, 0), seats), Status.decode(value[Long.BYTES]));
    }
  }

  /** Returns random padding, whose start the caller overwrites. */
  static byte[] allocateValue(int sizeBytes, RandomGenerator random) {
    byte[] value = new byte[sizeBytes];
    for (int offset = 0; offset < sizeBytes; offset += Long.BYTES) {
      LONG.set(value, offset, random.nextLong());
    }
    return value;
  }

  /** Returns the hold id in the value of a payment record. */
  static long decodePayment(byte[] value) {
    return (long) LONG.get(value, 0);
  }

  static Key createKey(String table, long holdId) {
    byte[] digits = new byte[2 * Long.BYTES];
    for (int index = 0; index < digits.length; index++) {
      digits[index] = (byte) HexFormat.of().toLowHexDigit((int) (holdId >>> (60 - 4 * index)));
    }
    return Key.of(table, digits, NO_SORT_KEY);
  }

  /** Returns whether {@code key} has the form of a result of {@link #createKey}. */
  static boolean isBookingKey(Key key) {
    String partitionKey = key.getPartitionKey();
    return partitionKey.length() == 2 * Long.BYTES
        && partitionKey.chars().allMatch(HexFormat::isHexDigit)
        && key.getSortKey().isEmpty();
  }

  /** Returns the keys of the records that exist in {@code status}: seats, hold, then payment. */
  List<Key> listKeys(Stadium stadium, Status status) {
    Key[] keys =
        new Key[seats.length + (status == Status.FREE ? 0 : status == Status.HELD ? 1 : 2)];
    for (int index = 0; index < seats.length; index++) {
      keys[index] =
          index == 0
              ? stadium.getSeatKey(seats[0])
              : stadium.getSeatKey(seats[index], seats[index - 1], keys[index - 1]);
    }
    if (status != Status.FREE) {
      keys[seats.length] = createKey(HOLD_TABLE, holdId);
    }
    if (status == Status.PAID) {
      keys[seats.length + 1] = createKey(PAYMENT_TABLE, holdId);
    }
    return List.of(keys);
  }

  /** Returns the {@link #listKeys} of a held booking, given those of the free one. */
  List<Key> addHoldKey(List<Key> seatKeys) {
    Key[] keys = seatKeys.toArray(new Key[seats.length + 1]);
    keys[seats.length] = createKey(HOLD_TABLE, holdId);
    return List.of(keys);
  }

  /** Returns the values at {@link #listKeys} without their random padding. */
  List<byte[]> listValuePrefixes(Status status) {
    RandomGenerator zeros = () -> 0;
    List<byte[]> prefixes = new ArrayList<>(seats.length + 2);
    for (int index = 0; index < seats.length; index++) {
      prefixes.add(
          Arrays.copyOf(createSeatValue(index, status).encode(zeros), SeatValue.FIELD_BYTES));
    }
    if (status != Status.FREE) {
      int fieldBytes = HOLD_HEADER_BYTES + Integer.BYTES * seats.length;
      prefixes.add(Arrays.copyOf(encodeHold(status, zeros), fieldBytes));
    }
    if (status == Status.PAID) {
      prefixes.add(ByteBuffer.allocate(Long.BYTES).putLong(holdId).array());
    }
    return prefixes;
  }

  /**
   * Returns whether {@code values}, read at {@link #listKeys}, show this booking in {@code status}.
   */
  boolean isInStatus(Status status, List<Optional<byte[]>> values) {
    for (int index = 0; index < values.size(); index++) {
      if (values.get(index).isEmpty() || !isExpectedValue(status, index, values.get(index).get())) {
        return false;
      }
    }
    return true;
  }

  /** Returns {@code seatValues} with a free seat in place of each whose record has expired. */
  List<Optional<byte[]>> fillAbsentSeats(List<Optional<byte[]>> seatValues) {
    List<Optional<byte[]>> values = new ArrayList<>(seatValues);
    for (int index = 0; index < seats.length; index++) {
      if (values.get(index).isEmpty()) {
        values.set(index, Optional.of(createSeatValue(index, Status.FREE).encode(() -> 0)));
      }
    }
    return values;
  }

  /** As {@link #isInStatus}, for the keys of a paid booking, whose seats others may have taken. */
  boolean isShownInStatus(Status status, List<Optional<byte[]>> values) {
    for (int index = 0; index < seats.length; index++) {
      if (getStatus(values.get(index)) != status) {
        return false;
      }
    }
    Optional<Status> holdStatus = values.get(seats.length).map(hold -> Hold.decode(hold).status());
    return holdStatus.orElse(Status.FREE) == status
        && values.getLast().isPresent() == (status == Status.PAID);
  }

  /** Returns the status of this booking according to the value of one of its seats. */
  Status getStatus(Optional<byte[]> seatValue) {
    return seatValue
        .map(SeatValue::decode)
        .filter(seat -> seat.holdId() == holdId)
        .map(SeatValue::status)
        .orElse(Status.FREE);
  }

  /** Changes the records at {@code keys} to {@code to}, and adds the ones that those omit. */
  void writeStatus(Status to, List<Key> keys, Store.Writes writes, RandomGenerator random) {
    for (int index = 0; index < seats.length; index++) {
      writes.put(keys.get(index), createSeatValue(index, to).encode(random));
    }
    if (to == Status.FREE) {
      for (int index = seats.length; index < keys.size(); index++) {
        writes.delete(keys.get(index));
      }
      return;
    }
    Key holdKey =
        keys.size() > seats.length ? keys.get(seats.length) : createKey(HOLD_TABLE, holdId);
    writes.put(holdKey, encodeHold(to, random));
    if (to == Status.PAID) {
      byte[] payment = allocateValue(PAYMENT_BYTES, random);
      LONG.set(payment, 0, holdId);
      writes.put(createKey(PAYMENT_TABLE, holdId), payment);
    }
  }

  private boolean isExpectedValue(Status status, int index, byte[] value) {
    if (index < seats.length) {
      return createSeatValue(index, status).isEncodedIn(value);
    }
    if (index > seats.length) {
      return decodePayment(value) == holdId;
    }
    Hold hold = Hold.decode(value);
    return hold.status() == status
        && hold.booking().holdId() == holdId
        && Arrays.equals(hold.booking().seats(), seats);
  }

  private SeatValue createSeatValue(int index, Status status) {
    return new SeatValue(seats[index], status, status == Status.FREE ? 0 : holdId);
  }

  private byte[] encodeHold(Status status, RandomGenerator random) {
    byte[] value = allocateValue(HOLD_BYTES, random);
    LONG.set(value, 0, holdId);
    value[Long.BYTES] = status.encode();
    value[Long.BYTES + 1] = (byte) seats.length;
    for (int index = 0; index < seats.length; index++) {
      INT.set(value, HOLD_HEADER_BYTES + Integer.BYTES * index, seats[index]);
    }
    return value;
  }
}
