package io.sealstore.log.storage.file;

import static io.sealstore.log.disk.Directory.BLOCK_BYTES;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.Envelope;
import io.sealstore.log.disk.ReserveFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the summary of the newest group, which no later group holds yet, where a truncation of the
 * log cannot remove it. The summary is written after the group's fsync, and is durable before the
 * group counts as stored. Two files are overwritten alternately, so a torn write never destroys the
 * summary of an acknowledged group. Each holds two copies in separate blocks, and only a write that
 * follows a group replaces both. So a power loss destroys a whole file only beside a complete group
 * that no summary counts. The methods block, so they run in disk tasks.
 */
public final class ProgressFile {
  static final List<String> NAMES = List.of("storage.progress", "storage.progress2");

  private static final Logger LOG = LoggerFactory.getLogger(ProgressFile.class);
  private static final int FILE_COUNT = NAMES.size();
  private static final int COPY_COUNT = 2;

  /**
   * What the files hold.
   *
   * @param copies all intact ones
   * @param intactFileCount the number of files that have an intact copy
   */
  record Reading(List<Progress> copies, int intactFileCount) {
    boolean hasLostFile() {
      return intactFileCount < FILE_COUNT;
    }

    /** Returns whether at most one acknowledged group can follow the summaries of the copies. */
    boolean isRecent() {
      return copies.size() >= COPY_COUNT;
    }
  }

  /**
   * The contents, which have a constant size. Every version of them stays true.
   *
   * @param previousFile is needed until the state file holds it
   * @param releasedEnd the lowest position that is not known to be released
   */
  public record Progress(FileSummary previousFile, FileSummary currentFile, Position releasedEnd) {
    private static final FileSummary NO_FILE = FileSummary.createEmpty(new LogFile(0, 0));
    private static final Progress NONE = new Progress(NO_FILE, NO_FILE, Position.NONE);

    Progress withSummary(FileSummary summary) {
      boolean isSameFile = summary.file().equals(currentFile.file());
      return new Progress(isSameFile ? previousFile : currentFile, summary, releasedEnd);
    }

    Progress withReleasedEnd(Position position) {
      return new Progress(previousFile, currentFile, releasedEnd.selectHigher(position));
    }
  }

  private final Envelope<Progress> envelope;
  private final List<DiskFile> handles = new ArrayList<>();
  private final ByteBuffer blocks = ByteBuffer.allocate(COPY_COUNT * BLOCK_BYTES);
  private int nextFileIndex;
  private Progress writtenProgress = Progress.NONE;

  public ProgressFile(DiskOwner owner) {
    this.envelope =
        new Envelope<>(Progress.class, LogFile.FORMAT_VERSION, owner).withSameTypeSince(2);
  }

  Reading read(BlockReader reader) throws IOException {
    List<Progress> copies = new ArrayList<>();
    int intactFileCount = 0;
    for (String name : NAMES) {
      byte[] bytes =
          reader.getDirectory().listFiles().contains(name) ? reader.readFile(name) : new byte[0];
      int earlierCopyCount = copies.size();
      for (int position = 0; position < bytes.length; position += BLOCK_BYTES) {
        envelope
            .decode(name, Arrays.copyOfRange(bytes, position, position + BLOCK_BYTES))
            .ifPresent(copies::add);
      }
      intactFileCount += copies.size() > earlierCopyCount ? 1 : 0;
    }
    return new Reading(copies, intactFileCount);
  }

  /** Removes the released end from each intact copy. A crash damages at most one copy. */
  public void clearReleasedEnd(Directory directory) throws IOException {
    for (String name : NAMES.stream().filter(directory.listFiles()::contains).toList()) {
      try (DiskFile handle = directory.openFile(name)) {
        for (long position = 0; position < handle.getSize(); position += BLOCK_BYTES) {
          ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
          handle.read(block, position);
          Progress old = envelope.decode(name, block.array()).orElse(null);
          if (old != null) {
            var cleared = new Progress(old.previousFile(), old.currentFile(), Position.NONE);
            handle.write(ByteBuffer.wrap(envelope.encode(cleared)), position);
            handle.sync();
          }
        }
      }
    }
  }

  /** Allocates each file's blocks, so that a later write needs no free space. */
  void reset(Directory directory) throws IOException {
    for (String name : NAMES) {
      createFile(directory, name, Progress.NONE);
    }
  }

  /** Creates the deleted files again. Writes to their handles succeed, but no start reads them. */
  void replaceMissingFiles(Directory directory) throws IOException {
    List<String> names = directory.listFiles();
    for (int index = 0; index < FILE_COUNT; index++) {
      String name = NAMES.get(index);
      if (!names.contains(name)) {
        LOG.warn("file={} was deleted, and is written again", name);
        createFile(directory, name, writtenProgress);
      }
    }
    directory.sync();
    for (int index = 0; index < handles.size(); index++) {
      handles.set(index, directory.openFileForBlockWrites(NAMES.get(index))).close();
    }
  }

  /** Makes {@code summary} durable. Only the log queue calls this. */
  void writeSummary(Directory directory, FileSummary summary) throws IOException {
    write(directory, writtenProgress.withSummary(summary), COPY_COUNT);
  }

  /**
   * Like {@link #writeSummary}, but replaces only a first copy. Afterwards, both files hold the
   * newest summary.
   */
  void writeReleasedEnd(Directory directory, Position releasedEnd) throws IOException {
    write(directory, writtenProgress.withReleasedEnd(releasedEnd), /* copyCount= */ 1);
  }

  private void createFile(Directory directory, String name, Progress progress) throws IOException {
    // A partial write to an unreadable block would fail at every start.
    ReserveFiles.runWrite(
        directory,
        () -> {
          directory.deleteFile(name);
          try (DiskFile handle = directory.openFileForBlockWrites(name)) {
            writeDurably(handle, progress, COPY_COUNT);
          }
        });
  }

  private void write(Directory directory, Progress progress, int copyCount) throws IOException {
    if (handles.size() == nextFileIndex) {
      handles.add(directory.openFileForBlockWrites(NAMES.get(nextFileIndex)));
    }
    DiskFile handle = handles.get(nextFileIndex);
    ReserveFiles.runWrite(directory, () -> writeDurably(handle, progress, copyCount));
    nextFileIndex = (nextFileIndex + 1) % FILE_COUNT;
    writtenProgress = progress;
  }

  private void writeDurably(DiskFile handle, Progress progress, int copyCount) throws IOException {
    byte[] copy = envelope.encode(progress);
    // The copies have a constant size, so the rest of each block stays zero.
    for (int index = 0; index < copyCount; index++) {
      blocks.put(index * BLOCK_BYTES, copy);
    }
    handle.write(blocks.slice(0, copyCount * BLOCK_BYTES), 0);
    handle.sync();
  }
}
