package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.Change;
import io.sealstore.client.CommittedTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.tools.admin.Polling;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/**
 * Contended puts, deletes and bounded counter updates in the tables {@code seat} and {@code hold}.
 * It records what each commit wrote, as the reference for the change feed and for restores.
 */
final class RecordedWorkload implements AutoCloseable {
  static final int COUNTER_COUNT = 4;
  private static final int THREAD_COUNT = 8;
  private static final int KEY_COUNT = 24;
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(ProcessCluster.TIMEOUT);

  /** What one transaction does. */
  private record Writes(Key seat, Key hold, boolean isDelete, Key counter, long delta, String id) {}

  private final SealstoreClient client;
  private final NavigableMap<Position, Writes> commits = new ConcurrentSkipListMap<>();
  private final AtomicBoolean isStopped = new AtomicBoolean();
  private final List<CompletableFuture<?>> threads = new ArrayList<>();

  RecordedWorkload(SealstoreClient client) {
    this.client = client;
    for (int index = 0; index < THREAD_COUNT; index++) {
      int seed = index;
      threads.add(CompletableFuture.runAsync(() -> runThread(seed), Thread::startVirtualThread));
    }
  }

  static Key getCounterKey(int index) {
    return Key.of("seat", "counter-" + index);
  }

  /** Returns a comparable form of one change. */
  static String formatChange(Position position, Change change) {
    return "%s %s %s %s %d"
        .formatted(
            position,
            change.kind(),
            change.key(),
            new String(change.value(), UTF_8),
            change.counterValue());
  }

  /** Waits for {@code count} further commits. */
  void waitForCommits(int count) throws Exception {
    int expectedCount = commits.size() + count;
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () ->
            Optional.of("commitCount=" + commits.size())
                .filter(_ -> commits.size() < expectedCount));
  }

  NavigableSet<Position> getPositions() {
    return commits.navigableKeySet();
  }

  /** Returns the index of a commit above {@code after} that shares the previous commit's entry. */
  int findSecondRecordOfEntry(Position after) {
    List<Position> positions = List.copyOf(commits.keySet());
    return IntStream.range(commits.headMap(after, true).size() + 1, positions.size())
        .filter(index -> positions.get(index).getOffset() == positions.get(index - 1).getOffset())
        .findFirst()
        .orElseThrow();
  }

  String getIdempotencyKey(Position position) {
    return Objects.requireNonNull(commits.get(position)).id();
  }

  /** Returns every commit in order. The workload must be closed. */
  List<CommittedTransaction> listTransactions() {
    Map<Key, Long> counters = new HashMap<>();
    List<CommittedTransaction> transactions = new ArrayList<>();
    commits.forEach((position, writes) -> {
      byte[] value = writes.id().getBytes(UTF_8);
      long sum = counters.merge(writes.counter(), writes.delta(), Long::sum);
      List<Change> changes =
          List.of(
              new Change(Change.Kind.PUT, writes.seat(), value, 0),
              writes.isDelete()
                  ? new Change(Change.Kind.DELETE, writes.hold(), new byte[0], 0)
                  : new Change(Change.Kind.PUT, writes.hold(), value, 0),
              new Change(Change.Kind.COUNTER, writes.counter(), new byte[0], sum));
      transactions.add(new CommittedTransaction(position, changes, Optional.empty()));
    });
    return transactions;
  }

  @Override
  public void close() {
    isStopped.set(true);
    threads.forEach(CompletableFuture::join);
  }

  private void runThread(int seed) {
    var random = new SplittableRandom(seed);
    for (int sequence = 0; !isStopped.get(); sequence++) {
      var writes =
          new Writes(
              Key.of("seat", "section-" + random.nextInt(KEY_COUNT)),
              Key.of("hold", "customer-" + random.nextInt(KEY_COUNT), "h" + random.nextInt(8)),
              random.nextInt(3) == 0,
              getCounterKey(random.nextInt(COUNTER_COUNT)),
              random.nextInt(-3, 3),
              seed + "/" + sequence);
      try {
        commits.put(commitWrites(writes), writes);
      } catch (NotAppliedException e) {
        if (e.getReason() != NotAppliedException.Reason.OUT_OF_BOUNDS) {
          throw e;
        }
      }
    }
  }

  private Position commitWrites(Writes writes) {
    byte[] value = writes.id().getBytes(UTF_8);
    return client
        .runTransaction(
            OPTIONS.withIdempotencyKey(writes.id()),
            transaction -> {
              var _ = transaction.get(writes.seat());
              transaction.put(writes.seat(), value);
              if (writes.isDelete()) {
                transaction.delete(writes.hold());
              } else {
                transaction.put(writes.hold(), value);
              }
              transaction.addToCounter(writes.counter(), writes.delta(), 0);
              return true;
            })
        .position();
  }
}
