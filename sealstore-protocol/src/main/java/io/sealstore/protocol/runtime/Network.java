package io.sealstore.protocol.runtime;

import io.sealstore.protocol.log.RemoteCluster;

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

  /** Connects to {@code cluster} with this node's credentials. The caller closes the result. */
  default RemoteConnection connectCluster(RemoteCluster cluster) {
    throw new UnsupportedOperationException("this host reaches only its own cluster");
  }
}
