package io.sealstore.checks.history;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Plants the anomalies of expiry and log time. */
final class PlantedExpiryAnomalies {
  private final PlantedAnomalies planter;

  PlantedExpiryAnomalies(PlantedAnomalies planter) {
    this.planter = planter;
  }

  private boolean readsUnpinnedRecord(History.Call call) {
    if (!PlantedAnomalies.startsWithRead(call, History.ReadKind.GET, "lease", 1)) {
      return false;
    }
    History.Read read = call.getLastAttempt().reads.getFirst();
    return read.isTracked()
        && read.rows().getFirst().expiryMillis() > call.endMillis + 3000
        && planter.baseline.logTimes.getPinMillis(read.getPartition(), read.rows().getFirst()) == 0;
  }

  void plantExpiryAnomalies() {
    plantExpiredReadAnomalies();
    plantOverdueAnomalies();
    // With its purge left out, an expired record stays in the model, and only the log time can hide
    // it.
    History.FeedPage purgePage =
        planter.history.pages.stream()
            .filter(page ->
                page.subscriber().equals("main")
                    && page.commits().size() == 1
                    && page.commits().getFirst().changes().entrySet().stream()
                        .anyMatch(change ->
                            change.getValue().isExpired()
                                && change.getKey().partition().table().equals("lease")
                                && !planter.history.finalScan.rows().containsKey(change.getKey())
                                && planter.baseline.model.isLastWrite(
                                    change.getKey(), page.commits().getFirst().position())))
            .findFirst()
            .orElse(null);
    if (purgePage == null) {
      Main.reportViolation("PLANTED_ANOMALY_MISSED", "the history has no page with only a purge");
      return;
    }
    History.FeedCommit purge = purgePage.commits().getFirst();
    History.RecordKey key =
        purge.changes().keySet().stream()
            .filter(candidate ->
                candidate.partition().table().equals("lease")
                    && planter.baseline.model.isLastWrite(candidate, purge.position()))
            .findFirst()
            .orElseThrow();
    History.Row expiredRow = planter.baseline.model.findRow(key, purge.position() - 1);
    History.Read expiredRead =
        new History.Read(
            History.ReadKind.GET,
            key,
            null,
            true,
            Map.of(),
            List.of(),
            List.of(expiredRow),
            0,
            null);
    planter.plantAnomaly(
        "missing purge",
        "NOT_PURGED",
        () -> {
          purgePage.commits().clear();
          return () -> purgePage.commits().add(purge);
        });
    planter.plantAnomaly(
        "expiry reported twice",
        "EXPIRED_EARLY",
        () -> {
          purgePage
              .commits()
              .add(
                  new History.FeedCommit(
                      purge.position() + 3000,
                      purge.commitMillis(),
                      purge.receiveMillis(),
                      purge.changes()));
          return () -> purgePage.commits().removeLast();
        });
    plantUnpurgedAnomalies(purgePage, purge, key, expiredRow, expiredRead);
    plantLogTimeAnomalies();
  }

  private void plantExpiredReadAnomalies() {
    planter.mutateCall(
        "record absent before its expiry",
        "NO_SNAPSHOT",
        call -> readsUnpinnedRecord(call) && call.mode.equals("STALE"),
        call -> {
          var read = call.getLastAttempt().reads.getFirst();
          call.getLastAttempt()
              .reads
              .add(read.withRows(List.of(new History.Row(read.key().sortKey(), null, 0, 0))));
        });
    planter.mutateCall(
        "early expiry in a result",
        "WRONG_AT_RESULT_POSITION",
        call ->
            readsUnpinnedRecord(call)
                && call.outcome == History.Outcome.READ_ONLY
                && call.position > 0,
        call ->
            PlantedAnomalies.replaceRows(
                call, rows -> List.of(new History.Row(rows.getFirst().sortKey(), null, 0, 0))));
    planter.mutateCall(
        "commit sent after an expiry",
        "COMMIT_ON_EXPIRED_RECORD",
        call -> readsUnpinnedRecord(call) && PlantedAnomalies.isCommitted(call),
        call -> call.getLastAttempt().endMillis += 50_000);
    planter.mutateCall(
        "read of a long expired record",
        "EXPIRED_RECORD_READ",
        call ->
            readsUnpinnedRecord(call)
                && PlantedAnomalies.isCommitted(call)
                && !call.mode.equals("STALE"),
        call -> call.startMillis += 50_000);
  }

