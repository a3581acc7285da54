package io.sealstore.log.storage;

import io.sealstore.log.LayoutTracker;
import io.sealstore.log.NodeContext;
import io.sealstore.log.storage.file.LocalLog;
import io.sealstore.log.storage.file.LogRecord;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.LogMessage.Acknowledge;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.protocol.message.LogMessage.ConfirmRequest;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.message.LogMessage.WriteMarkers;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.FlushStage;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.TraceStage;
import java.util.List;
import java.util.function.Predicate;
import org.agrona.collections.LongArrayList;

/**
 * Accepts, acknowledges and confirms, but only as a named member of an unsealed epoch (rules 3, 5
 * and 7). A refused write gets no reply: the other replicas form the quorum, or it becomes a hole.
 */
final class WriteHandler {
  private final Environment environment;
  private final LayoutTracker layouts;
  private final StorageSettings settings;
  private final LocalLog log;
  private final EntryCache cache;
  private final EntryPublisher publisher;
  private final Predicate<byte[]> isDecodable;
  private final LongArrayList durableEntryOffsets = new LongArrayList();
  private final LongArrayList durableMarkerOffsets = new LongArrayList();
  private final Counter receivedBytes;
  private final Counter acceptedCount;
  private final Counter markerCount;
  private final Counter duplicateCount;
  private final Counter fencedCount;
  private final Counter malformedCount;
  private final Counter backlogRefusalCount;
  private final Counter spaceRefusalCount;
  private Layout layout = Layout.NONE;
  private int stripeIndex;

  WriteHandler(
      NodeContext context,
      StorageSettings settings,
      LocalLog log,
      EntryCache cache,
      EntryPublisher publisher,
      Predicate<byte[]> isDecodable) {
    this.environment = context.environment();
    this.layouts = context.layouts();
    this.settings = settings;
    this.log = log;
    this.cache = cache;
    this.publisher = publisher;
    this.isDecodable = isDecodable;
    Metrics metrics = environment.getMetrics();
    receivedBytes = metrics.getCounter("storage_received_bytes", "Entry bytes from gateways");
    acceptedCount = metrics.getCounter("storage_accepted_entries", "Entries that were accepted");
    markerCount = metrics.getCounter("storage_accepted_markers", "Markers that were accepted");
    duplicateCount = metrics.getCounter("storage_duplicate_writes", "Repeated or trimmed writes");
    fencedCount = metrics.getCounter("storage_fenced_requests", "Refused as sealed or not named");
    malformedCount = metrics.getCounter("storage_malformed_entries", "Refused as malformed");
    backlogRefusalCount = metrics.getCounter("storage_backlog_refusals", "Refused for backlog");
    spaceRefusalCount = metrics.getCounter("storage_space_refusals", "Refused for disk space");
    environment.addMessageHandler(Write.class, (_, write) -> handleWrite(write));
    environment.addMessageHandler(WriteMarkers.class, (_, write) -> handleMarkers(write));
    environment.addMessageHandler(ConfirmRequest.class, this::handleConfirmRequest);
    environment.addFlushHandler(FlushStage.ACKNOWLEDGEMENTS, this::sendAcknowledge);
    log.addGroupListener(this::handleDurableGroup);
    layouts.addListener(this::handleLayout);
    handleLayout(layouts.getLayout());
  }

  /** Returns the size of all entries that were sent to this member, refused ones included. */
  long getReceivedBytes() {
    return receivedBytes.getCount();
  }

  private void handleLayout(Layout newLayout) {
    layout = newLayout;
    stripeIndex = newLayout.findStripeIndex(environment.getSelf());
    durableEntryOffsets.clear();
    durableMarkerOffsets.clear();
  }

