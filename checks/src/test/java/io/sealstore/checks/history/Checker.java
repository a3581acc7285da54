package io.sealstore.checks.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * Replays the committed attempts in the order of their markers' versions, and compares every reply
 * with that model. The feed contributes only log times, expiry times, purges and the deletes that
 * have no marker.
 */
final class Checker {

  record Commit(History.Call call, History.Attempt attempt) {}

  final Map<String, List<String>> violations = new TreeMap<>();
  final Map<String, Long> counts = new TreeMap<>();
  final History history;
  final List<History.Call> calls;
  private final List<History.FeedPage> pages;
  final LogTimes logTimes;

  /** Records that were absent after a gap of the feed, whose purge can still follow. */
  final Map<History.RecordKey, History.Row> rowsRemovedInGap = new HashMap<>();

  final TreeMap<Long, Commit> commits = new TreeMap<>();
  final Map<History.Call, Long> commitPositions = new HashMap<>();
  final TreeMap<Long, History.FeedCommit> feedCommits = new TreeMap<>();
  final TreeMap<Long, Map<History.RecordKey, History.FeedChange>> expectedChanges = new TreeMap<>();

  /**
   * By time: the highest position that any finished call has seen, and the lowest of any later
   * commit.
   */
  private final TreeMap<Long, Long> lowerBounds = new TreeMap<>();

  private final TreeMap<Long, Long> upperBounds = new TreeMap<>();
  final long finalPosition;

  /** The time that a gateway gets to reconnect and finish a round after a fault. */
  private static final long RECOVERY_MILLIS = 3000;

  final Model model;
  final Replay replay = new Replay(this);
  final CallChecker callChecker = new CallChecker(this);

  Checker(History history) {
    this.history = history;
    this.logTimes = new LogTimes(history.jumps);
    this.calls = List.copyOf(history.calls);
    this.pages = List.copyOf(history.pages);
    this.finalPosition = history.finalScan.call().position;
    this.model = new Model(history, logTimes, finalPosition);
  }

  void report(String kind, Object detail) {
    List<String> details = violations.computeIfAbsent(kind, _ -> new ArrayList<>());
    details.add(details.size() < 20 ? "" + detail : "");
  }

  void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  Checker checkHistory() {
    collectCommits();
    collectLogTimes();
    replay.replayCommits();
    computeBounds();
    for (History.Call call : calls) {
      callChecker.checkReply(call);
      if (call.outcome != History.Outcome.PENDING) {
        callChecker.checkReads(call);
      }
    }
    new KeyChecker(this, calls).checkKeys();
    for (History.FeedStart start : history.feedStarts) {
      if (start.storedPosition() < start.confirmedPosition()
          || start.storedPosition() > start.sentPosition()) {
        report("FEED_STORED_POSITION", start);
      }
    }
    addCount("named feed starts", history.feedStarts.size());
    history.scans.forEach(this::checkTableScan);
    pages.forEach(this::checkFeedPage);
    return this;
  }

  private void collectCommits() {
    int markerCount = 0;
    for (History.Call call : calls) {
      addCount(
          "calls "
              + call.api
              + " "
              + call.outcome
              + (call.outcome == History.Outcome.NOT_APPLIED ? ":" + call.reason : ""),
          1);
      long committedPosition = 0;
      for (History.Attempt attempt : call.attempts) {
        History.Row marker =
            attempt.marker == null ? null : history.finalScan.rows().get(attempt.marker);
        long position =
            marker != null
                ? marker.version()
                : attempt.marker == null
                        && call.kind.equals("httpDeleteRange")
                        && call.outcome == History.Outcome.COMMITTED
                    ? call.position
                    : 0;
        if (position == 0) {
          continue;
        }
        markerCount += marker != null ? 1 : 0;
        if (attempt != call.getLastAttempt()) {
          report("RETRIED_ATTEMPT_COMMITTED", "attempt=" + attempt.id + " " + call);
        } else if (call.outcome != History.Outcome.COMMITTED
            && call.outcome != History.Outcome.UNKNOWN
            && call.outcome != History.Outcome.PENDING
            && !(call.mayRepeatRequests && call.outcome == History.Outcome.DUPLICATE)) {
          report("NOT_APPLIED_BUT_COMMITTED", "at=" + position + " " + call);
        }
        if (commits.put(position, new Commit(call, attempt)) != null) {
          report("POSITION_USED_TWICE", call);
        }
        committedPosition = position;
        commitPositions.put(call, position);
      }
      if (call.outcome == History.Outcome.COMMITTED && committedPosition != call.position) {
        report(
            committedPosition == 0 ? "COMMIT_LOST" : "COMMIT_POSITION",
            "markerVersion=" + committedPosition + " " + call);
      }
      boolean hasMarker = call.getLastAttempt() != null && call.getLastAttempt().marker != null;
      for (long resolution : call.resolutions) {
        addCount(resolution == 0 ? "resolved as not committed" : "resolved as committed", 1);
        if (call.idempotencyKey == null
            && resolution != (hasMarker ? committedPosition : call.resolutions.getFirst())) {
          report("RESOLUTION", "markerVersion=" + committedPosition + " " + call);
        }
      }
    }
    if (markerCount
        != history.finalScan.rows().keySet().stream()
            .filter(key -> key.partition().table().equals("mark"))
            .count()) {
      report("UNKNOWN_MARKER", "markerCount=" + markerCount);
    }
    for (History.FeedPage page : pages) {
      if (page.subscriber().equals("main")) {
        for (History.FeedCommit commit : page.commits()) {
          feedCommits.put(commit.position(), commit);
        }
      }
    }
    addCount("commits", commits.size());
    addCount("clock jumps", history.jumps.size());
    addCount("feed gaps", history.gaps.size());
  }

