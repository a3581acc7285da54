package io.sealstore.log;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.OutOfSpaceException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A directory in memory that separates what is durable from what is only written. */
public final class MemoryDirectory implements Directory {
  public static final int SECTOR_BYTES = 512;

  /** A file that a test can damage. */
  public final class MemoryFile implements DiskFile {
    private byte[] contents = new byte[0];
    private byte[] durableContents = new byte[0];

    /** Every read that includes this position fails, as on a bad sector. */
    public long unreadablePosition = -1;

    public boolean isUnreadable;
    public long writtenBytes;

    @Override
    public long getSize() {
      return contents.length;
    }

    @Override
    public void read(ByteBuffer target, long position) throws IOException {
      if (isUnreadable
          || (position <= unreadablePosition
              && unreadablePosition < position + target.remaining())) {
        throw new IOException("Input/output error");
      }
      int size = (int) Math.min(target.remaining(), contents.length - position);
      if (size > 0) {
        target.put(contents, (int) position, size);
        readBytes += size;
        readCount++;
      }
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      int endPosition = (int) position + source.remaining();
      // The kernel reads a block before it changes a part of it.
      if (unreadablePosition >= 0
          && endPosition % BLOCK_BYTES != 0
          && endPosition / BLOCK_BYTES == unreadablePosition / BLOCK_BYTES) {
        throw new IOException("Input/output error");
      }
      writtenBytes += source.remaining();
      if (endPosition > contents.length) {
        if (endPosition - contents.length > getFreeBytes()) {
          throw new OutOfSpaceException("No space left on device");
        }
        contents = Arrays.copyOf(contents, endPosition);
      }
      source.get(contents, (int) position, source.remaining());
    }

    @Override
    public void sync() throws IOException {
      checkSync();
      durableContents = contents.clone();
    }

    @Override
    public void close() {}

    public void truncate(int size) {
      contents = Arrays.copyOf(contents, size);
      durableContents = contents.clone();
    }

    public void flipBit(int position) {
      contents[position] ^= 1;
      durableContents = contents.clone();
    }

    private void losePower(RandomGenerator random) {
      int size = random.nextBoolean() ? contents.length : durableContents.length;
      byte[] survivingContents = Arrays.copyOf(durableContents, size);
      for (int position = 0; position < size; position += SECTOR_BYTES) {
        if (random.nextBoolean()) {
          int count = Math.min(SECTOR_BYTES, size - position);
          System.arraycopy(contents, position, survivingContents, position, count);
        }
      }
      contents = survivingContents;
      durableContents = survivingContents.clone();
    }
  }

  private Map<String, MemoryFile> files = new TreeMap<>();
  private Map<String, MemoryFile> durableFiles = new TreeMap<>();
  private final List<Consumer<Map<String, MemoryFile>>> unsyncedChanges = new ArrayList<>();
  public long capacityBytes = 1L << 40;
  public long syncsUntilFailure = Long.MAX_VALUE;

  public long readBytes;
  public long readCount;

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public MemoryFile openFile(String name) {
    if (!files.containsKey(name)) {
      var file = new MemoryFile();
      changeNames(names -> names.put(name, file));
    }
    return files.get(name);
  }

  @Override
  public MemoryFile openUncachedFile(String name) {
    return openFile(name);
  }

  @Override
  public MemoryFile openFileForBlockWrites(String name) {
    return openFile(name);
  }

  @Override
  public void renameFile(String sourceName, String targetName) {
    MemoryFile file = files.get(sourceName);
    changeNames(names -> {
      names.remove(sourceName);
      names.put(targetName, file);
    });
  }

  @Override
  public void deleteFile(String name) {
    changeNames(names -> names.remove(name));
  }

  @Override
  public void sync() throws IOException {
    checkSync();
    durableFiles = new TreeMap<>(files);
    unsyncedChanges.clear();
  }

  @Override
  public void allocateFile(String name, long sizeBytes) throws IOException {
    MemoryFile file = openFile(name);
    if (sizeBytes - file.getSize() > getFreeBytes()) {
      throw new OutOfSpaceException("No space left on device");
    }
    file.contents = Arrays.copyOf(file.contents, (int) Math.max(file.getSize(), sizeBytes));
  }

  @Override
  public long getFreeBytes() {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  public long getUsedBytes() {
    return files.values().stream().mapToLong(MemoryFile::getSize).sum();
  }

  public List<String> listLogFiles() {
    return files.keySet().stream().filter(name -> name.endsWith(".log")).toList();
  }

  /** Keeps a random subset of the unsynced sectors and name changes. */
  public void losePower(RandomGenerator random) {
    for (Consumer<Map<String, MemoryFile>> change : unsyncedChanges) {
      if (random.nextBoolean()) {
        change.accept(durableFiles);
      }
    }
    unsyncedChanges.clear();
    files = new TreeMap<>(durableFiles);
    files.values().forEach(file -> file.losePower(random));
  }

  /** Flips a bit at {@code distance} from the first occurrence of {@code entry} in a log file. */
  public void corruptEntry(byte[] entry, int distance) {
    for (String name : listLogFiles()) {
      byte[] contents = files.get(name).contents;
      for (int position = 0; position + entry.length <= contents.length; position++) {
        if (Arrays.equals(contents, position, position + entry.length, entry, 0, entry.length)) {
          files.get(name).flipBit(position + distance);
          return;
        }
      }
    }
    throw new AssertionError("no log file contains the entry");
  }

  private void changeNames(Consumer<Map<String, MemoryFile>> change) {
    change.accept(files);
    unsyncedChanges.add(change);
  }

  private void checkSync() throws IOException {
    if (syncsUntilFailure-- <= 0) {
      throw new IOException("Input/output error");
    }
  }
}
