package io.sealstore.protocol.message;

import io.sealstore.ChangeFilter;
import io.sealstore.FeedDefinition;
import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.Forwarded;
import io.sealstore.protocol.codec.Since;
import io.sealstore.protocol.codec.Varint;
import io.sealstore.protocol.log.GatewayWeight;
import io.sealstore.protocol.runtime.LoadTiming;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.ChangeRow;
import io.sealstore.protocol.transaction.Claim;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.FeedKeys;
import io.sealstore.protocol.transaction.Mismatch;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.RequestKey;
import io.sealstore.protocol.transaction.RetryRead;
import io.sealstore.protocol.transaction.Row;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.TableRow;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.VerdictRange;
import io.sealstore.protocol.transaction.VersionedValue;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Between a client and a gateway. Request ids increase on a connection, and every request gets its
 * reply or a {@link Refusal}. Wire ids 1 to 39, and 240 to 242.
 */
public sealed interface ClientMessage extends Message {
  /** Returns the id that pairs a request with its reply. */
  long requestId();

  /** Reads {@code keys} at one snapshot. With no keys, it only selects a snapshot. */
  @WireId(1)
  record ReadRequest(long requestId, Priority priority, SnapshotSelector selector, List<Key> keys)
      implements ClientMessage {
    public ReadRequest {
      Limits.checkLimit("keyCount", keys.size(), Limits.MAX_TRANSACTION_KEYS);
    }
  }

  /** Has one value per requested key, of which at least one is not omitted. */
  @WireId(2)
  record ReadReply(
      long requestId, long snapshot, @Forwarded List<VersionedValue> values, ReadTime time)
      implements ClientMessage {
    public ReadReply(long requestId, long snapshot, List<VersionedValue> values) {
      this(requestId, snapshot, values, ReadTime.NONE);
    }
  }

  /** Reads up to {@code limit} records of the partition of the key {@code partition}. */
  @WireId(3)
  record ScanRequest(
      long requestId,
      Priority priority,
      SnapshotSelector selector,
      Key partition,
      SortKeyRange range,
      int limit,
      boolean isReverse)
      implements ClientMessage {
    public ScanRequest {
      if (limit <= 0) {
        throw new IllegalArgumentException("limit=" + limit + " is not positive");
      }
    }
  }

  /**
   * If {@code hasMore}, the range may continue after {@code lastSortKey}. That can be a deleted
   * record's, so {@code rows} may be empty.
   */
  @WireId(4)
  record ScanReply(
      long requestId,
      long snapshot,
      @Forwarded List<Row> rows,
      boolean hasMore,
      byte[] lastSortKey,
      ReadTime time)
      implements ClientMessage {
    public ScanReply(
        long requestId, long snapshot, List<Row> rows, boolean hasMore, byte[] lastSortKey) {
      this(requestId, snapshot, rows, hasMore, lastSortKey, ReadTime.NONE);
    }
  }

  /**
   * Appends a record.
   *
   * @param isResubmission whether a copy may already be in the log (rule 9)
   * @param hasReadUnpurgedRecord whether the gateway should look for expired records among the
   *     written keys, and purge them first
   * @param conditions if any, the transaction has no reads: the gateway checks these at a snapshot
   *     of its own, and the verdict is {@code CANCELLED} if one does not hold
   * @param isBarrierFirst whether the first comparison of the conditions waits for a read barrier
   * @param remainingMillis after which the client no longer waits, and the gateway starts no append
   * @param firstChangeMinimum 0, or a released position. Then the {@link RetryRead} prefers the
   *     first snapshot that includes both this position and a write of the record's reads.
   */
  @WireId(5)
  record CommitRequest(
      long requestId,
      Priority priority,
      boolean isResubmission,
      TransactionRecord transaction,
      boolean hasReadUnpurgedRecord,
      List<Condition> conditions,
      Contention contention,
      RetryRead retryRead,
      boolean isBarrierFirst,
      @Varint long remainingMillis,
      @Since(value = 5, isIgnorable = true) @Varint long firstChangeMinimum)
      implements ClientMessage {
    public CommitRequest {
      if (!conditions.isEmpty()) {
        if (transaction.hasReads() || transaction.isCancellation()) {
          throw new IllegalArgumentException(
              "a transaction with conditions must write and not read");
        }
        Condition.checkLimits(conditions, transaction.getSizeBytes());
      }
    }

    /** Creates the request of a first attempt, without a deadline. */
    public CommitRequest(
        long requestId,
        Priority priority,
        boolean isResubmission,
        TransactionRecord transaction,
        List<Condition> conditions) {
      this(
          requestId,
          priority,
          isResubmission,
          transaction,
          /* hasReadUnpurgedRecord= */ false,
          conditions,
          Contention.NONE,
          RetryRead.NONE,
          /* isBarrierFirst= */ false,
          /* remainingMillis= */ Long.MAX_VALUE,
          /* firstChangeMinimum= */ 0);
    }
  }

