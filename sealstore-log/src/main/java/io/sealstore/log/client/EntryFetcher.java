package io.sealstore.log.client;

import io.sealstore.log.AdaptiveTimeout;
import io.sealstore.log.NodeContext;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.runtime.AppendTiming;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Reads entries that are known to be in the log from whichever storage node has them. A node that
 * lacks an entry proves nothing (rule 6), so a fetch tries the stripe's members, then every other
 * storage node, and starts over until it succeeds or is cancelled.
 */
public final class EntryFetcher {
  /**
   * What to fetch.
   *
   * @param stripeIndex the stripe whose members are asked first
   * @param offsets ascending offsets of entries of {@code epoch}
   */
  public record Query(long epoch, int stripeIndex, long[] offsets, TagRange tags) {}

  /** An entry with the fragments that the query selected. */
  public record FetchedEntry(long offset, byte[] entry) {}

  /** Receives the single result of a fetch. */
  public interface Listener {
    /**
     * Receives what one reply held: at least one entry, in order. The caller fetches the rest when
     * it has room for them.
     */
    void handleEntries(String sourceNodeId, List<FetchedEntry> entries);

    /** The first offset is below {@code trimOffset}. */
    void handleTrimmed(long trimOffset);
  }

  /** A fetch in progress. */
  public final class Fetch {
    private final Query query;
    private final Listener listener;
    private final String avoidedNodeId;
    private final Queue<String> candidateNodeIds = new ArrayDeque<>();
    private final Map<String, Request> requestsByNodeId = new LinkedHashMap<>();
    private long currentRequestId;
    private long sendCount;
    private boolean isDone;

    private Fetch(Query query, String avoidedNodeId, Listener listener) {
      this.query = query;
      this.avoidedNodeId = avoidedNodeId;
      this.listener = listener;
    }

    /** Ends this fetch with no call of its listener. */
    public void cancel() {
      isDone = true;
      requestsByNodeId.values().forEach(request -> requests.remove(request.requestId));
    }
  }

  /**
   * One fetch's request to one node. Each round resends it with the same id, so a reply counts
   * however late it is: the only node with the entry may need many rounds to answer.
   */
  private static final class Request {
    final long requestId;
    final Fetch fetch;
    final String nodeId;
    long sendNanos;
    int unansweredCount;

    Request(long requestId, Fetch fetch, String nodeId) {
      this.requestId = requestId;
      this.fetch = fetch;
      this.nodeId = nodeId;
    }
  }

  private final NodeContext context;
  private final Environment environment;
  private final Map<Long, Request> requests = new LinkedHashMap<>();
  private final Set<Peer> unresponsivePeers = new HashSet<>();
  private final AdaptiveTimeout timeout = new AdaptiveTimeout(AppendTiming.STORAGE_TIMEOUT);
  private final Counter retryCount;

  public EntryFetcher(NodeContext context) {
    this.context = context;
    this.environment = context.environment();
    this.retryCount =
        environment.getMetrics().getCounter("fetch_retries", "Entry reads sent to another node");
    environment.addMessageHandler(StoredEntries.class, this::handleStoredEntries);
    environment.addDisconnectHandler(this::handleDisconnect);
    context.layouts().addListener(_ -> unresponsivePeers.clear());
  }

  /** Starts a fetch that asks {@code avoidedNodeId}, which may be empty, late. */
  public Fetch startFetch(Query query, String avoidedNodeId, Listener listener) {
    var fetch = new Fetch(query, avoidedNodeId, listener);
    startRound(fetch);
    return fetch;
  }

  private void startRound(Fetch fetch) {
    if (fetch.isDone) {
      return;
    }
    List<String> memberIds = listMemberIds(fetch.query);
    List<String> nodeIds = new ArrayList<>(context.getTopology().getNodeIds(Role.STORAGE));
    Collections.shuffle(nodeIds, environment.getRandom());
    Set<String> localIds = context.listLocalNodeIds(Role.STORAGE);
    nodeIds.sort(
        Comparator.comparing((String nodeId) -> !memberIds.contains(nodeId))
            .thenComparing(nodeId -> unresponsivePeers.contains(environment.getPeer(nodeId)))
            .thenComparing(fetch.avoidedNodeId::equals)
            .thenComparing(nodeId -> !localIds.contains(nodeId)));
    fetch.candidateNodeIds.addAll(nodeIds);
    sendRequest(fetch);
  }

