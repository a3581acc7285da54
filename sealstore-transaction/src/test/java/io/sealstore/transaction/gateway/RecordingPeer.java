package io.sealstore.transaction.gateway;

import io.sealstore.protocol.message.ClientMessage.Overload;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Peer;
import java.util.ArrayDeque;
import java.util.Queue;

/** A client's end of a connection. Each message leaves {@link #messageBytes} unread. */
public final class RecordingPeer implements Peer {
  public final Queue<Message> messages = new ArrayDeque<>();
  public final Queue<Overload> notices = new ArrayDeque<>();
  public long messageBytes;
  long queuedBytes;

  @Override
  public void send(Message message) {
    if (message instanceof Pong) {
      return; // The weights depend on the layout servers, which these tests omit.
    }
    if (message instanceof Overload overload) {
      notices.add(overload);
      return;
    }
    messages.add(message);
    queuedBytes += messageBytes;
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes;
  }

  @Override
  public void disconnect() {
    throw new AssertionError("the gateway disconnected a client");
  }
}
