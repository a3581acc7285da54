package io.sealstore.simulator;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.AdminMessage.DigestReply;
import io.sealstore.protocol.message.AdminMessage.DigestRequest;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.simulator.oracle.LogOracle;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.LongStream;

/** Waits until a cluster without faults has healed, by reading from every replica and reader. */
public final class ConvergenceCheck {
  private final SimulatedCluster cluster;
  private final LogOracle log;

  public ConvergenceCheck(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.log = cluster.getLogOracle();
  }

  /** The oracles compare each entry and digest that this method fetches. */
  public void waitUntilConverged() {
    cluster.pollUntil("every group is fully replicated", cluster::isFullyReplicated);
    cluster.pollUntil("every replica holds every untrimmed entry", this::hasAllCopies);
    cluster.pollUntil("every replica holds every live file", cluster.getFileOracle()::hasAllCopies);
    cluster.pollUntil("every reader has applied the whole log", this::hasCurrentReaders);
    cluster.pollUntil(
        "the status shows no problem",
        () -> cluster.fetchStatus().filter(status -> status.problems().isEmpty()).isPresent());
  }

  private boolean hasCurrentReaders() {
    long offset = log.getEndOffset() - 1;
    for (SimulatedNode reader : cluster.getNodes(Role.READER)) {
      if (cluster
          .getOperator()
          .fetchReply(reader.getId(), id -> new DigestRequest(id, offset), DigestReply.class)
          .isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /** The reads also reveal damage that no node has noticed yet, which must then be repaired. */
  public boolean hasAllCopies() {
    Layout layout = cluster.getLayout();
    long endOffset = log.getEndOffset();
    for (int stripeIndex = 0; stripeIndex < layout.stripes().size(); stripeIndex++) {
      int index = stripeIndex;
      for (String nodeId : layout.stripes().get(stripeIndex).getNodeIds()) {
        long trimOffset = cluster.getNode(nodeId).getHealth().storage().trimOffset();
        long[] offsets =
            LongStream.range(Math.max(Layout.FIRST_OFFSET, trimOffset), endOffset)
                .filter(offset -> log.getDecision(offset).entry() != null)
                .filter(offset -> getStripeIndex(offset) % layout.stripes().size() == index)
                .toArray();
        if (!hasEntries(nodeId, offsets)) {
          return false;
        }
      }
    }
    return true;
  }

  /** An earlier epoch can have had another number of stripes. */
  private int getStripeIndex(long offset) {
    return Layout.getStripeIndex(
        offset, log.getLayout(log.getDecision(offset).epoch()).stripes().size());
  }

  private boolean hasEntries(String nodeId, long[] offsets) {
    int from = 0;
    while (from < offsets.length) {
      long epoch = log.getDecision(offsets[from]).epoch();
      long[] epochOffsets =
          Arrays.stream(offsets, from, offsets.length)
              .takeWhile(offset -> log.getDecision(offset).epoch() == epoch)
              .toArray();
      Optional<StoredEntries> reply =
          cluster
              .getOperator()
              .fetchReply(
                  nodeId,
                  id -> new ReadEntries(id, epoch, epochOffsets, TagRange.NONE),
                  StoredEntries.class);
      if (reply.isEmpty() || reply.get().entries().stream().anyMatch(entry -> entry.length == 0)) {
        return false;
      }
      from += reply.get().entries().size();
    }
    return true;
  }
}
