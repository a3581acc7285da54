package io.sealstore.transaction.reader;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.Refusal.Reason;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.message.ReaderMessage.ShardRead;
import io.sealstore.protocol.message.ReaderMessage.ShardScan;
import io.sealstore.protocol.message.ReaderMessage.ShardTableScan;
import io.sealstore.protocol.message.ReaderMessage.ShardValidate;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SnapshotSelector.Mode;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.transaction.reader.RequestQueue.Waiter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Admits reads, holds each until its snapshot is applied, and answers or refuses it. */
final class ReadService {
  private record Query(ClientMessage request, boolean isExact) {}

  /** The heap that a key or a range occupies beyond its bytes. */
  private static final int OBJECT_BYTES = 64;

  /** Enough for the CPU's outstanding misses, and few enough to stay in its first-level cache. */
  private static final int PREFETCH_KEY_COUNT = 64;

  private final Shard shard;
  private final long maxQueuedBytes;
  private final ReadExecutor executor;
  private final RequestQueue<Query> queue;
  private final Map<Reason, Counter> refusalCounters = new EnumMap<>(Reason.class);
  private final List<Key> prefetchedKeys = new ArrayList<>();

  ReadService(
      Environment environment, ReaderSettings settings, Shard shard, ReadExecutor executor) {
    this.shard = shard;
    this.maxQueuedBytes = settings.maxQueuedBytes();
    this.executor = executor;
    this.queue = new RequestQueue<>(environment, maxQueuedBytes, this::handleTimeout);
    for (Reason reason : Reason.values()) {
      String name = "reader_refusals_" + reason.name().toLowerCase(Locale.ROOT);
      refusalCounters.put(
          reason, environment.getMetrics().getCounter(name, "Requests refused as " + reason));
    }
    environment.addMessageHandler(
        ShardRead.class, (peer, read) -> handleRead(peer, read.request()));
    environment.addMessageHandler(
        ShardScan.class, (peer, scan) -> handleScan(peer, scan.request()));
    environment.addMessageHandler(
        ShardTableScan.class, (peer, scan) -> handleTableScan(peer, scan.request()));
    environment.addMessageHandler(ShardValidate.class, this::handleValidate);
  }

  /** Answers the requests whose position {@code state} has applied. */
  void answerRequests(ShardState state) {
    List<Waiter<Query>> waiters = queue.removeReady(state.getAppliedSnapshot());
    boolean isFenced = !waiters.isEmpty() && state.getReplayer().isFenced();
    int prefetchedEnd = 0;
    for (int index = 0; index < waiters.size(); index++) {
      if (index == prefetchedEnd) {
        prefetchedEnd = prefetchRecords(state, waiters, index);
      }
      Waiter<Query> waiter = waiters.get(index);
      if (isFenced && !isSnapshotSelection(waiter.request.request())) {
        refuseRequest(
            waiter.peer, waiter.request.request(), Reason.INVALID_REQUEST, Refusal.RESTORE_DETAIL);
      } else {
        answerRequest(state, waiter);
      }
    }
  }

  /** Refuses all requests, so that their gateways turn to another reader at once. */
  void refuseRequests() {
    for (Waiter<Query> waiter : queue.removeReady(Long.MAX_VALUE)) {
      refuseRequest(
          waiter.peer, waiter.request.request(), Reason.UNAVAILABLE, "the reader is catching up");
    }
  }

  private void handleRead(Peer peer, ReadRequest request) {
    long sizeBytes = 0;
    for (int index = 0; index < request.keys().size(); index++) {
      Key key = request.keys().get(index);
      if (!checkShard(peer, request, key)) {
        return;
      }
      sizeBytes += OBJECT_BYTES + key.getEncoded().length;
    }
    enqueueRead(peer, request, request.selector(), sizeBytes);
  }

  private void handleScan(Peer peer, ScanRequest request) {
    if (checkShard(peer, request, request.partition())) {
      long sizeBytes = request.partition().getEncoded().length + getSizeBytes(request.range());
      enqueueRead(peer, request, request.selector(), sizeBytes);
    }
  }

  private void handleTableScan(Peer peer, TableScanRequest request) {
    if (checkBucket(peer, request, request.getNextBucket())) {
      long sizeBytes = 2L * request.table().length() + request.resumeToken().length;
      enqueueRead(peer, request, request.selector(), sizeBytes);
    }
  }

  private void handleValidate(Peer peer, ShardValidate validate) {
    ValidateRequest request = validate.request();
    long sizeBytes = (long) request.reads().keyHashes().length * Long.BYTES;
    for (RangeRead read : request.reads().ranges()) {
      sizeBytes += getSizeBytes(read.range());
    }
    long position = Math.max(validate.barrierSnapshot(), request.snapshot());
    enqueueWaiter(new Waiter<>(peer, new Query(request, false), position, 0, sizeBytes));
  }