  /**
   * The verdict of the log or, if not {@code isFromLog}, a conflict or a failed condition that kept
   * this copy out of the log. Only then can the outcome's position be unreleased.
   *
   * @param values empty, or the result of the {@link RetryRead} at {@code snapshot}: one value for
   *     each mutation
   * @param mismatches empty, or the conditions that fail at {@code snapshot}, which includes the
   *     watermark of a read barrier
   * @param time that of {@code values}, or of the last comparison of the conditions
   * @param expiryBaseMillis the time from which this copy's times to live count, or 0. It holds
   *     only if the client has sent no other copy.
   */
  @WireId(6)
  record CommitReply(
      long requestId,
      Outcome outcome,
      boolean isFromLog,
      long snapshot,
      @Forwarded List<VersionedValue> values,
      List<Mismatch> mismatches,
      ReadTime time,
      @Varint long expiryBaseMillis)
      implements ClientMessage {
    /** Creates a reply without an expiry base. */
    public CommitReply(
        long requestId,
        Outcome outcome,
        boolean isFromLog,
        long snapshot,
        List<VersionedValue> values,
        List<Mismatch> mismatches,
        ReadTime time) {
      this(requestId, outcome, isFromLog, snapshot, values, mismatches, time, 0);
    }

    /** Creates a reply without values. */
    public CommitReply(long requestId, Outcome outcome, boolean isFromLog) {
      this(requestId, outcome, isFromLog, 0, List.of(), List.of(), ReadTime.NONE);
    }
  }

  /**
   * Returns the outcome that is stored for {@code key}, or else aborts every commit that has read
   * the key as unused (rule 9).
   *
   * @param refusal the value to store as the key's outcome, or empty for a fence
   */
  @WireId(32)
  record CloseKeyRequest(long requestId, Priority priority, RequestKey key, byte[] refusal)
      implements ClientMessage {
    public CloseKeyRequest {
      Limits.checkLimit("refusalBytes", refusal.length, Limits.MAX_VALUE_BYTES);
    }

    public boolean isFence() {
      return refusal.length == 0;
    }

    /** Returns the write of an unused key's record. */
    public Mutation createMutation() {
      Key recordKey = key.createRecordKey();
      return isFence() ? Mutation.ofDelete(recordKey) : key.createPut(recordKey, refusal);
    }
  }

  /** Has a released {@code position} at which {@code status} holds, or 0. */
  @WireId(33)
  record CloseKeyReply(
      long requestId, CloseKeyReply.Status status, long position, VersionedValue record)
      implements ClientMessage {
    /** What the log has decided. */
    public enum Status {
      /** The key was unused, and the refusal or a fence has been written. */
      CLOSED,
      /** The key has the outcome in {@code record}. */
      FOUND,
      /** Log time has reached the request's deadline. */
      FORGOTTEN,
      /** Nothing, as after a conflict. Repeat the request. */
      UNDECIDED
    }
  }

  /** Checks after a read barrier that {@code reads} are unchanged since {@code snapshot}. */
  @WireId(7)
  record ValidateRequest(long requestId, Priority priority, long snapshot, ReadSet reads)
      implements ClientMessage {}

