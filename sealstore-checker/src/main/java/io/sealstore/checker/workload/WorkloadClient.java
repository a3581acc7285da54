package io.sealstore.checker.workload;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.checker.history.ListRead;
import io.sealstore.checker.history.Operation;
import io.sealstore.checker.history.Operation.OperationType;
import io.sealstore.checker.history.Operation.Status;
import io.sealstore.checker.workload.RecordingClient.DeclinedException;
import io.sealstore.client.AsyncReadTransaction;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.Precondition;
import io.sealstore.client.ReadMode;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Generates the random transactions of one client. */
final class WorkloadClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_KEY_COUNT = 4;
  private static final double LAST_KEY_FRACTION = 0.25;

  /** These calls often end with an unknown outcome, so that lookups race with commits. */
  private static final double SHORT_TIMEOUT_FRACTION = 0.02;

  private static final Duration MAX_SHORT_TIMEOUT = Duration.ofMillis(5);

  private final AsyncSealstoreClient client;
  private final RecordingClient calls;
  private final ListTable table;
  private final RandomGenerator random;
  private int lastAppendedKey;

  WorkloadClient(
      int clientIndex, AsyncSealstoreClient client, Recorder recorder, RandomGenerator random) {
    this.client = client;
    this.calls = new RecordingClient(clientIndex, client, recorder);
    this.table = recorder.table;
    this.random = random;
  }

  void runRandomTransaction() throws InterruptedException {
    Operation operation =
        switch (random.nextInt(10)) {
          case 0 -> runScanAppend();
          case 1 -> runConditionalAppend();
          case 2 -> runCounterAdd();
          case 3 -> runDeclined();
          case 4 -> runRead(OperationType.READ, ReadMode.BARRIER);
          case 5 -> runRead(OperationType.STALE_READ, ReadMode.STALE);
          default -> runAppend();
        };
    if (operation.status() == Status.COMMITTED) {
      lastAppendedKey = operation.appendedKeys()[0];
    }
  }

  private Operation runAppend() throws InterruptedException {
    int[] keys = selectKeys();
    int appendCount = 1 + random.nextInt(keys.length);
    return runReadWrite(
        OperationType.APPEND,
        (attempt, transaction) ->
            attempt
                .readLists(transaction, keys)
                .thenAccept(
                    lists -> attempt.appendToLists(transaction, lists.subList(0, appendCount))));
  }

  private Operation runScanAppend() throws InterruptedException {
    var scan = selectScan();
    int[] keys = {selectKeys()[0]};
    boolean isScanFirst = random.nextBoolean();
    return runReadWrite(
        OperationType.SCAN_APPEND,
        (attempt, transaction) -> {
          CompletableFuture<List<ListRead>> reads =
              isScanFirst
                  ? scan.apply(attempt, transaction)
                      .thenCompose(_ -> attempt.readLists(transaction, keys))
                  : attempt
                      .readLists(transaction, keys)
                      .thenCompose(lists -> scan.apply(attempt, transaction).thenApply(_ -> lists));
          return reads.thenAccept(lists -> attempt.appendToLists(transaction, lists));
        });
  }

  private Operation runConditionalAppend() throws InterruptedException {
    int[] keys = selectKeys();
    Operation read =
        runReadOnly(
            OperationType.READ, ReadMode.BARRIER, (attempt, view) -> attempt.readLists(view, keys));
    if (read.status() != Status.READ_ONLY) {
      return read;
    }
    List<Precondition> preconditions =
        read.reads().stream().map(list -> selectPrecondition(list, read.position())).toList();
    List<ListRead> appendedLists = read.reads().subList(0, 1 + random.nextInt(keys.length));
    TransactionOptions options =
        selectOptions().withReadMode(random.nextBoolean() ? ReadMode.BARRIER : ReadMode.OPTIMISTIC);
    return calls.recordCall(
        OperationType.CONDITIONAL_APPEND,
        attempts -> {
          Attempt attempt = attempts.get();
          attempt.getReads().addAll(read.reads());
          return client.commitConditionally(
              options, preconditions, writes -> attempt.appendToLists(writes, appendedLists));
        });
  }

  /** Lists only grow, so each kind holds exactly while {@code list} is as at {@code position}. */
  private Precondition selectPrecondition(ListRead list, long position) {
    Key key = table.encodeKey(list.key());
    ScanQuery range = table.createQuery(list.key(), list.key());
    return switch (random.nextInt(3)) {
      case 0 -> Precondition.ofVersion(key, list.version());
      case 1 -> Precondition.ofUnchangedRange(range, new Position(position));
      default ->
          list.elements().length == 0
              ? Precondition.ofEmptyRange(range)
              : Precondition.ofValue(key, ListTable.encodeElements(list.elements()));
    };
  }

  /** The mean delta is negative, which keeps the counter at its bound. */
  private Operation runCounterAdd() throws InterruptedException {
    long delta = random.nextBoolean() ? random.nextInt(1, 8) : -random.nextInt(1, 10);
    return runReadWrite(
        OperationType.COUNTER_ADD,
        (attempt, transaction) -> {
          attempt.addToCounter(transaction, delta);
          return completedFuture(true);
        });
  }

  private Operation runDeclined() throws InterruptedException {
    int[] keys = selectKeys();
    boolean isThrowing = random.nextBoolean();
    return runReadWrite(
        OperationType.DECLINED,
        (attempt, transaction) ->
            attempt
                .readLists(transaction, keys)
                .thenAccept(_ -> {
                  if (isThrowing) {
                    throw new DeclinedException();
                  }
                }));
  }

  private Operation runRead(OperationType type, ReadMode mode) throws InterruptedException {
    int[] keys = {lastAppendedKey, table.selectKey(random), table.selectKey(random)};
    var scan = selectScan();
    return runReadOnly(
        type,
        mode,
        (attempt, view) ->
            CompletableFuture.allOf(
                attempt.readLists(view, keys),
                scan.apply(attempt, view),
                attempt.readCounter(view)));
  }

  private <T> Operation runReadWrite(
      OperationType type, BiFunction<Attempt, AsyncTransaction, CompletionStage<T>> function)
      throws InterruptedException {
    TransactionOptions options = selectOptions();
    return calls.recordCall(
        type,
        attempts ->
            client.runTransaction(
                options, transaction -> function.apply(attempts.get(), transaction)));
  }

  private <T> Operation runReadOnly(
      OperationType type,
      ReadMode mode,
      BiFunction<Attempt, AsyncReadTransaction, CompletionStage<T>> function)
      throws InterruptedException {
    TransactionOptions options = selectOptions().withReadMode(mode);
    return calls.recordCall(
        type,
        attempts -> client.runReadOnly(options, view -> function.apply(attempts.get(), view)));
  }

  /** The client may read the list of its last commit without a round trip. */
  private int[] selectKeys() {
    if (random.nextDouble() < LAST_KEY_FRACTION) {
      return new int[] {lastAppendedKey};
    }
    int count = 1 + random.nextInt(MAX_KEY_COUNT);
    return IntStream.generate(() -> table.selectKey(random)).limit(count).distinct().toArray();
  }

  private BiFunction<Attempt, AsyncReadTransaction, CompletableFuture<Void>> selectScan() {
    int startKey = table.selectKey(random);
    boolean isReverse = random.nextBoolean();
    int limit = 1 + random.nextInt(ListTable.LISTS_PER_PARTITION);
    return (attempt, view) -> attempt.scanLists(view, startKey, isReverse, limit);
  }

  private TransactionOptions selectOptions() {
    boolean isShort = random.nextDouble() < SHORT_TIMEOUT_FRACTION;
    return TransactionOptions.DEFAULT.withTimeout(
        isShort ? Duration.ofNanos(random.nextLong(1, MAX_SHORT_TIMEOUT.toNanos())) : TIMEOUT);
  }
}
