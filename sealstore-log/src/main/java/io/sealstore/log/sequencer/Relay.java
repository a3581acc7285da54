package io.sealstore.log.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.Position;
import io.sealstore.log.Pacer;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LogMessage.Grant;
import io.sealstore.protocol.message.LogMessage.RelayRequest;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * Writes the batches of all gateways as one entry per interval. The numbers of writes,
 * acknowledgements, pushes and releases then do not grow with the number of gateways.
 */
final class Relay {
  private static final int MAX_PENDING_BYTES = 256 << 10;

  /** No gateway can delay these writes, so a short timeout would mostly discard good entries. */
  private static final long MIN_HOLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(50);

  private final Environment environment;
  private final Layout layout;
  private final GrantWindow window;
  private final HoleFiller holeFiller;
  private final GrantFilter filter;
  private final BatchMerger merger;
  private final Pacer pacer;
  private final DeferredGrants deferredGrants;
  private final Grantee self = new Grantee(MIN_HOLE_TIMEOUT_NANOS);

  /** By gateway incarnation, because a duplicate can outlive the connection of its original. */
  private final Long2LongHashMap lastRequestIds = new Long2LongHashMap(Long.MIN_VALUE);

  private final List<Peer> senders = new ArrayList<>();
  private final List<RelayRequest> requests = new ArrayList<>();
  private final Counter batchCount;
  private final Counter entryCount;
  private final Counter dropCount;
  private int pendingBytes;
  private int pendingRecordCount;

  Relay(
      Environment environment,
      Layout layout,
      GrantWindow window,
      HoleFiller holeFiller,
      GrantFilter filter,
      BatchMerger merger,
      long intervalNanos) {
    this.environment = environment;
    this.layout = layout;
    this.window = window;
    this.holeFiller = holeFiller;
    this.filter = filter;
    this.merger = merger;
    this.pacer = new Pacer(environment, intervalNanos);
    this.deferredGrants = new DeferredGrants(environment);
    Metrics metrics = environment.getMetrics();
    batchCount = metrics.getCounter("sequencer_relayed_batches", "Batches taken for a merge");
    entryCount = metrics.getCounter("sequencer_merged_entries", "Entries written from batches");
    dropCount =
        metrics.getCounter(
            "sequencer_dropped_batches", "Duplicate or malformed, or the window was full");
  }

  void handleRelayRequest(Peer sender, RelayRequest request) {
    // Rules 1 and 9: the filter could refuse a duplicate while the original commits.
    if (request.requestId() <= lastRequestIds.get(request.incarnation())) {
      dropCount.increment();
      return;
    }
    lastRequestIds.put(request.incarnation(), request.requestId());
    if (pendingBytes >= MAX_PENDING_BYTES
        || pendingRecordCount + request.recordCount() > Position.MAX_RECORDS_PER_ENTRY) {
      flushRequests();
    }
    senders.add(sender);
    requests.add(request);
    pendingBytes += request.batch().length;
    pendingRecordCount += request.recordCount();
  }

  /** Call this with any other message to {@code peer}, whose packet the grants then share. */
  void sendDeferredGrants(Peer peer) {
    deferredGrants.sendGrants(peer);
  }

  void flushIfDue() {
    if (!requests.isEmpty() && pacer.tryStartBatch(pendingRecordCount)) {
      flushRequests();
    }
  }

  /** A gateway submits the records of a dropped request again after a timeout. */
  private void flushRequests() {
    if (window.isFull()) {
      dropCount.add(requests.size());
    } else {
      mergeRequests();
    }
    senders.clear();
    requests.clear();
    pendingBytes = 0;
    pendingRecordCount = 0;
  }

  private void mergeRequests() {
    List<byte[]> batches = new ArrayList<>(requests.size());
    boolean mayUseReserve = false;
    for (RelayRequest request : requests) {
      batches.add(request.batch());
      mayUseReserve |= request.mayUseReserve();
    }
    long offset = window.getNextOffset();
    BatchMerger.Merge merge = merger.mergeBatches(filter, offset, batches);
    if (merge.entry() != null) {
      writeEntry(new Write(layout.epoch(), offset, merge.entry(), mayUseReserve));
    }
    for (int index = 0; index < requests.size(); index++) {
      GrantFilter.Decision decision = merge.decisions().get(index);
      if (decision == null) {
        dropCount.increment();
      } else {
        batchCount.increment();
        deferredGrants.addGrant(
            senders.get(index), createGrant(requests.get(index), offset, decision));
        if (decision.output().length > 0) {
          sendDeferredGrants(senders.get(index));
        }
      }
    }
  }

  private void writeEntry(Write write) {
    window.addGrant(
        new GrantedOffset(
            self, List.copyOf(senders), environment.getNanoTime(), write.entry().length));
    entryCount.increment();
    holeFiller.watchWindow();
    for (Member replica : layout.getStripe(write.offset()).members()) {
      environment.getPeer(replica.nodeId()).send(write);
    }
  }

  private Grant createGrant(RelayRequest request, long offset, GrantFilter.Decision decision) {
    return new Grant(
        layout.epoch(),
        request.incarnation(),
        request.requestId(),
        decision.needsOffset() ? offset : Grant.NO_OFFSET,
        decision.output());
  }
}
