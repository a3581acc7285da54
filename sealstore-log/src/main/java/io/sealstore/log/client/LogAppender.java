package io.sealstore.log.client;

import io.sealstore.log.AdaptiveTimeout;
import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.log.StagingSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.message.LogMessage.BindRequest;
import io.sealstore.protocol.message.LogMessage.Bound;
import io.sealstore.protocol.message.LogMessage.Filled;
import io.sealstore.protocol.message.LogMessage.Grant;
import io.sealstore.protocol.message.LogMessage.GrantRequest;
import io.sealstore.protocol.message.LogMessage.Stage;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.AppendTiming;
import io.sealstore.protocol.runtime.Backoff;
import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.FlushStage;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Appends entries: gets an offset from the sequencer, then writes to all replicas of its stripe in
 * parallel, or stages the entry at a stripe first ({@link StagingSettings}). The caller learns of
 * success from whoever replays the entry, and then calls {@link #completeAppend}. Every other
 * append ends in {@link Append#handleLoss}, so none is lost silently.
 *
 * <p>An offset that is not written stalls every client. So after a hole, appends go only to the
 * stripes that have answered a {@link StripeProbe}.
 */
public final class LogAppender {
  private static final Backoff GRANT_TIMEOUT =
      new Backoff(DetectionTiming.STALL_TIMEOUT_NANOS, AppendTiming.STORAGE_TIMEOUT.maximumNanos());

  private record PendingRequest(
      Append append, boolean isStaged, long sendNanos, long timeoutNanos, long sentBytes) {}

  private record WaitingAppend(Append append, long grantTimeoutNanos) {}

  private record LogPosition(long epoch, long offset, long requestNanos, long grantNanos) {}

  private final NodeContext context;
  private final Environment environment;
  private final StripeProbe probe;
  private final StripeBalancer balancer;
  private final TransferTracker transfers;
  private final Queue<WaitingAppend> waitingAppends = new ArrayDeque<>();
  private final Map<Long, PendingRequest> requests = new LinkedHashMap<>();
  private final Map<Append, LogPosition> writes = new LinkedHashMap<>();
  private final AdaptiveTimeout bindTimeout = new AdaptiveTimeout(GRANT_TIMEOUT);
  private final TransferTimeout transferTimeout = new TransferTimeout();
  private final AppendWindow window = new AppendWindow();
  private final OnDemandTimer timer;
  private final Counter lossCount;
  private final Counter slowTransferCount;
  private final int gatewayIndex;
  private int gatewayCount;
  private long stagedCount;
  private long discardEndNanos = Long.MIN_VALUE;
  private boolean hasLastRequestTimedOut;
  private long appliedOffset;
  private long appliedOffsetAtLastCheck;

  public LogAppender(NodeContext context) {
    this.context = context;
    this.environment = context.environment();
    this.timer = new OnDemandTimer(environment, this::checkTimeouts);
    this.gatewayIndex = context.findGatewayIndex();
    this.probe = new StripeProbe(context);
    this.balancer = new StripeBalancer(environment);
    this.transfers = new TransferTracker(context);
    this.lossCount =
        environment.getMetrics().getCounter("append_losses", "Entries that were appended again");
    this.slowTransferCount =
        environment
            .getMetrics()
            .getCounter("append_slow_transfers", "Entries whose offset waited for a slow link");
    environment.addMessageHandler(Bound.class, (_, bound) -> handleBound(bound));
    environment.addMessageHandler(Grant.class, this::handleGrant);
    environment.addMessageHandler(Filled.class, (_, filled) -> handleFilled(filled));
    environment.addFlushHandler(FlushStage.APPENDS, this::sendWaitingAppends);
    context.layouts().addListener(this::handleLayout);
    countGateways();
    context.topologies().addListener(this::countGateways);
    context.health().addLogFailureCheck(this::isFailing);
  }

  public void startAppend(Append append) {
    startAppend(append, GRANT_TIMEOUT.initialNanos());
  }

  /** Uses a grant that arrives within {@code grantTimeoutNanos}, and only then asks again. */
  public void startAppend(Append append, long grantTimeoutNanos) {
    submitAppend(new WaitingAppend(append, grantTimeoutNanos));
  }

  /** Forgets {@code append}, because it has been applied or is no longer needed. */
  public void completeAppend(Append append) {
    LogPosition position = writes.remove(append);
    if (position == null) {
      waitingAppends.removeIf(waiting -> waiting.append().equals(append));
      removeRequests(request -> request.append().equals(append)).forEach(this::recordReply);
    } else {
      window.recordCompletion(
          append.getEntryBytes(),
          append.getEntryBytes() + sumInFlightBytes(),
          position.requestNanos(),
          position.grantNanos(),
          environment.getNanoTime());
    }
  }

  /**
   * Returns how long appending {@code sizeBytes} takes, or 0 unless disks or links are saturated.
   */
  public long estimateDrainNanos(long sizeBytes) {
    return window.estimateDrainNanos(sizeBytes, environment.getNanoTime());
  }

  /** Returns the number of appends that have no offset yet. */
  public int getAwaitingGrantCount() {
    return waitingAppends.size() + requests.size();
  }

  /** Returns how many more bytes the window allows. Unless it is positive, a new append waits. */
  public long computeFreeBytes() {
    return waitingAppends.isEmpty() ? window.getLimitBytes() - sumInFlightBytes() : 0;
  }

  /** Returns how long the entries in flight may occupy a link that has proved slow, or else 0. */
  public long computeLinkDelayNanos() {
    return transferTimeout.getSlowdownFactor() > 1
        ? transferTimeout.computeTimeoutNanos(computeSentBytes(sumInFlightBytes()))
        : 0;
  }

  /** The caller would by now have completed any append at or below {@code offset}. */
  public void recordAppliedOffset(long offset) {
    appliedOffset = Math.max(appliedOffset, offset);
  }

  /** An entry that has an offset and only waits for its replay is no failure of the log. */
  private boolean isFailing() {
    return (hasLastRequestTimedOut && getAwaitingGrantCount() > 0)
        || environment.getNanoTime() - DetectionTiming.STALL_TIMEOUT_NANOS < discardEndNanos;
  }

  private void countGateways() {
    gatewayCount = context.getTopology().getNodes(Role.GATEWAY).size();
  }

  private void submitAppend(WaitingAppend waiting) {
    waitingAppends.add(waiting);
    sendWaitingAppends();
  }

  private void sendWaitingAppends() {
    while (!waitingAppends.isEmpty()
        && canSend()
        && (waitingAppends.element().append().tryWithdraw()
            || trySendAppend(waitingAppends.element()))) {
      waitingAppends.remove();
    }
  }

  /** The next entry's own size is left out, so that one of any size can be sent. */
  private boolean canSend() {
    return context.layouts().getLayout().isBootstrapped()
        && environment.getNanoTime() >= discardEndNanos
        && sumInFlightBytes() < window.getLimitBytes();
  }

  /** A grant can name any stripe, so a node that does not reach them all must stage. */
  private boolean trySendAppend(WaitingAppend waiting) {
    if (!context.layouts().getLayout().isPrimary()) {
      return false;
    }
    Append append = waiting.append();
    StagingSettings staging = context.staging();
    long slowdownFactor = transferTimeout.getSlowdownFactor();
    // On a slow link an entry also waits for the earlier ones, and its offset would become a hole.
    long transferBytes = append.getEntryBytes() + (slowdownFactor > 1 ? sumInFlightBytes() : 0);
    boolean isSlowTransfer =
        slowdownFactor > 1 && transferBytes * slowdownFactor >= staging.transferBytes();
    // An exclusive entry has no transactions, so nobody waits for its extra round trip.
    boolean awaitsTransfer =
        isSlowTransfer
            || (append.getRecordCount() == Append.EXCLUSIVE
                ? staging.isEnabled()
                : append.getEntryBytes() >= staging.transferBytes());
    if (staging.isEnabled() || awaitsTransfer || !probe.reachesAllStripes()) {
      return tryStage(append, awaitsTransfer, transferBytes - append.getEntryBytes());
    }
    requestGrant(append, waiting.grantTimeoutNanos());
    return true;
  }

  private long sumInFlightBytes() {
    long sizeBytes = 0;
    for (PendingRequest request : requests.values()) {
      sizeBytes += request.append().getEntryBytes();
    }
    for (Append append : writes.keySet()) {
      sizeBytes += append.getEntryBytes();
    }
    return sizeBytes;
  }

  /** Each replica of a stripe receives its own copy of {@code entryBytes}. */
  private long computeSentBytes(long entryBytes) {
    return entryBytes * (2L * context.layouts().getLayout().tolerance() + 1);
  }

  /** The replies to a probe wait for the link but not for a disk, so they measure the link. */
  private boolean tryStartProbe(long failedSendNanos) {
    long sentBytes = computeSentBytes(sumInFlightBytes());
    long startNanos = environment.getNanoTime();
    return probe.tryStartProbe(
        failedSendNanos,
        () -> transferTimeout.recordTransfer(sentBytes, environment.getNanoTime() - startNanos));
  }

  private boolean tryStage(Append append, boolean awaitsTransfer, long precedingBytes) {
    List<Group> stripes = context.layouts().getLayout().stripes();
    int preferredIndex =
        awaitsTransfer
            ? Layout.getStripeIndex(stagedCount++, stripes.size())
            : selectStripeIndex(stripes.size());
    int stripeIndex =
        probe.findStripeIndex(balancer.selectStripeIndex(preferredIndex, stripes.size()));
    if (stripeIndex == StripeProbe.NO_STRIPE) {
      return false;
    }
    Group stripe = stripes.get(stripeIndex);
    byte[] entry = append.createEntry();
    GrantRequest batch =
        addRequest(
            append,
            /* isStaged= */ true,
            bindTimeout.getTimeoutNanos(),
            computeSentBytes(precedingBytes + entry.length));
    long requestId = batch.requestId();
    // The replicas come first, so that a pause between the sends leaves no hole.
    environment.sendToGroup(
        stripe, new Stage(environment.getSelf().incarnation(), requestId, entry));
    var request =
        new BindRequest(
            batch,
            stripeIndex,
            append.getRecordCount(),
            append.mayUseReserve(),
            append.getStampMillis());
    if (awaitsTransfer) {
      long sendNanos = environment.getNanoTime();
      transfers.awaitTransfer(
          requestId, stripe, () -> bindTransferredEntry(append, request, sendNanos));
    } else {
      sendToSequencer(request);
    }
    return true;
  }

  /** A transfer can take seconds. No bind names a withdrawn entry, so it has no effect. */
  private void bindTransferredEntry(Append append, BindRequest request, long sendNanos) {
    if (append.getEntryBytes() < context.staging().transferBytes()
        && append.getRecordCount() != Append.EXCLUSIVE) {
      slowTransferCount.increment();
      transferTimeout.recordAwaitedTransfer(environment.getNanoTime() - sendNanos);
    }
    if (append.tryWithdraw()) {
      requests.remove(request.batch().requestId());
    } else {
      sendToSequencer(request);
    }
  }

  /** Each request has a new id, so that at most one grant is used per append (rule 1). */
  private void requestGrant(Append append, long timeoutNanos) {
    sendToSequencer(addRequest(append, /* isStaged= */ false, timeoutNanos, /* stagedBytes= */ 0));
  }

  private GrantRequest createRequest(Append append, long requestId) {
    return new GrantRequest(
        context.layouts().getLayout().epoch(),
        environment.getSelf().incarnation(),
        requestId,
        append.getEntryBytes(),
        append.getFilterInput());
  }

  /**
   * A gateway keeps to the stripe of its read barriers, whose packets its batches share. Those that
   * would load the stripes unevenly use each in turn.
   */
  private int selectStripeIndex(int stripeCount) {

    boolean hasFixedStripe = gatewayIndex < gatewayCount - gatewayCount % stripeCount;
    return Layout.getStripeIndex(hasFixedStripe ? gatewayIndex : stagedCount++, stripeCount);
  }

  private GrantRequest addRequest(
      Append append, boolean isStaged, long timeoutNanos, long stagedBytes) {
    GrantRequest request = createRequest(append, environment.createRequestId());
    long sentBytes = stagedBytes + request.filterInput().length;
    requests.put(
        request.requestId(),
        new PendingRequest(append, isStaged, environment.getNanoTime(), timeoutNanos, sentBytes));
    window.recordSend(sumInFlightBytes(), environment.getNanoTime());
    timer.arm(Timing.TICK_NANOS);
    return request;
  }

  private void sendToSequencer(Message request) {
    environment.getPeer(context.layouts().getLayout().sequencer().nodeId()).send(request);
  }

  /** Rule 9: the sequencer may have bound a staged batch, so the caller must mark its copy. */
  private void retryRequest(PendingRequest request, long timeoutNanos) {
    if (!request.isStaged()) {
      submitAppend(new WaitingAppend(request.append(), timeoutNanos));
    } else {
      lossCount.increment();
      window.recordLoss();
      request.append().handleLoss();
    }
  }

  private void handleGrant(Peer unusedSender, Grant grant) {
    if (grant.incarnation() != environment.getSelf().incarnation()) {
      return;
    }
    // A new layout replaces every request, so a known request is of the current epoch.
    PendingRequest request = requests.remove(grant.requestId());
    if (request == null) {
      return;
    }
    recordReply(request);
    writeEntry(request, grant);
  }

  private void handleBound(Bound bound) {
    PendingRequest request = requests.remove(bound.requestId());
    if (request != null && request.isStaged()) {
      recordReply(request);
      if (bound.offset() != Grant.NO_OFFSET) {
        addWrite(request, bound.epoch(), bound.offset());
      }
      request.append().handlePosition(bound.epoch(), bound.offset(), bound.filterOutput());
    }
  }

  private void addWrite(PendingRequest request, long epoch, long offset) {
    writes.put(
        request.append(),
        new LogPosition(epoch, offset, request.sendNanos(), environment.getNanoTime()));
  }

  private void recordReply(PendingRequest request) {
    long latencyNanos = environment.getNanoTime() - request.sendNanos();
    hasLastRequestTimedOut = false;
    bindTimeout.recordLatency(latencyNanos);
    transferTimeout.recordReply(request.sentBytes(), latencyNanos);
  }

  private void handleFilled(Filled filled) {
    Predicate<LogPosition> isFilled =
        position -> position.epoch() == filled.epoch() && position.offset() == filled.offset();
    for (LogPosition position : writes.values()) {
      if (isFilled.test(position) && tryStartProbe(position.requestNanos())) {
        discardEndNanos = environment.getNanoTime() + Filled.DISCARD_NANOS;
        environment.schedule(Filled.DISCARD_NANOS, this::sendWaitingAppends);
      }
    }
    reportLosses(isFilled);
  }

  private void writeEntry(PendingRequest request, Grant grant) {
    Append append = request.append();
    append.handlePosition(grant.epoch(), grant.offset(), grant.filterOutput());
    if (grant.offset() != Grant.NO_OFFSET) {
      addWrite(request, grant.epoch(), grant.offset());
      var write =
          new Write(grant.epoch(), grant.offset(), append.createEntry(), append.mayUseReserve());
      environment.sendToGroup(context.layouts().getLayout().getStripe(grant.offset()), write);
    }
  }

  private void handleLayout(Layout layout) {
    for (PendingRequest request : removeRequests(_ -> true)) {
      retryRequest(request, GRANT_TIMEOUT.initialNanos());
    }
    reportLosses(position -> {
      Segment segment = layout.findSegment(position.offset());
      return position.epoch() < layout.epoch()
          && (segment == null
              || segment.epoch() != position.epoch()
              || segment.isNoOp(position.offset()));
    });
  }

  private void checkTimeouts() {
    long nowNanos = environment.getNanoTime();
    for (PendingRequest request :
        removeRequests(request ->
            nowNanos - request.sendNanos()
                >= request.timeoutNanos()
                    + transferTimeout.computeTimeoutNanos(request.sentBytes()))) {
      hasLastRequestTimedOut = true;
      transferTimeout.recordTimeout(request.sentBytes());
      // The requests of one round expire together, and count as one timeout.
      if (request.isStaged() && request.timeoutNanos() >= bindTimeout.getTimeoutNanos()) {
        bindTimeout.backOff();
      }
      retryRequest(request, GRANT_TIMEOUT.getNextDelayNanos(request.timeoutNanos()));
    }
    // The delay of one check lets a completion arrive from a second, slightly slower source.
    long overdueOffset = appliedOffsetAtLastCheck;
    appliedOffsetAtLastCheck = appliedOffset;
    reportLosses(position -> position.offset() <= overdueOffset);
    if (!requests.isEmpty() || !writes.isEmpty()) {
      timer.arm(Timing.TICK_NANOS);
    }
  }

  private List<PendingRequest> removeRequests(Predicate<PendingRequest> predicate) {
    List<PendingRequest> removed = new ArrayList<>();
    requests
        .entrySet()
        .removeIf(request -> {
          if (!predicate.test(request.getValue())) {
            return false;
          }
          // An unfinished transfer leaves no hole, which would otherwise start the probe.
          if (transfers.tryCancelTransfer(request.getKey())) {
            var _ = tryStartProbe(request.getValue().sendNanos());
          }
          return removed.add(request.getValue());
        });
    return removed;
  }

  private void reportLosses(Predicate<LogPosition> isLost) {
    List<Append> lost = new ArrayList<>();
    writes.entrySet().removeIf(write -> isLost.test(write.getValue()) && lost.add(write.getKey()));
    lossCount.add(lost.size());
    if (!lost.isEmpty()) {
      window.recordLoss();
    }
    lost.forEach(Append::handleLoss);
  }
}