  /** Only a call that has lost an attempt can reserve. Conditional calls hide their attempts. */
  static boolean mayReserve(History.Call call) {
    return (call.kind.equals("transaction")
            && (call.attempts.size() > 1
                || (call.retryCount != 0
                    && call.outcome != History.Outcome.COMMITTED
                    && call.outcome != History.Outcome.READ_ONLY)))
        || (call.kind.equals("conditional") && call.retryCount != 0)
        || call.kind.equals("httpDeleteRange")
        || call.kind.equals("deleteRange");
  }

  private void collectLogTimes() {
    for (History.FeedPage page : pages) {
      logTimes.addUpperBound(page.through(), page.receiveMillis() + 1);
      if (page.logTimeMillis() == 0) {
        continue;
      }
      addCount("log time samples", 1);
      if (logTimes.overlapsJump(page.through(), page.through())) {
        logTimes.addJumpSample(page.through(), page.logTimeMillis());
        continue;
      }
      if (page.logTimeMillis() > page.receiveMillis() + 1) {
        report("LOG_TIME_AHEAD", page);
      }
      logTimes.addLowerBound(page.through(), page.logTimeMillis());
      logTimes.addUpperBound(page.through(), page.logTimeMillis());
    }
    for (History.Call call : calls) {
      if (call.position > 0 && call.outcome != History.Outcome.PENDING) {
        logTimes.addUpperBound(call.position, call.endMillis + 1);
      }
      if (!mayReserve(call)) {
        continue;
      }
      Set<History.Partition> partitions = new HashSet<>();
      if (call.range != null) {
        partitions.add(call.range.partition());
      }
      for (History.Condition condition : call.conditions) {
        partitions.add(
            condition.key() != null ? condition.key().partition() : condition.range().partition());
      }
      for (History.Attempt attempt : call.attempts) {
        for (History.Read read : attempt.reads) {
          if (read.isTracked()) {
            partitions.add(read.getPartition());
          }
        }
      }
      for (History.Partition partition : partitions) {
        if (partition.hasExpiry()) {
          logTimes.addReservation(
              partition,
              call.startMillis,
              call.outcome == History.Outcome.UNKNOWN || call.endMillis == 0
                  ? call.startMillis + call.timeoutMillis + 10_000
                  : call.endMillis);
        }
      }
    }
    logTimes.finishBounds().forEach(detail -> report("LOG_TIME_ORDER", detail));
  }

  /**
   * Expiry may be late only during a jump of all clocks, or while a storage clock is wrong and a
   * fault can hide another storage node.
   */
  boolean requiresPunctuality(History.Call call) {
    long fromMillis = call.startMillis - RECOVERY_MILLIS;
    long toMillis = Math.max(call.startMillis, call.endMillis);
    return !logTimes.overlapsJumpTime(fromMillis, toMillis)
        && history.wrongClockPeriods.stream()
            .noneMatch(clock ->
                history.storageFaultPeriods.stream()
                    .anyMatch(fault ->
                        Math.max(fromMillis, Math.max(clock.startMillis, fault.startMillis))
                            <= Math.min(toMillis, Math.min(clock.endMillis, fault.endMillis))));
  }

  private void computeBounds() {
    for (History.Call call : calls) {
      if (call.outcome == History.Outcome.PENDING) {
        continue;
      }
      long position = call.position;
      for (History.Failure failure : call.failures) {
        position = Math.max(position, failure.version());
      }
      for (History.Attempt attempt : call.attempts) {
        for (History.Read read : attempt.reads) {
          for (History.Row row : read.rows()) {
            position = Math.max(position, row.version());
          }
        }
      }
      lowerBounds.merge(call.endNanos, position, Math::max);
      if (!call.resolutions.isEmpty()) {
        lowerBounds.merge(call.resolvedNanos, call.resolutions.getFirst(), Math::max);
      }
    }
    commits.forEach(
        (position, commit) -> upperBounds.merge(commit.call.startNanos, position, Math::min));
    long bound = 0;
    for (var entry : lowerBounds.entrySet()) {
      bound = Math.max(bound, entry.getValue());
      entry.setValue(bound);
    }
    bound = Long.MAX_VALUE;
    for (var entry : upperBounds.descendingMap().entrySet()) {
      bound = Math.min(bound, entry.getValue());
      entry.setValue(bound);
    }
  }

  long getLowerBound(History.Call call) {
    var entry = lowerBounds.lowerEntry(call.startNanos);
    return entry == null ? 0 : entry.getValue();
  }

