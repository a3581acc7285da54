package io.sealstore.transaction.replay;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sealstore.protocol.Bytes;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.transaction.SortKeyLists;
import io.sealstore.transaction.format.ConflictSection;
import io.sealstore.transaction.store.CorruptRecordException;
import io.sealstore.transaction.store.Parity;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Written {@linkplain SortKeyLists sort key lists} in log order, chained by partition hash from the
 * newest to the oldest. Several partitions may share a chain.
 *
 * <pre>
 * node = i32 previousNode, i64 position, sortKeyList
 * </pre>
 */
final class SortKeyGeneration extends Generation {
  /** Ends a chain. No node starts here. */
  static final int NO_NODE = 0;

  static final int IN_RANGE = -1;

  private static final int FIRST_NODE = 1;
  private static final int POSITION_OFFSET = 4;
  private static final int LIST_OFFSET = 12;
  private static final int BYTES_PER_CHAIN = 128;

  private static final int MIN_NODE_BYTES = LIST_OFFSET + SortKeyLists.FIRST_KEY_OFFSET;
  private static final int MAX_NODE_BYTES = LIST_OFFSET + SortKeyLists.MAX_BYTES;

  private final int maxBytes;
  private final byte[] nodes;
  private final int[] chainHeads;

  /** Indexed by {@code node / MIN_NODE_BYTES}. */
  private final char[] checksums;

  private int endOffset = FIRST_NODE;

  /** Keeps the JIT compiler from eliminating the prefetching loads. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSum;

  SortKeyGeneration(int maxBytes) {
    this(
        maxBytes,
        new byte[FIRST_NODE + maxBytes + MAX_NODE_BYTES],
        new int[2 * Integer.highestOneBit(1 + maxBytes / BYTES_PER_CHAIN)],
        new char[(maxBytes + MAX_NODE_BYTES) / MIN_NODE_BYTES + 1]);
  }

  private SortKeyGeneration(int maxBytes, byte[] nodes, int[] chainHeads, char[] checksums) {
    this.maxBytes = maxBytes;
    this.nodes = nodes;
    this.chainHeads = chainHeads;
    this.checksums = checksums;
  }

  void appendList(long position, byte[] bytes, int listOffset) {
    int chain = getChain(SortKeyLists.getPartitionHash(bytes, listOffset));
    int listBytes = SortKeyLists.getEndOffset(bytes, listOffset) - listOffset;
    int node = endOffset;
    int previousNode = Parity.decodeInt(chainHeads[chain]);
    Bytes.putInt(nodes, node, previousNode);
    Bytes.putLong(nodes, node + POSITION_OFFSET, position);
    System.arraycopy(bytes, listOffset, nodes, node + LIST_OFFSET, listBytes);
    chainHeads[chain] = Parity.encodeInt(node);
    // Reading the copy would wait for its stores, which miss the cache.
    checksums[node / MIN_NODE_BYTES] = computeChecksum(previousNode, position, bytes, listOffset);
    endOffset = node + LIST_OFFSET + listBytes;
  }

  /** Loads the chain head of each list of {@code section}, which {@link #appendList} needs. */
  void prefetchChains(ConflictSection section) {
    int sum = 0;
    for (int index = 0; index < section.getListCount(); index++) {
      sum +=
          getNewestNode(
              SortKeyLists.getPartitionHash(section.getBytes(), section.getListOffset(index)));
    }
    prefetchSum = sum;
  }

  int getNewestNode(long partitionHash) {
    return Parity.decodeInt(chainHeads[getChain(partitionHash)]);
  }

  /** Must precede any use of {@code node}. */
  void verifyNode(int node) {
    if (getEndOffset(node) > endOffset
        || checksums[node / MIN_NODE_BYTES]
            != computeChecksum(
                getPreviousNode(node), getPosition(node), nodes, node + LIST_OFFSET)) {
      throw new CorruptRecordException("node=" + node + " of the written sort keys");
    }
  }

  int getPreviousNode(int node) {
    return Bytes.getInt(nodes, node);
  }

  long getPosition(int node) {
    return Bytes.getLong(nodes, node + POSITION_OFFSET);
  }

  /**
   * Returns {@link #IN_RANGE} if {@code node} has a key of {@code ranges}, or else the steps taken.
   */
  int searchNode(int node, PartitionRanges ranges) {
    if (SortKeyLists.getPartitionHash(nodes, node + LIST_OFFSET) != ranges.getPartitionHash()) {
      return 1;
    }
    int keyCount = 0;
    int end = getEndOffset(node);
    for (int key = node + LIST_OFFSET + SortKeyLists.FIRST_KEY_OFFSET;
        key + Short.BYTES <= end;
        keyCount++) {
      // Only the shard that stores a list has validated the sizes in it.
      int keyEnd = Math.min(end, SortKeyLists.getEndOffset(nodes, key));
      if (ranges.containsSortKey(nodes, key + Short.BYTES, keyEnd - key - Short.BYTES)) {
        return IN_RANGE;
      }
      key = keyEnd;
    }
    return keyCount;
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
    var copy = new SortKeyGeneration(maxBytes, nodes, new int[0], checksums);
    copy.endOffset = endOffset;
    copy.highestPosition = highestPosition;
    return copy;
  }

  @Override
  int exportRows(int cursor, int maxBytes, ByteBuffer output) {
    int startNode = FIRST_NODE + cursor;
    int node = startNode;
    while (node < endOffset && node - startNode < maxBytes) {
      verifyNode(node);
      node = getEndOffset(node);
    }
    output.put(nodes, startNode, node - startNode);
    return node == endOffset ? -1 : node - FIRST_NODE;
  }

  @Override
  void importRows(ByteBuffer input) {
    // The chains are built again, so that no link or size of the input is trusted.
    while (input.hasRemaining()) {
      int node = input.position();
      int bodySize = input.getChar(node + LIST_OFFSET);
      SortKeyLists.checkBodySize(bodySize);
      if (bodySize == 0) {
        throw new MalformedDataException("the sort key list of node=" + node + " is empty");
      }
      input.position(node + LIST_OFFSET + Short.BYTES + bodySize);
      appendList(
          input.getLong(node + POSITION_OFFSET),
          input.array(),
          input.arrayOffset() + node + LIST_OFFSET);
    }
  }

  @Override
  int getExportBytes() {
    return endOffset - FIRST_NODE;
  }

  private static char computeChecksum(
      int previousNode, long position, byte[] bytes, int listOffset) {
    int listBytes = SortKeyLists.getEndOffset(bytes, listOffset) - listOffset;
    long listHash = Hashing.xxh3_64().hashBytesToLong(bytes, listOffset, listBytes);
    return foldWord(listHash ^ position ^ previousNode);
  }

  private int getEndOffset(int node) {
    return SortKeyLists.getEndOffset(nodes, node + LIST_OFFSET);
  }

  private int getChain(long partitionHash) {
    return (int) partitionHash & (chainHeads.length - 1);
  }
}
