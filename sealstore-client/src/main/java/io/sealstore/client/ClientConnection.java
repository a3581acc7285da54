package io.sealstore.client;

import io.netty.channel.EventLoop;
import io.sealstore.client.internal.ClientCore;
import io.sealstore.client.internal.request.RequestChannel;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.transport.ClusterAddresses;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;

/**
 * One connection of a {@link ClientPool}, which any number of clients can share. It opens with the
 * first request and moves to another gateway when its gateway fails.
 */
@SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard tag hidden.
public final class ClientConnection implements AutoCloseable {
  private final ClientCore core;
  private final RequestChannel channel;
  private final ScheduledExecutorService eventLoop;
  private final Future<?> termination;

  ClientConnection(
      ClientCore core,
      RequestChannel channel,
      ScheduledExecutorService eventLoop,
      Future<?> termination) {
    this.core = core;
    this.channel = channel;
    this.eventLoop = eventLoop;
    this.termination = termination;
  }

  /**
   * Returns a connection that starts at {@code gatewayId} and lasts as long as {@code eventLoop},
   * for a server whose own sockets use that thread.
   *
   * @hidden
   */
  public static ClientConnection openOnEventLoop(
      EventLoop eventLoop, ClientConfig config, ClusterAddresses addresses, String gatewayId) {
    return openOnEventLoop(eventLoop, config, addresses, gatewayId, LogIds.NONE);
  }

  /**
   * Like the method without {@code logId}, for a server whose other threads have been served by
   * that log. The first read then needs no barrier.
   *
   * @hidden
   */
  public static ClientConnection openOnEventLoop(
      EventLoop eventLoop,
      ClientConfig config,
      ClusterAddresses addresses,
      String gatewayId,
      long logId) {
    var thread = new ClientThread(eventLoop, addresses, config.listGatewayIds());
    thread.setLogId(logId);
    thread.stopWaitingForPrimary();
    return thread.createConnection(0, gatewayId);
  }

  /**
   * Returns a new client with its own id, read-your-writes position and retry budget. It is a small
   * object that holds no resources, and ends with this connection.
   */
  public AsyncSealstoreClient createClient() {
    return core.createClient(channel);
  }

  /**
   * Returns the thread that serves this connection. Tasks on it call this connection's clients
   * without changing threads. They must not block it or shut it down.
   */
  public ScheduledExecutorService getEventLoop() {
    return eventLoop;
  }

  /**
   * Returns whether the client's thread has ended, as after an internal error.
   *
   * @hidden
   */
  public boolean isTerminated() {
    return termination.isDone();
  }

  /**
   * Closes this connection's socket and ends its clients, without waiting. Commits in flight fail
   * with {@link OutcomeUnknownException}, and all other calls with {@link
   * NotAppliedException.Reason#CLOSED}. The pool's other connections are unaffected.
   */
  @Override
  public void close() {
    channel.close();
  }
}
