package io.sealstore.checks.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Checks the calls of each idempotency key against the commits with that key. */
final class KeyChecker {
  private static final Set<String> CAPACITY_REASONS =
      Set.of("TIMEOUT", "OVERLOADED", "UNAVAILABLE", "DISK_FULL", "MEMORY_FULL");
  private final Checker checker;
  private final List<History.Call> deletions;
  private final Map<String, List<History.Call>> callsByKey = new HashMap<>();
  private final Map<String, TreeMap<Long, Checker.Commit>> commitsByKey = new HashMap<>();

  KeyChecker(Checker checker, List<History.Call> calls) {
    this.checker = checker;
    deletions =
        calls.stream()
            .filter(call ->
                call.kind.equals("deleteKey") && call.outcome != History.Outcome.NOT_APPLIED)
            .toList();
    for (History.Call call : calls) {
      if (call.idempotencyKey != null) {
        callsByKey.computeIfAbsent(call.idempotencyKey, _ -> new ArrayList<>()).add(call);
      }
    }
    checker.commits.forEach((position, commit) -> {
      if (commit.call().idempotencyKey != null) {
        commitsByKey
            .computeIfAbsent(commit.call().idempotencyKey, _ -> new TreeMap<>())
            .put(position, commit);
      }
    });
  }

  void checkKeys() {
    callsByKey.forEach((name, calls) -> {
      NavigableMap<Long, Checker.Commit> commits = commitsByKey.getOrDefault(name, new TreeMap<>());
      List<History.Call> keyDeletions =
          !name.startsWith("deleted")
              ? List.of()
              : deletions.stream()
                  .filter(deletion ->
                      deletion.range.from().equals(name) || deletion.range.from().endsWith("/"))
                  .toList();
      for (History.Call call : calls) {
        if (call.outcome == History.Outcome.PENDING) {
          continue;
        }
        if (calls.stream()
            .anyMatch(other ->
                other.outcome == History.Outcome.UNKNOWN && other.endNanos < call.startNanos)) {
          checker.addCount("repeats of unknown calls", 1);
        }
        checkAnswer(call, calls, commits, keyDeletions);
        if (call.deadlineMillis == 0) {
          checkLifetime(call, calls, commits, keyDeletions);
        }
      }
      if (calls.getFirst().deadlineMillis > 0) {
        checkDeadline(calls, commits);
      }
    });
  }

  private static String formatCalls(List<History.Call> calls) {
    return " calls="
        + calls.stream()
            .map(call ->
                "%d %s/%s client=%d %s %.3f..%.3f %s:%s forgotten=%s position=%d resolutions=%s"
                    .formatted(
                        call.id,
                        call.api,
                        call.kind,
                        call.clientId,
                        call.fingerprint,
                        Main.toSeconds(call.startNanos),
                        Main.toSeconds(call.endNanos),
                        call.outcome,
                        call.reason,
                        call.isForgotten,
                        call.position,
                        call.resolutions))
            .toList();
  }

  /**
   * The call itself has stored a refusal of its request, or would have stored one if the key had
   * been unused.
   */
  private static boolean isFirstRefusal(History.Call call) {
    if (call.outcome == History.Outcome.READ_ONLY || call.outcome == History.Outcome.THROWN) {
      return true;
    }
    return call.outcome == History.Outcome.NOT_APPLIED
        && !call.reason.equals("ALREADY_REFUSED")
        && !call.reason.equals("IDEMPOTENCY_KEY_REUSED")
        && !call.reason.equals("CLOSED")
        && !isRefusalOfOneCopy(call)
        && !(call.kind.equals("snapshot") && call.reason.equals("CONFLICT"));
  }

  /** Over HTTP, the statuses 503 and 507 say nothing about the other copies of a request. */
  private static boolean isRefusalOfOneCopy(History.Call call) {
    return call.api.equals("http") && call.message.startsWith("status=5");
  }

  private static String describeRefusal(History.Call call) {
    // HTTP cannot tell an exception from a result without writes or a stored result.
    return call.fingerprint
        + "/"
        + (call.outcome == History.Outcome.NOT_APPLIED
            ? call.reason
            : call.outcome == History.Outcome.READ_ONLY
                ? call.getLastAttempt().storedResult
                : null);
  }

