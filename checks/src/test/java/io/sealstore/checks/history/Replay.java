package io.sealstore.checks.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Applies the commits to the model in log order, and checks that each was valid at its position.
 */
final class Replay {
  private final Checker checker;

  Replay(Checker checker) {
    this.checker = checker;
  }

  void replayCommits() {
    TreeSet<Long> positions = new TreeSet<>(checker.commits.keySet());
    positions.addAll(checker.feedCommits.keySet());
    Map<Long, History.FeedGap> gaps = new HashMap<>();
    for (History.FeedGap gap : checker.history.gaps) {
      gaps.put(gap.through(), gap);
      positions.add(gap.through());
    }
    Map<History.Partition, List<History.Call>> deletions = new HashMap<>();
    for (History.Call call : checker.calls) {
      if (call.range != null
          && ((call.kind.equals("deleteRange") && call.outcome != History.Outcome.NOT_APPLIED)
              || (call.kind.equals("httpDeleteRange")
                  && call.outcome == History.Outcome.UNKNOWN))) {
        deletions.computeIfAbsent(call.range.partition(), _ -> new ArrayList<>()).add(call);
      }
    }
    for (long position : positions) {
      History.FeedCommit feedCommit = checker.feedCommits.get(position);
      Map<History.RecordKey, History.FeedChange> changes =
          checker.commits.containsKey(position)
              ? computeChanges(position, checker.commits.get(position), feedCommit)
              : feedCommit != null ? feedCommit.changes() : null;
      if (changes != null) {
        checkUnmarkedChanges(deletions, position, feedCommit, changes);
        checker.expectedChanges.put(position, changes);
        changes.forEach((key, change) ->
            checker.model.storeRow(key, position, change.value(), change.expiryMillis()));
      }
      replayGap(gaps, position);
    }
  }

  private void checkUnmarkedChanges(
      Map<History.Partition, List<History.Call>> deletions,
      long position,
      History.FeedCommit feedCommit,
      Map<History.RecordKey, History.FeedChange> changes) {
    if (!checker.commits.containsKey(position)) {
      changes.forEach((key, change) -> {
        History.Row row = checker.model.findRow(key, position);
        if (change.isExpired()
            && row.value() == null
            && checker.rowsRemovedInGap.containsKey(key)) {
          row = checker.rowsRemovedInGap.remove(key);
        }
        if (change.isExpired()
            && row.expiryMillis() > 0
            && feedCommit.commitMillis() > 0
            && !checker.logTimes.overlapsJump(position, position)) {
          checker.counts.merge(
              "max purge delay millis", feedCommit.commitMillis() - row.expiryMillis(), Math::max);
          checker.addCount(
              "purges later than 0.2 s",
              feedCommit.commitMillis() - row.expiryMillis() > 200 ? 1 : 0);
        }
        checker.addCount(
            change.isExpired() ? "expired records" : "records deleted by deleteRange", 1);
        if (change.isExpired()
            && (row.value() == null
                || row.expiryMillis() == 0
                || (!checker.logTimes.mayHaveExpiredInJump(row, position)
                    && Math.abs(row.expiryMillis())
                        > Math.min(
                            feedCommit.receiveMillis() + 1,
                            checker.logTimes.getUpperBound(position))))) {
          checker.report("EXPIRED_EARLY", "key=" + key + " row=" + row + " " + feedCommit);
        }
        if (!change.isExpired()
            && (change.value() != null
                || deletions.getOrDefault(key.partition(), List.of()).stream()
                    .noneMatch(call ->
                        call.range.contains(key.sortKey())
                            && call.startMillis <= feedCommit.receiveMillis()
                            && (call.outcome == History.Outcome.UNKNOWN
                                || call.endMillis + 50 >= feedCommit.commitMillis()
                                || checker.logTimes.overlapsJump(position, position))))) {
          checker.report("UNEXPLAINED_COMMIT", feedCommit);
        }
      });
    }
  }

  private void replayGap(Map<Long, History.FeedGap> gaps, long position) {
    if (gaps.containsKey(position)) {
      for (var entry : List.copyOf(checker.model.partitionModels.entrySet())) {
        if (entry.getKey().hasExpiry()) {
          for (String sortKey : entry.getValue().versions.keySet()) {
            History.RecordKey key = new History.RecordKey(entry.getKey(), sortKey);
            History.Row row = checker.model.findRow(key, position);
            if (row.value() == null) {
              continue;
            }
            // A record of the table lease is absent only if it has expired, but its purge may
            // have been in the gap.
            if (entry.getKey().table().equals("lease")
                ? checker.logTimes.createWindow(position, position).mayBeAbsent(row)
                : !gaps.get(position).scan().rows().containsKey(key)) {
              checker.rowsRemovedInGap.put(key, row);
            }
            if (entry.getKey().table().equals("ttl")
                && !gaps.get(position).scan().rows().containsKey(key)) {
              checker.model.storeRow(key, position, null, 0);
            }
          }
        }
      }
    }
  }

