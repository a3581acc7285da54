package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.protocol.log.Entries;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads entries from the device and verifies them, with one system call for records that lie close
 * together. Only the tasks of one queue use an instance.
 */
public final class EntryReader {
  /** Reading this many unneeded bytes costs less than another system call. */
  private static final int MAX_GAP_BYTES = 16 << 10;

  private final int chunkBytes;
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  public EntryReader(FileSettings settings) {
    this.chunkBytes = settings.chunkBytes();
  }

  /** Reads a list of locations in order, during one task. */
  public final class Cursor {
    private final Directory directory;
    private final List<EntryLocation> locations;
    private int nextIndex;
    private int bufferedEndIndex;
    private long bufferPosition;
    private long readBytes;

    private Cursor(Directory directory, List<EntryLocation> locations) {
      this.directory = directory;
      this.locations = locations;
    }

    /** Returns the next location's entry, or null if its record is damaged or cut off. */
    public byte @Nullable [] readNextEntry() throws IOException {
      if (nextIndex == bufferedEndIndex) {
        fillBuffer();
      }
      EntryLocation location = locations.get(nextIndex++);
      int index = (int) (location.getPosition() - bufferPosition);
      if (!RecordFormat.isIntact(buffer, index, location.file().salt())
          || RecordFormat.getEpoch(buffer, index) != location.epoch()
          || RecordFormat.getOffset(buffer, index) != location.offset()) {
        return null;
      }
      int entryIndex = index + RecordFormat.HEADER_BYTES;
      return Arrays.copyOfRange(buffer.array(), entryIndex, entryIndex + location.getEntrySize());
    }

    /** Returns whether the next entry needs a read after {@code maxBytes} have been read. */
    public boolean isReadLimitReached(long maxBytes) {
      return nextIndex == bufferedEndIndex && readBytes >= maxBytes;
    }

    private void fillBuffer() throws IOException {
      EntryLocation first = locations.get(nextIndex);
      long start = first.getPosition();
      long end = first.getEndPosition();
      // Gateways write concurrently, so offsets are only roughly in file order.
      for (bufferedEndIndex++; bufferedEndIndex < locations.size(); bufferedEndIndex++) {
        EntryLocation next = locations.get(bufferedEndIndex);
        long newStart = Math.min(start, next.getPosition());
        long newEnd = Math.max(end, next.getEndPosition());
        long gapBytes = Math.max(next.getPosition() - end, start - next.getEndPosition());
        if (!next.file().equals(first.file())
            || newEnd - newStart > chunkBytes
            || gapBytes > Math.max(MAX_GAP_BYTES, next.getEntrySize())) {
          break;
        }
        start = newStart;
        end = newEnd;
      }
      readRange(first.file(), start, (int) (end - start));
    }

    /** Opens the file by name, so that a deleted file reads as empty and is noticed. */
    private void readRange(LogFile file, long position, int size) throws IOException {
      if (buffer.capacity() < size) {
        buffer = Entries.wrap(new byte[Math.max(size, chunkBytes)]);
      }
      try (DiskFile handle = directory.openUncachedFile(file.getName())) {
        new BlockReader(directory)
            .readRange(file.getName(), handle, buffer.clear().limit(size), position);
      }
      buffer.flip();
      bufferPosition = position;
      readBytes += size;
    }
  }

  /** Starts reading {@code locations}, which invalidates the previous cursor. */
  public Cursor openCursor(Directory directory, List<EntryLocation> locations) {
    return new Cursor(directory, locations);
  }

  /** Returns the {@code locations} whose records are damaged. */
  public List<EntryLocation> findDamagedEntries(Directory directory, List<EntryLocation> locations)
      throws IOException {
    List<EntryLocation> damagedLocations = new ArrayList<>();
    Cursor cursor = openCursor(directory, locations);
    for (EntryLocation location : locations) {
      if (cursor.readNextEntry() == null) {
        damagedLocations.add(location);
      }
    }
    return damagedLocations;
  }
}
