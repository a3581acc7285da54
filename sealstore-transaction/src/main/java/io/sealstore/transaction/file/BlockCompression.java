package io.sealstore.transaction.file;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.sealstore.protocol.codec.MalformedDataException;

/** Converts between the blocks of a file and their Zstandard frames. */
final class BlockCompression {
  /** Higher levels gain nothing on random values, and take longer. */
  private static final int LEVEL = -1;

  /** Far above a block with the largest record, so that a damaged size cannot exhaust the heap. */
  private static final int MAX_PLAIN_BYTES = 64 << 20;

  private BlockCompression() {}

  /** Replaces the contents of {@code frame}. */
  static void compressBlock(byte[] bytes, int offset, int sizeBytes, ByteArray frame) {
    int maxBytes = (int) Zstd.compressBound(sizeBytes);
    frame.size = 0;
    byte[] target = frame.reserveBytes(maxBytes);
    frame.size =
        (int)
            Zstd.compressByteArray(
                target, 0, maxBytes, bytes, offset, sizeBytes, LEVEL, /* checksumFlag= */ true);
  }

  /**
   * Replaces the contents of {@code block}.
   *
   * @throws MalformedDataException if the frame is invalid or fails its checksum
   */
  static void decompressFrame(byte[] bytes, int offset, int sizeBytes, ByteArray block) {
    try {
      long plainBytes = Zstd.getFrameContentSize(bytes, offset, sizeBytes);
      if (plainBytes <= 0 || plainBytes > MAX_PLAIN_BYTES) {
        throw new MalformedDataException(
            "plainBytes=" + plainBytes + " of a block is not from 1 to " + MAX_PLAIN_BYTES);
      }
      block.size = 0;
      byte[] target = block.reserveBytes((int) plainBytes);
      block.size =
          (int) Zstd.decompressByteArray(target, 0, (int) plainBytes, bytes, offset, sizeBytes);
    } catch (ZstdException e) {
      throw new MalformedDataException("a block is no Zstandard frame: " + e, e);
    }
  }
}