  private Map<History.RecordKey, History.FeedChange> computeChanges(
      long position, Checker.Commit commit, History.FeedCommit feedCommit) {
    History.Attempt attempt = commit.attempt();
    History.Call call = commit.call();
    // The log time of a commit is that of its own entry.
    LogTimes.Window window = checker.logTimes.createWindow(position, position);
    checkCommitValidity(position, attempt, call, window);
    Map<History.RecordKey, History.FeedChange> changes = new HashMap<>();
    addWriteChanges(feedCommit, attempt, call, changes);
    if (feedCommit != null) {
      checkOverwrites(feedCommit, attempt, call);
    }
    if (call.endNanos - call.startNanos > 2e9
        && call.attempts.size() == 1
        && call.timeoutMillis == 80000) {
      checker.addCount("long commits", 1);
    }
    checkCommitTime(position, feedCommit, call);
    if (attempt.deletedRange != null) {
      History.Read read =
          attempt.reads.stream()
              .filter(candidate -> candidate.kind() == History.ReadKind.DELETE_RANGE)
              .findFirst()
              .orElseThrow();
      // The feed says whether a record at the boundary of its expiry was deleted.
      LogTimes.Window deletionWindow = checker.logTimes.createWindow(position, position);
      if (!checker.model.isUnknownState(read.getPartition(), position - 1, position - 1)) {
        checker.model.computeRows(read, position - 1).stream()
            .filter(row ->
                !deletionWindow.mayBeAbsent(row)
                    || (deletionWindow.mayBePresent(read.getPartition(), row)
                        && feedCommit != null
                        && feedCommit
                            .changes()
                            .containsKey(
                                new History.RecordKey(read.getPartition(), row.sortKey()))))
            .limit(read.range().limit())
            .forEach(row ->
                changes.put(
                    new History.RecordKey(read.getPartition(), row.sortKey()),
                    new History.FeedChange(null, 0, false)));
      }
    }
    Map<History.RecordKey, Long> sums = new HashMap<>();
    for (History.Addition addition : attempt.additions) {
      sums.put(
          addition.key(),
          sums.getOrDefault(addition.key(), checker.model.findCounter(addition.key(), position - 1))
              + addition.delta());
    }
    sums.forEach((key, sum) ->
        changes.put(key.toCounter(), new History.FeedChange(sum == 0 ? null : "" + sum, 0, false)));
    return changes;
  }

  private void checkCommitValidity(
      long position, History.Attempt attempt, History.Call call, LogTimes.Window window) {
    for (History.Read read : attempt.reads) {
      if (read.isTracked()) {
        if (!checker.model.matchesRead(read, position - 1, window)) {
          checker.report(
              "NOT_SERIALIZABLE",
              "at="
                  + position
                  + " logTime="
                  + window.lowMillis
                  + ".."
                  + window.highMillis
                  + " read="
                  + read
                  + " expected="
                  + checker.model.computeRows(read, position - 1)
                  + " "
                  + call);
        }
        if (!read.getPartition().hasExpiry()
            || checker.model.isUnknownState(read.getPartition(), position - 1, position)) {
          continue;
        }
        for (History.Row observed : read.rows()) {
          History.RecordKey key = new History.RecordKey(read.getPartition(), observed.sortKey());
          if (read.ownWrites().containsKey(key)) {
            continue;
          }
          History.Row row = checker.model.findRow(key, position - 1);
          if (observed.value() != null) {
            checkLateCommit(key, row, attempt, call);
          } else if (row.value() != null
              && attempt.writes.containsKey(key)
              && attempt.writes.get(key).value() != null
              && !row.equals(checker.rowsRemovedInGap.get(key))
              && !checker.model.overlapsGap(position - 1, position)) {
            checker.report(
                "EXPIRY_NOT_REPORTED", "at=" + position + " key=" + key + " " + row + " " + call);
          }
        }
      }
    }
    for (History.Condition condition : call.conditions) {
      if (condition.key() != null
          && condition.kind() != History.ConditionKind.ABSENCE
          && (condition.kind() != History.ConditionKind.VERSION || condition.version() != 0)) {
        checkLateCommit(
            condition.key(), checker.model.findRow(condition.key(), position - 1), attempt, call);
      }
    }
    for (History.Condition condition : call.conditions) {
      checker.addCount("held conditions " + condition.kind(), 1);
      if (Boolean.FALSE.equals(
          checker.model.evaluateCondition(
              condition, position - 1, checker.logTimes.createWindow(position, position)))) {
        checker.report("CONDITION_IGNORED", "at=" + position + " " + condition + " " + call);
      }
    }
    if (!checker.model.findViolatedBounds(attempt, position - 1).isEmpty()) {
      checker.report("BOUND_IGNORED", call);
    }
  }

