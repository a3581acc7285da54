package io.sealstore.log.disk;

import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.log.Entries;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * Encodes one record with a checksum, a format version and its owner.
 *
 * <pre>
 * envelope = u32 crc32c of the rest, u32 size of {@link Body}, u32 version, {@link Body}
 * </pre>
 */
public record Envelope<T extends Record>(Class<T> type, int version, DiskOwner owner) {
  private static final int VERSION_INDEX = 2 * Integer.BYTES;
  private static final int PREFIX_BYTES = 3 * Integer.BYTES;

  /** What follows the prefix, encoded by {@link RecordCodec}. */
  public record Body(DiskOwner owner, byte[] value) {}

  public byte[] encode(T value) {
    byte[] body = RecordCodec.encode(new Body(owner, RecordCodec.encode(value)));
    ByteBuffer output = Entries.wrap(new byte[PREFIX_BYTES + body.length]);
    output.putInt(0).putInt(body.length).putInt(version).put(body);
    return output.putInt(0, computeChecksum(output.array(), body.length)).array();
  }

  /**
   * Decodes the envelope at the start of {@code bytes}, or returns empty if it is damaged.
   *
   * @throws IncompatibleDiskException if it is intact but has another version or owner
   */
  public Optional<T> decode(String fileName, byte[] bytes) {
    if (bytes.length < PREFIX_BYTES) {
      return Optional.empty();
    }
    ByteBuffer input = Entries.wrap(bytes);
    int checksum = input.getInt();
    int bodySize = input.getInt();
    int storedVersion = input.getInt();
    if (bodySize <= 0
        || bodySize > input.remaining()
        || checksum != computeChecksum(bytes, bodySize)) {
      return Optional.empty();
    }
    if (storedVersion != version) {
      throw new IncompatibleDiskException(
          "file=%s has formatVersion=%d, but this build supports only formatVersion=%d"
              .formatted(fileName, storedVersion, version));
    }
    byte[] bodyBytes = new byte[bodySize];
    input.get(bodyBytes);
    Body body = RecordCodec.decode(Body.class, bodyBytes);
    checkOwner(fileName, body.owner());
    return Optional.of(RecordCodec.decode(type, body.value()));
  }

  /** Like {@link #decode(String, byte[])}, but also accepts the version before this one. */
  public <P extends Record> Optional<T> decode(
      String fileName, byte[] bytes, Class<P> previousType, Function<P, T> upgrade) {
    return bytes.length >= PREFIX_BYTES && Entries.wrap(bytes).getInt(VERSION_INDEX) == version - 1
        ? new Envelope<>(previousType, version - 1, owner).decode(fileName, bytes).map(upgrade)
        : decode(fileName, bytes);
  }

  private void checkOwner(String fileName, DiskOwner storedOwner) {
    if (!storedOwner.equals(owner)) {
      throw new IncompatibleDiskException(
          ("file=%s belongs to clusterId=%s nodeId=%s, but this is clusterId=%s nodeId=%s;"
                  + " start the node with its own data directory or with an empty one")
              .formatted(
                  fileName,
                  storedOwner.clusterId(),
                  storedOwner.nodeId(),
                  owner.clusterId(),
                  owner.nodeId()));
    }
  }

  private static int computeChecksum(byte[] envelope, int bodySize) {
    var checksum = new CRC32C();
    checksum.update(envelope, Integer.BYTES, PREFIX_BYTES - Integer.BYTES + bodySize);
    return (int) checksum.getValue();
  }
}