  /**
   * The verdict that a record with these reads would get at {@code snapshot}, which includes the
   * barrier's watermark: a retry at or after it needs no further barrier (rule 10).
   *
   * @param coversRemovals whether this answers a check of {@code KeyRemovals}, and every gateway
   *     has marked its removals since the request's snapshot
   */
  @WireId(8)
  record ValidateReply(
      long requestId,
      long snapshot,
      Outcome outcome,
      @Since(value = 6, isIgnorable = true) boolean coversRemovals)
      implements ClientMessage {
    public ValidateReply(long requestId, long snapshot, Outcome outcome) {
      this(requestId, snapshot, outcome, /* coversRemovals= */ false);
    }
  }

  /**
   * This copy of the request had no effect.
   *
   * @param passedMillis the time for which a read has awaited a tick in vain, or 0. Later copies
   *     send it as {@link SnapshotSelector#passedMillis}, so that they await the same tick.
   */
  @WireId(9)
  record Refusal(long requestId, Reason reason, String detail, @Varint long passedMillis)
      implements ClientMessage {
    /** Explains the refusal of a read during a restore, and the verdict {@code RESTORING}. */
    public static final String RESTORE_DETAIL =
        "the cluster holds an incomplete restore; if no restore is running, restore again";

    /** Is a part of the detail for a rate quota, which unlike that of a table ends by itself. */
    public static final String RATE_QUOTA_DETAIL = " exceeds its quota of requestsPerSecond=";

    /** Explains the refusal of a position in the gap of a failover (rule 19). */
    public static final String LOST_POSITION_DETAIL =
        "the request has a position that was lost in a forced failover";

    /** Starts the detail of {@code UNAVAILABLE} in a cluster that is not the primary (rule 19). */
    public static final String NOT_PRIMARY_PREFIX = "NOT_PRIMARY: ";

    public Refusal(long requestId, Reason reason, String detail) {
      this(requestId, reason, detail, /* passedMillis= */ 0);
    }

    public Refusal withPassedMillis(long newPassedMillis) {
      return new Refusal(requestId, reason, detail, newPassedMillis);
    }

    /** Why a request was refused. */
    public enum Reason {
      /** A queue is full. Retry after a backoff. */
      OVERLOADED,
      /** The node cannot serve now. Retry, preferably elsewhere. */
      UNAVAILABLE,
      /** The versions of the snapshot have been discarded. Restart the transaction. */
      SNAPSHOT_TOO_OLD,
      /** The request can never succeed. */
      INVALID_REQUEST,
      /** The log no longer holds the changes after the position. */
      POSITION_TRIMMED,
      /** The storage nodes have no space for the commit. Reads continue. */
      DISK_FULL,
      /** A reader has no memory for a put. Reads, and commits without puts, continue. */
      MEMORY_FULL,
      /** The identity of the connection may not send this request. */
      PERMISSION_DENIED,
      /** A written table has reached its quota, or the identity its request rate. */
      QUOTA_EXCEEDED
    }
  }

  /**
   * Precedes the request {@code tracedRequestId}, whose log line has {@code traceId} if it is slow.
   * It has no reply, and is ignored unless the id is valid.
   */
  @WireId(68)
  record TraceIdRequest(long requestId, long tracedRequestId, String traceId)
      implements ClientMessage {
    private static final Pattern SYNTAX = Pattern.compile("[!-~]{1,128}");

    public static boolean isValid(String traceId) {
      return SYNTAX.matcher(traceId).matches();
    }
  }

  /** Tests whether the gateway runs. */
  @WireId(10)
  record Ping(long requestId) implements ClientMessage {}

  /**
   * The weights of the gateways, as the sender knows them. It answers a {@link Ping}, and after a
   * change it also precedes the next reply, with a {@code requestId} of 0. So it does while the
   * sender {@code isCongested}, which asks the client to read at other gateways.
   */
  @WireId(11)
  record Pong(
      long requestId,
      List<GatewayWeight> weights,
      @Since(value = 6, isIgnorable = true) boolean isCongested)
      implements ClientMessage {
    public Pong(long requestId, List<GatewayWeight> weights) {
      this(requestId, weights, /* isCongested= */ false);
    }
  }

  /**
   * A frame from the client is arriving, but slowly. Its pings wait behind that frame, so this
   * shows instead that the gateway runs. It answers no request.
   */
  @WireId(35)
  record UploadProgress(long requestId) implements ClientMessage {}

