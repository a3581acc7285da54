package io.sealstore.bench.onsale;

import static io.sealstore.bench.store.BlockingOperations.decodeCount;
import static io.sealstore.bench.store.BlockingOperations.encodeCount;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.Key;
import io.sealstore.bench.store.BlockingOperations;
import io.sealstore.bench.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Recreates the seats that have expired with their holds, for a run that requires every record. */
final class ExpiredSeats {
  /** The maximum age of a hold in milliseconds, while seats may lack their records. */
  private static final Key MARKER_KEY = Key.of("bench", "onsale-seats-expire");

  private final BlockingOperations operations;

  ExpiredSeats(Store store) {
    this.operations = new BlockingOperations(store);
  }

  static void waitForExpiry(Duration maxHoldAge) {
    new CompletableFuture<Boolean>()
        .completeOnTimeout(true, maxHoldAge.toMillis(), MILLISECONDS)
        .join();
  }

  void markStore(Duration maxHoldAge) {
    byte[] value = encodeCount(Math.toIntExact(maxHoldAge.toMillis()));
    operations.runTransaction(List.of(), (_, writes) -> writes.put(MARKER_KEY, value));
  }

  void restoreSeatsIfMarked(int eventCount, Consumer<String> progress) {
    int maxHoldAgeMillis = decodeCount(operations.readValues(List.of(MARKER_KEY)));
    if (maxHoldAgeMillis == 0) {
      return;
    }
    progress.accept("restoring the seats that expired in an earlier run");
    // That run may have been interrupted.
    waitForExpiry(Duration.ofMillis(maxHoldAgeMillis));
    var stadium = new Stadium(eventCount);
    for (int event = 0; event < eventCount; event++) {
      IntStream.range(event * Stadium.SECTIONS_PER_EVENT, (event + 1) * Stadium.SECTIONS_PER_EVENT)
          .mapToObj(section -> restoreSection(stadium, section * Stadium.SEATS_PER_SECTION))
          .toList()
          .forEach(CompletableFuture::join);
    }
    operations.runTransaction(List.of(), (_, writes) -> writes.delete(MARKER_KEY));
  }

  private CompletableFuture<?> restoreSection(Stadium stadium, int firstSeat) {
    List<Key> keys =
        IntStream.range(firstSeat, firstSeat + Stadium.SEATS_PER_SECTION)
            .mapToObj(stadium::getSeatKey)
            .toList();
    var random = new SplittableRandom(firstSeat);
    return operations.startTransaction(
        keys,
        (values, writes) -> {
          for (int index = 0; index < keys.size(); index++) {
            if (values.get(index).isEmpty()) {
              writes.put(
                  keys.get(index), new SeatValue(firstSeat + index, Status.FREE, 0).encode(random));
            }
          }
        });
  }
}
