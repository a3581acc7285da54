package io.sealstore.transaction.file;

import static io.sealstore.log.Invariants.createViolation;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.sealstore.protocol.codec.MalformedDataException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Converts between the blocks of a file and their Zstandard frames. */
final class BlockCompression {
  static final int SKIP_HEADER_BYTES = 2 * Integer.BYTES;

  private static final int SKIPPABLE_FRAME_MAGIC = 0x184D2A50;

  /** Higher levels gain nothing on random values, and take longer. */
  private static final int LEVEL = -1;

  /** Far above a block with the largest record, so that a damaged size cannot exhaust the heap. */
  private static final int MAX_PLAIN_BYTES = 64 << 20;

  // Creating a context queries the processor, which traps in a virtual machine and takes longer
  // than a block. The pools grow only to the number of threads that use them at once.
  private static final Queue<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedQueue<>();
  private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedQueue<>();

  private BlockCompression() {}

  /** Replaces the contents of {@code frame}. Throws if no reader would accept the block. */
  static void compressBlock(byte[] bytes, int offset, int sizeBytes, ByteArray frame) {
    if (!isValidSize(sizeBytes)) {
      throw createViolation(
          "sizeBytes=%d of a block is not from 1 to %d", sizeBytes, MAX_PLAIN_BYTES);
    }
    int maxBytes = (int) Zstd.compressBound(sizeBytes);
    frame.size = 0;
    byte[] target = frame.reserveBytes(maxBytes);
    ZstdCompressCtx compressor =
        Objects.requireNonNullElseGet(
            COMPRESSORS.poll(), () -> new ZstdCompressCtx().setLevel(LEVEL).setChecksum(true));
    try {
      frame.size = compressor.compressByteArray(target, 0, maxBytes, bytes, offset, sizeBytes);
    } finally {
      COMPRESSORS.add(compressor);
    }
  }

  /**
   * Replaces the contents of {@code block}.
   *
   * @throws MalformedDataException if the frame is invalid or fails its checksum
   */
  static void decompressFrame(byte[] bytes, int offset, int sizeBytes, ByteArray block) {
    ZstdDecompressCtx decompressor =
        Objects.requireNonNullElseGet(DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
    try {
      long plainBytes = Zstd.getFrameContentSize(bytes, offset, sizeBytes);
      if (!isValidSize(plainBytes)) {
        throw new MalformedDataException(
            "plainBytes=" + plainBytes + " of a block is not from 1 to " + MAX_PLAIN_BYTES);
      }
      block.size = 0;
      byte[] target = block.reserveBytes((int) plainBytes);
      block.size =
          decompressor.decompressByteArray(target, 0, (int) plainBytes, bytes, offset, sizeBytes);
    } catch (ZstdException e) {
      throw new MalformedDataException("a block is no Zstandard frame: " + e, e);
    } finally {
      DECOMPRESSORS.add(decompressor);
    }
  }

  /**
   * Returns the size of the frame at the start of {@code bytes}.
   *
   * @throws MalformedDataException if there is none
   */
  static int measureFrame(byte[] bytes) {
    try {
      return Math.toIntExact(Zstd.findFrameCompressedSize(bytes));
    } catch (ZstdException | IndexOutOfBoundsException e) {
      throw new MalformedDataException("an index is no Zstandard frame: " + e, e);
    }
  }

  /** Returns the header with which Zstandard skips the {@code sizeBytes} after it. */
  static byte[] encodeSkipHeader(int sizeBytes) {
    return ByteBuffer.allocate(SKIP_HEADER_BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(SKIPPABLE_FRAME_MAGIC)
        .putInt(sizeBytes)
        .array();
  }

  private static boolean isValidSize(long plainBytes) {
    return plainBytes > 0 && plainBytes <= MAX_PLAIN_BYTES;
  }
}
