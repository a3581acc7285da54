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
  static final String UNREADABLE_SUFFIX = ".unreadable";

  private static final Logger LOG = LoggerFactory.getLogger(StateFile.class);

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
   * Returns the stored value, which is durable, or empty if the file is missing, unreadable or
   * damaged. The caller treats both like an empty disk (rule 3).
   *
   * @throws IOException if the {@linkplain DeviceCheck whole device} is unreadable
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
    } catch (IOException firstFailure) {
      DeviceCheck.checkDevice(directory, firstFailure);
      try {
        contents = readBytes(directory);
      } catch (IOException e) {
        DeviceCheck.checkDevice(directory, e);
        // The error may still be transient, so the next write must not destroy the contents.
        String newName = name + UNREADABLE_SUFFIX;
        directory.renameFile(name, newName);
        LOG.warn(
            "file={} is unreadable; it is now file={} and counts as missing", name, newName, e);
        return Optional.empty();
      }
    }
    Optional<T> value = envelope.decode(name, contents);
    if (value.isEmpty()) {
      LOG.warn("file={} fails its checksum and is treated as missing", name);
    }
    return value;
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
