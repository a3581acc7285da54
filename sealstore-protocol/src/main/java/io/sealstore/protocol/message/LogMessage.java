package io.sealstore.protocol.message;

import io.sealstore.protocol.codec.Since;
import io.sealstore.protocol.log.LiveFiles;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.log.Witness;
import java.util.List;

/** The log's data path, between its clients, the sequencer and storage. Wire ids 70 to 109. */
public sealed interface LogMessage extends Message {
  /**
   * Asks for one offset for an entry of about {@code entryBytes}. Only the sequencer's filter
   * interprets {@code filterInput}.
   */
  @WireId(70)
  record GrantRequest(
      long epoch, long incarnation, long requestId, int entryBytes, byte[] filterInput)
      implements LogMessage {}

  /** Grants {@code offset} to one request of one incarnation (rule 1). */
  @WireId(71)
  record Grant(long epoch, long incarnation, long requestId, long offset, byte[] filterOutput)
      implements LogMessage {
    /** The {@code offset} when the filter refused everything. */
    public static final long NO_OFFSET = 0;
  }

  /**
   * Stores the grantee's entry. A replica acknowledges to the sequencer, not to the sender.
   *
   * @param mayUseReserve whether the entry belongs to a checkpoint, which a replica with a full
   *     disk still accepts because only the trim after it frees space
   */
  @WireId(72)
  record Write(long epoch, long offset, byte[] entry, boolean mayUseReserve)
      implements LogMessage {}

  /** Stores no-op markers, which override entries (rule 2). */
  @WireId(73)
  record WriteMarkers(long epoch, long[] offsets) implements LogMessage {}

  /** These entries and markers are durable on {@code replica}. */
  @WireId(74)
  record Acknowledge(long epoch, Member replica, long[] entryOffsets, long[] markerOffsets)
      implements LogMessage {}

  /** Tells a grantee early that the sequencer has issued a marker for {@code offset}. */
  @WireId(75)
  record Filled(long epoch, long offset) implements LogMessage {
    /**
     * For this long after a hole, the sequencer fills the grantee's new offsets at once, because
     * their requests were already on their way. The grantee waits as long before its next request.
     */
    public static final long DISCARD_NANOS = 10_000_000;
  }

  /**
   * Is answered with one {@link Release} from {@code fromOffset}. If {@code isContinuous}, every
   * later release of the epoch follows on this connection.
   */
  @WireId(76)
  record SubscribeReleases(long epoch, long fromOffset, boolean isContinuous)
      implements LogMessage {}

  /**
   * The offsets {@code [fromOffset, toOffset)} are final, and entries unless they are in {@code
   * noOpOffsets} or below {@code trimOffset}.
   */
  @WireId(77)
  record Release(long epoch, long fromOffset, long toOffset, long[] noOpOffsets, long trimOffset)
      implements LogMessage {}

  /** The sequencer's half of a read barrier (rule 7), with the keys that are read beside it. */
  @WireId(78)
  record WatermarkRequest(long epoch, long requestId, long[] keyHashes) implements LogMessage {}

  /**
   * The answer to a {@link WatermarkRequest}.
   *
   * @param watermark the lowest unreleased offset
   * @param unwrittenCounts for each key, a number of offsets just below the watermark that do not
   *     write it
   * @param maxStampMillis the highest stamp of any entry that {@code unwrittenCounts} can cover, or
   *     0 if that is unknown
   */
  @WireId(79)
  record Watermark(
      long requestId,
      long watermark,
      byte[] unwrittenCounts,
      @Since(value = 5, isIgnorable = true) long maxStampMillis)
      implements LogMessage {}

  /** A stripe's half of a read barrier. Only a named, unsealed replica answers. */
  @WireId(80)
  record ConfirmRequest(long epoch, long requestId) implements LogMessage {}

  /** The requested epoch was not sealed on {@code replica}, whose clock bounds time (rule 13). */
  @WireId(81)
  record Confirm(long requestId, Member replica, long wallClockMillis) implements LogMessage {}

  /**
   * Starts, renews or stops {@link PushEntry} on this connection for every later {@link Write}.
   * Pushes are best effort: a replica drops them while the connection is congested.
   */
  @WireId(82)
  record SubscribeEntries(long subscriptionId, boolean isActive, TagRange tags)
      implements LogMessage {}

