package io.sealstore.transaction.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class CompletionTrackerTest {
  private final CompletionTracker tracker = new CompletionTracker();

  /** As when the filter refuses every commit of a hot key, and one is always in flight. */
  @Test
  void reportsNoStallWhileEveryRequestIsRefusedPromptly() {
    CompletionTracker.Cohort previous = tracker.startRequest();
    for (int tick = 0; tick < 20; tick++) {
      tracker.advanceTime(tick + 1);
      assertThat(tracker.getStallNanos()).isZero();
      CompletionTracker.Cohort next = tracker.startRequest();
      previous.finishRequest(/* isCompleted= */ false);
      previous = next;
    }
  }

  @Test
  void reportsStallAlthoughOtherRequestsAreRefused() {
    var _ = tracker.startRequest();
    for (int tick = 0; tick < 20; tick++) {
      tracker.startRequest().finishRequest(/* isCompleted= */ false);
      tracker.advanceTime(tick + 1);
      assertThat(tracker.getStallNanos()).isEqualTo(tick);
    }
  }

  @Test
  void reportsNoStallWhileLongQueueMoves() {
    Queue<CompletionTracker.Cohort> queue = new ArrayDeque<>();
    for (int tick = 0; tick < 20; tick++) {
      queue.add(tracker.startRequest());
      queue.add(tracker.startRequest());
      queue.remove().finishRequest(/* isCompleted= */ true);
      tracker.advanceTime(tick + 1);
      assertThat(tracker.getStallNanos()).isZero();
    }
    assertThat(tracker.getWaitNanos()).isEqualTo(9);
  }
}
