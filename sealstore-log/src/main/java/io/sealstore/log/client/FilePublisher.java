package io.sealstore.log.client;

import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.FileMessage;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.protocol.message.FileMessage.FileStored;
import io.sealstore.protocol.message.FileMessage.Inventory;
import io.sealstore.protocol.message.FileMessage.InventoryRequest;
import io.sealstore.protocol.message.FileMessage.ReadUpload;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Uploads files, and then appends the entry that names them. An environment has at most one,
 * because it answers every {@link ReadUpload}.
 */
public final class FilePublisher {
  private final NodeContext context;
  private final Environment environment;
  private final LogAppender appender;
  private final OnDemandTimer timer;
  private final List<Publication> publications = new ArrayList<>();
  private long lastRequestId;

  public FilePublisher(NodeContext context, LogAppender appender) {
    this.context = context;
    this.environment = context.environment();
    this.appender = appender;
    this.timer = new OnDemandTimer(environment, this::retryPublications);
    environment.addMessageHandler(Inventory.class, (_, inventory) -> handleInventory(inventory));
    environment.addMessageHandler(
        FileStored.class, (_, stored) -> visitPublications(each -> each.recordCopy(stored)));
    environment.addMessageHandler(ReadUpload.class, this::handleRead);
    context.layouts().addListener(_ -> handleLayout());
  }

  /**
   * Stores {@code sources} on the stripes with the most space, and appends a manifest once each has
   * f+1 durable copies. It retries through every fault, so the manifest can be in the log more than
   * once. The caller closes the result when it has replayed a manifest, or needs the files no more.
   * Until then the sources must stay readable.
   *
   * @param uploadOffset see {@link io.sealstore.protocol.log.LiveFiles#minUploadOffset}
   * @param createManifest maps the stored files, in the order of {@code sources}, to a log entry.
   *     No other entry may be the first to name them.
   */
  public Publication publishFiles(
      long uploadOffset,
      List<UploadSource> sources,
      Function<List<StoredFile>, byte[]> createManifest) {
    lastRequestId = environment.createRequestId();
    var publication =
        new Publication(context, appender, lastRequestId, uploadOffset, sources, createManifest);
    publications.add(publication);
    requestInventories();
    timer.arm(Timing.RETRY_INTERVAL_NANOS);
    return publication;
  }

  private void visitPublications(Consumer<Publication> visitor) {
    publications.removeIf(Publication::isClosed);
    for (Publication publication : List.copyOf(publications)) {
      if (!publication.isClosed()) {
        visitor.accept(publication);
      }
    }
  }

  /** One request serves all publications, because a reply lists every file of its node. */
  private void requestInventories() {
    if (publications.stream().anyMatch(each -> !each.isClosed() && !each.isPlaced())) {
      var request = new InventoryRequest(lastRequestId);
      context
          .layouts()
          .getLayout()
          .stripes()
          .forEach(stripe -> environment.sendToGroup(stripe, request));
    }
  }

  private void handleInventory(Inventory inventory) {
    if (inventory.requestId() <= lastRequestId) {
      visitPublications(each -> each.addInventory(inventory));
    }
  }

  private void handleLayout() {
    visitPublications(Publication::restartConfirmation);
    requestInventories();
  }

  private void retryPublications() {
    visitPublications(Publication::retryRequests);
    requestInventories();
    if (!publications.isEmpty()) {
      timer.arm(Timing.RETRY_INTERVAL_NANOS);
    }
  }

  private void handleRead(Peer sender, ReadUpload read) {
    Consumer<byte[]> sendReply = bytes -> sender.send(new FileData(read.requestId(), bytes));
    publications.stream()
        .filter(_ -> FileMessage.isValidRange(read.file(), read.position(), read.sizeBytes()))
        .flatMap(publication -> publication.findSource(read.file()).stream())
        .findFirst()
        .ifPresentOrElse(
            source -> source.contents().readRange(read.position(), read.sizeBytes(), sendReply),
            () -> sendReply.accept(new byte[0]));
  }
}
