package io.sealstore.checks.history;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Changes one fact of a recorded history at a time, and requires the checker to report the expected
 * kind of violation.
 */
final class PlantedAnomalies {
  final History history;
  final Checker baseline;
  final List<History.Call> calls;
  private int detectedCount;
  final PlantedExpiryAnomalies expiryAnomalies = new PlantedExpiryAnomalies(this);
  final PlantedKeyAnomalies keyAnomalies = new PlantedKeyAnomalies(this);

  private PlantedAnomalies(History history, Checker baseline) {
    this.history = history;
    this.baseline = baseline;
    this.calls = history.calls.stream().skip(history.calls.size() / 2).toList();
  }

  static void checkDetection(History history, Checker baseline) {
    new PlantedAnomalies(history, baseline).plantAnomalies();
  }

  /** The mutation returns the action that reverts it. */
  void plantAnomaly(String name, String expectedKind, Supplier<Runnable> mutation) {
    Runnable revert = mutation.get();
    boolean isDetected =
        new Checker(history).checkHistory().violations.getOrDefault(expectedKind, List.of()).size()
            > baseline.violations.getOrDefault(expectedKind, List.of()).size();
    revert.run();
    Main.printLine(
        "planted anomaly='"
            + name
            + "' expectedKind="
            + expectedKind
            + " isDetected="
            + isDetected);
    detectedCount += isDetected ? 1 : 0;
    if (!isDetected) {
      Main.reportViolation("PLANTED_ANOMALY_MISSED", name);
    }
  }

  void mutateCall(
      String name,
      String expectedKind,
      Predicate<History.Call> filter,
      Consumer<History.Call> mutation) {
    History.Call call =
        calls.stream()
            .filter(candidate -> candidate.getLastAttempt() != null)
            .filter(filter)
            .findFirst()
            .orElse(null);
    if (call == null) {
      Main.reportViolation(
          "PLANTED_ANOMALY_MISSED", "the history has no call for anomaly='" + name + "'");
      return;
    }
    plantAnomaly(
        name,
        expectedKind,
        () -> {
          History.Attempt attempt = call.getLastAttempt();
          var outcome = call.outcome;
          var conditions = call.conditions;
          var failures = call.failures;
          var reads = List.copyOf(attempt.reads);
          var additions = List.copyOf(attempt.additions);
          var resolutions = List.copyOf(call.resolutions);
          long position = call.position;
          long startNanos = call.startNanos;
          long endNanos = call.endNanos;
          long ownPosition = call.ownPosition;
          String reason = call.reason;
          String idempotencyKey = call.idempotencyKey;
          String storedResult = call.storedResult;
          long startMillis = call.startMillis;
          long deadlineMillis = call.deadlineMillis;
          long snapshotPosition = call.snapshotPosition;
          long sendMillis = attempt.endMillis;
          long clientId = call.clientId;
          boolean isForgotten = call.isForgotten;
          String fingerprint = call.fingerprint;
          mutation.accept(call);
          return () -> {
            call.startMillis = startMillis;
            call.deadlineMillis = deadlineMillis;
            call.snapshotPosition = snapshotPosition;
            attempt.endMillis = sendMillis;
            call.isForgotten = isForgotten;
            call.fingerprint = fingerprint;
            call.clientId = clientId;
            call.outcome = outcome;
            call.conditions = conditions;
            call.failures = failures;
            call.position = position;
            call.startNanos = startNanos;
            call.endNanos = endNanos;
            call.ownPosition = ownPosition;
            call.reason = reason;
            call.idempotencyKey = idempotencyKey;
            call.storedResult = storedResult;
            attempt.reads.clear();
            attempt.reads.addAll(reads);
            attempt.additions.clear();
            attempt.additions.addAll(additions);
            call.resolutions.clear();
            call.resolutions.addAll(resolutions);
          };
        });
  }