  long getUpperBound(History.Call call) {
    var entry = upperBounds.higherEntry(call.endNanos);
    return entry == null ? Long.MAX_VALUE : entry.getValue() - 1;
  }

  /**
   * Returns whether the record is known, and lacks the value, at every snapshot that the call can
   * have had.
   */
  boolean neverHasValue(History.Call call, History.RecordKey key, String value) {
    return !model.isUnknownState(key.partition(), getLowerBound(call), getUpperBound(call))
        && !model.hasSnapshot(
            List.of(),
            getLowerBound(call),
            getUpperBound(call),
            List.of(key.partition()),
            (position, window) -> value.equals(model.findRow(key, position).value()));
  }

  @SuppressWarnings("ReferenceEquality") // An earlier scan can equal the final scan.
  private void checkTableScan(History.TableScan scan) {
    long position = scan.call().position;
    if (position > finalPosition) {
      return;
    }
    addCount("table scans " + scan.call().api, 1);
    addCount("table scan records", scan.rows().size());
    Set<History.RecordKey> keys = new HashSet<>(scan.rows().keySet());
    model.partitionModels.forEach((partition, contents) -> {
      if (scan.tables().contains(partition.table())) {
        contents
            .versions
            .keySet()
            .forEach(sortKey -> keys.add(new History.RecordKey(partition, sortKey)));
      }
    });
    LogTimes.Window window = logTimes.createWindow(position, position);
    for (History.RecordKey key : keys) {
      History.Row actual =
          scan.rows().getOrDefault(key, new History.Row(key.sortKey(), null, 0, 0));
      History.Row expected = model.findRow(key, position);
      if (!model.isUnknownState(key.partition(), position + 1, position)
          && !Model.matchesRecord(key.partition(), actual, expected, window)) {
        report(
            "TABLE_SCAN",
            "key="
                + key
                + " actual="
                + actual
                + " expected="
                + expected
                + " logTime="
                + window.lowMillis
                + ".."
                + window.highMillis
                + " "
                + scan.call());
        window = logTimes.createWindow(position, position);
      }
      if (actual.expiryMillis() > 0
          && !scan.call().readsHistory
          && requiresPunctuality(scan.call())
          && actual.expiryMillis() + 1002 < scan.call().startMillis) {
        report(
            "EXPIRED_RECORD_SCANNED",
            "ageMillis="
                + (scan.call().startMillis - actual.expiryMillis())
                + " key="
                + key
                + " "
                + scan.call());
      }
      if (scan != history.finalScan) {
        continue;
      }
      if (actual.expiryMillis() > 0 && actual.expiryMillis() < scan.call().startMillis - 4000) {
        report("NOT_EXPIRED", key + " " + actual);
      }
      if (expected.expiryMillis() > 0
          && (expected.expiryMillis() < scan.call().startMillis - 5000
              || logTimes.hasExpiredInJump(expected, position))
          && !expected.equals(rowsRemovedInGap.get(key))) {
        report("NOT_PURGED", key + " " + expected + " scanMillis=" + scan.call().startMillis);
      }
    }
  }

  private void checkFeedPage(History.FeedPage page) {
    if (page.through() < page.after()) {
      report("FEED_MOVED_BACK", page);
      return;
    }
    if (page.through() > finalPosition) {
      return;
    }
    addCount("feed commits " + page.subscriber(), page.commits().size());
    BiFunction<
            Long,
            Map<History.RecordKey, History.FeedChange>,
            Map<History.RecordKey, History.FeedChange>>
        removeUnknownKeys =
            (position, changes) -> {
              Map<History.RecordKey, History.FeedChange> selected = new HashMap<>(changes);
              selected
                  .keySet()
                  .removeIf(key ->
                      key.partition().hasExpiry() && model.overlapsGap(position - 1, position));
              return selected;
            };
    List<Object> expected = new ArrayList<>();
    List<Object> actual = new ArrayList<>();
    expectedChanges
        .subMap(page.after(), false, page.through(), true)
        .forEach((position, changes) -> {
          var selected = removeUnknownKeys.apply(position, changes);
          selected
              .keySet()
              .removeIf(key ->
                  (!page.tables().isEmpty()
                          && !page.tables().contains(key.partition().table().replace("#", "")))
                      || !key.partition().name().startsWith(page.partitionPrefix()));
          if (!selected.isEmpty()) {
            expected.add(Map.entry(position, selected));
          }
        });
    for (History.FeedCommit commit : page.commits()) {
      var selected = removeUnknownKeys.apply(commit.position(), commit.changes());
      if (!selected.isEmpty()) {
        actual.add(Map.entry(commit.position(), selected));
      }
    }
    if (expected.equals(actual)) {
      return;
    }
    int index = 0;
    while (index < Math.min(expected.size(), actual.size())
        && expected.get(index).equals(actual.get(index))) {
      index++;
    }
    report(
        "FEED_PAGE",
        "subscriber="
            + page.subscriber()
            + " range="
            + page.after()
            + ".."
            + page.through()
            + " expected="
            + (index < expected.size() ? expected.get(index) : null)
            + " actual="
            + (index < actual.size() ? actual.get(index) : null));
  }
}
