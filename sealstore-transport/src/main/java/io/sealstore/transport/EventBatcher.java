package io.sealstore.transport;

import io.netty.channel.SingleThreadEventLoop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Groups the events of one loop iteration into a batch, after which the host's environment is
 * flushed and each connection is written once.
 */
final class EventBatcher {
  /** Keeps roles that exchange messages within the node from starving the sockets. */
  private static final int MAX_FLUSH_ROUNDS = 8;

  /**
   * A batch ends early once it has this many messages for each connection that it writes. Batches
   * otherwise merge at every hop and never split, until one node works while all others wait.
   */
  private static final int FULL_BATCH_MESSAGES_PER_PEER = 256;

  final LoopPacer loopPacer = new LoopPacer();
  final ClientFlusher clientFlusher;

  private final NetworkHost host;
  private final SingleThreadEventLoop eventLoop;
  private final Queue<SocketPeer> unflushedPeers = new ArrayDeque<>();
  private final Queue<Runnable> deferredEvents = new ArrayDeque<>();
  private final Runnable flushTask = this::finishBatch;
  private boolean isFlushScheduled;
  private int batchMessageCount;

  EventBatcher(NetworkHost host, SingleThreadEventLoop eventLoop) {
    this.host = host;
    this.eventLoop = eventLoop;
    this.clientFlusher = new ClientFlusher(host);
  }

  /** Called between two messages from a socket. */
  void flushIfBatchIsFull() {
    int peerCount = unflushedPeers.size() + clientFlusher.getWriteCount();
    if (++batchMessageCount >= FULL_BATCH_MESSAGES_PER_PEER * Math.max(1, peerCount)) {
      flushBatch();
    }
  }

  /** Runs {@code event} after the current one, in the same batch if possible. */
  void deferEvent(Runnable event) {
    deferredEvents.add(event);
    scheduleFlush();
  }

  void requestPeerFlush(SocketPeer peer) {
    if (peer.isClientConnection()) {
      clientFlusher.addWrite(peer::flushOutput);
    } else {
      unflushedPeers.add(peer);
    }
    scheduleFlush();
  }

  void scheduleFlush() {
    if (!isFlushScheduled && host.isRunning() && !eventLoop.isShutdown()) {
      isFlushScheduled = true;
      eventLoop.executeAfterEventLoopIteration(flushTask);
    }
  }

  private void flushBatch() {
    host.counters.eventBatches.increment();
    batchMessageCount = 0;
    int roundCount = 0;
    do {
      for (int count = deferredEvents.size(); count > 0; count--) {
        host.runEvent(deferredEvents.remove());
      }
      host.runEvent(host.getEnvironment()::flush);
    } while (!deferredEvents.isEmpty() && ++roundCount < MAX_FLUSH_ROUNDS);
    while (!unflushedPeers.isEmpty()) {
      unflushedPeers.remove().flushOutput();
    }
    clientFlusher.flushIfDue();
    host.ioThreads.publishTasks();
  }

  private void finishBatch() {
    flushBatch();
    if (deferredEvents.isEmpty()) {
      isFlushScheduled = false;
      loopPacer.waitForNextIteration(host.getNanoTime());
    } else {
      // Unlike a task, a timer runs only after the loop has polled its sockets again.
      host.schedule(0, () -> eventLoop.executeAfterEventLoopIteration(flushTask));
    }
  }
}
