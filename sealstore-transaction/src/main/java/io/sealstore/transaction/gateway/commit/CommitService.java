package io.sealstore.transaction.gateway.commit;

import io.sealstore.log.NodeContext;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.protocol.message.ClientMessage.CloseKeyRequest;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.KeyRemovals;
import io.sealstore.transaction.format.Submission;
import io.sealstore.transaction.gateway.admission.AdmissionControl;
import io.sealstore.transaction.gateway.admission.ClientCall;
import io.sealstore.transaction.gateway.admission.ClientCall.Kind;
import io.sealstore.transaction.gateway.admission.ClientSession;
import io.sealstore.transaction.gateway.read.ReadContext;
import io.sealstore.transaction.gateway.read.ReadRouter;
import org.jspecify.annotations.Nullable;

/** Admits the requests that write, and starts the first step of each. */
public final class CommitService {
  private final Environment environment;
  private final AdmissionControl admission;
  private final ReadRouter router;
  private final CommitBatcher batcher;
  private final CapacityCheck capacity;
  private final OwnRecords ownRecords;
  private final Purger purger;
  private final ConditionChecker conditionChecker;

  public CommitService(
      NodeContext context,
      ReadContext reads,
      ReadRouter router,
      AdmissionControl admission,
      DiskPressureTracker diskPressure,
      CommitBatcher batcher) {
    this.environment = context.environment();
    this.admission = admission;
    this.router = router;
    this.batcher = batcher;
    this.capacity = new CapacityCheck(environment, admission, diskPressure, reads.readers());
    this.ownRecords = new OwnRecords(environment, batcher, capacity);
    this.purger = new Purger(reads, admission, diskPressure, router, ownRecords);
    this.conditionChecker =
        new ConditionChecker(environment, router, reads.barrier(), batcher, purger);
    var pins = new PinWriter(environment, reads.readers(), reads.clock(), ownRecords);
    batcher.setVerdictListener(pins::endUnusedPin);
    new ReservationRelay(context, admission, pins).addHandlers();
  }

  public void addHandlers() {
    environment.addMessageHandler(CommitRequest.class, this::handleCommitRequest);
    environment.addMessageHandler(CloseKeyRequest.class, this::handleCloseKeyRequest);
    new FeedPositions(admission, router, ownRecords).addHandlers(environment);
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

    if (request.isResubmission()
        && !request.transaction().isCancellation()
        && admission.commitCopies.tryAddCopy(
            session, request.transaction().id(), request.requestId())) {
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
    call.startCommit(request, environment.getEventNanoTime());
    runCommit(call, request);
  }

  private void runCommit(ClientCall call, CommitRequest request) {
    if (!request.conditions().isEmpty()) {
      conditionChecker.checkAndCommit(call, request);
    } else {
      purger.purgeWrittenKeys(
          call,
          request.priority(),
          request.transaction(),
          request.hasReadUnpurgedRecord(),
          () -> appendRecord(call, request));
    }
  }

  private void appendRecord(ClientCall call, CommitRequest request) {

    batcher.addCommit(
        call,
        new Submission(
            KeyRemovals.markDeletion(request.transaction()),
            request.isResubmission(),
            request.priority(),
            request.contention()),
        new CommitReplier(router, request));
  }

  /** Returns null if the disks, the readers and the queue have space for {@code request}. */
  private @Nullable Refusal checkCapacity(CommitRequest request) {
    Refusal refusal =
        capacity.checkRecord(request.requestId(), request.transaction(), /* isOutcome= */ false);
    if (refusal == null) {
      refusal = capacity.checkSlowdown(request);
    }
    return refusal != null
        ? refusal
        : admission.checkQueueDelay(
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
      new KeyCloser(router, ownRecords, call, request).closeKey();
    }
  }
}