  static boolean isCommitted(History.Call call) {
    return call.outcome == History.Outcome.COMMITTED
        && call.getLastAttempt().marker != null
        && !isScript(call);
  }

  private static boolean isScript(History.Call call) {
    return call.api.equals("python") || call.api.equals("typescript");
  }

  static boolean startsWithRead(
      History.Call call, History.ReadKind kind, String table, int minimumRowCount) {
    List<History.Read> reads =
        call.getLastAttempt() == null ? List.of() : call.getLastAttempt().reads;
    return !isScript(call)
        && !reads.isEmpty()
        && reads.getFirst().kind() == kind
        && reads.getFirst().getPartition().table().equals(table)
        && reads.getFirst().rows().size() >= minimumRowCount
        && reads.getFirst().rows().getFirst().value() != null
        && reads.getFirst().ownWrites().isEmpty();
  }

  static void replaceRows(History.Call call, UnaryOperator<List<History.Row>> operator) {
    List<History.Read> reads = call.getLastAttempt().reads;
    reads.set(0, reads.getFirst().withRows(operator.apply(reads.getFirst().rows())));
  }

  /** A fixed delay would be no anomaly for a call that started in a longer outage. */
  private void startAfterLaterCommit(History.Call call) {
    long delayNanos =
        history.calls.stream()
                .filter(other ->
                    other.getLastAttempt() != null
                        && isCommitted(other)
                        && other.position > call.position)
                .mapToLong(other -> other.endNanos)
                .min()
                .orElseThrow()
            + 1
            - call.startNanos;
    call.startNanos += delayNanos;
    call.endNanos += delayNanos;
  }

  /** It is no anomaly to omit a condition that held at some time during the call. */
  private boolean failsThroughout(History.Call call, History.Condition condition) {
    return condition.kind() == History.ConditionKind.VALUE
        && baseline.neverHasValue(call, condition.key(), condition.value());
  }

  private void mutatePage(
      String name,
      String expectedKind,
      Predicate<History.FeedCommit> filter,
      BiConsumer<List<History.FeedCommit>, History.FeedCommit> mutation) {
    History.FeedPage page =
        history.pages.stream()
            .filter(candidate ->
                candidate.subscriber().equals("main")
                    && candidate.commits().size() > 1
                    && filter.test(candidate.commits().getFirst()))
            .findFirst()
            .orElseThrow();
    plantAnomaly(
        name,
        expectedKind,
        () -> {
          var commits = List.copyOf(page.commits());
          mutation.accept(page.commits(), commits.getFirst());
          return () -> {
            page.commits().clear();
            page.commits().addAll(commits);
          };
        });
  }

  void mutateFinalRow(
      String name,
      String expectedKind,
      History.RecordKey key,
      UnaryOperator<History.Row> operator) {
    Map<History.RecordKey, History.Row> rows = history.finalScan.rows();
    plantAnomaly(
        name,
        expectedKind,
        () -> {
          History.Row row = rows.get(key);
          rows.compute(key, (_, old) -> operator.apply(old));
          return () -> rows.compute(key, (_, changed) -> row);
        });
  }

  private void plantAnomalies() {
    History.Read oldRead =
        history.calls.stream()
            .filter(call -> startsWithRead(call, History.ReadKind.GET, "hot", 1))
            .findFirst()
            .orElseThrow()
            .getLastAttempt()
            .reads
            .getFirst();
    Consumer<History.Call> readOnlyOldValue =
        call -> {
          call.getLastAttempt().reads.clear();
          call.getLastAttempt().reads.add(oldRead);
        };
    History.Call committed = plantCommitAnomalies(oldRead);
    plantReadAnomalies(oldRead, readOnlyOldValue);
    plantOutcomeAnomalies(oldRead, committed);
    plantFeedAnomalies();
    expiryAnomalies.plantExpiryAnomalies();
    keyAnomalies.plantKeyAnomalies();
    plantInterfaceAnomalies(oldRead);
    Main.printLine("planted detectedCount=" + detectedCount);
  }

