package io.sealstore.protocol.runtime;

/** Connections to the configured nodes. */
public interface Network {
  /**
   * Returns the one peer for {@code nodeId}, which may be this node. It connects and reconnects on
   * demand, and is the sender of the replies that arrive on its connection.
   */
  Peer getPeer(String nodeId);

  /**
   * Returns how long a client's request and its reply currently wait for other threads, which no
   * handler can observe.
   */
  default long measureSocketDelayNanos() {
    return 0;
  }
}
