package io.sealstore.simulator.conformance;

import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.Accept;
import io.sealstore.protocol.message.LayoutMessage.CopyEntry;
import io.sealstore.protocol.message.LayoutMessage.Seal;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.simulator.conformance.Trace.Occurrence;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The reconfiguration that made a decided layout. The log model runs it as its controller, and
 * takes the requests of all other rounds as those of stale controllers.
 *
 * @param startIndex the event that sends the first {@link Seal}
 * @param proposalIndex the event that sends the first {@link Accept} of the layout
 * @param mergedIds the transmissions of the replies up to the recovery quorums
 * @param lateIds those of the later replies, which only make their senders eligible
 */
record DecidingRound(
    int startIndex,
    int proposalIndex,
    Set<Integer> mergedIds,
    Set<Integer> lateIds,
    Set<Long> copyRequestIds) {

  static DecidingRound findRound(Trace trace, Layout sealedLayout, Layout nextLayout) {
    Occurrence<Accept> proposal =
        trace
            .findSends(Accept.class, sent -> Trace.isSameLayout(sent.layout(), nextLayout))
            .getFirst();
    Member controller = proposal.event().actor();
    long requestId =
        trace.findSends(Seal.class, _ -> true).stream()
            .filter(sent -> sent.index() < proposal.index())
            .filter(sent -> sent.event().actor().equals(controller))
            .toList()
            .getLast()
            .message()
            .requestId();
    int startIndex =
        trace.findSends(Seal.class, seal -> seal.requestId() == requestId).getFirst().index();
    Set<Long> copyRequestIds =
        trace.findSends(CopyEntry.class, _ -> true).stream()
            .filter(sent -> startIndex < sent.index() && sent.index() < proposal.index())
            .filter(sent -> sent.event().actor().equals(controller))
            .map(sent -> sent.message().requestId())
            .collect(Collectors.toSet());
    var round =
        new DecidingRound(
            startIndex, proposal.index(), new HashSet<>(), new HashSet<>(), copyRequestIds);
    round.classifyReplies(
        sealedLayout, trace.findDeliveries(Sealed.class, reply -> reply.requestId() == requestId));
    return round;
  }

  /** One named member seals a stripe of two (rule 4). */
  private static boolean isSealQuorum(Group stripe, Collection<Member> repliers) {
    return repliers.stream().filter(stripe::isNamed).count() >= stripe.members().size() - 1
        || Trace.isRecoveryQuorum(stripe, repliers);
  }

  private void classifyReplies(Layout layout, List<Occurrence<Sealed>> replies) {
    Map<String, Member> repliers = new LinkedHashMap<>();
    for (Occurrence<Sealed> reply : replies) {
      boolean isLate =
          layout.stripes().stream().allMatch(stripe -> isSealQuorum(stripe, repliers.values()));
      Member replica = reply.message().replica();
      if (reply.index() < proposalIndex
          && repliers.putIfAbsent(replica.nodeId(), replica) == null) {
        (isLate ? lateIds : mergedIds).add(reply.event().transmissionId());
      }
    }
  }
}
