package io.sealstore.simulator.conformance;

import com.github.luben.zstd.Zstd;
import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.simulator.UploadedFiles;
import io.sealstore.transaction.checkpoint.FileManifest;
import io.sealstore.transaction.file.BlockIndex;
import io.sealstore.transaction.file.CheckpointFile;
import io.sealstore.transaction.replay.ReplaySnapshot.Summary;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Decodes a checkpoint as docs/formats.md describes it, without the readers' loader, into the
 * fields of the model. It omits the table of sort keys, which the model evicts differently.
 */
final class CheckpointContents {
  private static final long TABLE_PART_KEY = 0;
  private static final int WRITE_TABLE = 0;
  private static final int CLIENT_TABLE = 2;
  private static final long SLOT_MULTIPLIER = 0xD6E8FEB86659FD93L;
  private static final int VERDICT_BITS = 3;

  private final ModelRecords records;
  private final long startOffset;
  private final BucketRange buckets;
  private final Map<String, Object> tableValues = new LinkedHashMap<>(Map.of("counter", 0));
  private final long[] lastWrites = new long[RecordSource.KEYS.size() + 1];
  private final Map<Key, Long> versionsByKey = new HashMap<>();

  /** The fields of each generation, oldest first. */
  private final List<Map<String, Object>> writeGenerations = new ArrayList<>();

  private final List<Map<String, Object>> clientGenerations = new ArrayList<>();

  CheckpointContents(FileManifest manifest, UploadedFiles uploads, ModelRecords records) {
    this.records = records;
    this.startOffset = manifest.header().startOffset();
    this.buckets = manifest.header().buckets();
    for (CheckpointFile file : manifest.files()) {
      readFile(uploads.getContents(file.stored()), file.indexBytes());
    }
    addGenerations("conflicts", writeGenerations);
    addGenerations("clients", clientGenerations);
  }

  long getStartOffset() {
    return startOffset;
  }

  boolean containsKey(Key key) {
    return buckets.contains(BucketRange.getBucket(key.getPartitionHash()));
  }

  /** Returns the values by the name of their field in the model's {@code Tables}. */
  Map<String, Object> getTableValues() {
    return tableValues;
  }

  /**
   * Returns the last write of each key and of the counter, or the evicted position if it is higher.
   * The generation of a row is not compared, because the model orders a record's rows differently.
   */
  long[] getLastWrites() {
    return lastWrites;
  }

  /** Returns the version of a key of {@link RecordSource#KEYS}, or 0 if it has no record. */
  long getVersion(int keyIndex) {
    return versionsByKey.getOrDefault(RecordSource.KEYS.get(keyIndex), 0L);
  }

  boolean hasTables() {
    return buckets.equals(BucketRange.NONE);
  }

  private void readFile(byte[] contents, int indexBytes) {
    BlockIndex index =
        decodeRecord(
            BlockIndex.class,
            decompressFrame(contents, contents.length - indexBytes, contents.length));
    for (int block = 0; block < index.keys().length; block++) {
      long start = block == 0 ? 0 : index.endPositions()[block - 1];
      ByteBuffer input = decompressFrame(contents, start, index.endPositions()[block]);
      if (!hasTables()) {
        readRecords(input);
      } else if (index.keys()[block] == TABLE_PART_KEY) {
        readPart(input);
      }
    }
  }

  /** A later layer replaces a record. The model has neither deletes nor expiry. */
  private void readRecords(ByteBuffer input) {
    while (input.hasRemaining()) {
      long version = input.getLong();
      int valueSize = input.getInt();
      versionsByKey.put(Key.wrapEncoded(readBytes(input, input.getChar())), version);
      input.position(input.position() + valueSize);
    }
  }

  private void readPart(ByteBuffer part) {
    switch (part.get()) {
      case 0 -> {
        long[] evicted = decodeRecord(Summary.class, part).evictedPositions();
        Arrays.fill(lastWrites, records.translatePosition(evicted[WRITE_TABLE]));
        tableValues.put("conflicts.evictedPosition", lastWrites[0]);
        tableValues.put(
            "clients.evictedPosition", records.translatePosition(evicted[CLIENT_TABLE]));
      }
      case 1 -> readRows(part);
      case 2 -> tableValues.put("counter", part.getLong());
      case 3, 4 -> {} // This model has neither log time nor pins.
      default -> throw new IllegalArgumentException("unknown part type=" + part.get(0));
    }
  }

  private void readRows(ByteBuffer part) {
    int table = part.get();
    if (table != WRITE_TABLE && table != CLIENT_TABLE) {
      return;
    }
    List<Map<String, Object>> generations =
        table == WRITE_TABLE ? writeGenerations : clientGenerations;
    if (part.get() != 0) {
      generations.add(new LinkedHashMap<>());
    }
    Map<String, Object> fields = generations.getLast();
    fields.put("highestPosition", records.translatePosition(part.getLong()));
    while (part.hasRemaining()) {
      fields.merge("rowCount", 1, (count, _) -> (int) count + 1);
      if (table == WRITE_TABLE) {
        int keyIndex = Integer.numberOfTrailingZeros(ModelRecords.translateHashes(part.getLong()));
        lastWrites[keyIndex] = records.translatePosition(part.getLong());
      } else {
        readClientRow(part, fields);
      }
    }
  }

  /** The model's client table does not keep the position of a conflicting write. */
  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the log format.
  private void readClientRow(ByteBuffer part, Map<String, Object> fields) {
    long slotKey = part.getLong();
    long outcome = part.getLong();
    int slot =
        IntStream.range(0, RecordSource.SLOT_COUNT)
            .filter(index -> RecordSource.CLIENT_ID + index * SLOT_MULTIPLIER == slotKey)
            .findFirst()
            .orElseThrow();
    Verdict verdict = Verdict.values()[(int) outcome & ((1 << VERDICT_BITS) - 1)];
    fields.put("verdictBySlot[" + slot + "]", verdict);
    if (verdict != Verdict.CONFLICT) {
      fields.put(
          "positionBySlot[" + slot + "]", records.translatePosition(outcome >>> VERDICT_BITS));
    }
    fields.put("sequenceBySlot[" + slot + "]", part.getLong());
    long unusedCauseHash = part.getLong();
  }

  private void addGenerations(String table, List<Map<String, Object>> oldestFirst) {
    for (int age = 0; age < RecordSource.FORMAT.generationCount(); age++) {
      String prefix = "%s.generations[%d].".formatted(table, age);
      tableValues.put(prefix + "rowCount", 0);
      if (age < oldestFirst.size()) {
        oldestFirst
            .reversed()
            .get(age)
            .forEach((name, value) -> tableValues.put(prefix + name, value));
      }
    }
  }

  private static ByteBuffer decompressFrame(byte[] contents, long start, long end) {
    byte[] frame = Arrays.copyOfRange(contents, (int) start, (int) end);
    return Entries.wrap(Zstd.decompress(frame, (int) Zstd.getFrameContentSize(frame)));
  }

  private static <T extends Record> T decodeRecord(Class<T> type, ByteBuffer input) {
    return RecordCodec.decode(type, readBytes(input, input.remaining()));
  }

  private static byte[] readBytes(ByteBuffer input, int size) {
    byte[] bytes = new byte[size];
    input.get(bytes);
    return bytes;
  }
}
