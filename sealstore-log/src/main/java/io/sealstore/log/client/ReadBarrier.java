package io.sealstore.log.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.log.BatchSlots;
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
import io.sealstore.protocol.runtime.FlushStage;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds an offset that covers every commit acknowledged before a call (rule 7). A round serves the
 * callers that arrived before it started, and never one that arrived later. Rounds overlap, so the
 * first to finish also serves the callers of all earlier ones.
 */
public final class ReadBarrier {
  private static final int MAX_ROUND_COUNT = 4;

  /** After this time without a result, every replica is asked instead of only f+1. */
  private static final long HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(10);

  private static final int ALL_REPLICAS = -1;

  private static final class Round {
    final long requestId;
    final long startNanos;
    final int stripeIndex;
    final List<LongConsumer> callbacks;
    long resendNanos;
    long watermark;
    int confirmationMask;

    Round(long requestId, long startNanos, int stripeIndex, List<LongConsumer> callbacks) {
      this.stripeIndex = stripeIndex;
      this.requestId = requestId;
      this.startNanos = startNanos;
      this.callbacks = callbacks;
      this.resendNanos = startNanos + HEDGE_DELAY_NANOS;
    }
  }

  private final NodeContext context;
  private final Environment environment;
  private final int gatewayIndex;
  private final StripeProbe probe;
  private final BatchSlots slots;
  private final Pacer pacer;
  private final OnDemandTimer resendTimer;
  private final Counter roundCount;
  private final Counter stripeChangeCount;

  /** Oldest first, and all of the current layout. */
  private final Deque<Round> rounds = new ArrayDeque<>();

  private List<LongConsumer> waitingCallbacks = new ArrayList<>();

  /** The replicas that confirmed the last round first. */
  private int preferredReplicaMask = ALL_REPLICAS;

  /** Starts rounds at least {@code roundIntervalNanos} apart. */
  public ReadBarrier(NodeContext context, long roundIntervalNanos, BatchSlots slots) {
    this.context = context;
    this.environment = context.environment();
    this.gatewayIndex = context.findGatewayIndex();
    this.probe = new StripeProbe(context);
    this.slots = slots;
    this.pacer = new Pacer(environment, roundIntervalNanos, slots);
    this.resendTimer = new OnDemandTimer(environment, this::resendIfStalled);
    this.roundCount = environment.getMetrics().getCounter("barrier_rounds", "Read barrier rounds");
    this.stripeChangeCount =
        environment
            .getMetrics()
            .getCounter("barrier_stripe_changes", "Rounds restarted at another stripe");
    environment.addMessageHandler(Watermark.class, this::handleWatermark);
    environment.addMessageHandler(Confirm.class, this::handleConfirm);
    environment.addFlushHandler(FlushStage.BARRIER_ROUNDS, this::startRoundIfDue);
    context.layouts().addListener(_ -> abandonRounds());
  }

  /** Passes the last released offset to {@code callback}, however long that takes. */
  public void requestBarrier(LongConsumer callback) {
    waitingCallbacks.add(callback);
  }

  /** Returns how long the oldest round has been running, or 0. */
  public long getRoundAgeNanos() {
    return rounds.isEmpty() ? 0 : environment.getNanoTime() - rounds.getFirst().startNanos;
  }

  private void startRoundIfDue() {
    if (rounds.size() < MAX_ROUND_COUNT
        && !waitingCallbacks.isEmpty()
        && context.layouts().getLayout().isBootstrapped()
        && pacer.tryStartBatch(waitingCallbacks.size())) {
      var round =
          new Round(
              environment.createRequestId(),
              environment.getNanoTime(),
              selectStripeIndex(),
              waitingCallbacks);
      waitingCallbacks = new ArrayList<>();
      rounds.addLast(round);
      roundCount.increment();
      sendRequests(round, preferredReplicaMask);
      resendTimer.arm(HEDGE_DELAY_NANOS);
    }
  }

