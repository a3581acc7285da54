package io.sealstore.transaction.reader;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CompareQuery;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.Refusal.Reason;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ClientMessage.TableScanReply;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.message.ReaderMessage.ShardCompare;
import io.sealstore.protocol.message.ReaderMessage.ShardRead;
import io.sealstore.protocol.message.ReaderMessage.ShardRefresh;
import io.sealstore.protocol.message.ReaderMessage.ShardScan;
import io.sealstore.protocol.message.ReaderMessage.ShardTableScan;
import io.sealstore.protocol.message.ReaderMessage.ShardValidate;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.TraceStage;
import io.sealstore.protocol.runtime.Tracer;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SnapshotSelector.Mode;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.transaction.checkpoint.PartitionSource;
import io.sealstore.transaction.checkpoint.PartitionsInUse;
import io.sealstore.transaction.reader.RequestQueue.Waiter;
import io.sealstore.transaction.replay.OmittedPositions;
import io.sealstore.transaction.store.ConditionCheck;
import io.sealstore.transaction.store.ReadCost;
import io.sealstore.transaction.store.ReadSetCheck;
import io.sealstore.transaction.store.RecordStore;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits reads, holds each until its snapshot is applied, and answers or refuses it: cheap ones in
 * batches, as queries of the store, and any other through the {@link FairScheduler}.
 */
final class ReadService {

  /** The heap that a key or a range occupies beyond its bytes. */
  private static final int OBJECT_BYTES = 64;

  private final Tracer tracer;
  private final Shard shard;
  private final long maxQueuedBytes;
  private final ReadExecutor executor;
  private final SnapshotRetention retention;
  private final RequestQueue<ReadQuery> queue;
  private final FairScheduler<Waiter<ReadQuery>> scheduler;

  /** For those that need the tables of replay, which only the event loop may use. */
  private final FairScheduler<Waiter<ReadQuery>> validationScheduler;

  private final ColdReads coldReads;
  private final LongPredicate isLostPosition;
  private final Counter scheduledCounter;
  private final Map<Reason, Counter> refusalCounters = new EnumMap<>(Reason.class);
  private final OnDemandTimer flushTimer;

  /** Those of a running {@link #startRequests}, in which a result of the store may evict. */
  private List<Waiter<ReadQuery>> startingWaiters = List.of();

  ReadService(
      Environment environment,
      ReaderSettings settings,
      Shard shard,
      SnapshotRetention retention,
      Supplier<PartitionSource> partitionSource,
      LongPredicate isLostPosition) {
    this.isLostPosition = isLostPosition;
    this.tracer = environment.getTracer();
    this.shard = shard;
    this.maxQueuedBytes = settings.maxQueuedBytes();
    this.executor = new ReadExecutor(environment.getMetrics(), shard, settings.maxReplyBytes());
    this.retention = retention;
    this.queue = new RequestQueue<>(environment, maxQueuedBytes, this::handleTimeout);
    this.scheduler = new FairScheduler<>(environment, maxQueuedBytes, this::refuseExpensiveRequest);
    this.validationScheduler =
        new FairScheduler<>(environment, maxQueuedBytes, this::refuseExpensiveRequest);
    this.flushTimer = new OnDemandTimer(environment, () -> {});
    this.coldReads =
        new ColdReads(
            environment,
            shard.buckets(),
            partitionSource,
            this::refuseUntilCurrent,
            this::refuseUntilLoaded);
    this.scheduledCounter =
        environment
            .getMetrics()
            .getCounter(
                "reader_scheduled_requests",
                "Scans and large reads, which client connections get equal time for");
    for (Reason reason : Reason.values()) {
      String name = "reader_refusals_" + reason.name().toLowerCase(Locale.ROOT);
      refusalCounters.put(
          reason, environment.getMetrics().getCounter(name, "Requests refused as " + reason));
    }
    environment.addMessageHandler(ShardRead.class, this::handleRead);
    environment.addMessageHandler(ShardCompare.class, this::handleCompare);
    environment.addMessageHandler(ShardScan.class, this::handleScan);
    environment.addMessageHandler(ShardTableScan.class, this::handleTableScan);
    environment.addMessageHandler(ShardValidate.class, this::handleValidate);
    environment.addMessageHandler(ShardRefresh.class, this::handleRefresh);
  }

