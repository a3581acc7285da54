package io.sealstore.checks.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sealstore.Key;
import io.sealstore.client.AsyncReadTransaction;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.CounterPage;
import io.sealstore.client.RangeDeletion;
import io.sealstore.client.ReadTransaction;
import io.sealstore.client.ScanPage;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.Transaction;
import io.sealstore.client.VersionedRecord;
import io.sealstore.client.WriteOperations;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Runs the steps of a program in a Java transaction, and records its reads and writes. */
final class ProgramRunner {

  private record BlockingView(ReadTransaction transaction) implements AsyncReadTransaction {
    @Override
    public CompletableFuture<Optional<byte[]>> get(Key key) {
      return completedFuture(transaction.get(key));
    }

    @Override
    public CompletableFuture<List<Optional<byte[]>>> getAll(List<Key> keys) {
      return completedFuture(transaction.getAll(keys));
    }

    @Override
    public CompletableFuture<List<Optional<VersionedRecord>>> getRecords(List<Key> keys) {
      return completedFuture(transaction.getRecords(keys));
    }

    @Override
    public CompletableFuture<Long> getCounter(Key key) {
      return completedFuture(transaction.getCounter(key));
    }

    @Override
    public CompletableFuture<ScanPage> scan(ScanQuery query) {
      return completedFuture(transaction.scan(query));
    }

    @Override
    public CompletableFuture<CounterPage> scanCounters(ScanQuery query) {
      return completedFuture(transaction.scanCounters(query));
    }
  }

