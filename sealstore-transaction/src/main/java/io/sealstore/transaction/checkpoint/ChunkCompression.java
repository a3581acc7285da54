package io.sealstore.transaction.checkpoint;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.FragmentCursor;
import io.sealstore.transaction.format.EntryKind;
import java.nio.ByteBuffer;

/**
 * Decompresses the chunks of format versions 2 and 3, in which each fragment is one Zstandard
 * frame. Chunks of format version 1 are not compressed.
 */
final class ChunkCompression {
  /** Far above a chunk with the largest record, so that a damaged size cannot exhaust the heap. */
  private static final int MAX_PLAIN_BYTES = 16 << 20;

  private ChunkCompression() {}

  /** Takes 170 ms, for which the first checkpoint would otherwise stop all readers at once. */
  static void loadLibrary() {
    Native.load();
  }

  /**
   * Returns {@code chunk} with plain fragments.
   *
   * @throws MalformedDataException if a fragment is no valid frame
   */
  static byte[] decompressChunk(byte[] chunk) {
    if (EntryKind.getVersion(chunk) == 1) {
      return chunk;
    }
    try {
      ByteBuffer output = copyHeader(chunk, computePlainBytes(chunk));
      for (var fragment = new FragmentCursor(chunk); fragment.advance(); ) {
        int size = (int) readPlainSize(chunk, fragment);
        Entries.beginFragment(output, fragment.getTag(), size);
        Zstd.decompressByteArray(
            output.array(),
            output.position(),
            size,
            chunk,
            fragment.getOffset(),
            fragment.getSize());
        output.position(output.position() + size);
      }
      return output.array();
    } catch (ZstdException e) {
      throw new MalformedDataException("a chunk's fragment is no Zstandard frame: " + e, e);
    }
  }

  private static int computePlainBytes(byte[] chunk) {
    int totalBytes = 0;
    for (var fragment = new FragmentCursor(chunk); fragment.advance(); ) {
      long size = readPlainSize(chunk, fragment);
      if (size < 0 || size > MAX_PLAIN_BYTES - totalBytes) {
        throw new MalformedDataException(
            "plainSize=" + size + " is invalid in a chunk of at most " + MAX_PLAIN_BYTES);
      }
      totalBytes += Entries.FRAGMENT_PREFIX_BYTES + (int) size;
    }
    return totalBytes;
  }

  private static long readPlainSize(byte[] chunk, FragmentCursor fragment) {
    return Zstd.getFrameContentSize(chunk, fragment.getOffset(), fragment.getSize());
  }

  private static ByteBuffer copyHeader(byte[] chunk, int fragmentBytesWithPrefixes) {
    ByteBuffer header = Entries.getHeader(chunk);
    return Entries.allocateEntry(header.remaining(), fragmentBytesWithPrefixes).put(header);
  }
}
