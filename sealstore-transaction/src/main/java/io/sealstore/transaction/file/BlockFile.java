package io.sealstore.transaction.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.protocol.Bytes;
import io.sealstore.protocol.log.Entries;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * An open, immutable file of blocks, each with a checksum and a search key. It is thread-safe.
 *
 * <pre>
 * file  = block*, index
 * block = payload, u32 crc32c(fileId, position, payload)
 * index = a block with the payload (i64 key, i64 endPosition)*
 * </pre>
 *
 * A read throws {@link IOException} if the file is damaged, truncated or another one.
 */
final class BlockFile implements Closeable {
  static final int CHECKSUM_BYTES = Integer.BYTES;
  static final int INDEX_ROW_BYTES = 2 * Long.BYTES;

  private final FileInfo info;
  private final DiskFile file;
  private final byte[] index;

  private BlockFile(FileInfo info, DiskFile file) {
    this.info = info;
    this.file = file;
    this.index = new byte[info.blockCount() * INDEX_ROW_BYTES + CHECKSUM_BYTES];
  }

  static BlockFile openFile(Directory directory, FileInfo info) throws IOException {
    var opened = new BlockFile(info, directory.openFile(FileInfo.getFileName(info.id())));
    try {
      opened.file.read(ByteBuffer.wrap(opened.index), info.dataBytes());
      opened.verifyBlock(opened.index, 0, opened.index.length, info.dataBytes());
    } catch (IOException e) {
      opened.close();
      throw e;
    }
    return opened;
  }

  static int computeChecksum(long fileId, long position, byte[] bytes, int offset, int sizeBytes) {
    var checksum = new CRC32C();
    checksum.update(
        Entries.wrap(new byte[2 * Long.BYTES]).putLong(fileId).putLong(position).flip());
    checksum.update(bytes, offset, sizeBytes);
    return (int) checksum.getValue();
  }

  int getBlockCount() {
    return info.blockCount();
  }

  long getKey(int block) {
    return Bytes.getLong(index, block * INDEX_ROW_BYTES);
  }

  /** Returns the number of blocks whose unsigned key is below {@code key}. Keys must ascend. */
  int countBlocksBelow(long key) {
    int low = 0;
    int high = info.blockCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Long.compareUnsigned(getKey(middle), key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the position at which {@code block} starts, which may be the block count. */
  long getPosition(int block) {
    return block == 0 ? 0 : Bytes.getLong(index, block * INDEX_ROW_BYTES - Long.BYTES);
  }

  /** Replaces the contents of {@code target} by the payloads of {@code [fromBlock, toBlock)}. */
  void readBlocks(int fromBlock, int toBlock, ByteArray target) throws IOException {
    long startPosition = getPosition(fromBlock);
    int sizeBytes = Math.toIntExact(getPosition(toBlock) - startPosition);
    target.size = 0;
    byte[] bytes = target.reserveBytes(sizeBytes);
    ByteBuffer buffer = ByteBuffer.wrap(bytes, 0, sizeBytes);
    file.read(buffer, startPosition);
    if (buffer.hasRemaining()) {
      throw new IOException("file=" + info + " ends before block=" + toBlock);
    }
    for (int block = fromBlock; block < toBlock; block++) {
      int offset = (int) (getPosition(block) - startPosition);
      int blockBytes = (int) (getPosition(block + 1) - getPosition(block));
      verifyBlock(bytes, offset, blockBytes, getPosition(block));
      target.addBytes(bytes, offset, blockBytes - CHECKSUM_BYTES);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void verifyBlock(byte[] bytes, int offset, int blockBytes, long position)
      throws IOException {
    int payloadBytes = blockBytes - CHECKSUM_BYTES;
    if (Bytes.getInt(bytes, offset + payloadBytes)
        != computeChecksum(info.id(), position, bytes, offset, payloadBytes)) {
      throw new IOException("position=" + position + " of file=" + info + " fails its checksum");
    }
  }
}