  private boolean overwritesExpiringRecord(History.Call call) {
    return PlantedAnomalies.isCommitted(call)
        && call.getLastAttempt().writes.keySet().stream()
            .anyMatch(
                key -> planter.baseline.model.findRow(key, call.position - 1).expiryMillis() > 0);
  }

  private void plantOverdueAnomalies() {
    planter.mutateCall(
        "stale read of a record that expired 1.1 s earlier",
        "EXPIRED_RECORD_READ",
        call ->
            readsUnpinnedRecord(call)
                && call.outcome == History.Outcome.READ_ONLY
                && call.mode.equals("STALE")
                && call.snapshotPosition == 0,
        call ->
            call.startMillis =
                call.getLastAttempt().reads.getFirst().rows().getFirst().expiryMillis() + 1100);
    planter.mutateCall(
        "overwrite without the expiry in the feed",
        "OVERWRITE_OMITS_EXPIRY",
        this::overwritesExpiringRecord,
        call -> call.getLastAttempt().endMillis += 1_000_000);
  }

  private void plantUnpurgedAnomalies(
      History.FeedPage purgePage,
      History.FeedCommit purge,
      History.RecordKey key,
      History.Row expiredRow,
      History.Read expiredRead) {
    purgePage.commits().clear();
    Predicate<History.Call> isLater = call -> call.startMillis > expiredRow.expiryMillis() + 5000;
    planter.mutateCall(
        "expired record returns",
        "WRONG_AT_RESULT_POSITION",
        isLater.and(PlantedAnomalies::isBarrierResult),
        call -> call.getLastAttempt().reads.add(expiredRead));
    planter.mutateCall(
        "commit on an expired record",
        "NOT_SERIALIZABLE",
        isLater.and(PlantedAnomalies::isCommitted),
        call -> call.getLastAttempt().reads.add(expiredRead));
    planter.mutateCall(
        "condition on an expired record",
        "CONDITION_IGNORED",
        isLater.and(PlantedAnomalies::isCommitted),
        call ->
            call.conditions =
                List.of(new History.Condition(History.ConditionKind.PRESENCE, key, null, 0, null)));
    planter.mutateCall(
        "expiry in an unchanged range",
        "CONDITION_IGNORED",
        isLater.and(PlantedAnomalies::isCommitted),
        call ->
            call.conditions =
                List.of(
                    new History.Condition(
                        History.ConditionKind.UNCHANGED_RANGE,
                        null,
                        new History.Range(
                            key.partition(),
                            key.sortKey(),
                            key.sortKey() + "\0",
                            null,
                            Integer.MAX_VALUE,
                            false),
                        expiredRow.version(),
                        null)));
    planter.mutateFinalRow("expired record in a table scan", "TABLE_SCAN", key, row -> expiredRow);
    purgePage.commits().add(purge);
  }

  private void plantLogTimeAnomalies() {
    History.FeedPage page =
        planter.history.pages.stream()
            .filter(candidate -> candidate.logTimeMillis() > 0)
            .skip(500)
            .findFirst()
            .orElseThrow();
    planter.addElement(
        "log time ahead",
        "LOG_TIME_AHEAD",
        planter.history.pages,
        new History.FeedPage(
            "planted",
            Set.of(),
            "",
            page.through(),
            page.through(),
            List.of(),
            page.logTimeMillis(),
            page.logTimeMillis() - 50));
    planter.addElement(
        "log time moves back",
        "LOG_TIME_ORDER",
        planter.history.pages,
        new History.FeedPage(
            "planted",
            Set.of(),
            "",
            page.through() + 4096,
            page.through() + 4096,
            List.of(),
            page.logTimeMillis() - 1,
            page.receiveMillis()));
  }
}
