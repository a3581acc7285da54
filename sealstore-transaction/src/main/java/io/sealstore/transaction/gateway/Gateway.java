package io.sealstore.transaction.gateway;

import static io.sealstore.transaction.gateway.admission.AdmissionControl.hasOnlyDeletes;

import io.sealstore.Key;
import io.sealstore.log.BatchSlots;
import io.sealstore.log.NodeContext;
import io.sealstore.log.NodeHealth;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.log.client.ReadBarrier;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ChangeRequest;
import io.sealstore.protocol.message.ClientMessage.CloseKeyRequest;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.FlushStage;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionIdPool;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.gateway.admission.AdmissionControl;
import io.sealstore.transaction.gateway.admission.ClientCall;
import io.sealstore.transaction.gateway.admission.ClientCall.Kind;
import io.sealstore.transaction.gateway.admission.ClientSession;
import io.sealstore.transaction.gateway.commit.CommitBatcher;
import io.sealstore.transaction.gateway.commit.ConditionChecker;
import io.sealstore.transaction.gateway.commit.PinWriter;
import io.sealstore.transaction.gateway.commit.Purger;
import io.sealstore.transaction.gateway.commit.ReservationRelay;
import io.sealstore.transaction.gateway.feed.ChangeFeedService;
import io.sealstore.transaction.gateway.read.BarrierClock;
import io.sealstore.transaction.gateway.read.LogTicker;
import io.sealstore.transaction.gateway.read.ReadContext;
import io.sealstore.transaction.gateway.read.ReadRouter;
import io.sealstore.transaction.gateway.read.ReaderCalls;
import io.sealstore.transaction.gateway.read.ReaderPool;
import io.sealstore.transaction.gateway.read.RemoteReader;
import io.sealstore.transaction.gateway.request.KeyCloser;
import io.sealstore.transaction.gateway.request.RequestContext;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The gateway role: the log client of the booking servers. It keeps nothing that a client cannot
 * send again to another gateway.
 */
public final class Gateway {

  private final Environment environment;
  private final NodeHealth health;
  private final GatewayHealth gatewayHealth;
  private final AdmissionControl admission;
  private final DiskPressureTracker diskPressure;
  private final Counter diskFullRefusalCount;
  private final Counter memoryFullRefusalCount;
  private final ReaderPool readers;
  private final ReadBarrier barrier;
  private final BarrierClock clock;
  private final ReadRouter router;
  private final ChangeFeedService feed;
  private final CommitBatcher batcher;
  private final Purger purger;
  private final ConditionChecker conditionChecker;
  private final TransactionIdPool ownIds;

  public Gateway(NodeContext context, GatewaySettings settings) {
    this.environment = context.environment();
    this.health = context.health();
    this.ownIds = new TransactionIdPool(environment.getRandom());
    this.diskPressure = new DiskPressureTracker(environment);
    this.diskFullRefusalCount =
        environment
            .getMetrics()
            .getCounter("gateway_disk_full_refusals", "Commits refused for disk space");
    this.memoryFullRefusalCount =
        environment
            .getMetrics()
            .getCounter("gateway_memory_full_refusals", "Commits refused for reader memory");
    this.readers = new ReaderPool(context);
    var slots = new BatchSlots(context);
    this.barrier = new ReadBarrier(context, settings.barrierIntervalNanos(), slots);
    var calls = new ReaderCalls(environment, readers);
    this.clock = new BarrierClock(environment, barrier, readers);
    var ticker = new LogTicker(context, clock, readers, diskPressure);
    this.router =
        new ReadRouter(new ReadContext(environment, barrier, clock, ticker, readers, calls));
    this.feed = new ChangeFeedService(context, readers, calls, barrier);
    this.batcher =
        new CommitBatcher(context, settings, readers, router, barrier, clock, diskPressure, slots);
    this.admission =
        new AdmissionControl(
            environment, settings.maxInFlightBytes(), this::getLogStallNanos, diskPressure);

    this.gatewayHealth = new GatewayHealth(context, router, admission, batcher, diskPressure);
    this.purger = new Purger(environment, admission, diskPressure, router, batcher);
    this.conditionChecker = new ConditionChecker(environment, router, barrier, batcher, purger);
    new ReservationRelay(context, admission, new PinWriter(environment, readers, clock, batcher))
        .addHandlers();
    environment.addMessageHandler(ReadRequest.class, this::handleReadRequest);
    environment.addMessageHandler(ScanRequest.class, this::handleScanRequest);
    environment.addMessageHandler(TableScanRequest.class, this::handleTableScanRequest);
    environment.addMessageHandler(ChangeRequest.class, this::handleChangeRequest);
    environment.addMessageHandler(ValidateRequest.class, this::handleValidateRequest);
    environment.addMessageHandler(CommitRequest.class, this::handleCommitRequest);
    environment.addMessageHandler(CloseKeyRequest.class, this::handleCloseKeyRequest);
    environment.addMessageHandler(Ping.class, this::handlePing);
    environment.addFlushHandler(FlushStage.AVAILABILITY, this::updateAvailability);
  }

