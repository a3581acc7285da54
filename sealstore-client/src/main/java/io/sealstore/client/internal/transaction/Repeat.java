package io.sealstore.client.internal.transaction;

import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.protocol.log.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Starts a call whose idempotency key has commits with an unknown outcome. A repeat that ends
 * without a write leaves its key unused, so it decides those commits first (rule 9). If one may
 * have applied, it reports no refusal, and does not rely on a key that may have expired since.
 */
final class Repeat<T extends @Nullable Object> {
  private final Session session;
  private final TransactionOptions options;
  private final RunningCall call;
  private final IdempotencyKey key;
  private final Runnable start;
  private final CompletableFuture<TransactionResult<T>> result;
  private final long startNanos;
  private final long callId;

  /** The earlier commits of this request that may have applied. */
  private final List<UnknownCommit> commits;

  /** Null unless a lookup has found one of them. */
  private @Nullable TransactionResult<T> knownDuplicate;

  private Repeat(
      Session session,
      TransactionOptions options,
      RunningCall call,
      Runnable start,
      CompletableFuture<TransactionResult<T>> result) {
    this.session = session;
    this.options = options;
    this.call = call;
    this.key = call.key;
    this.start = start;
    this.result = result;
    this.startNanos = session.environment.getNanoTime();
    this.callId = session.unresolvedCommits.createCallId();
    this.commits = new ArrayList<>(session.unresolvedCommits.listCommits(key, session.sessionId));
  }

  /** Returns the call with {@code key}, which runs until {@code result}, or null without a key. */
  static @Nullable RunningCall registerCall(
      Session session, @Nullable IdempotencyKey key, CompletableFuture<?> result) {
    if (key == null) {
      return null;
    }
    var call = new RunningCall(key, session.sessionId, session.environment.getNanoTime());
    RunningCalls calls = session.unresolvedCommits.runningCalls;
    session.dispatcher.dispatchTask(() -> calls.addCall(call), result);
    var unused =
        result.handle((value, failure) -> {
          session.dispatcher.dispatchTask(() -> calls.removeCall(call), result);
          return null;
        });
    return call;
  }

  /**
   * Runs {@code start} on the environment's thread if no earlier commit of the request of {@code
   * call} holds its key or can take effect. Otherwise it completes {@code result} as a duplicate,
   * or with the unknown outcome of that commit.
   */
  static <T extends @Nullable Object> void startCall(
      Session session,
      TransactionOptions options,
      @Nullable RunningCall call,
      Runnable start,
      CompletableFuture<TransactionResult<T>> result) {
    session.dispatcher.dispatchTask(
        () -> {
          if (call == null
              || session.unresolvedCommits.listCommits(call.key, session.sessionId).isEmpty()) {
            start.run();
          } else {
            new Repeat<T>(session, options, call, start, result).resolveCommits();
          }
        },
        result);
  }

  /** Remembers the commit of {@code call}, if its outcome is unknown. */
  static void recordFailure(
      Session session, @Nullable RunningCall call, WriteBuffer writes, RuntimeException failure) {
    if (call != null && failure instanceof OutcomeUnknownException unknown) {
      var commit =
          new UnknownCommit(
              unknown.getTransactionId(),
              call.key,
              writes.getStoredResult(),
              session.sessionId,
              call.startNanos);
      commit.setOverlappingCommitId(call.getOverlappingCommitId());
      commit.recordReport(
          session.sessionId,
          session.unresolvedCommits.createCallId(),
          session.environment.getNanoTime());
      session.unresolvedCommits.addCommit(commit);
    }
  }

  private void resolveCommits() {
    CompletableFuture<?>[] lookups =
        List.copyOf(commits).stream().map(this::lookUpOutcome).toArray(CompletableFuture<?>[]::new);
    var unused =
        CompletableFuture.allOf(lookups)
            .handle((value, failure) -> {
              if (failure != null) {
                reportFailedLookup(failure.getCause());
              } else if (commits.isEmpty()) {
                start.run();
              } else {
                readKey();
              }
              return null;
            });
  }

  private CompletableFuture<?> lookUpOutcome(UnknownCommit commit) {
    boolean isRepeat = commit.isRepeatedBy(session.sessionId, startNanos);
    if (isRepeat) {
      // A concurrent call must not discard what this one is resolving.
      commit.recordRepeat(session.sessionId, callId);
    }
    return new OutcomeLookup(session, options, commit.transactionId)
        .startLookup()
        .handle((position, failure) -> {
          if (failure == null && position.isEmpty()) {
            commits.remove(commit);
            recordAnswer(commit);
            session.unresolvedCommits.removeCommit(commit);
          } else if (!isRepeat) {
            commits.remove(commit);
            recordAnswer(commit);
          } else if (failure instanceof OutcomeUnknownException unknown && !unknown.isForgotten()) {
            throw unknown;
          } else if (failure == null) {
            knownDuplicate =
                new TransactionResult<T>(
                    TransactionResult.Kind.DUPLICATE,
                    null,
                    position.get(),
                    List.of(),
                    commit.storedResult);
          }
          return null;
        });
  }

