package io.sealstore.log.client;

import io.sealstore.protocol.log.FileHash;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * A local file that storage nodes copy. Each reads it in order, at its own pace.
 *
 * @param sizeBytes at least 1. A repair copies a whole file, so 256 MiB is a useful bound.
 */
public record UploadSource(long sizeBytes, FileHash hash, RangeSource contents) {
  /** Reads a part of the file. */
  @FunctionalInterface
  public interface RangeSource {
    /** Calls {@code onBytes} on the event loop, with an empty array if the read has failed. */
    void readRange(long position, int sizeBytes, Consumer<byte[]> onBytes);
  }

  public UploadSource {
    if (sizeBytes <= 0) {
      throw new IllegalArgumentException("sizeBytes=" + sizeBytes + " is not positive");
    }
  }

  public static UploadSource wrapBytes(byte[] bytes) {
    return new UploadSource(
        bytes.length,
        FileHash.computeHash(bytes),
        (position, sizeBytes, onBytes) ->
            onBytes.accept(Arrays.copyOfRange(bytes, (int) position, (int) position + sizeBytes)));
  }
}
