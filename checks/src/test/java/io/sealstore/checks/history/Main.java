package io.sealstore.checks.history;

import io.sealstore.client.ClientConfig;
import io.sealstore.client.ClientConnection;
import io.sealstore.client.ClientPool;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.SealstoreException;
import io.sealstore.client.TransactionOptions;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** Starts a cluster, runs clients during faults, and checks their history. */
public final class Main {
  interface Task {
    void run() throws Exception;
  }

  static final JsonMapper JSON = JsonMapper.builder().build();
  static final Map<String, String> OPTIONS = new HashMap<>();
  static final History HISTORY = new History();
  private static final long START_NANOS = System.nanoTime();
  static final Map<String, Integer> EVENT_COUNTS = new ConcurrentSkipListMap<>();
  private static final List<Thread> WORKERS = new ArrayList<>();
  static volatile boolean isRunning = true;
  static volatile boolean hasViolation;
  static Path distributionDirectory;
  static Path workDirectory;
  static String launcher;
  static Cluster cluster;

  static int getOption(String name, int defaultValue) {
    return Integer.parseInt(OPTIONS.getOrDefault(name, "" + defaultValue));
  }

  static double toSeconds(long nanos) {
    return (nanos - START_NANOS) / 1e9;
  }

  static int countEvent(String name) {
    return EVENT_COUNTS.merge(name, 1, Integer::sum);
  }