  private History.Call plantCommitAnomalies(History.Read oldRead) {
    History.Call committed =
        calls.stream()
            .filter(call ->
                call.getLastAttempt() != null
                    && isCommitted(call)
                    && call.idempotencyKey != null
                    && call.idempotencyKey.startsWith("long"))
            .findFirst()
            .orElseThrow();
    mutateFinalRow("lost commit", "COMMIT_LOST", committed.getLastAttempt().marker, row -> null);
    mutateFinalRow(
        "commit applied again",
        "COMMIT_POSITION",
        committed.getLastAttempt().marker,
        row -> new History.Row(row.sortKey(), "", row.version() + 4000, 0));
    mutateFinalRow(
        "partly lost commit",
        "TABLE_SCAN",
        history.finalScan.rows().keySet().stream()
            .filter(key -> key.partition().table().equals("cold"))
            .findFirst()
            .orElseThrow(),
        row -> null);
    mutateCall(
        "refused commit took effect",
        "NOT_APPLIED_BUT_COMMITTED",
        call -> isCommitted(call) && call.idempotencyKey == null,
        call -> {
          call.outcome = History.Outcome.NOT_APPLIED;
          call.reason = "DISK_FULL";
        });
    mutateCall(
        "real-time inversion",
        "REAL_TIME_ORDER",
        PlantedAnomalies::isCommitted,
        this::startAfterLaterCommit);
    mutateCall(
        "lost update",
        "NOT_SERIALIZABLE",
        PlantedAnomalies::isCommitted,
        call -> call.getLastAttempt().reads.add(oldRead));
    mutateCall(
        "phantom",
        "NOT_SERIALIZABLE",
        call ->
            isCommitted(call)
                && startsWithRead(call, History.ReadKind.SCAN, "kv", 2)
                && call.getLastAttempt().reads.getFirst().isTracked(),
        call -> replaceRows(call, rows -> rows.subList(1, rows.size())));
    return committed;
  }

  private void plantReadAnomalies(History.Read oldRead, Consumer<History.Call> readOnlyOldValue) {
    mutateCall(
        "scan order",
        "NO_SNAPSHOT",
        call -> startsWithRead(call, History.ReadKind.SCAN, "kv", 2),
        call -> replaceRows(call, List::reversed));
    mutateCall(
        "two snapshots in one attempt",
        "NO_SNAPSHOT",
        call -> call.mode.equals("STALE") && startsWithRead(call, History.ReadKind.GET, "hot", 1),
        call -> call.getLastAttempt().reads.add(oldRead));
    mutateCall(
        "stale barrier read",
        "STALE_READ",
        call ->
            call.api.equals("http")
                && call.kind.equals("readOnly")
                && call.outcome == History.Outcome.READ_ONLY
                && !call.mode.equals("STALE")
                && call.minimumPosition == 0,
        readOnlyOldValue);
    mutateCall(
        "exception from a stale snapshot",
        "STALE_RESULT",
        call -> call.outcome == History.Outcome.THROWN && call.mode.equals("OPTIMISTIC"),
        readOnlyOldValue);
    mutateCall(
        "own commit missed",
        "OWN_OR_MINIMUM_POSITION_MISSED",
        call ->
            call.outcome == History.Outcome.READ_ONLY
                && call.mode.equals("STALE")
                && call.ownPosition > 0,
        readOnlyOldValue);
    mutateCall(
        "wrong counter",
        "NO_SNAPSHOT",
        call -> startsWithRead(call, History.ReadKind.COUNTER, "#kv", 1),
        call ->
            replaceRows(
                call,
                rows -> List.of(new History.Row(rows.getFirst().sortKey(), "99999", -1, -1))));
  }

