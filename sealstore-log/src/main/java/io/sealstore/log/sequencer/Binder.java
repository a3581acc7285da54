package io.sealstore.log.sequencer;

import static io.sealstore.log.Invariants.checkInvariant;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.Position;
import io.sealstore.log.Pacer;
import io.sealstore.log.sequencer.BindQueues.QueuedRequest;
import io.sealstore.protocol.log.Layout;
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
import io.sealstore.protocol.runtime.TraceStage;
import io.sealstore.protocol.runtime.Tracer.Span;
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
  private static final int MAX_QUEUED_INPUT_BYTES = 1 << 20;
  private static final int MAX_MERGED_BYTES = 1 << 20;

  /** A hole discards the batches of many gateways, and a paused gateway causes none. */
  private static final long MIN_HOLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(50);

  private final Environment environment;
  private final Layout layout;
  private final GrantWindow window;
  private final HoleFiller holeFiller;
  private final WriteBounds filter;
  private final Pacer pacer;
  private final RoundReplies replies;

  /** The hole timeouts of the bound offsets. */
  private final List<Grantee> granteesByStripe = new ArrayList<>();

  /** By incarnation, because a duplicate can outlive the connection of its original. */
  private final Long2ObjectHashMap<StagingGateway> gateways = new Long2ObjectHashMap<>();

  private final BindQueues queues;
  private final Counter batchCount;
  private final Counter entryCount;
  private final Counter emptyEntryCount;
  private final Counter excludedCount;
  private final Counter dropCount;
  private int queuedInputBytes;
  private int queuedRecordCount;

  Binder(
      Environment environment,
      Layout layout,
      GrantWindow window,
      HoleFiller holeFiller,
      WriteBounds filter,
      RoundReplies replies,
      long intervalNanos) {
    this.environment = environment;
    this.layout = layout;
    this.window = window;
    this.holeFiller = holeFiller;
    this.filter = filter;
    this.pacer = new Pacer(environment, intervalNanos, /* slots= */ null);
    this.queues = new BindQueues(layout.stripes().size());
    this.replies = replies;
    for (int index = 0; index < layout.stripes().size(); index++) {
      int stripeIndex = index;
      granteesByStripe.add(new Grantee(MIN_HOLE_TIMEOUT_NANOS, () -> probeStripe(stripeIndex)));
    }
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
        request.stripeIndex() >= 0 && request.stripeIndex() < layout.stripes().size();
    if (!isKnownStripe || !gateway.tryAcceptRequest(request.batch().requestId())) {
      dropCount.increment();
    } else if (isExcluded(gateway, request.stripeIndex())) {
      excludedCount.increment();
      grantHandler.accept(sender, request.batch());
    } else {
      var queued = new QueuedRequest(sender, gateway, request, environment.getNanoTime());
      queues.addRequest(queued);
      if (!queued.isExclusive()) {
        replies.holdUntilRound(sender);
      }
      queuedRecordCount += request.recordCount();
      queuedInputBytes += request.batch().filterInput().length;
      if (queuedInputBytes >= MAX_QUEUED_INPUT_BYTES) {
        bindAllRequests();
      }
    }
  }

  void bindIfDue() {
    if (!queues.isEmpty() && pacer.tryStartBatch(queuedRecordCount)) {
      bindAllRequests();
    }
  }

  /** A request that was on its way during a hole is discarded with it, and gets no grant. */
  private boolean isExcluded(StagingGateway gateway, int stripeIndex) {
    long nowNanos = environment.getNanoTime();
    return gateway.isExcluded(stripeIndex, nowNanos)
        && !granteesByStripe.get(stripeIndex).isDiscarded(window.getNextOffset(), nowNanos);
  }

  /**
   * Every entry of the stripe may name a gateway whose batches do not arrive. An empty one needs no
   * batch, so it shows the {@link HoleFiller} whether the disks work.
   */
  private void probeStripe(int stripeIndex) {
    while (!window.isFull()) {
      int boundIndex = getStripeIndex(window.getNextOffset());
      sendBind(List.of(), List.of(), 0);
      if (boundIndex == stripeIndex) {
        return;
      }
    }
  }

  private int getStripeIndex(long offset) {
    return Layout.getStripeIndex(offset, layout.stripes().size());
  }

  private void bindAllRequests() {
    queues.promoteExclusiveRequests(environment.getNanoTime());
    while (!window.isFull()
        && (queues.hasDueRequests()
            || !queues.selectQueue(getStripeIndex(window.getNextOffset())).isEmpty())) {
      bindNextOffset();
    }
    // A gateway submits the records of a dropped request again after a timeout.
    dropCount.add(queues.dropDueRequests());
    queuedInputBytes = 0;
    queuedRecordCount = 0;
    replies.finishRound();
    // An exclusive request is bound in the next round, even if no event starts one.
    if (!queues.isEmpty()) {
      pacer.requestNextBatch();
    }
  }

  private void bindNextOffset() {
    long offset = window.getNextOffset();
    Queue<QueuedRequest> queue = queues.selectQueue(getStripeIndex(offset));
    List<QueuedRequest> boundRequests = new ArrayList<>();
    List<Bind.Part> parts = new ArrayList<>();
    int recordCount = 0;
    int entryBytes = 0;
    while (!queue.isEmpty()
        && entryBytes < MAX_MERGED_BYTES
        && (parts.isEmpty()
            || recordCount + queue.element().request().recordCount()
                <= Position.MAX_RECORDS_PER_ENTRY)) {
      QueuedRequest queued = queue.remove();
      GrantRequest batch = queued.request().batch();
      GrantFilter.Decision decision =
          filter.filterRequest(offset, batch.filterInput(), queued.request().stampMillis());
      if (decision.needsOffset()) {
        checkInvariant(
            queued.request().stripeIndex() == getStripeIndex(offset),
            "offset=%s is not of the stripe at which the batch is staged (rule 1)",
            offset);
        boundRequests.add(queued);
        traceRequest(queued, offset);
        parts.add(new Bind.Part(batch.incarnation(), batch.requestId(), decision.output()));
        recordCount += queued.request().recordCount();
        entryBytes += batch.entryBytes();
      }
      sendReply(queued, decision.needsOffset() ? offset : Grant.NO_OFFSET, decision.output());
    }
    // Offsets are dense, so an empty entry is the only way to reach another stripe.
    if (!parts.isEmpty() || queues.hasDueRequests()) {
      sendBind(boundRequests, parts, entryBytes);
    }
  }

  private void traceRequest(QueuedRequest queued, long offset) {
    if (TraceStage.SEQUENCER_BATCHING.isSampled(offset) && !queued.isExclusive()) {
      BindRequest request = queued.request();
      var span =
          new Span(
              TraceStage.SEQUENCER_BATCHING,
              offset,
              request.batch().incarnation(),
              request.recordCount(),
              queued.arrivalNanos(),
              environment.getNanoTime());
      environment.getTracer().recordSpan(span);
    }
  }

  private void sendReply(QueuedRequest queued, long offset, byte[] filterOutput) {
    long requestId = queued.request().batch().requestId();
    replies.addReply(
        queued.sender(), () -> new Bound(layout.epoch(), requestId, offset, filterOutput));
  }

  private void sendBind(List<QueuedRequest> boundRequests, List<Bind.Part> parts, int entryBytes) {
    long offset =
        window.addGrant(
            new GrantedOffset(
                granteesByStripe.get(getStripeIndex(window.getNextOffset())),
                hole -> reportHole(boundRequests, hole),
                environment.getNanoTime(),
                entryBytes));
    holeFiller.watchWindow();
    batchCount.add(parts.size());
    (parts.isEmpty() ? emptyEntryCount : entryCount).increment();
    // Like a marker, an empty entry only keeps later ones from waiting for a full disk.
    boolean mayUseReserve = parts.isEmpty();
    for (QueuedRequest bound : boundRequests) {
      mayUseReserve |= bound.request().mayUseReserve();
    }
    var bind = new Bind(layout.epoch(), offset, parts, mayUseReserve);
    environment.sendToGroup(layout.getStripe(offset), bind);
  }

  private void reportHole(List<QueuedRequest> boundRequests, long offset) {
    for (QueuedRequest bound : boundRequests) {
      bound
          .gateway()
          .recordHole(getStripeIndex(offset), environment.getNanoTime(), environment.getRandom());
      replies.addReply(bound.sender(), () -> new Filled(layout.epoch(), offset));
    }
  }
}
