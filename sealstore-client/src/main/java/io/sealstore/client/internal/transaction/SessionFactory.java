package io.sealstore.client.internal.transaction;

import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.internal.request.RequestChannel;
import io.sealstore.client.internal.request.RequestDispatcher;
import io.sealstore.protocol.runtime.Environment;

/** Creates the clients of one thread, which share a {@link RecentPosition}. */
public final class SessionFactory {
  private final Session.SharedState shared;

  public SessionFactory(Environment environment, RequestDispatcher dispatcher) {
    this.shared =
        new Session.SharedState(
            environment,
            dispatcher,
            new RecentPosition(),
            new RecentWrites(),
            new RequestHistories(),
            new TransactionCounters(environment.getMetrics()));
    environment.setLogMismatchHandler(new LogSelector(environment, shared.recentPosition()));
  }

  /** Any thread may call this. */
  public AsyncSealstoreClient createClient(RequestChannel channel, int deletionPageSize) {
    return new SessionClient(channel, shared, deletionPageSize);
  }
}
