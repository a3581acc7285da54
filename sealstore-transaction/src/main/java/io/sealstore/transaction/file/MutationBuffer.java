package io.sealstore.transaction.file;

import io.sealstore.transaction.format.MutationSink;
import java.io.IOException;
import java.util.Arrays;

/** The mutations since the last run. The event loop only appends them, and a disk task sorts. */
public final class MutationBuffer implements MutationSink {
  private final ByteArray records = new ByteArray();
  private int recordCount;

  @Override
  public void applyMutation(
      long position,
      byte[] bytes,
      int prefixOffset,
      int sortKeyOffset,
      int sortKeySize,
      int valueOffset,
      int valueSize,
      long expiryMillis) {
    RecordSlice.encodeRecord(
        records,
        position,
        bytes,
        prefixOffset,
        sortKeyOffset,
        sortKeySize,
        valueOffset,
        valueSize,
        expiryMillis);
    recordCount++;
  }

  public int getSizeBytes() {
    return records.size;
  }

  /** Keeps the memory for the next mutations. */
  public void clearMutations() {
    records.size = 0;
    recordCount = 0;
  }

  /** Writes the mutation of each key that was appended last. */
  void writeRun(RunWriter writer) throws IOException {
    var sorter = new Sorter();
    long[] order = sorter.order;
    Arrays.sort(order);
    for (int from = 0, to = 0; from < order.length; from = to) {
      while (to < order.length
          && (order[to] | sorter.indexMask) == (order[from] | sorter.indexMask)) {
        to++;
      }
      sorter.writeGroup(from, to, writer);
    }
  }

  /**
   * Sorts numbers that consist of the high bits of a partition hash and the index of a record. Only
   * the records that share those bits are compared by key.
   */
  private final class Sorter {
    final long indexMask = -1L >>> Long.numberOfLeadingZeros(recordCount | 1);
    final long[] order = new long[recordCount];
    private final long[] hashes = new long[recordCount];
    private final int[] offsets = new int[recordCount];
    private final RecordSlice left = new RecordSlice();
    private final RecordSlice right = new RecordSlice();

    Sorter() {
      for (int index = 0, offset = 0; index < recordCount; index++) {
        offsets[index] = offset;
        hashes[index] = left.wrapRecord(records.bytes, offset).computePartitionHash();
        order[index] = ((hashes[index] ^ Long.MIN_VALUE) & ~indexMask) | index;
        offset += left.getSizeBytes();
      }
    }

    void writeGroup(int from, int to, RunWriter writer) throws IOException {
      if (to - from == 1) {
        writeRecord((int) (order[from] & indexMask), writer);
        return;
      }
      Integer[] group = new Integer[to - from];
      Arrays.setAll(group, member -> (int) (order[from + member] & indexMask));
      // The sort is stable, so the mutations of a key stay in the order of their arrival.
      Arrays.sort(group, this::compareRecords);
      for (int member = 0; member < group.length; member++) {
        if (member + 1 == group.length || compareRecords(group[member], group[member + 1]) != 0) {
          writeRecord(group[member], writer);
        }
      }
    }

    private void writeRecord(int index, RunWriter writer) throws IOException {
      writer.addRecord(hashes[index], left.wrapRecord(records.bytes, offsets[index]));
    }

    private int compareRecords(int leftIndex, int rightIndex) {
      return hashes[leftIndex] != hashes[rightIndex]
          ? Long.compareUnsigned(hashes[leftIndex], hashes[rightIndex])
          : left.wrapRecord(records.bytes, offsets[leftIndex])
              .compareKey(right.wrapRecord(records.bytes, offsets[rightIndex]));
    }
  }
}