  /** Any stripe will do, if it stays the same within a round. */
  private int selectStripeIndex() {
    int stripeIndex = probe.findStripeIndex(gatewayIndex);
    return stripeIndex != StripeProbe.NO_STRIPE
        ? stripeIndex
        : Layout.getStripeIndex(gatewayIndex, context.layouts().getLayout().stripes().size());
  }

  private Group getStripe(Round round) {
    return context.layouts().getLayout().stripes().get(round.stripeIndex);
  }

  private void sendRequests(Round round, int replicaMask) {
    Layout layout = context.layouts().getLayout();
    environment
        .getPeer(layout.sequencer().nodeId())
        .send(new WatermarkRequest(layout.epoch(), round.requestId));
    List<Member> replicas = getStripe(round).members();
    for (int index = 0; index < replicas.size(); index++) {
      if ((replicaMask & 1 << index) != 0) {
        environment
            .getPeer(replicas.get(index).nodeId())
            .send(new ConfirmRequest(layout.epoch(), round.requestId));
      }
    }
  }

  private void resendIfStalled() {
    if (rounds.isEmpty()) {
      return;
    }
    long nowNanos = environment.getNanoTime();
    Round oldest = rounds.getFirst();
    if (isConfirmationOverdue(nowNanos) && tryLeaveStripe(nowNanos)) {
      return;
    }
    if (nowNanos >= oldest.resendNanos) {
      oldest.resendNanos = nowNanos + Timing.RETRY_INTERVAL_NANOS;
      sendRequests(rounds.getLast(), ALL_REPLICAS);
    }
    resendTimer.arm(Math.min(HEDGE_DELAY_NANOS, oldest.resendNanos - nowNanos));
  }

  /** Only the newest round is resent, so all callers depend on its confirmation. */
  private boolean isConfirmationOverdue(long nowNanos) {
    return !isConfirmed(rounds.getLast())
        && rounds.stream()
            .anyMatch(round ->
                !isConfirmed(round) && nowNanos - round.startNanos >= Timing.RETRY_INTERVAL_NANOS);
  }

  /** A link can fail again after it has answered a probe, so such an answer expires. */
  private boolean tryLeaveStripe(long nowNanos) {
    if (probe.reachesStripe(rounds.getLast().stripeIndex)) {
      var _ = probe.tryStartProbe(nowNanos - Timing.RETRY_INTERVAL_NANOS);
      return false;
    }
    if (probe.findStripeIndex(gatewayIndex) == StripeProbe.NO_STRIPE) {
      return false;
    }
    stripeChangeCount.increment();
    abandonRounds();
    return true;
  }

  private void abandonRounds() {
    while (!rounds.isEmpty()) {
      waitingCallbacks.addAll(0, rounds.removeLast().callbacks);
    }
    preferredReplicaMask = ALL_REPLICAS;
  }

  private @Nullable Round findRound(long requestId) {
    for (Round round : rounds) {
      if (round.requestId == requestId) {
        return round;
      }
    }
    return null;
  }

  private void handleWatermark(Peer unusedSender, Watermark reply) {
    Round round = findRound(reply.requestId());
    if (round != null) {
      slots.recordRoundTrip(environment.getNanoTime() - round.startNanos);
      round.watermark = reply.watermark();
      finishIfConfirmed(round);
    }
  }

  private void handleConfirm(Peer unusedSender, Confirm reply) {
    Round round = findRound(reply.requestId());
    if (round != null && !isConfirmed(round)) {
      int replicaIndex = getStripe(round).getIndex(reply.replica());
      if (replicaIndex >= 0) {
        round.confirmationMask |= 1 << replicaIndex;
        finishIfConfirmed(round);
      }
    }
  }

  private boolean isConfirmed(Round round) {
    int quorumSize = context.layouts().getLayout().getQuorumSize();
    return Integer.bitCount(round.confirmationMask) >= quorumSize;
  }

  private void finishIfConfirmed(Round round) {
    if (round.watermark >= Layout.FIRST_OFFSET && isConfirmed(round)) {
      preferredReplicaMask = round.confirmationMask;
      while (rounds.contains(round)) {
        for (LongConsumer callback : rounds.removeFirst().callbacks) {
          callback.accept(round.watermark - 1);
        }
      }
    }
  }
}
