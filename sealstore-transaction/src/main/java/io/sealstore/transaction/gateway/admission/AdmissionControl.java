package io.sealstore.transaction.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.Key;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.protocol.log.GatewayWeight;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.Backlog;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.Overload;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.TraceIdRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.LoadTiming;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the requests in flight: their bytes always, and their count under overload. A request
 * stays in flight until the slowest node that it needs has answered, so the bounds extend to the
 * log and the readers. Low priorities and new transactions are refused first, and under pressure
 * each connection gets an equal share. Only the bytes of a request count once it waits for an
 * evicted partition, because its reader bounds those.
 */
public final class AdmissionControl {
  /** The heap that a decoded key takes beyond its bytes. */
  public static final int KEY_OVERHEAD_BYTES = 96;

  private static final int REQUEST_OVERHEAD_BYTES = 512;

  /** If no checkpoint can catch up, the disks must fill and say so. */
  private static final int MAX_REFUSED_PERCENT = 90;

  /** A client whose queue has ended in timeouts sends no further report. */
  private static final int BACKLOG_VALIDITY_SAMPLES = 8;

  /** The requests in flight. */
  static final class Load {
    long sizeBytes;
    int requestCount;

    void addCall(ClientCall call, int sign) {
      sizeBytes += sign * call.sizeBytes();
      requestCount += call.kind() == ClientCall.Kind.LONG_POLL || call.isCold ? 0 : sign;
    }
  }

  public final CompletionTracker requests = new CompletionTracker();
  final SlowRequestLog slowRequests;
  public final CommitCopies commitCopies = new CommitCopies();

  private final Environment environment;
  private final long maxInFlightBytes;
  private final LongSupplier stallNanos;
  private final DiskPressureTracker diskPressure;
  private final ConcurrencyLimit concurrency = new ConcurrencyLimit();
  private final IdentityHashMap<Peer, ClientSession> sessions = new IdentityHashMap<>();
  private final Counter refusalCount;
  private final Counter shedCount;
  private final Counter checkpointRefusalCount;
  private final Counter clientRefusalCount;
  private final Set<ClientSession> backloggedSessions = new LinkedHashSet<>();
  private final LatencySampler readLatency;
  private final LatencySampler commitLatency;
  private final Load load = new Load();
  private final Load readLoad = new Load();
  private long lastSessionId;
  private int activeSessionCount;
  private int coldCallCount;
  private @Nullable String unavailableDetail;
  private long lastSampleNanos;
  private long sampleIndex;
  private long waitingCount;
  private List<GatewayWeight> weights = List.of();

  /** {@code stallNanos} returns how long the log has left requests without any answer. */
  public AdmissionControl(
      Environment environment,
      long maxInFlightBytes,
      LongSupplier stallNanos,
      DiskPressureTracker diskPressure) {
    this.environment = environment;
    this.maxInFlightBytes = maxInFlightBytes;
    this.stallNanos = stallNanos;
    this.diskPressure = diskPressure;
    this.lastSampleNanos = environment.getNanoTime();
    Metrics metrics = environment.getMetrics();
    this.refusalCount =
        metrics.getCounter("gateway_refusals", "Requests refused for overload, here or in clients");
    this.clientRefusalCount =
        metrics.getCounter("gateway_client_refusals", "Refusals that clients made unsent");
    this.checkpointRefusalCount =
        metrics.getCounter("gateway_checkpoint_refusals", "Refusals while a checkpoint is behind");
    this.shedCount = metrics.getCounter("gateway_delay_refusals", "Refusals for queueing delay");
    this.readLatency =
        new LatencySampler(
            environment,
            "gateway_read_latency",
            "From the admission of a read, scan or validation to its reply");
    this.commitLatency =
        new LatencySampler(
            environment,
            "gateway_commit_latency",
            "From the admission of a commit attempt to its reply");
    metrics.setGauge("gateway_in_flight_bytes", "Size of admitted requests", () -> load.sizeBytes);
    metrics.setGauge(
        "gateway_in_flight_requests", "Admitted requests", () -> load.requestCount + coldCallCount);
    metrics.setGauge("gateway_connections", "Client connections", sessions::size);
    metrics.setGauge(
        "gateway_client_waiting_requests", "Transactions that wait in clients", () -> waitingCount);
    this.slowRequests = new SlowRequestLog(environment);
    environment.addMessageHandler(
        TraceIdRequest.class,
        (client, trace) ->
            getSession(client).lastTrace = TraceIdRequest.isValid(trace.traceId()) ? trace : null);
    environment.addMessageHandler(Backlog.class, this::handleBacklog);
    environment.addDisconnectHandler(this::handleDisconnect);
    environment.scheduleRepeatedly(LoadTiming.LOAD_SAMPLE_INTERVAL_NANOS, this::sampleLoad);
  }

