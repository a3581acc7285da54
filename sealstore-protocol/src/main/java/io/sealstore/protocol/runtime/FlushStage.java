package io.sealstore.protocol.runtime;

/**
 * The order in which {@link Environment#flush} runs its handlers. A stage precedes those that send
 * what it produces, so that no work waits for the next batch of events. Handlers of one stage do
 * not depend on each other.
 */
public enum FlushStage {
  /** A stopping gateway tells its clients to leave. */
  AVAILABILITY,

  /** Released entries are delivered to their consumers. */
  LOG_DELIVERY,

  /** A reader answers waiting requests, at the snapshot that {@link #LOG_DELIVERY} has reached. */
  READ_REPLIES,

  /** A gateway turns waiting commits into entries. */
  COMMIT_BATCHES,

  /** The entries of {@link #COMMIT_BATCHES} and of checkpoints are sent. */
  APPENDS,

  /** A gateway starts the reads of the change feed. */
  FEED_READS,

  /** One round starts for all requests that have asked for a read barrier. */
  BARRIER_ROUNDS,

  /** A gateway selects the readers for the next batch, by the load that this one has left. */
  READER_SELECTION,

  /** A storage node reports the entries that have become durable. */
  ACKNOWLEDGEMENTS,

  /** A storage node submits the accepted entries to its disk as one group. */
  DISK_WRITES,

  /** The sequencer binds staged batches and releases the durable prefix. */
  RELEASES,
  /** The sequencer of a standby writes what it has received, as far as the releases make room. */
  MIRROR_WRITES
}
