package io.sealstore.client.internal.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.log.SignedTerm;
import io.sealstore.protocol.log.Witness;
import io.sealstore.protocol.message.AdminMessage.WitnessReply;
import io.sealstore.protocol.message.AdminMessage.WitnessRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds the latest {@link Witness} of one thread's clients (rule 16). It is the first message of
 * each connection, and is renewed soon after a request has been served.
 */
final class WitnessKeeper {
  private static final long RENEWAL_DELAY_NANOS = MILLISECONDS.toNanos(500);

  private final Environment environment;
  private final Predicate<Peer> isOpen;
  private Witness witness = Witness.NONE;

  /** Deposes a former primary that this client reaches (rule 19). */
  private SignedTerm term = SignedTerm.NONE;

  /** The last to have served a request, or null if no renewal is scheduled. */
  private @Nullable Peer servingGateway;

  WitnessKeeper(Environment environment, Predicate<Peer> isOpen) {
    this.environment = environment;
    this.isOpen = isOpen;
    environment.addMessageHandler(WitnessReply.class, (unused, reply) -> keepWitness(reply));
  }

  void presentWitness(Peer gateway) {
    if (!witness.equals(Witness.NONE) || !term.equals(SignedTerm.NONE)) {
      gateway.send(new WitnessRequest(0, witness, term));
    }
  }

  void recordServedRequest(Peer gateway) {
    if (environment.getLogId() == LogIds.NONE) {
      return;
    }
    if (servingGateway == null) {
      environment.schedule(RENEWAL_DELAY_NANOS, this::renewWitness);
    }
    servingGateway = gateway;
  }

  private void renewWitness() {
    if (servingGateway != null && isOpen.test(servingGateway)) {
      servingGateway.send(new WitnessRequest(0, witness, term));
    }
    servingGateway = null;
  }

  /** The reply is from the client's log, or from either cluster of its history. */
  private void keepWitness(WitnessReply reply) {
    Witness issued = reply.witness();
    term = reply.term().term() >= term.term() ? reply.term() : term;
    if (issued.logId() != LogIds.NONE
        && environment.getLogId() != LogIds.NONE
        && (issued.logId() != witness.logId() || issued.offset() >= witness.offset())) {
      witness = issued;
    }
  }
}
