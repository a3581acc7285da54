package io.sealstore.log.layout;

import io.sealstore.protocol.log.Ballot;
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
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Both Paxos phases of one ballot, in the instance that decides the successor of a layout. */
final class Proposer {
  private final Layout layout;
  private final Ballot ballot;
  private final BiConsumer<String, Message> sender;
  private final Map<String, Member> promisers = new HashMap<>();
  private final Map<String, Member> accepters = new HashMap<>();
  private Ballot highestAcceptedBallot = Ballot.NONE;
  private @Nullable Layout highestAcceptedLayout;

  Proposer(Layout layout, Ballot ballot, BiConsumer<String, Message> sender) {
    this.layout = layout;
    this.ballot = ballot;
    this.sender = sender;
  }

  /** Sends {@link Prepare} to those of {@code nodeIds} that have not promised. */
  void sendPrepare(Collection<String> nodeIds) {
    sendToRemaining(nodeIds, promisers, new Prepare(layout.epoch(), ballot));
  }

  void handlePromise(Promise promise) {
    if (promise.epoch() != layout.epoch() || !promise.ballot().equals(ballot)) {
      return;
    }
    if (!hasPromiseQuorum() && promise.acceptedBallot().compareTo(highestAcceptedBallot) > 0) {
      highestAcceptedBallot = promise.acceptedBallot();
      highestAcceptedLayout = promise.acceptedLayout();
    }
    promisers.putIfAbsent(promise.acceptor().nodeId(), promise.acceptor());
  }

  boolean hasPromised(Member server) {
    return server.equals(promisers.get(server.nodeId()));
  }

  boolean hasPromiseQuorum() {
    return RecoveryQuorum.isReached(layout.layoutServers(), layout.tolerance(), promisers::get);
  }

  /** Returns the layout that phase 1 obliges this ballot to propose, or null if any is allowed. */
  @Nullable Layout getRequiredProposal() {
    return highestAcceptedLayout;
  }

  /** Sends {@link Accept} to the servers that have not accepted, always with the same proposal. */
  void sendAccept(Layout proposal) {
    sendToRemaining(
        layout.layoutServers().getNodeIds(),
        accepters,
        new Accept(layout.epoch(), ballot, proposal));
  }

  void handleAccepted(Accepted accepted) {
    if (accepted.epoch() == layout.epoch() && accepted.ballot().equals(ballot)) {
      accepters.putIfAbsent(accepted.acceptor().nodeId(), accepted.acceptor());
    }
  }

  boolean isDecided() {
    return RecoveryQuorum.isReached(layout.layoutServers(), layout.tolerance(), accepters::get);
  }

  boolean isPreemptedBy(Preempted reply) {
    return reply.epoch() == layout.epoch() && reply.promisedBallot().compareTo(ballot) > 0;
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
