package io.sealstore.transaction.file;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** Traverses several runs in order, and yields the newest record or tombstone of each key. */
final class MergeCursor {
  /** Receives a record that is valid during the call only. */
  @FunctionalInterface
  interface Visitor {
    void visitRecord(long partitionHash, RecordSlice record) throws IOException;
  }

  private final List<RunCursor> cursors = new ArrayList<>();
  private final Queue<RunCursor> heap = new PriorityQueue<>(MergeCursor::compareCursors);

  /** {@code runs} are oldest first. */
  MergeCursor(List<BlockFile> runs) {
    for (BlockFile run : runs.reversed()) {
      cursors.add(new RunCursor(run, /* age= */ cursors.size()));
    }
  }

  /** The previous range must be finished. */
  void startRange(HashRange range) throws IOException {
    for (RunCursor cursor : cursors) {
      cursor.startRange(range);
      advanceCursor(cursor);
    }
  }

  boolean isFinished() {
    return heap.isEmpty();
  }

  /**
   * Continues until the range ends or about {@code maxBytes} are visited, and returns their size.
   */
  int visitRecords(int maxBytes, Visitor visitor) throws IOException {
    int visitedBytes = 0;
    while (visitedBytes < maxBytes && !heap.isEmpty()) {
      RunCursor newest = heap.remove();
      visitor.visitRecord(newest.partitionHash, newest.record);
      visitedBytes += newest.record.getSizeBytes();
      while (!heap.isEmpty() && heap.element().compareKey(newest) == 0) {
        advanceCursor(heap.remove());
      }
      advanceCursor(newest);
    }
    return visitedBytes;
  }

  private void advanceCursor(RunCursor cursor) throws IOException {
    if (cursor.advanceCursor()) {
      heap.add(cursor);
    }
  }

  private static int compareCursors(RunCursor left, RunCursor right) {
    int order = left.compareKey(right);
    return order != 0 ? order : left.age - right.age;
  }
}
