package io.sealstore.transaction.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.protocol.BucketRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges adjacent runs into one, in steps. It omits the records of other shards. */
final class RunMerge {
  /** Higher values write less and leave more runs. See journal/decisions/shard-files.md. */
  private static final int SIZE_RATIO = 7;

  private final List<FileInfo> inputs;
  private final BlockWriter output;
  private final RunWriter writer;
  private final MergeCursor cursor;

  /** Adds the files that it opens to {@code files}. */
  RunMerge(
      Directory directory,
      OpenFiles files,
      List<FileInfo> inputs,
      BucketRange buckets,
      long outputId,
      int blockBytes,
      boolean isOldest)
      throws IOException {
    this.inputs = List.copyOf(inputs);
    this.cursor = new MergeCursor(files.openFiles(directory, inputs));
    this.output = files.addFile(new BlockWriter(directory, outputId));
    this.writer = new RunWriter(output, blockBytes, isOldest);
    cursor.startRange(HashRange.ofBuckets(buckets));
  }

  /**
   * Returns the index of the oldest of {@code runs} that is due for a merge with all newer ones, or
   * -1. That is when they have seven times its size. For the oldest run an equal size suffices,
   * which bounds the space of overwritten records.
   */
  static int findFirstInput(List<FileInfo> runs) {
    int firstIndex = -1;
    long newerBytes = 0;
    for (int index = runs.size() - 2; index >= 0; index--) {
      newerBytes += runs.get(index + 1).dataBytes();
      if (newerBytes >= runs.get(index).dataBytes() * (index == 0 ? 1 : SIZE_RATIO)) {
        firstIndex = index;
      }
    }
    return firstIndex;
  }

  long getOutputId() {
    return output.getFileId();
  }

  /**
   * Merges about {@code maxBytes}. Returns the durable output after the last step, or else null.
   */
  @Nullable FileInfo runStep(int maxBytes) throws IOException {
    cursor.visitRecords(maxBytes, writer::addRecord);
    return cursor.isFinished() ? writer.finishRun() : null;
  }

  /** Returns {@code runs} with {@code merged} in place of the inputs. */
  List<FileInfo> replaceInputs(List<FileInfo> runs, FileInfo merged) {
    List<FileInfo> result = new ArrayList<>(runs);
    result.set(result.indexOf(inputs.getFirst()), merged);
    result.removeAll(inputs);
    return result;
  }
}
