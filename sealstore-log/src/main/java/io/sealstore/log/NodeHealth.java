package io.sealstore.log;

/** What the roles of one node report to the controllers in its heartbeats. */
public final class NodeHealth {
  /** Sequencer: the lowest offset that has not been granted. */
  public long nextOffset;

  /** Sequencer: the lowest offset that has not been released. */
  public long watermark;

  /** Storage: whether the disk has been opened, so that the node answers a seal promptly. */
  public boolean isStorageReady;

  /** Storage: the highest epoch that is sealed on this node, or -1. */
  public long sealedEpoch = -1;

  /** Storage: the epoch as whose member the node holds everything released of its stripe, or 0. */
  public long repairedEpoch;

  /** Storage: whether the node refuses writes for lack of disk space. */
  public boolean isDiskFull;

  /** Storage: lower offsets are trimmed. */
  public long trimOffset;

  /** Reader: the last offset that it has applied. */
  public long appliedOffset;

  /** Reader: whether it answers reads. */
  public boolean isReaderServing;
}