  /** The candidate entry of a position, which may be neither durable nor released. */
  @WireId(83)
  record PushEntry(long subscriptionId, long epoch, long offset, byte[] entry)
      implements LogMessage {}

  /** Reads the entries at the ascending {@code offsets} from any storage node. */
  @WireId(84)
  record ReadEntries(long requestId, long epoch, long[] offsets, TagRange tags)
      implements LogMessage {}

  /**
   * One entry for each offset of a non-empty prefix of the request, cut to bound the reply's size.
   * An empty entry means that this node lacks it, which proves nothing (rule 6).
   */
  @WireId(85)
  record StoredEntries(long requestId, long trimOffset, List<byte[]> entries)
      implements LogMessage {}

  /**
   * Discards the offsets below {@code trimOffset}. A storage node keeps the highest {@code
   * trimOffset}, and the {@code anchor} with the highest {@code anchorOffset}: bytes that tell a
   * reader where to restore from (rule 11).
   *
   * @param files all that a restore from {@code anchor} reads. The anchor changes with them.
   * @param replayedOffset the sender has replayed the log through this offset, and {@code files}
   *     are still the live ones there
   * @param deletionOffset a file may be deleted if it was obsolete at this offset
   * @param witness of {@code anchorOffset}, or without an anchor of the last trimmed offset. It
   *     shows which history the trim belongs to (rule 16), unless it is {@link Witness#NONE}.
   */
  @WireId(86)
  record Trim(
      long trimOffset,
      long anchorOffset,
      byte[] anchor,
      LiveFiles files,
      long replayedOffset,
      long deletionOffset,
      @Since(value = 6, isIgnorable = true) Witness witness)
      implements LogMessage {
    /** Creates a trim of a log without files. */
    public Trim(long trimOffset, long anchorOffset, byte[] anchor) {
      this(trimOffset, anchorOffset, anchor, LiveFiles.NONE, anchorOffset, 0, Witness.NONE);
    }
  }

  /** Asks a storage node what it has kept of {@link Trim}. */
  @WireId(87)
  record AnchorRequest(long requestId) implements LogMessage {}

  /**
   * {@code anchorOffset} is 0 if the node has no anchor. It keeps {@code files} only in memory, and
   * {@code replayedOffset} is 0 while it does not know them.
   */
  @WireId(88)
  record Anchor(
      long requestId,
      long trimOffset,
      long anchorOffset,
      byte[] anchor,
      LiveFiles files,
      long replayedOffset,
      long deletionOffset,
      @Since(value = 6, isIgnorable = true) Witness witness)
      implements LogMessage {
    /** Creates the reply of a node that does not know the files. */
    public Anchor(long requestId, long trimOffset, long anchorOffset, byte[] anchor) {
      this(requestId, trimOffset, anchorOffset, anchor, LiveFiles.NONE, 0, 0, Witness.NONE);
    }
  }

  /** Gives a replica an entry that has no offset yet, to keep in memory for a {@link Bind}. */
  @WireId(95)
  record Stage(long incarnation, long requestId, byte[] entry) implements LogMessage {}

  /**
   * Asks for an offset of the stripe at which {@code batch} is staged. The reply is {@link Bound},
   * or a {@link Grant}. It can take effect without a reply, so it is never sent twice.
   *
   * @param stampMillis the time to which the staged entry can advance log time, or 0 if unknown
   */
  @WireId(96)
  record BindRequest(
      GrantRequest batch,
      int stripeIndex,
      int recordCount,
      boolean mayUseReserve,
      @Since(value = 5, isIgnorable = true) long stampMillis)
      implements LogMessage {
    public long getEpoch() {
      return batch.epoch();
    }
  }

  /** The candidate entry of {@code offset} is the merge of these staged entries (rule 1). */
  @WireId(97)
  record Bind(long epoch, long offset, List<Part> parts, boolean mayUseReserve)
      implements LogMessage {
    /** Names a {@link Stage}, and says which of its records the filter refused. */
    public record Part(long incarnation, long requestId, byte[] filterOutput) {}
  }

  /** Tells a gateway the offset of its staged batch, or {@link Grant#NO_OFFSET}. */
  @WireId(98)
  record Bound(long epoch, long requestId, long offset, byte[] filterOutput)
      implements LogMessage {}
}