  /** Answers the requests whose position {@code state} has applied. */
  void answerRequests(ShardState state) {
    List<Waiter<ReadQuery>> waiters =
        coldReads.selectReadyReads(state, queue.removeReady(state.getAppliedSnapshot()));
    if (!waiters.isEmpty()) {
      startingWaiters = waiters;
      startRequests(state, waiters);
      startingWaiters = List.of();
    }
    runValidations(state);
    if (state.getReplayer().isFenced()) {
      scheduler.removeRequests(waiter -> checkRequest(state, waiter));
    } else {
      submitRound(state);
    }
  }

  private void startRequests(ShardState state, List<Waiter<ReadQuery>> waiters) {
    long appliedSnapshot = state.getAppliedSnapshot();
    var batch = new ReadBatch();
    for (int index = 0; index < waiters.size(); index++) {
      Waiter<ReadQuery> waiter = waiters.get(index);
      if (!checkRequest(state, waiter)) {
        continue;
      }
      if (waiter.request.isCheapValidation()) {
        validateReads(state, waiter, new ReadCost());
      } else if (!batch.tryAddRequest(waiter)) {
        scheduleRequest(waiter);
      } else if (batch.isFull()) {
        submitBatch(state, batch, appliedSnapshot);
        batch = new ReadBatch();
      }
    }
    submitBatch(state, batch, appliedSnapshot);
  }

  /** Adds what the unanswered requests need. The store must have delivered all results. */
  void addPartitionsInUse(PartitionsInUse partitions) {
    coldReads.addPartitionsInUse(partitions);
    startingWaiters.forEach(starting -> ColdReads.addPartitions(starting.request, partitions));
    scheduler.forEachRequest(waiter -> ColdReads.addPartitions(waiter.request, partitions));
  }

  /** Refuses all requests, so that their gateways turn to another reader at once. */
  void refuseRequests() {
    queue.removeReady(Long.MAX_VALUE).forEach(this::refuseUntilCurrent);
    scheduler.removeRequests(this::refuseUntilCurrent);
    validationScheduler.removeRequests(this::refuseUntilCurrent);
    coldReads.refuseReads();
  }

  private void refuseUntilCurrent(Waiter<ReadQuery> waiter) {
    refuseRequest(
        waiter.peer, waiter.request.request(), Reason.UNAVAILABLE, "the reader is catching up");
  }

  private void refuseUntilLoaded(Waiter<ReadQuery> waiter) {
    refuseRequest(
        waiter.peer,
        waiter.request.request(),
        Reason.OVERLOADED,
        "too many reads wait for records that the reader is loading from the storage nodes");
  }

  private void handleRead(Peer peer, ShardRead read) {
    ReadRequest request = read.request();
    long sizeBytes = 0;
    for (int index = 0; index < request.keys().size(); index++) {
      Key key = request.keys().get(index);
      if (!checkShard(peer, request, key)) {
        return;
      }
      sizeBytes += OBJECT_BYTES + key.getEncoded().length;
    }
    enqueueRead(peer, read.sessionId(), request, request.selector(), null, sizeBytes);
  }

  private void handleCompare(Peer peer, ShardCompare compare) {
    CompareQuery request = compare.request();
    long sizeBytes = 0;
    for (Condition condition : request.conditions()) {
      if (!checkShard(peer, request, condition.key())) {
        return;
      }
      sizeBytes += 2 * OBJECT_BYTES + condition.getSizeBytes();
    }
    var comparison = new ConditionCheck(request.conditions(), request.selector().reservationId());
    enqueueRead(peer, compare.sessionId(), request, request.selector(), comparison, sizeBytes);
  }

  private void handleScan(Peer peer, ShardScan scan) {
    ScanRequest request = scan.request();
    if (checkShard(peer, request, request.partition())) {
      long sizeBytes = request.partition().getEncoded().length + getSizeBytes(request.range());
      enqueueRead(peer, scan.sessionId(), request, request.selector(), null, sizeBytes);
    }
  }

  private void handleTableScan(Peer peer, ShardTableScan scan) {
    TableScanRequest request = scan.request();
    if (checkBucket(peer, request, request.getNextBucket())) {
      long sizeBytes = 2L * request.table().length() + request.resumeToken().length;
      enqueueRead(peer, scan.sessionId(), request, request.selector(), null, sizeBytes);
    }
  }

