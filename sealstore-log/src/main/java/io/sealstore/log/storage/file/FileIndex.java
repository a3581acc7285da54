package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.Envelope;
import io.sealstore.log.disk.OutOfSpaceException;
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

  private long[] fields = {};
  private int fieldCount;
  private FileSummary summary;

  FileIndex(LogFile file) {
    this.summary = FileSummary.createEmpty(file);
  }

  /** Reads the existing index file of {@code file}, or returns empty if it is damaged. */
  static Optional<FileIndex> read(BlockReader reader, LogFile file, DiskOwner owner)
      throws IOException {
    String name = file.getIndexName();
    return createEnvelope(owner)
        .decode(name, reader.readFile(name))
        .map(stored -> createIndex(file, stored.fields()));
  }

  /** Stores this index. Every record in it must already be durable. */
  void writeIfSpaceAllows(Directory directory, DiskOwner owner) throws IOException {
    byte[] contents = createEnvelope(owner).encode(new Stored(Arrays.copyOf(fields, fieldCount)));
    String name = summary.file().getIndexName();
    // A partial write to an unreadable block would fail at every start.
    directory.deleteFile(name);
    try (DiskFile handle = directory.openFile(name)) {
      handle.write(ByteBuffer.wrap(contents), 0);
      handle.sync();
    } catch (OutOfSpaceException _) {
      directory.deleteFile(name);
    }
  }

  void addRecord(long epoch, long offset, long extent) {
    if (fieldCount == fields.length) {
      fields = Arrays.copyOf(fields, 2 * fieldCount + FIELD_COUNT);
    }
    fields[fieldCount++] = epoch;
    fields[fieldCount++] = offset;
    fields[fieldCount++] = extent;
    summary = summary.withRecord(epoch, offset, extent);
  }

  void copyTo(EntryIndex entryIndex) {
    for (int index = 0; index < fieldCount; index += FIELD_COUNT) {
      entryIndex.addRecord(
          fields[index + EPOCH_FIELD],
          fields[index + OFFSET_FIELD],
          summary.file(),
          fields[index + EXTENT_FIELD]);
    }
  }

  FileSummary getSummary() {
    return summary;
  }

  private static FileIndex createIndex(LogFile file, long[] fields) {
    var fileIndex = new FileIndex(file);
    fileIndex.fields = new long[fields.length];
    for (int index = 0; index < fields.length; index += FIELD_COUNT) {
      fileIndex.addRecord(
          fields[index + EPOCH_FIELD], fields[index + OFFSET_FIELD], fields[index + EXTENT_FIELD]);
    }
    return fileIndex;
  }

  private static Envelope<Stored> createEnvelope(DiskOwner owner) {
    return new Envelope<>(Stored.class, LogFile.FORMAT_VERSION, owner).withSameTypeSince(1);
  }
}
