package io.sealstore.checks.history;

import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.PartialDeletionException;
import io.sealstore.client.Precondition;
import io.sealstore.client.ReadMode;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.Transaction;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.VersionedRecord;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.transaction.Priority;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs random calls through the blocking or the asynchronous Java client, and records them. */
final class JavaWorker {
  static final class FunctionException extends RuntimeException {
    FunctionException() {
      super("thrown by the function", null, false, false);
    }
  }

  static final AtomicLong LAST_CALL_ID = new AtomicLong();
  static final AtomicLong IDEMPOTENCY_COUNTER = new AtomicLong();
  static final AtomicLong DEADLINE_COUNTER = new AtomicLong();
  private static final Map<Long, Long> DEADLINES = new ConcurrentHashMap<>();
  private static final Queue<History.Call> UNKNOWN_KEY_CALLS = new ArrayBlockingQueue<>(500);

  /** Positions of recent responses by their time, for reads at old snapshots. */
  static final ConcurrentSkipListMap<Long, Long> POSITIONS_BY_MILLIS =
      new ConcurrentSkipListMap<>();

  static final BlockingQueue<History.Call> UNRESOLVED_CALLS = new LinkedBlockingQueue<>();

  private final Generator generator;
  private final SealstoreClient blockingClient;
  private final AsyncSealstoreClient asyncClient;
  private final AtomicLong ownPosition;

  /** With a null blockingClient, the worker uses only asyncClient. */
  JavaWorker(
      long seed,
      SealstoreClient blockingClient,
      AsyncSealstoreClient asyncClient,
      AtomicLong ownPosition) {
    this.generator = new Generator(seed);
    this.blockingClient = blockingClient;
    this.asyncClient = asyncClient;
    this.ownPosition = ownPosition;
  }

  static History.Call createCall(String api, String kind) {
    History.Call call = new History.Call();
    call.id = LAST_CALL_ID.incrementAndGet();
    call.api = api;
    call.kind = kind;
    call.startMillis = System.currentTimeMillis();
    call.startNanos = System.nanoTime();
    Main.HISTORY.calls.add(call);
    return call;
  }

  static void finishCall(History.Call call, History.Outcome outcome) {
    call.endNanos = System.nanoTime();
    call.endMillis = System.currentTimeMillis();
    call.outcome = outcome;
    if (call.position > 0
        && outcome != History.Outcome.DUPLICATE
        && !call.readsHistory
        && !call.kind.equals("tableScan")) {
      Generator.recentPosition = call.position;
    }
    if (outcome == History.Outcome.COMMITTED) {
      POSITIONS_BY_MILLIS.put(call.startMillis, call.position);
    }
    if (call.transactionId != null) {
      UNRESOLVED_CALLS.add(call);
    }
  }

  /**
   * Often selects the key of an earlier call with an unknown outcome, of this worker or another.
   */
  static void selectIdempotencyKey(Generator generator, History.Call call, boolean needsDeadline) {
    History.Call earlier =
        generator.unknownCall != null
            ? generator.unknownCall
            : generator.drawPercent(50) ? UNKNOWN_KEY_CALLS.poll() : null;
    generator.unknownCall = null;
    if (earlier != null && (earlier.deadlineMillis > 0 || !needsDeadline)) {
      call.idempotencyKey = earlier.idempotencyKey;
      call.lifetimeMillis = earlier.lifetimeMillis;
      call.deadlineMillis = earlier.deadlineMillis;
      call.fingerprint = earlier.fingerprint;
      return;
    }
    boolean hasDeadline = needsDeadline || generator.drawPercent(50);
    long number =
        (hasDeadline ? DEADLINE_COUNTER : IDEMPOTENCY_COUNTER).incrementAndGet() / 3
            - (generator.drawPercent(80)
                ? 0
                : generator.random.nextInt(generator.drawPercent(70) ? 100 : 1000));
    call.idempotencyKey =
        (hasDeadline
                ? "deadline/"
                : Math.floorMod(number, 4) == 0
                    ? "short/"
                    : Math.floorMod(number, 4) == 1 ? "deleted/" : "long/")
            + number;
    // Keys are never evicted, so they end soon in small readers.
    long longMillis = Main.OPTIONS.containsKey("memory") ? 30_000 : 3_600_000;
    if (hasDeadline) {
      call.deadlineMillis =
          DEADLINES.computeIfAbsent(
              number,
              _ ->
                  call.startMillis
                      + (generator.drawPercent(50)
                          ? longMillis
                          : generator.drawPercent(40)
                              ? generator.random.nextInt(100)
                              : generator.random.nextInt(4000)));
    } else {
      call.lifetimeMillis = call.idempotencyKey.startsWith("short") ? 1000 : longMillis;
    }
    call.fingerprint = generator.drawPercent(90) ? "first" : "second";
  }

