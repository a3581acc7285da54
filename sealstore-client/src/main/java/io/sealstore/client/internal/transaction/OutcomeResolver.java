package io.sealstore.client.internal.transaction;

import static java.util.Objects.requireNonNull;

import io.sealstore.Position;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply.Status;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.IdempotencyRecord.RefusalCause;
import io.sealstore.protocol.transaction.Priority;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Decides an id, which can join those of several commits and a {@link KeyId} (rule 9). The request
 * has applied if one of the commits has. Otherwise its key decides.
 */
final class OutcomeResolver {
  private final Session session;
  private final String transactionId;
  private final long deadlineNanos;
  private final List<OutcomeLookup> lookups = new ArrayList<>();
  private final CompletableFuture<Optional<Position>> result = new CompletableFuture<>();
  private @Nullable KeyId keyId;

  /** An invalid id must cancel nothing, so this parses all parts. */
  OutcomeResolver(Session session, TransactionOptions options, String transactionId) {
    this.session = session;
    this.transactionId = transactionId;
    this.deadlineNanos = session.computeDeadlineNanos(options);
    for (String part : PrintableIds.splitId(transactionId)) {
      if (keyId == null && PrintableIds.isKeyId(part)) {
        keyId = KeyId.parseId(part);
      } else {
        lookups.add(new OutcomeLookup(session, options, part));
      }
    }
  }

  CompletableFuture<Optional<Position>> resolveOutcome() {
    var outcomes = lookups.stream().map(OutcomeLookup::startLookup).toList();
    var unused =
        CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
            .whenComplete((value, failure) -> combineOutcomes(outcomes));
    return result;
  }

  private void combineOutcomes(List<CompletableFuture<Optional<Position>>> outcomes) {
    OutcomeUnknownException failure = null;
    for (var outcome : outcomes) {
      try {
        if (outcome.join().isPresent()) {
          result.complete(outcome.join());
          return;
        }
      } catch (CompletionException e) {
        if (failure == null || failure.isForgotten()) {
          failure = (OutcomeUnknownException) requireNonNull(e.getCause());
        }
      }
    }
    if (keyId != null && (failure == null || failure.isForgotten())) {
      closeKey(keyId);
    } else if (failure == null) {
      result.complete(Optional.empty());
    } else if (failure.getTransactionId().equals(transactionId)) {
      result.completeExceptionally(failure);
    } else {
      reportUnknownOutcome(failure.getMessage(), failure.isForgotten());
    }
  }

  private void closeKey(KeyId id) {
    session.dispatcher.dispatchRequest(
        new KeyClosure(
            session,
            Priority.HIGH,
            deadlineNanos,
            id.key(),
            id.key().hasLifetime()
                ? null
                : new IdempotencyRecord(id.fingerprint(), null, RefusalCause.CANCELLED),
            /* mayHaveCallWithoutId= */ lookups.isEmpty(),
            reply -> handleDecision(id, reply),
            failure -> reportUnknownOutcome(failure.getMessage(), /* isForgotten= */ false)));
  }

  private void handleDecision(KeyId id, CloseKeyReply reply) {
    if (reply.status() == Status.FOUND) {
      try {
        IdempotencyRecord outcome = IdempotencyRecord.decodeValue(reply.record().value());
        if (outcome.refusal() == null && !outcome.isOfOtherRequest(id.fingerprint())) {
          result.complete(Optional.of(new Position(reply.record().version())));
        } else if (id.isOutlastedBy(reply.record())) {
          result.complete(Optional.empty());
        } else {
          reportUnknownOutcome(
              "idempotencyKey=%s has the outcome of a call with an earlier deadline"
                  .formatted(id.key().name()),
              /* isForgotten= */ false);
        }
      } catch (RuntimeException e) {
        result.completeExceptionally(e);
      }
    } else if (reply.status() == Status.FORGOTTEN) {
      reportUnknownOutcome(id.describeEnd(), /* isForgotten= */ true);
    } else if (id.mayAwaitRestore(session.environment.getLogId(), session.getKnownPosition())) {
      reportUnknownOutcome(KeyId.NEW_CLUSTER_DETAIL, /* isForgotten= */ true);
    } else {
      result.complete(Optional.empty());
    }
  }

  private void reportUnknownOutcome(@Nullable String detail, boolean isForgotten) {
    result.completeExceptionally(
        new OutcomeUnknownException(transactionId, String.valueOf(detail), isForgotten));
  }
}
