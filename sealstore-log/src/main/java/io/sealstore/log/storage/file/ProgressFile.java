package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.Envelope;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Holds the summary of the newest group, which no later group holds yet, where a truncation of the
 * log cannot remove it. Every version of the contents stays true, so the file is overwritten in
 * place and no commit waits for its fsync. The methods block, so they run in disk tasks.
 */
public final class ProgressFile {
  private static final String NAME = "storage.progress";

  /**
   * The contents, which have a constant size.
   *
   * @param previousFile is needed until the state file holds it
   * @param releasedEnd the lowest position that is not known to be released
   */
  public record Progress(FileSummary previousFile, FileSummary currentFile, Position releasedEnd) {
    private static final FileSummary NO_FILE = FileSummary.createEmpty(new LogFile(0, 0));
    static final Progress NONE = new Progress(NO_FILE, NO_FILE, Position.NONE);

    Progress withSummary(FileSummary summary) {
      boolean isSameFile = summary.file().equals(currentFile.file());
      return new Progress(isSameFile ? previousFile : currentFile, summary, releasedEnd);
    }

    Progress withReleasedEnd(Position position) {
      return new Progress(previousFile, currentFile, releasedEnd.selectHigher(position));
    }
  }

  private final Envelope<Progress> envelope;
  private @Nullable DiskFile openedHandle;
  private Progress writtenProgress = Progress.NONE;

  ProgressFile(DiskOwner owner) {
    this.envelope = new Envelope<>(Progress.class, LogFile.FORMAT_VERSION, owner);
  }

  /** Returns empty if the file is missing or torn, which only leaves less evidence. */
  Optional<Progress> read(Directory directory) throws IOException {
    return directory.listFiles().contains(NAME)
        ? envelope.decode(NAME, BlockReader.readFile(directory, NAME))
        : Optional.empty();
  }

  /** Allocates the file's block, so that a later write needs no free space. */
  void reset(Directory directory) throws IOException {
    // A partial write to an unreadable block would fail at every start.
    directory.deleteFile(NAME);
    try (DiskFile handle = directory.openFile(NAME)) {
      handle.write(ByteBuffer.wrap(envelope.encode(Progress.NONE)), 0);
      handle.sync();
    }
  }

  /** Writes to the page cache, which survives the process. Only the log queue calls this. */
  void writeSummary(Directory directory, FileSummary summary) throws IOException {
    write(directory, writtenProgress.withSummary(summary));
  }

  /** Like {@link #writeSummary}. */
  void writeReleasedEnd(Directory directory, Position releasedEnd) throws IOException {
    write(directory, writtenProgress.withReleasedEnd(releasedEnd));
  }

  void sync(Directory directory) throws IOException {
    try (DiskFile handle = directory.openFile(NAME)) {
      handle.sync();
    }
  }

  private void write(Directory directory, Progress progress) throws IOException {
    if (openedHandle == null) {
      openedHandle = directory.openFile(NAME);
    }
    openedHandle.write(ByteBuffer.wrap(envelope.encode(progress)), 0);
    writtenProgress = progress;
  }
}
