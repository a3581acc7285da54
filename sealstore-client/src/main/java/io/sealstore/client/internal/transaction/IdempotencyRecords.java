package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.Retry;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.VersionedRecord;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Mismatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes and interprets the {@link IdempotencyRecord} of a transaction. */
final class IdempotencyRecords {
  /** Stands for the origin position of a commit until that is known. */
  private static final long ORIGIN_POSITION = Long.MAX_VALUE;

  private IdempotencyRecords() {}

  /** Returns the condition that neither a commit nor a fence follows a commit's origin position. */
  static Condition createUnusedCondition(Key recordKey) {
    return Condition.ofAbsenceSince(recordKey, ORIGIN_POSITION);
  }

  /** Puts {@code originPosition} into a first condition from {@link #createUnusedCondition}. */
  static List<Condition> bindOrigin(List<Condition> conditions, long originPosition) {
    if (conditions.isEmpty()
        || conditions.get(0).kind() != Condition.Kind.ABSENT_SINCE
        || conditions.get(0).version() != ORIGIN_POSITION) {
      return conditions;
    }
    List<Condition> boundConditions = new ArrayList<>(conditions);
    boundConditions.set(0, Condition.ofAbsenceSince(conditions.get(0).key(), originPosition));
    return boundConditions;
  }

  /**
   * Adds the record of {@code key} to {@code writes}, unless there is no key or nothing is written.
   *
   * @throws IllegalArgumentException if a result cannot be stored
   */
  static void putRecord(WriteBuffer writes, @Nullable IdempotencyKey key) {
    byte[] result = writes.getStoredResult();
    if (key != null && !writes.isEmpty()) {
      byte[] value = new IdempotencyRecord(key.fingerprint(), result).encodeValue();
      writes.putInternalRecord(IdempotencyRecord.createKey(key.name()), value, key.lifetime());
    } else if (key == null && result != null) {
      throw new IllegalArgumentException("setStoredResult needs options with an idempotency key");
    }
  }

  /** Returns whether the {@code record} of a key is that of a commit. */
  static boolean isUsed(Optional<VersionedRecord> record) {
    return record.isPresent() && !IdempotencyRecord.isFence(record.get().value());
  }

  /** Returns whether {@code mismatch}, of the first condition of a commit, shows an unused key. */
  static boolean isUnused(Mismatch mismatch) {
    return !mismatch.record().isPresent() || IdempotencyRecord.isFence(mismatch.record().value());
  }

  /** Completes a transaction as a repeat, or runs {@code onAbsence} if {@code key} is unused. */
  static <T extends @Nullable Object> void lookUpDuplicate(
      Session session,
      TransactionOptions options,
      long deadlineNanos,
      IdempotencyKey key,
      List<Retry> retries,
      CompletableFuture<TransactionResult<T>> result,
      Runnable onAbsence) {
    Key recordKey = IdempotencyRecord.createKey(key.name());
    var unused =
        new RecordLookup(session, options, deadlineNanos, recordKey)
            .startRequest()
            .handle((lookup, error) -> {
              if (error != null) {
                result.completeExceptionally(error);
              } else if (isUsed(lookup)) {
                completeRepeat(key, lookup.get(), retries, result);
              } else {
                onAbsence.run();
              }
              return null;
            });
  }

  /** Completes a transaction that found {@code record}, the record of its {@code key}. */
  static <T extends @Nullable Object> void completeRepeat(
      IdempotencyKey key,
      VersionedRecord record,
      List<Retry> retries,
      CompletableFuture<TransactionResult<T>> result) {
    IdempotencyRecord first;
    try {
      first = IdempotencyRecord.decodeValue(record.value());
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
      return;
    }
    var position = new Position(record.version());
    if (first.isOfOtherRequest(key.fingerprint())) {
      String detail =
          "a different request with idempotencyKey=%s was committed at position=%s"
              .formatted(key.name(), position.value());
      result.completeExceptionally(
          new NotAppliedException(NotAppliedException.Reason.IDEMPOTENCY_KEY_REUSED, null, detail));
    } else {
      result.complete(
          new TransactionResult<T>(
              TransactionResult.Kind.DUPLICATE, null, position, retries, first.result()));
    }
  }
}
