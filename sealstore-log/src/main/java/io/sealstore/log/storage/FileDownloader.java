package io.sealstore.log.storage;

import io.sealstore.log.client.UploadSource.RangeSource;
import io.sealstore.log.storage.file.LocalFiles;
import io.sealstore.log.storage.file.LocalLog;
import io.sealstore.log.storage.file.PartialFile;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.FileMessage;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Copies files to this node's disk, for uploads or for repair. Each has one chunk in flight, so
 * commits wait behind few bytes on the link and on the disk.
 */
final class FileDownloader {
  /** One file is received while another is written. */
  static final int MAX_DOWNLOAD_COUNT = 2;

  private record Download(
      StoredFile file,
      PartialFile partialFile,
      int chunkFactor,
      RangeSource source,
      Consumer<Boolean> onEnd) {}

  private final StorageSettings settings;
  private final LocalLog log;
  private final LocalFiles files;
  private final FileList list;
  private final CopyBudget budget;
  private final ReadLimiter limiter;
  private final Counter copiedBytes;
  private final Queue<Download> waitingDownloads = new ArrayDeque<>();
  private int downloadCount;

  FileDownloader(
      Environment environment,
      StorageSettings settings,
      LocalLog log,
      FileList list,
      LongSupplier appendedBytes,
      Counter copiedBytes) {
    this.settings = settings;
    this.log = log;
    this.files = log.getFiles();
    this.list = list;
    this.budget = new CopyBudget(environment, settings, appendedBytes);
    this.limiter = new ReadLimiter(environment, settings, appendedBytes);
    this.copiedBytes = copiedBytes;
    log.addGroupListener(_ -> requestChunks());
    environment.scheduleRepeatedly(
        Timing.TICK_NANOS,
        () -> {
          budget.refill();
          requestChunks();
        });
  }

  boolean canStart(StoredFile file, int maxDownloadCount) {
    return downloadCount < maxDownloadCount && !files.isBusy(file) && files.hasSpace(file);
  }

  /**
   * {@code onEnd} learns whether the file is durable. A failure of {@code source} ends the copy. A
   * chunk has {@code chunkFactor} times the size of a reply.
   */
  void startDownload(
      StoredFile file, int chunkFactor, RangeSource source, Consumer<Boolean> onEnd) {
    downloadCount++;
    waitingDownloads.add(new Download(file, files.createFile(file), chunkFactor, source, onEnd));
    requestChunks();
  }

  private void requestChunks() {
    while (!waitingDownloads.isEmpty()
        && !budget.isExhausted()
        && log.getBacklogBytes() <= settings.maxBacklogBytes() / 8) {
      Download download = waitingDownloads.remove();
      PartialFile partialFile = download.partialFile();
      int sizeBytes =
          partialFile.computeChunkBytes(
              Math.min(
                  download.chunkFactor() * limiter.getMaxReplyBytes(), FileMessage.MAX_READ_BYTES));
      budget.consume(sizeBytes);
      download
          .source()
          .readRange(
              partialFile.getPosition(),
              sizeBytes,
              bytes -> handleChunk(download, sizeBytes, bytes));
    }
  }

  private void handleChunk(Download download, int expectedBytes, byte[] bytes) {
    if (bytes.length != expectedBytes || list.isObsolete(download.file())) {
      budget.consume(bytes.length - expectedBytes);
      download.partialFile().discard();
      endDownload(download, /* isDurable= */ false);
      return;
    }
    copiedBytes.add(bytes.length);
    download
        .partialFile()
        .appendChunk(
            bytes,
            result -> {
              if (result == PartialFile.Result.INCOMPLETE) {
                waitingDownloads.add(download);
                requestChunks();
              } else {
                endDownload(download, result == PartialFile.Result.DURABLE);
              }
            });
  }

  private void endDownload(Download download, boolean isDurable) {
    downloadCount--;
    download.onEnd().accept(isDurable);
  }
}
