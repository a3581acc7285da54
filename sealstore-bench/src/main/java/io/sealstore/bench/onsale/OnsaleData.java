package io.sealstore.bench.onsale;

import static io.sealstore.bench.store.BlockingOperations.decodeCount;
import static io.sealstore.bench.store.BlockingOperations.encodeCount;

import io.sealstore.Key;
import io.sealstore.bench.Generator;
import io.sealstore.bench.store.BlockingOperations;
import io.sealstore.bench.store.Store;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Loads the initial data, and prepares a store that earlier runs have used for another run. */
final class OnsaleData {
  private static final Key EVENT_COUNT_KEY = Key.of("bench", "onsale-event-count");

  /** Each has a transaction of 75 kB in flight, which takes two round trips and an fsync. */
  private static final int LOADER_COUNT = 128;

  private static final int PROGRESS_INTERVAL_SECTIONS = 6000;

  private final Store store;
  private final Stadium stadium;
  private final BlockingOperations operations;

  OnsaleData(Store store, Stadium stadium) {
    this.store = store;
    this.stadium = stadium;
    this.operations = new BlockingOperations(store);
  }

  /** Returns whether the aligned pair of {@code seat} starts paid, which a third of them do. */
  static boolean isInitiallyPaid(int seat) {
    return seat >= Stadium.HOT_SEAT_COUNT && new SplittableRandom(seat / 2).nextInt(3) == 0;
  }

  static long getInitialHoldId(int seat) {
    return seat / 2 + 1L;
  }

  /** Loads the events that are absent, and returns how many the store then has. */
  int loadEvents(Consumer<String> progress) {
    int loadedCount = decodeCount(operations.readValues(List.of(EVENT_COUNT_KEY)));
    if (loadedCount >= stadium.getEventCount()) {
      return loadedCount;
    }
    loadAbsentSections(loadedCount, Generator.ONLY, progress);
    operations.runTransaction(
        List.of(),
        (_, writes) -> writes.put(EVENT_COUNT_KEY, encodeCount(stadium.getEventCount())));
    return stadium.getEventCount();
  }

  /** Loads the share of {@code generator} of the sections that {@link #loadEvents} would load. */
  void loadShare(Generator generator, Consumer<String> progress) {
    int loadedCount = decodeCount(operations.readValues(List.of(EVENT_COUNT_KEY)));
    if (loadedCount < stadium.getEventCount()) {
      loadAbsentSections(loadedCount, generator, progress);
    }
  }

  private void loadAbsentSections(int firstEvent, Generator generator, Consumer<String> progress) {
    long startNanos = System.nanoTime();
    progress.accept("loading events " + firstEvent + " to " + (stadium.getEventCount() - 1));
    var nextSection =
        new AtomicInteger(firstEvent * Stadium.SECTIONS_PER_EVENT + generator.index());
    Runnable loader = () -> loadSections(nextSection, generator.count(), progress);
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, Math.ceilDiv(LOADER_COUNT, generator.count()))
          .mapToObj(_ -> CompletableFuture.runAsync(loader, executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
    progress.accept("loaded in " + (System.nanoTime() - startNanos) / 1_000_000 + " ms");
  }

  /** Releases the holds that an interrupted run has left on hot seats. */
  void releaseHotSeats() {

    operations.readValues(stadium.listHotSeatKeys()).stream()
        .flatMap(Optional::stream)
        .mapToLong(value -> SeatValue.decode(value).holdId())
        .filter(holdId -> holdId != 0)
        .distinct()
        .forEach(this::releaseHold);
  }

  private void releaseHold(long holdId) {
    operations.runTransaction(
        List.of(Booking.createKey(Booking.HOLD_TABLE, holdId)),
        (values, writes) ->
            values
                .getFirst()
                .map(value -> Booking.Hold.decode(value).booking())
                .ifPresent(booking ->
                    booking.writeStatus(
                        Status.FREE,
                        booking.listKeys(stadium, Status.HELD),
                        writes,
                        new SplittableRandom(holdId))));
  }

  private void loadSections(AtomicInteger nextSection, int stride, Consumer<String> progress) {
    var loader = new BlockingOperations(store);
    int sectionCount = stadium.getEventCount() * Stadium.SECTIONS_PER_EVENT;
    for (int next = nextSection.getAndAdd(stride);
        next < sectionCount;
        next = nextSection.getAndAdd(stride)) {
      int section = next;
      if (section > 0 && section % PROGRESS_INTERVAL_SECTIONS == 0) {
        progress.accept("loaded " + 100L * section / sectionCount + "%");
      }
      // Reading a seat keeps a delayed copy of this transaction from overwriting later bookings.
      loader.runTransaction(
          List.of(stadium.getSeatKey(section * Stadium.SEATS_PER_SECTION)),
          (values, writes) -> {
            if (values.getFirst().isEmpty()) {
              writeSection(section, writes);
            }
          });
    }
  }

  private void writeSection(int section, Store.Writes writes) {
    var random = new SplittableRandom(section);
    int firstSeat = section * Stadium.SEATS_PER_SECTION;
    for (int seat = firstSeat; seat < firstSeat + Stadium.SEATS_PER_SECTION; seat += 2) {
      var pair = new Booking(getInitialHoldId(seat), new int[] {seat, seat + 1});
      Status status = isInitiallyPaid(seat) ? Status.PAID : Status.FREE;
      pair.writeStatus(status, pair.listKeys(stadium, Status.FREE), writes, random);
    }
  }
}
