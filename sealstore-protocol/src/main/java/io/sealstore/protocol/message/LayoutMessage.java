package io.sealstore.protocol.message;

import io.sealstore.protocol.codec.Since;
import io.sealstore.protocol.log.Ballot;
import io.sealstore.protocol.log.ClusterStatus.EpochChange;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.GatewayWeight;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.log.SignedTerm;
import io.sealstore.protocol.log.TrimHold;
import io.sealstore.protocol.log.Witness;
import java.util.Arrays;
import java.util.List;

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
   * @param startIncarnations the incarnations whose seal of the preceding epoch is on this disk
   * @param highestEpoch the highest epoch of which the disk has a seal, an entry or a marker
   * @param releasedOffset a lower bound of the sequencer's watermark
   * @param entryRuns triples {@code (firstOffset, stride, count)} that list the stored entries
   * @param lostOffset the disk has damaged entries at unknown offsets up to this one, or 0
   * @param witness identifies the history of the disk's entries and trim (rule 16)
   */
  @WireId(122)
  record Sealed(
      long requestId,
      Member replica,
      long[] startIncarnations,
      long highestEpoch,
      long trimOffset,
      long releasedOffset,
      long[] entryRuns,
      long[] markerOffsets,
      long lostOffset,
      @Since(value = 6, isIgnorable = true) Witness witness)
      implements LayoutMessage {
    /** Creates the reply of a node whose trim has no witness. */
    public Sealed(
        long requestId,
        Member replica,
        long[] startIncarnations,
        long highestEpoch,
        long trimOffset,
        long releasedOffset,
        long[] entryRuns,
        long[] markerOffsets,
        long lostOffset) {
      this(
          requestId,
          replica,
          startIncarnations,
          highestEpoch,
          trimOffset,
          releasedOffset,
          entryRuns,
          markerOffsets,
          lostOffset,
          Witness.NONE);
    }

    /**
     * Returns whether the disk has the start record of {@code namedMember}, the incarnation that
     * the sealed epoch names. Any later incarnation can record a delayed seal (rule 4).
     */
    public boolean hasStartRecord(Member namedMember) {
      return Arrays.stream(startIncarnations).anyMatch(value -> value == namedMember.incarnation());
    }
  }

  /** Stores an entry of a sealed epoch. It is never acknowledged to the sequencer (rule 5). */
  @WireId(123)
  record CopyEntry(long requestId, long epoch, long offset, byte[] entry)
      implements LayoutMessage {}

  /** The entry of the {@link CopyEntry} is durable on {@code replica}. */
  @WireId(124)
  record Copied(long requestId, long offset, Member replica) implements LayoutMessage {}

  /**
   * Asks a storage node for its start records of {@code epoch}. It answers as a layout server does
   * to a {@link LayoutQuery}.
   */
  @WireId(125)
  record StartRecordQuery(long requestId, long epoch) implements LayoutMessage {}

  /**
   * The sender has {@code logId} from here on (rule 15). The transport adds it to a connection, and
   * does not deliver it.
   */
  @WireId(128)
  record LogAnnouncement(long logId) implements LayoutMessage {}

  /**
   * From here on, this connection of a node has only the permissions of a client that the node has
   * authenticated. The transport adds it to a connection, and does not deliver it.
   */
  @WireId(65)
  record Delegation(String identityName, String access) implements LayoutMessage {}

  /**
   * Shows the sender's log id to a node whose {@link Heartbeat} had another or none. A gateway that
   * works also sends it to a client of another log. {@code isNamed} is whether its layout names its
   * incarnation, so that its log has run since it started. {@code isSuccessor} is whether a
   * failover has derived its history from that of the client.
   */
  @WireId(129)
  record LogReport(boolean isNamed, @Since(value = 6, isIgnorable = true) boolean isSuccessor)
      implements LayoutMessage {}

  /**
   * From every node to the layout servers, which answer an old {@code epoch} with {@link
   * NewLayout}.
   *
   * @param probeId the {@code requestId} of the {@link Probe} that it answers, or 0
   */
  @WireId(130)
  record Heartbeat(Member node, long epoch, long probeId, Health health) implements LayoutMessage {}

  /**
   * Asks a node for a {@link Heartbeat}, and for its layout if that is later than {@code epoch}.
   */
  @WireId(131)
  record Probe(long requestId, long epoch) implements LayoutMessage {}

  /**
   * The nodes that one layout server suspects, sent to the others.
   *
   * @param isEpochStalled whether a stall of commits or reads calls for another sequencer
   * @param reconfigurationReason why its controller is ending {@code epoch}, or empty if it is idle
   * @param refusals the evidence of lost disks that it has found in {@code epoch}, if any
   */
  @WireId(132)
  record Suspicions(
      String observerId,
      long epoch,
      List<String> nodeIds,
      boolean isEpochStalled,
      String reconfigurationReason,
      List<Problem> refusals)
      implements LayoutMessage {}

  /** A restarted layout server asks its peers for a layout later than {@code epoch} (rule 3). */
  @WireId(133)
  record LayoutQuery(long requestId, long epoch) implements LayoutMessage {}

  /**
   * {@code server} knows no later layout. If it does, it answers with {@link NewLayout} instead.
   *
   * @param startRecords the incarnations that have run on its disk (rule 4)
   */
  @WireId(134)
  record LayoutReport(long requestId, Member server, long[] startRecords)
      implements LayoutMessage {}

  /** Paxos phase 1 of the instance in which the servers of {@code epoch} decide the next layout. */
  @WireId(135)
  record Prepare(long epoch, Ballot ballot) implements LayoutMessage {}

  /**
   * The vote of phase 1.
   *
   * @param hasStartRecord whether the disk has that of the incarnation that {@code epoch} names
   * @param acceptedBallot {@link Ballot#NONE} if {@code acceptor} has accepted no layout
   */
  @WireId(136)
  record Promise(
      long epoch,
      Ballot ballot,
      Member acceptor,
      boolean hasStartRecord,
      Ballot acceptedBallot,
      Layout acceptedLayout)
      implements LayoutMessage {}

  /** Paxos phase 2, which proposes {@code layout} as the successor of {@code epoch}. */
  @WireId(137)
  record Accept(long epoch, Ballot ballot, Layout layout) implements LayoutMessage {}

  /** The layout of the {@link Accept} is durable on {@code acceptor}. */
  @WireId(138)
  record Accepted(long epoch, Ballot ballot, Member acceptor, boolean hasStartRecord)
      implements LayoutMessage {}

  /** Answers a {@link Prepare} or {@link Accept} whose ballot is below {@code promisedBallot}. */
  @WireId(139)
  record Preempted(long epoch, Ballot promisedBallot) implements LayoutMessage {}

  /**
   * Answers the heartbeats of readers and gateways while a stripe is full.
   *
   * @param fullNodeIds the full replicas of the stripes that cannot store a batch
   * @param acceptsDeletes whether every stripe has space for deletes beside a checkpoint
   * @param needsCheckpoint whether a checkpoint would end the pressure, or make space for deletes
   * @param acceptsOutcomes whether every stripe has at least half of its space for deletes
   */
  @WireId(140)
  record DiskPressure(
      List<String> fullNodeIds,
      boolean acceptsDeletes,
      boolean needsCheckpoint,
      @Since(value = 6, isIgnorable = true) boolean acceptsOutcomes)
      implements LayoutMessage {
    public static final DiskPressure NONE = new DiskPressure(List.of(), true, false, true);
  }

  /** Answers the heartbeats of a reader or replica that does not know how far behind it is. */
  @WireId(145)
  record LagNotice(long watermark) implements LayoutMessage {}

  /** Answers the heartbeats of a node that does not report the drain of its {@code incarnation}. */
  @WireId(156)
  record DrainNotice(long incarnation) implements LayoutMessage {}

  /** A gateway repeats this to the layout servers until a layout states the loss (rule 16). */
  @WireId(147)
  record LossReport(Witness lostWitness) implements LayoutMessage {}

  /** Shows a layout server the term of another primary, which deposes its cluster (rule 19). */
  @WireId(233)
  @Since(5)
  record TermNotice(SignedTerm term) implements LayoutMessage {}

  /**
   * Asks a layout server whether its cluster is still the primary of the standby with {@code
   * standbyLogId} (rule 19). Only a confirmation answers it.
   *
   * @param sentNanos on the clock of {@code sender}
   */
  @WireId(245)
  @Since(6)
  record RoleQuery(Member sender, long standbyLogId, long sentNanos) implements LayoutMessage {}

  /** A layout server has held its lease since {@code query} was sent. */
  @WireId(246)
  @Since(6)
  record RoleConfirmation(RoleQuery query) implements LayoutMessage {}

  /**
   * Passes {@code query} through the sequencer to the layout servers of the standby.
   *
   * @param term deposes a peer that was replaced by force, or is none without a lease
   */
  @WireId(247)
  @Since(6)
  record TermQuery(RoleQuery query, SignedTerm term) implements LayoutMessage {}

  /**
   * A layout server of the standby's {@code epoch} has not voted to end it.
   *
   * @param signedTerm proves {@code term} if that cluster has become the primary
   */
  @WireId(248)
  @Since(6)
  record TermReport(RoleQuery query, String serverId, long epoch, long term, SignedTerm signedTerm)
      implements LayoutMessage {}

  /** The recent epoch changes that one layout server knows, sent to the others. */
  @WireId(144)
  record EpochHistory(List<EpochChange> changes) implements LayoutMessage {}

  /**
   * Answers the heartbeats of a gateway with what one layout server knows of all gateways.
   *
   * @param workingCount the gateways that complete commits and reads, or 0 while the sequencer is
   *     about to move
   * @param medianLatencyNanos the median of their probe latencies in the receiver's site
   * @param silentIds the gateways that this server does not hear, which no other field includes
   */
  @WireId(150)
  record GatewaySummary(
      String serverId,
      int workingCount,
      long medianLatencyNanos,
      List<GatewayWeight> weights,
      List<String> silentIds)
      implements LayoutMessage {}

  /** The sequencer sends it between its heartbeats, so that its pause is found sooner. */
  @WireId(149)
  record KeepAlive(Member sequencer, long epoch) implements LayoutMessage {}

  /** Asks a node to test its links now, instead of within a second. */
  @WireId(151)
  record LinkTest() implements LayoutMessage {}

  /** Any node answers with {@link EchoReply}. */
  @WireId(152)
  record Echo(long requestId) implements LayoutMessage {}

  /** Answers an {@link Echo}. */
  @WireId(153)
  record EchoReply(long requestId) implements LayoutMessage {}

  /**
   * Tells all layout servers the last result of each link that {@code nodeId} has recently tested,
   * while one has failed and once afterwards.
   *
   * @param unreachableIds the nodes that did not answer in time
   * @param silentIds those of them that sent no late answer to an earlier test either
   */
  @WireId(154)
  record LinkReport(String nodeId, List<String> unreachableIds, List<String> silentIds)
      implements LayoutMessage {}

  /**
   * Answers some heartbeats of storage nodes, while every shard has a serving reader.
   *
   * @param checkpointBytes one stripe's part of the next cycle of checkpoints
   */
  @WireId(158)
  record DiskReserve(long checkpointBytes) implements LayoutMessage {}

  /**
   * Answers a reader's heartbeat: no backup needs the log below {@code offset}.
   *
   * @param standbyOffset that of the standby's lease, or 0 without one
   * @param readerHold what the readers have reported in their recent heartbeats
   */
  @WireId(157)
  record TrimLimit(
      String nodeId,
      long offset,
      @Since(5) long standbyOffset,
      @Since(value = 6, isIgnorable = true) TrimHold readerHold)
      implements LayoutMessage {}

  /**
   * Answers some heartbeats of readers and gateways.
   *
   * @param capacityBytes the size of the whole log at which the first replica becomes full, except
   *     for up to f of each stripe that are too small to plan for
   * @param headroomBytes how much the log can grow until fewer than f+1 replicas of a stripe have
   *     space
   * @param checkpointBytes the expected size of the next cycle of checkpoints
   * @param entryOverheadBytes the most disk space that an entry takes beyond its size
   * @param slowdownPercent the highest that a serving reader reports
   * @param fullerStripeIndexes the stripes with clearly less headroom than the others, in ascending
   *     order
   * @param quorumCapacityBytes as {@code capacityBytes}, without the f smallest replicas of each
   *     stripe. It is 0 from version 4.
   */
  @WireId(159)
  record DiskBudget(
      long capacityBytes,
      long headroomBytes,
      long checkpointBytes,
      int entryOverheadBytes,
      int slowdownPercent,
      long[] fullerStripeIndexes,
      @Since(value = 5, isIgnorable = true) long quorumCapacityBytes)
      implements LayoutMessage {
    public static final DiskBudget UNLIMITED =
        new DiskBudget(Long.MAX_VALUE, Long.MAX_VALUE, 0, 0, 0, new long[0], Long.MAX_VALUE);

    /** Returns whether less than {@code share} of the capacity is left. */
    public boolean hasHeadroomBelow(double share) {
      return headroomBytes < share * capacityBytes;
    }
  }
}
