package io.sealstore.simulator.oracle;

import static io.sealstore.simulator.runtime.Property.DURABILITY;
import static io.sealstore.simulator.runtime.Property.REAL_TIME_ORDER;
import static io.sealstore.simulator.runtime.Property.SAME_PREFIX;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.AdminMessage.DigestReply;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CloseKeyRequest;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.CompareReply;
import io.sealstore.protocol.message.ClientMessage.FeedAcknowledgementRequest;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.message.ReaderMessage.PurgeRequest;
import io.sealstore.protocol.message.ReaderMessage.ShardCompare;
import io.sealstore.protocol.message.ReaderMessage.ShardRead;
import io.sealstore.protocol.message.ReaderMessage.Verdicts;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.Mismatch;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.RetryRead;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.StateDigests;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Checks each value, verdict and digest that a reader or a gateway sends against the true log. */
public final class ReplyOracle {
  private record ShardOffset(BucketRange buckets, long offset) {}

  private final LogOracle log;
  private final VerdictOracle verdicts;
  private final Map<Long, ReadRequest> reads = new HashMap<>();
  private final Map<Long, List<Condition>> conditionsById = new HashMap<>();
  private final Map<Long, Long> barrierOffsets = new HashMap<>();
  private final Map<Long, TransactionRecord> commits = new HashMap<>();
  private final Set<Long> purgeRequestIds = new HashSet<>();
  private final Map<ShardOffset, Long> recordDigests = new HashMap<>();

  public ReplyOracle(LogOracle log, VerdictOracle verdicts) {
    this.log = log;
    this.verdicts = verdicts;
  }

  /**
   * Ignores other messages than requests.
   *
   * @param endOffset the lowest offset that was not final when {@code message} was sent
   */
  public void observeRequest(Message message, long endOffset) {
    switch (message) {
      case ReadRequest request -> observeRead(request, endOffset);
      case ShardRead read -> reads.put(read.request().requestId(), read.request());
      case ShardCompare compare ->
          conditionsById.put(compare.request().requestId(), compare.request().conditions());
      case CommitRequest request -> {
        commits.put(request.requestId(), request.transaction());
        conditionsById.put(request.requestId(), request.conditions());
        if (request.retryRead() == RetryRead.FRESH || !request.conditions().isEmpty()) {
          barrierOffsets.put(request.requestId(), endOffset - 1);
        }
        verdicts.observeRequest(request);
      }
      case PurgeRequest request -> purgeRequestIds.add(request.requestId());
      case CloseKeyRequest request -> verdicts.observeClosure(request);
      case FeedAcknowledgementRequest request -> verdicts.observeAcknowledgement(request);
      default -> {}
    }
  }

  /** Ignores other messages than replies. */
  public void checkReply(Message message) {
    switch (message) {
      case CompareReply reply -> checkMismatches(reply);
      case ReadReply reply -> checkRead(reply);
      case CommitReply reply when !purgeRequestIds.contains(reply.requestId()) ->
          checkOutcome(reply);
      case Verdicts batch ->
          SAME_PREFIX.check(
              batch.outcomes().equals(verdicts.findOutcomes(batch.offset(), batch.batchId())),
              "a reader sent %s, but the log has other verdicts",
              batch);
      case DigestReply reply -> checkDigests(reply.digests());
      default -> {}
    }
  }

  private void observeRead(ReadRequest request, long endOffset) {
    reads.put(request.requestId(), request);
    if (request.selector().mode() == SnapshotSelector.Mode.FRESH) {
      barrierOffsets.put(request.requestId(), endOffset - 1);
    }
  }

  private void checkRead(ReadReply reply) {
    ReadRequest request = Objects.requireNonNull(reads.get(reply.requestId()));
    checkValues(request.keys(), reply);
    if (request.selector().mode() == SnapshotSelector.Mode.FRESH) {
      verdicts.getClockOracle().checkPassedTime(reply.time().passedMillis());
    }
  }

  private void checkSnapshot(ClientMessage reply, long snapshot) {
    long barrierOffset = barrierOffsets.getOrDefault(reply.requestId(), 0L);
    REAL_TIME_ORDER.check(
        Position.getOffset(snapshot) >= barrierOffset,
        "%s lacks offset=%s, which was released before the request (rule 7)",
        reply,
        barrierOffset);
    SAME_PREFIX.check(
        Position.getOffset(snapshot) < log.getHistoryEndOffset(),
        "%s has a snapshot that is not released",
        reply);
  }

