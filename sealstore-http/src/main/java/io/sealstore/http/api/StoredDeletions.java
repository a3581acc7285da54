package io.sealstore.http.api;

import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.RangeDeletion;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.WriteOperations;
import io.sealstore.http.json.Json;
import io.sealstore.http.json.Required;
import io.sealstore.http.server.ErrorCode;
import io.sealstore.http.server.HttpFailure;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the idempotency key of a range deletion holds, so that a repeat gets the same response. */
final class StoredDeletions {
  record Bounds(@Required byte[] from, @Required byte[] to) {}

  record StoredDeletion(@Required Integer deletedCount, @Nullable Bounds rest) {}

  private StoredDeletions() {}

  static IdempotencyKey createKey(String name, ScanQuery query) {
    return IdempotencyKey.of(name)
        .withoutRepeatTracking()
        .withFingerprint(
            Json.encodeValue(
                List.of(
                    query.getPartition(),
                    query.getFrom(),
                    query.getTo(),
                    query.getLimit(),
                    query.isReverse())));
  }

  static void storeResult(WriteOperations writes, RangeDeletion deletion) {
    if (deletion.deletedCount() == 0) {
      // Only a transaction with a write uses up its key.
      writes.delete(IdempotencyRecord.ABSENT_KEY);
    }
    writes.setStoredResult(encodeResult(deletion));
  }

  private static byte[] encodeResult(RangeDeletion deletion) {
    return Json.encodeValue(
        new StoredDeletion(
            deletion.deletedCount(),
            deletion
                .nextQuery()
                .map(rest -> new Bounds(rest.getFrom(), rest.getTo()))
                .orElse(null)));
  }

  /** A commit without a fingerprint matches any request, so it can be the {@code duplicate}. */
  static RangeDeletion decodeResult(TransactionResult<?> duplicate, ScanQuery query) {
    try {
      StoredDeletion stored =
          Json.parseBody(
              ByteBuffer.wrap(duplicate.storedResult().orElseThrow()), StoredDeletion.class);
      return new RangeDeletion(
          stored.deletedCount(),
          Optional.ofNullable(stored.rest()).map(rest -> query.withRange(rest.from(), rest.to())));
    } catch (RuntimeException _) {
      throw new HttpFailure(
          ErrorCode.IDEMPOTENCY_KEY_REUSED,
          "a different request with this idempotencyKey was committed at position="
              + duplicate.position().value());
    }
  }
}
