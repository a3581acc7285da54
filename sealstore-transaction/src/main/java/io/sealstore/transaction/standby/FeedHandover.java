package io.sealstore.transaction.standby;

import io.sealstore.FeedDefinition;
import io.sealstore.Position;
import io.sealstore.protocol.message.AdminMessage.FeedsReply;
import io.sealstore.protocol.transaction.FeedUsage;
import io.sealstore.transaction.standby.RoleChanges.Step;
import io.sealstore.transaction.standby.RoleChanges.Wait;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a switchover from overtaking a named feed. Each cluster trims by its own disks, so the
 * standby can lack changes that the primary still serves.
 */
public final class FeedHandover {
  /** The trim offset of one cluster, and its feeds if a reader has answered. */
  public record Feeds(long trimOffset, Optional<FeedsReply> reply) {}

  private FeedHandover() {}

  /** Returns the step that must replace the handover, if any. */
  public static Optional<Step> findObstacle(Feeds primary, Feeds standby) {
    if (primary.reply().isEmpty() || standby.reply().isEmpty()) {
      return Optional.of(new Wait("no reader of one of the clusters reports the named feeds"));
    }
    List<FeedDefinition> overtakenFeeds =
        standby.reply().get().feeds().stream()
            .filter(FeedUsage::isOvertaken)
            .map(FeedUsage::definition)
            .toList();
    List<String> names =
        primary.reply().get().feeds().stream()
            .filter(feed -> !feed.isOvertaken())
            .filter(feed ->
                overtakenFeeds.contains(feed.definition())
                    || standby.trimOffset()
                        > Math.max(primary.trimOffset(), Position.getOffset(feed.position() + 1)))
            .map(feed -> feed.definition().name())
            .toList();
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Wait(
                "only the primary has the unread changes of feeds="
                    + names
                    + "; let their consumers catch up, or delete them"));
  }
}
