package io.sealstore.checks.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Compares the reads and the reply of one call with the model. */
final class CallChecker {
  private final Checker checker;

  CallChecker(Checker checker) {
    this.checker = checker;
  }

  private void checkReadsAt(
      String kind, History.Call call, List<History.Read> reads, long position) {
    LogTimes.Window window = checker.logTimes.createWindow(position, position);
    for (History.Read read : reads) {
      if (!checker.model.matchesRead(read, position, window)) {
        checker.report(
            kind,
            "at="
                + position
                + " logTime="
                + window.lowMillis
                + ".."
                + window.highMillis
                + " read="
                + read
                + " expected="
                + checker.model.computeRows(read, position)
                + " "
                + call);
        return;
      }
    }
  }

  void checkReads(History.Call call) {
    long lowerBound = checker.getLowerBound(call);
    long upperBound = checker.getUpperBound(call);
    long sessionBound = Math.max(call.ownPosition, call.minimumPosition);
    boolean isStale = call.mode.equals("STALE");
    boolean hasBarrier =
        !isStale && (call.mode.equals("BARRIER") || !call.kind.equals("transaction"));
    if (checker.commitPositions.getOrDefault(call, Long.MAX_VALUE) <= lowerBound) {
      checker.report("REAL_TIME_ORDER", "lowerBound=" + lowerBound + " " + call);
    }
    for (History.Attempt attempt : call.attempts) {
      checker.addCount("reads", attempt.reads.size());
      for (History.Read read : attempt.reads) {
        checker.addCount(
            "reads of "
                + (read.getPartition().table().startsWith("#")
                    ? "counters"
                    : read.getPartition().table()),
            1);
      }
      if (!checker.model.hasSnapshot(
          attempt.reads,
          hasBarrier ? Math.max(lowerBound, sessionBound) : sessionBound,
          upperBound)) {
        checker.report(
            !checker.model.hasSnapshot(attempt.reads, 0, upperBound)
                ? "NO_SNAPSHOT"
                : !checker.model.hasSnapshot(attempt.reads, sessionBound, upperBound)
                    ? "OWN_OR_MINIMUM_POSITION_MISSED"
                    : "STALE_READ",
            "bounds=" + lowerBound + ".." + upperBound + " attempt=" + attempt + " " + call);
      }
    }
    History.Attempt attempt = call.getLastAttempt();
    List<History.Read> reads = attempt == null ? List.of() : attempt.reads;
    List<History.Read> trackedReads = reads.stream().filter(History.Read::isTracked).toList();
    boolean hasResult =
        call.outcome == History.Outcome.READ_ONLY || call.outcome == History.Outcome.THROWN;
    if (hasResult && !isStale && !checker.model.hasSnapshot(trackedReads, lowerBound, upperBound)) {
      checker.report("STALE_RESULT", "bounds=" + lowerBound + ".." + upperBound + " " + call);
    }
    if (call.snapshotPosition > 0) {
      checker.addCount(
          call.readsHistory ? "reads at old positions" : "reads with atPosition", reads.size());
      checkReadsAt("WRONG_AT_SNAPSHOT", call, reads, call.snapshotPosition);
    }
    if (call.outcome == History.Outcome.READ_ONLY && call.position > 0) {
      checkReadsAt("WRONG_AT_RESULT_POSITION", call, reads, call.position);
      if (call.position < (isStale ? 0 : lowerBound)
          || call.position < sessionBound
          || call.position > upperBound) {
        checker.report("RESULT_POSITION", "bounds=" + lowerBound + ".." + upperBound + " " + call);
      }
    }
    // This includes reads with atPosition of a snapshot that the same call has taken.
    checkExpiredReads(call, isStale, hasBarrier, hasResult);
    checkRefusalAndDeletion(
        call, lowerBound, upperBound, sessionBound, hasBarrier, attempt, reads, trackedReads);
  }

