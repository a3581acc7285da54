package io.sealstore.log.client;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.LogMessage.SubscribeEntries;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Keeps one replica of each stripe pushing its new entries to this node. */
final class PushSubscriptions {

  private final NodeContext context;
  private final Environment environment;
  private final TagRange tags;
  private final long subscriptionId;
  private final List<String> sourceNodeIds = new ArrayList<>();
  private boolean isActive;
  private long nextSwitchNanos;
  private long nextReturnNanos = Long.MIN_VALUE;

  PushSubscriptions(NodeContext context, TagRange tags) {
    this.context = context;
    this.environment = context.environment();
    this.tags = tags;
    this.subscriptionId = environment.createRequestId();
    context.layouts().addListener(_ -> renewSubscriptions());
    environment.scheduleRepeatedly(
        Timing.RETRY_INTERVAL_NANOS,
        () -> {
          returnToOwnSite();
          renewSubscriptions();
        });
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
    if (!sourceNodeId.isEmpty()
        && !sourceNodeId.equals(nodeId)
        && environment.getNanoTime() >= nextSwitchNanos
        && context.layouts().getLayout().getOwners(stripeIndex).hasNode(nodeId)) {
      // A switch itself misses a few pushes, which must not cause the next switch.
      nextSwitchNanos = environment.getNanoTime() + Timing.POLL_INTERVAL_NANOS;
      sourceNodeIds.set(stripeIndex, nodeId);
      sendSubscription(nodeId, true);
      sendSubscription(sourceNodeId, false);
    }
  }

  /** A replica of this site may have joined or recovered. Otherwise a fetch switches again. */
  private void returnToOwnSite() {
    if (!isActive || environment.getNanoTime() < nextReturnNanos) {
      return;
    }
    nextReturnNanos = environment.getNanoTime() + Timing.REFRESH_INTERVAL_NANOS;
    List<Group> stripes = context.layouts().getLayout().stripes();
    Set<String> localIds = context.listLocalNodeIds(Role.STORAGE);
    for (int index = 0; index < Math.min(stripes.size(), sourceNodeIds.size()); index++) {
      if (!localIds.contains(sourceNodeIds.get(index))
          && stripes.get(index).getNodeIds().stream().anyMatch(localIds::contains)) {
        sendSubscription(sourceNodeIds.set(index, ""), false);
      }
    }
  }

  private String drawSourceId(List<String> memberIds) {
    List<String> localIds =
        memberIds.stream().filter(context.listLocalNodeIds(Role.STORAGE)::contains).toList();
    List<String> nodeIds = localIds.isEmpty() ? memberIds : localIds;
    return nodeIds.get(environment.getRandom().nextInt(nodeIds.size()));
  }

  private void renewSubscriptions() {
    List<Group> stripes = context.layouts().getLayout().stripes();
    while (sourceNodeIds.size() > stripes.size()) {
      sourceNodeIds.removeLast();
    }
    if (!isActive) {
      return;
    }
    for (int stripeIndex = 0; stripeIndex < stripes.size(); stripeIndex++) {
      List<String> memberIds = stripes.get(stripeIndex).getNodeIds();
      if (stripeIndex == sourceNodeIds.size()) {
        sourceNodeIds.add("");
      }
      if (!memberIds.contains(sourceNodeIds.get(stripeIndex))) {
        sourceNodeIds.set(stripeIndex, drawSourceId(memberIds));
      }
      sendSubscription(sourceNodeIds.get(stripeIndex), true);
    }
  }

  private void sendSubscription(String nodeId, boolean isSubscribed) {
    environment.getPeer(nodeId).send(new SubscribeEntries(subscriptionId, isSubscribed, tags));
  }
}
