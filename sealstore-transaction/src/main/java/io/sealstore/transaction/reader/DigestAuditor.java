package io.sealstore.transaction.reader;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.AdminMessage.DigestReply;
import io.sealstore.protocol.message.AdminMessage.DigestRequest;
import io.sealstore.protocol.message.ReaderMessage.DisputeDigests;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.StateDigests;
import io.sealstore.transaction.checkpoint.StateAuditor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a reader whose state has diverged, through a bug or a memory error. In each round it
 * compares the reader's digests at one offset with those of the other replicas of its shard and of
 * a few readers of other shards. A reader whose digest is not the most frequent one reloads, and in
 * a tie so do those that disagree with it.
 */
final class DigestAuditor implements StateAuditor {
  private static final Logger LOG = LoggerFactory.getLogger(DigestAuditor.class);
  private static final int OTHER_SHARD_PEER_COUNT = 2;

  private final Environment environment;
  private final Supplier<ShardState> currentState;
  private final Runnable reloadTask;

  private final Counter comparisonCounter;
  private final Counter mismatchCounter;
  private final Counter divergenceCounter;
  private final Map<Peer, StateDigests> replies = new LinkedHashMap<>();

  /** The readers that left a whole round unanswered, and have since sent no reply in time. */
  private final Set<String> silentIds = new HashSet<>();

  private @Nullable StateDigests ownDigests;
  private List<String> peerIds;
  private long requestId;
  private @Nullable Runnable onConfirmed;

  DigestAuditor(NodeContext context, Supplier<ShardState> currentState, Runnable reloadTask) {
    this.environment = context.environment();
    this.currentState = currentState;
    this.reloadTask = reloadTask;
    String ownId = environment.getSelf().nodeId();
    this.peerIds = selectPeerIds(context.getTopology(), ownId);
    context.topologies().addListener(() -> peerIds = selectPeerIds(context.getTopology(), ownId));
    var metrics = environment.getMetrics();
    this.comparisonCounter =
        metrics.getCounter("reader_digest_comparisons", "Digests compared with another reader's");
    this.mismatchCounter =
        metrics.getCounter(
            "reader_digest_mismatches", "Digests that differed from another reader's");
    this.divergenceCounter =
        metrics.getCounter("reader_divergences", "Reloads because the state failed a digest check");
    environment.addMessageHandler(DigestReply.class, this::handleReply);
    environment.addMessageHandler(
        DisputeDigests.class, (_, dispute) -> discardState(dispute.digests()));
    environment.scheduleRepeatedly(
        Timing.POLL_INTERVAL_NANOS, () -> currentState.get().settleOverdueOffsets());
    scheduleNextRound();
  }

  /** A reader that does not answer has no vote, or else its failure would stop the trim. */
  @Override
  public void requestAudit(Runnable onConfirmed) {
    startAudit(currentState.get(), currentState.get().getAppliedOffset(), onConfirmed);
  }

  @Override
  public void reportCorruptRecords() {
    reloadState("The records in memory differ from their writes");
  }

  @Override
  public boolean isSilent(String nodeId) {
    return silentIds.contains(nodeId);
  }

  /**
   * Waits briefly for the deferred writes through {@code offset}. Without them, only verdicts
   * count.
   */
  private void startAudit(ShardState state, long offset, Runnable listener) {
    if (!state.equals(currentState.get())) {
      return;
    }
    if (state.findSettledOffset() < offset) {
      environment.schedule(Timing.STEP_DELAY_NANOS, () -> startAudit(state, offset, listener));
      return;
    }
    startRound();
    onConfirmed = listener;
    finishRoundIfAnswered();
  }

  /** Takes the readers of other shards that follow this one, which spreads the requests evenly. */
  private static List<String> selectPeerIds(Topology topology, String ownId) {
    Topology.Node self = topology.getNode(ownId);
    List<Topology.Node> readers = new ArrayList<>(topology.getNodes(Role.READER));
    Collections.rotate(readers, -readers.indexOf(self));
    List<String> peerIds = new ArrayList<>();
    int otherShardCount = 0;
    for (Topology.Node reader : readers.subList(1, readers.size())) {
      if (reader.shard() == self.shard() || otherShardCount++ < OTHER_SHARD_PEER_COUNT) {
        peerIds.add(reader.id());
      }
    }
    return peerIds;
  }

