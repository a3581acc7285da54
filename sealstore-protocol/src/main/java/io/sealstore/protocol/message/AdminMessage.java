package io.sealstore.protocol.message;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.codec.Since;
import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.log.NodeAddress;
import io.sealstore.protocol.log.ReplicationChange;
import io.sealstore.protocol.log.SignedTerm;
import io.sealstore.protocol.log.Witness;
import io.sealstore.protocol.runtime.LatencyHistogram;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.runtime.Tracer;
import io.sealstore.protocol.transaction.FeedUsage;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReplayedOffset;
import io.sealstore.protocol.transaction.StateDigests;
import io.sealstore.protocol.transaction.TableSize;
import io.sealstore.protocol.transaction.TransactionId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Between an operator's tool and any node. Wire ids 160 to 219. */
public sealed interface AdminMessage extends Message {
  /** Returns the id that pairs a request with its reply. */
  long requestId();

  /** Asks a node for its wall clock. */
  @WireId(165)
  record TimeRequest(long requestId) implements AdminMessage {}

  /** The wall clock of the node when it received the request. */
  @WireId(166)
  record TimeReply(long requestId, long wallClockMillis) implements AdminMessage {}

  /** Asks a node for its metrics. */
  @WireId(160)
  record MetricsRequest(long requestId) implements AdminMessage {}

  /** The current value of each metric of {@code node}, which runs {@code version}. */
  @WireId(161)
  record MetricsReply(
      long requestId,
      Member node,
      String version,
      List<Metrics.Sample> samples,
      List<LatencyHistogram.Snapshot> histograms)
      implements AdminMessage {}

  /** Asks a node for the spans of its {@link Tracer} from {@code fromIndex} on. */
  @WireId(163)
  record TraceRequest(long requestId, long fromIndex) implements AdminMessage {}

  /** {@code nowNanos} is the time of this reply on the clock of the spans. */
  @WireId(164)
  record TraceReply(
      long requestId, Member node, long nowNanos, long nextIndex, List<Tracer.Span> spans)
      implements AdminMessage {}

  /** The request failed for the reason in {@code detail}. */
  @WireId(162)
  record AdminFailure(long requestId, String detail) implements AdminMessage {}

  /**
   * Asks a layout server to create epoch 1 of an empty cluster. It can be repeated safely.
   *
   * @param isForRestore whether the cluster serves no client before a restore (rule 12)
   * @param isForStandby whether it serves none before it has a primary (rule 19)
   */
  @WireId(170)
  record BootstrapRequest(long requestId, boolean isForRestore, @Since(5) boolean isForStandby)
      implements AdminMessage {
    public BootstrapRequest(long requestId, boolean isForRestore) {
      this(requestId, isForRestore, /* isForStandby= */ false);
    }

    public BootstrapRequest(long requestId) {
      this(requestId, /* isForRestore= */ false);
    }
  }

  /** The immediate answer to a {@link BootstrapRequest}, which {@code detail} explains. */
  @WireId(171)
  record BootstrapReply(long requestId, State state, String detail) implements AdminMessage {
    /** How far the bootstrap is. */
    public enum State {
      /** Not finished, for example because a node is not up yet: repeat the request. */
      PENDING,
      /** A layout exists, from this request or an earlier one, and stays unchanged. */
      BOOTSTRAPPED,
      /** A storage node holds data of a lost layout, or a cluster for a restore serves clients. */
      REFUSED
    }
  }

  /** Asks any node with the layout role for the state of the cluster. */
  @WireId(172)
  record StatusRequest(long requestId) implements AdminMessage {}

  /** Among the replies of several layout servers, the one with the highest epoch is the newest. */
  @WireId(173)
  record StatusReply(long requestId, ClusterStatus status) implements AdminMessage {}

  /**
   * Asks a layout server for a layout that avoids the running incarnation of {@code nodeId}, before
   * a shutdown. Send it to every node with the layout role.
   *
   * @param isSequencerOnly whether the node only hands over the sequencer and stays in its groups
   */
  @WireId(174)
  record DrainRequest(long requestId, String nodeId, boolean isSequencerOnly)
      implements AdminMessage {}

  /**
   * The immediate answer to a {@link DrainRequest}: repeat the request until {@code isDrained}. If
   * no other node can take over, the answer is an {@link AdminFailure}.
   */
  @WireId(175)
  record DrainReply(long requestId, boolean isDrained, long epoch) implements AdminMessage {}

