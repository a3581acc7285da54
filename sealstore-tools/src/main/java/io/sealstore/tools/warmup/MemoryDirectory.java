package io.sealstore.tools.warmup;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** A {@link Directory} on the heap, so that a killed process leaves no file behind. */
final class MemoryDirectory implements Directory {
  private static final int PAGE_BYTES = 16 << 10;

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

  /** No other program can change a file. */
  @Override
  public long getChangeStamp(String name) {
    return 0;
  }

  @Override
  public long getFreeBytes() {
    long usedBytes = filesByName.values().stream().mapToLong(MemoryFile::getSize).sum();
    return Math.max(0, capacityBytes - usedBytes);
  }

  @Override
  public long getFileSystemId() {
    return System.identityHashCode(this);
  }

  private static final class MemoryFile implements DiskFile {
    private final List<byte[]> pages = new ArrayList<>();
    private long sizeBytes;

    @Override
    public synchronized long getSize() {
      return sizeBytes;
    }

    @Override
    public synchronized void read(ByteBuffer target, long startPosition) {
      long endPosition = Math.min(sizeBytes, startPosition + target.remaining());
      for (long position = startPosition; position < endPosition; ) {
        int offset = (int) (position % PAGE_BYTES);
        int count = (int) Math.min(PAGE_BYTES - offset, endPosition - position);
        target.put(pages.get((int) (position / PAGE_BYTES)), offset, count);
        position += count;
      }
    }

    @Override
    public synchronized void write(ByteBuffer source, long startPosition) {
      sizeBytes = Math.max(sizeBytes, startPosition + source.remaining());
      while ((long) pages.size() * PAGE_BYTES < sizeBytes) {
        pages.add(new byte[PAGE_BYTES]);
      }
      for (long position = startPosition; source.hasRemaining(); ) {
        int offset = (int) (position % PAGE_BYTES);
        int count = Math.min(PAGE_BYTES - offset, source.remaining());
        source.get(pages.get((int) (position / PAGE_BYTES)), offset, count);
        position += count;
      }
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }
}
