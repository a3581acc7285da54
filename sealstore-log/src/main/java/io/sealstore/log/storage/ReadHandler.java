package io.sealstore.log.storage;

import io.sealstore.log.disk.Disk;
import io.sealstore.log.storage.file.EntryReader;
import io.sealstore.log.storage.file.LocalLog;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Answers {@link ReadEntries} for any epoch, as a member or not. An overloaded node drops the
 * request, and the sender asks another node after its timeout.
 */
final class ReadHandler {
  private static final int MAX_QUEUED_READS = 64;

  private final Disk disk;
  private final StorageSettings settings;
  private final LocalLog log;
  private final EntryCache cache;
  private final EntryReader reader;
  private final ReadLimiter limiter;
  private final LongConsumer missListener;
  private final Counter memoryReadCount;
  private final Counter diskReadCount;
  private final Counter dropCount;
  private int queuedReadCount;

  ReadHandler(
      Environment environment,
      Disk disk,
      StorageSettings settings,
      LocalLog log,
      EntryCache cache,
      LongSupplier appendedBytes,
      LongConsumer missListener) {
    this.missListener = missListener;
    this.disk = disk;
    this.settings = settings;
    this.log = log;
    this.cache = cache;
    this.limiter = new ReadLimiter(environment, settings, appendedBytes);
    this.reader = new EntryReader(settings.files());
    Metrics metrics = environment.getMetrics();
    this.memoryReadCount = metrics.getCounter("storage_memory_reads", "Reads without disk I/O");
    this.diskReadCount = metrics.getCounter("storage_disk_reads", "Reads with disk I/O");
    this.dropCount = metrics.getCounter("storage_dropped_reads", "Reads dropped under overload");
    environment.addMessageHandler(ReadEntries.class, this::handleRead);
  }

  private void handleRead(Peer sender, ReadEntries request) {
    if (isCongested(sender)) {
      dropCount.increment();
      return;
    }
    var plan = new ReadPlan(request, limiter, log.getIndex(), cache);
    long requestId = request.requestId();
    missListener.accept(plan.getLastMissingOffset());
    if (!plan.needsDisk()) {
      memoryReadCount.increment();
      sendReply(sender, requestId, plan.readFromCache());
    } else if (queuedReadCount == MAX_QUEUED_READS) {
      dropCount.increment();
    } else {
      diskReadCount.increment();
      queuedReadCount++;
      disk.submit(
          Disk.Queue.READ,
          directory -> plan.readFromDisk(directory, reader),
          _ -> {
            queuedReadCount--;
            plan.getDamagedLocations().forEach(log::handleDamage);
            sendReply(sender, requestId, plan);
          });
    }
  }

  private void sendReply(Peer peer, long requestId, ReadPlan plan) {
    if (isCongested(peer)) {
      dropCount.increment();
    } else {
      long trimOffset = log.getIndex().getTrimOffset();
      peer.send(new StoredEntries(requestId, trimOffset, plan.getReplyEntries()));
    }
  }

  private boolean isCongested(Peer peer) {
    return peer.getQueuedBytes() >= settings.maxPeerQueueBytes();
  }
}