  private void enqueueRead(
      Peer peer, ClientMessage request, SnapshotSelector selector, long sizeBytes) {
    long position = selector.position();
    boolean isExact = selector.mode() == Mode.EXACT;
    if (selector.mode() == Mode.FRESH) {
      refuseRequest(
          peer, request, Reason.INVALID_REQUEST, "mode=FRESH needs a gateway's read barrier");
    } else if (position < 0
        || (isExact && position != Position.getSnapshotAt(Position.getOffset(position)))) {
      refuseRequest(
          peer, request, Reason.INVALID_REQUEST, "position=" + position + " is not a snapshot");
    } else {
      long preferredPosition = isExact ? 0 : selector.preferredPosition();
      enqueueWaiter(
          new Waiter<>(peer, new Query(request, isExact), position, preferredPosition, sizeBytes));
    }
  }

  private void enqueueWaiter(Waiter<Query> waiter) {
    if (!queue.tryAddWaiter(waiter)) {
      refuseRequest(
          waiter.peer,
          waiter.request.request(),
          Reason.OVERLOADED,
          "the reader's waiting requests reached maxQueuedBytes=" + maxQueuedBytes);
    }
  }

  /** Returns the index after the last request whose keys it prefetched. */
  private int prefetchRecords(ShardState state, List<Waiter<Query>> waiters, int startIndex) {
    prefetchedKeys.clear();
    int index = startIndex;
    for (; index < waiters.size() && prefetchedKeys.size() < PREFETCH_KEY_COUNT; index++) {
      if (waiters.get(index).request.request() instanceof ReadRequest read) {
        for (int keyIndex = 0; keyIndex < read.keys().size(); keyIndex++) {
          prefetchedKeys.add(read.keys().get(keyIndex));
        }
      }
    }
    state.getStore().prefetchRecords(prefetchedKeys);
    return index;
  }

  private void answerRequest(ShardState state, Waiter<Query> waiter) {
    Peer peer = waiter.peer;
    ClientMessage request = waiter.request.request();
    long snapshot = waiter.request.isExact() ? waiter.position : state.getAppliedSnapshot();
    long horizon = state.getStore().getHorizon();
    if (peer.getQueuedBytes() >= maxQueuedBytes) {
      refuseRequest(
          peer,
          request,
          Reason.OVERLOADED,
          "the reader's unsent replies reached maxQueuedBytes=" + maxQueuedBytes);
    } else if (snapshot < horizon) {
      refuseRequest(
          peer,
          request,
          Reason.SNAPSHOT_TOO_OLD,
          "snapshot=" + new Position(snapshot) + " is below horizon=" + new Position(horizon));
    } else {
      sendReply(peer, executor.executeRequest(state, request, snapshot));
    }
  }

  private void handleTimeout(Waiter<Query> waiter) {
    refuseRequest(
        waiter.peer,
        waiter.request.request(),
        Reason.UNAVAILABLE,
        "the reader timed out waiting for position=" + new Position(waiter.position));
  }

  /** Refuses {@code request} and returns false if {@code key} belongs to another shard. */
  private boolean checkShard(Peer peer, ClientMessage request, Key key) {
    return checkBucket(peer, request, BucketRange.getBucket(key.getPartitionHash()));
  }

  /** A gateway may not know yet that this reader has restarted with another range. */
  private boolean checkBucket(Peer peer, ClientMessage request, int bucket) {
    boolean isInShard = shard.buckets().contains(bucket);
    if (!isInShard) {
      refuseRequest(
          peer,
          request,
          Reason.UNAVAILABLE,
          "bucket=" + bucket + " is not in shard=" + shard.index());
    }
    return isInShard;
  }

  private void refuseRequest(Peer peer, ClientMessage request, Reason reason, String detail) {
    sendReply(peer, new Refusal(request.requestId(), reason, detail));
  }

  private void sendReply(Peer peer, ClientMessage reply) {
    if (reply instanceof Refusal refusal) {
      Objects.requireNonNull(refusalCounters.get(refusal.reason())).increment();
    }
    peer.send(reply);
  }

  private static long getSizeBytes(SortKeyRange range) {
    return (long) OBJECT_BYTES + range.from().length + range.to().length;
  }

  /** A restore needs snapshots as the origin positions of its writes. */
  private static boolean isSnapshotSelection(ClientMessage request) {
    return request instanceof ReadRequest read && read.keys().isEmpty();
  }
}
