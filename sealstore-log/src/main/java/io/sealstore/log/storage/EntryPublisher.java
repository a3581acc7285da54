package io.sealstore.log.storage;

import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.LogMessage.PushEntry;
import io.sealstore.protocol.message.LogMessage.SubscribeEntries;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Pushes each new entry to the subscribers before its fsync. A congested subscriber misses it. */
final class EntryPublisher {
  private record Subscription(Peer peer, long id, TagRange tags) {}

  /** Equal tags are adjacent, so the replicas of a shard share one copy of its fragments. */
  private static final Comparator<Subscription> TAG_ORDER =
      Comparator.comparingInt((Subscription subscription) -> subscription.tags().from())
          .thenComparingInt(subscription -> subscription.tags().to());

  private final long maxPeerQueueBytes;
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final Counter dropCount;

  EntryPublisher(Environment environment, StorageSettings settings) {
    this.maxPeerQueueBytes = settings.maxPeerQueueBytes();
    this.dropCount =
        environment.getMetrics().getCounter("storage_dropped_pushes", "Pushes to congested peers");
    environment
        .getMetrics()
        .setGauge("storage_subscriptions", "Subscriptions to new entries", subscriptions::size);
    environment.addMessageHandler(SubscribeEntries.class, this::handleSubscribe);
    environment.addDisconnectHandler(
        peer -> subscriptions.removeIf(old -> old.peer().equals(peer)));
  }

  void publishEntry(long epoch, long offset, byte[] entry) {
    TagRange selectedTags = TagRange.ALL;
    byte[] selectedEntry = entry;
    for (int index = 0; index < subscriptions.size(); index++) {
      Subscription subscription = subscriptions.get(index);
      if (subscription.peer().getQueuedBytes() >= maxPeerQueueBytes) {
        dropCount.increment();
        continue;
      }
      if (!subscription.tags().equals(selectedTags)) {
        selectedTags = subscription.tags();
        selectedEntry = Entries.selectFragments(entry, selectedTags);
      }
      subscription.peer().send(new PushEntry(subscription.id(), epoch, offset, selectedEntry));
    }
  }

  private void handleSubscribe(Peer sender, SubscribeEntries request) {
    subscriptions.removeIf(
        old -> old.peer().equals(sender) && old.id() == request.subscriptionId());
    if (request.isActive()) {
      subscriptions.add(new Subscription(sender, request.subscriptionId(), request.tags()));
      subscriptions.sort(TAG_ORDER);
    }
  }
}
