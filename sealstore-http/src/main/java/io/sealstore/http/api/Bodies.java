package io.sealstore.http.api;

import static java.util.Objects.requireNonNullElse;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ReadMode;
import io.sealstore.client.TransactionOptions;
import io.sealstore.http.api.LogIdCheck.CheckedRequest;
import io.sealstore.http.json.Required;
import io.sealstore.http.server.TraceIds;
import io.sealstore.protocol.transaction.Priority;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The JSON bodies of the API. Each record is the schema of the same name in {@code openapi.json}.
 */
interface Bodies {
  record ReadRequest(
      @Nullable List<Key> keys, @Nullable List<Key> counters, @Nullable Options options) {}

  /** An absent record has version 0 and no value. */
  record StoredRecord(
      Key key, byte @Nullable [] value, long version, @Nullable Long expiryTimeMillis) {}

  record CounterValue(Key key, long value) {}

  record ReadResponse(
      long position,
      List<StoredRecord> records,
      List<CounterValue> counters,
      @Nullable String retryToken,
      @Nullable String transactionId) {}

  record ScanRequest(
      @Required String table,
      @Required byte[] partitionKey,
      byte @Nullable [] prefix,
      byte @Nullable [] from,
      byte @Nullable [] to,
      @Nullable Integer limit,
      @Nullable Boolean reverse,
      @Nullable Long throughPosition,
      @Nullable Long logId,
      @Nullable String idempotencyKey,
      @Nullable Options options) {}

  record ScanResponse(
      long position,
      List<StoredRecord> records,
      @Nullable ScanRequest next,
      @Nullable String retryToken,
      @Nullable String transactionId) {}

  record TableScanRequest(
      @Required String table, @Nullable String cursor, @Nullable Options options) {}

  record TableScanResponse(
      long position, long logId, List<StoredRecord> records, @Nullable TableScanRequest next) {}

  record CounterScanResponse(
      long position,
      List<CounterValue> counters,
      @Nullable ScanRequest next,
      @Nullable String retryToken) {}

  /** Has a key or a range, and one requirement on it. */
  record Condition(
      @Nullable Key key,
      @Nullable Long version,
      byte @Nullable [] value,
      byte @Nullable [] valuePrefix,
      @Nullable Range range,
      @Nullable Long unchangedSince,
      @Nullable Boolean exists) {}

  record Range(
      @Required String table,
      @Required byte[] partitionKey,
      byte @Nullable [] prefix,
      byte @Nullable [] from,
      byte @Nullable [] to) {}

  record Put(
      @Required Key key,
      @Required byte[] value,
      @Nullable Long timeToLiveMillis,
      @Nullable Long expiryTimeMillis) {}

  record Addition(
      @Required Key key, @Required Long delta, @Nullable Long minimum, @Nullable Long maximum) {}

  /** What an attempt has read at {@code position}. */
  record ReadSet(@Required Long position, @Nullable List<Key> keys, @Nullable List<Range> ranges) {}

  record CommitRequest(
      @Nullable List<Condition> conditions,
      @Nullable ReadSet readSet,
      @Nullable List<Put> puts,
      @Nullable List<Key> deletes,
      @Nullable List<Addition> additions,
      @Nullable String idempotencyKey,
      @Nullable Long idempotencyLifetimeMillis,
      @Nullable Long idempotencyDeadlineMillis,
      @Nullable String idempotencyKeyId,
      byte @Nullable [] idempotencyFingerprint,
      @Nullable Boolean omitFingerprint,
      byte @Nullable [] storedResult,
      @Nullable String transactionId,
      @Nullable String firstTransactionId,
      @Nullable Long reservationId,
      @Nullable Options options)
      implements IdempotencyFields {
    @Override
    public boolean needsStoredRefusal() {
      return transactionId == null;
    }
  }

  record CommitResponse(long position, boolean duplicate, byte @Nullable [] storedResult) {}

  record RollbackRequest(
      @Nullable String idempotencyKey,
      @Nullable Long idempotencyLifetimeMillis,
      @Nullable Long idempotencyDeadlineMillis,
      @Nullable String idempotencyKeyId,
      byte @Nullable [] idempotencyFingerprint,
      @Nullable Boolean omitFingerprint,
      byte @Nullable [] storedResult,
      @Nullable Options options)
      implements IdempotencyFields {}

  record RollbackResponse(
      boolean duplicate, @Nullable Long position, byte @Nullable [] storedResult) {}

  record RetryRequest(
      @Nullable ReadSet readSet,
      @Nullable List<Key> keys,
      @Nullable List<Key> counters,
      @Nullable String idempotencyKey,
      @Required Options options)
      implements CheckedRequest {}

  record ReserveRequest(
      @Required Long reservationId,
      @Nullable List<Condition> conditions,
      @Nullable List<Key> keys,
      @Nullable List<Key> counters,
      @Nullable String idempotencyKey,
      @Nullable Integer attemptMillis,
      @Nullable Integer remainingMillis,
      @Nullable Options options)
      implements CheckedRequest {}