  private void handleValidate(Peer peer, ShardValidate validate) {
    ValidateRequest request = validate.request();
    long position = Math.max(validate.barrierSnapshot(), request.snapshot());
    var query = new ReadQuery(validate.sessionId(), request, ReadQuery.NEWEST, null, null);

    enqueueWaiter(new Waiter<>(peer, query, position, 0, getSizeBytes(request.reads())));
  }

  private void handleRefresh(Peer peer, ShardRefresh refresh) {
    ValidateRequest request = refresh.request();
    if (checkBucket(peer, request, refresh.buckets().from())
        && checkBucket(peer, request, refresh.buckets().to() - 1)) {
      var check = new ReadSetCheck(request.snapshot(), request.reads());
      var query = new ReadQuery(refresh.sessionId(), request, request.snapshot(), check, null);

      enqueueWaiter(
          new Waiter<>(peer, query, refresh.targetSnapshot(), 0, getSizeBytes(request.reads())));
    }
  }

  private void enqueueRead(
      Peer peer,
      long sessionId,
      ClientMessage request,
      SnapshotSelector selector,
      @Nullable ConditionCheck comparison,
      long sizeBytes) {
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
      long exactSnapshot = isExact ? position : ReadQuery.NEWEST;
      var query = new ReadQuery(sessionId, request, exactSnapshot, null, comparison);
      enqueueWaiter(new Waiter<>(peer, query, position, preferredPosition, sizeBytes));
    }
  }

  private void enqueueWaiter(Waiter<ReadQuery> waiter) {
    tracer.startStage(TraceStage.READ_QUEUE, waiter.request.request().requestId());
    if (!queue.tryAddWaiter(waiter)) {
      refuseRequest(
          waiter.peer,
          waiter.request.request(),
          Reason.OVERLOADED,
          "the reader's waiting requests reached maxQueuedBytes=" + maxQueuedBytes);
    }
  }

  private void submitBatch(ShardState state, ReadBatch batch, long appliedSnapshot) {
    if (batch.isEmpty()) {
      return;
    }
    batch.forEachRequest(waiter -> ColdReads.checkResidency(state, waiter.request));
    RecordStore store = state.getStore();
    store.submitPointReads(
        batch.getKeyCount(),
        () ->
            batch.executeRequests(
                store, query -> executor.tryCheapRequest(state, query, appliedSnapshot)),
        executed -> executed.forEachResult(this::handleCheapResult));
    store.deliverResults(); // Bounds the replies that no connection counts yet.
  }

  private void handleCheapResult(Waiter<ReadQuery> waiter, @Nullable ClientMessage reply) {
    if (reply == null) {
      scheduleRequest(waiter);
      flushTimer.arm(0);
    } else if (checkConnection(waiter)) {
      sendReply(waiter.peer, reply);
    }
  }

  private void submitRound(ShardState state) {
    var round = scheduler.startRound();
    if (round == null) {
      return;
    }
    if (!state.hasAllRecords()) {
      scheduler.forEachRequest(waiter -> ColdReads.checkResidency(state, waiter.request));
    }
    RecordStore store = state.getStore();
    long appliedSnapshot = state.getAppliedSnapshot();
    Map<Waiter<ReadQuery>, ClientMessage> replies = new LinkedHashMap<>();
    List<Waiter<ReadQuery>> suspendedWaiters = new ArrayList<>();
    store.submitQuery(
        Math.min(round.waitingRequestCount, 2) * ReadExecutor.PREFETCH_KEY_COUNT,
        () -> {
          round.runRequests(
              store.getReadCost(),
              waiter ->
                  replies.compute(
                              waiter,
                              (_, _) ->
                                  executor.executePage(state, waiter.request, appliedSnapshot))
                          != null
                      || (waiter.request.isSuspended() && suspendedWaiters.add(waiter)));
          return replies;
        },
        _ -> {
          round.finishRound();
          replies.forEach((waiter, reply) -> handlePage(state, waiter, reply));
          for (Waiter<ReadQuery> waiter : suspendedWaiters) {
            coldReads.holdRead(waiter);
            flushTimer.arm(0);
          }
        });
  }

  private void handlePage(ShardState state, Waiter<ReadQuery> waiter, ClientMessage reply) {
    if (reply instanceof TableScanReply page) {
      retention.renewSnapshot(page.snapshot());
    }
    if (checkRequest(state, waiter)) {
      sendReply(waiter.peer, reply);
    }
  }

  private void runValidations(ShardState state) {
    var round = validationScheduler.startRound();
    if (round == null) {
      return;
    }
    var cost = new ReadCost();
    round.runRequests(
        cost,
        waiter -> {
          if (checkRequest(state, waiter)) {
            validateReads(state, waiter, cost);
          }
          return true;
        });
    round.finishRound();
  }

  private void validateReads(ShardState state, Waiter<ReadQuery> waiter, ReadCost cost) {
    sendReply(
        waiter.peer,
        executor.validateReads(state, (ValidateRequest) waiter.request.request(), cost));
  }

  /** Refuses the request and returns false if the log or its connection forbids an answer. */
  private boolean checkRequest(ShardState state, Waiter<ReadQuery> waiter) {
    ClientMessage request = waiter.request.request();
    if (state.getReplayer().isFenced() && !isSnapshotSelection(request)) {
      refuseRequest(waiter.peer, request, Reason.INVALID_REQUEST, Refusal.RESTORE_DETAIL);
      return false;
    }
    long callerPosition = getCallerPosition(request);
    // The gateway may have admitted the request before the failover whose gap has ended its wait.
    if (isLostPosition.test(callerPosition)
        || isLostPosition.test(waiter.request.exactSnapshot())) {
      refuseRequest(
          waiter.peer,
          request,
          isLostPosition.test(callerPosition) ? Reason.INVALID_REQUEST : Reason.SNAPSHOT_TOO_OLD,
          Refusal.LOST_POSITION_DETAIL);
      return false;
    }
    long omittedStart =
        callerPosition == 0
            ? 0
            : OmittedPositions.findRangeStart(state.getReplayer()::getCounterValue, callerPosition);
    if (omittedStart != 0) {
      refuseRequest(
          waiter.peer,
          request,
          Reason.INVALID_REQUEST,
          "minimumPosition="
              + callerPosition
              + " is not in this cluster: a restore or a forced failover has omitted commits after position="
              + (omittedStart - 1));
      return false;
    }
    return checkConnection(waiter);
  }

  private boolean checkConnection(Waiter<ReadQuery> waiter) {
    boolean hasCapacity = waiter.peer.getQueuedBytes() < maxQueuedBytes;
    if (!hasCapacity) {
      refuseRequest(
          waiter.peer,
          waiter.request.request(),
          Reason.OVERLOADED,
          "the reader's unsent replies reached maxQueuedBytes=" + maxQueuedBytes);
    }
    return hasCapacity;
  }

  private void scheduleRequest(Waiter<ReadQuery> waiter) {
    scheduledCounter.increment();
    if (!(waiter.request.isValidation() ? validationScheduler : scheduler)
        .tryAddRequest(waiter.peer, waiter.request.sessionId(), waiter, waiter.sizeBytes)) {
      refuseExpensiveRequest(waiter);
    }
  }

  private void refuseExpensiveRequest(Waiter<ReadQuery> waiter) {
    refuseRequest(
        waiter.peer,
        waiter.request.request(),
        Reason.OVERLOADED,
        "the scans and large reads of this connection exceed its share of the reader");
  }

  private void handleTimeout(Waiter<ReadQuery> waiter) {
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
    tracer.finishStage(TraceStage.READ_QUEUE, reply.requestId());
    peer.send(reply);
  }

  private static long getSizeBytes(ReadSet reads) {
    long sizeBytes = (long) reads.keyHashes().length * Long.BYTES;
    for (RangeRead read : reads.ranges()) {
      sizeBytes += getSizeBytes(read.range());
    }
    return sizeBytes;
  }

  private static long getSizeBytes(SortKeyRange range) {
    return (long) OBJECT_BYTES + range.from().length + range.to().length;
  }

  private static long getCallerPosition(ClientMessage request) {
    if (request instanceof ReadRequest read) {
      return read.selector().callerPosition();
    }
    if (request instanceof ScanRequest scan) {
      return scan.selector().callerPosition();
    }
    return request instanceof TableScanRequest scan ? scan.selector().callerPosition() : 0;
  }

  /** A restore needs snapshots as the origin positions of its writes. */
  private static boolean isSnapshotSelection(ClientMessage request) {
    return request instanceof ReadRequest read && read.keys().isEmpty();
  }
}
