package io.sealstore.log.storage;

import io.sealstore.log.NodeContext;
import io.sealstore.log.client.FileReader;
import io.sealstore.log.storage.file.LocalFiles;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Copies the files that this member lacks from other storage nodes (rule 17). */
final class FileRepairer {
  private final NodeContext context;
  private final Environment environment;
  private final LocalFiles files;
  private final FileList list;
  private final FileDownloader downloader;
  private final FileReader reader;
  private final Set<StoredFile> missingFiles = new LinkedHashSet<>();

  /** The missing files whose last copy has failed, and when each is tried again. */
  private final Map<StoredFile, Long> retryNanosByFile = new HashMap<>();

  private int stripeIndex = -1;
  private int completedStripeIndex = -1;

  FileRepairer(NodeContext context, LocalFiles files, FileList list, FileDownloader downloader) {
    this.context = context;
    this.environment = context.environment();
    this.files = files;
    this.list = list;
    this.downloader = downloader;
    this.reader = new FileReader(context);
    environment
        .getMetrics()
        .setGauge(
            "storage_missing_files", "Stored files that this member lacks", missingFiles::size);
    findMissingFiles();
    list.addListener(this::findMissingFiles);
    files.addDamageListener(this::findMissingFiles);
    context.layouts().addListener(_ -> findMissingFiles());
    environment.scheduleRepeatedly(Timing.RETRY_INTERVAL_NANOS, this::startDownloads);
  }

  /** Returns whether the list has the files of all earlier epochs. Only readers publish files. */
  boolean hasCurrentList() {
    return list.getReplayedOffset() >= context.layouts().getLayout().startOffset() - 1
        || context.getTopology().getNodeIds(Role.READER).isEmpty();
  }

  boolean isComplete() {
    return missingFiles.isEmpty() && hasCurrentList();
  }

  /** A damaged upload counts too, because this node may have confirmed it. */
  private void findMissingFiles() {
    Layout layout = context.layouts().getLayout();
    stripeIndex = layout.findStripeIndex(environment.getSelf());
    missingFiles.clear();
    Stream.concat(list.getLiveFiles().files().stream(), files.listCopies().stream())
        .filter(file -> layout.getOwners(file.stripeIndex()).isNamed(environment.getSelf()))
        .filter(file -> !files.hasIntactCopy(file) && !list.isObsolete(file))
        .forEach(missingFiles::add);
    startDownloads();
  }

  private void startDownloads() {
    missingFiles.removeIf(files::hasIntactCopy);
    retryNanosByFile.keySet().retainAll(missingFiles);
    if (isComplete()) {
      completedStripeIndex = stripeIndex;
    }
    context.health().isCopyingFiles =
        !missingFiles.isEmpty() && completedStripeIndex != stripeIndex;
    context.health().unrepairableFileCount = retryNanosByFile.size();
    long nowNanos = environment.getNanoTime();
    for (StoredFile file : List.copyOf(missingFiles)) {
      if (retryNanosByFile.getOrDefault(file, nowNanos) <= nowNanos
          && downloader.canStart(file, FileDownloader.MAX_DOWNLOAD_COUNT)) {
        downloader.startDownload(
            file,
            /* chunkFactor= */ 1,
            (position, sizeBytes, onBytes) -> reader.readRange(file, position, sizeBytes, onBytes),
            isDurable -> handleEnd(file, isDurable));
      }
    }
  }

  private void handleEnd(StoredFile file, boolean isDurable) {
    if (!isDurable && missingFiles.remove(file)) {
      missingFiles.add(file);
      retryNanosByFile.put(file, environment.getNanoTime() + Timing.REFRESH_INTERVAL_NANOS);
    }
    startDownloads();
  }
}
