package io.sealstore.transaction.gateway.admission;

import io.sealstore.protocol.log.GatewayWeight;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.TraceIdRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TransactionId;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * One client connection. A small read can have a large reply, so the session starts only as many
 * reads as the sizes of its recent replies allow. The others wait here and not at a reader, whose
 * connection all clients share. One that has waited for a loss timeout is refused, because its
 * client has left or has sent it again. A read that waits for an evicted partition leaves the
 * window.
 */
public final class ClientSession {
  /** A client with more unread replies gets no further ones. */
  static final long MAX_QUEUED_REPLY_BYTES = 8 << 20;

  private static final long READ_WINDOW_BYTES = 4 << 20;
  private static final long INITIAL_REPLY_BYTES = READ_WINDOW_BYTES / 8;
  private static final int REPLY_SIZE_SAMPLES = 8;

  private static final int MAX_RECENT_OUTCOME_COUNT = 32;

  private record WaitingRead(ClientCall call, Runnable read, long deadlineNanos) {}

  public final long id;
  public final Peer client;
  final AdmissionControl.Load load = new AdmissionControl.Load();

  /** The part of the load that is not commits. */
  final AdmissionControl.Load readLoad = new AdmissionControl.Load();

  /** The new transactions that wait in the client, and the age of that report in samples. */
  int waitingCount;

  int reportAgeSamples;

  /** The sample in which the client was last told of an overload. */
  long noticeSample = -1;

  /** The sample in which the client was last sent the weights and the state of congestion. */
  long pongSample = -1;

  /** The weights that the client has been sent. */
  List<GatewayWeight> weights = List.of();

  /** The trace id of the connection's next request, or of an earlier one. */
  @Nullable TraceIdRequest lastTrace;

  private final Environment environment;
  private final Queue<WaitingRead> waitingReads = new ArrayDeque<>(0);

  /** The log's verdicts of the last large commits, whose replies may have crossed a copy. */
  private final SequencedMap<TransactionId, Outcome> recentOutcomes = new LinkedHashMap<>();

  private long lastCommitRequestId = Long.MIN_VALUE;
  private long meanReplyBytes = INITIAL_REPLY_BYTES;

  /** When a reader last answered, or the first read began to wait. */
  private long progressNanos;

  /** A read with an earlier deadline has waited for an outage, which is no overload. */
  private long outageDeadlineNanos = Long.MIN_VALUE;

  private int activeReadCount;
  private boolean isStartingReads;
  private boolean isClosed;

  ClientSession(long id, Peer client, Environment environment) {
    this.environment = environment;
    this.id = id;
    this.client = client;
  }

  /** Returns whether {@code requestId} is above that of every earlier commit on the connection. */
  public boolean isNewCommit(long requestId) {
    boolean isNew = requestId > lastCommitRequestId;
    lastCommitRequestId = Math.max(lastCommitRequestId, requestId);
    return isNew;
  }

  @Nullable Outcome findRecentOutcome(TransactionId id) {
    return recentOutcomes.get(id);
  }

  void recordOutcome(TransactionId id, Outcome outcome) {
    recentOutcomes.put(id, outcome);
    if (recentOutcomes.size() > MAX_RECENT_OUTCOME_COUNT) {
      recentOutcomes.pollFirstEntry();
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean acceptsReplies() {
    return !isClosed && client.getQueuedBytes() <= MAX_QUEUED_REPLY_BYTES;
  }

  void close() {
    isClosed = true;
  }

  /** Runs {@code read} now or later, or else refuses {@code call}. */
  public void startRead(ClientCall call, Runnable read) {
    if (waitingReads.isEmpty() && isWindowOpen()) {
      activeReadCount++;
      read.run();
    } else {
      long nowNanos = environment.getNanoTime();
      progressNanos = waitingReads.isEmpty() ? nowNanos : progressNanos;
      waitingReads.add(new WaitingRead(call, read, nowNanos + Timing.LOSS_TIMEOUT_NANOS));
    }
  }

  /** Sends the reply to a call of {@link #startRead}. */
  void finishRead(ClientCall call, ClientMessage reply) {
    long queuedBytes = client.getQueuedBytes();
    // No window has bounded the reply to a cold read.
    boolean isDropped = call.isCold && queuedBytes > MAX_QUEUED_REPLY_BYTES;
    client.send(isDropped ? AdmissionControl.createRefusal(call.requestId()) : reply);
    if (!isDropped && !(reply instanceof Refusal)) {
      long replyBytes = Math.max(0, client.getQueuedBytes() - queuedBytes);
      meanReplyBytes += (replyBytes - meanReplyBytes) / REPLY_SIZE_SAMPLES;
    }
    if (!waitingReads.isEmpty()) {
      detectOutage(
          reply instanceof Refusal refusal && refusal.reason() == Refusal.Reason.UNAVAILABLE);
    }
    if (!call.isCold) {
      releaseRead();
    }
  }

  /** Takes one read out of the window. */
  void releaseRead() {
    activeReadCount--;
    // A read can finish within its start, and a recursion would be as deep as the queue.
    if (!isStartingReads) {
      isStartingReads = true;
      startWaitingReads();
      isStartingReads = false;
    }
  }

  private void detectOutage(boolean isUnavailable) {
    long nowNanos = environment.getNanoTime();
    if (nowNanos - progressNanos >= Timing.MAX_LAG_NANOS) {
      outageDeadlineNanos = nowNanos + Timing.LOSS_TIMEOUT_NANOS;
    }
    progressNanos = isUnavailable ? progressNanos : nowNanos;
  }

  private void startWaitingReads() {
    while (!waitingReads.isEmpty() && isWindowOpen()) {
      WaitingRead waiting = waitingReads.remove();
      waiting.call().finishStage(RequestStage.QUEUE);
      activeReadCount++;
      if (acceptsReplies() && environment.getNanoTime() - waiting.deadlineNanos() < 0) {
        waiting.read().run();
      } else if (acceptsReplies() && waiting.deadlineNanos() < outageDeadlineNanos) {
        waiting
            .call()
            .sendReply(
                new Refusal(
                    0, Refusal.Reason.UNAVAILABLE, "no reader served the earlier reads in time"));
      } else {
        waiting.call().sendReply(AdmissionControl.createRefusal(0));
      }
    }
  }

  private boolean isWindowOpen() {
    return activeReadCount * meanReplyBytes < READ_WINDOW_BYTES;
  }
}