  /**
   * From a reader to a gateway, and from there to the client: the request needs an evicted
   * partition. The reader bounds such requests, so it leaves the windows and limits that it shares
   * with others. Its reply or refusal follows.
   */
  @WireId(39)
  @Since(value = 6, isIgnorable = true)
  record ColdNotice(long requestId) implements ClientMessage {}

  /**
   * Reads the next records of {@code table} in {@code shard}. Each request renews the retention of
   * its snapshot on the reader that serves it.
   *
   * @param shardCount that of the scan's first reply, or 0 in its first request. It need not be
   *     that of the readers, which can change during the scan.
   * @param resumeToken empty at the start, and then that of the shard's previous reply
   */
  @WireId(12)
  record TableScanRequest(
      long requestId,
      Priority priority,
      SnapshotSelector selector,
      String table,
      int shard,
      int shardCount,
      byte[] resumeToken)
      implements ClientMessage {
    public TableScanRequest {
      Limits.checkLimit("shardCount", shardCount, BucketRange.BUCKET_COUNT);
      if (shard < 0 || shardCount < 0 || shard >= Math.max(1, shardCount)) {
        throw new IllegalArgumentException(
            "shard=" + shard + " is outside shardCount=" + shardCount);
      }
    }

    /** Returns the bucket at which the scan continues. A token starts with a partition hash. */
    public int getNextBucket() {
      return resumeToken.length >= Long.BYTES
          ? BucketRange.getBucket(ByteBuffer.wrap(resumeToken).getLong())
          : BucketRange.ofShard(shard, Math.max(1, shardCount)).from();
    }
  }

  /** An empty {@code resumeToken} ends the shard. Later pages repeat {@code passedMillis}. */
  @WireId(13)
  record TableScanReply(
      long requestId,
      long snapshot,
      int shardCount,
      List<TableRow> rows,
      byte[] resumeToken,
      @Since(value = 6, isIgnorable = true) @Varint long passedMillis)
      implements ClientMessage {}

  /**
   * Reads the next committed writes above {@code afterPosition} to {@code tables}, or to all
   * without any, through {@code lastOffset}. At the head of the log it waits for up to a second.
   */
  @WireId(14)
  record ChangeRequest(
      long requestId,
      Priority priority,
      long afterPosition,
      long lastOffset,
      List<String> tables,
      @Since(5) String partitionPrefix)
      implements ClientMessage {
    public ChangeRequest {
      if (afterPosition < 0) {
        throw new IllegalArgumentException("position=" + afterPosition + " is negative");
      }
      if (lastOffset < Position.getOffset(afterPosition)) {
        throw new IllegalArgumentException(
            "lastOffset=" + lastOffset + " is below afterPosition=" + afterPosition);
      }
      var unused = new ChangeFilter(tables, partitionPrefix);
    }
  }

  /** Reads the named feed {@code name} after a barrier. */
  @Since(5)
  @WireId(240)
  record FeedLookupRequest(long requestId, Priority priority, String name)
      implements ClientMessage {
    public FeedLookupRequest {
      FeedDefinition.checkName(name);
    }
  }

  /** Raises the position of the feed that has exactly {@code definition} (rule 18). */
  @Since(5)
  @WireId(241)
  record FeedAcknowledgementRequest(
      long requestId, Priority priority, FeedDefinition definition, long position)
      implements ClientMessage {
    public FeedAcknowledgementRequest {
      var unused = FeedKeys.createCounterName(definition);
    }
  }

  /** The stored {@code position} of a feed, which includes an acknowledged one. */
  @Since(5)
  @WireId(242)
  record FeedReply(long requestId, FeedDefinition definition, long position)
      implements ClientMessage {}

  /**
   * Holds every selected write through {@code position}, in log order, and may be empty. The log
   * reaches at least {@code latestPosition}.
   *
   * @param commitTimesMillis for each distinct position in {@code rows}, its commit time or 0
   * @param logTimeMillis the log time at {@code position}, or 0 if the page ends before the
   *     snapshot of the reader
   */
  @WireId(15)
  record ChangeReply(
      long requestId,
      long position,
      long latestPosition,
      List<ChangeRow> rows,
      long[] commitTimesMillis,
      long logTimeMillis)
      implements ClientMessage {}

