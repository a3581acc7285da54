package io.sealstore.bench.onsale;

/** The state of a seat, and of the booking that it belongs to. A free booking has no records. */
enum Status {
  FREE,
  HELD,
  PAID;

  private static final Status[] VALUES = values();

  static Status decode(byte code) {
    return VALUES[code];
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal is the stored form.
  byte encode() {
    return (byte) ordinal();
  }
}
