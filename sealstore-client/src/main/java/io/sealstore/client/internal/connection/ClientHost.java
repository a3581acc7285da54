package io.sealstore.client.internal.connection;

import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.runtime.Peer;

/**
 * What the client needs besides its environment. The defaults suit a host that makes all calls on
 * the environment's thread.
 */
public interface ClientHost {
  /** Returns a peer for {@code gatewayId} that no other connection or role currently uses. */
  Peer createPeer(String gatewayId);

  /**
   * Runs {@code task} on the environment's thread, immediately if that is the current one.
   *
   * @throws java.util.concurrent.RejectedExecutionException if that thread has ended
   */
  default void dispatchTask(Runnable task) {
    task.run();
  }

  /** Returns how much of the next message from {@code peer} has arrived. */
  default long getPartialFrameBytes(Peer peer) {
    return 0;
  }

  /** Returns {@code pong} with the ids under which this client knows the gateways. */
  default Pong translatePong(Peer sender, Pong pong) {
    return pong;
  }

  /** Returns false if the gateways belong to different clusters of a pair. */
  default boolean isSameCluster(String gatewayId, String otherGatewayId) {
    return true;
  }

  /** Returns whether the last connection to {@code peer} ended because of its version. */
  default boolean hasUnsupportedVersion(Peer peer) {
    return false;
  }

  /** Returns whether a request that only a primary serves waits for one, or else fails at once. */
  default boolean waitsForPrimary() {
    return true;
  }

  /** Returns why {@code peer} was disconnected, for error messages. */
  default String describeDisconnect(Peer peer) {
    return "the connection to " + peer + " ended";
  }
}
