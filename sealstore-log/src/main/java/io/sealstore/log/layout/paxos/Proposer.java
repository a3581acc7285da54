package io.sealstore.log.layout.paxos;

import static io.sealstore.log.Invariants.checkInvariant;

import io.sealstore.log.layout.cluster.RecoveryQuorum;
import io.sealstore.protocol.log.Ballot;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.Accept;
import io.sealstore.protocol.message.LayoutMessage.Accepted;
import io.sealstore.protocol.message.LayoutMessage.Preempted;
import io.sealstore.protocol.message.LayoutMessage.Prepare;
import io.sealstore.protocol.message.LayoutMessage.Promise;
import io.sealstore.protocol.message.Message;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Both Paxos phases of one ballot, in the instance that decides the successor of a layout. */
public final class Proposer {
  private final Layout layout;
  private final RecoveryQuorum quorum;
  private final Ballot ballot;
  private final BiConsumer<String, Message> sender;
  private final Map<String, Member> promisers = new HashMap<>();
  private final Map<String, Member> accepters = new HashMap<>();
  private final Set<String> idsWithoutStartRecord = new HashSet<>();
  private Ballot highestAcceptedBallot = Ballot.NONE;
  private @Nullable Layout highestAcceptedLayout;
  private @Nullable Layout sentProposal;

  public Proposer(
      Layout layout, RecoveryQuorum quorum, Ballot ballot, BiConsumer<String, Message> sender) {
    this.layout = layout;
    this.quorum = quorum;
    this.ballot = ballot;
    this.sender = sender;
  }

  /** Sends {@link Prepare} to those of {@code nodeIds} that have not promised. */
  public void sendPrepare(Collection<String> nodeIds) {
    sendToRemaining(nodeIds, promisers, new Prepare(layout.epoch(), ballot));
  }

  public void handlePromise(Promise promise) {
    if (promise.epoch() != layout.epoch() || !promise.ballot().equals(ballot)) {
      return;
    }
    if (promise.acceptedBallot().compareTo(highestAcceptedBallot) > 0) {
      highestAcceptedBallot = promise.acceptedBallot();
      highestAcceptedLayout = promise.acceptedLayout();
    }
    recordVote(promisers, promise.acceptor(), promise.hasStartRecord());
  }

  public boolean hasPromised(Member server) {
    return server.equals(promisers.get(server.nodeId()));
  }

  /** Returns whether {@code nodeId} has voted in the current Paxos phase. */
  public boolean hasVoted(String nodeId) {
    return (sentProposal == null ? promisers : accepters).containsKey(nodeId);
  }

  public boolean hasPromiseQuorum() {
    return hasQuorum(promisers);
  }

  /** Returns the layout that phase 1 obliges this ballot to propose, or null if any is allowed. */
  public @Nullable Layout getRequiredProposal() {
    return highestAcceptedLayout;
  }

  /** Sends {@link Accept} to the servers that have not accepted, always with the same proposal. */
  public void sendAccept(Layout proposal) {
    if (sentProposal == null) {

      LayoutInvariants.checkSuccessor(layout, proposal);
      sentProposal = proposal;
    }
    checkInvariant(sentProposal.equals(proposal), "ballot=%s has a second proposal", ballot);
    sendToRemaining(
        layout.layoutServers().getNodeIds(),
        accepters,
        new Accept(layout.epoch(), ballot, proposal));
  }

  public void handleAccepted(Accepted accepted) {
    if (accepted.epoch() == layout.epoch() && accepted.ballot().equals(ballot)) {
      recordVote(accepters, accepted.acceptor(), accepted.hasStartRecord());
    }
  }

  public boolean isDecided() {
    return hasQuorum(accepters);
  }

  /** Returns why the votes cannot form a quorum with a member that is declared lost (rule 4). */
  public Optional<Problem> findRefusal() {
    return findRefusal(promisers);
  }

  public boolean isPreemptedBy(Preempted reply) {
    return reply.epoch() == layout.epoch() && reply.promisedBallot().compareTo(ballot) > 0;
  }

  private void recordVote(Map<String, Member> voters, Member voter, boolean hasStartRecord) {
    voters.putIfAbsent(voter.nodeId(), voter);
    if (!hasStartRecord && layout.isBootstrapped()) {
      idsWithoutStartRecord.add(voter.nodeId());
    }
  }

  private boolean hasQuorum(Map<String, Member> voters) {
    return quorum.isReached(layout, layout.layoutServers(), voters::get)
        && findRefusal(voters).isEmpty();
  }

  private Optional<Problem> findRefusal(Map<String, Member> voters) {
    return quorum.findRefusal(
        "the layout servers", layout, layout.layoutServers(), voters::get, this::lacksStartRecord);
  }

  private boolean lacksStartRecord(Member member) {
    return idsWithoutStartRecord.contains(member.nodeId());
  }

  private void sendToRemaining(
      Collection<String> nodeIds, Map<String, Member> repliers, Message request) {
    for (String nodeId : nodeIds) {
      if (!repliers.containsKey(nodeId)) {
        sender.accept(nodeId, request);
      }
    }
  }
}
