package io.sealstore.client.internal.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.log.LogIds;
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

  /** The last to have served a request, or null if no renewal is scheduled. */
  private @Nullable Peer servingGateway;

  WitnessKeeper(Environment environment, Predicate<Peer> isOpen) {
    this.environment = environment;
    this.isOpen = isOpen;
    environment.addMessageHandler(
        WitnessReply.class, (unused, reply) -> keepWitness(reply.witness()));
  }

  void presentWitness(Peer gateway) {
    if (!witness.equals(Witness.NONE)) {
      gateway.send(new WitnessRequest(0, witness));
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
      servingGateway.send(new WitnessRequest(0, witness));
    }
    servingGateway = null;
  }

  private void keepWitness(Witness issued) {
    if (issued.logId() == environment.getLogId()
        && (issued.logId() != witness.logId() || issued.offset() >= witness.offset())) {
      witness = issued;
    }
  }
}
