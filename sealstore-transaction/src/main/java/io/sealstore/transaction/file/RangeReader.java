package io.sealstore.transaction.file;

import io.sealstore.transaction.format.MutationSink;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Reads the records of a sequence of hash ranges, a chunk at a time and on one disk queue. */
public final class RangeReader {
  /** What the search for the start of a range counts towards the size of a chunk. */
  private static final int BYTES_PER_RANGE = 64;

  /** Records, and the ranges of which no later chunk has any. */
  public static final class Chunk {
    private final ByteArray records = new ByteArray();
    private final List<HashRange> finishedRanges = new ArrayList<>();

    /** Passes each record to {@code sink}, with its version as the position. */
    public void emitRecords(MutationSink sink) {
      var record = new RecordSlice();
      for (int offset = 0; offset < records.size; offset += record.getSizeBytes()) {
        record.wrapRecord(records.bytes, offset).emitRecord(sink);
      }
    }

    public List<HashRange> getFinishedRanges() {
      return finishedRanges;
    }
  }

  private final MergeCursor cursor;
  private final Queue<HashRange> ranges = new ArrayDeque<>();

  RangeReader(List<BlockFile> runs) {
    this.cursor = new MergeCursor(runs);
  }

  /** Queues {@code addedRanges}, and returns the next chunk of about {@code maxBytes} or less. */
  public Chunk readChunk(List<HashRange> addedRanges, int maxBytes) throws IOException {
    ranges.addAll(addedRanges);
    var chunk = new Chunk();
    MergeCursor.Visitor visitor =
        (_, record) -> {
          if (!record.isTombstone()) {
            record.copyTo(chunk.records);
          }
        };
    for (int sizeBytes = 0; sizeBytes < maxBytes && !ranges.isEmpty(); ) {
      if (cursor.isFinished()) {
        cursor.startRange(ranges.element());
      }
      sizeBytes += BYTES_PER_RANGE + cursor.visitRecords(maxBytes - sizeBytes, visitor);
      if (cursor.isFinished()) {
        chunk.finishedRanges.add(ranges.remove());
      }
    }
    return chunk;
  }
}
