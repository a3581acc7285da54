package io.sealstore.simulator.workload;

import static java.util.Objects.requireNonNull;

import io.sealstore.client.IdempotencyKey;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply;
import io.sealstore.protocol.message.ClientMessage.CloseKeyRequest;
import io.sealstore.simulator.runtime.Transmission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Groups each client's calls with an idempotency key into requests, by the rules of client.md. A
 * client may return a commit whose key has expired only to a call of the same request.
 */
final class RepeatOracle {
  private record RequestName(String clientId, String keyName, OptionalLong fingerprint) {}

  private record KeyName(String clientId, String keyName) {}

  private record ClosureId(String clientId, long requestId) {}

  private static final class Request {
    final List<Operation> calls = new ArrayList<>();
    final Set<Long> duplicatePositions = new HashSet<>();
    OptionalLong unknownReportNanos = OptionalLong.empty();
    boolean isAnswered;
    long maxLifetimeNanos;

    boolean isOpen(long nowNanos) {
      return calls.stream().anyMatch(Operation::isRunning)
          || (unknownReportNanos.isPresent()
              && (!isAnswered || nowNanos - unknownReportNanos.getAsLong() < maxLifetimeNanos));
    }
  }

  private final Map<RequestName, Request> lastRequestsByName = new HashMap<>();
  private final Map<Operation, Request> requestsByCall = new HashMap<>();
  private final Map<ClosureId, KeyName> keysByClosure = new HashMap<>();

  /** For each key, the last call that had begun when the log last found its limit passed. */
  private final Map<KeyName, Long> lastCallIdsAtLimit = new HashMap<>();

  private long lastCallId;

  /** {@code call} must have an idempotency key. */
  void beginCall(Operation call) {
    IdempotencyKey key = requireNonNull(call.idempotencyKey);
    Request request =
        lastRequestsByName.compute(
            new RequestName(call.clientId, key.name(), key.fingerprint()),
            (_, last) -> last != null && last.isOpen(call.startNanos) ? last : new Request());
    request.calls.add(call);
    request.maxLifetimeNanos = Math.max(request.maxLifetimeNanos, key.lifetime().toNanos());
    requestsByCall.put(call, request);
    lastCallId = call.id;
  }

  void reportUnknown(Operation call, long nowNanos, boolean isForgotten) {
    Request request = getRequest(call);
    request.unknownReportNanos = OptionalLong.of(nowNanos);
    request.isAnswered = isForgotten;
  }

  /** {@code call} has committed at {@code position}, or is a duplicate of it. */
  void reportResult(Operation call, long position) {
    getRequest(call).isAnswered = true;
    getRequest(call).duplicatePositions.add(position);
  }

  /** Returns whether {@code call} may be a duplicate of {@code position} without that record. */
  boolean mayRememberCommit(Operation call, long position) {
    Request request = getRequest(call);
    var key = new KeyName(call.clientId, requireNonNull(call.idempotencyKey).name());
    return lastCallIdsAtLimit.getOrDefault(key, 0L) >= call.id
        && (request.duplicatePositions.contains(position)
            || request.calls.stream().anyMatch(other -> other.commitPosition == position));
  }

  void observeSend(Transmission sent) {
    if (sent.message() instanceof CloseKeyRequest closure) {
      keysByClosure.put(
          new ClosureId(sent.senderId(), closure.requestId()),
          new KeyName(sent.senderId(), closure.key().name()));
    } else if (sent.message() instanceof CloseKeyReply reply
        && reply.status() == CloseKeyReply.Status.FORGOTTEN) {
      KeyName key = keysByClosure.get(new ClosureId(sent.receiverId(), reply.requestId()));
      lastCallIdsAtLimit.put(requireNonNull(key), lastCallId);
    }
  }

  private Request getRequest(Operation call) {
    return requireNonNull(requestsByCall.get(call));
  }
}