  static void sleepMillis(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  static void printLine(String text) {
    String printable =
        text.replaceAll("z{1000}", "z*")
            .chars()
            .limit(9000)
            .mapToObj(
                code -> code < 32 || code > 126 ? "\\x%02x".formatted(code) : "" + (char) code)
            .collect(Collectors.joining());
    System.out.printf("%7.2f %s%n", toSeconds(System.nanoTime()), printable);
  }

  static void reportViolation(String kind, String detail) {
    hasViolation |= !kind.startsWith("NOTE");
    if (countEvent(kind) <= 3) {
      printLine("VIOLATION " + kind + " " + detail);
    }
  }

  static Thread startThread(Task task) {
    return Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            task.run();
          } catch (Throwable e) {
            e.printStackTrace();
            reportViolation("HARNESS_ERROR", "" + e);
          }
        });
  }

  private static void startWorker(int meanDelayMillis, Task task) {
    WORKERS.add(
        startThread(() -> {
          while (isRunning) {
            task.run();
            if (ThreadLocalRandom.current().nextBoolean()) {
              sleepMillis(ThreadLocalRandom.current().nextInt(4 * meanDelayMillis + 1));
            }
          }
        }));
  }

  public static void main(String[] arguments) {
    distributionDirectory = Path.of(arguments[0]);
    workDirectory = Path.of(arguments[1]);
    launcher = distributionDirectory + "/bin/sealstore";
    for (int index = 2; index < arguments.length; index++) {
      OPTIONS.put(arguments[index].split("=", -1)[0], arguments[index].split("=", -1)[1]);
    }
    try {
      runTest();
    } catch (Throwable e) {
      e.printStackTrace();
      Runtime.getRuntime().halt(2);
    }
    printLine(hasViolation ? "RESULT: violations" : "RESULT: no violation");
    Runtime.getRuntime().halt(hasViolation ? 1 : 0);
  }

  static boolean usesTypescript() {
    return getOption("typescript", 1) == 1;
  }

  private static void startClients(ClientConfig config, Random seeds) throws Exception {
    int delayMillis = getOption("delay", 20);
    String addresses =
        cluster.findNodes("gateway").stream()
            .map(node -> node.host + ":" + node.getPort())
            .collect(Collectors.joining(","));
    startJavaClients(config, seeds, delayMillis, addresses);
    startFillerWorkers(config);
    for (int index = 0; index < getOption("keyfiller", 0); index++) {
      startKeyFiller(SealstoreClient.connect(config));
    }
    ClientPool pool = ClientPool.open(config, 2);
    int connectionCount = getOption("connections", 6);
    for (int connectionIndex = 0; connectionIndex < connectionCount; connectionIndex++) {
      ClientConnection connection = pool.createConnection();
      // Many connections carry about the load of a few.
      for (int clientIndex = 0; clientIndex < (connectionCount > 20 ? 1 : 3); clientIndex++) {
        JavaWorker worker =
            new JavaWorker(seeds.nextLong(), null, connection.createClient(), new AtomicLong());
        startWorker(
            connectionCount > 20 ? delayMillis * connectionCount / 20 : delayMillis,
            () -> worker.runCall("mixed"));
      }
    }
    startWorker(
        150,
        () -> {
          ClientConnection connection = pool.createConnection();
          JavaWorker worker =
              new JavaWorker(seeds.nextLong(), null, connection.createClient(), new AtomicLong());
          Future<?> closing =
              CompletableFuture.runAsync(
                  connection::close,
                  CompletableFuture.delayedExecutor(seeds.nextInt(100), TimeUnit.MILLISECONDS));
          while (!closing.isDone()) {
            worker.runCall("mixed");
          }
        });
    for (int index = 0; index < 8; index++) {
      startWorker(delayMillis, new HttpWorker(seeds.nextLong())::runCall);
    }
    for (int index = 0; index < 3; index++) {
      startWorker(delayMillis, new ScriptWorker(seeds.nextLong(), "python")::runCall);
    }
    if (usesTypescript()) {
      for (int index = 0; index < 3; index++) {
        startWorker(delayMillis, new ScriptWorker(seeds.nextLong(), "typescript")::runCall);
      }
    }
  }

  private static void startJavaClients(
      ClientConfig config, Random seeds, int delayMillis, String addresses) throws Exception {
    for (int clientIndex = 0; clientIndex < 6; clientIndex++) {
      SealstoreClient client =
          SealstoreClient.connect(
              clientIndex % 2 == 0
                  ? config
                  : Cluster.usesTls()
                      ? ClientConfig.ofGateways(addresses, workDirectory.resolve("credentials"))
                      : ClientConfig.ofGateways(addresses));
      AtomicLong ownPosition = new AtomicLong();
      List<String> profiles =
          switch (clientIndex) {
            case 0 -> Collections.nCopies(8, "mixed");
            case 1 -> Collections.nCopies(60, "long");
            case 2 ->
                Stream.concat(
                        Stream.of("bulk", "bulk", "mixed"),
                        Collections.nCopies(2 * getOption("large", 1), "large").stream())
                    .toList();
            default -> List.of("mixed");
          };
      for (String profile : profiles) {
        JavaWorker worker =
            new JavaWorker(seeds.nextLong(), client, client.getAsyncClient(), ownPosition);
        startWorker(
            profile.equals("large") ? 900 : profile.equals("bulk") ? 400 : delayMillis,
            () -> worker.runCall(profile));
      }
    }
  }

  private static void startFillerWorkers(ClientConfig config) throws Exception {
    if (OPTIONS.containsKey("filler")) {
      // Unrecorded writes to another table, which make replay evict generations of its conflict
      // table.
      SealstoreClient client = SealstoreClient.connect(config);
      for (int index = 0; index < 2; index++) {
        startWorker(
            20,
            () -> {
              String partition = "p" + ThreadLocalRandom.current().nextInt(8);
              try {
                client.runTransaction(tx -> {
                  for (int number = 0; number < getOption("filler", 0); number++) {
                    tx.put(
                        io.sealstore.Key.of("filler", partition, "filler-sort-key-" + number),
                        new byte[getOption("fillerbytes", 0)]);
                  }
                  return true;
                });
                countEvent("filler commits");
              } catch (SealstoreException e) {
                sleepMillis(50);
              }
            });
      }
    }
  }

  /** Fills the readers with unrecorded idempotency keys, which expire and are never evicted. */
  private static void startKeyFiller(SealstoreClient client) {
    startWorker(
        20,
        () -> {
          IdempotencyKey key =
              IdempotencyKey.of("filler/" + UUID.randomUUID()).withLifetime(Duration.ofSeconds(75));
          try {
            client.runTransaction(
                TransactionOptions.DEFAULT.withIdempotencyKey(key),
                tx -> {
                  tx.put(io.sealstore.Key.of("filler", "keyed"), new byte[0]);
                  tx.setStoredResult(Generator.createValue(key.name(), 60_000));
                  return true;
                });
            countEvent("filler keys");
          } catch (SealstoreException e) {
            sleepMillis(200);
          }
        });
  }

  private static void runTest() throws Exception {
    printLine("options=" + OPTIONS + " startTime=" + Instant.now());
    cluster = new Cluster();
    cluster.startCluster();
    restoreCluster();
    printLine("the cluster serves");
    Random seeds = new Random(getOption("seed", 1));
    ClientConfig config = ClientConfig.load(cluster.clusterFile);
    if (getOption("rate", 0) == 1) {
      RateLoad.runTest(cluster, config);
      return;
    }
    SealstoreClient observer = SealstoreClient.connect(config);
    SealstoreClient feedClient = SealstoreClient.connect(config);
    Generator generator = new Generator(seeds.nextLong());
    startThread(() -> Observers.followMainFeed(feedClient));
    startThread(() -> Observers.followEvents(generator));
    Metrics.startScraping(cluster);
    if (getOption("feeds", 0) == 1) {
      NamedFeeds.startConsumers(observer, seeds);
    }
    JavaWorker loader = new JavaWorker(1, observer, observer.getAsyncClient(), new AtomicLong());
    for (var program : ProfilePrograms.createLoadPrograms()) {
      for (int count = 0; !loader.commitProgram(program); count++) {
        if (count == 300) {
          throw new IllegalStateException("the load of the cold tables failed");
        }
        sleepMillis(100);
      }
    }
    printLine("the cold tables are loaded");
    startClients(config, seeds);
    if (Nemesis.usesSingleFaults()) {
      Probes.startProbes(config);
    }
    startObservers(seeds, observer, generator);
    Nemesis nemesis = new Nemesis(cluster, getOption("seed", 1));
    nemesis.injectFaults(System.nanoTime() + getOption("seconds", 120) * 1_000_000_000L);
    if (!cluster.waitUntilReplicated(150)) {
      reportViolation(
          "NO_RECOVERY", "the cluster is not fully replicated 150 s after the last fault");
    }
    sleepMillis(2000);
    stopClients(observer);
    scanFinalState(observer);
    checkNodes();
    checkHistory(nemesis);
  }

  private static void restoreCluster() throws Exception {
    if (getOption("restored", 0) == 1) {
      try (SealstoreClient client =
          SealstoreClient.connect(ClientConfig.load(cluster.clusterFile))) {
        client.runTransaction(tx -> {
          tx.put(io.sealstore.Key.of("filler", "first"), new byte[1]);
          return true;
        });
      }
      cluster.runCommand(60, "backup", "--to", workDirectory + "/data/first-backup");
      cluster.stopNodes(cluster.nodes, false);
      for (Cluster.Node node : cluster.nodes) {
        Cluster.runShell("rm -rf '" + cluster.getDataDirectory(node) + "'");
        cluster.startNode(node);
      }
      cluster.runCommand(120, "bootstrap");
      cluster.waitUntilReplicated(120);
      printLine(
          "restore="
              + cluster.runCommand(200, "restore", "--from", workDirectory + "/data/first-backup"));
    }
  }

  private static void startObservers(Random seeds, SealstoreClient observer, Generator generator)
      throws Exception {
    HttpWorker httpScanner = new HttpWorker(seeds.nextLong());
    ScriptWorker typescriptScanner = usesTypescript() ? new ScriptWorker(0, "typescript") : null;
    if (usesTypescript()) {
      startThread(() ->
          Observers.followTypescriptFeed(
              new ScriptWorker(0, "typescript"), observer.getAsyncClient().getLogId()));
    }
    startWorker(
        getOption("scans", 2000),
        () -> {
          String table =
              generator.selectElement(List.of("archive", "shelf", "lease", "lease", "cold", "kv"));
          switch (generator.random.nextInt(usesTypescript() && !table.equals("archive") ? 3 : 2)) {
            case 0 ->
                Observers.scanTables(
                    observer, List.of(table, "hot"), generator.drawPercent(30) ? 100 : 0);
            case 1 -> httpScanner.scanTable(table);
            default -> typescriptScanner.scanTable(table);
          }
        });
    startWorker(500, () -> Observers.replayFeed(observer, generator));
    startWorker(
        700,
        () ->
            Observers.scanTables(
                observer,
                generator.drawPercent(25)
                    ? List.of("#" + generator.selectTable())
                    : generator.drawPercent(4) ? Generator.TABLES : List.of("hot", "kv", "ttl"),
                generator.drawPercent(30) ? 300 : 0));
    for (int index = 0; index < 6; index++) {
      startWorker(
          0,
          () -> {
            History.Call call = JavaWorker.UNRESOLVED_CALLS.poll(200, TimeUnit.MILLISECONDS);
            if (call != null
                && call.id % 4 != 0
                && !Observers.resolveOutcome(observer, call, generator.drawPercent(30))) {
              JavaWorker.UNRESOLVED_CALLS.add(call);
              sleepMillis(20);
            }
          });
    }
  }

  private static void stopClients(SealstoreClient observer) throws Exception {
    isRunning = false;
    long deadlineMillis = System.currentTimeMillis() + 90000;
    for (Thread worker : WORKERS) {
      worker.join(Math.max(1, deadlineMillis - System.currentTimeMillis()));
    }
    printLine("the clients have stopped");
    try (ExecutorService executor = Executors.newFixedThreadPool(200)) {
      for (History.Call call : HISTORY.calls) {
        if (call.transactionId != null) {
          var _ =
              executor.submit(() -> {
                if (!Observers.resolveOutcome(observer, call, false)) {
                  reportViolation("OUTCOME_UNRESOLVED", "" + call);
                }
                return null;
              });
        }
      }
    }
    sleepMillis(3000);
    printLine("the outcomes are resolved");
  }

  private static void scanFinalState(SealstoreClient observer) throws Exception {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (String table : Generator.TABLES) {
        var _ = executor.submit(() -> Observers.scanTables(observer, List.of("#" + table), 0));
      }
    }
    for (int count = 0; count < 5 && HISTORY.finalScan == null; count++) {
      HISTORY.finalScan =
          Observers.scanTables(
              observer, Stream.concat(Generator.TABLES.stream(), Stream.of("mark")).toList(), 0);
    }
    for (int count = 0;
        count < 900 && Observers.mainFeedPosition < HISTORY.finalScan.call().position;
        count++) {
      sleepMillis(100);
    }
    if (Observers.mainFeedPosition < HISTORY.finalScan.call().position) {
      reportViolation("FEED_STALLED", "position=" + Observers.mainFeedPosition);
    }
    printLine("the final scan has ended");
  }

  private static void checkNodes() throws Exception {
    var verification = cluster.runCommand(60, "log", "verify");
    if (!verification.path("consistent").asBoolean(true)) {
      reportViolation("LOG_INCONSISTENT", "" + verification);
    }
    Metrics.checkMetrics(cluster);
    printLine(
        "log consistent="
            + verification.path("consistent")
            + " complete="
            + verification.path("complete")
            + " epoch="
            + cluster.runCommand(20, "status").path("epoch"));
    cluster.stopNodes(cluster.nodes, false);
    checkNodeLogs();
  }

  static void checkNodeLogs() throws Exception {
    for (Cluster.Node node : cluster.nodes) {
      for (String line :
          Files.readAllLines(
              workDirectory.resolve("logs").resolve(node.id + ".log"),
              StandardCharsets.ISO_8859_1)) {
        if (VolatileDisks.isEnabled()
            && line.matches(
                ".*(Input/output error|Read-only file system|No space left|Structure needs cleaning|Incarnation failed).*")
            && !line.contains("Illegal")) {
          countEvent("logged disk errors");
        } else if ((line.contains(" ERROR ") && !line.contains("The disk is full"))
            || line.matches("(java|io)\\.[\\w.]+(Exception|Error).*")
            || line.contains("diverge")) {
          reportViolation(
              line.contains("Connection reset by peer") ? "NOTE_UNHANDLED_RESET" : "NODE_ERROR",
              node + ": " + line);
        }
      }
    }
    VolatileDisks.printCounts();
  }

  private static void checkHistory(Nemesis nemesis) throws Exception {
    Checker checker = new Checker(HISTORY).checkHistory();
    printLine(
        "callCount="
            + HISTORY.calls.size()
            + " "
            + checker.counts.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith("calls "))
                .map(entry -> entry.toString().substring(6))
                .toList());
    printLine(
        "checked="
            + checker.counts.entrySet().stream()
                .filter(entry -> !entry.getKey().startsWith("calls "))
                .toList());
    checker.violations.forEach((kind, details) -> {
      printLine("violation kind=" + kind + " count=" + details.size());
      details.stream()
          .limit(kind.startsWith("NOTE") ? 1 : 3)
          .forEach(detail -> reportViolation(kind, detail));
    });
    printLine(
        "faultCount="
            + nemesis.faultCounts.values().stream().mapToInt(count -> count).sum()
            + " faults="
            + nemesis.faultCounts
            + " events="
            + EVENT_COUNTS);
    if (getOption("planted", 0) == 1) {
      PlantedAnomalies.checkDetection(HISTORY, checker);
    }
  }
}
