package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.OutOfSpaceException;
import io.sealstore.protocol.log.FileHash;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A stored file that is being written, one chunk at a time. It gets its name only once it has the
 * expected hash and is durable, so a crash or a failed fsync never leaves a wrong file under it.
 */
public final class PartialFile {
  static final String SUFFIX = ".tmp";

  private static final Logger LOG = LoggerFactory.getLogger(PartialFile.class);

  /** Bounds what an fsync of the log may have to wait for. */
  private static final int SYNC_INTERVAL_BYTES = 4 << 20;

  /** The state after a chunk. */
  public enum Result {
    INCOMPLETE,
    DURABLE,
    /** The space or the hash was wrong, and the file has been discarded. */
    FAILED
  }

  private final Disk disk;
  private final FileSpace space;
  private final PagedFile pagedFile;
  private final String temporaryName;
  private final Consumer<Boolean> onEnd;

  /** Only disk tasks use it. */
  private final MessageDigest digest = FileHash.createDigest();

  private boolean isAllocated;
  private long position;

  /** {@code onEnd} learns whether the file was completed or discarded. */
  PartialFile(Disk disk, FileSpace space, PagedFile pagedFile, Consumer<Boolean> onEnd) {
    this.disk = disk;
    this.space = space;
    this.pagedFile = pagedFile;
    this.temporaryName = pagedFile.getName() + SUFFIX;
    this.onEnd = onEnd;
  }

  /** Returns where the next chunk starts. */
  public long getPosition() {
    return position;
  }

  public int computeChunkBytes(long maxBytes) {
    return pagedFile.computeChunkBytes(position, maxBytes);
  }

  /** The first chunk allocates the whole file. No other call may follow before {@code onResult}. */
  public void appendChunk(byte[] contents, Consumer<Result> onResult) {
    if (isAllocated) {
      submitWrite(contents, onResult);
      return;
    }
    space.allocateFile(
        temporaryName,
        pagedFile.getDiskBytes(),
        hasSpace -> {
          isAllocated = hasSpace;
          if (hasSpace) {
            submitWrite(contents, onResult);
          } else {
            handleResult(Result.FAILED, onResult);
          }
        });
  }

  public void discard() {
    if (isAllocated) {
      space.deleteFile(temporaryName, pagedFile.getDiskBytes(), () -> onEnd.accept(false));
    } else {
      onEnd.accept(false);
    }
  }

  private void submitWrite(byte[] contents, Consumer<Result> onResult) {
    long startPosition = position;
    position += contents.length;
    disk.submit(
        Disk.Queue.FILE_WRITE,
        directory -> writeChunk(directory, startPosition, contents),
        result -> handleResult(result, onResult));
  }

  private void handleResult(Result result, Consumer<Result> onResult) {
    if (result == Result.DURABLE) {
      onEnd.accept(true);
    } else if (result == Result.FAILED) {
      discard();
    }
    onResult.accept(result);
  }

  private Result writeChunk(Directory directory, long startPosition, byte[] contents)
      throws IOException {
    long endPosition = startPosition + contents.length;
    boolean isLast = endPosition == pagedFile.file().sizeBytes();
    digest.update(contents);
    if (isLast && !FileHash.finishDigest(digest).equals(pagedFile.file().hash())) {
      LOG.warn("The bytes received for file={} have another hash", pagedFile.getName());
      return Result.FAILED;
    }
    try {
      try (DiskFile handle = directory.openFileForBlockWrites(temporaryName)) {
        pagedFile.writeChunk(handle, startPosition, contents);
        if (isLast || startPosition / SYNC_INTERVAL_BYTES != endPosition / SYNC_INTERVAL_BYTES) {
          handle.sync();
        }
      }
      if (!isLast) {
        return Result.INCOMPLETE;
      }
      directory.renameFile(temporaryName, pagedFile.getName());
    } catch (OutOfSpaceException _) {
      return Result.FAILED;
    }
    directory.sync();
    return Result.DURABLE;
  }
}
