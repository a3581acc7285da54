package io.sealstore.transaction.gateway;

import io.sealstore.Key;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.Priority;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the requests in flight. A request stays in flight until the slowest node that it needs has
 * answered, so the bound extends to the log and the readers. Low priorities and new transactions
 * are refused first, and under pressure each connection is held to an equal share.
 */
final class AdmissionControl {
  /** The heap that a decoded key takes beyond its bytes. */
  static final int KEY_OVERHEAD_BYTES = 96;

  private static final int REQUEST_OVERHEAD_BYTES = 512;

  /** A client with more unread replies gets no further ones. */
  private static final long MAX_QUEUED_REPLY_BYTES = 8 << 20;

  /** The state of one client connection. */
  final class Session {
    private final Peer client;
    private long inFlightBytes;
    private long lastCommitRequestId = Long.MIN_VALUE;

    private Session(Peer client) {
      this.client = client;
    }

    void finishCall(long sizeBytes, ClientMessage reply) {
      inFlightBytes -= sizeBytes;
      totalInFlightBytes -= sizeBytes;
      activeSessionCount -= inFlightBytes == 0 ? 1 : 0;
      client.send(reply);
    }

    private ClientCall startCall(long requestId, long sizeBytes) {
      activeSessionCount += inFlightBytes == 0 ? 1 : 0;
      inFlightBytes += sizeBytes;
      totalInFlightBytes += sizeBytes;
      return new ClientCall(this, requestId, sizeBytes);
    }
  }

  private final long maxInFlightBytes;
  private final Map<Peer, Session> sessions = new HashMap<>();
  private final Counter refusalCount;
  private long totalInFlightBytes;
  private int activeSessionCount;

  AdmissionControl(Environment environment, long maxInFlightBytes) {
    this.maxInFlightBytes = maxInFlightBytes;
    this.refusalCount =
        environment.getMetrics().getCounter("gateway_refusals", "Requests refused for overload");
    environment
        .getMetrics()
        .setGauge("gateway_in_flight_bytes", "Size of admitted requests", () -> totalInFlightBytes);
    environment.getMetrics().setGauge("gateway_connections", "Client connections", sessions::size);
    environment.addDisconnectHandler(sessions::remove);
  }

  static long getKeyBytes(Key key) {
    return (long) KEY_OVERHEAD_BYTES + key.getEncoded().length;
  }

  /** Returns whether {@code requestId} is above that of every earlier commit on the connection. */
  boolean isNewCommit(Peer client, long requestId) {
    Session session = getSession(client);
    boolean isNew = requestId > session.lastCommitRequestId;
    session.lastCommitRequestId = Math.max(session.lastCommitRequestId, requestId);
    return isNew;
  }

  /**
   * Admits a request, or sends its refusal and returns null.
   *
   * @param isContinuation whether earlier requests of the transaction would be wasted by a refusal
   */
  @Nullable ClientCall admit(
      Peer client, long requestId, Priority priority, boolean isContinuation, long sizeBytes) {
    Session session = getSession(client);
    long limitBytes = getLimitBytes(priority, isContinuation);
    // The request's own size is left out, so that a large one is not starved by small ones.
    boolean isAboveShare =
        totalInFlightBytes >= limitBytes / 2
            && session.inFlightBytes > limitBytes / (activeSessionCount + 1);
    if (totalInFlightBytes >= limitBytes
        || isAboveShare
        || client.getQueuedBytes() > MAX_QUEUED_REPLY_BYTES) {
      refusalCount.increment();
      client.send(new Refusal(requestId, Refusal.Reason.OVERLOADED, "the gateway is overloaded"));
      return null;
    }
    return session.startCall(requestId, REQUEST_OVERHEAD_BYTES + sizeBytes);
  }

  private long getLimitBytes(Priority priority, boolean isContinuation) {
    int eighths =
        switch (priority) {
          case LOW -> 2;
          case NORMAL -> 4;
          case HIGH -> 6;
        };
    return maxInFlightBytes / 8 * (eighths + (isContinuation ? 2 : 0));
  }

  private Session getSession(Peer client) {
    Session session = sessions.get(client);
    if (session == null) {
      session = new Session(client);
      sessions.put(client, session);
    }
    return session;
  }
}