  /**
   * The feed must report an expiry before a write that was sent over 1 s after it. A fault permits
   * the open bug feed-omits-expiry-delete, because it can delay log time or unload the readers.
   */
  private void checkOverwrites(
      History.FeedCommit feedCommit, History.Attempt attempt, History.Call call) {
    long position = feedCommit.position();
    long sendMillis = Math.max(attempt.endMillis, call.startMillis);
    for (History.RecordKey key : attempt.writes.keySet()) {
      if (!key.partition().hasExpiry()
          || checker.model.isUnknownState(key.partition(), position - 1, position)) {
        continue;
      }
      checker.addCount("writes into tables with expiry", 1);
      History.Row row = checker.model.findRow(key, position - 1);
      if (row.value() == null
          || row.expiryMillis() <= 0
          || row.equals(checker.rowsRemovedInGap.get(key))
          || row.expiryMillis() + 1002 + checker.logTimes.getPinMillis(key.partition(), row)
              >= sendMillis) {
        continue;
      }
      checker.report(
          checker.history.overlapsFault(sendMillis, feedCommit.receiveMillis())
                  || !checker.requiresPunctuality(call)
              ? "NOTE_OVERWRITE_OMITS_EXPIRY"
              : "OVERWRITE_OMITS_EXPIRY",
          "ageMillis="
              + (sendMillis - row.expiryMillis())
              + " key="
              + key
              + " "
              + row
              + " "
              + call);
    }
  }

  private void addWriteChanges(
      History.FeedCommit feedCommit,
      History.Attempt attempt,
      History.Call call,
      Map<History.RecordKey, History.FeedChange> changes) {
    long[] valueBytes = {0};
    attempt.writes.forEach((key, write) -> {
      long expiryMillis = write.expiryMillis();
      if (write.timeToLiveMillis() > 0) {
        expiryMillis =
            feedCommit == null
                    || !feedCommit.changes().containsKey(key)
                    || feedCommit.changes().get(key).value() == null
                ? -1
                : feedCommit.changes().get(key).expiryMillis();
        if (expiryMillis != -1 && expiryMillis < call.startMillis + write.timeToLiveMillis() - 1) {
          checker.report(
              "EXPIRY_TIME_EARLY",
              "expiryMillis="
                  + expiryMillis
                  + " startMillis="
                  + call.startMillis
                  + " "
                  + write
                  + " "
                  + call);
        }
        if (expiryMillis != -1) {
          checker.counts.merge(
              "max expiry extension millis",
              expiryMillis - feedCommit.receiveMillis() - write.timeToLiveMillis(),
              Math::max);
        }
        if (checker.requiresPunctuality(call)
            && expiryMillis != -1
            && expiryMillis > feedCommit.receiveMillis() + write.timeToLiveMillis() + 3000) {
          checker.report(
              "EXPIRY_TIME_LATE", "expiryMillis=" + expiryMillis + " " + write + " " + call);
        }
      }
      if (expiryMillis == -1) {
        expiryMillis = -(call.startMillis + write.timeToLiveMillis() - 1);
      }
      if (write.value() != null && write.value().contains("~")) {
        valueBytes[0] += Long.parseLong(write.value().split("~", -1)[1]);
      }
      changes.put(key, new History.FeedChange(write.value(), expiryMillis, false));
    });
    if (valueBytes[0] > 512 << 10) {
      checker.addCount("split commits", 1);
    }
  }

  private void checkCommitTime(long position, History.FeedCommit feedCommit, History.Call call) {
    if (feedCommit != null && feedCommit.commitMillis() == 0) {
      checker.report(
          checker.requiresPunctuality(call) ? "COMMIT_TIME_MISSING" : "NOTE_COMMIT_TIME_MISSING",
          "at=" + position + " " + call);
    } else if (feedCommit != null) {
      if (feedCommit.commitMillis() > feedCommit.receiveMillis() + 2
          && !checker.logTimes.overlapsJump(position, position)) {
        checker.report("COMMIT_TIME_IN_FUTURE", feedCommit);
      }
      checker.counts.merge(
          "max commit time before call start millis",
          call.startMillis - feedCommit.commitMillis(),
          Math::max);
    }
  }

  /** A commit that reaches its gateway after the expiry of a record that it has read must abort. */
  private void checkLateCommit(
      History.RecordKey key, History.Row row, History.Attempt attempt, History.Call call) {
    if (row.expiryMillis() <= 0 || !checker.requiresPunctuality(call)) {
      return;
    }
    checker.addCount("commits on expiring records", 1);
    // Only the call's own reservation defers the expiry for its commit.
    long pinMillis =
        Checker.mayReserve(call) ? checker.logTimes.getPinMillis(key.partition(), row) : 0;
    if (Math.max(attempt.endMillis, call.startMillis) > row.expiryMillis() + pinMillis + 2) {
      checker.report(
          "COMMIT_ON_EXPIRED_RECORD",
          "key="
              + key
              + " "
              + row
              + " sendMillis="
              + Math.max(attempt.endMillis, call.startMillis)
              + " "
              + call);
    }
  }
}