  private void handleWrite(Write write) {
    long epoch = write.epoch();
    long offset = write.offset();
    byte[] entry = write.entry();
    if (epoch > layout.epoch()) {
      layouts.deferUntilNextLayout(entry.length, () -> handleWrite(write));
    } else if (!isServing(epoch, offset)) {
      fencedCount.increment();
    } else if (!Entries.isWellFormed(entry) || !isDecodable.test(entry)) {
      malformedCount.increment();
    } else if (log.needsEntry(epoch, offset)) {
      receivedBytes.add(entry.length);
      // The subscribers of a replica with a slow or full disk need the entry just the same.
      publisher.publishEntry(epoch, offset, entry);
      acceptEntry(new LogRecord(epoch, offset, entry, false), write.mayUseReserve());
    } else {
      duplicateCount.increment();
      if (log.getIndex().hasDurableEntry(epoch, offset)) {
        durableEntryOffsets.addLong(offset);
      }
    }
  }

  private void acceptEntry(LogRecord record, boolean mayUseReserve) {
    if (log.getBacklogBytes() >= settings.maxBacklogBytes()) {
      backlogRefusalCount.increment();
    } else if (!log.hasSpace(record.entry().length, mayUseReserve)) {
      spaceRefusalCount.increment();
    } else {
      acceptedCount.increment();
      environment.getTracer().startStage(TraceStage.STORAGE_SYNC, record.offset());
      log.appendRecord(record);
      cache.addEntry(record);
    }
  }

  private void handleMarkers(WriteMarkers write) {
    long epoch = write.epoch();
    if (epoch > layout.epoch()) {
      layouts.deferUntilNextLayout(Long.BYTES * write.offsets().length, () -> handleMarkers(write));
      return;
    }
    for (long offset : write.offsets()) {
      if (!isServing(epoch, offset)) {
        fencedCount.increment();
      } else if (log.getIndex().hasDurableMarker(epoch, offset)) {
        durableMarkerOffsets.addLong(offset);
      } else if (offset >= log.getIndex().getTrimOffset()) {
        acceptMarker(LogRecord.createMarker(epoch, offset));
      }
    }
  }

  /** Markers close the holes that refused entries leave, so their limits are wider. */
  private void acceptMarker(LogRecord marker) {
    if (log.getBacklogBytes() >= 2 * settings.maxBacklogBytes()) {
      backlogRefusalCount.increment();
    } else if (!log.hasSpaceForRecovery(0)) {
      spaceRefusalCount.increment();
    } else {
      markerCount.increment();
      log.appendRecord(marker);
    }
  }

  private void handleConfirmRequest(Peer sender, ConfirmRequest request) {
    if (request.epoch() > layout.epoch()) {
      layouts.deferUntilNextLayout(0, () -> handleConfirmRequest(sender, request));
    } else if (isServing(request.epoch())) {
      sender.send(
          new Confirm(
              request.requestId(), environment.getSelf(), environment.getWallClockMillis()));
    } else {
      fencedCount.increment();
    }
  }

  private void handleDurableGroup(List<LogRecord> records) {
    for (LogRecord record : records) {
      if (record.epoch() == layout.epoch() && !record.isCopy()) {
        environment.getTracer().finishStage(TraceStage.STORAGE_SYNC, record.offset());
        (record.isMarker() ? durableMarkerOffsets : durableEntryOffsets).addLong(record.offset());
      }
    }
    sendAcknowledge();
  }

  private void sendAcknowledge() {
    if (durableEntryOffsets.isEmpty() && durableMarkerOffsets.isEmpty()) {
      return;
    }
    if (isServing(layout.epoch())) {
      environment
          .getPeer(layout.sequencer().nodeId())
          .send(
              new Acknowledge(
                  layout.epoch(),
                  environment.getSelf(),
                  durableEntryOffsets.toLongArray(),
                  durableMarkerOffsets.toLongArray()));
    }
    durableEntryOffsets.clear();
    durableMarkerOffsets.clear();
  }

  private boolean isServing(long epoch) {
    return epoch == layout.epoch() && stripeIndex >= 0 && !log.isSealed(epoch);
  }

  private boolean isServing(long epoch, long offset) {
    return isServing(epoch)
        && offset >= layout.startOffset()
        && Layout.getStripeIndex(offset, layout.stripes().size()) == stripeIndex;
  }
}
