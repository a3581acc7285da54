package io.sealstore.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.codec.MessageCodec;
import io.sealstore.protocol.message.AdminMessage;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.simulator.runtime.Host;
import io.sealstore.simulator.runtime.Simulation;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;

/** A process that sends single requests to chosen nodes, as the command-line tool does. */
public final class Operator {
  private static final long REPLY_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);

  private final Simulation simulation;
  private final Environment environment;
  private final Map<Long, Message> replies = new HashMap<>();

  Operator(Simulation simulation, Host host) {
    this.simulation = simulation;
    this.environment = host.startProcess(simulation::reportFailure).getEnvironment();
    environment.addMessageHandler(
        StoredEntries.class, (_, reply) -> replies.put(reply.requestId(), reply));
    environment.addMessageHandler(
        FileData.class, (_, reply) -> replies.put(reply.requestId(), reply));
    for (Class<?> type : MessageCodec.getMessageTypes()) {
      if (AdminMessage.class.isAssignableFrom(type)) {
        environment.addMessageHandler(
            type.asSubclass(AdminMessage.class),
            (_, reply) -> replies.put(reply.requestId(), reply));
      }
    }
  }

  /** Sends the request that {@code requestFactory} creates from an id, and returns that id. */
  public long sendRequest(String nodeId, LongFunction<Message> requestFactory) {
    long requestId = environment.createRequestId();
    environment.getPeer(nodeId).send(requestFactory.apply(requestId));
    return requestId;
  }

  /** Sends a request and runs the simulation until its reply or a short timeout. */
  public <R extends Message> Optional<R> fetchReply(
      String nodeId, LongFunction<Message> requestFactory, Class<R> replyType) {
    Long requestId = sendRequest(nodeId, requestFactory);
    simulation.runUntil(() -> replies.containsKey(requestId), REPLY_TIMEOUT_NANOS);
    return Optional.ofNullable(replies.remove(requestId))
        .filter(replyType::isInstance)
        .map(replyType::cast);
  }
}