  private static boolean mayStoreRefusal(History.Call call) {
    return call.deadlineMillis > 0 || (call.api.equals("http") && !call.hasFixedId);
  }

  /** With a lifetime key, a call that ends without a commit fences the calls that are running. */
  private static boolean mayHaveFenced(History.Call other, History.Call call) {
    if (call.deadlineMillis > 0
        || call.storedResult != null
        || other.id == call.id
        || other.startNanos >= call.endNanos) {
      return false;
    }
    // The fence of a call that got no answer can reach the log after that call has ended.
    return switch (other.outcome) {
      case COMMITTED, DUPLICATE -> false;
      case UNKNOWN, PENDING -> true;
      case NOT_APPLIED ->
          other.endNanos > call.startNanos
              || other.reason.equals("TIMEOUT")
              || other.reason.equals("CLOSED");
      default -> other.endNanos > call.startNanos;
    };
  }

  private void checkAnswer(
      History.Call call,
      List<History.Call> calls,
      NavigableMap<Long, Checker.Commit> commits,
      List<History.Call> keyDeletions) {
    if (call.outcome == History.Outcome.DUPLICATE) {
      Checker.Commit first = commits.get(call.position);
      if (first == null
          || !Objects.equals(first.attempt().storedResult, call.storedResult)
          || !first.call().fingerprint.equals(call.fingerprint)) {
        checker.report("WRONG_DUPLICATE", formatCalls(calls) + call + " first=" + first);
      } else if (!call.mode.equals("STALE")
          && calls.stream()
              .noneMatch(other ->
                  other.clientId == call.clientId
                      && other.outcome == History.Outcome.UNKNOWN
                      && other.startNanos < call.endNanos)
          && keyDeletions.stream()
              .anyMatch(deletion ->
                  deletion.outcome == History.Outcome.READ_ONLY
                      && checker.getLowerBound(deletion) >= call.position
                      && deletion.endNanos < call.startNanos)) {
        checker.report("DUPLICATE_OF_DELETED_KEY", formatCalls(calls) + call);
      }
    }
    for (long resolution : call.resolutions) {
      Checker.Commit commit = commits.get(resolution);
      if (resolution == 0
          ? checker.commitPositions.containsKey(call)
          : commit == null || !commit.call().fingerprint.equals(call.fingerprint)) {
        checker.report("RESOLUTION", formatCalls(calls) + call);
      }
    }
    List<History.Call> refusers =
        calls.stream()
            .filter(other ->
                other.startNanos < call.endNanos
                    && mayStoreRefusal(other)
                    && (other != call || call.mayRepeatRequests)
                    && ((other.outcome != History.Outcome.COMMITTED
                            && other.outcome != History.Outcome.DUPLICATE)
                        || other.mayRepeatRequests))
            .toList();
    if ("IDEMPOTENCY_KEY_REUSED".equals(call.reason)
        && commits.headMap(checker.getUpperBound(call), true).values().stream()
            .allMatch(commit -> commit.call().fingerprint.equals(call.fingerprint))
        && refusers.stream().allMatch(other -> other.fingerprint.equals(call.fingerprint))) {
      checker.report("UNJUSTIFIED_KEY_REUSE", formatCalls(calls) + call);
    }
    if ("ALREADY_REFUSED".equals(call.reason)
        && calls.stream().noneMatch(other -> mayHaveFenced(other, call))
        && refusers.stream()
            .noneMatch(other ->
                other.fingerprint.equals(call.fingerprint)
                    && (call.storedResult == null
                        || other.attempts.stream()
                            .anyMatch(attempt ->
                                attempt.marker == null
                                    && call.storedResult.equals(attempt.storedResult))))) {
      checker.report("UNJUSTIFIED_ALREADY_REFUSED", formatCalls(calls) + call);
    }
  }

