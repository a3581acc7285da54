package io.sealstore.client.internal;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.TransactionResult.Kind;
import io.sealstore.client.VersionedRecord;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Commits fixed writes if records have the expected versions, which the gateway compares. */
final class ConditionalCommit implements Commit.Listener {
  private final Session session;
  private final TransactionOptions options;
  private final long deadlineNanos;
  private final List<Condition> conditions = new ArrayList<>();
  private final WriteBuffer writes = new WriteBuffer();
  private final CompletableFuture<TransactionResult<@Nullable Void>> result =
      new CompletableFuture<>();
  private final @Nullable IdempotencyKey idempotencyKey;
  private int attemptCount;

  ConditionalCommit(
      Session session,
      TransactionOptions options,
      Map<Key, Long> expectedVersions,
      Consumer<WriteOperations> writer) {
    this.session = session;
    this.options = options;
    this.deadlineNanos = session.computeDeadlineNanos(options);
    writer.accept(writes);
    if (writes.isEmpty()) {
      throw new IllegalArgumentException("the writer of a conditional transaction wrote nothing");
    }
    Map<Key, Long> versions = expectedVersions;
    this.idempotencyKey = addFingerprint(options.idempotencyKey(), writes);
    if (idempotencyKey != null) {
      versions = new HashMap<>(expectedVersions);
      versions.put(
          IdempotencyRecord.createKey(idempotencyKey.name()), VersionedRecord.ABSENT_VERSION);
    }
    IdempotencyRecords.putRecord(writes, idempotencyKey);
    addConditions(versions);
    writes.trySeal();
  }

  CompletableFuture<TransactionResult<@Nullable Void>> startCommit() {
    session.core.dispatchTask(this::startAttempt, result);
    return result;
  }

  @Override
  public void handleOutcome(CommitReply reply) {
    Outcome outcome = reply.outcome();
    switch (outcome.verdict()) {
      case COMMITTED ->
          result.complete(
              new TransactionResult<>(
                  Kind.COMMITTED,
                  null,
                  new Position(outcome.position()),
                  attemptCount,
                  writes.getStoredResult()));
      case CANCELLED ->
          failUnlessDuplicate(
              Reason.CONDITION_FAILED, outcome, "the record does not have the expected version");
      case OUT_OF_BOUNDS, MEMORY_FULL ->
          handleFailure(Commit.createCounterFailure(writes, outcome));
      default -> {
        // A conflict does not prove that a version has changed: the other write may be discarded.
        if (attemptCount < options.maxAttemptCount()) {
          session.core.counters.retries.increment();
          startAttempt();
        } else {
          failUnlessDuplicate(
              Reason.CONFLICT, outcome, "a concurrent write followed the comparison");
        }
      }
    }
  }

  @Override
  public void handleFailure(RuntimeException failure) {
    result.completeExceptionally(failure);
  }

  /**
   * The conditions are no part of it, because a repeat may have read the first commit's versions.
   */
  private static @Nullable IdempotencyKey addFingerprint(
      @Nullable IdempotencyKey key, WriteBuffer writes) {
    return key == null || key.fingerprint().isPresent()
        ? key
        : new IdempotencyKey(
            key.name(), key.lifetime(), OptionalLong.of(Fingerprints.hashWrites(writes)));
  }

  private void addConditions(Map<Key, Long> expectedVersions) {
    Limits.checkLimit("conditionCount", expectedVersions.size(), Limits.MAX_TRANSACTION_KEYS);
    long sizeBytes = 0;
    for (Map.Entry<Key, Long> entry : expectedVersions.entrySet()) {
      if (entry.getValue() < 0) {
        throw new IllegalArgumentException(
            "expected version=" + entry.getValue() + " of key=" + entry.getKey() + " is negative");
      }
      conditions.add(new Condition(entry.getKey(), entry.getValue()));
      sizeBytes += entry.getKey().getEncoded().length;
    }
    Limits.checkLimit("conditionKeyBytes", sizeBytes, Limits.MAX_TRANSACTION_BYTES);
    // Each condition becomes a read of the record.
    Limits.checkLimit(
        "transactionBytes",
        writes.getSizeBytes() + (long) conditions.size() * Long.BYTES,
        Limits.MAX_TRANSACTION_BYTES);
    // The iteration order of a map can differ between runs.
    conditions.sort(Comparator.comparing(Condition::key));
  }

  private void startAttempt() {
    attemptCount++;
    new Commit(session, options.priority(), deadlineNanos, writes, this)
        .commitWithConditions(conditions);
  }

  /** The gateway names only one failed condition, and the first copy may have caused any. */
  private void failUnlessDuplicate(Reason reason, Outcome outcome, String detail) {
    if (idempotencyKey == null) {
      failWithKey(reason, outcome, detail);
      return;
    }
    Key key = IdempotencyRecord.createKey(idempotencyKey.name());
    long remainingNanos = Math.max(1, deadlineNanos - session.core.environment.getNanoTime());
    TransactionOptions lookupOptions =
        TransactionOptions.DEFAULT
            .withPriority(options.priority())
            .withTimeout(Duration.ofNanos(remainingNanos));
    var unused =
        session
            .runReadOnly(lookupOptions, tx -> tx.getRecord(key))
            .handle((lookup, error) -> {
              if (error != null) {
                result.completeExceptionally(error);
              } else if (lookup.value().isPresent()) {
                IdempotencyRecords.completeRepeat(
                    idempotencyKey, lookup.value().get(), attemptCount, result);
              } else if (outcome.causeHash() == key.getHash()) {
                handleFailure(
                    new NotAppliedException(
                        Reason.CONFLICT, null, "the idempotency key was written concurrently"));
              } else {
                failWithKey(reason, outcome, detail);
              }
              return null;
            });
  }

  private void failWithKey(Reason reason, Outcome outcome, String detail) {
    Key failedKey = null;
    for (Condition condition : conditions) {
      if (condition.key().getHash() == outcome.causeHash()) {
        failedKey = condition.key();
      }
    }
    handleFailure(new NotAppliedException(reason, failedKey, detail));
  }
}