  static void finishWorkerCall(Generator generator, History.Call call, History.Outcome outcome) {
    finishCall(call, outcome);
    if (outcome != History.Outcome.UNKNOWN || call.idempotencyKey == null || call.isForgotten) {
      return;
    }
    if (generator.drawPercent(50)) {
      generator.unknownCall = call;
    } else if (generator.drawPercent(80)) {
      UNKNOWN_KEY_CALLS.offer(call);
    }
  }

  static History.Attempt createAttempt(History.Call call) {
    History.Attempt attempt = new History.Attempt();
    attempt.id = call.id + "." + call.attempts.size();
    call.attempts.add(attempt);
    return attempt;
  }

  static History.RecordKey createMarker(String attemptId) {
    return new History.RecordKey(
        new History.Partition(
            "mark", getMarkerPartition(Long.parseLong(attemptId.split("\\.", -1)[0]))),
        attemptId);
  }

  /** Old markers stay unchanged, so readers can evict them. */
  static String getMarkerPartition(long callId) {
    return ("m" + callId / 2000 + "-" + callId % 8).intern();
  }

  static void applyWrite(Generator.Step step, History.Attempt attempt, WriteOperations operations) {
    if (step.kind() == Generator.StepKind.ADD) {
      History.Addition addition = step.addition();
      operations.addToCounter(
          addition.key().toKey(), addition.delta(), addition.minimum(), addition.maximum());
      attempt.additions.add(addition);
      return;
    }
    for (History.RecordKey key : step.keys()) {
      if (step.kind() == Generator.StepKind.DELETE) {
        operations.delete(key.toKey());
        attempt.writes.put(key, new History.Write(null, 0, 0));
        continue;
      }
      byte[] value = Generator.createValue(attempt.id + ":" + attempt.writes.size(), step.size());
      long timeToLiveMillis = step.timeToLiveMillis();
      long expiryMillis =
          timeToLiveMillis % 4 == 1 ? System.currentTimeMillis() + timeToLiveMillis - 100 : 0;
      if (expiryMillis > 0) {
        operations.put(key.toKey(), value, Instant.ofEpochMilli(expiryMillis));
      } else if (timeToLiveMillis > 0) {
        operations.put(key.toKey(), value, Duration.ofMillis(timeToLiveMillis));
      } else {
        operations.put(key.toKey(), value);
      }
      attempt.writes.put(
          key,
          new History.Write(
              History.summarizeValue(value),
              expiryMillis > 0 ? 0 : timeToLiveMillis,
              expiryMillis));
    }
  }

  /** The marker's version in the final scan is the position at which the attempt committed. */
  static void writeMarker(History.Call call, History.Attempt attempt, WriteOperations operations) {
    attempt.marker = createMarker(attempt.id);
    attempt.endMillis = System.currentTimeMillis();
    operations.put(attempt.marker.toKey(), new byte[0]);
    attempt.writes.put(attempt.marker, new History.Write("", 0, 0));
    if (call.idempotencyKey != null && call.id % 5 != 0) {
      byte[] result =
          Generator.createValue(
              attempt.id, call.id % 401 == 0 ? 30000 : call.id % 43 == 0 ? -1 : 0);
      operations.setStoredResult(result);
      attempt.storedResult = History.summarizeValue(result);
    }
  }

  static History.Row convertRecord(VersionedRecord record) {
    return new History.Row(
        History.decodeBytes(record.key().getSortKeyBytes()).intern(),
        History.summarizeValue(record.value()),
        record.version() == VersionedRecord.UNCOMMITTED_VERSION
            ? Model.OWN_VERSION
            : record.version(),
        record.expiryTime().map(Instant::toEpochMilli).orElse(0L));
  }

  private static Precondition convertCondition(History.Condition condition) {
    return switch (condition.kind()) {
      case VERSION -> Precondition.ofVersion(condition.key().toKey(), condition.version());
      case VALUE ->
          Precondition.ofValue(condition.key().toKey(), History.encodeBytes(condition.value()));
      case PREFIX ->
          Precondition.ofPrefix(condition.key().toKey(), History.encodeBytes(condition.value()));
      case ABSENCE -> Precondition.ofAbsence(condition.key().toKey());
      case PRESENCE -> Precondition.ofPresence(condition.key().toKey());
      case EMPTY_RANGE -> Precondition.ofEmptyRange(condition.range().toQuery());
      case UNCHANGED_RANGE ->
          Precondition.ofUnchangedRange(
              condition.range().toQuery(), new Position(condition.version()));
    };
  }

