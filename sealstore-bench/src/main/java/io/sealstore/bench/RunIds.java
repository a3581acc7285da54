package io.sealstore.bench;

import static io.sealstore.bench.store.BlockingOperations.decodeCount;
import static io.sealstore.bench.store.BlockingOperations.encodeCount;

import io.sealstore.Key;
import io.sealstore.bench.store.BlockingOperations;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Creates ids that no other run on the store uses: a run number, a driver index and a sequence. */
public final class RunIds {
  private static final Key RUN_COUNT_KEY = Key.of("bench", "onsale-run-count");
  private static final int RUN_SHIFT = 46;
  private static final int DRIVER_SHIFT = 36;

  private final int runNumber;
  private final Map<Driver, AtomicLong> lastIds = new HashMap<>();

  /** Allocates the next run number, from 1. The initial data has the ids of run 0. */
  public RunIds(BlockingOperations operations) {
    this(allocateRunNumbers(operations, 1));
  }

  RunIds(int runNumber) {
    this.runNumber = runNumber;
  }

  /** Allocates {@code count} consecutive run numbers, and returns the first. */
  static int allocateRunNumbers(BlockingOperations operations, int count) {
    return 1
        + decodeCount(
            operations.runTransaction(
                List.of(RUN_COUNT_KEY),
                (values, writes) ->
                    writes.put(RUN_COUNT_KEY, encodeCount(decodeCount(values) + count))));
  }

  public static int decodeRunNumber(long id) {
    return (int) (id >>> RUN_SHIFT);
  }

  public int getRunNumber() {
    return runNumber;
  }

  /** Returns whether {@code id} was created in this run. */
  public boolean containsId(long id) {
    return decodeRunNumber(id) == runNumber;
  }

  /** Returns the ascending ids of {@code driver}. */
  public LongSupplier getIdSupplier(Driver driver) {
    long firstId = (long) runNumber << RUN_SHIFT | (long) lastIds.size() << DRIVER_SHIFT;
    return lastIds.computeIfAbsent(driver, _ -> new AtomicLong(firstId))::incrementAndGet;
  }
}