  private void checkMismatches(CompareReply reply) {
    checkSnapshot(reply, reply.snapshot());
    List<Condition> conditions = Objects.requireNonNull(conditionsById.get(reply.requestId()));
    StateModel model = verdicts.getModel();
    Deque<Mismatch> mismatches = new ArrayDeque<>(reply.mismatches());
    for (int index = 0; index < conditions.size(); index++) {
      Condition condition = conditions.get(index);
      boolean isListed = !mismatches.isEmpty() && mismatches.element().index() == index;
      SAME_PREFIX.check(
          isListed
              ? isJustified(condition, mismatches.remove(), reply.snapshot())
              : model.isSatisfied(condition, reply.snapshot()),
          "%s is wrong about %s at index=%s",
          reply,
          condition,
          index);
    }
    SAME_PREFIX.check(mismatches.isEmpty(), "%s has an index that is out of order", reply);
  }

  private boolean isJustified(Condition condition, Mismatch mismatch, long snapshot) {
    StateModel model = verdicts.getModel();
    VersionedValue actual = mismatch.record();
    if (condition.isOnRange()) {
      return actual.isOmitted()
          ? condition.kind() == Condition.Kind.UNCHANGED_RANGE && condition.version() < snapshot
          : model.listViolations(condition, snapshot).contains(actual.version());
    }
    VersionedValue expected = model.getValue(condition.key(), snapshot);
    if (actual.isOmitted()) {
      return (condition.kind() == Condition.Kind.ABSENT_SINCE
              || condition.kind() == Condition.Kind.UNCHANGED_KEY)
          && condition.version() < snapshot
          && !expected.isPresent();
    }
    return !model.isSatisfied(condition, snapshot)
        && actual.version() == expected.version()
        && (!mismatch.hasValue() || Arrays.equals(actual.value(), expected.value()));
  }

  private void checkValues(List<Key> keys, ReadReply reply) {
    checkSnapshot(reply, reply.snapshot());
    for (int index = 0; index < reply.values().size(); index++) {
      VersionedValue actual = reply.values().get(index);
      VersionedValue expected = verdicts.getModel().getValue(keys.get(index), reply.snapshot());
      SAME_PREFIX.check(
          actual.isOmitted()
              || (actual.version() == expected.version()
                  && (!actual.isPresent() || actual.expiryMillis() == expected.expiryMillis())
                  && Arrays.equals(actual.value(), expected.value())),
          "keys=%s got %s, but the log has %s",
          keys,
          reply,
          expected);
    }
  }

  private void checkOutcome(CommitReply reply) {
    Outcome outcome = reply.outcome();
    TransactionRecord record = Objects.requireNonNull(commits.get(reply.requestId()));
    if (!reply.values().isEmpty()) {
      checkValues(
          record.mutations().stream().map(Mutation::key).toList(),
          new ReadReply(reply.requestId(), reply.snapshot(), reply.values()));
    }
    if (!reply.mismatches().isEmpty()) {
      checkMismatches(new CompareReply(reply.requestId(), reply.snapshot(), reply.mismatches()));
    }
    TransactionId id = record.id();
    if (outcome.verdict() == Verdict.COMMITTED
        || (reply.isFromLog() && outcome.verdict() != Verdict.UNKNOWN)) {
      Outcome expected = verdicts.findOutcome(id);
      DURABILITY.check(
          outcome.equals(expected),
          "%s got %s, but the log has outcome=%s",
          id,
          reply,
          String.valueOf(expected));
    }
  }

  private void checkDigests(StateDigests digests) {
    Long recordDigest =
        recordDigests.putIfAbsent(
            new ShardOffset(digests.buckets(), digests.offset()), digests.recordDigest());
    SAME_PREFIX.check(
        Objects.equals(digests.verdictDigest(), verdicts.findDigest(digests.offset()))
            && (recordDigest == null || recordDigest == digests.recordDigest()),
        "%s differs from the log or from another reader",
        digests);
  }
}
