package io.sealstore.client.internal.request;

import io.sealstore.client.internal.connection.GatewayConnection;
import io.sealstore.protocol.log.LogIds;

/** The origin of requests on a connection: one client, with its retry budget. */
public abstract class Requester {
  /**
   * A reply earns one token, so lasting overload is retried for at most a tenth of the requests.
   */
  private static final int TOKENS_PER_RETRY = 10;

  private static final int MAX_RETRY_TOKENS = 20 * TOKENS_PER_RETRY;

  final GatewayConnection connection;
  final Throttle throttle;
  private int retryTokens = MAX_RETRY_TOKENS;

  protected Requester(GatewayConnection connection, Throttle throttle) {
    this.connection = connection;
    this.throttle = throttle;
  }

  /** Returns the only log whose positions the caller passes, or {@link LogIds#NONE} for any. */
  protected long getRequiredLogId() {
    return LogIds.NONE;
  }

  /** Receives the kind of each reply to a request that was sent on {@link #connection}. */
  void recordReply(boolean isServed) {}

  void refillRetryBudget() {
    retryTokens = Math.min(retryTokens + 1, MAX_RETRY_TOKENS);
  }

  boolean trySpendRetryBudget() {
    if (retryTokens < TOKENS_PER_RETRY) {
      return false;
    }
    retryTokens -= TOKENS_PER_RETRY;
    return true;
  }
}
