package io.sealstore.transaction.gateway.commit;

import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.protocol.message.ClientMessage.ReserveReply;
import io.sealstore.protocol.message.ClientMessage.ReserveReply.Status;
import io.sealstore.protocol.message.ClientMessage.ReserveRequest;
import io.sealstore.protocol.message.ClientMessage.UnreserveRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.message.ReaderMessage.RelayedRelease;
import io.sealstore.protocol.message.ReaderMessage.RelayedReserve;
import io.sealstore.protocol.message.ReaderMessage.ReservationDecision;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.Claim;
import io.sealstore.transaction.gateway.admission.AdmissionControl;
import io.sealstore.transaction.gateway.admission.ClientCall;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Connects clients with the sequencer's reservation queue. A request is a long poll that the client
 * repeats, which also recovers from a lost message and from a new sequencer.
 */
final class ReservationRelay {
  private static final long SWEEP_INTERVAL_NANOS = ReserveReply.MAX_POLL_NANOS / 2;

  private record Poll(long reservationId, Claim claim, ClientCall call, long startNanos) {}

  private final NodeContext context;
  private final Environment environment;
  private final AdmissionControl admission;
  private final PinWriter pins;
  private final OnDemandTimer sweepTimer;
  private final Map<Long, Poll> pollsById = new LinkedHashMap<>();

  ReservationRelay(NodeContext context, AdmissionControl admission, PinWriter pins) {
    this.context = context;
    this.environment = context.environment();
    this.admission = admission;
    this.pins = pins;
    this.sweepTimer = new OnDemandTimer(environment, this::endOldPolls);
  }

  void addHandlers() {
    environment.addMessageHandler(ReserveRequest.class, this::handleRequest);
    environment.addMessageHandler(UnreserveRequest.class, this::handleRelease);
    environment.addMessageHandler(
        ReservationDecision.class,
        (_, decision) -> endPoll(decision.reservationId(), decision.status(), decision.position()));
    environment.addDisconnectHandler(this::handleDisconnect);
    context.layouts().addListener(_ -> endPolls(_ -> true));
  }

  private void handleRequest(Peer client, ReserveRequest request) {
    ClientCall call =
        admission.admitRequest(
            admission.getSession(client),
            ClientCall.Kind.LONG_POLL,
            request.requestId(),
            request.priority(),
            /* isContinuation= */ true,
            request.claim().reads().getSizeBytes());
    if (call != null) {
      long id = request.reservationId();
      endPoll(id, Status.WAITING, 0);
      pollsById.put(id, new Poll(id, request.claim(), call, environment.getNanoTime()));
      sweepTimer.arm(SWEEP_INTERVAL_NANOS);
      sendToSequencer(new RelayedReserve(request));
    }
  }

  private void handleRelease(Peer unusedClient, UnreserveRequest release) {
    pins.endPin(release.reservationId());
    sendToSequencer(new RelayedRelease(release));
  }

  /** Each waiter of a client that has crashed would otherwise hold up its keys for a lease. */
  private void handleDisconnect(Peer peer) {
    // The last one goes first, so that no release grants the next of them.
    for (Poll poll : endPolls(poll -> poll.call().session().client.equals(peer)).reversed()) {
      sendToSequencer(
          new RelayedRelease(
              new UnreserveRequest(0, poll.reservationId(), /* hasDeclined= */ false)));
    }
  }

  private void endOldPolls() {
    long nowNanos = environment.getNanoTime();
    endPolls(poll -> nowNanos - poll.startNanos() >= SWEEP_INTERVAL_NANOS);
    if (!pollsById.isEmpty()) {
      sweepTimer.arm(SWEEP_INTERVAL_NANOS);
    }
  }

  private List<Poll> endPolls(Predicate<Poll> isSelected) {
    List<Poll> polls = pollsById.values().stream().filter(isSelected).toList();
    polls.forEach(poll -> endPoll(poll.reservationId(), Status.WAITING, 0));
    return polls;
  }

  private void endPoll(long reservationId, Status status, long position) {
    Poll poll = pollsById.remove(reservationId);
    if (poll == null) {
      return;
    }
    ClientCall call = poll.call();
    LongConsumer sender =
        pinPosition ->
            call.sendReply(
                new ReserveReply(call.requestId(), status, Math.max(position, pinPosition)));
    if (status == Status.GRANTED && pins.needsPin(poll.claim().reads())) {
      pins.startPin(call, reservationId, poll.claim().reads(), sender);
    } else {
      sender.accept(0);
    }
  }

  private void sendToSequencer(Message message) {
    if (context.layouts().getLayout().isBootstrapped()) {
      environment.getPeer(context.layouts().getLayout().sequencer().nodeId()).send(message);
    }
  }
}
