package io.sealstore.transaction.checkpoint;

import io.sealstore.log.NodeContext;
import io.sealstore.log.client.EntryFetcher;
import io.sealstore.log.client.LogTailer;
import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.log.Witness;
import io.sealstore.protocol.message.LogMessage.Anchor;
import io.sealstore.protocol.message.LogMessage.AnchorRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transaction.format.EntryKind;
import java.util.List;
import java.util.function.Supplier;

/**
 * Fills the catalog until it can restore a shard above the trim offset. Anchors are only a
 * shortcut: the manifests that allowed a trim lie above it, so if the anchors are lost or old, a
 * scan of the entry headers from the trim offset finds them.
 */
final class CheckpointLocator implements LogTailer.Listener {
  private static final long NO_REQUEST = 0;

  private final Environment environment;
  private final BucketRange buckets;
  private final CheckpointCatalog catalog;
  private final ReleaseTracker releases;
  private final Runnable onLocated;
  private final Supplier<List<String>> storageNodeIds;
  private final LogTailer scanner;
  private final Metrics.Counter scanCounter;
  private long trimOffset = Layout.FIRST_OFFSET;
  private long requestId = NO_REQUEST;
  private int replyCount;

  /** That of the highest anchor in the catalog. */
  private Witness anchorWitness = Witness.NONE;

  CheckpointLocator(
      NodeContext context,
      BucketRange buckets,
      CheckpointCatalog catalog,
      ReleaseTracker releases,
      EntryFetcher fetcher,
      Runnable onLocated) {
    this.environment = context.environment();
    this.buckets = buckets;
    this.catalog = catalog;
    this.releases = releases;
    this.onLocated = onLocated;
    this.storageNodeIds = () -> context.getTopology().getNodeIds(Role.STORAGE);
    this.scanner = new LogTailer(context, releases, fetcher, TagRange.NONE, this);
    this.scanCounter =
        environment.getMetrics().getCounter("restore_log_scans", "Searches without an anchor");
    environment.addMessageHandler(Anchor.class, this::handleAnchor);
    context.layouts().addListener(this::checkHistory);
  }

  void startSearch(long knownTrimOffset) {
    scanner.stop();
    trimOffset = Math.max(trimOffset, knownTrimOffset);
    replyCount = 0;
    requestId = environment.createRequestId();
    sendRequests(requestId);
  }

  void stopSearch() {
    scanner.stop();
    requestId = NO_REQUEST;
  }

  @Override
  public void handleEntry(long epoch, long offset, byte[] entry) {
    if (EntryKind.of(entry).isManifest()) {
      catalog.addManifest(epoch, offset, entry);
      if (canRestore()) {
        scanner.stop();
        onLocated.run();
      }
    }
  }

  @Override
  public void handleNoOp(long offset) {}

  @Override
  public void handleTrimmed(long newTrimOffset) {
    startSearch(newTrimOffset);
  }

  private void sendRequests(long id) {
    storageNodeIds.get().forEach(nodeId -> environment.getPeer(nodeId).send(new AnchorRequest(id)));
    environment.schedule(Timing.RETRY_INTERVAL_NANOS, () -> handleTimeout(id));
  }

  private void handleTimeout(long id) {
    if (id != requestId) {
      return;
    }
    if (replyCount == 0) {
      sendRequests(id);
    } else {
      finishRequests();
    }
  }

  private void handleAnchor(Peer unusedSender, Anchor anchor) {
    if (anchor.requestId() != requestId || releases.getLayout().provesLoss(anchor.witness())) {
      return;
    }
    if (anchor.witness().offset() > anchorWitness.offset()) {
      anchorWitness = anchor.witness();
    }
    trimOffset = Math.max(trimOffset, anchor.trimOffset());
    if (anchor.anchorOffset() > 0) {
      catalog.addAnchor(anchor.anchor());
    }
    replyCount++;
    if (replyCount == storageNodeIds.get().size()
        || (replyCount >= releases.getLayout().getQuorumSize() && canRestore())) {
      finishRequests();
    }
  }

  /** A node that has outlived a rollback can answer before the recovery has ended its history. */
  private void checkHistory(Layout layout) {
    if (layout.provesLoss(anchorWitness)) {
      throw new IllegalStateException(
          "the reader has used the anchor of offset=%d, which the log of epoch=%d lacks"
              .formatted(anchorWitness.offset(), layout.epoch()));
    }
  }

  private void finishRequests() {
    requestId = NO_REQUEST;
    if (canRestore()) {
      onLocated.run();
    } else {
      scanCounter.increment();
      scanner.start(getTrimOffset());
    }
  }

  /** While nothing is trimmed, no checkpoint is needed. */
  private boolean canRestore() {
    return catalog.getReplayOffset(buckets) >= getTrimOffset();
  }

  private long getTrimOffset() {
    return Math.max(trimOffset, releases.getTrimOffset());
  }
}
