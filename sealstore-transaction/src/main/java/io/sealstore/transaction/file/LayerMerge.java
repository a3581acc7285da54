package io.sealstore.transaction.file;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Yields the records of a range of hashes. For each key, the newest layer that has it decides. */
public final class LayerMerge implements BlockScan {
  private final List<BlockCursor> blockCursors = new ArrayList<>();
  private final Queue<LayerCursor> heap = new PriorityQueue<>(LayerMerge::compareCursors);

  /** The cursors whose next record is not yet known. */
  private final Queue<LayerCursor> consumedCursors = new ArrayDeque<>();

  /** A cursor that precedes the whole heap. Most records follow one of the same layer. */
  private @Nullable LayerCursor firstCursor;

  /** Spares the output of a step its growth. */
  private long expectedOutputBytes;

  /** {@code layers} are oldest first. */
  public LayerMerge(
      List<CheckpointFile> layers, Function<CheckpointFile, BlockIndex> getIndex, HashRange range) {
    for (CheckpointFile layer : layers.reversed()) {
      var cursor =
          new LayerCursor(layer, getIndex.apply(layer), range, /* age= */ blockCursors.size());
      blockCursors.add(cursor.blocks);
      consumedCursors.add(cursor);
      expectedOutputBytes = Math.max(expectedOutputBytes, cursor.blocks.countBytes());
    }
  }

  @Override
  public List<BlockCursor> listCursors() {
    return blockCursors;
  }

  @Override
  public RecordBuffer runStep(int maxBytes) {
    var output = new RecordBuffer();
    var _ = output.records.reserveBytes((int) Math.min(expectedOutputBytes, maxBytes) / 8 * 9);
    for (int visitedBytes = 0; advanceCursors() && visitedBytes < maxBytes && !isFinished(); ) {
      LayerCursor newest = firstCursor == null ? heap.remove() : firstCursor;
      firstCursor = null;
      if (!newest.record.isTombstone()) {
        newest.record.copyTo(output.records);
      }
      visitedBytes += newest.record.getSizeBytes();
      consumedCursors.add(newest);
      while (!heap.isEmpty() && heap.element().compareKey(newest) == 0) {
        consumedCursors.add(heap.remove());
      }
    }
    expectedOutputBytes = output.records.size;
    return output;
  }

  @Override
  public boolean isFinished() {
    return firstCursor == null && heap.isEmpty() && consumedCursors.isEmpty();
  }

  /** Returns false if a cursor needs frames. */
  private boolean advanceCursors() {
    while (!consumedCursors.isEmpty()) {
      switch (consumedCursors.element().advanceCursor()) {
        case RECORD -> addCursor(consumedCursors.remove());
        case END -> consumedCursors.remove();
        case NEEDS_FRAMES -> {
          return false;
        }
      }
    }
    return true;
  }

  private void addCursor(LayerCursor cursor) {
    if (consumedCursors.isEmpty()
        && (heap.isEmpty() || compareCursors(cursor, heap.element()) < 0)) {
      firstCursor = cursor;
    } else {
      heap.add(cursor);
    }
  }

  private static int compareCursors(LayerCursor left, LayerCursor right) {
    int order = left.compareKey(right);
    return order != 0 ? order : left.age - right.age;
  }
}