  private void plantOutcomeAnomalies(History.Read oldRead, History.Call committed) {
    mutateCall(
        "ignored bound",
        "BOUND_IGNORED",
        call -> isCommitted(call) && !call.getLastAttempt().additions.isEmpty(),
        call ->
            call.getLastAttempt()
                .additions
                .replaceAll(addition ->
                    new History.Addition(addition.key(), addition.delta(), 99999, 99999)));
    mutateCall(
        "false OUT_OF_BOUNDS",
        "UNJUSTIFIED_OUT_OF_BOUNDS",
        call -> "OUT_OF_BOUNDS".equals(call.reason),
        call ->
            call.getLastAttempt()
                .additions
                .replaceAll(addition ->
                    new History.Addition(addition.key(), addition.delta(), -99999, 99999)));
    mutateCall(
        "ignored range condition",
        "CONDITION_IGNORED",
        PlantedAnomalies::isCommitted,
        call ->
            call.conditions =
                List.of(
                    new History.Condition(
                        History.ConditionKind.UNCHANGED_RANGE,
                        null,
                        new History.Range(
                            oldRead.getPartition(), "", "", null, Integer.MAX_VALUE, false),
                        oldRead.rows().getFirst().version(),
                        null)));
    mutateCall(
        "incomplete failed conditions",
        "UNJUSTIFIED_CONDITION_FAILURE",
        call ->
            call.failures.size() > 1
                && failsThroughout(call, call.conditions.get(call.failures.getFirst().index())),
        call -> call.failures = call.failures.subList(1, call.failures.size()));
    mutateCall(
        "wrong resolution",
        "RESOLUTION",
        call ->
            call.idempotencyKey == null
                && !call.resolutions.isEmpty()
                && call.resolutions.getFirst() > 0,
        call -> call.resolutions.add(0L));
    mutateCall(
        "idempotency key used twice",
        "IDEMPOTENCY_KEY_COMMITTED_TWICE",
        call -> isCommitted(call) && call.lifetimeMillis > 0 && call.position > committed.position,
        call -> call.idempotencyKey = committed.idempotencyKey);
    mutateCall(
        "wrong stored result",
        "WRONG_DUPLICATE",
        call -> call.outcome == History.Outcome.DUPLICATE,
        call -> call.storedResult = "other");
    mutateCall(
        "call without a reply",
        "CALL_NEVER_RETURNED",
        PlantedAnomalies::isCommitted,
        call -> call.outcome = History.Outcome.PENDING);
  }

  private void plantFeedAnomalies() {
    Predicate<History.FeedCommit> hasMarker =
        commit ->
            commit.changes().keySet().stream()
                .anyMatch(key -> key.partition().table().equals("mark"));
    mutatePage(
        "feed omits a commit", "FEED_PAGE", hasMarker, (commits, first) -> commits.removeFirst());
    mutatePage(
        "feed repeats a commit",
        "FEED_PAGE",
        hasMarker,
        (commits, first) -> commits.addFirst(first));
    mutatePage(
        "feed reorders commits",
        "FEED_PAGE",
        hasMarker,
        (commits, first) -> Collections.reverse(commits));
    mutatePage(
        "feed has an aborted commit",
        "UNEXPLAINED_COMMIT",
        hasMarker,
        (commits, first) ->
            commits.add(
                new History.FeedCommit(
                    first.position() + 3000,
                    first.commitMillis(),
                    first.receiveMillis(),
                    first.changes())));
    mutatePage(
        "early expiry",
        "EXPIRED_EARLY",
        commit -> commit.changes().values().stream().anyMatch(History.FeedChange::isExpired),
        (commits, first) ->
            commits.set(
                0,
                new History.FeedCommit(
                    first.position(),
                    first.commitMillis(),
                    first.receiveMillis() - 20000,
                    first.changes())));
  }

  static boolean isBarrierResult(History.Call call) {
    return call.outcome == History.Outcome.READ_ONLY
        && call.position > 0
        && call.mode.equals("BARRIER")
        && !isScript(call);
  }

