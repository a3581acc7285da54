package io.sealstore.log.sequencer;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.LogMessage.Acknowledge;
import io.sealstore.protocol.message.LogMessage.BindRequest;
import io.sealstore.protocol.message.LogMessage.Filled;
import io.sealstore.protocol.message.LogMessage.Grant;
import io.sealstore.protocol.message.LogMessage.GrantRequest;
import io.sealstore.protocol.message.LogMessage.SubscribeReleases;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.protocol.message.LogMessage.WatermarkRequest;
import io.sealstore.protocol.runtime.AppendTiming;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.TraceStage;
import io.sealstore.protocol.runtime.Tracer.Span;
import java.util.HashMap;
import java.util.Map;

/** Grants and releases the offsets of one epoch (rules 1 and 2). */
final class ActiveSequencer implements CopyTarget {
  private final NodeContext context;
  private final Layout layout;
  private final WriteBounds writeBounds;
  private final GrantWindow window;
  private final HoleFiller holeFiller;
  private final ReleasePublisher publisher;
  private final RoundReplies replies = new RoundReplies();
  private final Binder binder;
  private final Map<Peer, Grantee> grantees = new HashMap<>();
  private final Grantee mirror = new Grantee(AppendTiming.STORAGE_TIMEOUT.initialNanos(), () -> {});
  private final Counter grantCount;

  ActiveSequencer(NodeContext context, Layout layout, GrantFilter filter) {
    this.context = context;
    this.layout = layout;
    this.writeBounds = new WriteBounds(filter, layout.startOffset());
    this.window = new GrantWindow(layout.startOffset(), context.environment().getTracer());
    this.holeFiller = new HoleFiller(context.environment(), layout, window, filter);
    this.publisher = new ReleasePublisher(layout);
    this.binder =
        new Binder(
            context.environment(),
            layout,
            window,
            holeFiller,
            writeBounds,
            replies,
            context.staging().intervalNanos());
    this.grantCount =
        context.environment().getMetrics().getCounter("sequencer_grants", "Offsets granted");
    reportProgress();
  }

  void stop() {
    holeFiller.stop();
  }

  @Override
  public long getWatermark() {
    return window.getWatermark();
  }

  @Override
  public long getNextOffset() {
    return window.getNextOffset();
  }

  @Override
  public boolean tryAddOffset(boolean isNoOp) {
    if (window.isFull()) {
      return false;
    }
    long nowNanos = context.environment().getNanoTime();
    var granted = new GrantedOffset(mirror, _ -> {}, nowNanos, /* entryBytes= */ 0);
    if (isNoOp) {
      granted.recordMarkerIssued(nowNanos);
    }
    var _ = writeBounds.filterRequest(window.addGrant(granted), new byte[0], /* stampMillis= */ 0);
    return true;
  }

  void handleGrantRequest(Peer sender, GrantRequest request) {
    long nowNanos = context.environment().getNanoTime();
    Grantee grantee =
        grantees.computeIfAbsent(
            sender, _ -> new Grantee(AppendTiming.STORAGE_TIMEOUT.initialNanos(), () -> {}));
    if (window.isFull() || grantee.isSuspended(nowNanos)) {
      return; // The grantee asks again after a timeout.
    }
    // A grantee stamps its entry after the grant.
    GrantFilter.Decision decision =
        writeBounds.filterRequest(
            window.getNextOffset(), request.filterInput(), /* stampMillis= */ 0);
    long offset = Grant.NO_OFFSET;
    if (decision.needsOffset()) {
      offset =
          window.addGrant(
              new GrantedOffset(
                  grantee,
                  hole -> sender.send(new Filled(layout.epoch(), hole)),
                  nowNanos,
                  request.entryBytes()));
      if (TraceStage.SEQUENCER_BATCHING.isSampled(offset)) {
        context
            .environment()
            .getTracer()
            .recordSpan(
                new Span(
                    TraceStage.SEQUENCER_BATCHING,
                    offset,
                    request.incarnation(),
                    1,
                    nowNanos,
                    nowNanos));
      }
      grantCount.increment();
      holeFiller.watchWindow();
    }
    sender.send(
        new Grant(
            layout.epoch(), request.incarnation(), request.requestId(), offset, decision.output()));
  }

  void handleBindRequest(Peer sender, BindRequest request) {
    binder.handleBindRequest(sender, request, this::handleGrantRequest);
  }

  void handleAcknowledge(Peer unusedSender, Acknowledge acknowledge) {
    long nowNanos = context.environment().getNanoTime();
    for (long offset : acknowledge.entryOffsets()) {
      GrantedOffset granted = window.findGrant(offset);
      // Rule 3: a restarted replica has no index, so it is not counted.
      int replicaIndex = layout.getStripe(offset).getIndex(acknowledge.replica());
      if (granted != null && replicaIndex >= 0 && !granted.isReleasable(layout.getQuorumSize())) {
        granted.addEntryAcknowledgement(replicaIndex);
        if (!granted.hasMarker() && granted.isReleasable(layout.getQuorumSize())) {
          granted.getGrantee().recordDurableWrite(nowNanos - granted.getGrantNanos());
          holeFiller.recordDurableOffset(offset);
          holeFiller.recordWriteLatency(offset, nowNanos - granted.getGrantNanos());
          window.recordDurable(offset);
        }
      }
    }
    for (long offset : acknowledge.markerOffsets()) {
      GrantedOffset granted = window.findGrant(offset);
      int replicaIndex = layout.getStripe(offset).getIndex(acknowledge.replica());
      if (granted != null && replicaIndex >= 0) {
        boolean wasReleasable = granted.isReleasable(layout.getQuorumSize());
        granted.addMarkerAcknowledgement(replicaIndex);
        if (!wasReleasable && granted.isReleasable(layout.getQuorumSize())) {
          holeFiller.recordWriteLatency(offset, nowNanos - granted.getFirstMarkerNanos());
        }
      }
    }
  }

  void handleWatermarkRequest(Peer sender, WatermarkRequest request) {
    replies.addReply(sender, () -> writeBounds.createReply(request));
  }

  void handleSubscribeReleases(Peer sender, SubscribeReleases request) {
    publisher.handleSubscribeReleases(sender, request);
  }

  void handleTrim(Trim trim) {
    publisher.handleTrim(trim);
  }

  void handleDisconnect(Peer peer) {
    grantees.remove(peer);
    publisher.removeSubscriber(peer);
  }

  void flushMessages() {
    releaseDurablePrefix();
    binder.bindIfDue();
    replies.sendDueReplies();
    reportProgress();
  }

  /** Advances the watermark over every offset that is durable as an entry or a no-op. */
  private void releaseDurablePrefix() {
    GrantedOffset oldest;
    while ((oldest = window.findGrant(window.getWatermark())) != null
        && oldest.isReleasable(layout.getQuorumSize())) {
      if (oldest.hasMarker()) {
        publisher.addNoOp(window.getWatermark());
      }
      window.advanceWatermark();
    }
    publisher.publishUpTo(window.getWatermark());
    writeBounds.advanceWatermark(window.getWatermark());
  }

  private void reportProgress() {
    context.health().nextOffset = window.getNextOffset();
    context.health().watermark = window.getWatermark();
  }
}
