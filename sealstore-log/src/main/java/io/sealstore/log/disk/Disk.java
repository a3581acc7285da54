package io.sealstore.log.disk;

import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs blocking file operations away from the state machine's thread. */
public interface Disk {
  /** The tasks of one queue run one at a time and complete in order. Queues run concurrently. */
  enum Queue {
    /** Appends and fsyncs of the log, on which commits wait. */
    LOG,
    /** Reads of stored entries. */
    READ,
    /** The layout server's state, which must not wait for the log. */
    LAYOUT,
    /** A storage node's seal and trim records, which must not delay the log. */
    STORAGE_STATE,
    /** Preallocation, deletion and scrubbing. */
    BACKGROUND,
    /** Writes of stored files, which must not delay the log. */
    FILE_WRITE,
    /** Reads of stored files. */
    FILE_READ
  }

  /** File operations. A task touches no state that the state machine uses while it runs. */
  @FunctionalInterface
  interface Task<T extends @Nullable Object> {
    T run(Directory directory) throws IOException;
  }

  /**
   * Runs {@code task} and then passes its result to {@code onCompletion} as an event of the state
   * machine. An exception that escapes the task ends the incarnation (rule 3).
   */
  <T> void submit(Queue queue, Task<T> task, Consumer<T> onCompletion);
}