  record ReserveResponse(String status) {}

  record UnreserveRequest(@Required Long reservationId, @Nullable Options options)
      implements CheckedRequest {}

  record UnreserveResponse() {}

  record DeleteRangeResponse(long position, int deletedCount, @Nullable ScanRequest next) {}

  record DeleteIdempotencyKeysRequest(
      @Nullable String key,
      @Nullable String prefix,
      @Nullable Long throughPosition,
      @Nullable Long logId,
      @Nullable Options options) {}

  record DeleteIdempotencyKeysResponse(long deletedCount) {}

  record PositionRequest(@Nullable Options options) implements CheckedRequest {}

  record PositionResponse(long position, long logId) {}

  record TransactionIdRequest(
      @Nullable String idempotencyKey,
      @Nullable Long idempotencyLifetimeMillis,
      @Nullable Long idempotencyDeadlineMillis,
      byte @Nullable [] idempotencyFingerprint,
      @Nullable Boolean omitFingerprint,
      @Nullable Options options)
      implements IdempotencyFields {}

  record TransactionIdResponse(
      String transactionId, long logId, @Nullable String idempotencyKeyId) {}

  record OutcomeRequest(@Required String transactionId, @Nullable Options options)
      implements CheckedRequest {}

  record OutcomeResponse(boolean committed, @Nullable Long position) {}

  record ChangeEvent(
      long position,
      @Nullable Long commitTimeMillis,
      List<Put> puts,
      List<Key> deletes,
      List<Key> expired,
      List<CounterValue> counters) {}

  record ProgressEvent(long position, long logId, @Nullable Long logTimeMillis) {}

  record ReadFeedRequest(
      @Required String feed, @Nullable Long after, @Nullable Long logId, @Nullable Options options)
      implements CheckedRequest {}

  record ReadFeedResponse(
      List<ChangeEvent> transactions,
      long position,
      long latestPosition,
      long logId,
      @Nullable Long logTimeMillis) {}

  record AcknowledgeFeedRequest(
      @Required String feed,
      @Required Long position,
      @Nullable Long logId,
      @Nullable Options options)
      implements CheckedRequest {}

  record AcknowledgeFeedResponse(long position) {}

  /** The settings of a request. */
  record Options(
      @Nullable Integer timeoutMillis,
      @Nullable String priority,
      @Nullable Boolean stale,
      @Nullable Boolean barrier,
      @Nullable Long minimumPosition,
      @Nullable Long atPosition,
      @Nullable Long logId,
      @Nullable Integer remainingMillis,
      @Nullable String retryToken) {
    /** A request holds its connection and its memory for this long. */
    private static final int MAX_TIMEOUT_MILLIS = 60_000;

    /** Converts the options of a request that reads no records. */
    static TransactionOptions toTransactionOptions(@Nullable Options options) {
      if (options != null && options.atPosition != null) {
        throw new IllegalArgumentException(
            "options.atPosition is valid only for a read, scan or deletion;"
                + " a commit has readSet.position");
      }
      return toReadOptions(options);
    }

    static TransactionOptions toWriteOptions(@Nullable Options options) {
      return rejectStaleReads(toTransactionOptions(options));
    }

    static TransactionOptions rejectStaleReads(TransactionOptions options) {
      if (options.readMode() == ReadMode.STALE) {
        throw new IllegalArgumentException("options.stale=true is not valid for a commit");
      }
      return options;
    }

    /** Returns a client that refuses any other log than that of {@code options.logId}, if any. */
    static AsyncSealstoreClient bindClient(AsyncSealstoreClient client, @Nullable Options options) {
      return options == null || options.logId == null
          ? client
          : client.createClientForLog(options.logId);
    }

    static TransactionOptions toReadOptions(@Nullable Options options) {
      TransactionOptions result = TraceIds.addTraceId(TransactionOptions.DEFAULT);
      if (options == null) {
        return result;
      }
      if (options.timeoutMillis != null) {
        Limits.checkLimit("timeoutMillis", options.timeoutMillis, MAX_TIMEOUT_MILLIS);
        result = result.withTimeout(Duration.ofMillis(options.timeoutMillis));
      }
      if (options.priority != null) {
        result = result.withPriority(parsePriority(options.priority));
      }
      if (options.minimumPosition != null) {
        result = result.withMinimumPosition(new Position(options.minimumPosition));
      }
      boolean isStale = requireNonNullElse(options.stale, false);
      if (requireNonNullElse(options.barrier, false)) {
        if (isStale) {
          throw new IllegalArgumentException("stale=true cannot be combined with barrier=true");
        }
        return result.withReadMode(ReadMode.BARRIER);
      }
      return isStale ? result.withReadMode(ReadMode.STALE) : result;
    }

    private static Priority parsePriority(String text) {
      return switch (text) {
        case "low" -> Priority.LOW;
        case "normal" -> Priority.NORMAL;
        case "high" -> Priority.HIGH;
        default ->
            throw new IllegalArgumentException("priority=" + text + " is not low, normal or high");
      };
    }
  }
}
