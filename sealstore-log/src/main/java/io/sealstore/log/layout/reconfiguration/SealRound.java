package io.sealstore.log.layout.reconfiguration;

import static io.sealstore.log.Invariants.checkInvariant;

import io.sealstore.log.layout.cluster.RecoveryQuorum;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.Seal;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.protocol.message.Message;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends {@link Seal} and collects the replies, of members and of spares. */
final class SealRound {
  private final Layout layout;
  private final RecoveryQuorum quorum;
  private final long requestId;
  private final BiConsumer<String, Message> sender;
  private final Map<String, Sealed> replies = new TreeMap<>();

  SealRound(
      Layout layout, RecoveryQuorum quorum, long requestId, BiConsumer<String, Message> sender) {
    this.layout = layout;
    this.quorum = quorum;
    this.requestId = requestId;
    this.sender = sender;
  }

  /** Sends {@link Seal} to those of {@code nodeIds} that have not replied. */
  void sendSeal(Collection<String> nodeIds) {
    var seal = new Seal(requestId, layout.epoch());
    for (String nodeId : nodeIds) {
      if (!replies.containsKey(nodeId)) {
        sender.accept(nodeId, seal);
      }
    }
  }

  /**
   * The entries and the trim of another history must not enter the log. Their node exits (rule 16).
   */
  void handleSealed(Sealed reply) {
    if (reply.requestId() == requestId && !layout.provesLoss(reply.witness())) {
      replies.putIfAbsent(reply.replica().nodeId(), reply);
    }
  }

  boolean hasReplied(String nodeId) {
    return replies.containsKey(nodeId);
  }

  /** Returns whether exactly this incarnation has the start record of the next epoch. */
  boolean hasReplied(Member replica) {
    return replica.equals(findReplier(replica.nodeId()));
  }

  boolean hasRecoveryQuorums() {
    return hasRecoveryQuorumsWith(_ -> null);
  }

  /** Also counts the incarnations that {@code findMember} returns as if they had replied. */
  boolean hasRecoveryQuorumsWith(Function<String, @Nullable Member> findMember) {
    return layout.stripes().stream()
        .allMatch(stripe ->
            quorum.isReachedForSeal(
                layout,
                stripe,
                nodeId -> hasReplied(nodeId) ? findReplier(nodeId) : findMember.apply(nodeId)));
  }

  /** Returns why the replies must not become the next layout. */
  Optional<Problem> findRefusal() {
    for (Sealed reply : replies.values()) {
      // The next layout has been decided. If this refusal lasts, every layout server has lost it.
      if (reply.highestEpoch() > layout.epoch()) {
        return Optional.of(
            new Problem(
                "Storage node=%s holds data of epoch=%s, but the layout servers know only epoch=%s."
                    .formatted(reply.replica().nodeId(), reply.highestEpoch(), layout.epoch()),
                RecoveryQuorum.LOST_DISKS_REMEDY));
      }
    }
    return IntStream.range(0, layout.stripes().size())
        .mapToObj(index ->
            quorum.findRefusal(
                "stripe " + index,
                layout,
                layout.stripes().get(index),
                this::findReplier,
                this::lacksStartRecord))
        .flatMap(Optional::stream)
        .findFirst();
  }

  SealMerge mergeReplies(long witnessedOffset) {
    checkInvariant(hasRecoveryQuorums(), "replies=%s are no recovery quorum", replies.keySet());
    var merge =
        new SealMerge(
            layout,
            layout.stripes().stream()
                .map(stripe ->
                    stripe.getNodeIds().stream()
                        .map(replies::get)
                        .filter(Objects::nonNull)
                        .toList())
                .toList(),
            witnessedOffset);
    if (!layout.stripes().stream()
        .allMatch(stripe -> RecoveryQuorum.hasNamedSealQuorum(layout, stripe, this::findReplier))) {
      merge.endTimeline();
    }
    return merge;
  }

  private @Nullable Member findReplier(String nodeId) {
    Sealed reply = replies.get(nodeId);
    return reply == null ? null : reply.replica();
  }

  private boolean lacksStartRecord(Member member) {
    Sealed reply = replies.get(member.nodeId());
    return reply != null && !reply.hasStartRecord(member);
  }
}
