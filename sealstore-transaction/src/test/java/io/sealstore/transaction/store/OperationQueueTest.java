package io.sealstore.transaction.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.runtime.Worker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class OperationQueueTest implements Worker {
  /** With the one that the queue adds, a sixteenth of the delay of a result. */
  private static final int RECORD_COUNT = 63;

  private final OperationQueue queue = new OperationQueue(this, StoreSettings.DEFAULT);
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  /** The number of queries that had run at each delivery. */
  private final List<Integer> deliveryCounts = new ArrayList<>();

  private final List<Integer> results = new ArrayList<>();
  private int queryCount;

  @Override
  public void submitTask(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void postEvent(Runnable event) {
    deliveryCounts.add(queryCount);
    event.run();
  }

  @Test
  void deliversResultsOfShortQueriesTogetherWithinBoundedDelay() {
    submitQueries(40, /* isShort= */ true);

    tasks.remove().run();

    assertThat(deliveryCounts).containsExactly(17, 34, 40);
    assertThat(results).hasSize(40).isSorted();
  }

  @Test
  void deliversResultsBeforeLongQuery() {
    submitQueries(3, /* isShort= */ true);
    submitQueries(2, /* isShort= */ false);

    tasks.remove().run();

    assertThat(deliveryCounts).containsExactly(3, 4, 5);
  }

  private void submitQueries(int count, boolean isShort) {
    for (int index = 0; index < count; index++) {
      queue.submitQuery(RECORD_COUNT, isShort, () -> queryCount++, results::add);
    }
  }
}
