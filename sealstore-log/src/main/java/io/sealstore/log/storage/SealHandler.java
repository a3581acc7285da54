package io.sealstore.log.storage;

import static io.sealstore.log.Invariants.checkInvariant;

import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.log.storage.file.EntryIndex;
import io.sealstore.log.storage.file.LocalLog;
import io.sealstore.log.storage.file.LogRecord;
import io.sealstore.log.storage.file.Position;
import io.sealstore.log.storage.file.StorageState;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.LayoutMessage.Copied;
import io.sealstore.protocol.message.LayoutMessage.CopyEntry;
import io.sealstore.protocol.message.LayoutMessage.LayoutReport;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LayoutMessage.Seal;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.protocol.message.LayoutMessage.StartRecordQuery;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;

/** A storage node's part of a reconfiguration: seal, report and copy (rules 4 and 5). */
final class SealHandler {
  /** Bounds the retries that accumulate while the disk stalls. */
  private static final int MAX_PENDING_REPLIES = 1 << 16;

  private final Environment environment;
  private final StorageSettings settings;
  private final LocalLog log;
  private final ReleaseTracker releases;
  private final Counter sealCount;
  private final Counter backlogSealCount;
  private final Counter copyCount;
  private final Counter refusalCount;
  private int pendingReplyCount;

  SealHandler(
      Environment environment, StorageSettings settings, LocalLog log, ReleaseTracker releases) {
    this.environment = environment;
    this.settings = settings;
    this.log = log;
    this.releases = releases;
    log.setReleasedEndSource(
        () -> new Position(releases.getLayout().epoch(), releases.getEndOffset()));
    Metrics metrics = environment.getMetrics();
    sealCount = metrics.getCounter("storage_seals", "Seal requests");
    backlogSealCount = metrics.getCounter("storage_backlog_seals", "Seals during a pending fsync");
    copyCount = metrics.getCounter("storage_copied_entries", "Entries stored for a recovery");
    refusalCount = metrics.getCounter("storage_recovery_refusals", "Seals and copies refused");
    environment.addMessageHandler(Seal.class, this::handleSeal);
    environment.addMessageHandler(CopyEntry.class, this::handleCopy);
    environment.addMessageHandler(StartRecordQuery.class, this::handleStartRecordQuery);
  }

  private void handleStartRecordQuery(Peer sender, StartRecordQuery query) {
    Layout layout = releases.getLayout();
    long[] startRecords = log.getStartIncarnations(query.epoch());
    sender.send(
        query.epoch() < layout.epoch()
            ? new NewLayout(layout)
            : new LayoutReport(query.requestId(), environment.getSelf(), startRecords));
  }

  private void handleSeal(Peer sender, Seal seal) {
    if (pendingReplyCount >= MAX_PENDING_REPLIES) {
      refusalCount.increment();
      return;
    }
    sealCount.increment();
    if (log.getBacklogBytes() > 0) {
      backlogSealCount.increment();
    }
    pendingReplyCount++;
    log.sealEpoch(
        seal.epoch(),
        () -> {
          pendingReplyCount--;
          sender.send(createReport(seal));
        });
  }

  private Sealed createReport(Seal seal) {
    long epoch = seal.epoch();
    StorageState state = log.getDurableState();
    checkInvariant(
        state.sealedEpoch() >= epoch,
        "epoch=%s is reported with durable sealedEpoch=%s",
        epoch,
        state.sealedEpoch());
    EntryIndex index = log.getIndex();
    Position lostEntryBound = log.getLostEntryBound();
    // A spare can hold a log's id and anchor without any record. A bootstrap must refuse it too.
    boolean hasKnownLog =
        environment.getLogId() != LogIds.NONE || state.trimOffset() > Layout.FIRST_OFFSET;
    long knownEpoch =
        Math.max(
            state.sealedEpoch(),
            Math.max(state.witness().timeline().firstEpoch(), hasKnownLog ? 1 : 0));
    return new Sealed(
        seal.requestId(),
        environment.getSelf(),
        log.getStartIncarnations(epoch),
        Math.max(knownEpoch, Math.max(index.getHighestEpoch(), lostEntryBound.epoch())),
        index.getTrimOffset(),
        state.releasedEnd().getOffsetIn(epoch),
        index.collectEntryRuns(epoch, Math.max(1, releases.getLayout().stripes().size())),
        index.collectMarkerOffsets(epoch),
        lostEntryBound.getOffsetIn(epoch),
        state.witness());
  }

  private void handleCopy(Peer sender, CopyEntry copy) {
    boolean isNeeded = log.needsEntry(copy.epoch(), copy.offset());
    if (pendingReplyCount >= MAX_PENDING_REPLIES || (isNeeded && !canStore(copy.entry()))) {
      refusalCount.increment();
      return;
    }
    if (isNeeded) {
      copyCount.increment();
      log.appendRecord(new LogRecord(copy.epoch(), copy.offset(), copy.entry(), true));
    }
    var reply = new Copied(copy.requestId(), copy.offset(), environment.getSelf());
    pendingReplyCount++;
    log.runWhenDurable(() -> {
      pendingReplyCount--;
      sender.send(reply);
    });
  }

  private boolean canStore(byte[] entry) {
    return Entries.isWellFormed(entry)
        && log.getBacklogBytes() < 2 * settings.maxBacklogBytes()
        && log.hasSpaceForCopy(entry.length);
  }
}
