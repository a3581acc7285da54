package io.sealstore.simulator;

import io.sealstore.protocol.message.LogMessage.GrantRequest;
import io.sealstore.protocol.message.ReaderMessage.PurgeRequest;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.transaction.format.FilterFormat;
import java.util.Arrays;
import java.util.List;

/** Withholds the messages by which expiry reaches the log. */
final class ExpiryFaults {
  private static final byte[] TICK_INPUT = FilterFormat.encodeInput(List.of());

  private ExpiryFaults() {}

  /** Records expire on time, but stay stored. */
  static MessageRule holdPurges(SimulatedCluster cluster) {
    return cluster.holdMessages(PurgeRequest.class);
  }

  /** Ticks still reach the log. */
  static MessageRule holdGrantsOfRecords(SimulatedCluster cluster) {
    return cluster
        .getNetwork()
        .holdMessages(sent ->
            sent.message() instanceof GrantRequest request
                && !Arrays.equals(request.filterInput(), TICK_INPUT));
  }

  /** Only commits advance log time, so records become overdue while there are none. */
  static MessageRule holdTicksAndPurges(SimulatedCluster cluster) {
    return cluster
        .getNetwork()
        .holdMessages(sent ->
            sent.message() instanceof PurgeRequest
                || (sent.message() instanceof GrantRequest request
                    && Arrays.equals(request.filterInput(), TICK_INPUT)));
  }
}
