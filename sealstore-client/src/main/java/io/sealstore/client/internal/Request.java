package io.sealstore.client.internal;

import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.Priority;
import org.jspecify.annotations.Nullable;

/**
 * A message that the {@link RequestDispatcher} sends, as often as needed, until it calls either
 * {@link #handleReply} or {@link #handleFailure}. After that the request can be submitted again.
 */
abstract class Request {
  final Session session;
  final Priority priority;
  long deadlineNanos;

  // The dispatcher owns the remaining fields.
  long requestId;

  /** The recipient of the copy in flight, or null while the request waits to be sent. */
  @Nullable Peer recipient;

  int connectionGeneration;
  long sendTick;
  int resendCount;
  int refusalCount;
  @Nullable Refusal lastRefusal;

  /** Whether the request is subject to its connection's {@link Throttle}. */
  boolean isThrottleable;

  /** Whether the request is in the throttle's queue. */
  boolean isWaitingForWindow;

  /** Whether the throttle has refused the request, which fails on the next tick. */
  boolean isThrottled;

  /** Whether a copy was given up without an answer, and so may still take effect. */
  boolean hasUnansweredCopy;

  Request(Session session, Priority priority, long deadlineNanos) {
    this.session = session;
    this.priority = priority;
    this.deadlineNanos = deadlineNanos;
  }

  abstract ClientMessage createMessage(long requestId);

  abstract void handleReply(ClientMessage reply);

  abstract void handleFailure(Reason reason, String detail);

  /** Returns whether a refusal of one copy proves that the request had no effect. */
  boolean isRefusalFinal() {
    return true;
  }
}