  @SuppressWarnings("ReferenceEquality") // The queue can hold an equal element.
  <T> void addElement(String name, String expectedKind, Queue<T> queue, T element) {
    plantAnomaly(
        name,
        expectedKind,
        () -> {
          queue.add(element);
          return () -> queue.removeIf(other -> other == element);
        });
  }

  private void plantInterfaceAnomalies(History.Read oldRead) {
    mutateCall(
        "atPosition ignored",
        "WRONG_AT_SNAPSHOT",
        call ->
            call.snapshotPosition > 0 && startsWithRead(call, History.ReadKind.GET, "archive", 1),
        call ->
            call.snapshotPosition =
                call.getLastAttempt().reads.getFirst().rows().getFirst().version() - 1);
    mutateCall(
        "conflict without a write",
        "UNJUSTIFIED_CONFLICT",
        call -> call.kind.equals("begin") && "CONFLICT".equals(call.reason),
        call -> call.getLastAttempt().reads.clear());
    mutateCall(
        "readSet ignored",
        "NOT_SERIALIZABLE",
        call -> call.kind.equals("snapshot") && isCommitted(call),
        call -> call.getLastAttempt().reads.add(oldRead));
    mutateCall(
        "evicted record read as absent",
        "NO_SNAPSHOT",
        call -> startsWithRead(call, History.ReadKind.GET, "archive", 1),
        call -> {
          var read = call.getLastAttempt().reads.getFirst();
          call.getLastAttempt()
              .reads
              .add(read.withRows(List.of(new History.Row(read.key().sortKey(), null, 0, 0))));
        });
    for (String api : Main.usesTypescript() ? List.of("python", "typescript") : List.of("python")) {
      mutateCall(
          "stale read in " + api,
          "STALE_READ",
          call -> call.api.equals(api) && call.outcome == History.Outcome.READ_ONLY,
          call -> {
            call.getLastAttempt().reads.clear();
            call.getLastAttempt().reads.add(oldRead);
          });
    }
    plantObserverAnomalies();
  }

  private void plantObserverAnomalies() {
    History.TableScan scan =
        history.scans.stream()
            .filter(candidate ->
                candidate.call().api.equals("http")
                    && !candidate.tables().contains("lease")
                    && !candidate.rows().isEmpty())
            .findFirst()
            .orElse(history.finalScan);
    History.TableScan leaseScan =
        history.scans.stream()
            .filter(candidate ->
                !candidate.call().readsHistory
                    && candidate.rows().values().stream().anyMatch(row -> row.expiryMillis() > 0))
            .findFirst()
            .orElseThrow();
    plantAnomaly(
        "table scan of long expired records",
        "EXPIRED_RECORD_SCANNED",
        () -> {
          leaseScan.call().startMillis += 60_000;
          return () -> leaseScan.call().startMillis -= 60_000;
        });
    addElement(
        "table scan omits records",
        "TABLE_SCAN",
        history.scans,
        new History.TableScan(scan.call(), scan.tables(), Map.of()));
    History.FeedPage page =
        history.pages.stream()
            .filter(candidate ->
                !candidate.partitionPrefix().isEmpty() && !candidate.commits().isEmpty())
            .findFirst()
            .orElseThrow();
    addElement(
        "partition prefix ignored",
        "FEED_PAGE",
        history.pages,
        new History.FeedPage(
            "planted",
            page.tables(),
            "other",
            page.after(),
            page.through(),
            page.commits(),
            0,
            page.receiveMillis()));
    addElement(
        "acknowledgement lost",
        "FEED_STORED_POSITION",
        history.feedStarts,
        new History.FeedStart("planted", 1, 2, 2));
    addElement(
        "position stored without an acknowledgement",
        "FEED_STORED_POSITION",
        history.feedStarts,
        new History.FeedStart("planted", 3, 2, 2));
  }
}
