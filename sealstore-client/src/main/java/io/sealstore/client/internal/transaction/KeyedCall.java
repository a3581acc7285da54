package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Retry;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.TransactionResult.Kind;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply.Status;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.IdempotencyRecord.RefusalCause;
import io.sealstore.protocol.transaction.RequestKey;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.VersionedValue;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one call that concern its idempotency key (rule 9). The call's commit reads and
 * writes the key's record. A call that commits nothing closes the key before it answers.
 */
final class KeyedCall<T extends @Nullable Object>
    implements TrackedCall.Steps<T>, KeyWriteSearch.Steps {
  private final Session session;
  private final TransactionOptions options;
  final IdempotencyKey key;
  final KeyId keyId;
  final Key recordKey;
  private final long deadlineNanos;
  private final Supplier<List<Retry>> retries;
  private final CompletableFuture<TransactionResult<T>> result;
  private final CompletableFuture<TransactionResult<T>> callerResult = new CompletableFuture<>();

  /** Null unless the client tracks the repeats of this key. */
  private @Nullable TrackedCall<T> trackedCall;

  /** Null unless the call has begun, and a refusal of its key leaves only a fence. */
  private @Nullable FenceCheck fenceCheck;

  private boolean hasFixedId;

  /** Whether a {@link NotAppliedException} holds for every call of the request. */
  private boolean isRefusalFinal;

  /** Any thread may call this. The other methods complete {@code result}. */
  KeyedCall(
      Session session,
      TransactionOptions options,
      IdempotencyKey key,
      long deadlineNanos,
      Supplier<List<Retry>> retries,
      CompletableFuture<TransactionResult<T>> result) {
    this.session = session;
    this.options = options;
    this.key = key;
    this.deadlineNanos = deadlineNanos;
    this.retries = retries;
    this.result = result;
    this.keyId = key.keyId().map(KeyId::parseId).orElseGet(() -> KeyId.ofKey(key, LogIds.NONE));
    this.recordKey = keyId.key().createRecordKey();
    if (!keyId.key().name().equals(key.name())
        || keyId.key().hasLifetime() == key.deadline().isPresent()) {
      throw new IllegalArgumentException("keyId is not that of idempotencyKey=" + key.name());
    }
    if (key.tracksRepeats() && isDeadlineDistant(session.environment.getWallClockMillis())) {
      throw createDistantDeadlineFailure();
    }
  }

  /**
   * Runs {@code start} on the environment's thread, unless the client's earlier calls decide this
   * one. Returns the caller's form of {@code confirmedResult}, which depends on the call's result.
   * A call with a fixed id has begun in its caller's process.
   */
  CompletableFuture<TransactionResult<T>> startCall(
      boolean hasFixedId,
      Runnable start,
      Consumer<TransactionResult<T>> onDuplicate,
      CompletableFuture<TransactionResult<T>> confirmedResult) {
    var unused = confirmedResult.handle(this::reportResult);
    this.hasFixedId = hasFixedId;
    Runnable startAttempts =
        () -> {
          if (!hasFixedId && !key.storesRefusal()) {
            var barrier =
                new LatestPositionRead(session, options, deadlineNanos, /* minimumPosition= */ 0);
            fenceCheck =
                new FenceCheck(session, options, deadlineNanos, recordKey, barrier.startRequest());
          }
          start.run();
        };
    session.dispatcher.dispatchTask(
        () -> {
          if (key.tracksRepeats() && !keyId.key().hasDeadline()) {
            trackedCall = new TrackedCall<>(session, key, this, callerResult);
            trackedCall.resolveEarlierCalls(startAttempts, onDuplicate);
          } else if (!key.tracksRepeats()
              && isDeadlineDistant(session.environment.getWallClockMillis())) {
            confirmDistantDeadline(startAttempts);
          } else {
            startAttempts.run();
          }
        },
        result);
    return callerResult;
  }

  private boolean isDeadlineDistant(long nowMillis) {
    return key.deadline().isPresent()
        && keyId.key().deadlineMillis() - nowMillis > Limits.MAX_TIME_TO_DEADLINE.toMillis();
  }

  private IllegalArgumentException createDistantDeadlineFailure() {
    return new IllegalArgumentException(
        "deadline=%s of idempotencyKey=%s is more than %s days ahead"
            .formatted(
                key.deadline().orElseThrow(), key.name(), Limits.MAX_TIME_TO_DEADLINE.toDays()));
  }

  /** The clock of a forwarding service can be wrong, and another may have accepted the request. */
  private void confirmDistantDeadline(Runnable start) {
    readRecord(reply -> {
      long nowMillis = RecentPosition.PassedTime.ofRead(reply.time(), reply.snapshot()).millis();
      if (!IdempotencyRecord.isOutcome(reply.values().get(0)) && isDeadlineDistant(nowMillis)) {
        result.completeExceptionally(createDistantDeadlineFailure());
      } else {
        start.run();
      }
    });
  }

  @Nullable FenceCheck getFenceCheck() {
    return fenceCheck;
  }

  /**
   * Adds the key's record to {@code writes}, unless nothing is written. Any thread may call this.
   */
  void putRecord(WriteBuffer writes) {
    if (!writes.isEmpty()) {
      byte[] value =
          new IdempotencyRecord(key.fingerprint(), writes.getStoredResult()).encodeValue();
      writes.putInternalRecord(keyId.key().createPut(recordKey, value));
    }
  }

  /** Returns whether a record may be sent only after {@link #recordStart}. */
  boolean needsStartTime() {
    return trackedCall != null && trackedCall.needsStartTime();
  }

  void recordStart(RecentPosition.PassedTime start) {
    if (trackedCall != null) {
      trackedCall.recordStart(start);
    }
  }

  /** Returns the key with the deadline that the call's next record must have. */
  RequestKey getRequestKey() {
    return getCurrentKeyId().key();
  }

  private KeyId getCurrentKeyId() {
    return trackedCall == null ? keyId : trackedCall.getKeyId();
  }

  /** Ends the call with the key's stored outcome, or runs {@code onUnused} if there is none. */
  void lookUpOutcome(Runnable onUnused) {
    lookUpRecord(snapshot -> onUnused.run(), onUnused);
  }

  /** As {@link #lookUpOutcome}, with a current snapshot at which the key is unused. */
  void findUnusedSnapshot(LongConsumer onUnused) {
    lookUpRecord(onUnused, () -> findUnusedSnapshot(onUnused));
  }

  private void lookUpRecord(LongConsumer onUnused, Runnable onDeletedLater) {
    readRecord(reply -> {
      if (IdempotencyRecord.isOutcome(reply.values().get(0))) {
        acceptOutcome(reply.values().get(0), onDeletedLater);
      } else {
        onUnused.accept(reply.snapshot());
      }
    });
  }

  private void readRecord(Consumer<ReadReply> onReply) {
    readRecord(/* pastSelector= */ null, onReply, result::completeExceptionally);
  }

  @Override
  public void readRecord(
      @Nullable SnapshotSelector pastSelector,
      Consumer<ReadReply> onReply,
      Consumer<Throwable> onFailure) {
    var unused =
        new RecordLookup(session, options, deadlineNanos, recordKey, pastSelector)
            .startRequest()
            .handle((reply, failure) -> {
              if (failure != null) {
                onFailure.accept(failure);
              } else {
                onReply.accept(reply);
              }
              return null;
            });
  }

  /** Ends the call with the outcome in {@code record}, unless that is deleted meanwhile. */
  void acceptOutcome(VersionedValue record, Runnable onUnused) {
    if (getRequestKey().mayBeOfLaterRequest(record.expiryMillis())) {
      closeKey(null, onUnused, this::reportFailure);
    } else {
      completeRepeat(record, result::complete);
    }
  }

  /** Ends a call whose last record was aborted because the request had ended. */
  void handlePastDeadline() {
    if (keyId.key().hasLifetime()) {
      sendClosure(
          null,
          reply -> reportEndOfRequest(),
          failure ->
              reportUnknownOutcome(
                  getCurrentKeyId().formatId(),
                  String.valueOf(failure.getMessage()),
                  /* isForgotten= */ false));
    } else {
      reportEndOfRequest();
    }
  }

  /** Returns whether the call may have been delayed before it got its origin position. */
  boolean isUnidentified() {
    return !key.tracksRepeats() && key.storesRefusal() && key.deadline().isEmpty();
  }

  /** Ends a call without an id, which has found the stored fence of a forgotten request. */
  void reportStoredFence() {
    String detail =
        "a request with idempotencyKey="
            + key.name()
            + " was forgotten, and this may be its delayed copy;"
            + " a new request needs a transactionId or another key";
    reportUnknownOutcome(formatKeyId(), detail, /* isForgotten= */ true);
  }

  private void reportEndOfRequest() {
    if (trackedCall == null) {
      reportUnknownOutcome(formatKeyId(), keyId.describeEnd(), /* isForgotten= */ true);
    } else {
      trackedCall.finishAfterLimit(first ->
          result.complete(
              new TransactionResult<T>(
                  Kind.DUPLICATE,
                  null,
                  first.position(),
                  retries.get(),
                  first.storedResult().orElse(null))));
    }
  }

  /** Ends the call with {@code failure}. A refusal of the request closes the key first. */
  void failCall(RuntimeException failure, WriteBuffer writes) {
    if (failure instanceof KeyWrittenException write) {
      new KeyWriteSearch(
              session, options, deadlineNanos, this, write, result::completeExceptionally)
          .startSearch();
      return;
    }
    if (failure instanceof OutcomeUnknownException unknown && trackedCall != null) {
      trackedCall.history.addCommit(unknown.getTransactionId(), writes.getStoredResult());
      KeyId requestId = trackedCall.history.getKeyId();
      if (requestId != null && !hasFixedId) {
        // Another call with the key can have committed instead of this one.
        String id = PrintableIds.joinIds(List.of(unknown.getTransactionId(), requestId.formatId()));
        reportUnknownOutcome(id, unknown.getDetail(), unknown.isForgotten());
        return;
      }
    }
    RefusalCause cause = findRefusalCause(failure);
    if (cause == null) {
      reportFailure(failure);
    } else {
      refuseRequest(cause, null, () -> reportFailure(failure));
    }
  }

  @Override
  public Key getRecordKey() {
    return recordKey;
  }

  @Override
  public void acceptPastOutcome(VersionedValue record) {
    acceptOutcome(record, () -> completeRepeat(record, result::complete));
  }

  @Override
  public void fenceKey(LongConsumer onClosed) {
    closeKeyAt(null, onClosed, this::reportFailure);
  }

  @Override
  public void reportFence() {
    isRefusalFinal = true;
    reportFailure(FenceCheck.createRefusal());
  }

  @Override
  public void reportUnknownWrite() {
    String detail =
        "another call with idempotencyKey="
            + key.name()
            + " has committed or was refused, and the readers no longer know which;"
            + " read the request's records";
    String endedId = keyId.toEndedId(session.environment.getLogId()).formatId();
    reportUnknownOutcome(endedId, detail, /* isForgotten= */ true);
  }

  /**
   * Ends a call that is one attempt of its caller's transaction, and leaves the key unused. After
   * the deadline, the attempt may have lost to the request's own commit, so a fence must commit.
   */
  void failAttempt(RuntimeException failure) {
    Runnable onClosed =
        () -> {
          isRefusalFinal = true;
          reportFailure(failure);
        };
    closeKey(null, onClosed, this::reportFailure);
  }

  /** Runs {@code report} once no earlier commit with the key can apply, unless one has. */
  void refuseRequest(RefusalCause cause, byte @Nullable [] storedResult, Runnable report) {
    Runnable onClosed =
        () -> {
          isRefusalFinal = true;
          report.run();
        };
    closeKey(
        key.storesRefusal() ? new IdempotencyRecord(key.fingerprint(), storedResult, cause) : null,
        onClosed,
        failure -> {
          if (failure.getReason() == Reason.PERMISSION_DENIED && !key.storesRefusal()) {
            onClosed.run(); // A client that cannot commit only looks the key up.
          } else {
            reportFailure(failure);
          }
        });
  }

  private void closeKey(
      @Nullable IdempotencyRecord refusal,
      Runnable onClosed,
      Consumer<NotAppliedException> onFailure) {
    closeKeyAt(refusal, position -> onClosed.run(), onFailure);
  }

  private void closeKeyAt(
      @Nullable IdempotencyRecord refusal,
      LongConsumer onClosed,
      Consumer<NotAppliedException> onFailure) {
    sendClosure(
        refusal,
        reply -> {
          if (reply.status() == Status.FORGOTTEN) {
            reportEndOfRequest();
          } else if (reply.status() == Status.CLOSED
              // An earlier copy, whose reply was lost, may have stored it.
              || (refusal != null
                  && keyId.isOutlastedBy(reply.record())
                  && Arrays.equals(refusal.encodeValue(), reply.record().value()))) {
            onClosed.accept(reply.position());
          } else {
            completeRepeat(reply.record(), result::complete);
          }
        },
        onFailure);
  }

  @Override
  public void sendClosure(
      @Nullable IdempotencyRecord refusal,
      Consumer<CloseKeyReply> onDecision,
      Consumer<NotAppliedException> onFailure) {
    session.dispatcher.submitRequest(
        new KeyClosure(
            session,
            options.priority(),
            deadlineNanos,
            getRequestKey(),
            refusal,
            /* mayHaveCallWithoutId= */ key.keyId().isPresent(),
            onDecision,
            onFailure));
  }

  @Override
  public void completeRepeat(VersionedValue record, Consumer<TransactionResult<T>> onDuplicate) {
    IdempotencyRecord outcome;
    try {
      outcome = IdempotencyRecord.decodeValue(record.value());
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
      return;
    }
    isRefusalFinal = keyId.isOutlastedBy(record);
    if (outcome.isOfOtherRequest(key.fingerprint())) {
      String detail =
          "a different request with idempotencyKey=%s was %s at position=%s"
              .formatted(
                  key.name(),
                  outcome.refusal() == null ? "committed" : "refused",
                  record.version());
      reportFailure(new NotAppliedException(Reason.IDEMPOTENCY_KEY_REUSED, null, detail));
    } else if (outcome.refusal() != null) {
      String detail =
          "the request with idempotencyKey=%s was refused with cause=%s at position=%s; a new try needs a new key"
              .formatted(key.name(), outcome.refusal(), record.version());
      Reason firstReason =
          switch (outcome.refusal()) {
            case NO_WRITES, EXCEPTION -> null;
            default -> Reason.valueOf(outcome.refusal().name());
          };
      result.completeExceptionally(
          NotAppliedException.ofStoredRefusal(firstReason, detail, outcome.result()));
    } else {
      onDuplicate.accept(
          new TransactionResult<T>(
              Kind.DUPLICATE,
              null,
              new Position(record.version()),
              retries.get(),
              outcome.result()));
    }
  }

  @Override
  public void reportUnknownOutcome(String transactionId, String detail, boolean isForgotten) {
    result.completeExceptionally(new OutcomeUnknownException(transactionId, detail, isForgotten));
  }

  @Override
  public TransactionOptions createRemainingOptions() {
    long remainingNanos = Math.max(1, deadlineNanos - session.environment.getNanoTime());
    return options.withTimeout(Duration.ofNanos(remainingNanos));
  }

  private String formatKeyId() {
    return key.keyId().orElseGet(() -> KeyId.ofKey(key, session.environment.getLogId()).formatId());
  }

  private void reportFailure(RuntimeException failure) {
    result.completeExceptionally(Failures.addRetries(failure, retries.get()));
  }

  /** Returns null if {@code failure} says nothing about the request, as a lack of capacity. */
  private static @Nullable RefusalCause findRefusalCause(RuntimeException failure) {
    if (!(failure instanceof NotAppliedException refusal)) {
      return failure instanceof IllegalArgumentException ? RefusalCause.INVALID_REQUEST : null;
    }
    return switch (refusal.getReason()) {
      case CONDITION_FAILED,
          OUT_OF_BOUNDS,
          CONFLICT,
          CANCELLED,
          SNAPSHOT_TOO_OLD,
          INVALID_REQUEST ->
          RefusalCause.valueOf(refusal.getReason().name());
      case ALREADY_REFUSED -> RefusalCause.CANCELLED;
      case IDEMPOTENCY_KEY_REUSED -> RefusalCause.INVALID_REQUEST;
      default -> null;
    };
  }

  /** Any thread may call this. */
  private boolean reportResult(@Nullable TransactionResult<T> value, @Nullable Throwable error) {
    Throwable failure = Failures.unwrapError(error);
    TrackedCall<T> call = trackedCall;
    if (call != null) {
      boolean isAbandoned = callerResult.isDone();
      session.dispatcher.dispatchTask(() -> call.endCall(value, failure, isAbandoned), result);
    }
    if (failure == null) {
      return callerResult.complete(value);
    }
    return callerResult.completeExceptionally(
        key.deadline().isPresent() ? addKeyId(failure) : failure);
  }

  /** With a deadline, a failure that holds only for this call leaves the outcome unknown. */
  private Throwable addKeyId(Throwable failure) {
    if (failure instanceof OutcomeUnknownException unknown
        && !PrintableIds.isKeyId(unknown.getTransactionId())) {
      String joinedId = PrintableIds.joinIds(List.of(unknown.getTransactionId(), formatKeyId()));
      return new OutcomeUnknownException(joinedId, unknown.getDetail());
    } else if (failure instanceof NotAppliedException refusal
        && !isRefusalFinal
        && refusal.getReason() != Reason.PERMISSION_DENIED) {
      return new OutcomeUnknownException(formatKeyId(), String.valueOf(refusal.getMessage()))
          .initCause(refusal);
    }
    return failure;
  }
}
