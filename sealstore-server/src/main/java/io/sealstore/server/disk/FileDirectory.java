package io.sealstore.server.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.OutOfSpaceException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link Directory} of the file system. It is thread-safe. */
public final class FileDirectory implements Directory {
  /** The JDK copies a heap buffer through a native one of the same size, which it then caches. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  /** An exception has no error number, and its text depends on the locale. */
  private static final Set<String> OUT_OF_SPACE_TEXTS =
      Set.of(
          NativeFunctions.getErrorText(NativeFunctions.ENOSPC),
          NativeFunctions.getErrorText(NativeFunctions.EDQUOT));

  private static final OpenOption DIRECT = findDirectOption();
  private static final ThreadLocal<ByteBuffer> BLOCK_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(0));

  private final Path path;
  private final Set<DiskFile> openFiles = ConcurrentHashMap.newKeySet();

  private @Nullable FileStore fileStore;

  public FileDirectory(Path path) {
    this.path = path;
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      // The root of a file system has the directory lost+found.
      return files
          .filter(file -> !Files.isDirectory(file))
          .map(file -> file.getFileName().toString())
          .filter(name -> !name.equals(FileDisk.LOCK_FILE_NAME))
          .sorted()
          .toList();
    }
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    return register(new ChannelFile(openChannel(name, CREATE, READ, WRITE)));
  }

  @Override
  public DiskFile openUncachedFile(String name) throws IOException {
    if (isInMemory()) {
      return openFile(name);
    }
    int blockBytes = Math.toIntExact(getFileStore().getBlockSize());
    DiskFile file = register(new UncachedFile(openDirectChannel(name), blockBytes));
    // In this order, a sync of the handle reports a write error of any page that stays.
    PageCache.evictFile(path.resolve(name));
    return file;
  }

  @Override
  public DiskFile openFileForBlockWrites(String name) throws IOException {
    // The JDK requires multiples of the file system's block size, which is 128 KiB on ZFS.
    return isInMemory() || BLOCK_BYTES % getFileStore().getBlockSize() != 0
        ? openFile(name)
        : register(new BlockWriteFile(openDirectChannel(name)));
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    try {
      Files.move(path.resolve(sourceName), path.resolve(targetName), ATOMIC_MOVE);
    } catch (IOException e) {
      throw classifyFailure(e);
    }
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

  @Override
  public void allocateFile(String name, long sizeBytes) throws IOException {
    openChannel(name, CREATE, WRITE).close();
    FileAllocation.allocateFile(path.resolve(name), sizeBytes);
  }

  /** Closes the files that tasks have left open. */
  void closeFiles() throws IOException {
    for (DiskFile file : openFiles) {
      file.close();
    }
  }

  /** A file that this creates is accessible only to its owner, whatever the umask is. */
  static FileChannel openPrivateFile(Path file, OpenOption... options) throws IOException {
    return FileChannel.open(
        file,
        Set.of(options),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /** Returns an {@link OutOfSpaceException} if that is what {@code failure} means. */
  private static IOException classifyFailure(IOException failure) {
    String text =
        failure instanceof FileSystemException named ? named.getReason() : failure.getMessage();
    return text != null && OUT_OF_SPACE_TEXTS.contains(text)
        ? new OutOfSpaceException(
            failure.getMessage() + "; the file system lacks blocks, inodes or quota")
        : failure;
  }

  /** A direct reference causes a compiler warning that cannot be suppressed. */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the Java runtime lacks module=jdk.unsupported", e);
    }
  }

  private FileChannel openDirectChannel(String name) throws IOException {
    return openChannel(name, CREATE, READ, WRITE, DIRECT);
  }

  private FileChannel openChannel(String name, OpenOption... options) throws IOException {
    try {
      return openPrivateFile(path.resolve(name), options);
    } catch (IOException e) {
      throw classifyFailure(e);
    }
  }

  /** A tmpfs has no device below its page cache, and refuses O_DIRECT before Linux 6.6. */
  private boolean isInMemory() throws IOException {
    return getFileStore().type().equals("tmpfs");
  }

  private DiskFile register(DiskFile file) {
    openFiles.add(file);
    return file;
  }

  /** The lookup parses the mount table, so its result is kept. */
  private synchronized FileStore getFileStore() throws IOException {
    if (fileStore == null) {
      fileStore = Files.getFileStore(path);
    }
    return fileStore;
  }

  /** Returns this thread's aligned buffer, which holds at least {@link #MAX_TRANSFER_BYTES}. */
  private static ByteBuffer getBlockBuffer(int blockBytes) {
    ByteBuffer buffer = BLOCK_BUFFER.get();
    int sizeBytes = roundUp(MAX_TRANSFER_BYTES, blockBytes) + blockBytes;
    if (buffer.capacity() < sizeBytes) {
      buffer = ByteBuffer.allocateDirect(sizeBytes);
      BLOCK_BUFFER.set(buffer);
    }
    return buffer.alignedSlice(blockBytes);
  }

  private static int roundUp(long sizeBytes, int blockBytes) {
    return Math.toIntExact(Math.ceilDiv(sizeBytes, blockBytes) * blockBytes);
  }

  /** A file with {@code O_DIRECT}, which transfers only whole blocks. */
  private final class UncachedFile extends ChannelFile {
    private final int blockBytes;

    UncachedFile(FileChannel channel, int blockBytes) {
      super(channel);
      this.blockBytes = blockBytes;
    }

    @Override
    public void read(ByteBuffer target, long startPosition) throws IOException {
      long endPosition = Math.min(startPosition + target.remaining(), getSize());
      ByteBuffer blocks = getBlockBuffer(blockBytes);
      for (long position = startPosition; position < endPosition; ) {
        int skippedBytes = (int) (position % blockBytes);
        long neededBytes = Math.min(skippedBytes + endPosition - position, blocks.capacity());
        int count =
            channel.read(
                blocks.clear().limit(roundUp(neededBytes, blockBytes)), position - skippedBytes);
        int size = (int) Math.min(count, neededBytes) - skippedBytes;
        if (size <= 0) {
          return;
        }
        target.put(blocks.slice(skippedBytes, size));
        position += size;
      }
    }
  }

  /**
   * A file with {@code O_DIRECT}. JDK 25 would copy a heap buffer through an aligned native one,
   * and leak that on nearly every write ({@code Util.getTemporaryAlignedDirectBuffer}).
   */
  private final class BlockWriteFile extends ChannelFile {
    BlockWriteFile(FileChannel channel) {
      super(channel);
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      if (source.isDirect()) {
        super.write(source, position);
        return;
      }
      long basePosition = position - source.position();
      while (source.hasRemaining()) {
        ByteBuffer blocks = getBlockBuffer(BLOCK_BYTES).put(sliceTransfer(source)).flip();
        super.write(blocks, basePosition + source.position());
        source.position(source.position() + blocks.limit());
      }
    }
  }

  private class ChannelFile implements DiskFile {
    final FileChannel channel;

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
        try {
          int count = channel.write(sliceTransfer(source), basePosition + source.position());
          source.position(source.position() + count);
        } catch (IOException e) {
          throw classifyFailure(e);
        }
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

    static ByteBuffer sliceTransfer(ByteBuffer buffer) {
      return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
    }
  }
}
