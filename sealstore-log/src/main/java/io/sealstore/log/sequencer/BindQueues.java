package io.sealstore.log.sequencer;

import io.sealstore.Position;
import io.sealstore.protocol.message.LogMessage.BindRequest;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * The requests that wait for an offset of each stripe. Offsets visit the stripes in turn, so an
 * entry that needs one of its own would cost an empty entry at every other stripe. It waits instead
 * until its stripe is next anyway.
 */
final class BindQueues {
  record QueuedRequest(
      Peer sender, StagingGateway gateway, BindRequest request, long arrivalNanos) {
    boolean isExclusive() {
      return request.recordCount() >= Position.MAX_RECORDS_PER_ENTRY;
    }
  }

  private final List<Queue<QueuedRequest>> dueQueues;
  private final List<Queue<QueuedRequest>> exclusiveQueues;

  BindQueues(int stripeCount) {
    this.dueQueues = createQueues(stripeCount);
    this.exclusiveQueues = createQueues(stripeCount);
  }

  void addRequest(QueuedRequest queued) {
    (queued.isExclusive() ? exclusiveQueues : dueQueues)
        .get(queued.request.stripeIndex())
        .add(queued);
  }

  boolean isEmpty() {
    return !hasDueRequests() && areEmpty(exclusiveQueues);
  }

  /** Returns whether a round must go on, if necessary with an empty entry. */
  boolean hasDueRequests() {
    return !areEmpty(dueQueues);
  }

  /** Starts a round. Without other requests, the stripes would not take turns. */
  void promoteExclusiveRequests(long nowNanos) {
    long maxWaitNanos = hasDueRequests() ? Timing.TICK_NANOS : 0;
    for (int stripeIndex = 0; stripeIndex < dueQueues.size(); stripeIndex++) {
      Queue<QueuedRequest> queue = exclusiveQueues.get(stripeIndex);
      while (!queue.isEmpty() && nowNanos - queue.element().arrivalNanos >= maxWaitNanos) {
        dueQueues.get(stripeIndex).add(queue.remove());
      }
    }
  }

  /** Returns the requests from which the next offset of the stripe takes its entry. */
  Queue<QueuedRequest> selectQueue(int stripeIndex) {
    return (dueQueues.get(stripeIndex).isEmpty() ? exclusiveQueues : dueQueues).get(stripeIndex);
  }

  /** Removes the requests that are due, and returns their count. */
  int dropDueRequests() {
    int count = dueQueues.stream().mapToInt(Queue::size).sum();
    dueQueues.forEach(Queue::clear);
    return count;
  }

  private static boolean areEmpty(List<Queue<QueuedRequest>> queues) {
    for (int index = 0; index < queues.size(); index++) {
      if (!queues.get(index).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private static List<Queue<QueuedRequest>> createQueues(int stripeCount) {
    return Stream.<Queue<QueuedRequest>>generate(ArrayDeque::new).limit(stripeCount).toList();
  }
}
