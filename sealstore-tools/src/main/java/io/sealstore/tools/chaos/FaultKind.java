package io.sealstore.tools.chaos;

/** What happens to a node. */
public enum FaultKind {
  /** SIGKILL, and a restart. */
  KILL,
  /** SIGSTOP, and SIGCONT. */
  PAUSE,
  /** It can neither send nor receive. */
  ISOLATE,
  /** It can send but not receive. */
  BLOCK_INBOUND,
  /** It can receive but not send. */
  BLOCK_OUTBOUND,
  /** It is cut off from a random half of the other endpoints. */
  PARTIAL_PARTITION,
  /** Everything that it sends or receives is delayed. */
  DELAY,
  /** Its connections are closed repeatedly. */
  RESET,
  /** It restarts with an empty data directory. */
  WIPE,
  /** It restarts with an older copy of its data directory. */
  ROLLBACK,
  /** It restarts after bit flips in one of its files, or after its truncation or deletion. */
  CORRUPT,
  /** All nodes are killed at once, and restarted. */
  FULL_RESTART;

  boolean isDiskFault() {
    return this == WIPE || this == ROLLBACK || this == CORRUPT;
  }
}
