package io.sealstore.log.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.log.Pacer;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.protocol.message.LogMessage.ConfirmRequest;
import io.sealstore.protocol.message.LogMessage.Watermark;
import io.sealstore.protocol.message.LogMessage.WatermarkRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds an offset that covers every commit acknowledged before a call (rule 7). One round serves
 * all the callers that arrived before it started, and never one that arrived later.
 */
public final class ReadBarrier {
  private static final long RESEND_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private static final class Round {
    final long requestId;
    final Layout layout;
    final Group stripe;
    final List<LongConsumer> callbacks;
    long watermark;
    int confirmationMask;

    Round(long requestId, Layout layout, Group stripe, List<LongConsumer> callbacks) {
      this.requestId = requestId;
      this.layout = layout;
      this.stripe = stripe;
      this.callbacks = callbacks;
    }
  }

  private final NodeContext context;
  private final Environment environment;
  private final Pacer pacer;
  private final OnDemandTimer resendTimer;
  private final Counter roundCount;
  private List<LongConsumer> waitingCallbacks = new ArrayList<>();
  private @Nullable Round round;
  private long roundStartNanos;

  /** Starts rounds at least {@code roundIntervalNanos} apart. */
  public ReadBarrier(NodeContext context, long roundIntervalNanos) {
    this.context = context;
    this.environment = context.environment();
    this.pacer = new Pacer(environment, roundIntervalNanos);
    this.resendTimer = new OnDemandTimer(environment, this::resendIfStalled);
    this.roundCount = environment.getMetrics().getCounter("barrier_rounds", "Read barrier rounds");
    environment.addMessageHandler(Watermark.class, this::handleWatermark);
    environment.addMessageHandler(Confirm.class, this::handleConfirm);
    environment.addFlushHandler(this::startRoundIfDue);
    context.layouts().addListener(_ -> abandonRound());
  }

  /** Passes the last released offset to {@code callback}, however long that takes. */
  public void requestBarrier(LongConsumer callback) {
    waitingCallbacks.add(callback);
  }

  /** Returns how long the current round has been running, or 0. */
  public long getRoundAgeNanos() {
    return round == null ? 0 : environment.getNanoTime() - roundStartNanos;
  }

  private void startRoundIfDue() {
    Layout layout = context.layouts().getLayout();
    if (round == null
        && !waitingCallbacks.isEmpty()
        && layout.isBootstrapped()
        && pacer.tryStartBatch(waitingCallbacks.size())) {
      // Any stripe will do. The incarnation spreads the nodes over them.
      Group stripe = layout.getStripe(environment.getSelf().incarnation());
      round = new Round(environment.createRequestId(), layout, stripe, waitingCallbacks);
      waitingCallbacks = new ArrayList<>();
      roundCount.increment();
      roundStartNanos = environment.getNanoTime();
      sendRequests(round);
    }
  }

  private void sendRequests(Round current) {
    long epoch = current.layout.epoch();
    environment
        .getPeer(current.layout.sequencer().nodeId())
        .send(new WatermarkRequest(epoch, current.requestId));
    for (Member replica : current.stripe.members()) {
      environment.getPeer(replica.nodeId()).send(new ConfirmRequest(epoch, current.requestId));
    }
    resendTimer.arm(RESEND_INTERVAL_NANOS);
  }

  private void resendIfStalled() {
    if (round != null) {
      if (getRoundAgeNanos() >= RESEND_INTERVAL_NANOS) {
        sendRequests(round);
      }
      resendTimer.arm(RESEND_INTERVAL_NANOS);
    }
  }

  private void abandonRound() {
    if (round != null) {
      waitingCallbacks.addAll(0, round.callbacks);
      round = null;
    }
  }

  private void handleWatermark(Peer unusedSender, Watermark reply) {
    if (round != null && round.requestId == reply.requestId()) {
      round.watermark = reply.watermark();
      finishIfConfirmed(round);
    }
  }

  private void handleConfirm(Peer unusedSender, Confirm reply) {
    if (round != null && round.requestId == reply.requestId()) {
      int replicaIndex = round.stripe.getIndex(reply.replica());
      if (replicaIndex >= 0) {
        round.confirmationMask |= 1 << replicaIndex;
        finishIfConfirmed(round);
      }
    }
  }

  private void finishIfConfirmed(Round current) {
    if (current.watermark >= Layout.FIRST_OFFSET
        && Integer.bitCount(current.confirmationMask) >= current.layout.getQuorumSize()) {
      round = null;
      for (LongConsumer callback : current.callbacks) {
        callback.accept(current.watermark - 1);
      }
    }
  }
}
