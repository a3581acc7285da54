package io.sealstore.client.internal.transaction;

import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.internal.request.RequestDispatcher;
import io.sealstore.client.internal.request.Requester;
import io.sealstore.protocol.runtime.Environment;

/** Creates the clients of one thread, which share a {@link RecentPosition}. */
public final class SessionFactory {
  private final Environment environment;
  private final RequestDispatcher dispatcher;
  private final RecentPosition recentPosition = new RecentPosition();
  private final TransactionCounters counters;

  public SessionFactory(Environment environment, RequestDispatcher dispatcher) {
    this.environment = environment;
    this.dispatcher = dispatcher;
    this.counters = new TransactionCounters(environment.getMetrics());
  }

  /** Any thread may call this. */
  public AsyncSealstoreClient createClient(Requester requester, int deletionPageSize) {
    return new SessionClient(
        new Session(environment, dispatcher, requester, recentPosition, counters),
        deletionPageSize);
  }
}
