package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.Envelope;
import io.sealstore.protocol.log.Entries;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * The records of one log file, in file order. It is stored beside a finished log file so that
 * start-up need not read the log. The stored form is only a cache: a scan can rebuild it.
 */
public final class FileIndex {
  private static final int EPOCH_FIELD = 0;
  private static final int OFFSET_FIELD = 1;
  private static final int EXTENT_FIELD = 2;
  private static final int FIELD_COUNT = 3;

  /** Triples {@code (epoch, offset, extent)}; see {@link Extents}. */
  public record Stored(long[] fields) {}

  private long[] fields;
  private int fieldCount;

  FileIndex() {
    this(new long[0]);
  }

  private FileIndex(long[] fields) {
    this.fields = fields;
    this.fieldCount = fields.length;
  }

  /**
   * Indexes the intact records of a log file. After a torn or damaged record, the scan continues at
   * the next aligned occurrence of the salt.
   */
  static FileIndex scanFile(DiskFile handle, long salt) throws IOException {
    ByteBuffer contents = Entries.wrap(new byte[Math.toIntExact(handle.getSize())]);
    BlockReader.readRange(handle, contents, 0);
    contents.flip();
    var index = new FileIndex();
    int position = LogFile.HEADER_BYTES;
    while (position < contents.limit()) {
      if (RecordFormat.isIntact(contents, position, salt)) {
        int size = RecordFormat.getEntrySize(contents, position);
        index.addRecord(
            RecordFormat.getEpoch(contents, position),
            RecordFormat.getOffset(contents, position),
            Extents.pack(position, size));
        position += RecordFormat.getRecordSize(size);
      } else {
        position += RecordFormat.ALIGNMENT_BYTES;
      }
    }
    return index;
  }

  /** Reads the existing index file of {@code file}, or returns empty if it is damaged. */
  static Optional<FileIndex> read(Directory directory, LogFile file, DiskOwner owner)
      throws IOException {
    try (DiskFile handle = directory.openFile(file.getIndexName())) {
      ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(handle.getSize()));
      BlockReader.readRange(handle, contents, 0);
      return createEnvelope(owner)
          .decode(file.getIndexName(), contents.array())
          .map(stored -> new FileIndex(stored.fields()));
    }
  }

  /** Stores this index. Every record in it must already be durable. */
  void write(Directory directory, LogFile file, DiskOwner owner) throws IOException {
    byte[] contents = createEnvelope(owner).encode(new Stored(Arrays.copyOf(fields, fieldCount)));
    try (DiskFile handle = directory.openFile(file.getIndexName())) {
      handle.write(ByteBuffer.wrap(contents), 0);
      handle.sync();
    }
  }

  void addRecord(long epoch, long offset, long extent) {
    if (fieldCount == fields.length) {
      fields = Arrays.copyOf(fields, 2 * fieldCount + FIELD_COUNT);
    }
    fields[fieldCount++] = epoch;
    fields[fieldCount++] = offset;
    fields[fieldCount++] = extent;
  }

  void copyTo(EntryIndex entryIndex, LogFile file) {
    for (int index = 0; index < fieldCount; index += FIELD_COUNT) {
      entryIndex.addRecord(
          fields[index + EPOCH_FIELD],
          fields[index + OFFSET_FIELD],
          file,
          fields[index + EXTENT_FIELD]);
    }
  }

  /** Returns the position after the last record. */
  long getEndPosition() {
    return fieldCount == 0 ? LogFile.HEADER_BYTES : Extents.getEndPosition(fields[fieldCount - 1]);
  }

  /** Returns the number of ranges without an intact record that precede an intact one. */
  int countGaps() {
    int gapCount = 0;
    long expectedPosition = LogFile.HEADER_BYTES;
    for (int index = EXTENT_FIELD; index < fieldCount; index += FIELD_COUNT) {
      gapCount += Extents.getPosition(fields[index]) == expectedPosition ? 0 : 1;
      expectedPosition = Extents.getEndPosition(fields[index]);
    }
    return gapCount;
  }

  long getHighestEpoch() {
    return findMaximum(EPOCH_FIELD);
  }

  FinishedFile createSummary(LogFile file) {
    return new FinishedFile(file, findMaximum(OFFSET_FIELD), getEndPosition());
  }

  private long findMaximum(int field) {
    long maximum = 0;
    for (int index = field; index < fieldCount; index += FIELD_COUNT) {
      maximum = Math.max(maximum, fields[index]);
    }
    return maximum;
  }

  private static Envelope<Stored> createEnvelope(DiskOwner owner) {
    return new Envelope<>(Stored.class, LogFile.FORMAT_VERSION, owner);
  }
}