  /**
   * Asks a layout server to count {@code nodeIds} as members with empty disks until {@code epoch}
   * ends (rule 4). Send it to every node with the layout role. One in another epoch ignores it.
   */
  @WireId(142)
  record DeclareLostRequest(long requestId, long epoch, List<String> nodeIds)
      implements AdminMessage {
    /** What the operator asserts. The protocol cannot check it. */
    public static final String ASSUMPTION =
        "This assumes that no other disk of their groups was rolled back to an earlier copy or has ignored an fsync. Otherwise acknowledged commits can be lost silently.";
  }

  /** {@code refusal} is empty unless repeating the {@link DeclareLostRequest} cannot help. */
  @WireId(143)
  record DeclareLostReply(long requestId, String refusal) implements AdminMessage {}

  /** Presents the sender's latest witness to a gateway, and asks for a new one (rule 16). */
  @WireId(185)
  record WitnessRequest(
      long requestId, Witness witness, @Since(value = 5, isIgnorable = true) SignedTerm term)
      implements AdminMessage {
    public WitnessRequest(long requestId, Witness witness) {
      this(requestId, witness, SignedTerm.NONE);
    }
  }

  /**
   * Follows a read barrier, so {@code witness} covers every commit before the request.
   *
   * @param isLost whether the log lacks the offset of the presented witness, which is then returned
   */
  @WireId(186)
  record WitnessReply(
      long requestId,
      Witness witness,
      boolean isLost,
      @Since(value = 5, isIgnorable = true) SignedTerm term)
      implements AdminMessage {}

  /**
   * Asks a layout server for {@code change} (rule 19). Send it to every node with the layout role,
   * until the change's epoch has ended.
   */
  @WireId(230)
  @Since(5)
  record ReplicationRequest(long requestId, ReplicationChange change) implements AdminMessage {}

  /** Asks any node for the nodes of its cluster file. */
  @WireId(22)
  @Since(6)
  record NodeListRequest(long requestId) implements AdminMessage {}

  /** All nodes, also the gateways that the layout of the other cluster of a pair omits. */
  @WireId(23)
  @Since(6)
  record NodeListReply(long requestId, List<NodeAddress> nodes) implements AdminMessage {}

  /** Asks a layout server of a primary for the key that its new standby needs. */
  @WireId(231)
  @Since(5)
  record TermKeyRequest(long requestId) implements AdminMessage {}

  /** {@code termKey} is 0 if the server knows no layout with a standby. */
  @WireId(232)
  @Since(5)
  record TermKeyReply(long requestId, long termKey) implements AdminMessage {}

  /**
   * Asks a layout server to resume serving without the commits that {@code lostWitness} proves.
   * Send it to every node with the layout role, until the layout no longer has that witness.
   */
  @WireId(187)
  record AcceptLossRequest(long requestId, Witness lostWitness) implements AdminMessage {}

  /**
   * Asks a layout server for an epoch with the cluster version {@code version}. Send it to every
   * node with the layout role, until the layout shows such an epoch.
   */
  @WireId(179)
  record FinalizeRequest(long requestId, int version, boolean isDryRun) implements AdminMessage {}

  /** The request has been carried out, or has been found valid if it was a dry run. */
  @WireId(176)
  record AdminSuccess(long requestId) implements AdminMessage {}

  /**
   * Asks a node to read its cluster file again. It refuses a file with another {@code
   * configDigest}, so it never adopts an outdated or partly written copy.
   */
  @WireId(177)
  record ReloadRequest(long requestId, String configDigest, boolean isDryRun)
      implements AdminMessage {}

  /** Asks a node to stop gracefully and exit, so that its supervisor starts it again. */
  @WireId(178)
  record RestartRequest(long requestId) implements AdminMessage {}

  /**
   * Asks a layout server for the permit to restart {@code member}. It is granted only while all
   * {@code runningMembers}, from which the stop was planned, still run and have no such permit.
   */
  @WireId(226)
  @Since(6)
  record StopPermitRequest(long requestId, Member member, List<Member> runningMembers)
      implements AdminMessage {
    public static final int FIRST_VERSION = 6;

    /** A command must use its permit within half of this time. */
    public static final long PERMIT_NANOS = Timing.SETTLING_TIME_NANOS;
  }

