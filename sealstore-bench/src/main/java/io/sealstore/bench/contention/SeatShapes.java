package io.sealstore.bench.contention;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import io.sealstore.protocol.transaction.Priority;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/** The shapes in which transactions hold seats that they find free. */
final class SeatShapes {
  private static final int BOOKER_COUNT = 200;
  private static final int HOLDS_PER_BOOKER = 3;
  private static final int SEATS_PER_HOLD = 2;
  private static final int HOT_SEAT_COUNT = 10;
  private static final int VISITS_PER_SEAT_AND_SECOND = 800;
  private static final int MEAN_DELAY_MILLIS = 20;
  private static final byte[] FREE = {};
  private static final byte[] HELD = {1};

  private final ContentionRun run;
  private final int bookerCount;
  private final int sectionSeatCount;
  private final Set<Key> heldSeats = ConcurrentHashMap.newKeySet();

  SeatShapes(ContentionRun run) {
    this.run = run;
    this.bookerCount = (int) Math.ceil(run.scale * BOOKER_COUNT);
    this.sectionSeatCount = bookerCount * HOLDS_PER_BOOKER * SEATS_PER_HOLD;
  }

  void startBestAvailable(int maxAttemptCount) {
    run.testbed.waitForResult(
        run.drawClient()
            .runTransaction(tx -> {
              listSeats(0, sectionSeatCount).forEach(seat -> tx.put(seat, FREE));
              return completedFuture(true);
            }));
    Traffic holds = run.addTraffic("holds");
    TransactionOptions options = DEFAULT.withMaxAttemptCount(maxAttemptCount);
    for (int booker = 0; booker < bookerCount; booker++) {
      run.addLoop(run.runClosedLoop(HOLDS_PER_BOOKER, () -> holdBestSeats(holds, options)));
    }
  }

  void startHotSeats(Duration timeout) {
    Traffic visits = run.addTraffic("visits");
    Traffic releases = run.addTraffic("releases");
    run.startOpenLoop(
        HOT_SEAT_COUNT * VISITS_PER_SEAT_AND_SECOND,
        () -> {
          int seatCount = run.testbed.getRandom().nextInt(1, 3);
          List<Key> seats =
              listSeats(run.testbed.getRandom().nextInt(HOT_SEAT_COUNT - seatCount + 1), seatCount);
          AsyncSealstoreClient client = run.drawClient();
          return visits
              .runTransaction(client, DEFAULT.withTimeout(timeout), tx -> holdIfFree(tx, seats))
              .thenCompose(isCommit ->
                  isCommit ? releaseSeats(releases, client, seats) : completedFuture(false));
        });
  }

  private CompletableFuture<?> holdBestSeats(Traffic holds, TransactionOptions options) {
    ScanQuery section =
        ScanQuery.ofPartition(run.createKey("seats", "")).withLimit(sectionSeatCount + 1);
    var chosenSeats = new AtomicReference<List<Key>>(List.of());
    return holds
        .runTransaction(
            options,
            tx ->
                tx.scan(section)
                    .thenAccept(page -> {
                      List<Key> seats =
                          page.records().stream()
                              .filter(seat -> seat.value().length == 0)
                              .limit(SEATS_PER_HOLD)
                              .map(VersionedRecord::key)
                              .toList();
                      seats.forEach(seat -> tx.put(seat, HELD));
                      chosenSeats.set(seats);
                    }))
        .thenAccept(isCommit -> {
          if (isCommit) {
            recordHold(chosenSeats.get());
          }
        });
  }

  /** The delay stands for the queues of busy booking servers and gateways. */
  private CompletableFuture<Void> holdIfFree(AsyncTransaction transaction, List<Key> seats) {
    return transaction
        .getAll(seats)
        .thenCompose(values ->
            run.delayValue(
                values, (long) (MEAN_DELAY_MILLIS * run.testbed.getRandom().nextExponential())))
        .thenAccept(values -> {
          if (values.stream().allMatch(SeatShapes::isFree)) {
            seats.forEach(seat -> transaction.put(seat, HELD));
          }
        });
  }

  private CompletableFuture<Boolean> releaseSeats(
      Traffic releases, AsyncSealstoreClient client, List<Key> seats) {
    return releases.runTransaction(
        client,
        DEFAULT.withPriority(Priority.HIGH),
        tx ->
            tx.getAll(seats)
                .thenAccept(values -> {
                  if (values.stream().anyMatch(SeatShapes::isFree)) {
                    throw new IllegalStateException("another hold has released seats=" + seats);
                  }
                  seats.forEach(seat -> tx.put(seat, FREE));
                }));
  }

  private void recordHold(List<Key> seats) {
    for (Key seat : seats) {
      if (!heldSeats.add(seat)) {
        throw new IllegalStateException("seat=" + seat + " is held twice");
      }
    }
  }

  private static boolean isFree(Optional<byte[]> value) {
    return value.orElse(FREE).length == 0;
  }

  private List<Key> listSeats(int firstNumber, int count) {
    return IntStream.range(firstNumber, firstNumber + count)
        .mapToObj(number -> run.createKey("seats", Integer.toString(10_000 + number)))
        .toList();
  }
}
