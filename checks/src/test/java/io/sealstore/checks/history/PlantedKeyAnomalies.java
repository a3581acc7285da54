package io.sealstore.checks.history;

import java.util.function.Consumer;
import java.util.function.Predicate;

/** Plants the anomalies of idempotency keys. */
final class PlantedKeyAnomalies {
  private final PlantedAnomalies planter;

  PlantedKeyAnomalies(PlantedAnomalies planter) {
    this.planter = planter;
  }

  void plantKeyAnomalies() {
    History.Call applied =
        planter.calls.stream()
            .filter(call ->
                call.getLastAttempt() != null
                    && PlantedAnomalies.isCommitted(call)
                    && call.deadlineMillis > call.endMillis + 10_000
                    && call.fingerprint.equals("first"))
            .findFirst()
            .orElseThrow();
    Consumer<History.Call> joinRequest =
        call -> {
          call.idempotencyKey = applied.idempotencyKey;
          call.deadlineMillis = applied.deadlineMillis;
          call.fingerprint = "first";
        };
    Predicate<History.Call> hasNoKey =
        call ->
            call.idempotencyKey == null && call.id > applied.id && call.kind.equals("transaction");
    plantDeadlineAnomalies(applied, joinRequest, hasNoKey);
    plantRefusalAnomalies();
    History.Call unknown =
        planter.history.calls.stream()
            .filter(call ->
                call.outcome == History.Outcome.UNKNOWN
                    && call.api.equals("java")
                    && call.idempotencyKey == null
                    && planter.baseline.commitPositions.containsKey(call))
            .findFirst()
            .orElseThrow();
    unknown.idempotencyKey = "short/planted";
    unknown.fingerprint = "first";
    planter.mutateCall(
        "own unknown call commits again",
        "OWN_UNKNOWN_CALL_IGNORED",
        hasNoKey.and(call ->
            PlantedAnomalies.isCommitted(call)
                && call.api.equals("java")
                && call.startNanos > unknown.endNanos),
        call -> {
          call.idempotencyKey = unknown.idempotencyKey;
          call.fingerprint = "first";
          call.clientId = unknown.clientId;
        });
    planter.mutateCall(
        "earlier call commits after a refusal",
        "EARLIER_CALL_COMMITTED_AFTER_REFUSAL",
        hasNoKey.and(call -> call.outcome == History.Outcome.THROWN && !call.mode.equals("STALE")),
        call -> {
          call.idempotencyKey = unknown.idempotencyKey;
          call.startNanos = unknown.endNanos + 1;
          call.endNanos = unknown.startNanos - 1;
        });
    plantRunningCall(unknown, hasNoKey);
    unknown.idempotencyKey = null;
  }

  private void plantRunningCall(History.Call running, Predicate<History.Call> hasNoKey) {
    long firstReplyMillis = running.firstReplyMillis;
    running.firstReplyMillis = 1;
    planter.mutateCall(
        "running call commits after a refusal",
        "EARLIER_CALL_COMMITTED_AFTER_REFUSAL",
        hasNoKey.and(call -> call.outcome == History.Outcome.THROWN && !call.mode.equals("STALE")),
        call -> {
          call.idempotencyKey = running.idempotencyKey;
          call.startNanos = running.startNanos - 2;
          call.endNanos = running.startNanos - 1;
        });
    running.firstReplyMillis = firstReplyMillis;
  }

  private void plantDeadlineAnomalies(
      History.Call applied, Consumer<History.Call> joinRequest, Predicate<History.Call> hasNoKey) {
    planter.mutateCall(
        "deadline key used twice",
        "DEADLINE_KEY_COMMITTED_TWICE",
        hasNoKey.and(PlantedAnomalies::isCommitted),
        joinRequest);
    planter.mutateCall(
        "commit beside a refusal",
        "REFUSED_REQUEST_APPLIED",
        hasNoKey.and(call -> call.outcome == History.Outcome.THROWN),
        joinRequest);
    planter.mutateCall(
        "commit beside a cancellation",
        "REFUSED_REQUEST_APPLIED",
        hasNoKey.and(call -> call.resolutions.contains(0L)),
        joinRequest);
    Predicate<History.Call> isFirstCall =
        call ->
            call.deadlineMillis > 0
                && planter.history.calls.stream()
                    .noneMatch(other ->
                        other != call
                            && call.idempotencyKey.equals(other.idempotencyKey)
                            && other.startNanos < call.endNanos);
    planter.mutateCall(
        "commit after the deadline",
        "COMMIT_AFTER_DEADLINE",
        call -> PlantedAnomalies.isCommitted(call) && isFirstCall.test(call),
        call -> call.deadlineMillis = call.startMillis - 5000);
    planter.mutateCall(
        "forgotten too early",
        "FORGOTTEN_BEFORE_DEADLINE",
        call ->
            call.outcome == History.Outcome.DUPLICATE
                && call.deadlineMillis > call.endMillis + 10_000,
        call -> {
          call.outcome = History.Outcome.UNKNOWN;
          call.isForgotten = true;
        });
    planter.mutateCall(
        "commit after forgotten",
        "COMMIT_AFTER_FORGOTTEN",
        call -> call == applied,
        call -> {
          call.isForgotten = true;
          call.startNanos -= 5_000_000_000L;
          call.endNanos -= 5_000_000_000L;
        });
    planter.mutateCall(
        "timeout as a refusal",
        "DEADLINE_KEY_REFUSED_FOR_CAPACITY",
        call ->
            call.outcome == History.Outcome.UNKNOWN
                && call.deadlineMillis > 0
                && !call.api.equals("http"),
        call -> {
          call.outcome = History.Outcome.NOT_APPLIED;
          call.reason = "TIMEOUT";
        });
  }

  private void plantRefusalAnomalies() {
    planter.mutateCall(
        "refusal without a first call",
        "UNJUSTIFIED_ALREADY_REFUSED",
        call -> "ALREADY_REFUSED".equals(call.reason) && !call.mayRepeatRequests,
        call -> call.idempotencyKey = "deadline/planted");
    planter.mutateCall(
        "wrong result of a refusal",
        "UNJUSTIFIED_ALREADY_REFUSED",
        call -> "ALREADY_REFUSED".equals(call.reason) && call.storedResult != null,
        call -> call.storedResult = "other");
    planter.mutateCall(
        "lost result of a refusal",
        "WRONG_STORED_REFUSAL",
        call ->
            "ALREADY_REFUSED".equals(call.reason)
                && call.storedResult != null
                && planter.calls.stream()
                    .anyMatch(other ->
                        other.outcome == History.Outcome.READ_ONLY
                            && call.idempotencyKey.equals(other.idempotencyKey)),
        call -> call.storedResult = null);
    planter.mutateCall(
        "second first refusal",
        "DIFFERENT_FIRST_REFUSALS",
        call ->
            "ALREADY_REFUSED".equals(call.reason)
                && call.deadlineMillis > 0
                && planter.calls.stream()
                    .anyMatch(other ->
                        other.outcome == History.Outcome.READ_ONLY
                            && call.idempotencyKey.equals(other.idempotencyKey)),
        call -> call.reason = "CONFLICT");
    planter.mutateCall(
        "false key reuse",
        "UNJUSTIFIED_KEY_REUSE",
        call -> "IDEMPOTENCY_KEY_REUSED".equals(call.reason),
        call -> call.idempotencyKey = "deadline/planted");
  }
}