  private record Execution(
      History.Call call,
      History.Attempt attempt,
      List<Generator.Step> steps,
      AsyncReadTransaction tracked,
      AsyncReadTransaction untracked,
      WriteOperations writes,
      Function<ScanQuery, CompletableFuture<RangeDeletion>> rangeDeleter) {
    /** Starts reads without awaiting them, until a step needs all earlier ones to be complete. */
    CompletableFuture<Boolean> runSteps(int startIndex) {
      List<CompletableFuture<?>> pendingReads = new ArrayList<>();
      for (int index = startIndex; index < steps.size(); index++) {
        Generator.Step step = steps.get(index);
        int nextIndex = index + 1;
        switch (step.kind()) {
          case PUT, DELETE, ADD -> JavaWorker.applyWrite(step, attempt, writes);
          case GET, COUNTER -> pendingReads.add(runRead(step, null, null, 0));
          case SCAN, COUNTER_SCAN -> {
            pendingReads.add(runRead(step, step.range(), step.range().toQuery(), step.size()));
            if (step.size() > 0) {
              return awaitAll(pendingReads).thenCompose(_ -> runSteps(nextIndex));
            }
          }
          default -> {
            return awaitAll(pendingReads)
                .thenRun(this::recordFirstReply)
                .thenCompose(_ -> runSequentialStep(step))
                .thenCompose(_ -> runSteps(nextIndex));
          }
        }
      }
      return awaitAll(pendingReads)
          .thenApply(_ -> {
            recordFirstReply();
            if (steps.stream().anyMatch(Generator.Step::isWrite)) {
              JavaWorker.writeMarker(call, attempt, writes);
            } else if (call.deadlineMillis > 0) {
              writes.setStoredResult(History.encodeBytes(attempt.id));
              attempt.storedResult = attempt.id;
            }
            return true;
          });
    }

    /** A read of the transaction's own write needs no request. */
    private void recordFirstReply() {
      if (call.firstReplyMillis == 0
          && List.copyOf(attempt.reads).stream().anyMatch(read -> read.ownWrites().isEmpty())) {
        call.firstReplyMillis = System.currentTimeMillis();
      }
    }

    private static CompletableFuture<Void> awaitAll(List<CompletableFuture<?>> futures) {
      return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
    }

    private CompletableFuture<?> runSequentialStep(Generator.Step step) {
      if (step.kind() == Generator.StepKind.THROW) {
        throw new JavaWorker.FunctionException();
      }
      if (step.kind() == Generator.StepKind.SLEEP && call.attempts.size() == 1) {
        while (System.currentTimeMillis() < call.startMillis + step.size() && Main.isRunning) {
          Main.sleepMillis(100);
        }
      }
      if (step.kind() != Generator.StepKind.DELETE_RANGE) {
        return completedFuture(null);
      }
      var ownWrites = Map.copyOf(attempt.writes);
      return rangeDeleter
          .apply(step.range().toQuery())
          .thenAccept(deletion -> {
            attempt.deletedRange = step.range();
            attempt.reads.add(
                new History.Read(
                    History.ReadKind.DELETE_RANGE,
                    null,
                    step.range(),
                    true,
                    ownWrites,
                    List.of(),
                    List.of(),
                    deletion.deletedCount(),
                    deletion.nextQuery().isPresent()));
          });
    }

    private CompletableFuture<Void> runRead(
        Generator.Step step, History.Range range, ScanQuery query, int furtherPageCount) {
      AsyncReadTransaction view = step.isTracked() ? tracked : untracked;
      var ownWrites = Map.copyOf(attempt.writes);
      var ownAdditions = List.copyOf(attempt.additions);
      History.ReadKind kind = History.ReadKind.valueOf(step.kind().name());
      BiConsumer<History.RecordKey, History.Row> recordRow =
          (key, row) ->
              attempt.reads.add(
                  new History.Read(
                      kind,
                      key,
                      null,
                      step.isTracked(),
                      ownWrites,
                      ownAdditions,
                      List.of(row),
                      0,
                      null));
      // The next page is recorded with the range that must follow, not with the one in nextQuery.
      BiFunction<List<History.Row>, Optional<ScanQuery>, CompletableFuture<Void>> recordPage =
          (rows, nextQuery) -> {
            attempt.reads.add(
                new History.Read(
                    kind,
                    null,
                    range,
                    step.isTracked(),
                    ownWrites,
                    ownAdditions,
                    rows,
                    0,
                    nextQuery.isPresent()));
            if (nextQuery.isEmpty() || furtherPageCount == 0) {
              return completedFuture(null);
            }
            if (rows.isEmpty()) {
              return runRead(step, range, nextQuery.get(), furtherPageCount - 1);
            }
            String lastKey = rows.getLast().sortKey();
            String from = range.prefix() != null ? range.prefix() : range.from();
            String to =
                range.prefix() != null ? Model.computePrefixEnd(range.prefix()) : range.to();
            return runRead(
                step,
                new History.Range(
                    range.partition(),
                    range.isReverse() ? from : lastKey + "\0",
                    range.isReverse() ? lastKey : to,
                    null,
                    range.limit(),
                    range.isReverse()),
                nextQuery.get(),
                furtherPageCount - 1);
          };
      return sendRead(step, query, view, ownWrites, kind, recordRow, recordPage);
    }

    private CompletableFuture<Void> sendRead(
        Generator.Step step,
        ScanQuery query,
        AsyncReadTransaction view,
        Map<History.RecordKey, History.Write> ownWrites,
        History.ReadKind kind,
        BiConsumer<History.RecordKey, History.Row> recordRow,
        BiFunction<List<History.Row>, Optional<ScanQuery>, CompletableFuture<Void>> recordPage) {
      return switch (kind) {
        case GET ->
            view.getRecords(step.keys().stream().map(History.RecordKey::toKey).toList())
                .thenAccept(records -> {
                  for (int index = 0; index < records.size(); index++) {
                    History.RecordKey key = step.keys().get(index);
                    History.Row row =
                        records
                            .get(index)
                            .map(JavaWorker::convertRecord)
                            .orElse(new History.Row(key.sortKey(), null, 0, 0));
                    if (key.sortKey().equals("unused") && row.value() == null) {
                      continue;
                    }
                    recordRow.accept(key, row);
                    if (!ownWrites.containsKey(key)) {
                      Generator.RECENT_ROWS.put(key, row);
                    }
                  }
                });
        case COUNTER ->
            view.getCounter(step.keys().getFirst().toKey())
                .thenAccept(value ->
                    recordRow.accept(
                        step.keys().getFirst(),
                        new History.Row(
                            step.keys().getFirst().sortKey(),
                            value == 0 ? null : "" + value,
                            -1,
                            -1)));
        case SCAN ->
            view.scan(query)
                .thenCompose(page ->
                    recordPage.apply(
                        page.records().stream().map(JavaWorker::convertRecord).toList(),
                        page.nextQuery()));
        default ->
            view.scanCounters(query)
                .thenCompose(page ->
                    recordPage.apply(
                        page.counters().stream()
                            .map(counter ->
                                new History.Row(
                                    History.decodeBytes(counter.key().getSortKeyBytes()).intern(),
                                    "" + counter.value(),
                                    -1,
                                    -1))
                            .toList(),
                        page.nextQuery()));
      };
    }
  }

  static boolean runBlocking(History.Call call, List<Generator.Step> steps, ReadTransaction view) {
    Transaction transaction = view instanceof Transaction writable ? writable : null;
    try {
      return new Execution(
              call,
              JavaWorker.createAttempt(call),
              steps,
              new BlockingView(view),
              new BlockingView(transaction == null ? view : transaction.getSnapshotView()),
              transaction,
              query -> completedFuture(transaction.deleteRange(query)))
          .runSteps(0)
          .join();
    } catch (CompletionException e) {
      throw (RuntimeException) e.getCause();
    }
  }

  static CompletableFuture<Boolean> runAsync(
      History.Call call, List<Generator.Step> steps, AsyncReadTransaction view) {
    AsyncTransaction transaction = view instanceof AsyncTransaction writable ? writable : null;
    return new Execution(
            call,
            JavaWorker.createAttempt(call),
            steps,
            view,
            transaction == null ? view : transaction.getSnapshotView(),
            transaction,
            query -> transaction.deleteRange(query))
        .runSteps(0);
  }
}