  /** A key that is absent within its lifetime was never written, or was deleted on purpose. */
  private void readKey() {
    var duplicate = new CompletableFuture<TransactionResult<T>>();
    IdempotencyRecords.lookUpDuplicate(
        session,
        options,
        startNanos + options.timeout().toNanos(),
        key,
        List.of(),
        duplicate,
        () -> handleAbsentKey(start));
    var unused =
        duplicate.handle((value, failure) -> {
          if (failure == null) {
            recordAnswer();
            // After the key's expiry, its record may be that of a later request.
            result.complete(knownDuplicate != null && mayKeyHaveExpired() ? knownDuplicate : value);
          } else if (failure instanceof NotAppliedException refusal
              && refusal.getReason() == NotAppliedException.Reason.IDEMPOTENCY_KEY_REUSED) {
            handleAbsentKey(() -> result.completeExceptionally(failure));
          } else {
            // The key may have been deleted on purpose, which would make this call a new request.
            reportUnknownKey(String.valueOf(failure.getMessage()));
          }
          return null;
        });
  }

  /** The key has no record of this request, but may have that of another. */
  private void handleAbsentKey(Runnable onNewRequest) {
    if (mayAwaitRestore()) {
      reportUnknownKey("the cluster was created anew, and a restore may still bring its key");
    } else if (!mayKeyHaveExpired()) {
      recordAnswer();
      onNewRequest.run();
    } else if (knownDuplicate != null) {
      recordAnswer();
      result.complete(knownDuplicate);
    } else {
      reportUnknownKey("its idempotency key may have expired");
    }
  }

  private boolean mayKeyHaveExpired() {
    long nowNanos = session.environment.getNanoTime();
    return commits.stream().anyMatch(commit -> commit.mayHaveExpired(nowNanos));
  }

  /** The read of the key has advanced the known position, and fails within a restore. */
  private boolean mayAwaitRestore() {
    long logId = session.environment.getLogId();
    return session.getKnownPosition() < Layout.MIN_RESTORED_POSITION
        && commits.stream()
            .anyMatch(commit -> PrintableIds.parseId(commit.transactionId).logId() != logId);
  }

  private void recordAnswer() {
    commits.forEach(this::recordAnswer);
  }

  private void recordAnswer(UnknownCommit commit) {
    if (commit.recordAnswer(session.sessionId)) {
      session.unresolvedCommits.removeCommit(commit);
    }
  }

  /** A repeat does not show which of its client's overlapping calls it repeats. */
  private String joinOpenIds() {
    List<UnknownCommit> ownCommits =
        commits.stream().filter(commit -> commit.senderSessionId == session.sessionId).toList();
    List<UnknownCommit> namedCommits = new ArrayList<>(ownCommits.isEmpty() ? commits : ownCommits);
    namedCommits.addAll(session.unresolvedCommits.listOwnCommits(key, session.sessionId));
    List<@Nullable String> ids = new ArrayList<>();
    for (UnknownCommit commit : namedCommits) {
      ids.add(commit.transactionId);
      ids.add(commit.getOverlappingCommitId());
    }
    ids.add(call.getOverlappingCommitId());
    for (RunningCall other :
        session.unresolvedCommits.runningCalls.listCalls(key, session.sessionId)) {
      ids.add(other.retainOpenId());
    }
    return PrintableIds.joinIds(ids.stream().filter(Objects::nonNull).distinct().toList());
  }

  private void reportFailedLookup(@Nullable Throwable failure) {
    String transactionId = joinOpenIds();
    reportUnknownOutcome(
        failure instanceof OutcomeUnknownException other
                && !other.getTransactionId().equals(transactionId)
            ? new OutcomeUnknownException(transactionId, String.valueOf(other.getMessage()))
            : failure);
  }

  private void reportUnknownKey(String detail) {
    boolean isForgotten = knownDuplicate == null;
    String prefix =
        isForgotten
            ? "the cluster has forgotten it, and "
            : "it is unknown whether this call repeats it, because its key cannot be read: ";
    String joinedId = joinOpenIds();
    // Unlike a forgotten commit, that of an overlapping call may still take effect.
    boolean areAllLookedUp =
        commits.stream()
            .map(commit -> commit.transactionId)
            .toList()
            .containsAll(PrintableIds.splitId(joinedId));
    reportUnknownOutcome(
        new OutcomeUnknownException(joinedId, prefix + detail, isForgotten && areAllLookedUp));
  }

  private void reportUnknownOutcome(@Nullable Throwable failure) {
    for (UnknownCommit commit : commits) {
      commit.recordReport(session.sessionId, callId, session.environment.getNanoTime());
      // A concurrent repeat that got an answer has removed it.
      session.unresolvedCommits.removeCommit(commit);
      session.unresolvedCommits.addCommit(commit);
    }
    result.completeExceptionally(failure);
  }
}
