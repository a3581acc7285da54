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

  /** The rest of the device is readable. */
  private static final class UnreadableFileException extends IOException {
    private static final long serialVersionUID = 1;

    UnreadableFileException(String message, IOException cause) {
      super(message, cause);
    }
  }

  private final String name;
  private final Envelope<T> envelope;

  /** {@code version} must change whenever the components of {@code type} do. */
  public StateFile(String name, Class<T> type, int version, DiskOwner owner) {
    this(name, new Envelope<>(type, version, owner));
  }

  /** Reads every version that {@code envelope} decodes. */
  public StateFile(String name, Envelope<T> envelope) {
    this.name = name;
    this.envelope = envelope;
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
    byte[] contents;
    try {
      contents = readBytes(directory);
    } catch (IOException e) {
      DeviceCheck.checkDevice(directory, e);
      throw new UnreadableFileException(
          "file=%s is unreadable: %s. If that lasts and the other members are intact, delete it; the disk then counts as an old one"
              .formatted(name, e.getMessage()),
          e);
    }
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

  /** Returns the format version of the file, from which {@link #read} has returned a value. */
  public int readVersion(Directory directory) throws IOException {
    return Envelope.getVersion(readBytes(directory));
  }

  private byte[] readBytes(Directory directory) throws IOException {
    try (DiskFile file = directory.openFile(name)) {
      ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
      file.read(contents, 0);
      return contents.array();
    }
  }

  /** Returns the space that {@link #write} needs beside the previous file. Does not block. */
  public long computeSizeBytes(T value) {
    return envelope.encode(value).length;
  }

  /** Durably replaces the value. A crash leaves either the previous value or {@code value}. */
  public void write(Directory directory, T value) throws IOException {
    String temporaryName = name + TEMPORARY_SUFFIX;
    directory.deleteFile(temporaryName);
    try (DiskFile file = directory.openFile(temporaryName)) {
      file.write(ByteBuffer.wrap(envelope.encode(value)), 0);
      file.sync();
    }
    directory.renameFile(temporaryName, name);
    directory.sync();
  }
}
