package io.sealstore.checker.workload;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.checker.history.Operation;
import io.sealstore.checker.history.Operation.OperationType;
import io.sealstore.checker.history.Operation.Status;
import io.sealstore.checker.history.RestoredState;
import io.sealstore.checker.workload.Recorder.UnknownOutcome;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.ClientConnection;
import io.sealstore.client.ClientPool;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Runs clients against a cluster, in a new table, and records their history. */
public final class Workload implements AutoCloseable {
  private static final int THREAD_COUNT = 2;
  private static final int MAX_CONNECTION_COUNT = 16;
  private static final int FINAL_CLIENT_INDEX = -1;
  private static final Duration FINAL_READ_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /**
   * The load.
   *
   * @param rate the limit on the transactions per second of all clients together
   */
  public record Settings(int clientCount, int rate, long seed) {
    public Settings {
      if (clientCount < 1 || rate < 1) {
        throw new IllegalArgumentException(
            "clients=" + clientCount + " and rate=" + rate + " must be positive");
      }
    }
  }

  private final ClientPool pool;
  private final Recorder recorder = new Recorder();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<?>> clientTasks = new ArrayList<>();
  private volatile boolean isStopping;

  /** Starts the clients, which run until {@link #finishHistory}. */
  public Workload(ClientConfig config, Settings settings) {
    pool = ClientPool.open(config, THREAD_COUNT);
    List<ClientConnection> connections =
        Stream.generate(pool::createConnection).limit(MAX_CONNECTION_COUNT).toList();
    var seeds = new SplittableRandom(settings.seed());
    long intervalNanos = SECONDS.toNanos(settings.clientCount()) / settings.rate();
    for (int index = 0; index < settings.clientCount(); index++) {
      AsyncSealstoreClient client = connections.get(index % connections.size()).createClient();
      SplittableRandom random = seeds.split();
      var workloadClient = new WorkloadClient(index, client, recorder, random.split());
      clientTasks.add(
          threads.submit(() -> {
            while (!isStopping) {
              // Random intervals keep the clients from synchronizing after an outage.
              long nextNanos = System.nanoTime() + random.nextLong(2 * intervalNanos + 1);
              workloadClient.runRandomTransaction();
              NANOSECONDS.sleep(nextNanos - System.nanoTime());
            }
            return true;
          }));
    }
  }

  /** Returns the time on the clock of the history. */
  public long getElapsedNanos() {
    return recorder.getElapsedNanos();
  }

  /** Returns the operations so far. */
  public List<Operation> getHistory() {
    return List.copyOf(recorder.operations);
  }

  /**
   * Stops the clients, reads everything and looks up each unknown outcome again.
   *
   * @throws IOException if the cluster stays unavailable, or if nothing has committed, because such
   *     a history satisfies every promise
   */
  public void finishHistory() throws IOException, InterruptedException {
    isStopping = true;
    waitForTasks(clientTasks);
    AsyncSealstoreClient client = pool.createConnection().createClient();
    // The first read only waits for the cluster, so that the lookups do not time out.
    retryUntilAvailable(() -> readCounter(client));
    List<Callable<Boolean>> lookups = new ArrayList<>();
    for (UnknownOutcome outcome : recorder.unknownOutcomes) {
      lookups.add(() -> {
        RecordingClient.lookUpOutcome(client, outcome);
        return true;
      });
    }
    for (int start = 0; start < lookups.size(); start += clientTasks.size()) {
      int end = Math.min(lookups.size(), start + clientTasks.size());
      waitForTasks(threads.invokeAll(lookups.subList(start, end)));
    }
    retryUntilAvailable(() -> readCounter(client));
    retryUntilAvailable(() -> readTable(client));
    if (recorder.operations.stream()
        .noneMatch(operation -> operation.status() == Status.COMMITTED)) {
      throw new IOException(
          "none of the operationCount=" + recorder.operations.size() + " operations committed");
    }
  }

  /** Reads this workload's table from another cluster, into which a backup was restored. */
  public RestoredState readRestoredState(SealstoreClient client) {
    ListTable table = recorder.table;
    Map<Integer, List<Integer>> lists = new HashMap<>();
    client.scanTable(
        table.getName(),
        page ->
            page.stream()
                .map(table::decodeRecord)
                .forEach(list ->
                    lists.put(list.key(), Arrays.stream(list.elements()).boxed().toList())));
    return new RestoredState(
        lists, client.runReadOnly(view -> view.getCounter(table.getCounterKey())).value());
  }

  @Override
  public void close() {
    threads.shutdownNow();
    pool.close();
  }

  private void readCounter(AsyncSealstoreClient client)
      throws ExecutionException, InterruptedException {
    Attempt attempt = recorder.createAttempt();
    long invokeNanos = getElapsedNanos();
    long position = client.runReadOnly(attempt::readCounter).get().position().value();
    recordFinalOperations(List.of(attempt), OperationType.READ, invokeNanos, position);
  }

  private void readTable(AsyncSealstoreClient client)
      throws ExecutionException, InterruptedException {
    // An empty table has no pages, but still a final read.
    List<Attempt> pages = new ArrayList<>(List.of(recorder.createAttempt()));
    long invokeNanos = getElapsedNanos();
    long position =
        client
            .scanTable(
                TransactionOptions.DEFAULT,
                recorder.table.getName(),
                records -> {
                  pages.add(recorder.createAttempt());
                  pages.getLast().addRecords(records);
                  return completedFuture(true);
                })
            .get()
            .value();
    recordFinalOperations(pages, OperationType.FINAL_READ, invokeNanos, position);
  }

  private void recordFinalOperations(
      List<Attempt> attempts, OperationType type, long invokeNanos, long position) {
    long completeNanos = getElapsedNanos();
    for (Attempt attempt : attempts) {
      recorder.operations.add(
          attempt.createOperation(
              FINAL_CLIENT_INDEX, type, Status.READ_ONLY, invokeNanos, completeNanos, position));
    }
  }

  private interface FinalRead {
    void runRead() throws ExecutionException, InterruptedException;
  }

  private void retryUntilAvailable(FinalRead read) throws IOException, InterruptedException {
    long deadlineNanos = getElapsedNanos() + FINAL_READ_TIMEOUT.toNanos();
    while (true) {
      try {
        read.runRead();
        return;
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof NotAppliedException) || getElapsedNanos() > deadlineNanos) {
          throw new IOException("the final read failed: " + e.getCause(), e);
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private static void waitForTasks(List<? extends Future<?>> tasks) throws InterruptedException {
    try {
      for (Future<?> task : tasks) {
        task.get();
      }
    } catch (ExecutionException e) {
      throw new IllegalStateException("a client of the workload failed: " + e.getCause(), e);
    }
  }
}
