package io.sealstore.log.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.Position;
import io.sealstore.log.Pacer;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LogMessage.Bind;
import io.sealstore.protocol.message.LogMessage.BindRequest;
import io.sealstore.protocol.message.LogMessage.Bound;
import io.sealstore.protocol.message.LogMessage.Filled;
import io.sealstore.protocol.message.LogMessage.Grant;
import io.sealstore.protocol.message.LogMessage.GrantRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Binds the batches that are staged at each stripe to one offset per interval. The numbers of
 * acknowledgements, pushes and releases then do not grow with the number of gateways.
 */
final class Binder {
  private static final int MAX_PENDING_INPUT_BYTES = 1 << 20;
  private static final int MAX_MERGED_BYTES = 1 << 20;

  /** A hole discards the batches of many gateways, and a paused gateway causes none. */
  private static final long MIN_HOLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(50);

  private record Waiting(Peer sender, StagingGateway gateway, BindRequest request) {}

  private final Environment environment;
  private final Layout layout;
  private final GrantWindow window;
  private final HoleFiller holeFiller;
  private final GrantFilter filter;
  private final Pacer pacer;
  private final DeferredReplies replies;
  private final Grantee self = new Grantee(MIN_HOLE_TIMEOUT_NANOS);

  /** By incarnation, because a duplicate can outlive the connection of its original. */
  private final Long2ObjectHashMap<StagingGateway> gateways = new Long2ObjectHashMap<>();

  private final List<Queue<Waiting>> queuesByStripe = new ArrayList<>();
  private final Counter batchCount;
  private final Counter entryCount;
  private final Counter emptyEntryCount;
  private final Counter excludedCount;
  private final Counter dropCount;
  private int waitingCount;
  private int pendingInputBytes;
  private int pendingRecordCount;

  Binder(
      Environment environment,
      Layout layout,
      GrantWindow window,
      HoleFiller holeFiller,
      GrantFilter filter,
      long intervalNanos) {
    this.environment = environment;
    this.layout = layout;
    this.window = window;
    this.holeFiller = holeFiller;
    this.filter = filter;
    this.pacer = new Pacer(environment, intervalNanos);
    this.replies = new DeferredReplies(environment);
    layout.stripes().forEach(_ -> queuesByStripe.add(new ArrayDeque<>()));
    Metrics metrics = environment.getMetrics();
    batchCount = metrics.getCounter("sequencer_bound_batches", "Staged batches given an offset");
    entryCount = metrics.getCounter("sequencer_merged_entries", "Entries of staged batches");
    emptyEntryCount = metrics.getCounter("sequencer_empty_entries", "Entries that skip a stripe");
    excludedCount =
        metrics.getCounter("sequencer_excluded_batches", "Staged, but granted after a hole");
    dropCount =
        metrics.getCounter(
            "sequencer_dropped_batches", "Duplicate, invalid, or the window was full");
  }

  /** Passes the request of an excluded gateway to {@code grantHandler}. */
  void handleBindRequest(
      Peer sender, BindRequest request, BiConsumer<Peer, GrantRequest> grantHandler) {
    StagingGateway gateway =
        gateways.computeIfAbsent(request.batch().incarnation(), (long _) -> new StagingGateway());
    boolean isKnownStripe =
        request.stripeIndex() >= 0 && request.stripeIndex() < queuesByStripe.size();
    if (!isKnownStripe || !gateway.tryAcceptRequest(request.batch().requestId())) {
      dropCount.increment();
    } else if (gateway.isExcluded(environment.getNanoTime())) {
      excludedCount.increment();
      grantHandler.accept(sender, request.batch());
    } else {
      queuesByStripe.get(request.stripeIndex()).add(new Waiting(sender, gateway, request));
      waitingCount++;
      pendingRecordCount += request.recordCount();
      pendingInputBytes += request.batch().filterInput().length;
      if (pendingInputBytes >= MAX_PENDING_INPUT_BYTES) {
        bindAllRequests();
      }
    }
  }

  /** Call this with any other message to {@code peer}, whose packet the replies then share. */
  void sendDeferredReplies(Peer peer) {
    replies.sendReplies(peer);
  }

  void bindIfDue() {
    if (waitingCount > 0 && pacer.tryStartBatch(pendingRecordCount)) {
      bindAllRequests();
    }
  }

  private void bindAllRequests() {
    while (waitingCount > 0 && !window.isFull()) {
      bindNextOffset();
    }
    // A gateway submits the records of a dropped request again after a timeout.
    dropCount.add(waitingCount);
    queuesByStripe.forEach(Queue::clear);
    waitingCount = 0;
    pendingInputBytes = 0;
    pendingRecordCount = 0;
  }

  private void bindNextOffset() {
    long offset = window.getNextOffset();
    Queue<Waiting> queue = queuesByStripe.get(Layout.getStripeIndex(offset, queuesByStripe.size()));
    List<Waiting> members = new ArrayList<>();
    List<Bind.Part> parts = new ArrayList<>();
    int recordCount = 0;
    int entryBytes = 0;
    while (!queue.isEmpty()
        && entryBytes < MAX_MERGED_BYTES
        && (parts.isEmpty()
            || recordCount + queue.element().request().recordCount()
                <= Position.MAX_RECORDS_PER_ENTRY)) {
      Waiting waiting = queue.remove();
      waitingCount--;
      GrantRequest batch = waiting.request().batch();
      GrantFilter.Decision decision = filter.filterUnlessEmpty(offset, batch.filterInput());
      if (decision.needsOffset()) {
        members.add(waiting);
        parts.add(new Bind.Part(batch.incarnation(), batch.requestId(), decision.output()));
        recordCount += waiting.request().recordCount();
        entryBytes += batch.entryBytes();
      }
      sendReply(waiting, decision.needsOffset() ? offset : Grant.NO_OFFSET, decision.output());
    }
    // Offsets are dense, so an empty entry is the only way to reach another stripe.
    if (!parts.isEmpty() || waitingCount > 0) {
      sendBind(members, parts, entryBytes);
    }
  }

  private void sendReply(Waiting waiting, long offset, byte[] filterOutput) {
    long requestId = waiting.request().batch().requestId();
    replies.addReply(waiting.sender(), new Bound(layout.epoch(), requestId, offset, filterOutput));
    if (filterOutput.length > 0) {
      replies.sendReplies(waiting.sender());
    }
  }

  private void sendBind(List<Waiting> members, List<Bind.Part> parts, int entryBytes) {
    long offset =
        window.addGrant(
            new GrantedOffset(
                self, hole -> reportHole(members, hole), environment.getNanoTime(), entryBytes));
    holeFiller.watchWindow();
    batchCount.add(parts.size());
    (parts.isEmpty() ? emptyEntryCount : entryCount).increment();
    // Like a marker, an empty entry only keeps later ones from waiting for a full disk.
    boolean mayUseReserve = parts.isEmpty();
    for (Waiting member : members) {
      mayUseReserve |= member.request().mayUseReserve();
    }
    var bind = new Bind(layout.epoch(), offset, parts, mayUseReserve);
    for (Member replica : layout.getStripe(offset).members()) {
      environment.getPeer(replica.nodeId()).send(bind);
    }
  }

  private void reportHole(List<Waiting> members, long offset) {
    for (Waiting member : members) {
      member.gateway().recordHole(environment.getNanoTime(), environment.getRandom());
      replies.sendReplies(member.sender());
      member.sender().send(new Filled(layout.epoch(), offset));
    }
  }
}