  /** profile is mixed, large, long or bulk. */
  void runCall(String profile) {
    int choice = generator.random.nextInt(1000);
    String kind =
        choice < 520
            ? "transaction"
            : choice < 600
                ? "begin"
                : profile.equals("long") || profile.equals("bulk")
                    ? "transaction"
                    : choice < 850 || profile.equals("large")
                        ? "conditional"
                        : choice < 980
                            ? "readOnly"
                            : choice < 988 ? "deleteRange" : choice < 994 ? "deleteKey" : "latest";
    List<History.Condition> conditions =
        kind.equals("conditional") ? generator.createConditions() : List.of();
    List<Generator.Step> steps =
        switch (profile) {
          case "large" -> generator.profilePrograms.createLargeProgram(!kind.equals("conditional"));
          case "long" -> generator.profilePrograms.createLongProgram();
          case "bulk" -> generator.profilePrograms.createBulkProgram();
          default ->
              generator.createProgram(
                  !kind.equals("conditional"),
                  !kind.equals("readOnly")
                      && (kind.equals("conditional") || generator.drawPercent(85)),
                  false);
        };
    long minimumPosition = generator.drawPercent(20) ? Generator.recentPosition : 0;
    long startPosition = ownPosition.get();
    History.Call call = createCall(blockingClient != null ? "java" : "async", kind);
    call.conditions = conditions;
    call.clientId = System.identityHashCode(ownPosition);
    call.ownPosition = startPosition;
    call.minimumPosition = minimumPosition;
    call.mode =
        generator.drawPercent(65) ? "OPTIMISTIC" : generator.drawPercent(50) ? "BARRIER" : "STALE";
    call.priority =
        generator.drawPercent(80) ? "NORMAL" : generator.drawPercent(50) ? "LOW" : "HIGH";
    call.timeoutMillis =
        profile.equals("long")
            ? 80000
            : generator.drawPercent(8)
                ? 1 + generator.random.nextInt(40)
                : generator.drawPercent(60) ? 100 + generator.random.nextInt(1500) : 6000;
    if (kind.equals("begin")) {
      call.maxAttemptCount = 1;
    } else if (generator.drawPercent(15)) {
      call.maxAttemptCount = 1 + generator.random.nextInt(3);
    }
    TransactionOptions options =
        TransactionOptions.DEFAULT
            .withReadMode(ReadMode.valueOf(call.mode))
            .withPriority(Priority.valueOf(call.priority))
            .withTimeout(Duration.ofMillis(call.timeoutMillis))
            .withMaxAttemptCount(call.maxAttemptCount)
            .withMinimumPosition(new Position(minimumPosition));
    if ((kind.equals("transaction") || kind.equals("conditional"))
        && (generator.unknownCall != null || generator.drawPercent(Main.getOption("keys", 20)))) {
      selectIdempotencyKey(generator, call, false);
      IdempotencyKey key = IdempotencyKey.of(call.idempotencyKey).withFingerprint(call.fingerprint);
      options =
          options.withIdempotencyKey(
              call.deadlineMillis > 0
                  ? key.withDeadline(Instant.ofEpochMilli(call.deadlineMillis))
                  : key.withLifetime(Duration.ofMillis(call.lifetimeMillis)));
    }
    History.Outcome outcome;
    try {
      outcome = executeCall(call, options, steps);
      if (outcome == History.Outcome.COMMITTED) {
        ownPosition.accumulateAndGet(call.position, Math::max);
      }
    } catch (RuntimeException e) {
      outcome = recordFailure(call, e);
    }
    finishWorkerCall(generator, call, outcome);
  }

  /** Commits steps without reads or an idempotency key. Returns whether that succeeded. */
  boolean commitProgram(List<Generator.Step> steps) {
    History.Call call = createCall("java", "conditional");
    History.Outcome outcome;
    try {
      outcome = executeCall(call, TransactionOptions.DEFAULT, steps);
    } catch (RuntimeException e) {
      outcome = recordFailure(call, e);
    }
    finishCall(call, outcome);
    return outcome == History.Outcome.COMMITTED;
  }

