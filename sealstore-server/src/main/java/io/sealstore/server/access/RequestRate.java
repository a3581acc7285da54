package io.sealstore.server.access;

import io.sealstore.Key;
import io.sealstore.protocol.message.ClientMessage.CloseKeyRequest;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.FeedLookupRequest;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.ReserveRequest;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.SnapshotSelector;

/**
 * A token bucket that holds one second of an identity's requests. A transaction that has started
 * may borrow another second, or each would be refused halfway and none would commit.
 */
final class RequestRate {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final Key IDEMPOTENCY_TABLE = IdempotencyRecord.listPartitions().getFirst();

  final long requestsPerSecond;
  private double tokenCount;
  private long refillNanos;

  RequestRate(long requestsPerSecond, long nowNanos) {
    this.requestsPerSecond = requestsPerSecond;
    this.tokenCount = (double) requestsPerSecond;
    this.refillNanos = nowNanos;
  }

  boolean tryAdmit(Message request, long nowNanos) {
    // These surround a page or an acknowledgement, which is counted.
    if (request instanceof FeedLookupRequest) {
      return true;
    }
    double newTokens = (double) (nowNanos - refillNanos) / NANOS_PER_SECOND * requestsPerSecond;
    tokenCount = Math.min((double) requestsPerSecond, tokenCount + newTokens);
    refillNanos = nowNanos;
    if (tokenCount >= 1 || (tokenCount - 1 >= -requestsPerSecond && isContinuation(request))) {
      tokenCount--;
      return true;
    }
    return decidesOutcome(request);
  }

  private static boolean isContinuation(Message request) {
    return switch (request) {
      case ReadRequest read -> read.selector().mode() == SnapshotSelector.Mode.EXACT;
      case ScanRequest scan -> scan.selector().mode() == SnapshotSelector.Mode.EXACT;
      case TableScanRequest scan -> scan.selector().mode() == SnapshotSelector.Mode.EXACT;
      case CommitRequest commit -> commit.transaction().hasReads();
      default -> request instanceof ValidateRequest || request instanceof ReserveRequest;
    };
  }

  /** A refusal of these would leave an outcome unknown. */
  private static boolean decidesOutcome(Message request) {
    return request instanceof CloseKeyRequest
        || (request instanceof CommitRequest commit && commit.isResubmission())
        || (request instanceof ReadRequest read && startsLookup(read));
  }

  /** A lookup reads the record of its idempotency key, or without keys asks for the log's id. */
  private static boolean startsLookup(ReadRequest read) {
    return read.keys().isEmpty()
        ? read.priority() == Priority.HIGH
        : read.keys().size() == 1
            && IDEMPOTENCY_TABLE.hasSameTable(read.keys().getFirst().getEncoded());
  }
}