  public ReadBarrier getBarrier() {
    return barrier;
  }

  /**
   * Rule 9: of a commit that the network has duplicated, one copy could be refused while the other
   * commits. Must follow every filter that refuses requests, so that this one runs before it.
   */
  public void addDuplicateFilter() {
    for (Class<?> type : List.of(CommitRequest.class, CloseKeyRequest.class)) {
      environment.addMessageFilter(
          type,
          (client, request) ->
              admission.getSession(client).isNewCommit(((ClientMessage) request).requestId()));
    }
  }

  private void updateAvailability() {
    if (health.isStopping) {
      admission.setUnavailableDetail("the gateway is stopping");
      gatewayHealth.publishWeights();
      health.hasRequestsInFlight = admission.hasRequestsInFlight();
    }
  }

  private void handleReadRequest(Peer client, ReadRequest request) {
    long sizeBytes = 0;
    for (Key key : request.keys()) {
      sizeBytes += AdmissionControl.getKeyBytes(key);
    }
    ClientCall call =
        admitRead(client, request.requestId(), request.priority(), request.selector(), sizeBytes);
    if (call != null) {
      startRead(
          call,
          request.selector(),
          () ->
              router.routeRead(
                  new ReadRouter.ReadOptions(call.session().id, request.priority()),
                  request.selector(),
                  request.keys(),
                  call::sendReply));
    }
  }

  private void handleScanRequest(Peer client, ScanRequest request) {
    long sizeBytes =
        AdmissionControl.getKeyBytes(request.partition())
            + request.range().from().length
            + request.range().to().length;
    ClientCall call =
        admitRead(client, request.requestId(), request.priority(), request.selector(), sizeBytes);
    if (call != null) {
      startRead(
          call,
          request.selector(),
          () -> router.routeScan(call.session().id, request, call::sendReply));
    }
  }

  private void handleTableScanRequest(Peer client, TableScanRequest request) {
    long sizeBytes = (long) request.table().length() + request.resumeToken().length;
    ClientCall call =
        admitRead(client, request.requestId(), request.priority(), request.selector(), sizeBytes);
    if (call != null) {
      startRead(
          call,
          request.selector(),
          () -> router.routeTableScan(call.session().id, request, call::sendReply));
    }
  }

  private void handleChangeRequest(Peer client, ChangeRequest request) {
    long sizeBytes = (long) request.tables().size() * AdmissionControl.KEY_OVERHEAD_BYTES;
    ClientCall call =
        admission.admitRequest(
            admission.getSession(client),
            Kind.LONG_POLL,
            request.requestId(),
            request.priority(),
            true,
            sizeBytes);
    if (call != null) {
      guardRead(call, () -> feed.readChanges(request, call::sendReply)).run();
    }
  }

  private void startRead(ClientCall call, SnapshotSelector selector, Runnable read) {
    boolean hasBarrier = selector.mode() == SnapshotSelector.Mode.FRESH;
    call.session().startRead(call, hasBarrier ? read : guardRead(call, read));
  }

  /**
   * Lets a barrier precede {@code read} after a pause, and for a client without a log, which takes
   * that of its first reply. The barrier fails if the cluster was created anew (rule 15).
   */
  private Runnable guardRead(ClientCall call, Runnable read) {
    if (!environment.isSenderOutsideLog() && !clock.hasPaused()) {
      return read;
    }
    return () -> {
      var _ =
          barrier.requestBarrier(_ -> read.run(), () -> call.sendReply(ReadRouter.BARRIER_TIMEOUT));
    };
  }

  private void handleValidateRequest(Peer client, ValidateRequest request) {
    ClientCall call =
        admission.admitRequest(
            admission.getSession(client),
            Kind.VALIDATION,
            request.requestId(),
            request.priority(),
            true,
            request.reads().getSizeBytes());
    if (call != null) {
      router.routeValidation(call.session().id, request, call::sendReply);
    }
  }

