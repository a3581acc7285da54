package io.sealstore.server.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A {@link Directory} of the file system. It is thread-safe. */
public final class FileDirectory implements Directory {
  /** The JDK copies a heap buffer through a native one of the same size, which it then caches. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  private final Path path;
  private final Set<DiskFile> openFiles = ConcurrentHashMap.newKeySet();

  public FileDirectory(Path path) {
    this.path = path;
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    var file = new ChannelFile(FileChannel.open(path.resolve(name), CREATE, READ, WRITE));
    openFiles.add(file);
    return file;
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    Files.move(path.resolve(sourceName), path.resolve(targetName), ATOMIC_MOVE);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(path.resolve(name));
  }

  @Override
  public void sync() throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(/* metaData= */ true);
    }
  }

  @Override
  public long getFreeBytes() {
    // Unlike Files.getFileStore, this does not parse the mount table on every call.
    return path.toFile().getUsableSpace();
  }

  /** Closes the files that tasks have left open. */
  void closeFiles() throws IOException {
    for (DiskFile file : openFiles) {
      file.close();
    }
  }

  private final class ChannelFile implements DiskFile {
    private final FileChannel channel;

    ChannelFile(FileChannel channel) {
      this.channel = channel;
    }

    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void read(ByteBuffer target, long position) throws IOException {
      long basePosition = position - target.position();
      while (target.hasRemaining()) {
        int count = channel.read(sliceTransfer(target), basePosition + target.position());
        if (count < 0) {
          return;
        }
        target.position(target.position() + count);
      }
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      long basePosition = position - source.position();
      while (source.hasRemaining()) {
        int count = channel.write(sliceTransfer(source), basePosition + source.position());
        source.position(source.position() + count);
      }
    }

    @Override
    public void sync() throws IOException {
      channel.force(/* metaData= */ false);
    }

    @Override
    public void close() throws IOException {
      openFiles.remove(this);
      channel.close();
    }

    private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
      return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
    }
  }
}
