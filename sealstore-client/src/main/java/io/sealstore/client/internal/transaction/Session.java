package io.sealstore.client.internal.transaction;

import io.sealstore.client.TransactionOptions;
import io.sealstore.client.internal.request.RequestChannel;
import io.sealstore.client.internal.request.RequestDispatcher;
import io.sealstore.client.internal.request.Requester;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.transaction.TransactionIdPool;

/**
 * One client: its id and slots (rule 9) and its read-your-writes position (rule 10). Only the
 * environment's thread accesses that state.
 *
 * <p>The layers of a client are subclasses, so that a thread with thousands of clients loads one
 * object for each. See journal/decisions/code-structure.md.
 */
abstract class Session extends Requester {
  /** What the sessions of one thread share. */
  record SharedState(
      Environment environment,
      RequestDispatcher dispatcher,
      RecentPosition recentPosition,
      RecentWrites recentWrites,
      RequestHistories histories,
      TransactionCounters counters) {}

  final Environment environment;
  final RequestDispatcher dispatcher;
  final RecentPosition recentPosition;
  final RequestHistories histories;
  final TransactionCounters counters;
  final LastCommit lastCommit;

  /** Of the retries at the first change of their reads, which help only if they write nothing. */
  final SpeculationBackoff firstChangeBackoff = new SpeculationBackoff();

  /** Identifies this client in the {@link #histories}, which must not retain it. */
  final long sessionId;

  /** The key or partition that the last holder had lost, until the next conflict on it; or 0. */
  private long reservedCauseHash;

  final TransactionIdPool transactionIds;
  private long knownPosition;

  /** The log of {@link #knownPosition} and {@link #lastCommit}. */
  private long logId = LogIds.NONE;

  /** The only log that attempts may read, or {@link LogIds#NONE} for any. */
  private long requiredLogId = LogIds.NONE;

  Session(RequestChannel channel, SharedState shared) {
    super(channel.getConnection(), channel.getThrottle());
    this.environment = shared.environment();
    this.transactionIds = new TransactionIdPool(environment.getRandom());
    this.dispatcher = shared.dispatcher();
    this.recentPosition = shared.recentPosition();
    this.lastCommit = new LastCommit(shared.recentWrites());
    this.histories = shared.histories();
    this.counters = shared.counters();
    this.sessionId = histories.createSessionId();
  }

  /** Returns the deadline of a call that starts now. Any thread may call this. */
  long computeDeadlineNanos(TransactionOptions options) {
    return environment.getNanoTime() + options.timeout().toNanos();
  }

  /** Returns the highest released position that this client has seen. */
  long getKnownPosition() {
    forgetFormerLog();
    return knownPosition;
  }

  void advanceKnownPosition(long releasedPosition) {
    forgetFormerLog();
    knownPosition = Math.max(knownPosition, releasedPosition);
  }

  private void forgetFormerLog() {
    if (logId != environment.getLogId()) {
      logId = environment.getLogId();
      knownPosition = 0;
      lastCommit.forgetCommit();
    }
  }

  @Override
  protected long getRequiredLogId() {
    return requiredLogId;
  }

  void setRequiredLogId(long logId) {
    requiredLogId = logId;
  }

  /** Loads what a transaction's next step needs into the cache. The result has no meaning. */
  long prefetchState() {
    return knownPosition + lastCommit.getPosition() + transactionIds.getSlotCount();
  }

  long getReservedCauseHash() {
    return reservedCauseHash;
  }

  void setReservedCauseHash(long causeHash) {
    reservedCauseHash = causeHash;
  }

  /** Records the snapshot and the time of a {@code reply} that has followed a read barrier. */
  RecentPosition.PassedTime recordBarrier(ReadReply reply) {
    var time = RecentPosition.PassedTime.ofRead(reply.time(), reply.snapshot());
    recordRecentPosition(reply.snapshot());
    recentPosition.recordTime(time, dispatcher.getRecentNanos());
    return time;
  }

  /** Records a snapshot that was at the head of the released log a moment ago. */
  void recordRecentPosition(long snapshot) {
    recentPosition.recordPosition(snapshot, dispatcher.getRecentNanos());
  }
}