  /** Neither a pin nor full disks permit the read of an overdue record. */
  private void checkExpiredReads(
      History.Call call, boolean isStale, boolean hasBarrier, boolean hasResult) {
    // A stale read relies on the clock of its gateway, and an old position keeps its records.
    if (!checker.requiresPunctuality(call)
        || call.readsHistory
        || (isStale && Nemesis.usesClocks())) {
      checker.addCount("calls with permitted late expiry", 1);
      return;
    }
    checker.addCount("calls with punctual expiry", 1);
    for (History.Attempt attempt : call.attempts) {
      // Without a barrier, an attempt that runs again can have seen an old snapshot.
      boolean isFinal =
          attempt == call.getLastAttempt()
              && (hasResult || call.outcome == History.Outcome.COMMITTED);
      for (History.Read read : attempt.reads) {
        for (History.Row row : read.rows()) {
          if (row.version() != Model.OWN_VERSION && isOverdue(row, call)) {
            checker.report(
                ((isFinal || hasBarrier) && !isKeptAtPosition(call, read, row) ? "" : "NOTE_")
                    + (call.snapshotPosition == 0
                        ? "EXPIRED_RECORD_READ"
                        : "EXPIRED_RECORD_READ_AT_POSITION"),
                "ageMillis=" + (call.startMillis - row.expiryMillis()) + " " + read + " " + call);
          }
        }
      }
    }
    for (History.Failure failure : call.failures) {
      History.RecordKey key = call.conditions.get(failure.index()).key();
      if (key == null || failure.version() <= 0) {
        continue;
      }
      History.Row row = checker.model.findRow(key, failure.version());
      if (row.version() == failure.version() && isOverdue(row, call)) {
        checker.report("EXPIRED_RECORD_IN_FAILURE", row + " " + call);
      }
    }
  }

  /**
   * Returns whether this is the open bug expired-record-readable: a read with atPosition, at which
   * a pin kept the record although log time had reached its expiry.
   */
  private boolean isKeptAtPosition(History.Call call, History.Read read, History.Row row) {
    long pinMillis = checker.logTimes.getPinMillis(read.getPartition(), row);
    return call.snapshotPosition != 0
        && row.expiryMillis() + 1002 + pinMillis >= call.startMillis
        && checker.logTimes.getLowerBound(call.snapshotPosition) >= row.expiryMillis();
  }

  private static boolean isOverdue(History.Row row, History.Call call) {
    return row.expiryMillis() > 0 && row.expiryMillis() + 1002 < call.startMillis;
  }

  private void checkRefusalAndDeletion(
      History.Call call,
      long lowerBound,
      long upperBound,
      long sessionBound,
      boolean hasBarrier,
      History.Attempt attempt,
      List<History.Read> reads,
      List<History.Read> trackedReads) {
    if ("OUT_OF_BOUNDS".equals(call.reason)
        && !checker.model.hasSnapshot(
            trackedReads,
            lowerBound,
            upperBound,
            listPartitions(call),
            (position, window) ->
                checker.model.findViolatedBounds(attempt, position).contains(call.failedKey)
                    && matchesFailures(call, position, window))) {
      checker.report("UNJUSTIFIED_OUT_OF_BOUNDS", call);
    }
    if ("CONDITION_FAILED".equals(call.reason)
        && (call.failures.isEmpty()
            || !checker.model.hasSnapshot(
                List.of(),
                lowerBound,
                upperBound,
                listPartitions(call),
                (position, window) -> matchesFailures(call, position, window)))) {
      checker.report(
          "UNJUSTIFIED_CONDITION_FAILURE",
          "bounds="
              + lowerBound
              + ".."
              + upperBound
              + " logTime="
              + checker.logTimes.getLowerBound(lowerBound)
              + ".."
              + checker.logTimes.getUpperBound(upperBound)
              + " startMillis="
              + call.startMillis
              + " versions="
              + formatVersions(call, lowerBound, upperBound)
              + " "
              + call);
    }
    if ("CONFLICT".equals(call.reason)
        && call.idempotencyKey == null
        && attempt != null
        && (call.kind.equals("snapshot")
            ? call.message.contains("readSet.position")
            : call.kind.equals("begin")
                || (call.kind.equals("transaction") && !call.mayRepeatRequests))) {
      checker.addCount("conflicts", 1);
      long from =
          call.snapshotPosition > 0
              ? call.snapshotPosition
              : hasBarrier ? Math.max(lowerBound, sessionBound) : sessionBound;
      for (History.Read read : reads) {
        for (History.Row row : read.rows()) {
          from = Math.max(from, row.version());
        }
      }
      long snapshot = from;
      if (!checker.logTimes.overlapsJump(from, upperBound)
          && trackedReads.stream()
              .noneMatch(read -> checker.model.mayHaveChanged(read, snapshot, upperBound))) {
        checker.report("UNJUSTIFIED_CONFLICT", "bounds=" + from + ".." + upperBound + " " + call);
      }
    }
    if (call.kind.equals("deleteRange")
        && call.outcome == History.Outcome.READ_ONLY
        && call.range.limit() == Integer.MAX_VALUE
        && upperBound < checker.finalPosition
        && !checker.model.overlapsGap(lowerBound, upperBound)) {
      for (String sortKey :
          checker.model.selectRange(call.range.partition(), call.range).keySet()) {
        History.Row row =
            checker.model.findRow(
                new History.RecordKey(call.range.partition(), sortKey), upperBound);
        if (!checker.logTimes.createWindow(upperBound, upperBound).mayBeAbsent(row)
            && row.version() <= lowerBound) {
          checker.report("RANGE_NOT_DELETED", row + " " + call);
        }
      }
    }
  }