  public static long getKeyBytes(Key key) {
    return (long) KEY_OVERHEAD_BYTES + key.getEncoded().length;
  }

  /**
   * Deletes end a lack of space, so the record of their idempotency key does not count, nor do the
   * two of a change of the settings.
   */
  public static boolean hasOnlyDeletes(TransactionRecord record) {
    List<Mutation> mutations = record.mutations();
    List<Mutation> puts =
        mutations.stream().filter(mutation -> !mutation.isDelete()).limit(3).toList();
    boolean isKeyedDelete =
        puts.size() <= 2
            && mutations.size() > puts.size()
            && puts.stream().allMatch(put -> Key.isInSystemTable(put.key().getEncoded(), 0));
    return record.counterUpdates().isEmpty() && (puts.isEmpty() || isKeyedDelete);
  }

  static Refusal createRefusal(long requestId) {
    return new Refusal(requestId, Refusal.Reason.OVERLOADED, "the gateway is overloaded");
  }

  /**
   * Returns null if {@code request} has time to wait for {@code queueNanos}. Once admitted, a
   * commit that reaches its deadline has an unknown outcome.
   */
  public @Nullable Refusal checkQueueDelay(CommitRequest request, long queueNanos) {
    if (queueNanos == 0
        || queueNanos
            <= MILLISECONDS.toNanos(request.remainingMillis())
                / 8
                * getShareEighths(request.priority())) {
      return null;
    }
    refusalCount.increment();
    shedCount.increment();
    return new Refusal(
        request.requestId(),
        Refusal.Reason.OVERLOADED,
        "the log's disks or links are saturated, and the gateway's queue is too long for the timeout");
  }

  /**
   * Returns null if {@code request} may take disk space that a late checkpoint needs. Refusals rise
   * with the checkpoint's lag, and their retries slow the log, so that the disks do not become
   * full.
   *
   * @param memoryPercent the same for the memory of its shards. At 100, no put may add to that.
   */
  public @Nullable Refusal checkCheckpointLag(CommitRequest request, int memoryPercent) {
    int slowdownPercent = Math.max(memoryPercent, diskPressure.getSlowdownPercent());
    int priorityPercent =
        switch (request.priority()) {
          case LOW -> 2 * slowdownPercent;
          case NORMAL -> slowdownPercent;
          case HIGH -> 0;
        };
    int refusedPercent =
        memoryPercent >= 100 ? 100 : Math.min(priorityPercent, MAX_REFUSED_PERCENT);
    if (refusedPercent == 0
        || environment.getRandom().nextInt(100) >= refusedPercent
        || hasOnlyDeletes(request.transaction())) {
      return null;
    }
    refusalCount.increment();
    checkpointRefusalCount.increment();
    return new Refusal(
        request.requestId(),
        Refusal.Reason.OVERLOADED,
        "a reader's memory or the disks are nearly full, and the checkpoint that frees them is behind");
  }

  public Refusal createDiskFullRefusal(long requestId) {
    String detail =
        "the disks of storage nodes="
            + diskPressure.getFullNodeIds()
            + " are full; deletes are "
            + (diskPressure.acceptsDeletes() ? "accepted" : "accepted after the checkpoint");
    return new Refusal(requestId, Refusal.Reason.DISK_FULL, detail);
  }

  /**
   * Unless {@code detail} is null, refuses all requests, so that clients turn to another gateway.
   */
  public void setUnavailableDetail(@Nullable String detail) {
    unavailableDetail = detail;
  }

  public boolean hasRequestsInFlight() {
    return load.requestCount + coldCallCount > 0;
  }

  /** Returns whether a queue has recently exceeded the latency target, refused or not. */
  public boolean isOverloaded() {
    return concurrency.hasStandingQueue();
  }

