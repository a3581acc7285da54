package io.sealstore.transaction.gateway;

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
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.FlushStage;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.KeyRemovals;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.transaction.gateway.admission.AdmissionControl;
import io.sealstore.transaction.gateway.admission.ClientCall;
import io.sealstore.transaction.gateway.admission.ClientCall.Kind;
import io.sealstore.transaction.gateway.commit.CommitBatcher;
import io.sealstore.transaction.gateway.commit.CommitService;
import io.sealstore.transaction.gateway.feed.ChangeFeedService;
import io.sealstore.transaction.gateway.read.BarrierClock;
import io.sealstore.transaction.gateway.read.LogTicker;
import io.sealstore.transaction.gateway.read.ReadContext;
import io.sealstore.transaction.gateway.read.ReadRouter;
import io.sealstore.transaction.gateway.read.ReaderCalls;
import io.sealstore.transaction.gateway.read.ReaderPool;
import java.util.List;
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

  private final ReaderPool readers;
  private final ReadBarrier barrier;
  private final BarrierClock clock;
  private final ReadRouter router;
  private final ChangeFeedService feed;
  private final CommitBatcher batcher;
  private final RemovalCoverage removalCoverage = new RemovalCoverage();

  public Gateway(NodeContext context, GatewaySettings settings) {
    this.environment = context.environment();
    this.health = context.health();

    var diskPressure = new DiskPressureTracker(environment);
    this.readers = new ReaderPool(context);
    var slots = new BatchSlots(context);
    this.barrier = new ReadBarrier(context, settings.barrierIntervalNanos(), slots);
    var calls = new ReaderCalls(environment, readers);
    this.clock = new BarrierClock(context, barrier, readers);
    var ticker = new LogTicker(context, clock, readers, diskPressure);
    var reads = new ReadContext(environment, barrier, clock, ticker, readers, calls);
    this.router = new ReadRouter(reads);
    this.feed = new ChangeFeedService(context, readers, calls, barrier);
    this.batcher =
        new CommitBatcher(context, settings, readers, router, barrier, clock, diskPressure, slots);
    this.admission =
        new AdmissionControl(
            environment, settings.maxInFlightBytes(), this::getLogStallNanos, diskPressure);

    this.gatewayHealth = new GatewayHealth(context, router, admission, batcher, diskPressure);
    new CommitService(context, reads, router, admission, diskPressure, batcher).addHandlers();
    context.layouts().addListener(removalCoverage::recordLayout);
    environment.addMessageHandler(ReadRequest.class, this::handleReadRequest);
    environment.addMessageHandler(ScanRequest.class, this::handleScanRequest);
    environment.addMessageHandler(TableScanRequest.class, this::handleTableScanRequest);
    environment.addMessageHandler(ChangeRequest.class, this::handleChangeRequest);
    environment.addMessageHandler(ValidateRequest.class, this::handleValidateRequest);

    environment.addMessageHandler(Ping.class, this::handlePing);
    environment.addFlushHandler(FlushStage.AVAILABILITY, this::updateAvailability);
  }

  public ReadRouter getRouter() {
    return router;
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

  /** Tells clients whether this is a gateway of the primary, after that has changed (rule 19). */
  public void publishRole() {
    gatewayHealth.publishWeights();
  }

  /** Ends every call without an answer. */
  public void disconnectClients() {
    admission.disconnectClients();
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
                  new ReadRouter.ReadOptions(call, request.priority()),
                  request.selector(),
                  request.keys(),
                  call));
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
      startRead(call, request.selector(), () -> router.routeScan(call.session().id, request, call));
    }
  }

  private void handleTableScanRequest(Peer client, TableScanRequest request) {
    long sizeBytes = (long) request.table().length() + request.resumeToken().length;
    ClientCall call =
        admitRead(client, request.requestId(), request.priority(), request.selector(), sizeBytes);
    if (call != null) {
      startRead(
          call, request.selector(), () -> router.routeTableScan(call.session().id, request, call));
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
      guardRead(call, () -> feed.readChanges(request, call)).run();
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
      router.routeValidation(
          call.session().id,
          request,
          KeyRemovals.isCheck(request.reads())
              ? reply -> call.sendReply(removalCoverage.addCoverage(request.snapshot(), reply))
              : call);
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
}