  /** Lists the versions that the conditions of a call can have seen. */
  private String formatVersions(History.Call call, long from, long to) {
    List<String> texts = new ArrayList<>();
    for (History.Condition condition : call.conditions) {
      History.Partition partition =
          condition.key() != null ? condition.key().partition() : condition.range().partition();
      long start =
          condition.kind() == History.ConditionKind.UNCHANGED_RANGE
              ? Math.min(from, condition.version())
              : from;
      for (String sortKey :
          condition.key() != null
              ? Set.of(condition.key().sortKey())
              : checker.model.selectRange(partition, condition.range()).keySet()) {
        var versions =
            checker.model.getPartition(partition).versions.getOrDefault(sortKey, new TreeMap<>());
        if (texts.size() < 12) {
          texts.add(
              partition
                  + ""
                  + versions.subMap(
                      Objects.requireNonNullElse(versions.floorKey(start), start),
                      true,
                      Math.max(start, to),
                      true));
        }
      }
    }
    return "" + texts;
  }

  private static List<History.Partition> listPartitions(History.Call call) {
    List<History.Partition> partitions = new ArrayList<>();
    for (History.Condition condition : call.conditions) {
      partitions.add(
          condition.key() != null ? condition.key().partition() : condition.range().partition());
    }
    if (call.getLastAttempt() != null) {
      for (History.Addition addition : call.getLastAttempt().additions) {
        partitions.add(addition.key().partition().toCounters());
      }
    }
    return partitions;
  }

  private boolean matchesFailures(History.Call call, long position, LogTimes.Window window) {
    for (int index = 0; index < call.conditions.size(); index++) {
      int conditionIndex = index;
      History.Condition condition = call.conditions.get(index);
      History.Failure failure =
          call.failures.stream()
              .filter(candidate -> candidate.index() == conditionIndex)
              .findFirst()
              .orElse(null);
      Boolean holds = checker.model.evaluateCondition(condition, position, window);
      if (holds != null && holds != (failure == null)) {
        return false;
      }
      if (failure == null
          || condition.key() == null
          || checker.model.isUnknownState(condition.key().partition(), position, position)) {
        continue;
      }
      if (checker.model.listStates(condition.key(), position, window).stream()
          .noneMatch(row ->
              !Model.holdsFor(condition, row)
                  && row.version() == failure.version()
                  && (Objects.equals(row.value(), failure.value())
                      || (failure.value() == null && row.value().contains("~"))))) {
        return false;
      }
    }
    return true;
  }

