package io.sealstore.transaction.replay;

import io.sealstore.Key;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.transaction.Pin;
import io.sealstore.transaction.format.TimeHistory;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The state of a {@link Replayer} after one entry, exported in parts while replay continues.
 *
 * <pre>
 * part = u8 0, Summary
 *      | u8 1, u8 table, u8 startsGeneration, i64 highestPosition, row*
 *      | u8 2, (i64 value, u16 keySize, key)*
 *      | u8 3, TimeHistory
 *      | u8 4, PinRow
 * </pre>
 */
public final class ReplaySnapshot {
  private static final byte SUMMARY_PART = 0;
  private static final byte ROWS_PART = 1;
  private static final byte COUNTERS_PART = 2;
  private static final byte TIME_PART = 3;
  private static final byte PIN_PART = 4;

  /** Exceeds the prefix of a part plus the largest row or counter. */
  private static final int PART_SLACK_BYTES = 4096;

  /** The state that is not in a table. It has one evicted position per table. */
  public record Summary(
      ReplayFormat format, long batchOffset, long logBytes, long digest, long[] evictedPositions) {
    void checkFormat(ReplayFormat expected) {
      if (!format.equals(expected)) {
        throw new MalformedDataException("format=" + format + " differs from " + expected);
      }
    }
  }

  /** A pin, and the position of the record that started it. */
  public record PinRow(long position, Pin pin) {}

  private record PendingRecord(byte partType, Record value) {}

  private record PendingGeneration(int tableIndex, Generation generation) {}

  /** An exported generation leaves the queue, so this snapshot no longer retains it. */
  private final Queue<PendingGeneration> generations = new ArrayDeque<>();

  private final Queue<PendingRecord> records = new ArrayDeque<>();
  private final Queue<CounterSegment.Snapshot> counterSegments;
  private Iterator<Map.Entry<Key, Long>> counters = List.<Map.Entry<Key, Long>>of().iterator();
  private final long[] addedCounts;
  private int rowCursor;

  ReplaySnapshot(
      ReplayFormat format,
      long batchOffset,
      long logBytes,
      long digest,
      List<Generations<?>> tables,
      CounterTable counterTable,
      TimeTable timeTable) {
    this.addedCounts = tables.stream().mapToLong(Generations::getAddedCount).toArray();
    long[] evictedPositions = new long[tables.size()];
    for (int index = 0; index < tables.size(); index++) {
      evictedPositions[index] = tables.get(index).getEvictedPosition();
      for (Generation generation : tables.get(index).takeSnapshot()) {
        generations.add(new PendingGeneration(index, generation));
      }
    }
    var summary = new Summary(format, batchOffset, logBytes, digest, evictedPositions);
    records.add(new PendingRecord(SUMMARY_PART, summary));
    TimeHistory history = timeTable.exportHistory();
    if (!history.isEmpty()) {
      records.add(new PendingRecord(TIME_PART, history));
    }
    timeTable.exportPins().forEach(row -> records.add(new PendingRecord(PIN_PART, row)));
    this.counterSegments = counterTable.takeSnapshot();
  }

  void releaseTables(List<Generations<?>> tables) {
    for (int index = 0; index < tables.size(); index++) {
      tables.get(index).releaseSnapshot(addedCounts[index]);
    }
  }

  public boolean hasNextPart() {
    return !records.isEmpty() || !generations.isEmpty() || hasNextCounter();
  }

  /** Returns a buffer whose remaining bytes are the next part, of about {@code targetBytes}. */
  public ByteBuffer exportNextPart(int targetBytes) {
    PendingRecord pending = records.poll();
    if (pending != null) {
      byte[] encoded = RecordCodec.encode(pending.value());
      return Entries.wrap(new byte[1 + encoded.length]).put(pending.partType()).put(encoded).flip();
    }
    ByteBuffer output = Entries.wrap(new byte[targetBytes + PART_SLACK_BYTES]);
    if (!generations.isEmpty()) {
      exportRows(targetBytes, output.put(ROWS_PART));
    } else {
      exportCounters(targetBytes, output.put(COUNTERS_PART));
    }
    return output.flip();
  }

  /** Loads the little-endian {@code part} into the tables. Returns the summary if it holds it. */
  static @Nullable Summary importPart(
      ByteBuffer part,
      List<Generations<?>> tables,
      CounterTable counterTable,
      TimeTable timeTable) {
    byte type = part.get();
    switch (type) {
      case SUMMARY_PART -> {
        return importSummary(part, tables);
      }
      case ROWS_PART -> importRows(part, tables.get(part.get()));
      case COUNTERS_PART -> importCounters(part, counterTable);
      case TIME_PART -> timeTable.importHistory(readRecord(TimeHistory.class, part));
      case PIN_PART -> timeTable.addPin(readRecord(PinRow.class, part));
      default -> throw new MalformedDataException("partType=" + type + " is unknown");
    }
    return null;
  }

  /** Loads {@code part} into empty tables, and so throws where any import would. */
  public static void checkPart(ByteBuffer part, ReplayFormat format) {
    List<Generations<?>> tables = new ArrayList<>(new ConflictTable(format, 1, 0).getTables());
    tables.add(new ClientTable(format).getTable());
    if (part.get(part.position()) == ROWS_PART) {
      tables.get(part.get(part.position() + 1)).addGeneration(); // The rows may continue one.
    }
    Summary summary = importPart(part, tables, new CounterTable(), new TimeTable());
    if (summary != null) {
      summary.checkFormat(format);
    }
  }

  private void exportRows(int targetBytes, ByteBuffer output) {
    PendingGeneration pending = generations.element();
    output
        .put((byte) pending.tableIndex())
        .put((byte) (rowCursor == 0 ? 1 : 0))
        .putLong(pending.generation().highestPosition);
    rowCursor = pending.generation().exportRows(rowCursor, targetBytes, output);
    if (rowCursor < 0) {
      generations.remove();
      rowCursor = 0;
    }
  }

  private void exportCounters(int targetBytes, ByteBuffer output) {
    do {
      Map.Entry<Key, Long> counter = counters.next();
      byte[] key = counter.getKey().getEncoded();
      output.putLong(counter.getValue()).putShort((short) key.length).put(key);
    } while (output.position() < targetBytes && hasNextCounter());
  }

  private boolean hasNextCounter() {
    while (!counters.hasNext() && !counterSegments.isEmpty()) {
      counters = counterSegments.remove().collectCounters().entrySet().iterator();
    }
    return counters.hasNext();
  }

  private static Summary importSummary(ByteBuffer part, List<Generations<?>> tables) {
    Summary summary = readRecord(Summary.class, part);
    for (int index = 0; index < tables.size(); index++) {
      tables.get(index).raiseEvictedPosition(summary.evictedPositions()[index]);
    }
    return summary;
  }

  private static void importRows(ByteBuffer part, Generations<?> table) {
    Generation generation = part.get() != 0 ? table.addGeneration() : table.getGeneration(0);
    generation.highestPosition = part.getLong();
    generation.importRows(part);
  }

  private static void importCounters(ByteBuffer part, CounterTable counterTable) {
    while (part.hasRemaining()) {
      long value = part.getLong();
      counterTable.setValue(Key.wrapEncoded(readBytes(part, part.getChar())), value);
    }
  }

  private static <T extends Record> T readRecord(Class<T> type, ByteBuffer part) {
    return RecordCodec.decode(type, readBytes(part, part.remaining()));
  }

  private static byte[] readBytes(ByteBuffer input, int size) {
    byte[] bytes = new byte[size];
    input.get(bytes);
    return bytes;
  }
}
