package io.sealstore.protocol.message;

import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;

/** Failure detection, layout Paxos, seal and recovery. Wire ids 120 to 159. */
public sealed interface LayoutMessage extends Message {
  /** A decided layout. */
  @WireId(120)
  record NewLayout(Layout layout) implements LayoutMessage {}

  /**
   * Ends {@code epoch} and all earlier ones on a storage node, member or spare. The durable record
   * of it is the node's start record of the next epoch (rules 4 and 5).
   */
  @WireId(121)
  record Seal(long requestId, long epoch) implements LayoutMessage {}

  /**
   * What {@code replica} durably holds of the sealed epoch.
   *
   * @param hasStartRecord whether this disk had recorded the seal of the preceding epoch; this seal
   *     itself does not create that record
   * @param highestEpoch the highest epoch of which the disk has a seal, an entry or a marker
   * @param releasedOffset a lower bound of the sequencer's watermark
   * @param entryRuns triples {@code (firstOffset, stride, count)} that list the stored entries
   */
  @WireId(122)
  record Sealed(
      long requestId,
      Member replica,
      boolean hasStartRecord,
      long highestEpoch,
      long trimOffset,
      long releasedOffset,
      long[] entryRuns,
      long[] markerOffsets)
      implements LayoutMessage {}

  /** Stores an entry of a sealed epoch. It is never acknowledged to the sequencer (rule 5). */
  @WireId(123)
  record CopyEntry(long requestId, long epoch, long offset, byte[] entry)
      implements LayoutMessage {}

  /** The entry of the {@link CopyEntry} is durable on {@code replica}. */
  @WireId(124)
  record Copied(long requestId, long offset, Member replica) implements LayoutMessage {}
}