  /** The answer to a {@link StopPermitRequest}. */
  @WireId(227)
  @Since(6)
  record StopPermitReply(long requestId, boolean isGranted) implements AdminMessage {}

  /**
   * Asks a layout server for an epoch that starts at or above {@code minStartOffset} (rule 12).
   * Send it to every node with the layout role, until the layout shows such an epoch.
   *
   * @param epoch only its successor gets the gap, unless it is {@link #ANY_EPOCH}
   */
  @WireId(216)
  record AdvanceRequest(
      long requestId, long minStartOffset, @Since(value = 6, isIgnorable = true) long epoch)
      implements AdminMessage {
    public static final long ANY_EPOCH = 0;

    /**
     * Replay stores a position in 60 bits, and half of those positions stay available for entries.
     */
    public static final long MAX_START_OFFSET = 1L << 47;

    public AdvanceRequest {
      Limits.checkLimit("minStartOffset", minStartOffset, MAX_START_OFFSET);
    }

    public AdvanceRequest(long requestId, long minStartOffset) {
      this(requestId, minStartOffset, ANY_EPOCH);
    }
  }

  /**
   * Asks a layout node to keep the log from {@code offset} on for {@code leaseMillis}, unless the
   * disks are short of space. It replaces the earlier request with this id, and has no reply.
   */
  @WireId(217)
  record TrimLease(long requestId, long offset, long leaseMillis, int highestVersion)
      implements AdminMessage {
    /** The longest lease, within which a stopped continuous backup can start again. */
    public static final long RESTART_MILLIS = 15_000;

    public TrimLease {
      Limits.checkLimit("leaseMillis", leaseMillis, RESTART_MILLIS);
    }

    public TrimLease(long requestId, long offset, long leaseMillis) {
      this(requestId, offset, leaseMillis, VersionRange.SUPPORTED.highest());
    }
  }

  /**
   * Asks any one reader to have every shard checkpointed now and the log trimmed.
   *
   * @param fenceValue if negative, replay ignores the request under any other restore fence
   */
  @WireId(200)
  record CheckpointRequest(long requestId, @Since(value = 6, isIgnorable = true) long fenceValue)
      implements AdminMessage {
    public CheckpointRequest(long requestId) {
      this(requestId, /* fenceValue= */ 0);
    }
  }

  /**
   * Every named storage node has trimmed below {@code trimOffset}. That is past the entry at {@code
   * requestOffset}, unless the feeds with {@code feedNames} hold the log.
   */
  @WireId(201)
  record CheckpointReply(
      long requestId,
      long trimOffset,
      @Since(value = 5, isIgnorable = true) List<String> feedNames,
      @Since(value = 5, isIgnorable = true) long requestOffset)
      implements AdminMessage {}

  /** Asks a reader about the named feeds. It fails unless it serves. */
  @Since(5)
  @WireId(243)
  record FeedsRequest(long requestId) implements AdminMessage {}

  /**
   * The named feeds at {@code snapshot}, ordered by name.
   *
   * @param limitBytes the disk space that feeds may hold, in one replica of each stripe
   * @param bytesPerSecond the recent growth of the log in that space
   */
  @Since(5)
  @WireId(244)
  record FeedsReply(
      long requestId, long snapshot, long limitBytes, long bytesPerSecond, List<FeedUsage> feeds)
      implements AdminMessage {}

  /**
   * Asks any one reader to lower log time to the clocks if it is ahead of them (rule 13). Records
   * that would expire within {@code expireWithinMillis} of the old log time then expire too.
   *
   * @param fenceValue as in a {@link CheckpointRequest}
   */
  @WireId(204)
  record ResetTimeRequest(
      long requestId,
      long expireWithinMillis,
      @Since(value = 6, isIgnorable = true) long fenceValue)
      implements AdminMessage {
    public ResetTimeRequest(long requestId, long expireWithinMillis) {
      this(requestId, expireWithinMillis, /* fenceValue= */ 0);
    }
  }

  /** Log time before the request, and the bounds of the clocks. A reset has been replayed. */
  @WireId(205)
  record ResetTimeReply(
      long requestId, boolean isReset, long logMillis, long passedMillis, long upperMillis)
      implements AdminMessage {}

