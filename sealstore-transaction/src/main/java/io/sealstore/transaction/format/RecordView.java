package io.sealstore.transaction.format;

import io.sealstore.protocol.Bytes;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.RecordFormat;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.Validity;
import java.util.Arrays;
import java.util.List;

/**
 * One record of a {@link ConflictSection}, valid until the next section is decoded. Its starts and
 * ends are indexes of the section's key hashes, runs and sort key lists.
 */
public final class RecordView {

  private final ConflictSection section;

  // The section sets the remaining fields.
  int recordOffset;
  int endOffset;
  int flags;
  long originPosition;
  int readStart;
  int readEnd;
  int writeStart;
  int writeEnd;
  int runStart;
  int runEnd;
  int listStart;
  int listEnd;
  List<RangeRead> ranges = List.of();
  List<CounterUpdate> counterUpdates = List.of();
  Validity validity = Validity.UNLIMITED;

  RecordView(ConflictSection section) {
    this.section = section;
  }

  /** Returns the offset of this record, which refers to nothing outside its own bytes. */
  int getOffset() {
    return recordOffset;
  }

  int getEndOffset() {
    return endOffset;
  }

  public long getClientId() {
    return Bytes.getLong(section.getBytes(), recordOffset);
  }

  public int getSlot() {
    return Bytes.getInt(section.getBytes(), recordOffset + RecordFormat.SLOT_OFFSET);
  }

  public long getSequence() {
    return Bytes.getLong(section.getBytes(), recordOffset + RecordFormat.SEQUENCE_OFFSET);
  }

  public TransactionId getId() {
    return new TransactionId(getClientId(), getSlot(), getSequence());
  }

  public long getSnapshot() {
    return Bytes.getLong(section.getBytes(), recordOffset + RecordFormat.SNAPSHOT_OFFSET);
  }

  public long getOriginPosition() {
    return originPosition;
  }

  public int getReadStart() {
    return readStart;
  }

  public int getReadEnd() {
    return readEnd;
  }

  public int getWriteStart() {
    return writeStart;
  }

  public int getWriteEnd() {
    return writeEnd;
  }

  int getRunStart() {
    return runStart;
  }

  int getRunEnd() {
    return runEnd;
  }

  public int getListStart() {
    return listStart;
  }

  public int getListEnd() {
    return listEnd;
  }

  public List<RangeRead> getRanges() {
    return ranges;
  }

  public List<CounterUpdate> getCounterUpdates() {
    return counterUpdates;
  }

  public boolean hasKeyReads() {
    return readStart != readEnd;
  }

  public boolean hasCounterUpdates() {
    return flags != 0 && !counterUpdates.isEmpty();
  }

  public boolean isCancellation() {
    return !hasWrites() && !isPin();
  }

  /** Returns whether the record starts a pin. */
  public boolean isPin() {
    return !hasWrites()
        && validity.pinId() != Validity.NO_PIN
        && (hasKeyReads() || !ranges.isEmpty());
  }

  public boolean isPurge() {
    return (flags & RecordFormat.IS_PURGE) != 0;
  }

  public boolean hasValidity() {
    return (flags & RecordFormat.HAS_VALIDITY) != 0;
  }

  public Validity getValidity() {
    return validity;
  }

  /** Returns a copy of the reads, without their validity. */
  public ReadSet copyReads() {
    return new ReadSet(Arrays.copyOfRange(section.getHashes(), readStart, readEnd), ranges);
  }

  private boolean hasWrites() {
    return writeStart != writeEnd || hasCounterUpdates();
  }

  /** Returns whether the gateway knew of a reader without memory for another counter. */
  public boolean isMemoryFull() {
    return (flags & RecordFormat.IS_MEMORY_FULL) != 0;
  }
}