  /**
   * A reader's answer to {@link ReaderMessage.VerdictRequest}, which no client receives. {@code
   * range} is empty if the reader has not applied the offset or it is below {@code firstOffset}.
   * Below {@code firstClusterOffset}, no other reader has the verdicts either.
   */
  @WireId(16)
  record VerdictReply(
      long requestId,
      String readerId,
      long snapshot,
      long logTimeMillis,
      long firstOffset,
      long firstClusterOffset,
      VerdictRange range)
      implements ClientMessage {}

  /**
   * What a connection holds back from its gateway. It gets no reply, except an {@link Overload}.
   *
   * @param wasWindowFull whether a new transaction has met a full window since the last report
   * @param waitingCount the new transactions that wait in the client now
   * @param refusalCount those that the client has refused since the last report
   */
  @WireId(27)
  record Backlog(long requestId, boolean wasWindowFull, int waitingCount, int refusalCount)
      implements ClientMessage {
    public Backlog {
      if (waitingCount < 0 || refusalCount < 0) {
        throw new IllegalArgumentException(
            "waitingCount=" + waitingCount + " or refusalCount=" + refusalCount + " is negative");
      }
    }
  }

  /**
   * Tells a client that the gateway is overloaded. The client then sends only {@code sendPercent}
   * of its new transactions, and for a short time queues none. It answers no request.
   */
  @WireId(28)
  record Overload(long requestId, int sendPercent) implements ClientMessage {
    /** While nothing is refused, both ends raise the share by this factor per interval. */
    public static final double GROWTH_FACTOR = 1.3;

    public static final long GROWTH_INTERVAL_NANOS = 2 * LoadTiming.LOAD_SAMPLE_INTERVAL_NANOS;

    /** Returns the share to send if no further notice has come for {@code ageNanos}. */
    public double getSendShare(long ageNanos) {
      double growth = StrictMath.pow(GROWTH_FACTOR, (double) ageNanos / GROWTH_INTERVAL_NANOS);
      return Math.min(1, Math.max(1, sendPercent) / 100.0 * growth);
    }
  }

  /** Compares {@code conditions} at one snapshot. Only a gateway sends it, to a reader. */
  @WireId(30)
  record CompareQuery(long requestId, SnapshotSelector selector, List<Condition> conditions)
      implements ClientMessage {}

  /** Has the conditions that fail at {@code snapshot}, in the order of the request. */
  @WireId(31)
  record CompareReply(long requestId, long snapshot, List<Mismatch> mismatches, ReadTime time)
      implements ClientMessage {
    public CompareReply(long requestId, long snapshot, List<Mismatch> mismatches) {
      this(requestId, snapshot, mismatches, ReadTime.NONE);
    }
  }

  /**
   * Queues for a reservation, or asks again about one that is queued.
   *
   * @param reservationId random, and new for each attempt
   * @param timeoutMillis the transaction's whole timeout, of which {@code remainingMillis} are left
   */
  @WireId(36)
  record ReserveRequest(
      long requestId,
      Priority priority,
      long reservationId,
      Claim claim,
      int timeoutMillis,
      int remainingMillis)
      implements ClientMessage {}

  /** The next attempt should read at or after {@code position}, which may never be released. */
  @WireId(37)
  record ReserveReply(long requestId, ReserveReply.Status status, long position)
      implements ClientMessage {
    /** A gateway answers within this time. */
    public static final long MAX_POLL_NANOS = Timing.REFRESH_INTERVAL_NANOS;

    /** What the client does next. */
    public enum Status {
      /** Repeat the request. */
      WAITING,
      /** Run the attempt, and name the reservation in its commit or release it. */
      GRANTED,
      /** Run the attempt without a reservation. */
      DISMISSED,
      /** Give up, because the turn would come too late. */
      REFUSED
    }
  }

  /**
   * Ends a reservation whose attempt appended no record. It has no reply.
   *
   * @param hasDeclined whether the transaction chose to write nothing, rather than failed
   */
  @WireId(38)
  record UnreserveRequest(long requestId, long reservationId, boolean hasDeclined)
      implements ClientMessage {}
}