  /**
   * Asks any one reader to add the log time of a backup during its restore (rule 13).
   *
   * @param fenceValue as in a {@link CheckpointRequest}
   */
  @WireId(206)
  record ImportTimeRequest(
      long requestId, byte[] timeState, @Since(value = 6, isIgnorable = true) long fenceValue)
      implements AdminMessage {}

  /** Asks the sequencer for the keys that caused the most refusals recently. */
  @WireId(202)
  record HotKeysRequest(long requestId, int maxKeyCount) implements AdminMessage {}

  /** The hottest keys come first. */
  @WireId(203)
  record HotKeysReply(long requestId, List<HotKey> keys) implements AdminMessage {
    /**
     * One key, or the partition of a range read.
     *
     * @param conflictCount a lower bound that is halved every ten seconds
     */
    public record HotKey(long hash, long conflictCount) {}
  }

  /**
   * Asks a reader for its digests at {@code offset}, or with 0 at the offset that it has applied.
   * It waits briefly for a future offset, and answers {@link AdminFailure} if it lacks the digests.
   */
  @WireId(190)
  record DigestRequest(long requestId, long offset) implements AdminMessage {}

  /** The answer to a {@link DigestRequest}. */
  @WireId(191)
  record DigestReply(long requestId, StateDigests digests) implements AdminMessage {}

  /** No release sends or answers this. It remains because the released wire schemas list it. */
  @WireId(192)
  record OutcomeRequest(long requestId, TransactionId id) implements AdminMessage {}

  /** Unused, like {@link OutcomeRequest}. */
  @WireId(193)
  record OutcomeReply(long requestId, long snapshot, Outcome outcome) implements AdminMessage {}

  /** Asks a reader what it has applied at the first untrimmed offsets from {@code fromOffset}. */
  @WireId(210)
  record ReplayRequest(long requestId, long fromOffset, int maxCount) implements AdminMessage {}

  /** Consecutive offsets in the reader's {@code [trimOffset, endOffset)}, cut to bound the size. */
  @WireId(211)
  record ReplayReply(long requestId, long trimOffset, long endOffset, List<ReplayedOffset> offsets)
      implements AdminMessage {}

  /** Asks a reader to read the released entry at {@code offset} from storage and decode it. */
  @WireId(212)
  record EntryHeaderRequest(long requestId, long offset) implements AdminMessage {}

  /** The kind of an entry and, for a batch, its commit time or 0 and the ids of its records. */
  @WireId(213)
  record EntryHeaderReply(long requestId, String kind, long timeMillis, List<RecordId> recordIds)
      implements AdminMessage {
    /** What an outcome lookup needs to know of a record. */
    public record RecordId(TransactionId id, long originPosition) {}
  }

  /** Asks a reader for the keys and partitions of its shard that have one of {@code hashes}. */
  @WireId(214)
  record KeyLookupRequest(long requestId, long[] hashes) implements AdminMessage {
    /** A reader ignores further hashes. */
    public static final int MAX_HASH_COUNT = 1000;
  }

  /** A partition is represented by its key with an empty sort key. */
  @WireId(215)
  record KeyLookupReply(long requestId, List<Key> keys) implements AdminMessage {}

  /** Asks a reader for the sizes of the tables in its shard. It fails unless it serves. */
  @WireId(218)
  record TableSizesRequest(long requestId) implements AdminMessage {}

  /** The largest table comes first. */
  @WireId(219)
  record TableSizesReply(
      long requestId, int shard, int shardCount, long snapshot, List<TableSize> tables)
      implements AdminMessage {
    /** Returns the newest reply of each shard, among those of readers with {@code shardCount}. */
    public static Collection<TableSizesReply> selectNewest(
        Collection<TableSizesReply> replies, int shardCount) {
      Map<Integer, TableSizesReply> repliesByShard = new TreeMap<>();
      for (TableSizesReply reply : replies) {
        if (reply.shardCount == shardCount) {
          repliesByShard.merge(
              reply.shard, reply, (first, next) -> first.snapshot > next.snapshot ? first : next);
        }
      }
      return repliesByShard.values();
    }

    public static List<TableSize> sumShards(Collection<TableSizesReply> replies) {
      return TableSize.mergeSizes(replies.stream().flatMap(reply -> reply.tables.stream()));
    }
  }
}
