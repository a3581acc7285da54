package io.sealstore.transaction.replay;

import io.sealstore.Limits;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.transaction.format.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Written sort keys in log order, chained by partition hash from the newest to the oldest. Several
 * partitions may share a chain.
 *
 * <pre>
 * node = i32 previousNode, i64 position, i64 partitionHash, i32 sortKeySize, sortKey
 * </pre>
 */
final class SortKeyGeneration extends Generation {
  /** Ends a chain. No node starts here. */
  static final int NO_NODE = 0;

  private static final int FIRST_NODE = 1;
  private static final int POSITION_OFFSET = 4;
  private static final int PARTITION_HASH_OFFSET = 12;
  private static final int SIZE_OFFSET = 20;
  private static final int SORT_KEY_OFFSET = 24;
  private static final int BYTES_PER_CHAIN = 128;

  private static final int MAX_NODE_BYTES = SORT_KEY_OFFSET + Limits.MAX_SORT_KEY_BYTES;

  private final int maxBytes;
  private final byte[] nodes;
  private final int[] chainHeads;
  private int endOffset = FIRST_NODE;

  SortKeyGeneration(int maxBytes) {
    this(
        maxBytes,
        new byte[FIRST_NODE + maxBytes + MAX_NODE_BYTES],
        new int[2 * Integer.highestOneBit(1 + maxBytes / BYTES_PER_CHAIN)]);
  }

  private SortKeyGeneration(int maxBytes, byte[] nodes, int[] chainHeads) {
    this.maxBytes = maxBytes;
    this.nodes = nodes;
    this.chainHeads = chainHeads;
  }

  void appendSortKey(long position, long partitionHash, byte[] bytes, int offset, int size) {
    int chain = getChain(partitionHash);
    Bytes.putInt(nodes, endOffset, chainHeads[chain]);
    Bytes.putLong(nodes, endOffset + POSITION_OFFSET, position);
    Bytes.putLong(nodes, endOffset + PARTITION_HASH_OFFSET, partitionHash);
    Bytes.putInt(nodes, endOffset + SIZE_OFFSET, size);
    System.arraycopy(bytes, offset, nodes, endOffset + SORT_KEY_OFFSET, size);
    chainHeads[chain] = endOffset;
    endOffset += SORT_KEY_OFFSET + size;
  }

  int getNewestNode(long partitionHash) {
    return chainHeads[getChain(partitionHash)];
  }

  int getPreviousNode(int node) {
    return Bytes.getInt(nodes, node);
  }

  long getPosition(int node) {
    return Bytes.getLong(nodes, node + POSITION_OFFSET);
  }

  boolean isInRange(int node, RangeRead read) {
    return Bytes.getLong(nodes, node + PARTITION_HASH_OFFSET) == read.partitionHash()
        && read.range().contains(nodes, node + SORT_KEY_OFFSET, getSortKeySize(node));
  }

  @Override
  boolean isFull() {
    return getExportBytes() >= maxBytes;
  }

  @Override
  void clearRows() {
    Arrays.fill(chainHeads, NO_NODE);
    endOffset = FIRST_NODE;
  }

  @Override
  SortKeyGeneration takeSnapshot() {
    // Nodes are only appended, and an export needs no chain heads.
    var copy = new SortKeyGeneration(maxBytes, nodes, new int[0]);
    copy.endOffset = endOffset;
    copy.highestPosition = highestPosition;
    return copy;
  }

  @Override
  int exportRows(int cursor, int maxBytes, ByteBuffer output) {
    int startNode = FIRST_NODE + cursor;
    int node = startNode;
    while (node < endOffset && node - startNode < maxBytes) {
      node += SORT_KEY_OFFSET + getSortKeySize(node);
    }
    output.put(nodes, startNode, node - startNode);
    return node == endOffset ? -1 : node - FIRST_NODE;
  }

  @Override
  void importRows(ByteBuffer input) {
    // The chains are built again, so that no link or size of the input is trusted.
    byte[] sortKey = new byte[Limits.MAX_SORT_KEY_BYTES];
    while (input.hasRemaining()) {
      int node = input.position();
      int size = input.getInt(node + SIZE_OFFSET);
      input.position(node + SORT_KEY_OFFSET).get(sortKey, 0, size);
      appendSortKey(
          input.getLong(node + POSITION_OFFSET),
          input.getLong(node + PARTITION_HASH_OFFSET),
          sortKey,
          0,
          size);
    }
  }

  @Override
  int getExportBytes() {
    return endOffset - FIRST_NODE;
  }

  private int getSortKeySize(int node) {
    return Bytes.getInt(nodes, node + SIZE_OFFSET);
  }

  private int getChain(long partitionHash) {
    return (int) partitionHash & (chainHeads.length - 1);
  }
}