  private List<String> listMemberIds(Query query) {
    return context.layouts().getLayout().getOwners(query.stripeIndex()).getNodeIds();
  }

  private void sendCopy(Request request) {
    Query query = request.fetch.query;
    request.sendNanos = environment.getNanoTime();
    request.unansweredCount++;
    environment
        .getPeer(request.nodeId)
        .send(new ReadEntries(request.requestId, query.epoch(), query.offsets(), query.tags()));
  }

  private void sendRequest(Fetch fetch) {
    Request request =
        fetch.requestsByNodeId.computeIfAbsent(
            fetch.candidateNodeIds.remove(),
            nodeId -> new Request(environment.createRequestId(), fetch, nodeId));
    fetch.currentRequestId = request.requestId;
    long sendCount = ++fetch.sendCount;
    requests.put(request.requestId, request);
    sendCopy(request);
    environment.schedule(timeout.getTimeoutNanos(), () -> handleTimeout(request, sendCount));
  }

  private void handleTimeout(Request request, long sendCount) {
    if (isCurrent(request) && request.fetch.sendCount == sendCount) {
      unresponsivePeers.add(environment.getPeer(request.nodeId));
      tryNextNode(request.fetch);
      timeout.backOff();
    }
  }

  private void handleDisconnect(Peer peer) {
    for (Request request : List.copyOf(requests.values())) {
      if (isCurrent(request) && environment.getPeer(request.nodeId).equals(peer)) {
        unresponsivePeers.add(peer);
        tryNextNode(request.fetch);
      }
    }
  }

  private void handleStoredEntries(Peer sender, StoredEntries reply) {
    unresponsivePeers.remove(sender);
    Request request = requests.get(reply.requestId());
    if (request == null) {
      return;
    }
    // Karn's algorithm: the latency is unknown if the reply can belong to several sends.
    if (request.unansweredCount == 1) {
      timeout.recordLatency(environment.getNanoTime() - request.sendNanos);
    }
    request.unansweredCount = Math.max(0, request.unansweredCount - 1);
    Fetch fetch = request.fetch;
    long[] offsets = fetch.query.offsets();
    // Only a reply with the first entry counts, so that one missing entry cannot be skipped
    // forever.
    if (!reply.entries().isEmpty() && reply.entries().getFirst().length > 0) {
      List<FetchedEntry> entries = new ArrayList<>();
      for (int index = 0; index < reply.entries().size(); index++) {
        if (reply.entries().get(index).length > 0) {
          entries.add(new FetchedEntry(offsets[index], reply.entries().get(index)));
        }
      }
      fetch.cancel();
      fetch.listener.handleEntries(request.nodeId, entries);
    } else if (offsets[0] < reply.trimOffset()) {
      fetch.cancel();
      fetch.listener.handleTrimmed(reply.trimOffset());
    } else {
      if (isCurrent(request)) {
        tryNextNode(fetch);
      }
      if (listMemberIds(fetch.query).contains(request.nodeId)) {
        environment.schedule(Timing.TICK_NANOS, () -> repeatRequest(request));
      }
    }
  }

  /** A member that lacks an entry soon repairs it, while the round may wait for silent nodes. */
  private void repeatRequest(Request request) {
    if (!request.fetch.isDone
        && request.fetch.currentRequestId != 0
        && request.unansweredCount == 0) {
      sendCopy(request);
    }
  }

  private void tryNextNode(Fetch fetch) {
    retryCount.increment();
    if (fetch.candidateNodeIds.isEmpty()) {
      fetch.currentRequestId = 0;
      environment.schedule(Timing.TICK_NANOS, () -> startRound(fetch));
    } else {
      sendRequest(fetch);
    }
  }

  private static boolean isCurrent(Request request) {
    return !request.fetch.isDone && request.fetch.currentRequestId == request.requestId;
  }
}
