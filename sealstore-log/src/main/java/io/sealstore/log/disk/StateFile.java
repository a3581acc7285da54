package io.sealstore.log.disk;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small file that holds one public record in an {@link Envelope} and is replaced atomically. Its
 * methods block, so they run in the tasks of one {@link Disk.Queue}.
 */
public final class StateFile<T extends Record> {
  /** Only a start reads the file, so its owner rewrites it this often to remove any damage. */
  public static final long REWRITE_INTERVAL_NANOS = SECONDS.toNanos(60);

  static final String TEMPORARY_SUFFIX = ".tmp";

  private static final Logger LOG = LoggerFactory.getLogger(StateFile.class);

  private final String name;
  private final Envelope<T> envelope;
  private final boolean hasSecondCopy;

  /** {@code version} must change whenever the components of {@code type} do. */
  public StateFile(String name, Class<T> type, int version, DiskOwner owner) {
    this(name, new Envelope<>(type, version, owner));
  }

  /** Reads every version that {@code envelope} decodes. */
  public StateFile(String name, Envelope<T> envelope) {
    this(name, envelope, /* hasSecondCopy= */ false);
  }

  private StateFile(String name, Envelope<T> envelope, boolean hasSecondCopy) {
    this.name = name;
    this.envelope = envelope;
    this.hasSecondCopy = hasSecondCopy;
  }

  /**
   * Returns a file that repeats its envelope from the next block on, so that it survives a damaged
   * or unreadable block. One rename replaces both copies, so they never differ.
   */
  public StateFile<T> withSecondCopy() {
    return new StateFile<>(name, envelope, /* hasSecondCopy= */ true);
  }

  /**
   * Returns the stored value, which is durable, or empty if the file is missing or damaged. The
   * caller treats both like an empty disk (rule 3).
   *
   * @throws IOException if it is unreadable. That may be transient, and its loss is irreversible.
   * @throws IncompatibleDiskException if the file has an unknown version or another owner
   */
  public Optional<T> read(Directory directory) throws IOException {
    if (!directory.listFiles().contains(name)) {
      return Optional.empty();
    }
    // The previous incarnation may have ended between its rename and its sync.
    directory.sync();
    byte[] contents = readBytes(directory);
    Optional<T> value = envelope.decode(name, contents);
    if (value.isEmpty()) {
      LOG.warn("file={} fails its checksum and is treated as missing", name);
    }
    return value;
  }

  /**
   * Like {@link #read}, for contents that exist elsewhere: an unreadable file counts as missing.
   */
  public Optional<T> readIfReadable(Directory directory) throws IOException {
    try {
      return read(directory);
    } catch (UnreadableFileException e) {
      LOG.warn("file={} is unreadable and is treated as missing", name, e.getCause());
      return Optional.empty();
    }
  }

  private byte[] readBytes(Directory directory) throws IOException {
    byte[] contents;
    // A failure to open, as for lack of permission or of file descriptors, is no damage.
    DiskFile file = directory.openFile(name);
    try (file) {
      contents = readRange(file, 0, file.getSize());
    } catch (IOException e) {
      Optional<byte[]> copy = readIntactCopy(directory);
      if (copy.isPresent()) {
        return copy.get();
      }
      DeviceCheck.checkDevice(directory, e);
      throw new UnreadableFileException(name, name, e, this::delete);
    }
    return envelope.decode(name, contents).isPresent()
        ? contents
        : readIntactCopy(directory).orElse(contents);
  }

  /** Bypasses the page cache, which reads adjacent blocks together. */
  private Optional<byte[]> readIntactCopy(Directory directory) throws IOException {
    for (int index = 0; hasSecondCopy && index < 2; index++) {
      DiskFile file = directory.openUncachedFile(name);
      try (file) {
        long copyBytes =
            Math.ceilDiv(file.getSize(), Directory.BLOCK_BYTES) / 2 * Directory.BLOCK_BYTES;
        byte[] copy = readRange(file, index * copyBytes, copyBytes);
        if (envelope.decode(name, copy).isPresent()) {
          LOG.warn("file={} is damaged or partly unreadable, and its copy={} is used", name, index);
          return Optional.of(copy);
        }
      } catch (IOException _) {
        // The other copy may be readable.
      }
    }
    return Optional.empty();
  }

  private static byte[] readRange(DiskFile file, long position, long sizeBytes) throws IOException {
    ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(sizeBytes));
    file.read(contents, position);
    return contents.array();
  }

  public void delete(Directory directory) throws IOException {
    directory.deleteFile(name);
    directory.sync();
  }

  /**
   * Durably replaces the value. A crash leaves either the previous value or {@code value}.
   *
   * @throws OutOfSpaceException if the {@link ReserveFiles} are used up. The previous value stays.
   */
  public void write(Directory directory, T value) throws IOException {
    byte[] copy = envelope.encode(value);
    int position =
        hasSecondCopy
            ? Math.ceilDiv(copy.length, Directory.BLOCK_BYTES) * Directory.BLOCK_BYTES
            : 0;
    byte[] contents =
        ByteBuffer.allocate(position + copy.length).put(copy).put(position, copy).array();
    String temporaryName = name + TEMPORARY_SUFFIX;
    ReserveFiles.runWrite(
        directory,
        () -> {
          directory.deleteFile(temporaryName);
          try (DiskFile file = directory.openFile(temporaryName)) {
            file.write(ByteBuffer.wrap(contents), 0);
            file.sync();
          }
          directory.renameFile(temporaryName, name);
        });
    directory.sync();
  }

  /** Like {@link #write}, but returns false if there is no space. */
  public boolean tryWrite(Directory directory, T value) throws IOException {
    try {
      write(directory, value);
      return true;
    } catch (OutOfSpaceException _) {
      directory.deleteFile(name + TEMPORARY_SUFFIX);
      return false;
    }
  }
}
