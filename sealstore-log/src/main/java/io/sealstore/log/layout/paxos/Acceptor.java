package io.sealstore.log.layout.paxos;

import io.sealstore.protocol.log.Ballot;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.Accept;
import io.sealstore.protocol.message.LayoutMessage.Accepted;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LayoutMessage.Preempted;
import io.sealstore.protocol.message.LayoutMessage.Prepare;
import io.sealstore.protocol.message.LayoutMessage.Promise;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Peer;

/**
 * The Paxos acceptor of the instance that decides the successor of the newest known layout.
 *
 * <p>A spare answers {@link Prepare} too. Its promise counts in no quorum, but shows that it has
 * stored the layout and its start record, so that the next layout may name it.
 */
public final class Acceptor {
  private final Member self;
  private final AcceptorStore store;
  private final RestartQuery restartQuery;
  private final Metrics.Counter oldInstanceCounter;

  public Acceptor(Environment environment, AcceptorStore store, RestartQuery restartQuery) {
    self = environment.getSelf();
    this.store = store;
    this.restartQuery = restartQuery;
    oldInstanceCounter =
        environment
            .getMetrics()
            .getCounter(
                "layout_old_instance_requests", "Paxos requests answered with a later layout");
    environment.addMessageHandler(Prepare.class, this::handlePrepare);
    environment.addMessageHandler(Accept.class, this::handleAccept);
  }

  private void handlePrepare(Peer sender, Prepare request) {
    if (!admitRequest(sender, request.epoch(), request.ballot())) {
      return;
    }
    AcceptorState state = store.getState();
    if (!request.ballot().equals(state.promisedBallot())) {
      store.setState(state.withPromise(request.ballot()));
    }
    store.sendAfterSync(
        sender,
        new Promise(
            request.epoch(),
            request.ballot(),
            self,
            state.hasStartRecord(self.nodeId()),
            state.acceptedBallot(),
            state.acceptedLayout()));
  }

  private void handleAccept(Peer sender, Accept request) {
    if (!admitRequest(sender, request.epoch(), request.ballot())) {
      return;
    }
    AcceptorState state = store.getState();
    if (!request.ballot().equals(state.acceptedBallot())) {
      store.setState(state.withAcceptedLayout(request.ballot(), request.layout()));
    }
    store.sendAfterSync(
        sender,
        new Accepted(request.epoch(), request.ballot(), self, state.hasStartRecord(self.nodeId())));
  }

  /** Returns whether to vote. The proposer repeats a request that comes too early. */
  private boolean admitRequest(Peer sender, long epoch, Ballot ballot) {
    if (!store.isLoaded()) {
      return false;
    }
    AcceptorState state = store.getState();
    if (epoch < state.layout().epoch()) {
      oldInstanceCounter.increment();
      sender.send(new NewLayout(state.layout()));
      return false;
    }
    if (epoch > state.layout().epoch() || restartQuery.isPending()) {
      return false;
    }
    if (ballot.compareTo(state.promisedBallot()) < 0) {
      sender.send(new Preempted(epoch, state.promisedBallot()));
      return false;
    }
    return true;
  }
}