  /** Gives the current round its full time, also if an audit has started it. */
  private void scheduleNextRound() {
    long roundId = requestId;
    environment.schedule(
        Timing.REFRESH_INTERVAL_NANOS,
        () -> {
          if (roundId == requestId) {
            if (ownDigests != null && ownDigests.offset() > 0) {
              silentIds.addAll(listUnansweredIds());
            }
            startRound();
          }
        });
  }

  private void startRound() {
    finishRound();
    ShardState state = currentState.get();
    ownDigests = state.findDigests(state.findSettledOffset());
    requestId = environment.createRequestId();
    scheduleNextRound();
    if (ownDigests != null && ownDigests.offset() > 0) {
      for (String peerId : peerIds) {
        environment.getPeer(peerId).send(new DigestRequest(requestId, ownDigests.offset()));
      }
    }
  }

  private void handleReply(Peer sender, DigestReply reply) {
    if (reply.requestId() != requestId) {
      return;
    }
    silentIds.removeIf(peerId -> environment.getPeer(peerId).equals(sender));
    if (ownDigests != null) {
      replies.put(sender, reply.digests());
      if (reply.digests().equals(ownDigests)) {
        confirmAudit();
      }
      finishRoundIfAnswered();
    }
  }

  /** Audits are frequent, so only the first one waits for a reader that has failed. */
  private void finishRoundIfAnswered() {
    List<String> unansweredIds = listUnansweredIds();
    if (unansweredIds.isEmpty() || (onConfirmed != null && silentIds.containsAll(unansweredIds))) {
      finishRound();
    }
  }

  private List<String> listUnansweredIds() {
    return peerIds.stream().filter(id -> !replies.containsKey(environment.getPeer(id))).toList();
  }

  private void finishRound() {
    if (ownDigests != null) {
      if (isConfirmed(ownDigests)) {
        confirmAudit();
      } else {
        discardState(ownDigests);
      }
    }
    ownDigests = null;
    onConfirmed = null;
    replies.clear();
  }

  private void confirmAudit() {
    if (onConfirmed != null) {
      onConfirmed.run();
      onConfirmed = null;
    }
  }

  private boolean isConfirmed(StateDigests own) {
    if (!hasMostVotes(own, StateDigests::verdictDigest)) {
      return false;
    }
    // Other verdicts imply other records, so such a reader has no vote on the records.
    replies
        .values()
        .removeIf(other ->
            !other.buckets().equals(own.buckets()) || other.verdictDigest() != own.verdictDigest());
    return hasMostVotes(own, StateDigests::recordDigest);
  }

  /**
   * Returns whether the own digest is the only most frequent one. In a tie, disputes the others.
   */
  private boolean hasMostVotes(StateDigests own, ToLongFunction<StateDigests> getDigest) {
    long ownDigest = getDigest.applyAsLong(own);
    List<Long> votes = replies.values().stream().map(getDigest::applyAsLong).toList();
    int ownVoteCount = 1 + Collections.frequency(votes, ownDigest);
    int otherVoteCount = 0;
    for (long vote : votes) {
      comparisonCounter.increment();
      if (vote != ownDigest) {
        mismatchCounter.increment();
        otherVoteCount = Math.max(otherVoteCount, Collections.frequency(votes, vote));
      }
    }
    if (ownVoteCount == otherVoteCount) {
      replies.forEach((peer, other) -> {
        if (getDigest.applyAsLong(other) != ownDigest) {
          peer.send(new DisputeDigests(other));
        }
      });
    }
    return ownVoteCount > otherVoteCount;
  }

  /** Reloads unless the state that had {@code digests} has been replaced meanwhile. */
  private void discardState(StateDigests digests) {
    StateDigests current = currentState.get().findDigests(digests.offset());
    // A deferred write may have completed the digests meanwhile.
    if (current != null
        && current.verdictDigest() == digests.verdictDigest()
        && (digests.buckets().equals(BucketRange.NONE) || current.equals(digests))) {
      reloadState("No majority of the readers confirms " + digests);
    }
  }

  private void reloadState(String reason) {
    LOG.error("{}; reloading from the log", reason);
    divergenceCounter.increment();
    reloadTask.run();
  }
}
