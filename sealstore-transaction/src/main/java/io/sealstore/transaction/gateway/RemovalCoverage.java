package io.sealstore.transaction.gateway;

import io.sealstore.Position;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.transaction.KeyRemovals;

/**
 * Knows from which offset on all {@link KeyRemovals} have a marker (rule 9). A gateway of an
 * earlier version writes none, and can run until the upgrade is finalized.
 */
final class RemovalCoverage {
  private static final long NO_OFFSET = Long.MAX_VALUE;

  private long firstMarkedOffset;

  void recordLayout(Layout layout) {
    if (layout.clusterVersion() < KeyRemovals.FIRST_VERSION) {
      firstMarkedOffset = NO_OFFSET;
    } else if (firstMarkedOffset == NO_OFFSET) {
      firstMarkedOffset = layout.startOffset();
    }
  }

  /** Returns {@code reply}, which answers a check of the removals after {@code snapshot}. */
  ClientMessage addCoverage(long snapshot, ClientMessage reply) {
    boolean coversRemovals = Position.getOffset(snapshot) + 1 >= firstMarkedOffset;
    return reply instanceof ValidateReply validation
        ? new ValidateReply(
            validation.requestId(), validation.snapshot(), validation.outcome(), coversRemovals)
        : reply;
  }
}
