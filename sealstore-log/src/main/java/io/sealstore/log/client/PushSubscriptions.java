package io.sealstore.log.client;

import io.sealstore.protocol.runtime.Knob;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.LogMessage.SubscribeEntries;
import io.sealstore.protocol.runtime.Environment;
import java.util.ArrayList;
import java.util.List;

/** Keeps one replica of each stripe pushing its new entries to this node. */
final class PushSubscriptions {
  private static final long RENEW_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  /** A switch itself misses a few pushes, which must not cause the next switch. */
  private static final long MIN_SWITCH_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private final NodeContext context;
  private final Environment environment;
  private final TagRange tags;
  private final long subscriptionId;
  private final List<String> sourceNodeIds = new ArrayList<>();
  private boolean isActive;
  private long nextSwitchNanos;

  PushSubscriptions(NodeContext context, TagRange tags) {
    this.context = context;
    this.environment = context.environment();
    this.tags = tags;
    this.subscriptionId = environment.createRequestId();
    context.layouts().addListener(_ -> renewSubscriptions());
    environment.scheduleRepeatedly(RENEW_INTERVAL_NANOS, this::renewSubscriptions);
  }

  long getSubscriptionId() {
    return subscriptionId;
  }

  boolean isActive() {
    return isActive;
  }

  void setActive(boolean shouldBeActive) {
    if (isActive != shouldBeActive) {
      isActive = shouldBeActive;
      if (isActive) {
        renewSubscriptions();
      } else {
        sourceNodeIds.forEach(nodeId -> sendSubscription(nodeId, false));
      }
    }
  }

  /** Returns the node that pushes the stripe, or an empty string. */
  String getSourceNodeId(int stripeIndex) {
    return isActive && stripeIndex < sourceNodeIds.size() ? sourceNodeIds.get(stripeIndex) : "";
  }

  /** Subscribes at {@code nodeId}, which has supplied an entry that the source did not push. */
  void switchSource(int stripeIndex, String nodeId) {
    String sourceNodeId = getSourceNodeId(stripeIndex);
    if (Knob.PUSH.value == 0 && !sourceNodeId.isEmpty()
        && !sourceNodeId.equals(nodeId)
        && environment.getNanoTime() >= nextSwitchNanos
        && context.layouts().getLayout().stripes().get(stripeIndex).hasNode(nodeId)) {
      nextSwitchNanos = environment.getNanoTime() + MIN_SWITCH_INTERVAL_NANOS;
      sourceNodeIds.set(stripeIndex, nodeId);
      sendSubscription(nodeId, true);
      sendSubscription(sourceNodeId, false);
    }
  }

  private void renewSubscriptions() {
    if (!isActive) {
      return;
    }
    List<Group> stripes = context.layouts().getLayout().stripes();
    for (int stripeIndex = 0; stripeIndex < stripes.size(); stripeIndex++) {
      List<String> memberIds = stripes.get(stripeIndex).getNodeIds();
      if (stripeIndex == sourceNodeIds.size()) {
        sourceNodeIds.add("");
      }
      if (!memberIds.contains(sourceNodeIds.get(stripeIndex))) {
        sourceNodeIds.set(
            stripeIndex, memberIds.get(environment.getRandom().nextInt(memberIds.size())));
      }
      if (Knob.PUSH.value > 0) {
        String assigned = memberIds.get(Math.floorMod(context.getTopology().getNodeIds(io.sealstore.protocol.Role.READER).indexOf(environment.getSelf().nodeId()) / 4 + stripeIndex, memberIds.size()));
        String previous = sourceNodeIds.set(stripeIndex, assigned);
        if (!previous.equals(assigned)) { sendSubscription(previous, false); }
      }
      sendSubscription(sourceNodeIds.get(stripeIndex), true);
    }
  }

  private void sendSubscription(String nodeId, boolean isSubscribed) {
    environment.getPeer(nodeId).send(new SubscribeEntries(subscriptionId, isSubscribed, tags));
  }
}
