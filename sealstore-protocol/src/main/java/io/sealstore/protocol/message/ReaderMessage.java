package io.sealstore.protocol.message;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.Since;
import io.sealstore.protocol.codec.Varint;
import io.sealstore.protocol.message.ClientMessage.CompareQuery;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.StateDigests;
import java.util.List;

/**
 * Between a gateway and a reader. The gateway has run any read barrier, so no selector is {@code
 * FRESH}. The reader answers a request with the {@link ClientMessage} reply or refusal, and shares
 * its time equally among the client connections, which {@code sessionId} distinguishes. Wire ids 21
 * to 26 and 40 to 69.
 */
public sealed interface ReaderMessage extends Message {
  /** Reads keys of the reader's shard. */
  @WireId(40)
  record ShardRead(long sessionId, ReadRequest request) implements ReaderMessage {}

  /** Scans a partition of the reader's shard. */
  @WireId(41)
  record ShardScan(long sessionId, ScanRequest request) implements ReaderMessage {}

  /** Validates reads of any shard once the reader has applied {@code barrierSnapshot}. */
  @WireId(42)
  record ShardValidate(long sessionId, long barrierSnapshot, ValidateRequest request)
      implements ReaderMessage {}

  /**
   * Sent periodically, and answered with {@link ReaderProgress}. Starts or stops {@link Verdicts}
   * on this connection for the entries of the gateway with {@code gatewayIncarnation}.
   */
  @WireId(43)
  record PollReader(long gatewayIncarnation, boolean isSubscribed) implements ReaderMessage {}

  /**
   * The reader holds {@code buckets} and has applied the log through {@code snapshot}. While {@code
   * isMemoryFull}, gateways refuse new puts into those buckets. {@code logTimeMillis} is that of
   * the snapshot. Gateways advance log time once {@code dueMillis} has passed. No present record
   * expires before then, and while a purge is outstanding it is at most the log time (rule 13).
   * While {@code isLoading}, a read may wait for the reader's disk. Gateways refuse {@code
   * slowdownPercent} of the puts into the buckets as an overload, until a checkpoint frees memory.
   * The oldest pin began {@code pinAgeMillis} before the log time. {@code expiringTableGroups} has
   * a bit for each {@linkplain Key#computeTableGroup group of tables} with expiring records.
   */
  @WireId(44)
  record ReaderProgress(
      long snapshot,
      boolean isServing,
      boolean isMemoryFull,
      BucketRange buckets,
      long logTimeMillis,
      long dueMillis,
      boolean isLoading,
      @Since(value = 6, isIgnorable = true) int slowdownPercent,
      @Since(value = 6, isIgnorable = true) @Varint long pinAgeMillis,
      @Since(value = 6, isIgnorable = true) @Varint long expiringTableGroups)
      implements ReaderMessage {
    /** Without the fields of version 6. */
    public ReaderProgress(
        long snapshot,
        boolean isServing,
        boolean isMemoryFull,
        BucketRange buckets,
        long logTimeMillis,
        long dueMillis,
        boolean isLoading) {
      this(
          snapshot, isServing, isMemoryFull, buckets, logTimeMillis, dueMillis, isLoading, 0, 0, 0);
    }
  }

  /**
   * One outcome per record of the batch, whose entry the reader has applied at {@code offset} and
   * {@code logTimeMillis}.
   */
  @WireId(45)
  record Verdicts(long batchId, long offset, List<Outcome> outcomes, long logTimeMillis)
      implements ReaderMessage {}

  /** Scans a table in the reader's shard. */
  @WireId(46)
  record ShardTableScan(long sessionId, TableScanRequest request) implements ReaderMessage {}

  /** Between readers: no majority confirmed {@code digests}, so a reader that has them reloads. */
  @WireId(47)
  record DisputeDigests(StateDigests digests) implements ReaderMessage {}

  /** From a gateway to every reader: a table scan still needs {@code snapshot}. It has no reply. */
  @WireId(48)
  record RenewSnapshot(long snapshot) implements ReaderMessage {}

  /**
   * Reads the verdicts from {@code fromOffset} up to {@code lastOffset}, and waits up to a second
   * for the first.
   */
  @WireId(50)
  record VerdictRequest(long requestId, long fromOffset, long lastOffset)
      implements ReaderMessage {}

  /**
   * Checks, once the reader has applied {@code targetSnapshot}, that no record of {@code buckets}
   * among the reads has changed since their snapshot. The answer is a {@code ValidateReply}.
   */
  @WireId(51)
  record ShardRefresh(
      long sessionId, BucketRange buckets, long targetSnapshot, ValidateRequest request)
      implements ReaderMessage {}

  /** Compares conditions on keys and ranges of the reader's shard. */
  @WireId(57)
  record ShardCompare(long sessionId, CompareQuery request) implements ReaderMessage {}

  /**
   * From a reader to a gateway: logs a purge of {@code keys}, whose records have expired at {@code
   * snapshot} (rule 13). The answer is a {@code CommitReply} or a refusal.
   */
  @WireId(49)
  record PurgeRequest(long requestId, long snapshot, List<Key> keys) implements ReaderMessage {}

  /** From any node to a gateway, which reads the cluster's settings after a barrier. */
  @WireId(66)
  record SettingsRequest(long requestId, long knownVersion) implements ReaderMessage {}

  /**
   * The record's {@code value} is omitted if its {@code version} is the known one.
   *
   * @param isRestoring whether a restore has yet to bring the settings
   */
  @WireId(67)
  record SettingsReply(long requestId, boolean isRestoring, long version, byte[] value)
      implements ReaderMessage {}

  /** From a gateway to the sequencer. */
  @WireId(60)
  record RelayedReserve(ClientMessage.ReserveRequest request) implements ReaderMessage {}

  /** From a gateway to the sequencer. */
  @WireId(61)
  record RelayedRelease(ClientMessage.UnreserveRequest release) implements ReaderMessage {}

  /** From the sequencer to the gateway that last asked about the reservation. */
  @WireId(62)
  record ReservationDecision(
      long reservationId, ClientMessage.ReserveReply.Status status, long position)
      implements ReaderMessage {}
}
