package io.sealstore.protocol.runtime;

import io.sealstore.protocol.message.Message;

/** The other end of a connection. Peers are compared by identity. */
public interface Peer {
  /** Queues {@code message} until the end of this event batch. It is lost if the connection is. */
  void send(Message message);

  /** Returns the size of what was sent but has not left this process. */
  long getQueuedBytes();

  /** Drops the connection and whatever is queued on it. */
  void disconnect();
}
