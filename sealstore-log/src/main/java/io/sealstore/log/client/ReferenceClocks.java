package io.sealstore.log.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.AdminMessage.TimeReply;
import io.sealstore.protocol.message.AdminMessage.TimeRequest;
import io.sealstore.protocol.runtime.Environment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks the clock of a stripe's only replica against those of other failure domains (rule 13).
 * They only widen a round's bounds, so it is safe to extend their readings by the local clock.
 */
public final class ReferenceClocks {
  private static final int MIN_REFERENCE_COUNT = 2;
  private static final int MAX_REFERENCE_COUNT = 4;
  private static final long POLL_INTERVAL_MILLIS = 1000;
  private static final long MAX_AGE_MILLIS = 10_000;

  /** The clock was read between the local times {@code sendMillis} and {@code receiveMillis}. */
  private record Reading(long wallClockMillis, long sendMillis, long receiveMillis) {
    long computeMinMillis(long localMillis) {
      return wallClockMillis + localMillis - receiveMillis;
    }

    long computeMaxMillis(long localMillis) {
      return wallClockMillis + localMillis - sendMillis;
    }
  }

  private final NodeContext context;
  private final Environment environment;
  private final Map<Long, String> nodeIdsByRequestId = new HashMap<>();
  private final Map<String, Reading> readingsByNodeId = new HashMap<>();

  /** The local time and the replica's reading at the start of the last poll. */
  private long pollMillis;

  private long pollReplicaMillis;

  /** The replies that must arrive before the replica's clock counts as checked. */
  private int awaitedReplyCount;

  ReferenceClocks(NodeContext context, Runnable onReply) {
    this.context = context;
    this.environment = context.environment();
    environment.addMessageHandler(
        TimeReply.class,
        (_, reply) -> {
          String nodeId = nodeIdsByRequestId.remove(reply.requestId());
          if (nodeId != null) {
            readingsByNodeId.put(
                nodeId, new Reading(reply.wallClockMillis(), pollMillis, getLocalMillis()));
            awaitedReplyCount--;
            onReply.run();
          }
        });
  }

  /** Polls the references if that is due, and awaits them if the replica's clock has jumped. */
  void checkReading(String replicaId, long wallClockMillis) {
    long localMillis = getLocalMillis();
    long ageMillis = localMillis - pollMillis;
    boolean hasJumped =
        Math.abs(wallClockMillis - pollReplicaMillis - ageMillis) > ClockReadings.MAX_SPREAD_MILLIS;
    if (!hasJumped && ageMillis < POLL_INTERVAL_MILLIS) {
      return;
    }
    pollMillis = localMillis;
    pollReplicaMillis = wallClockMillis;
    List<String> nodeIds = selectNodeIds(context.getTopology(), replicaId);
    readingsByNodeId.keySet().retainAll(nodeIds);
    readingsByNodeId.values().removeIf(old -> localMillis - old.receiveMillis() > MAX_AGE_MILLIS);
    boolean needsReplies = !nodeIds.isEmpty() && (hasJumped || ageMillis > MAX_AGE_MILLIS);
    awaitedReplyCount = needsReplies ? MIN_REFERENCE_COUNT : 0;
    nodeIdsByRequestId.clear();
    for (String nodeId : nodeIds) {
      long requestId = environment.createRequestId();
      nodeIdsByRequestId.put(requestId, nodeId);
      environment.getPeer(nodeId).send(new TimeRequest(requestId));
    }
  }

  boolean isAwaitingReplies() {
    return awaitedReplyCount > 0;
  }

  void stopWaiting() {
    awaitedReplyCount = 0;
  }

  /** Widens the replica's {@code bounds} by the difference that no delay of a reply explains. */
  BarrierTime widenBounds(BarrierTime bounds) {
    long localMillis = getLocalMillis();
    long[] minMillis = new long[readingsByNodeId.size()];
    long[] maxMillis = new long[minMillis.length];
    int index = 0;
    for (Reading reading : readingsByNodeId.values()) {
      minMillis[index] = reading.computeMinMillis(localMillis);
      maxMillis[index++] = reading.computeMaxMillis(localMillis);
    }
    long passedMillis = bounds.passedMillis();
    return new BarrierTime(
        bounds.offset(),
        Math.min(passedMillis, computeMedianMillis(passedMillis, maxMillis)),
        Math.max(bounds.upperMillis(), computeMedianMillis(passedMillis, minMillis) + 1));
  }

  /** Returns the median of all clocks. Of two medians, it is the one closer to the replica's. */
  public static long computeMedianMillis(long replicaMillis, long[] referenceMillis) {
    int count = referenceMillis.length + 1;
    long[] sorted = Arrays.copyOf(referenceMillis, count);
    sorted[count - 1] = replicaMillis;
    Arrays.sort(sorted);
    return Math.clamp(replicaMillis, sorted[(count - 1) / 2], sorted[count / 2]);
  }

  /** Returns one node of each other failure domain, because the nodes of one may share a clock. */
  public static List<String> selectNodeIds(Topology topology, String replicaId) {
    List<Topology.Node> nodes = topology.nodes();
    Set<String> domains = new HashSet<>();
    nodes.stream()
        .filter(node -> node.id().equals(replicaId))
        .forEach(node -> domains.add(node.failureDomain()));
    List<String> nodeIds =
        nodes.stream()
            .filter(node -> domains.add(node.failureDomain()))
            .limit(MAX_REFERENCE_COUNT)
            .map(Topology.Node::id)
            .toList();
    return nodeIds.size() < MIN_REFERENCE_COUNT ? List.of() : nodeIds;
  }

  private long getLocalMillis() {
    return NANOSECONDS.toMillis(environment.getNanoTime());
  }
}
