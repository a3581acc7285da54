package io.sealstore.simulator.oracle;

import static io.sealstore.simulator.runtime.Property.DURABILITY;
import static io.sealstore.simulator.runtime.Property.REAL_TIME_ORDER;
import static io.sealstore.simulator.runtime.Property.SAME_PREFIX;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.AdminMessage.DigestReply;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.message.ReaderMessage.ShardRead;
import io.sealstore.protocol.message.ReaderMessage.Verdicts;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.RetryRead;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.StateDigests;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.Arrays;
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
  private final Set<Long> versionReadIds = new HashSet<>();
  private final Map<Long, Long> barrierOffsets = new HashMap<>();
  private final Map<Long, TransactionRecord> commits = new HashMap<>();
  private final Map<ShardOffset, Long> recordDigests = new HashMap<>();

  public ReplyOracle(LogOracle log, VerdictOracle verdicts) {
    this.log = log;
    this.verdicts = verdicts;
  }

  public void observeMessage(Message message) {
    switch (message) {
      case ReadRequest request -> observeRead(request);
      case ShardRead read -> {
        reads.put(read.request().requestId(), read.request());
        if (read.isVersionOnly()) {
          versionReadIds.add(read.request().requestId());
        }
      }
      case ReadReply reply ->
          checkValues(Objects.requireNonNull(reads.get(reply.requestId())).keys(), reply);
      case CommitRequest request -> {
        commits.put(request.requestId(), request.transaction());
        if (request.retryRead() == RetryRead.FRESH) {
          barrierOffsets.put(request.requestId(), log.getEndOffset() - 1);
        }
        verdicts.observeRequest(request);
      }
      case CommitReply reply -> checkOutcome(reply);
      case Verdicts batch ->
          SAME_PREFIX.check(
              batch.outcomes().equals(verdicts.findOutcomes(batch.offset(), batch.batchId())),
              "a reader sent %s, but the log has other verdicts",
              batch);
      case DigestReply reply -> checkDigests(reply.digests());
      default -> {}
    }
  }

  private void observeRead(ReadRequest request) {
    reads.put(request.requestId(), request);
    if (request.selector().mode() == SnapshotSelector.Mode.FRESH) {
      barrierOffsets.put(request.requestId(), log.getEndOffset() - 1);
    }
  }

  private void checkValues(List<Key> keys, ReadReply reply) {
    long barrierOffset = barrierOffsets.getOrDefault(reply.requestId(), 0L);
    REAL_TIME_ORDER.check(
        Position.getOffset(reply.snapshot()) >= barrierOffset,
        "%s lacks offset=%s, which was released before the request (rule 7)",
        reply,
        barrierOffset);
    SAME_PREFIX.check(
        Position.getOffset(reply.snapshot()) < log.getEndOffset(),
        "%s has a snapshot that is not released",
        reply);
    for (int index = 0; index < reply.values().size(); index++) {
      VersionedValue actual = reply.values().get(index);
      VersionedValue expected = verdicts.getModel().getValue(keys.get(index), reply.snapshot());
      SAME_PREFIX.check(
          actual.isOmitted()
              || (actual.version() == expected.version()
                  && Arrays.equals(
                      actual.value(),
                      versionReadIds.contains(reply.requestId()) ? new byte[0] : expected.value())),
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
