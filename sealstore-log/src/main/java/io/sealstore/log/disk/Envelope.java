package io.sealstore.log.disk;

import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.protocol.log.Entries;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.zip.CRC32C;

/**
 * Encodes one record with a checksum, a format version and its owner.
 *
 * <pre>
 * envelope = u32 crc32c of the rest, u32 size of {@link Body}, u32 version, {@link Body}
 * </pre>
 */
public final class Envelope<T extends Record> {
  private static final int PREFIX_BYTES = 3 * Integer.BYTES;

  private final int version;
  private final DiskOwner owner;
  private final SortedMap<Integer, Function<byte[], T>> decodersByVersion;
  private final ToIntFunction<T> getCodecVersion;

  /** What follows the prefix, encoded by {@link RecordCodec}. */
  public record Body(DiskOwner owner, byte[] value) {}

  /** {@code version} must change whenever the components of {@code type} do. */
  public Envelope(Class<T> type, int version, DiskOwner owner) {
    this(
        version,
        owner,
        new TreeMap<>(Map.of(version, bytes -> RecordCodec.decode(type, bytes))),
        _ -> VersionRange.FIRST_VERSION);
  }

  private Envelope(
      int version,
      DiskOwner owner,
      SortedMap<Integer, Function<byte[], T>> decodersByVersion,
      ToIntFunction<T> getCodecVersion) {
    this.getCodecVersion = getCodecVersion;
    this.version = version;
    this.owner = owner;
    this.decodersByVersion = decodersByVersion;
  }

  /**
   * Returns an envelope that also decodes {@code earlierVersion}, which stores an {@code
   * earlierType}.
   */
  public <P extends Record> Envelope<T> withEarlierVersion(
      int earlierVersion, Class<P> earlierType, Function<P, T> upgrade) {
    var decoders = new TreeMap<>(decodersByVersion);
    decoders.put(earlierVersion, bytes -> upgrade.apply(RecordCodec.decode(earlierType, bytes)));
    return new Envelope<>(version, owner, decoders, getCodecVersion);
  }

  /** Returns an envelope that also decodes the versions from {@code firstVersion} on as its own. */
  public Envelope<T> withSameTypeSince(int firstVersion) {
    var decoders = new TreeMap<>(decodersByVersion);
    for (int earlierVersion = firstVersion; earlierVersion < version; earlierVersion++) {
      decoders.put(earlierVersion, decoders.get(version));
    }
    return new Envelope<>(version, owner, decoders, getCodecVersion);
  }

  /**
   * Returns an envelope that stores the values that pass {@code isNeeded} with the components of
   * {@code clusterVersion}, which is then also the version of the envelope.
   */
  public Envelope<T> withClusterVersion(int clusterVersion, Class<T> type, Predicate<T> isNeeded) {
    var decoders = new TreeMap<>(decodersByVersion);
    decoders.put(clusterVersion, bytes -> RecordCodec.decode(type, bytes, clusterVersion));
    return new Envelope<>(
        version,
        owner,
        decoders,
        value -> isNeeded.test(value) ? clusterVersion : getCodecVersion.applyAsInt(value));
  }

  public byte[] encode(T value) {
    int codecVersion = getCodecVersion.applyAsInt(value);
    int storedVersion = codecVersion == VersionRange.FIRST_VERSION ? version : codecVersion;
    byte[] body = RecordCodec.encode(new Body(owner, RecordCodec.encode(value, codecVersion)));
    ByteBuffer output = Entries.wrap(new byte[PREFIX_BYTES + body.length]);
    output.putInt(0).putInt(body.length).putInt(storedVersion).put(body);
    return output.putInt(0, computeChecksum(output.array(), body.length)).array();
  }

  /**
   * Decodes the envelope at the start of {@code bytes}, or returns empty if it is damaged.
   *
   * @throws IncompatibleDiskException if it is intact but has an unknown version or another owner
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
    Function<byte[], T> decoder = decodersByVersion.get(storedVersion);
    if (decoder == null) {
      throw new IncompatibleDiskException(
          "file=%s has formatVersion=%d, but this build supports only formatVersions=%s"
              .formatted(fileName, storedVersion, decodersByVersion.keySet()));
    }
    byte[] bodyBytes = new byte[bodySize];
    input.get(bodyBytes);
    Body body = RecordCodec.decode(Body.class, bodyBytes);
    checkOwner(fileName, body.owner());
    return Optional.of(decoder.apply(body.value()));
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