  void checkReply(History.Call call) {
    boolean isJava = call.api.equals("java") || call.api.equals("async");
    if (call.outcome == History.Outcome.PENDING && !call.kind.equals("tableScan")) {
      checker.report("CALL_NEVER_RETURNED", call);
    }
    if (call.outcome == History.Outcome.PENDING) {
      return;
    }
    if (call.outcome == History.Outcome.ERROR) {
      checker.report(
          String.valueOf(call.message).contains("the combined delta")
              ? "COMBINED_ADDITIONS_REFUSED"
              : "UNEXPECTED_ERROR",
          call);
    }
    if (call.attempts.size() > call.maxAttemptCount) {
      checker.report("TOO_MANY_ATTEMPTS", call);
    }
    if (call.retryCount >= 0
        && !call.kind.equals("conditional")
        && call.retryCount != call.attempts.size() - 1) {
      checker.report("RETRY_COUNT", call);
    }
    checkReason(call, isJava);
    long elapsedMillis = (call.endNanos - call.startNanos) / 1_000_000;
    if ("SNAPSHOT_TOO_OLD".equals(call.reason)
        || "OVERLOADED".equals(call.reason)
        || ("CONFLICT".equals(call.reason) && !isJava)) {
      checker.addCount(
          "message "
              + call.kind
              + " "
              + call.message
                  .replaceAll("(?s)key=.*\\)|[0-9]+|; retry.*", "")
                  .replaceAll("(?s)(.{90}).*", "$1"),
          1);
    }
    if (isJava
        && ("TIMEOUT".equals(call.reason)
            || (call.outcome == History.Outcome.UNKNOWN
                && call.transactionId != null
                && call.idempotencyKey == null
                && !call.message.contains("closed")))
        && elapsedMillis < call.timeoutMillis - 1) {
      checker.report("FAILED_BEFORE_DEADLINE", call);
    }
    if (call.isForgotten && call.idempotencyKey == null) {
      checker.report("OUTCOME_FORGOTTEN", call);
    }
    if (call.timeoutMillis > 0
        && !call.kind.startsWith("delete")
        && !call.api.equals("http")
        && elapsedMillis > call.timeoutMillis + 3000) {
      checker.report("DEADLINE_EXCEEDED", call);
    }
    if (call.outcome == History.Outcome.COMMITTED
        && !Objects.equals(call.storedResult, call.getLastAttempt().storedResult)) {
      checker.report("STORED_RESULT", call);
    }
  }

  private void checkReason(History.Call call, boolean isJava) {
    if (isJava
        && call.kind.equals("transaction")
        && ("CONFLICT".equals(call.reason) || "SNAPSHOT_TOO_OLD".equals(call.reason))
        && call.attempts.size() < call.maxAttemptCount) {
      checker.report("RETRIES_ENDED_EARLY", call);
    }
    if ("CONFLICT".equals(call.reason)
        && (call.kind.equals("readOnly")
            || call.kind.equals("deleteRange")
            || call.kind.equals("deleteKey"))) {
      checker.report("CONFLICT_WITHOUT_TRACKED_READS", call);
    }
    if ("CONFLICT".equals(call.reason) && isJava && call.failedKey == null) {
      checker.report(
          call.idempotencyKey != null
              ? "NOTE_IDEMPOTENT_CONFLICT_WITHOUT_KEY"
              : listPartitions(call).stream().anyMatch(History.Partition::hasExpiry)
                      || checker.logTimes.overlapsJumpTime(call.startMillis, call.endMillis)
                  ? "NOTE_CONFLICT_BY_EXPIRY_WITHOUT_KEY"
                  : "CONFLICT_WITHOUT_KEY",
          call);
    }
    if ("CANCELLED".equals(call.reason)
        || ("INVALID_REQUEST".equals(call.reason) && isJava)
        || ("CLOSED".equals(call.reason) && !call.api.equals("async"))) {
      checker.report("UNEXPECTED_REASON", call);
    }
    if ("OVERLOADED".equals(call.reason) && call.priority.equals("HIGH")) {
      checker.report("NOTE_HIGH_PRIORITY_OVERLOADED", call);
    }
  }
}
