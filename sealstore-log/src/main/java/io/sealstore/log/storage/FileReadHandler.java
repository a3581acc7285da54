package io.sealstore.log.storage;

import io.sealstore.log.NodeContext;
import io.sealstore.log.storage.file.LocalFiles;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.FileMessage;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.protocol.message.FileMessage.Inventory;
import io.sealstore.protocol.message.FileMessage.InventoryRequest;
import io.sealstore.protocol.message.FileMessage.ReadFile;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import java.util.stream.Stream;

/** Serves the contents and the list of this node's files, whether or not it is a member. */
final class FileReadHandler {
  private static final long MAX_PENDING_BYTES = 64 << 20;

  private final NodeContext context;
  private final StorageSettings settings;
  private final LocalFiles files;
  private final FileList list;
  private final LogScrubber scrubber;
  private final UploadHandler uploads;
  private final Counter readBytes;
  private long pendingBytes;

  FileReadHandler(
      NodeContext context,
      StorageSettings settings,
      LocalFiles files,
      FileList list,
      LogScrubber scrubber,
      UploadHandler uploads) {
    this.context = context;
    this.settings = settings;
    this.files = files;
    this.list = list;
    this.scrubber = scrubber;
    this.uploads = uploads;
    Environment environment = context.environment();
    this.readBytes =
        environment.getMetrics().getCounter("storage_file_read_bytes", "Bytes of files served");
    environment.addMessageHandler(ReadFile.class, this::handleRead);
    environment.addMessageHandler(InventoryRequest.class, this::handleInventoryRequest);
  }

  private void handleRead(Peer sender, ReadFile read) {
    if (!FileMessage.isValidRange(read.file(), read.position(), read.sizeBytes())
        || pendingBytes >= MAX_PENDING_BYTES
        || sender.getQueuedBytes() > settings.maxPeerQueueBytes()) {
      sender.send(new FileData(read.requestId(), new byte[0]));
      return;
    }
    pendingBytes += read.sizeBytes();
    files.readRange(
        read.file(),
        read.position(),
        read.sizeBytes(),
        bytes -> {
          pendingBytes -= read.sizeBytes();
          readBytes.add(bytes.length);
          sender.send(new FileData(read.requestId(), bytes));
        });
  }

  private void handleInventoryRequest(Peer sender, InventoryRequest request) {
    Layout layout = context.layouts().getLayout();
    Environment environment = context.environment();
    // A member that is being repaired lacks some of its live files.
    long neededBytes =
        Stream.concat(list.getLiveFiles().files().stream(), files.streamAllFiles())
            .filter(file -> layout.getOwners(file.stripeIndex()).isNamed(environment.getSelf()))
            .filter(file -> !list.isObsolete(file))
            .distinct()
            .mapToLong(StoredFile::sizeBytes)
            .sum();
    sender.send(
        new Inventory(
            request.requestId(),
            layout.epoch(),
            environment.getSelf(),
            list.getAnchorOffset(),
            files.getTotalBytes() - neededBytes - uploads.getWaitingBytes(),
            scrubber.isVerified(),
            files.listCopies().stream().filter(files::hasIntactCopy).toList(),
            files.streamAllFiles().filter(list::isObsolete).toList()));
  }
}
