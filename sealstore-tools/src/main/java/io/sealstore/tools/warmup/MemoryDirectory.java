package io.sealstore.tools.warmup;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** A {@link Directory} on the heap, so that a killed process leaves no file behind. */
final class MemoryDirectory implements Directory {
  /** Nearly a region of the launcher's heap. The collector never copies such an array. */
  static final int LARGE_FILE_BYTES = (4 << 20) - BLOCK_BYTES;

  private static final int MAX_SMALL_FILE_BYTES = 64 << 10;

  private final long capacityBytes;
  private final Map<String, MemoryFile> filesByName = new ConcurrentSkipListMap<>();

  /** {@code capacityBytes} determines {@link #getFreeBytes}, which the roles respect. */
  MemoryDirectory(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(filesByName.keySet());
  }

  @Override
  public DiskFile openFile(String name) {
    return filesByName.computeIfAbsent(name, _ -> new MemoryFile());
  }

  @Override
  public DiskFile openUncachedFile(String name) {
    return openFile(name);
  }

  @Override
  public DiskFile openFileForBlockWrites(String name) {
    return openFile(name);
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws NoSuchFileException {
    MemoryFile file = filesByName.remove(sourceName);
    if (file == null) {
      throw new NoSuchFileException(sourceName);
    }
    filesByName.put(targetName, file);
  }

  @Override
  public void deleteFile(String name) {
    filesByName.remove(name);
  }

  @Override
  public void sync() {}

  @Override
  public long getFreeBytes() {
    long usedBytes = filesByName.values().stream().mapToLong(MemoryFile::getSize).sum();
    return Math.max(0, capacityBytes - usedBytes);
  }

  @Override
  public void allocateFile(String name, long sizeBytes) {
    filesByName.computeIfAbsent(name, _ -> new MemoryFile()).extend(Math.toIntExact(sizeBytes));
  }

  private static final class MemoryFile implements DiskFile {
    private byte[] bytes = {};
    private int sizeBytes;

    /** The new bytes take no memory until one is written. */
    synchronized void extend(int newSizeBytes) {
      sizeBytes = Math.max(sizeBytes, newSizeBytes);
    }

    @Override
    public synchronized long getSize() {
      return sizeBytes;
    }

    @Override
    public synchronized void read(ByteBuffer target, long position) {
      if (position < sizeBytes) {
        reserveMemory();
        target.put(bytes, (int) position, Math.min(target.remaining(), sizeBytes - (int) position));
      }
    }

    @Override
    public synchronized void write(ByteBuffer source, long position) {
      sizeBytes = Math.max(sizeBytes, Math.toIntExact(position + source.remaining()));
      reserveMemory();
      source.get(bytes, (int) position, source.remaining());
    }

    private void reserveMemory() {
      if (sizeBytes > bytes.length) {
        int capacity = sizeBytes > MAX_SMALL_FILE_BYTES ? LARGE_FILE_BYTES : MAX_SMALL_FILE_BYTES;
        bytes = Arrays.copyOf(bytes, Math.max(sizeBytes, capacity));
      }
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }
}
