package io.sealstore.log.storage;

import io.sealstore.log.NodeContext;
import io.sealstore.log.storage.file.LocalFiles;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.protocol.message.FileMessage.FileStored;
import io.sealstore.protocol.message.FileMessage.ReadUpload;
import io.sealstore.protocol.message.FileMessage.StoreFile;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Copies the files that a writer offers, and confirms each when it is durable (rule 17). */
final class UploadHandler {
  /**
   * With one chunk in flight, the round trip through a busy reader limits an upload, and so how
   * often checkpoints can complete. See journal/decisions/replay-distance.md.
   */
  private static final int CHUNK_FACTOR = 3;

  private record Offer(Peer sender, long receiveNanos) {}

  private record PendingRead(
      Peer sender, ReadUpload request, long sendNanos, Consumer<byte[]> onBytes) {}

  private final NodeContext context;
  private final Environment environment;
  private final LocalFiles files;
  private final FileList list;
  private final LogScrubber scrubber;
  private final FileDownloader downloader;

  /** The files that wait for the downloader, oldest first. */
  private final Map<StoredFile, Offer> offers = new LinkedHashMap<>();

  private final Map<Long, PendingRead> reads = new LinkedHashMap<>();

  /** The sender of each running download. */
  private final Map<StoredFile, Peer> sendersByFile = new LinkedHashMap<>();

  UploadHandler(
      NodeContext context,
      LocalFiles files,
      FileList list,
      LogScrubber scrubber,
      FileDownloader downloader) {
    this.context = context;
    this.environment = context.environment();
    this.files = files;
    this.list = list;
    this.scrubber = scrubber;
    this.downloader = downloader;
    environment.addMessageHandler(
        StoreFile.class, (sender, store) -> handleOffer(sender, store.file()));
    environment.addMessageHandler(FileData.class, (_, data) -> handleData(data));
    environment.addDisconnectHandler(this::handleDisconnect);
    environment.scheduleRepeatedly(Timing.REFRESH_INTERVAL_NANOS / 2, this::checkTimeouts);
  }

  /** Returns the size of the uploads that have not started yet. */
  long getWaitingBytes() {
    return offers.keySet().stream().mapToLong(StoredFile::sizeBytes).sum();
  }

  private void handleOffer(Peer sender, StoredFile file) {
    if (file.sizeBytes() <= 0 || file.uploadOffset() < 0 || !isAcceptable(file)) {
      return;
    }
    if (hasVerifiedCopy(file)) {
      confirmFile(sender, file);
    } else if (canStart(sender, file)) {
      offers.remove(file);
      startDownload(sender, file);
    } else if (!files.isBusy(file)) {
      offers.put(file, new Offer(sender, environment.getNanoTime()));
    } else if (awaitsOtherSender(file, sender)) {
      sendersByFile.replace(file, sender); // Writers that start at one offset have the same file.
    }
  }

  private boolean awaitsOtherSender(StoredFile file, Peer sender) {
    long limitNanos = environment.getNanoTime() - Timing.RETRY_INTERVAL_NANOS;
    return reads.values().stream()
        .filter(read -> read.request().file().equals(file) && !read.sender().equals(sender))
        .anyMatch(read -> read.sendNanos() <= limitNanos);
  }

  /** A slow writer must not delay the files of others, so it cannot have all downloads. */
  private boolean canStart(Peer sender, StoredFile file) {
    return Collections.frequency(sendersByFile.values(), sender) < FileDownloader.MAX_DOWNLOAD_COUNT
        && downloader.canStart(file, FileDownloader.MAX_DOWNLOAD_COUNT + 1);
  }

  private boolean isAcceptable(StoredFile file) {
    Layout layout = context.layouts().getLayout();
    return file.stripeIndex() >= 0
        && layout.getOwners(file.stripeIndex()).isNamed(environment.getSelf())
        && !list.isObsolete(file);
  }

  private boolean hasVerifiedCopy(StoredFile file) {
    return files.hasIntactCopy(file) && (!files.isInherited(file) || scrubber.isVerified());
  }

  private void confirmFile(Peer sender, StoredFile file) {
    sender.send(new FileStored(context.layouts().getLayout().epoch(), environment.getSelf(), file));
  }

  private void startDownload(Peer sender, StoredFile file) {
    sendersByFile.put(file, sender);
    downloader.startDownload(
        file,
        CHUNK_FACTOR,
        (position, sizeBytes, onBytes) -> {
          Peer source = sendersByFile.getOrDefault(file, sender);
          var request = new ReadUpload(environment.createRequestId(), file, position, sizeBytes);
          reads.put(
              request.requestId(),
              new PendingRead(source, request, environment.getNanoTime(), onBytes));
          source.send(request);
        },
        isDurable -> {
          Peer source = Objects.requireNonNullElse(sendersByFile.remove(file), sender);
          if (isDurable) {
            confirmFile(source, file);
          }
          startNextDownload();
        });
  }

  private void startNextDownload() {
    offers.keySet().removeIf(file -> !isAcceptable(file) || hasVerifiedCopy(file));
    offers.entrySet().stream()
        .filter(offer -> canStart(offer.getValue().sender(), offer.getKey()))
        .findFirst()
        .ifPresent(offer -> handleOffer(offer.getValue().sender(), offer.getKey()));
  }

  private void handleData(FileData data) {
    PendingRead read = reads.remove(data.requestId());
    if (read != null) {
      read.onBytes().accept(data.bytes());
    }
  }

  private void handleDisconnect(Peer peer) {
    offers.values().removeIf(offer -> offer.sender().equals(peer));
    failReads(read -> read.sender().equals(peer));
  }

  /** A paused writer must not keep its successor waiting for the downloader. */
  private void checkTimeouts() {
    long limitNanos = environment.getNanoTime() - Timing.LOSS_TIMEOUT_NANOS;
    offers.values().removeIf(offer -> offer.receiveNanos() < limitNanos);
    failReads(read ->
        environment.getNanoTime() - read.sendNanos()
            >= (offers.values().stream().anyMatch(offer -> !offer.sender().equals(read.sender()))
                ? Timing.LOSS_TIMEOUT_NANOS
                : Timing.SETTLING_TIME_NANOS));
  }

  private void failReads(Predicate<PendingRead> hasFailed) {
    List<PendingRead> failedReads = reads.values().stream().filter(hasFailed).toList();
    failedReads.forEach(read -> reads.remove(read.request().requestId()));
    failedReads.forEach(read -> read.onBytes().accept(new byte[0]));
  }
}
