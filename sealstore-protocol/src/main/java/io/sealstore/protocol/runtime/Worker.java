package io.sealstore.protocol.runtime;

/** A thread that computes for a state machine. Its tasks, and their events, keep their order. */
public interface Worker {
  /** For a caller without events. It runs each task and event at once, on the calling thread. */
  Worker DIRECT =
      new Worker() {
        @Override
        public void submitTask(Runnable task) {
          task.run();
        }

        @Override
        public void postEvent(Runnable event) {
          event.run();
        }
      };

  /** Runs {@code task} on the worker. An exception that escapes it ends the incarnation. */
  void submitTask(Runnable task);

  /** For a task. Runs {@code event} as an event of the state machine, unless that has ended. */
  void postEvent(Runnable event);
}