  private void checkDeadline(List<History.Call> calls, NavigableMap<Long, Checker.Commit> commits) {
    long deadlineMillis = calls.getFirst().deadlineMillis;
    checker.addCount("deadline keys", 1);
    if (commits.size() > 1) {
      checker.report("DEADLINE_KEY_COMMITTED_TWICE", formatCalls(calls));
    }
    var commit = commits.firstEntry();
    if (commit != null && checker.logTimes.getLowerBound(commit.getKey()) >= deadlineMillis) {
      checker.report("COMMIT_AFTER_DEADLINE", formatCalls(calls) + commit);
    }
    List<History.Call> firstRefusals = calls.stream().filter(KeyChecker::isFirstRefusal).toList();
    // A client takes an equal stored refusal for its own, because a reply can be lost.
    if (firstRefusals.stream().map(KeyChecker::describeRefusal).distinct().count() > 1) {
      checker.report(
          "DIFFERENT_FIRST_REFUSALS",
          "deadlineMillis=" + deadlineMillis + formatCalls(calls) + firstRefusals);
    } else if (firstRefusals.stream()
        .anyMatch(call -> call.startNanos > firstRefusals.getFirst().endNanos)) {
      checker.report("NOTE_REPEAT_NOT_ALREADY_REFUSED", formatCalls(calls) + firstRefusals);
    }
    for (History.Call call : calls) {
      checkDeadlineCall(calls, deadlineMillis, commit, firstRefusals, call);
    }
  }

  private void checkDeadlineCall(
      List<History.Call> calls,
      long deadlineMillis,
      Map.Entry<Long, Checker.Commit> commit,
      List<History.Call> firstRefusals,
      History.Call call) {
    boolean isRefused =
        isFirstRefusal(call)
            || "ALREADY_REFUSED".equals(call.reason)
            || (call.resolutions.contains(0L)
                && commit != null
                && commit.getValue().call().fingerprint.equals(call.fingerprint));
    if (isRefused && commit != null) {
      checker.report(
          "REFUSED_REQUEST_APPLIED",
          "at="
              + commit.getKey()
              + " deadlineMillis="
              + deadlineMillis
              + formatCalls(calls)
              + call);
    }
    if (call.outcome == History.Outcome.NOT_APPLIED && CAPACITY_REASONS.contains(call.reason)) {
      checker.report(
          isRefusalOfOneCopy(call)
              ? "DEADLINE_KEY_WITHOUT_504"
              : "DEADLINE_KEY_REFUSED_FOR_CAPACITY",
          call);
    }
    if (call.isForgotten) {
      checker.addCount("forgotten deadline calls", 1);
    }
    // A reset of log time also ends new requests whose deadlines lie among those that had passed.
    boolean isEarly =
        (call.isForgotten && call.endMillis < deadlineMillis)
            || (call.forgottenResolutionMillis > 0
                && call.forgottenResolutionMillis < deadlineMillis);
    if (isEarly
        && !checker.logTimes.overlapsJumpTime(
            0, Math.max(call.endMillis, call.forgottenResolutionMillis))) {
      checker.report(
          "FORGOTTEN_BEFORE_DEADLINE",
          "deadlineMillis="
              + deadlineMillis
              + " endMillis="
              + call.endMillis
              + formatCalls(calls)
              + call);
    }
    if (call.isForgotten && commit != null && commit.getKey() > checker.getUpperBound(call)) {
      checker.report("COMMIT_AFTER_FORGOTTEN", formatCalls(calls) + call);
    }
    if ("ALREADY_REFUSED".equals(call.reason) && firstRefusals.size() == 1) {
      History.Call first = firstRefusals.getFirst();
      boolean hasOtherResult =
          first.outcome == History.Outcome.READ_ONLY
              && !Objects.equals(call.storedResult, first.getLastAttempt().storedResult);
      if (hasOtherResult
          || (call.firstReason != null
              && first.outcome == History.Outcome.NOT_APPLIED
              && !first.api.equals("http")
              && !call.firstReason.equals(first.reason))) {
        checker.report(
            "WRONG_STORED_REFUSAL",
            "firstReason=" + call.firstReason + " " + call + " first=" + first);
      }
    }
  }