  private void handleCommitRequest(Peer client, CommitRequest request) {
    ClientSession session = admission.getSession(client);
    if (request.transaction().isPurge() || request.transaction().isPin()) {
      client.send(
          new Refusal(
              request.requestId(),
              Refusal.Reason.INVALID_REQUEST,
              "only the cluster purges and pins records"));
      return;
    }
    // A client resends a slow commit. Appending each copy would multiply the load of a slow log.
    if (request.isResubmission()
        && !request.transaction().isCancellation()
        && session.tryAddCopy(request.transaction().id(), request.requestId())) {
      return;
    }
    // Only the log can answer a resubmission, and refusing it would leave its outcome unknown.
    Refusal refusal = request.isResubmission() ? null : checkCapacity(request);
    if (refusal != null) {
      client.send(refusal);
      return;
    }
    long sizeBytes =
        request.transaction().getSizeBytes()
            + (long) AdmissionControl.KEY_OVERHEAD_BYTES * request.transaction().getWriteCount();
    for (Condition condition : request.conditions()) {
      sizeBytes += AdmissionControl.KEY_OVERHEAD_BYTES + condition.getSizeBytes();
    }
    boolean isContinuation = request.isResubmission() || request.transaction().hasReads();
    ClientCall call =
        admission.admitRequest(
            session,
            Kind.COMMIT,
            request.requestId(),
            request.priority(),
            isContinuation,
            sizeBytes);
    if (call == null) {
      return;
    }
    runCommit(call.startCommit(request, environment.getNanoTime()), request);
  }

  private void runCommit(ClientCall call, CommitRequest request) {
    if (!request.conditions().isEmpty()) {
      conditionChecker.checkAndCommit(call, request);
    } else if (request.hasReadUnpurgedRecord()) {
      purger.purgeWrittenKeys(
          call, request.priority(), request.transaction(), () -> batcher.addCommit(call, request));
    } else {
      batcher.addCommit(call, request);
    }
  }

  /** Returns null if the disks, the readers and the queue have space for {@code request}. */
  private @Nullable Refusal checkCapacity(CommitRequest request) {
    if (diskPressure.isFull()
        && !(diskPressure.acceptsDeletes() && hasOnlyDeletes(request.transaction()))) {
      diskFullRefusalCount.increment();
      return admission.createDiskFullRefusal(request.requestId());
    }
    RemoteReader fullReader = readers.findFullReader(request.transaction());
    if (fullReader != null && !hasOnlyDeletes(request.transaction())) {
      memoryFullRefusalCount.increment();
      String detail =
          "the records or counters of reader node="
              + fullReader.nodeId
              + " exceed its memory limit; see the cluster's status for remedies";
      return new Refusal(request.requestId(), Refusal.Reason.MEMORY_FULL, detail);
    }
    return admission.checkQueueDelay(
        request, batcher.backlog.estimateQueueNanos(request.transaction()));
  }

  private void handleCloseKeyRequest(Peer client, CloseKeyRequest request) {
    ClientSession session = admission.getSession(client);
    long sizeBytes =
        AdmissionControl.getKeyBytes(request.key().createRecordKey()) + request.refusal().length;
    ClientCall call =
        admission.admitRequest(
            session, Kind.COMMIT, request.requestId(), request.priority(), true, sizeBytes);
    if (call != null) {
      new KeyCloser(new CallContext(call, request.priority()), request).closeKey();
    }
  }

  private void handlePing(Peer client, Ping ping) {
    admission.sendWeights(admission.getSession(client), ping.requestId());
  }

  /** Overloaded readers delay verdicts too, but they also fall behind with their polls. */
  private long getLogStallNanos() {
    return readers.hasReaderForEveryShard() ? getStallNanos() : 0;
  }

  private long getStallNanos() {
    return Math.max(batcher.getStallNanos(), barrier.getRoundAgeNanos());
  }

  private @Nullable ClientCall admitRead(
      Peer client, long requestId, Priority priority, SnapshotSelector selector, long sizeBytes) {
    boolean isContinuation = selector.mode() == SnapshotSelector.Mode.EXACT;
    return admission.admitRequest(
        admission.getSession(client), Kind.READ, requestId, priority, isContinuation, sizeBytes);
  }

  /** Runs the steps of {@code call}. */
  final class CallContext implements RequestContext {
    private final ClientCall call;
    private final Priority priority;

    CallContext(ClientCall call, Priority priority) {
      this.call = call;
      this.priority = priority;
    }

    @Override
    public void appendRecord(
        Function<TransactionId, TransactionRecord> recordFactory,
        boolean isResubmission,
        Consumer<ClientMessage> onReply) {
      TransactionId id = ownIds.acquireId();
      var request =
          new CommitRequest(
              call.requestId(), priority, isResubmission, recordFactory.apply(id), List.of());
      ClientCall step =
          call.createStep(reply -> {
            ownIds.releaseId(id);
            onReply.accept(reply);
          });
      Refusal refusal = checkCapacity(request);
      if (refusal == null) {
        batcher.addCommit(step, request);
      } else {
        step.sendReply(refusal);
      }
    }

    @Override
    public void readKeys(
        SnapshotSelector selector, List<Key> keys, Consumer<ClientMessage> onReply) {
      router.routeRead(
          new ReadRouter.ReadOptions(call.session().id, priority), selector, keys, onReply);
    }

    @Override
    public void sendReply(ClientMessage reply) {
      call.sendReply(reply);
    }
  }
}
