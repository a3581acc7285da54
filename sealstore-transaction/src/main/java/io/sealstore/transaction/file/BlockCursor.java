package io.sealstore.transaction.file;

import io.sealstore.protocol.log.StoredFile;
import java.util.ArrayList;
import java.util.List;

/** Traverses adjacent blocks of a file. Its caller fetches their bytes, so it never blocks. */
public final class BlockCursor {
  private final StoredFile file;
  private final BlockIndex index;
  private final int endBlock;
  private int nextBlock;

  /** The frames from {@link #fetchedPosition} up to the block {@link #fetchedEndBlock}. */
  private byte[] frames = {};

  private long fetchedPosition;
  private int fetchedEndBlock;

  BlockCursor(StoredFile file, BlockIndex index, int fromBlock, int endBlock) {
    this.file = file;
    this.index = index;
    this.endBlock = endBlock;
    this.nextBlock = fromBlock;
    this.fetchedEndBlock = fromBlock;
  }

  /** Returns whether it cannot continue before {@link #setFrames}. */
  public boolean needsFrames() {
    return nextBlock == fetchedEndBlock && !isFinished();
  }

  /** Returns the next blocks: at least one, and otherwise at most {@code maxBytes}. */
  public FileRange findNextRange(int maxBytes) {
    return getRange(nextBlock, findEndBlock(nextBlock, maxBytes));
  }

  /** Returns what {@link #findNextRange} will return, from now until the end. */
  public List<FileRange> listRanges(int maxBytes) {
    List<FileRange> ranges = new ArrayList<>();
    for (int fromBlock = fetchedEndBlock; fromBlock < endBlock; ) {
      int toBlock = findEndBlock(fromBlock, maxBytes);
      ranges.add(getRange(fromBlock, toBlock));
      fromBlock = toBlock;
    }
    return ranges;
  }

  /** Returns the size of the ranges that {@link #listRanges} returns. */
  public long countBytes() {
    return index.getPosition(endBlock) - index.getPosition(fetchedEndBlock);
  }

  /** Takes the bytes of {@link #findNextRange}. */
  public void setFrames(byte[] bytes) {
    frames = bytes;
    fetchedPosition = index.getPosition(nextBlock);
    while (index.getPosition(fetchedEndBlock) < fetchedPosition + bytes.length) {
      fetchedEndBlock++;
    }
  }

  boolean isFinished() {
    return nextBlock >= endBlock;
  }

  /** Replaces the contents of {@code block} by the next one, and returns its key. */
  long readBlock(ByteArray block) {
    long position = index.getPosition(nextBlock);
    int sizeBytes = (int) (index.getPosition(nextBlock + 1) - position);
    BlockCompression.decompressFrame(frames, (int) (position - fetchedPosition), sizeBytes, block);
    return index.keys()[nextBlock++];
  }

  private int findEndBlock(int fromBlock, int maxBytes) {
    long position = index.getPosition(fromBlock);
    int toBlock = fromBlock + 1;
    while (toBlock < endBlock && index.getPosition(toBlock + 1) - position <= maxBytes) {
      toBlock++;
    }
    return toBlock;
  }

  private FileRange getRange(int fromBlock, int toBlock) {
    long position = index.getPosition(fromBlock);
    return new FileRange(file, position, Math.toIntExact(index.getPosition(toBlock) - position));
  }
}
