package io.sealstore.log.client;

import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.protocol.message.LogMessage.ConfirmRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Timing;
import java.util.List;

/**
 * Knows at which stripes this node reaches a quorum. All count as reachable until a request fails,
 * and then each must answer a probe. The probe follows that request on the same connections, so it
 * is answered only once they have drained. The result is a hint, on which no safety rule depends.
 */
final class StripeProbe {
  static final int NO_STRIPE = -1;

  private final NodeContext context;
  private final Environment environment;
  private final OnDemandTimer resendTimer;
  private final Counter probeCount;
  private int[] replicaMasksByStripe = {};
  private int unreachableCount;
  private Runnable onStripeReached = () -> {};
  private long requestId;
  private long startNanos = Long.MIN_VALUE;

  StripeProbe(NodeContext context) {
    this.context = context;
    this.environment = context.environment();
    this.resendTimer = new OnDemandTimer(environment, this::sendRequests);
    this.probeCount =
        environment.getMetrics().getCounter("stripe_probes", "Tests of the links to all stripes");
    environment.addMessageHandler(Confirm.class, (_, reply) -> handleConfirm(reply));
    context.layouts().addListener(_ -> restartIfRunning());
  }

  /** Starts a probe and returns true, unless one has started since the failed request was sent. */
  boolean tryStartProbe(long failedSendNanos) {
    return tryStartProbe(failedSendNanos, () -> {});
  }

  /** Also runs {@code onStripeReached} for each stripe that answers the new probe. */
  boolean tryStartProbe(long failedSendNanos, Runnable onStripeReached) {
    if (failedSendNanos <= startNanos) {
      return false;
    }
    this.onStripeReached = onStripeReached;
    startProbe();
    return true;
  }

  boolean reachesAllStripes() {
    return unreachableCount == 0;
  }

  boolean reachesStripe(int stripeIndex) {
    return unreachableCount == 0
        || Integer.bitCount(replicaMasksByStripe[stripeIndex]) >= getLayout().getQuorumSize();
  }

  /** Returns the first reachable stripe from {@code preferredIndex} on, or {@link #NO_STRIPE}. */
  int findStripeIndex(long preferredIndex) {
    int stripeCount = getLayout().stripes().size();
    for (int distance = 0; distance < stripeCount; distance++) {
      int stripeIndex = Layout.getStripeIndex(preferredIndex + distance, stripeCount);
      if (reachesStripe(stripeIndex)) {
        return stripeIndex;
      }
    }
    return NO_STRIPE;
  }

  private Layout getLayout() {
    return context.layouts().getLayout();
  }

  private void restartIfRunning() {
    if (unreachableCount > 0) {
      startProbe();
    }
  }

  private void startProbe() {
    probeCount.increment();
    requestId = environment.createRequestId();
    startNanos = environment.getNanoTime();
    unreachableCount = getLayout().stripes().size();
    replicaMasksByStripe = new int[unreachableCount];
    sendRequests();
  }

  private void sendRequests() {
    List<Group> stripes = getLayout().stripes();
    for (int stripeIndex = 0; stripeIndex < stripes.size(); stripeIndex++) {
      if (!reachesStripe(stripeIndex)) {
        environment.sendToGroup(
            stripes.get(stripeIndex), new ConfirmRequest(getLayout().epoch(), requestId));
        resendTimer.arm(Timing.RETRY_INTERVAL_NANOS);
      }
    }
  }

  private void handleConfirm(Confirm reply) {
    if (reply.requestId() != requestId) {
      return;
    }
    int stripeIndex = getLayout().findStripeIndex(reply.replica());
    if (stripeIndex >= 0 && !reachesStripe(stripeIndex)) {
      Group stripe = getLayout().stripes().get(stripeIndex);
      replicaMasksByStripe[stripeIndex] |= 1 << stripe.getIndex(reply.replica());
      if (reachesStripe(stripeIndex)) {
        unreachableCount--;
        onStripeReached.run();
      }
    }
  }
}
