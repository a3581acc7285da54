package io.sealstore.log.layout;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** A directory whose contents survive the restarts of a test node. */
final class MemoryDirectory implements Directory {
  private static final class MemoryFile implements DiskFile {
    private byte[] bytes = new byte[0];

    @Override
    public long getSize() {
      return bytes.length;
    }

    @Override
    public void read(ByteBuffer target, long position) {
      target.put(
          bytes, (int) position, Math.min(target.remaining(), bytes.length - (int) position));
    }

    @Override
    public void write(ByteBuffer source, long position) {
      bytes = Arrays.copyOf(bytes, Math.max(bytes.length, (int) position + source.remaining()));
      source.get(bytes, (int) position, source.remaining());
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }

  private final Map<String, MemoryFile> files = new TreeMap<>();

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public DiskFile openFile(String name) {
    return files.computeIfAbsent(name, _ -> new MemoryFile());
  }

  @Override
  public void renameFile(String sourceName, String targetName) {
    files.put(targetName, Objects.requireNonNull(files.remove(sourceName)));
  }

  @Override
  public void deleteFile(String name) {
    files.remove(name);
  }

  @Override
  public void sync() {}

  @Override
  public long getFreeBytes() {
    return Long.MAX_VALUE;
  }
}