  /** Each client gets new weights in the packet of its next reply, or now if {@code isUrgent}. */
  public void setWeights(List<GatewayWeight> newWeights, boolean isUrgent) {
    if (!newWeights.equals(weights)) {
      weights = newWeights;
      if (isUrgent) {
        sessions.values().stream()
            .sorted(Comparator.comparingLong(session -> session.id))
            .forEach(this::sendChangedWeights);
      }
    }
  }

  public void disconnectClients() {
    sessions.values().stream()
        .sorted(Comparator.comparingLong(session -> session.id))
        .forEachOrdered(session -> session.client.disconnect());
  }

  public void sendWeights(ClientSession session, long requestId) {
    session.weights = weights;
    session.pongSample = sampleIndex;
    session.client.send(new Pong(requestId, weights, concurrency.isCongested()));
  }

  public ClientSession getSession(Peer client) {
    ClientSession session = sessions.get(client);
    if (session == null) {
      session = new ClientSession(++lastSessionId, client, environment);
      sessions.put(client, session);
    }
    return session;
  }

  /**
   * Admits a request, or sends its refusal and returns null.
   *
   * @param isContinuation whether earlier requests of the transaction would be wasted by a refusal
   */
  public @Nullable ClientCall admitRequest(
      ClientSession session,
      ClientCall.Kind kind,
      long requestId,
      Priority priority,
      boolean isContinuation,
      long requestBytes) {
    if (unavailableDetail != null) {
      sendChangedWeights(session);
      session.client.send(new Refusal(requestId, Refusal.Reason.UNAVAILABLE, unavailableDetail));
      return null;
    }
    // Commits that wait for disk space must not exclude reads, which need none.
    boolean countsOnlyReads = kind != ClientCall.Kind.COMMIT && diskPressure.isFull();
    Load total = countsOnlyReads ? readLoad : load;
    Load own = countsOnlyReads ? session.readLoad : session.load;
    if (exceedsCountLimit(total, own, priority, isContinuation)) {
      concurrency.recordRefusals(1);
      shedCount.increment();
    } else if (!exceedsByteLimit(total, own, priority, isContinuation)
        && session.acceptsReplies()) {
      var call =
          new ClientCall(
              this,
              session,
              kind,
              requestId,
              REQUEST_OVERHEAD_BYTES + requestBytes,
              kind == ClientCall.Kind.LONG_POLL ? null : requests.startRequest(),
              startMeasurement(kind));
      addLoad(call, 1);
      if (!isContinuation) {
        concurrency.recordNewTransaction(/* isAdmitted= */ true);
      }
      return call;
    }
    refusalCount.increment();
    if (!isContinuation) {
      concurrency.recordNewTransaction(/* isAdmitted= */ false);
    }
    sendOverloadNotice(session);
    sendChangedWeights(session);
    session.client.send(createRefusal(requestId));
    return null;
  }

  /** For the concurrency limit {@code call} completes now, whatever its reply will be. */
  void excludeColdCall(ClientCall call) {
    addLoad(call, -1);
    call.isCold = true;
    addLoad(call, 1);
    concurrency.recordCompletion();
  }

  void finishCall(ClientCall call, ClientMessage reply) {
    addLoad(call, -1);
    sendChangedWeights(call.session());
    if (call.kind() == ClientCall.Kind.LONG_POLL || call.isCold) {
      return;
    }
    if (call.kind() != ClientCall.Kind.COMMIT
        && reply instanceof Refusal refusal
        && refusal.reason() == Refusal.Reason.OVERLOADED) {
      // As completions, a reader's refusals and their retries would pass for capacity.
      concurrency.recordRefusals(1);
    } else {
      concurrency.recordCompletion();
    }
  }

  /** {@code sizeBytes} is negative for a commit that another limit takes over. */
  public void addBytes(ClientSession session, long sizeBytes) {
    session.load.sizeBytes += sizeBytes;
    load.sizeBytes += sizeBytes;
  }

  private void handleBacklog(Peer client, Backlog backlog) {
    ClientSession session = getSession(client);
    session.waitingCount = backlog.waitingCount();
    session.reportAgeSamples = 0;
    if (backlog.waitingCount() > 0) {
      backloggedSessions.add(session);
    }
    refusalCount.add(backlog.refusalCount());
    clientRefusalCount.add(backlog.refusalCount());
    if (concurrency.hasLimit()) {
      concurrency.recordRefusals(backlog.refusalCount());
      if (backlog.wasWindowFull()) {
        sendOverloadNotice(session);
      }
    }
  }

