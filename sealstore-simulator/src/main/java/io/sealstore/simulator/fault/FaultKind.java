package io.sealstore.simulator.fault;

/** What a random run can do to a cluster. Each run enables a random subset. */
public enum FaultKind {
  KILL,
  POWER_LOSS,
  POWER_LOSS_OF_ALL,
  PAUSE,
  /** A pause during which the monotonic clock stops. */
  SUSPENSION,
  CLOCK_JUMP,
  /** Moves the wall clocks of up to f storage nodes and of other hosts by 10 ms to 100 hours. */
  WALL_CLOCK_JUMP,
  /** Suspends such hosts together, after which their wall clocks are behind. */
  WALL_CLOCK_SUSPENSION,
  /**
   * Moves the wall clocks of all storage nodes. An operator later resets log time if it is ahead.
   */
  WALL_CLOCK_JUMP_OF_ALL,
  /** Makes some clocks wrong and later others, while a gateway's requests to those are delayed. */
  WALL_CLOCK_SUCCESSION,
  ISOLATION,
  SPLIT,
  /**
   * Leaves the sequencer with a gateway, a reader and some clients, which must read nothing stale.
   */
  SEQUENCER_SPLIT,
  /** Delays the barrier replies of a gateway, and the releases even more. */
  DELAYED_BARRIER,
  ONE_WAY_PARTITION,
  PARTIAL_PARTITION,
  FLAPPING,
  CONNECTION_RESET,
  CONGESTION,
  /** Delays or loses the messages of one type. */
  HELD_MESSAGES,
  SLOW_DISK,
  FULL_DISK,
  CRASH_IN_DISK_TASK,
  FAILED_FSYNC,
  BIT_FLIP,
  UNREADABLE_SECTOR,
  TRUNCATED_FILE,
  DELETED_FILE,
  EMPTY_DISK,
  OLD_DISK,
  FOREIGN_DISK,
  /** Restarts a reader with a memory limit that its records may exceed, and later without it. */
  FULL_MEMORY,
  /** Restarts all readers at once. */
  RESTART_OF_READERS,
  /** An operator's request, which races with the faults. */
  DRAIN,
  /** The first step of a restore, which leaves a gap in the log. */
  ADVANCE,
  /** An operator's request, which trims the log without the usual delay. */
  CHECKPOINT
}
