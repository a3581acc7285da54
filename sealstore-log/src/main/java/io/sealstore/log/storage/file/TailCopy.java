package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.StateFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The last group of a log file, while a start writes it again in place. That write can tear, and
 * the group may have been acknowledged.
 */
public record TailCopy(int position, byte[] bytes) {
  private static final int FORMAT_VERSION = 1;
  private static final String SUFFIX = ".tail";

  /** Also matches the temporary file of an interrupted write. */
  static boolean isCopyName(String name) {
    return name.contains(".log" + SUFFIX);
  }

  /** Replaces the tail in {@code contents} by the copy that an interrupted start has left. */
  static void restoreTail(Directory directory, DiskOwner owner, LogFile file, ByteBuffer contents)
      throws IOException {
    createFile(owner, file)
        .readIfReadable(directory)
        .filter(copy -> copy.position + copy.bytes.length <= contents.limit())
        .ifPresent(copy -> contents.put(copy.position, copy.bytes));
  }

  /** A full disk must still start, so it goes without the copy. */
  void writeIfSpaceAllows(Directory directory, DiskOwner owner, LogFile file) throws IOException {
    var _ = createFile(owner, file).tryWrite(directory, this);
  }

  private static StateFile<TailCopy> createFile(DiskOwner owner, LogFile file) {
    return new StateFile<>(file.getName() + SUFFIX, TailCopy.class, FORMAT_VERSION, owner);
  }
}
