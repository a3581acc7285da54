package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.Envelope;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the summary of the newest group, which no later group holds yet, where a truncation of the
 * log cannot remove it. The summary is written after the group's fsync, and is durable before the
 * group counts as stored. Two files are overwritten alternately, so a torn write never destroys the
 * summary of an acknowledged group. The methods block, so they run in disk tasks.
 */
public final class ProgressFile {
  private static final List<String> NAMES = List.of("storage.progress", "storage.progress2");

  static final int FILE_COUNT = NAMES.size();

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
  private int nextFileIndex;
  private Progress writtenProgress = Progress.NONE;

  ProgressFile(DiskOwner owner) {
    this.envelope =
        new Envelope<>(Progress.class, LogFile.FORMAT_VERSION, owner)
            .withEarlierVersion(2, Progress.class, progress -> progress);
  }

  /** Returns the contents of each file that is neither missing, torn nor damaged. */
  List<Progress> read(Directory directory) throws IOException {
    List<Progress> contents = new ArrayList<>();
    for (String name : NAMES) {
      if (directory.listFiles().contains(name)) {
        envelope.decode(name, BlockReader.readFile(directory, name)).ifPresent(contents::add);
      }
    }
    return contents;
  }

  /** Allocates each file's block, so that a later write needs no free space. */
  void reset(Directory directory) throws IOException {
    for (String name : NAMES) {
      // A partial write to an unreadable block would fail at every start.
      directory.deleteFile(name);
      try (DiskFile handle = directory.openFile(name)) {
        writeDurably(handle, Progress.NONE);
      }
    }
  }

  /** Makes {@code summary} durable. Only the log queue calls this. */
  void writeSummary(Directory directory, FileSummary summary) throws IOException {
    write(directory, writtenProgress.withSummary(summary));
  }

  /** Like {@link #writeSummary}. Afterwards, both files hold the newest summary. */
  void writeReleasedEnd(Directory directory, Position releasedEnd) throws IOException {
    write(directory, writtenProgress.withReleasedEnd(releasedEnd));
  }

  private void write(Directory directory, Progress progress) throws IOException {
    if (handles.size() == nextFileIndex) {
      handles.add(directory.openFile(NAMES.get(nextFileIndex)));
    }
    writeDurably(handles.get(nextFileIndex), progress);
    nextFileIndex = (nextFileIndex + 1) % FILE_COUNT;
    writtenProgress = progress;
  }

  private void writeDurably(DiskFile handle, Progress progress) throws IOException {
    handle.write(ByteBuffer.wrap(envelope.encode(progress)), 0);
    handle.sync();
  }
}