  /** A connection that is neither refused nor at its window gets none, so it is never throttled. */
  private void sendOverloadNotice(ClientSession session) {
    int sendPercent = concurrency.getSendPercent();
    if (session.noticeSample != sampleIndex && (concurrency.hasLimit() || sendPercent < 100)) {
      session.noticeSample = sampleIndex;
      session.client.send(new Overload(0, sendPercent));
    }
  }

  private void sendChangedWeights(ClientSession session) {
    if (!session.weights.equals(weights)
        || (concurrency.isCongested() && session.pongSample != sampleIndex)) {
      sendWeights(session, 0);
    }
    session.weights = weights; // The next comparison is then one of references.
  }

  private LatencySampler.@Nullable Measurement startMeasurement(ClientCall.Kind kind) {
    return switch (kind) {
      case READ, VALIDATION -> readLatency.startCall();
      case COMMIT -> commitLatency.startCall();
      case LONG_POLL -> null;
    };
  }

  private void addLoad(ClientCall call, int sign) {
    ClientSession session = call.session();
    activeSessionCount -= session.load.requestCount > 0 ? 1 : 0;
    session.load.addCall(call, sign);
    load.addCall(call, sign);
    coldCallCount += call.isCold ? sign : 0;
    activeSessionCount += session.load.requestCount > 0 ? 1 : 0;
    if (call.kind() != ClientCall.Kind.COMMIT) {
      session.readLoad.addCall(call, sign);
      readLoad.addCall(call, sign);
    }
  }

  /** A connection below its share is admitted even if others have exceeded the limit. */
  private boolean exceedsCountLimit(
      Load total, Load own, Priority priority, boolean isContinuation) {
    if (!concurrency.hasLimit()) {
      return false;
    }
    long halves =
        switch (priority) {
          case LOW -> 1;
          case NORMAL -> 2;
          case HIGH -> 8;
        };
    long limit = concurrency.getLimit() * halves * (isContinuation ? 3 : 1) / 2;
    return total.requestCount >= limit && own.requestCount >= limit / (activeSessionCount + 1);
  }

  /** The request's own size is left out, so that a large one is not starved by small ones. */
  private boolean exceedsByteLimit(
      Load total, Load own, Priority priority, boolean isContinuation) {
    long limitBytes = maxInFlightBytes / 8 * (getShareEighths(priority) + (isContinuation ? 2 : 0));
    // At no priority can one connection fill the part for new transactions of normal priority.
    long shareBytes = Math.min(limitBytes / (activeSessionCount + 1), maxInFlightBytes / 4);
    return total.sizeBytes >= limitBytes
        || (total.sizeBytes >= maxInFlightBytes / 4 && own.sizeBytes >= shareBytes);
  }

  private static int getShareEighths(Priority priority) {
    return switch (priority) {
      case LOW -> 2;
      case NORMAL -> 4;
      case HIGH -> 6;
    };
  }

  private void sampleLoad() {
    long nowNanos = environment.getNanoTime();
    long elapsedNanos = nowNanos - lastSampleNanos;
    lastSampleNanos = nowNanos;
    sampleIndex++;
    long logStallNanos = stallNanos.getAsLong();
    // In a stall, a client that waits for its replies has no occasion to report.
    int ageIncrement = logStallNanos < elapsedNanos ? 1 : 0;
    backloggedSessions.forEach(session -> session.reportAgeSamples += ageIncrement);
    backloggedSessions.removeIf(session -> session.reportAgeSamples > BACKLOG_VALIDITY_SAMPLES);
    waitingCount = backloggedSessions.stream().mapToLong(session -> session.waitingCount).sum();
    long socketCount = concurrency.estimateQueueCount(environment.measureSocketDelayNanos());
    concurrency.updateLimit(
        elapsedNanos, load.requestCount, waitingCount + socketCount, logStallNanos);
  }

  private void handleDisconnect(Peer peer) {
    ClientSession session = sessions.remove(peer);
    if (session != null) {
      backloggedSessions.remove(session);
      session.close();
    }
  }
}
