package io.sealstore.log.storage.file;

import io.sealstore.protocol.message.FileMessage.ErasureReply;
import io.sealstore.protocol.message.FileMessage.ErasureRequest;

/**
 * Removes the bytes of trimmed entries from the log files. A recycled file keeps them until new
 * records overwrite them, so all files that exist at a request are finished, and deleted by the
 * next trim. A restart forgets the request, and its next repeat covers the newer files too.
 */
public final class LogEraser {
  private final EntryIndex index;
  private final FileCatalog catalog;
  private final SpaceMonitor space;
  private final LogWriter writer;

  private long erasedOffset;

  /** The files from this number on have never held an entry below {@link #erasedOffset}. */
  private long firstCleanNumber;

  LogEraser(EntryIndex index, FileCatalog catalog, SpaceMonitor space, LogWriter writer) {
    this.index = index;
    this.catalog = catalog;
    this.space = space;
    this.writer = writer;
  }

  /** Takes the next step of the erasure, and reports its state. */
  public ErasureReply handleRequest(ErasureRequest request) {
    if (request.trimOffset() > index.getTrimOffset()) {
      return new ErasureReply(
          request.requestId(), /* areFilesFinished= */ false, /* areFilesDeleted= */ false);
    }
    if (request.trimOffset() > erasedOffset) {
      erasedOffset = request.trimOffset();
      firstCleanNumber = writer.getNextFileNumber();
      catalog.stopRecyclingBelow(firstCleanNumber);
    }
    if (!writer.hasFinishedFilesBelow(firstCleanNumber)
        && space.hasSpace(LogFile.HEADER_BYTES, /* mayUseReserve= */ true)) {
      writer.finishOldestFile();
    }
    // The first clean file is created after the deletion of the pool's files, in the same queue.
    boolean areFinished = writer.hasFinishedFilesBelow(firstCleanNumber);
    return new ErasureReply(
        request.requestId(),
        areFinished,
        areFinished && !catalog.mayHaveFileBelow(firstCleanNumber));
  }
}
