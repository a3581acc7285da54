package io.sealstore.transaction.store;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.runtime.Worker;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A store with a real worker thread, which the simulator cannot interleave with its owner. */
@Timeout(120)
class ConcurrentStoreTest {
  private static final StoreSettings SETTINGS = StoreSettings.ofTinySizes(/* maxUndoBytes= */ 8192);

  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
  private final RecordStore store =
      new RecordStore(
          SETTINGS,
          new Worker() {
            @Override
            public void submitTask(Runnable task) {
              thread.execute(task);
            }

            @Override
            public void postEvent(Runnable event) {
              events.add(event);
            }
          });

  private final RecordStore reference = new RecordStore(SETTINGS);
  private final Thread owner = Thread.currentThread();
  private final AtomicInteger workerQueryCount = new AtomicInteger();
  private final List<String> expectedResults = new ArrayList<>();
  private final List<String> actualResults = new ArrayList<>();
  private long position = 1;

  @AfterEach
  void closeStores() {
    store.close();
    reference.close();
    thread.close();
  }

  /** A lost wake-up leaves a result undelivered, because the owner then only waits for events. */
  @RepeatedTest(10)
  void returnsResultsOfSingleThreadInOrder(RepetitionInfo repetition) throws InterruptedException {
    var random = new SplittableRandom(repetition.getCurrentRepetition());
    var cursor = new VerifyingCursor(store, BucketRange.ALL, ChangeCursor.NO_BASE);
    for (int round = 0; round < 5000; round++) {
      writeRecords(random);
      submitRead(createKey(random));
      store.completeOperations();
      switch (random.nextInt(8)) {
        case 0 -> assertThat(store.getDigest()).isEqualTo(reference.getDigest());
        case 1 -> cursor.visitRecords(/* maxVisitCount= */ 1, (_, _, _, _, _, _) -> true);
        case 2 -> store.submitTask(store::reclaimMemory);
        case 3 -> waitForResults();
        default -> {}
      }
    }
    waitForResults();

    assertThat(actualResults).isEqualTo(expectedResults);
    assertThat(workerQueryCount).hasPositiveValue();
    assertThat(cursor.visitRecords(Integer.MAX_VALUE, (_, _, _, _, _, _) -> true)).isFalse();
    assertThat(cursor.matchesDigest()).isTrue();
    StoreInvariants.checkStore(store);
  }

  @Test
  void throwsFailureOfWorkerToOwnerAndRunsNoLaterOperation() throws InterruptedException {
    var failure = new IllegalStateException("injected");
    var hasRun = new AtomicBoolean();
    submitToWorker(() -> {
      throw failure;
    });
    store.submitTask(() -> hasRun.set(true));

    assertThatThrownBy(events.take()::run).isSameAs(failure);
    assertThatThrownBy(store::getDigest).isSameAs(failure);
    assertThat(hasRun).isFalse();
  }

  @Test
  void freesMemoryOnlyAfterRunningOperation() {
    var started = new CompletableFuture<Boolean>();
    var hasFinished = new AtomicBoolean();
    submitToWorker(() -> {
      started.complete(true);
      new CompletableFuture<Boolean>().completeOnTimeout(true, 1, SECONDS).join();
      hasFinished.set(true);
    });
    started.join();

    store.close();

    assertThat(hasFinished).isTrue();
  }

  @Test
  void boundsBacklogOfWorkerThatDoesNotRun() {
    var released = new CompletableFuture<Boolean>();
    thread.execute(released::join);
    var runCount = new AtomicInteger();
    for (int count = 0; count < 10_000; count++) {
      store.submitTask(runCount::incrementAndGet);
    }
    released.complete(true);

    assertThat(runCount).hasValueGreaterThan(9000);
  }

  private void submitToWorker(Runnable task) {
    store.submitQuery(
        SETTINGS.workerRecordCount(),
        () -> {
          task.run();
          return true;
        },
        _ -> {});
  }

  private void writeRecords(SplittableRandom random) {
    position++;
    for (int count = random.nextInt(20); count > 0; count--) {
      Key key = createKey(random);
      byte[] value = random.nextInt(4) == 0 ? null : new byte[random.nextInt(100)];
      store.applyMutation(position, key, value);
      reference.applyMutation(position, key, value);
    }
  }

  /** Reads the newest records, so a write that runs too early or too late changes the result. */
  private void submitRead(Key key) {
    expectedResults.add(describeState(reference, key));
    store.submitQuery(
        /* recordCount= */ 1,
        () -> {
          workerQueryCount.addAndGet(owner.equals(Thread.currentThread()) ? 0 : 1);
          return describeState(store, key);
        },
        result -> {
          assertThat(Thread.currentThread()).isEqualTo(owner);
          actualResults.add(result);
        });
  }

  private void waitForResults() throws InterruptedException {
    while (actualResults.size() < expectedResults.size()) {
      events.take().run();
    }
  }

  private static String describeState(RecordStore source, Key key) {
    VersionedValue value = source.getValue(key, Long.MAX_VALUE);
    return value.version() + "/" + value.value().length + "/" + source.getDigest();
  }

  private static Key createKey(SplittableRandom random) {
    return Key.of("seat", "p" + random.nextInt(30), "s".repeat(random.nextInt(10)));
  }
}
