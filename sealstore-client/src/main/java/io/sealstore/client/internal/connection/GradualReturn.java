package io.sealstore.client.internal.connection;

import io.sealstore.protocol.runtime.Peer;

/**
 * Gives a gateway that has probably restarted, and has yet to compile its code, only as many
 * requests as it answers. The previous gateway serves the excess.
 */
final class GradualReturn {
  /** A connection with so few requests in flight uses only the new gateway. */
  private static final int MAX_EXTRA_UNANSWERED_COUNT = 8;

  final Peer previousPeer;
  private int previousUnansweredCount;
  private int currentUnansweredCount;
  private boolean hasUsedPreviousPeer;

  GradualReturn(Peer previousPeer) {
    this.previousPeer = previousPeer;
  }

  Peer selectRecipient(Peer currentPeer) {
    if (currentUnansweredCount < previousUnansweredCount + MAX_EXTRA_UNANSWERED_COUNT) {
      currentUnansweredCount++;
      return currentPeer;
    }
    previousUnansweredCount++;
    hasUsedPreviousPeer = true;
    return previousPeer;
  }

  /** A reply can belong to a request that was not counted. */
  void recordReply(Peer sender) {
    if (sender.equals(previousPeer)) {
      previousUnansweredCount = Math.max(0, previousUnansweredCount - 1);
    } else {
      currentUnansweredCount = Math.max(0, currentUnansweredCount - 1);
    }
  }

  boolean hasUsedPreviousPeer() {
    return hasUsedPreviousPeer;
  }
}