  static History.Outcome recordFailure(History.Call call, Throwable error) {
    while (error instanceof CompletionException) {
      error = error.getCause();
    }
    call.message = error.getMessage();
    if (error instanceof FunctionException) {
      return History.Outcome.THROWN;
    }
    if (error instanceof PartialDeletionException) {
      return History.Outcome.UNKNOWN;
    }
    if (error instanceof OutcomeUnknownException unknown) {
      call.isForgotten = unknown.isForgotten();
      call.transactionId = call.isForgotten ? null : unknown.getTransactionId();
      return History.Outcome.UNKNOWN;
    }
    if (!(error instanceof NotAppliedException failure)) {
      call.message = error + " " + Arrays.stream(error.getStackTrace()).limit(4).toList();
      return History.Outcome.ERROR;
    }
    call.reason = failure.getReason().name();
    if (failure.getReason() == NotAppliedException.Reason.ALREADY_REFUSED) {
      call.firstReason = failure.getFirstReason() == null ? null : failure.getFirstReason().name();
      call.storedResult = failure.getStoredResult().map(History::summarizeValue).orElse(null);
    }
    call.failedKey = failure.getKey().map(History.RecordKey::fromKey).orElse(null);
    call.failures =
        failure.getFailedPreconditions().stream()
            .map(failed ->
                new History.Failure(
                    failed.index(),
                    failed.version(),
                    failed
                        .record()
                        .map(record -> History.summarizeValue(record.value()))
                        .orElse(null)))
            .toList();
    return History.Outcome.NOT_APPLIED;
  }

  private History.Outcome executeCall(
      History.Call call, TransactionOptions options, List<Generator.Step> steps) {
    boolean isBlocking = blockingClient != null;
    TransactionResult<?> result;
    switch (call.kind) {
      case "transaction" ->
          result =
              isBlocking
                  ? blockingClient.runTransaction(
                      options, tx -> ProgramRunner.runBlocking(call, steps, tx))
                  : asyncClient
                      .<Boolean>runTransaction(
                          options, tx -> ProgramRunner.runAsync(call, steps, tx))
                      .join();
      case "readOnly" ->
          result =
              isBlocking
                  ? blockingClient.runReadOnly(
                      options, tx -> ProgramRunner.runBlocking(call, steps, tx))
                  : asyncClient
                      .<Boolean>runReadOnly(options, tx -> ProgramRunner.runAsync(call, steps, tx))
                      .join();
      case "conditional" -> result = commitConditionally(call, options, steps);
      case "begin" -> {
        Supplier<Position> committer;
        if (isBlocking) {
          Transaction tx = blockingClient.beginTransaction(options);
          ProgramRunner.runBlocking(call, steps, tx);
          committer = tx::commit;
        } else {
          AsyncTransaction tx = asyncClient.beginTransaction(options);
          ProgramRunner.runAsync(call, steps, tx).join();
          committer = () -> tx.commit().join();
        }
        if (generator.drawPercent(10)) {
          return History.Outcome.ABANDONED;
        }
        call.position = committer.get().value();
        return call.getLastAttempt().marker != null
            ? History.Outcome.COMMITTED
            : History.Outcome.READ_ONLY;
      }
      case "deleteRange" -> {
        call.range = generator.createRange(generator.createPartition("ttl"), false);
        asyncClient.deleteRange(options, call.range.toQuery()).join();
        return History.Outcome.READ_ONLY;
      }
      case "deleteKey" -> {
        call.message =
            "deleted/"
                + (generator.drawPercent(3)
                    ? ""
                    : (IDEMPOTENCY_COUNTER.get() / 12 - generator.random.nextInt(3)) * 4 + 1);
        call.range = new History.Range(null, call.message, "", null, 0, false);
        if (call.message.endsWith("/")) {
          asyncClient.deleteIdempotencyKeys(options, call.message).join();
        } else {
          asyncClient.deleteIdempotencyKey(options, call.message).join();
        }
        return History.Outcome.READ_ONLY;
      }
      default -> {
        call.position = asyncClient.fetchLatestPosition(options).join().value();
        return History.Outcome.READ_ONLY;
      }
    }
    call.position = result.position().value();
    call.retryCount = result.retries().size();
    call.storedResult = result.storedResult().map(History::summarizeValue).orElse(null);
    return History.Outcome.valueOf(result.kind().name());
  }

  private TransactionResult<?> commitConditionally(
      History.Call call, TransactionOptions options, List<Generator.Step> steps) {
    History.Attempt attempt = createAttempt(call);
    Consumer<WriteOperations> writer =
        writes -> {
          steps.forEach(step -> applyWrite(step, attempt, writes));
          writeMarker(call, attempt, writes);
        };
    List<Precondition> preconditions =
        call.conditions.stream().map(JavaWorker::convertCondition).toList();
    return blockingClient != null
        ? blockingClient.commitConditionally(options, preconditions, writer)
        : asyncClient.commitConditionally(options, preconditions, writer).join();
  }
}
