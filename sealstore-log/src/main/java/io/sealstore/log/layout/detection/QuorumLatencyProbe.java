package io.sealstore.log.layout.detection;

import io.sealstore.log.NodeContext;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.SequencerHealth;
import io.sealstore.protocol.message.LayoutMessage.Echo;
import io.sealstore.protocol.message.LayoutMessage.EchoReply;
import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Measures how long a node with the sequencer role needs to hear from f+1 replicas of a stripe, as
 * it must for each commit. It reports the median of the last rounds, or 0 while it is a busy
 * sequencer, whose delay would follow the role to any other machine.
 */
final class QuorumLatencyProbe {
  private static final int ROUND_COUNT = 50;

  private final NodeContext context;
  private final Environment environment;
  private final ClusterView cluster;
  private final Deque<Round> rounds = new ArrayDeque<>();

  private static final class Round {
    long echoId;
    long dueNanos;
    long startCpuNanos;
    int replyCount;
    long latencyNanos = SequencerHealth.UNKNOWN_LATENCY_NANOS;
  }

  QuorumLatencyProbe(NodeContext context, ClusterView cluster) {
    this.context = context;
    this.environment = context.environment();
    this.cluster = cluster;
    Stream.generate(Round::new).limit(ROUND_COUNT).forEach(rounds::add);
    environment.addMessageHandler(EchoReply.class, (_, reply) -> handleReply(reply));
    scheduleRound();
  }

  /** The intervals are random, because a fixed one could always miss a periodic pause. */
  private void scheduleRound() {
    long delayNanos =
        environment.getRandom().nextLong(2 * DetectionTiming.HEARTBEAT_INTERVAL_NANOS);
    long dueNanos = environment.getNanoTime() + delayNanos;
    environment.schedule(
        delayNanos,
        () -> {
          startRound(dueNanos);
          scheduleRound();
        });
  }

  private void startRound(long dueNanos) {
    List<Group> stripes = cluster.getLayout().stripes();
    if (stripes.isEmpty()) {
      return;
    }
    var round = new Round();
    round.startCpuNanos = context.health().loopCpuNanos.getAsLong();
    long medianNanos =
        rounds.stream().mapToLong(past -> past.latencyNanos).sorted().toArray()[ROUND_COUNT / 2];
    Round oldest = rounds.removeFirst();
    // A starved process gets less than half of a CPU, and a saturated one more.
    boolean isBusySequencer =
        cluster.getLayout().sequencer().equals(environment.getSelf())
            && oldest.echoId != 0
            && 2 * (round.startCpuNanos - oldest.startCpuNanos) > dueNanos - oldest.dueNanos;
    context.health().quorumLatencyNanos = isBusySequencer ? 0 : medianNanos;
    round.echoId = environment.createRequestId();
    round.dueNanos = dueNanos;
    rounds.addLast(round);
    for (String nodeId :
        stripes.get(environment.getRandom().nextInt(stripes.size())).getNodeIds()) {
      if (cluster.findNode(nodeId) != null) {
        environment.getPeer(nodeId).send(new Echo(round.echoId));
      }
    }
  }

  private void handleReply(EchoReply reply) {
    for (Round round : rounds) {
      if (round.echoId == reply.requestId()
          && ++round.replyCount == cluster.getLayout().getQuorumSize()) {
        round.latencyNanos = environment.getNanoTime() - round.dueNanos;
      }
    }
  }
}
