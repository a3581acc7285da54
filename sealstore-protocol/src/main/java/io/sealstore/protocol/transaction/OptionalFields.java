package io.sealstore.protocol.transaction;

import static io.sealstore.protocol.transaction.RecordFormat.ALL_FLAGS;
import static io.sealstore.protocol.transaction.RecordFormat.ALL_VALIDITY_FIELDS;
import static io.sealstore.protocol.transaction.RecordFormat.HAS_COUNTERS;
import static io.sealstore.protocol.transaction.RecordFormat.HAS_DEADLINE;
import static io.sealstore.protocol.transaction.RecordFormat.HAS_MAXIMUMS;
import static io.sealstore.protocol.transaction.RecordFormat.HAS_ORIGIN_POSITION;
import static io.sealstore.protocol.transaction.RecordFormat.HAS_PIN;
import static io.sealstore.protocol.transaction.RecordFormat.HAS_RANGES;
import static io.sealstore.protocol.transaction.RecordFormat.HAS_VALIDITY;
import static io.sealstore.protocol.transaction.RecordFormat.HAS_VALID_UNTIL;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.log.Entries;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The end of a conflict record, whose {@linkplain RecordFormat flags} say which fields it has. */
public record OptionalFields(
    long originPosition,
    List<RangeRead> ranges,
    List<CounterUpdate> counterUpdates,
    Validity validity) {

  /** Reads the fields at the position of {@code input}, of a record with {@code snapshot}. */
  public static OptionalFields readFields(ByteBuffer input, int flags, long snapshot) {
    Limits.checkLimit("flags", flags & 0xFF, ALL_FLAGS);
    return new OptionalFields(
        (flags & HAS_ORIGIN_POSITION) != 0 ? input.getLong() : snapshot,
        (flags & HAS_RANGES) != 0 ? readRanges(input) : List.of(),
        (flags & HAS_COUNTERS) != 0 ? readCounterUpdates(input, flags) : List.of(),
        (flags & HAS_VALIDITY) != 0 ? readValidity(input) : Validity.UNLIMITED);
  }

  /** Returns the flags of the fields that a record with {@code snapshot} needs. */
  int computeFlags(long snapshot) {
    int flags =
        (originPosition == snapshot ? 0 : HAS_ORIGIN_POSITION)
            | (ranges.isEmpty() ? 0 : HAS_RANGES)
            | (validity.isLimited() ? HAS_VALIDITY : 0);
    for (int index = 0; index < counterUpdates.size(); index++) {
      flags |=
          HAS_COUNTERS | (counterUpdates.get(index).maximum() == Long.MAX_VALUE ? 0 : HAS_MAXIMUMS);
    }
    return flags;
  }

  /** Returns what the ranges and counter updates count towards {@link Limits#MAX_RECORD_BYTES}. */
  long getSizeBytes() {
    long sizeBytes = 0;
    for (int index = 0; index < ranges.size(); index++) {
      sizeBytes += ranges.get(index).getSizeBytes();
    }
    for (int index = 0; index < counterUpdates.size(); index++) {
      sizeBytes += counterUpdates.get(index).getSizeBytes();
    }
    return sizeBytes;
  }

  /** Returns a buffer whose remaining bytes are the fields of {@code flags}. */
  ByteBuffer encodeFields(int flags) {
    // No element needs more than two numbers beyond its size, and all other fields need six.
    long maxBytes =
        getSizeBytes() + (2L * (ranges.size() + counterUpdates.size()) + 6) * Long.BYTES;
    ByteBuffer output = Entries.wrap(new byte[(int) maxBytes]);
    if ((flags & HAS_ORIGIN_POSITION) != 0) {
      output.putLong(originPosition);
    }
    if ((flags & HAS_RANGES) != 0) {
      output.putShort((short) ranges.size());
      for (RangeRead read : ranges) {
        writeBytes(output.putLong(read.partitionHash()), read.range().from());
        writeBytes(output, read.range().to());
      }
    }
    if ((flags & HAS_COUNTERS) != 0) {
      output.putShort((short) counterUpdates.size());
      for (CounterUpdate update : counterUpdates) {
        output.putLong(update.delta()).putLong(update.minimum());
        if ((flags & HAS_MAXIMUMS) != 0) {
          output.putLong(update.maximum());
        }
        writeBytes(output, update.key().getEncoded());
      }
    }
    if ((flags & HAS_VALIDITY) != 0) {
      writeValidity(output);
    }
    return output.flip();
  }

  private void writeValidity(ByteBuffer output) {
    int fields =
        (validity.validUntilMillis() == Validity.NEVER ? 0 : HAS_VALID_UNTIL)
            | (validity.deadlineMillis() == Validity.NEVER ? 0 : HAS_DEADLINE)
            | (validity.pinId() == Validity.NO_PIN ? 0 : HAS_PIN);
    output.put((byte) fields);
    if ((fields & HAS_VALID_UNTIL) != 0) {
      output.putLong(validity.validUntilMillis());
    }
    if ((fields & HAS_DEADLINE) != 0) {
      output.putLong(validity.deadlineMillis()).putLong(validity.firstCallPosition());
    }
    if ((fields & HAS_PIN) != 0) {
      output.putLong(validity.pinId());
    }
  }

  private static Validity readValidity(ByteBuffer input) {
    int fields = input.get() & 0xFF;
    Limits.checkLimit("validityFields", fields, ALL_VALIDITY_FIELDS);
    return new Validity(
        (fields & HAS_VALID_UNTIL) != 0 ? input.getLong() : Validity.NEVER,
        (fields & HAS_DEADLINE) != 0 ? input.getLong() : Validity.NEVER,
        (fields & HAS_DEADLINE) != 0 ? input.getLong() : 0,
        (fields & HAS_PIN) != 0 ? input.getLong() : Validity.NO_PIN);
  }

  private static List<RangeRead> readRanges(ByteBuffer input) {
    List<RangeRead> ranges = new ArrayList<>();
    for (int count = input.getChar(); count > 0; count--) {
      ranges.add(
          new RangeRead(input.getLong(), new SortKeyRange(readBytes(input), readBytes(input))));
    }
    return ranges;
  }

  private static List<CounterUpdate> readCounterUpdates(ByteBuffer input, int flags) {
    List<CounterUpdate> updates = new ArrayList<>();
    for (int count = input.getChar(); count > 0; count--) {
      long delta = input.getLong();
      long minimum = input.getLong();
      long maximum = (flags & HAS_MAXIMUMS) != 0 ? input.getLong() : Long.MAX_VALUE;
      updates.add(new CounterUpdate(Key.wrapEncoded(readBytes(input)), delta, minimum, maximum));
    }
    return updates;
  }

  private static void writeBytes(ByteBuffer output, byte[] bytes) {
    output.putShort((short) bytes.length).put(bytes);
  }

  private static byte[] readBytes(ByteBuffer input) {
    byte[] bytes = new byte[input.getChar()];
    input.get(bytes);
    return bytes;
  }
}