  private static boolean hasReplyBefore(History.Call call, long timeMillis) {
    return call.firstReplyMillis > 0 && call.firstReplyMillis < timeMillis;
  }

  private void checkLifetime(
      History.Call call,
      List<History.Call> calls,
      NavigableMap<Long, Checker.Commit> commits,
      List<History.Call> keyDeletions) {
    long firstStartMillis =
        calls.stream().mapToLong(other -> other.startMillis).min().orElseThrow();
    if (call.isForgotten
        && call.endMillis < firstStartMillis + call.lifetimeMillis - 1000
        && !checker.logTimes.overlapsJumpTime(firstStartMillis, call.endMillis)) {
      boolean overlapsDeletion =
          keyDeletions.stream()
              .anyMatch(deletion ->
                  deletion.startNanos < call.endNanos && deletion.endNanos > call.startNanos);
      // The deletion of a key ends its lifetime.
      checker.report(
          overlapsDeletion ? "NOTE_FORGOTTEN_AFTER_DELETION" : "FORGOTTEN_WITHIN_LIFETIME",
          formatCalls(calls) + call);
    }
    Long position = checker.commitPositions.get(call);
    boolean hasIgnoredKey =
        (!call.mode.equals("STALE")
                && (call.outcome == History.Outcome.READ_ONLY
                    || call.outcome == History.Outcome.THROWN))
            || "CONDITION_FAILED".equals(call.reason)
            || "OUT_OF_BOUNDS".equals(call.reason);
    // After a refusal, no call that had ended or had reached the cluster can still commit.
    if (hasIgnoredKey && checker.getUpperBound(call) < Long.MAX_VALUE) {
      checker.addCount(
          "running calls at a refusal",
          calls.stream()
              .filter(other ->
                  hasReplyBefore(other, call.startMillis) && other.endNanos > call.endNanos)
              .count());
      for (var later : commits.tailMap(checker.getUpperBound(call), false).values()) {
        if ((later.call().endNanos < call.startNanos
                || hasReplyBefore(later.call(), call.startMillis))
            && (!later.call().api.equals("http") || later.call().hasFixedId)
            && keyDeletions.isEmpty()) {
          checker.report(
              "EARLIER_CALL_COMMITTED_AFTER_REFUSAL",
              formatCalls(calls) + call + " earlier=" + later.call());
        }
      }
    }
    var previous =
        position != null
            ? commits.lowerEntry(position)
            : hasIgnoredKey ? commits.floorEntry(checker.getLowerBound(call)) : null;
    if (previous == null) {
      return;
    }
    History.Call first = previous.getValue().call();
    long endMillis = position == null ? call.endMillis : checker.logTimes.getUpperBound(position);
    if (endMillis < first.startMillis + first.lifetimeMillis
        && !checker.logTimes.overlapsJumpTime(first.startMillis, endMillis)
        && keyDeletions.stream()
            .noneMatch(deletion ->
                deletion.startMillis
                        <= (position == null || call.outcome == History.Outcome.COMMITTED
                            ? call.endMillis
                            : Long.MAX_VALUE)
                    && (deletion.outcome != History.Outcome.READ_ONLY
                        || deletion.endNanos > first.startNanos))) {
      checker.report(
          position != null ? "IDEMPOTENCY_KEY_COMMITTED_TWICE" : "REPEAT_NOT_RECOGNIZED",
          formatCalls(calls) + call + " first=" + first);
    }
    boolean isOwnRepeat =
        first.clientId == call.clientId
            && !call.api.equals("http")
            && first.outcome == History.Outcome.UNKNOWN
            && first.endNanos < call.startNanos
            && keyDeletions.isEmpty()
            && calls.stream()
                .noneMatch(other ->
                    other != call
                        && other.clientId == call.clientId
                        && other.endNanos > first.startNanos
                        && other.startNanos < call.endNanos
                        && (other.outcome != History.Outcome.UNKNOWN || other.isForgotten));
    if (isOwnRepeat) {
      checker.report("OWN_UNKNOWN_CALL_IGNORED", formatCalls(calls) + call + " first=" + first);
    }
  }
}
