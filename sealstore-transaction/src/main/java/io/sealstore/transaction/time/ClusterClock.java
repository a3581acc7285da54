package io.sealstore.transaction.time;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.ReaderMessage.ClockReply;
import io.sealstore.protocol.message.ReaderMessage.ClockRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.PauseAwareClock;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Bounds the time by the wall clocks of a majority of the layout servers (rule 13). A minority of
 * wrong clocks, this node's included, neither advances nor stops it. Between readings, and while a
 * source is unreachable, this node's monotonic clock continues them.
 */
public final class ClusterClock {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  /** Other nodes stand in for missing layout servers, so that one wrong clock is a minority. */
  private static final int MIN_SOURCE_COUNT = 3;

  /** A reading, as the differences to the two local clocks that bound it. */
  private record Reading(long sendNanos, long lowerOffsetMillis, long upperOffsetMillis) {}

  private final NodeContext context;
  private final Environment environment;

  /** Omits most of a pause, which this node cannot tell from a jump of its monotonic clock. */
  private final PauseAwareClock steadyClock;

  private final Map<String, Reading> readings = new HashMap<>();
  private List<String> sourceIds = List.of();
  private boolean isSynchronized;

  public ClusterClock(NodeContext context) {
    this.context = context;
    this.environment = context.environment();
    this.steadyClock = new PauseAwareClock(environment, POLL_INTERVAL_NANOS * 5 / 4);
    environment.addMessageHandler(ClockReply.class, (_, reply) -> handleReply(reply));
    environment.scheduleRepeatedly(POLL_INTERVAL_NANOS, this::pollSources);
    pollSources();
  }

  /** Makes a node answer the requests of the others. */
  public static void startSource(Environment environment) {
    environment.addMessageHandler(
        ClockRequest.class,
        (sender, request) ->
            sender.send(
                new ClockReply(
                    request, environment.getSelf().nodeId(), environment.getWallClockMillis())));
  }

  /** Returns whether another node has answered, or this node is the only layout server. */
  public boolean isSynchronized() {
    return isSynchronized;
  }

  /** Returns a time that has passed, or 0 until a majority has answered. */
  public long getEarliestMillis() {
    long[] offsets = sortOffsets(Reading::lowerOffsetMillis);
    int index = offsets.length - getMajorityCount();
    return index < 0
        ? 0
        : Math.max(0, offsets[index] + NANOSECONDS.toMillis(steadyClock.getNanoTime()));
  }

  /** Returns a time that has not passed, if this clock {@link #isSynchronized}. */
  public long getLatestMillis() {
    long[] offsets = sortOffsets(Reading::upperOffsetMillis);
    long localMillis = NANOSECONDS.toMillis(environment.getNanoTime());
    if (offsets.length >= getMajorityCount()) {
      return Math.max(0, offsets[getMajorityCount() - 1] + localMillis);
    }
    long ownMillis = Math.max(0, environment.getWallClockMillis());
    return offsets.length == 0
        ? ownMillis
        : Math.max(ownMillis, offsets[offsets.length - 1] + localMillis);
  }

  private void pollSources() {
    steadyClock.advanceTime();
    Topology topology = context.getTopology();
    List<String> layoutIds = topology.getNodeIds(Role.LAYOUT);
    sourceIds =
        Stream.concat(layoutIds.stream(), topology.nodes().stream().map(Topology.Node::id))
            .distinct()
            .limit(Math.max(MIN_SOURCE_COUNT, layoutIds.size()))
            .toList();
    readings.keySet().retainAll(sourceIds);
    isSynchronized |= layoutIds.equals(List.of(environment.getSelf().nodeId()));
    var request = new ClockRequest(environment.getSelf().incarnation(), environment.getNanoTime());
    sourceIds.forEach(sourceId -> environment.getPeer(sourceId).send(request));
  }

  /** The source read its clock between the request and the reply, and each rounding loses 1 ms. */
  private void handleReply(ClockReply reply) {
    long sendNanos = reply.request().sendNanos();
    Reading previous = readings.get(reply.nodeId());
    if (reply.request().incarnation() == environment.getSelf().incarnation()
        && sourceIds.contains(reply.nodeId())
        && (previous == null || previous.sendNanos() < sendNanos)) {
      readings.put(
          reply.nodeId(),
          new Reading(
              sendNanos,
              reply.wallClockMillis() - NANOSECONDS.toMillis(steadyClock.getNanoTime()) - 1,
              reply.wallClockMillis() - NANOSECONDS.toMillis(sendNanos) + 2));
      isSynchronized |= !reply.nodeId().equals(environment.getSelf().nodeId());
    }
  }

  private int getMajorityCount() {
    return sourceIds.size() / 2 + 1;
  }

  private long[] sortOffsets(ToLongFunction<Reading> selector) {
    long[] offsets = new long[readings.size()];
    int index = 0;
    for (Reading reading : readings.values()) {
      offsets[index++] = selector.applyAsLong(reading);
    }
    Arrays.sort(offsets);
    return offsets;
  }
}
