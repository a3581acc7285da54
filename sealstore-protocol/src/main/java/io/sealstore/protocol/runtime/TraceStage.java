package io.sealstore.protocol.runtime;

import java.util.Locale;

/**
 * A time that a request spends within one node. The times between nodes follow from the spans of
 * both ends.
 */
public enum TraceStage {
  /** Linked to the gateway's incarnation. */
  COMMIT_BATCHING(IdKind.OFFSET, "A commit waits at its gateway until its batch is sent"),
  /** Linked to the hash code of the id of the reader that answered first. */
  COMMIT_APPEND(IdKind.OFFSET, "From sending a batch to the arrival of its verdicts"),
  /** Linked to the gateway's incarnation. */
  SEQUENCER_BATCHING(IdKind.OFFSET, "A batch waits at the sequencer for its offset"),
  REPLICATION(IdKind.OFFSET, "From assigning an offset to the acknowledgement of a quorum"),
  ORDERING(IdKind.OFFSET, "A durable entry waits for the release of earlier offsets"),
  STORAGE_STAGING(IdKind.OFFSET, "A replica has an offset, and awaits and merges its batches"),
  STORAGE_SYNC(IdKind.OFFSET, "From accepting an entry until it is durable"),
  REPLAY_QUEUE(IdKind.OFFSET, "A released entry waits at a reader for its bytes and its turn"),
  REPLAY(IdKind.OFFSET, "A reader applies an entry"),
  READ_BARRIER(IdKind.READ, "A read waits at its gateway for a barrier"),
  READ_CALL(IdKind.READ, "From sending a read to a reader to the arrival of its reply"),
  READ_QUEUE(IdKind.READ, "A read waits at a reader for its snapshot and its turn"),
  COLLECTOR_PAUSE(IdKind.NONE, "The garbage collector has stopped the process");

  /** What identifies a span, and the share of ids that is sampled. */
  private enum IdKind {
    OFFSET(8),
    /** The id of a gateway's request to a reader. */
    READ(256),
    NONE(1);

    final int sampleInterval;

    IdKind(int sampleInterval) {
      this.sampleInterval = sampleInterval;
    }
  }

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final IdKind idKind;
  private final String description;

  TraceStage(IdKind idKind, String description) {
    this.idKind = idKind;
    this.description = description;
  }

  /**
   * Every node gets the same result. Ids are hashed, because an offset's low bits are its stripe.
   */
  public boolean isSampled(long id) {
    return (((id * HASH_MULTIPLIER) >>> Integer.SIZE) & (idKind.sampleInterval - 1)) == 0;
  }

  String getDescription() {
    return description;
  }

  String getMetricName() {
    return "stage_" + name().toLowerCase(Locale.ROOT);
  }
}
