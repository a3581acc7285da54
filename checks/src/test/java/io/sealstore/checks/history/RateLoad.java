package io.sealstore.checks.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.ClientConnection;
import io.sealstore.client.ClientPool;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Precondition;
import io.sealstore.client.ReadMode;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.VersionedRecord;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.transaction.Priority;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayList;

/**
 * A closed-loop load of small transactions at the highest rate, with a checker of version chains,
 * snapshots, real time and counters.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback starts the next call.
final class RateLoad {
  static final int KEY_COUNT = Main.getOption("registers", 50000);
  static final int COUNTER_COUNT = 256;
  static final int HOT_KEY_COUNT = 200;
  static final int PARTITION_SIZE = Main.getOption("partition", 20);
  static final int VALUE_BYTES = Main.getOption("valuebytes", 8);
  static final Key[] KEYS = new Key[KEY_COUNT];
  static final Key[] COUNTERS = new Key[COUNTER_COUNT];

  /**
   * Per key: (position, read version, written count) of commits, and (snapshot, version, count) of
   * reads.
   */
  static final LongArrayList[] WRITES = new LongArrayList[KEY_COUNT];

  static final LongArrayList[] READS = new LongArrayList[KEY_COUNT];
  static final AtomicLongArray ADDITION_COUNTS = new AtomicLongArray(COUNTER_COUNT);
  static final AtomicLongArray UNRESOLVED_COUNTS = new AtomicLongArray(COUNTER_COUNT);
  static final Set<Integer> UNCERTAIN_KEYS = ConcurrentHashMap.newKeySet();
  static final AtomicLong ACKNOWLEDGED_POSITION = new AtomicLong();
  static final AtomicLong COMMIT_COUNT = new AtomicLong();
  static final AtomicLong NEW_CLIENT_COUNT = new AtomicLong();
  static final AtomicLong READ_COUNT = new AtomicLong();
  static final AtomicInteger ACTIVE_COUNT = new AtomicInteger();
  static final int NEW_CLIENT_PERCENT = Main.getOption("churn", 30);
  static final int BLIND_PERCENT = Main.getOption("blind", 30);
  static final int READ_PERCENT = Main.getOption("reads", 0);

  static final class Attempt {
    int[] keys = {};
    long[] versions = new long[2];
    long[] counts = new long[2];
    int counter;
    long minimumPosition;
  }

  static byte[] encodeLong(long value) {
    return ByteBuffer.allocate(VALUE_BYTES).putLong(value).array();
  }

  static long decodeCount(Optional<VersionedRecord> record) {
    return record.map(found -> ByteBuffer.wrap(found.value()).getLong()).orElse(0L);
  }

  static long getVersion(Optional<VersionedRecord> record) {
    return record.map(VersionedRecord::version).orElse(0L);
  }

  static void startLoad(ClientConfig config) {
    for (int index = 0; index < KEY_COUNT; index++) {
      KEYS[index] = Key.of("register", "p" + index / PARTITION_SIZE, "%07d".formatted(index));
      WRITES[index] = new LongArrayList();
      READS[index] = new LongArrayList();
    }
    for (int index = 0; index < COUNTER_COUNT; index++) {
      COUNTERS[index] = Key.of("total", "c" + index, "");
    }
    try (SealstoreClient loader = SealstoreClient.connect(config)) {
      TransactionOptions options =
          TransactionOptions.DEFAULT
              .withTimeout(Duration.ofSeconds(60))
              .withPriority(Priority.HIGH);
      for (int start = 0; start < KEY_COUNT; start += 1000) {
        List<Key> keys = List.of(KEYS).subList(start, Math.min(KEY_COUNT, start + 1000));
        long position =
            loader
                .runTransaction(
                    options,
                    tx -> {
                      keys.forEach(key -> tx.put(key, encodeLong(1)));
                      return true;
                    })
                .position()
                .value();
        for (int index = 0; index < keys.size(); index++) {
          appendRow(WRITES[start + index], position, 0, 1);
        }
      }
    }
    ClientPool pool = ClientPool.open(config, Main.getOption("threads", 2));
    int connectionCount = Main.getOption("connections", 12);
    for (int index = 0; index < connectionCount; index++) {
      ClientConnection connection = pool.createConnection();
      for (int count = 0;
          count < Math.max(1, Main.getOption("sessions", 4800) / connectionCount);
          count++) {
        ACTIVE_COUNT.incrementAndGet();
        runCall(connection, connection.createClient());
      }
    }
  }

  static void recordCommit(Attempt attempt, long position) {
    if (position <= attempt.minimumPosition) {
      Main.reportViolation(
          "REAL_TIME_ORDER",
          "position=" + position + " acknowledgedPosition=" + attempt.minimumPosition);
    }
    ACKNOWLEDGED_POSITION.accumulateAndGet(position, Math::max);
    COMMIT_COUNT.incrementAndGet();
    ADDITION_COUNTS.incrementAndGet(attempt.counter);
    for (int index = 0; index < attempt.keys.length; index++) {
      appendRow(
          WRITES[attempt.keys[index]],
          position,
          attempt.versions[index],
          attempt.counts[index] + 1);
    }
  }

  static void appendRow(LongArrayList list, long first, long second, long third) {
    synchronized (list) {
      list.addLong(first);
      list.addLong(second);
      list.addLong(third);
    }
  }

  static void runCall(ClientConnection connection, AsyncSealstoreClient ownClient) {
    if (!Main.isRunning) {
      ACTIVE_COUNT.decrementAndGet();
      return;
    }
    ThreadLocalRandom random = ThreadLocalRandom.current();
    boolean isNewClient = random.nextInt(100) < NEW_CLIENT_PERCENT;
    AsyncSealstoreClient client = isNewClient ? connection.createClient() : ownClient;
    TransactionOptions options =
        TransactionOptions.DEFAULT.withTimeout(
            Duration.ofMillis(random.nextInt(10) == 0 ? 300 + random.nextInt(1500) : 10_000));
    Attempt attempt = new Attempt();
    attempt.counter = random.nextInt(COUNTER_COUNT);
    attempt.minimumPosition = ACKNOWLEDGED_POSITION.get();
    int first = random.nextInt(100) < 3 ? random.nextInt(HOT_KEY_COUNT) : random.nextInt(KEY_COUNT);
    int second = (first + 1 + random.nextInt(KEY_COUNT - 1)) % KEY_COUNT;
    int kind =
        random.nextInt(100) < READ_PERCENT
            ? 4 + random.nextInt(2)
            : random.nextInt(100) < BLIND_PERCENT ? 0 : 1 + random.nextInt(4);
    if (kind == 5) {
      scanPartition(connection, ownClient, client, options, first);
      return;
    }
    List<Key> keys = List.of(KEYS[first], KEYS[second]);
    Consumer<List<Optional<VersionedRecord>>> recorder =
        records -> {
          for (int index = 0; index < 2; index++) {
            attempt.versions[index] = getVersion(records.get(index));
            attempt.counts[index] = decodeCount(records.get(index));
          }
        };
    Consumer<WriteOperations> writer =
        operations -> {
          for (int index = 0; index < attempt.keys.length; index++) {
            operations.put(keys.get(index), encodeLong(attempt.counts[index] + 1));
          }
          operations.addToCounter(COUNTERS[attempt.counter], 1, 0);
        };
    if (kind != 0) {
      attempt.keys = new int[] {first, second};
    }
    CompletableFuture<? extends TransactionResult<?>> call =
        startCall(random, client, options, attempt, kind, keys, recorder, writer);
    recordCompletion(connection, ownClient, isNewClient, attempt, kind, call);
  }

  private static CompletableFuture<? extends TransactionResult<?>> startCall(
      ThreadLocalRandom random,
      AsyncSealstoreClient client,
      TransactionOptions options,
      RateLoad.Attempt attempt,
      int kind,
      List<Key> keys,
      Consumer<List<Optional<VersionedRecord>>> recorder,
      Consumer<WriteOperations> writer) {
    CompletableFuture<? extends TransactionResult<?>> call =
        switch (kind) {
          case 0 ->
              client.runTransaction(
                  options,
                  tx -> {
                    writer.accept(tx);
                    return CompletableFuture.completedFuture(true);
                  });
          case 1, 2 ->
              client.runTransaction(
                  options,
                  tx ->
                      tx.getRecords(keys)
                          .thenApply(records -> {
                            recorder.accept(records);
                            writer.accept(tx);
                            return true;
                          }));
          case 3 ->
              client
                  .runReadOnly(options.withReadMode(ReadMode.STALE), tx -> tx.getRecords(keys))
                  .thenCompose(result -> {
                    recorder.accept(result.value());
                    return client.commitConditionally(
                        options,
                        List.of(
                            Precondition.ofVersion(keys.get(0), attempt.versions[0]),
                            Precondition.ofVersion(keys.get(1), attempt.versions[1])),
                        writer);
                  });
          default ->
              random.nextBoolean()
                  ? client.runReadOnly(
                      options,
                      tx ->
                          tx.getRecords(keys)
                              .thenApply(records -> {
                                recorder.accept(records);
                                return true;
                              }))
                  : client.runTransaction(
                      options,
                      tx ->
                          tx.getRecords(keys)
                              .thenApply(records -> {
                                recorder.accept(records);
                                return true;
                              }));
        };
    return call;
  }

  private static void recordCompletion(
      ClientConnection connection,
      AsyncSealstoreClient ownClient,
      boolean isNewClient,
      RateLoad.Attempt attempt,
      int kind,
      CompletableFuture<? extends TransactionResult<?>> call) {
    call.whenComplete((result, error) -> {
      Throwable cause = error instanceof CompletionException ? error.getCause() : error;
      if (cause == null && kind == 4) {
        long snapshot = result.position().value();
        if (snapshot < attempt.minimumPosition) {
          Main.reportViolation(
              "STALE_READ",
              "snapshot=" + snapshot + " acknowledgedPosition=" + attempt.minimumPosition);
        }
        for (int index = 0; index < 2; index++) {
          appendRow(
              READS[attempt.keys[index]], snapshot, attempt.versions[index], attempt.counts[index]);
        }
        READ_COUNT.incrementAndGet();
      } else if (cause == null) {
        recordCommit(attempt, result.position().value());
        if (isNewClient) {
          NEW_CLIENT_COUNT.incrementAndGet();
        }
      } else if (cause instanceof OutcomeUnknownException unknown) {
        Main.countEvent("unknown outcomes");
        resolveOutcome(connection, ownClient, attempt, unknown.getTransactionId(), 0);
        return;
      } else if (cause instanceof NotAppliedException refusal) {
        Main.countEvent("" + refusal.getReason());
      } else {
        Main.reportViolation("UNEXPECTED_EXCEPTION", "" + cause);
      }
      if (cause == null) {
        runCall(connection, ownClient);
      } else {
        connection
            .getEventLoop()
            .schedule(() -> runCall(connection, ownClient), 20, TimeUnit.MILLISECONDS);
      }
    });
  }

  /** Every key exists, so a scan must return its whole partition. */
  static void scanPartition(
      ClientConnection connection,
      AsyncSealstoreClient ownClient,
      AsyncSealstoreClient client,
      TransactionOptions options,
      int keyIndex) {
    long minimumPosition = ACKNOWLEDGED_POSITION.get();
    int start = keyIndex - keyIndex % PARTITION_SIZE;
    client
        .runReadOnly(
            options,
            tx -> tx.scan(ScanQuery.ofPartition("register", "p" + keyIndex / PARTITION_SIZE)))
        .whenComplete((result, error) -> {
          if (error != null) {
            if ((error instanceof CompletionException ? error.getCause() : error)
                instanceof NotAppliedException refusal) {
              Main.countEvent("" + refusal.getReason());
            } else {
              Main.reportViolation("UNEXPECTED_EXCEPTION", "" + error);
            }
            connection
                .getEventLoop()
                .schedule(() -> runCall(connection, ownClient), 20, TimeUnit.MILLISECONDS);
            return;
          }
          List<VersionedRecord> records = result.value().records();
          long snapshot = result.position().value();
          if (snapshot < minimumPosition) {
            Main.reportViolation(
                "STALE_READ", "snapshot=" + snapshot + " acknowledgedPosition=" + minimumPosition);
          }
          if (!records.stream()
              .map(VersionedRecord::key)
              .toList()
              .equals(
                  Arrays.asList(KEYS)
                      .subList(start, Math.min(KEY_COUNT, start + PARTITION_SIZE)))) {
            Main.reportViolation(
                "SCAN_INCOMPLETE",
                "snapshot=" + snapshot + " start=" + start + " recordCount=" + records.size());
          } else {
            appendRow(
                READS[keyIndex],
                snapshot,
                records.get(keyIndex - start).version(),
                decodeCount(Optional.of(records.get(keyIndex - start))));
          }
          READ_COUNT.incrementAndGet();
          runCall(connection, ownClient);
        });
  }

  /** Records every tenth key of a table scan as a read. */
  static void scanTable(SealstoreClient client) {
    BitSet seenKeys = new BitSet();
    List<long[]> rows = new ArrayList<>();
    try {
      long snapshot =
          client
              .scanTable(
                  "register",
                  page ->
                      page.forEach(record -> {
                        int index =
                            Integer.parseInt(new String(record.key().getSortKeyBytes(), UTF_8));
                        if (seenKeys.get(index)) {
                          Main.reportViolation("TABLE_SCAN_DUPLICATE", "key=" + record.key());
                        }
                        seenKeys.set(index);
                        if (ThreadLocalRandom.current().nextInt(10) == 0) {
                          rows.add(
                              new long[] {
                                index, record.version(), decodeCount(Optional.of(record))
                              });
                        }
                      }))
              .value();
      if (seenKeys.cardinality() != KEY_COUNT) {
        Main.reportViolation(
            "TABLE_SCAN", "snapshot=" + snapshot + " recordCount=" + seenKeys.cardinality());
      }
      for (long[] row : rows) {
        appendRow(READS[(int) row[0]], snapshot, row[1], row[2]);
      }
      Main.countEvent("table scans");
    } catch (NotAppliedException e) {
      Main.countEvent("table scan " + e.getReason());
    }
  }

  static void resolveOutcome(
      ClientConnection connection,
      AsyncSealstoreClient client,
      Attempt attempt,
      String id,
      int failureCount) {
    client
        .resolveOutcome(TransactionOptions.DEFAULT, id)
        .whenComplete((position, error) -> {
          if (error != null && failureCount < 20) {
            connection
                .getEventLoop()
                .schedule(
                    () -> resolveOutcome(connection, client, attempt, id, failureCount + 1),
                    200,
                    TimeUnit.MILLISECONDS);
            return;
          }
          if (error != null) {
            Main.reportViolation("OUTCOME_UNRESOLVED", "" + error);
            UNRESOLVED_COUNTS.incrementAndGet(attempt.counter);
            for (int key : attempt.keys) {
              UNCERTAIN_KEYS.add(key);
            }
          } else if (position.isPresent()) {
            Main.countEvent("resolved as committed");
            recordCommit(attempt, position.get().value());
          }
          runCall(connection, client);
        });
  }

  static void runTest(Cluster cluster, ClientConfig config) throws Exception {
    SealstoreClient observer = SealstoreClient.connect(config);
    Metrics.startScraping(cluster);
    startLoad(config);
    Thread scanner =
        Main.startThread(() -> {
          while (Main.isRunning) {
            Main.sleepMillis(Main.getOption("scans", 2000) * 2L);
            scanTable(observer);
          }
        });
    startRateReports();
    RateSales sales = new RateSales(config);
    RateFeed feed = new RateFeed(SealstoreClient.connect(config));
    DelayedCopies delayed = Main.getOption("delayed", 0) == 1 ? new DelayedCopies(cluster) : null;
    Nemesis nemesis = new Nemesis(cluster, Main.getOption("seed", 1));
    long deadlineNanos = System.nanoTime() + Main.getOption("seconds", 120) * 1_000_000_000L;
    while (System.nanoTime() < deadlineNanos
        && NEW_CLIENT_COUNT.get() < Main.getOption("clients", Integer.MAX_VALUE)) {
      nemesis.injectFaults(
          Math.min(
              deadlineNanos, System.nanoTime() + (delayed == null ? 900 : 30) * 1_000_000_000L));
    }
    Main.isRunning = false;
    if (!cluster.waitUntilReplicated(150)) {
      Main.reportViolation("NO_RECOVERY", "");
    }
    for (int count = 0; count < 900 && ACTIVE_COUNT.get() > 0; count++) {
      Main.sleepMillis(100);
    }
    if (ACTIVE_COUNT.get() > 0) {
      Main.reportViolation("CALLS_HANG", "count=" + ACTIVE_COUNT);
    }
    scanner.join(60_000);
    sales.waitForWorkers();
    feed.waitForLatestPosition();
    sales.checkPayments(observer);
    Metrics.checkMetrics(cluster);
    if (delayed != null) {
      delayed.releaseAndCheck(observer, false);
    }
    Main.printLine("violationCount=" + RateChecker.checkHistory(observer, false));
    var verification = cluster.runCommand(90, "log", "verify");
    if (!verification.path("consistent").asBoolean(true)) {
      Main.reportViolation("LOG_INCONSISTENT", "" + verification);
    }
    Main.printLine(
        "log consistent="
            + verification.path("consistent")
            + " complete="
            + verification.path("complete")
            + " epoch="
            + cluster.runCommand(20, "status").path("epoch"));
    RateChecker.checkRecovery(cluster, config, observer, delayed, sales);
    cluster.stopNodes(cluster.nodes, false);
    Main.checkNodeLogs();
    Main.printLine("checked=" + RateSales.COUNTS);
    Main.printLine(
        "commitCount="
            + COMMIT_COUNT
            + " readCount="
            + READ_COUNT
            + " newClientCount="
            + NEW_CLIENT_COUNT
            + " faultCount="
            + nemesis.faultCounts.values().stream().mapToInt(count -> count).sum()
            + " faults="
            + nemesis.faultCounts
            + " events="
            + Main.EVENT_COUNTS);
  }

  private static void startRateReports() throws Exception {
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          for (long last = 0; Main.isRunning; ) {
            Main.sleepMillis(20_000);
            long now = COMMIT_COUNT.get() + RateSales.getCounter("commits").sum();
            Main.printLine(
                "commitsPerSecond="
                    + (now - last) / 20
                    + " readCount="
                    + READ_COUNT
                    + " newClientCount="
                    + NEW_CLIENT_COUNT);
            last = now;
          }
        });
  }
}
